//! The types of a node are small, and each can be read in one file.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use syn::{Fields, ImplItem, Item, ItemImpl, Type, Visibility};

use crate::{ROOT, files};

const OWNERS: [&str; 4] = ["cluster", "partition", "shard", "node"];
const MAX_METHODS: usize = 40;
const MAX_FIELDS: usize = 12;

/// The types whose methods are sorted into files by subject, as crate and name.
const SPREAD: [(&str, &str); 1] = [("paxos", "Leader")];

/// Messages and settings. They are plain values that one part hands to another, with no invariant
/// to guard, so their fields are open.
const PLAIN: &[&str] = &[
    "AtRisk",
    "Checksum",
    "Entry",
    "Flush",
    "Index",
    "Instant",
    "LeaderSummary",
    "Limits",
    "Line",
    "Listing",
    "LiveIntents",
    "Mark",
    "MemoryUse",
    "Now",
    "Outliers",
    "PeerChange",
    "PeerStatus",
    "Place",
    "PlacementSettings",
    "Pressure",
    "Profile",
    "Rates",
    "Report",
    "ScrubTotals",
    "SentTotals",
    "Served",
    "Settings",
    "Shortfall",
    "Slack",
    "Stats",
    "Status",
    "Tactics",
    "Target",
    "Totals",
    "Visit",
];

#[test]
fn a_types_methods_are_in_the_file_that_defines_it() -> Result<()> {
    let mut strays = Vec::new();
    for name in OWNERS.into_iter().chain(["schema", "paxos"]) {
        for file in Source::read_crate(name)? {
            let owners = file.inherent_impls().map(|(owner, _)| owner);
            let is_stray = |it: &String| !file.defines(it) && !SPREAD.contains(&(name, it));
            strays.extend(owners.filter(is_stray).map(|it| file.describe(&it)));
        }
    }
    ensure!(strays.is_empty(), "these have methods outside their own file: {strays:#?}");
    Ok(())
}

#[test]
fn the_owners_types_are_small_and_keep_their_fields_to_themselves() -> Result<()> {
    let mut faults = Vec::new();
    for name in OWNERS {
        for file in Source::read_crate(name)? {
            for (owner, _) in file.inherent_impls() {
                let methods = file.count_methods(&owner);
                if methods > MAX_METHODS {
                    faults.push(format!("{} has {methods} methods", file.describe(&owner)));
                }
            }
            for (owner, fields) in file.structs() {
                if fields.len() > MAX_FIELDS {
                    faults.push(format!("{} has {} fields", file.describe(&owner), fields.len()));
                }
                let is_open = fields.iter().any(|it| !matches!(it.vis, Visibility::Inherited));
                if is_open && !PLAIN.contains(&owner.as_str()) {
                    faults.push(format!("{} has open fields", file.describe(&owner)));
                }
            }
        }
    }
    ensure!(faults.is_empty(), "{faults:#?}");
    Ok(())
}

/// One file of a crate's `src`.
struct Source {
    path: PathBuf,
    items: Vec<Item>,
}

impl Source {
    fn read_crate(name: &str) -> Result<Vec<Self>> {
        let read = |path: PathBuf| {
            let items = syn::parse_file(&fs::read_to_string(&path)?)?.items;
            Ok(Self { path: path.strip_prefix(ROOT)?.into(), items })
        };
        files(&format!("crates/{name}/src"), "rs")?.into_iter().map(read).collect()
    }

    fn describe(&self, name: &str) -> String {
        format!("{name} in {}", self.path.display())
    }

    fn defines(&self, name: &str) -> bool {
        let is_enum = |item: &Item| matches!(item, Item::Enum(it) if it.ident == name);
        self.items.iter().any(is_enum) || self.structs().any(|(own, _)| own == name)
    }

    fn structs(&self) -> impl Iterator<Item = (String, &Fields)> {
        self.items.iter().filter_map(|item| match item {
            Item::Struct(it) => Some((it.ident.to_string(), &it.fields)),
            _ => None,
        })
    }

    /// The `impl` blocks that are not for a trait, each with its type's name.
    fn inherent_impls(&self) -> impl Iterator<Item = (String, &ItemImpl)> {
        self.items.iter().filter_map(|item| {
            let Item::Impl(block @ ItemImpl { trait_: None, .. }) = item else { return None };
            let Type::Path(owner) = &*block.self_ty else { return None };
            Some((owner.path.segments.last()?.ident.to_string(), block))
        })
    }

    fn count_methods(&self, name: &str) -> usize {
        let blocks = self.inherent_impls().filter(|(owner, _)| owner == name);
        blocks.flat_map(|(_, it)| &it.items).filter(|it| matches!(it, ImplItem::Fn(_))).count()
    }
}
