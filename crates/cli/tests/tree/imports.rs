//! Imports point one way: between crates, and between the modules of each.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use syn::{Item, UseTree};

use crate::{ROOT, files};

/// A path from a crate's root, such as `["peers", "Route"]`.
type Name = Vec<String>;

/// Imports that point back on purpose. Each part of the simulator adds its own methods to the one
/// `Cluster`, and the SDK's builder and handles make each other.
const EXCEPTIONS: [(&str, &str); 2] = [("sim", "cluster"), ("client", "client")];

#[test]
fn crates_import_only_what_is_below_them_in_the_architecture() -> Result<()> {
    let map = fs::read_to_string(Path::new(ROOT).join("ARCHITECTURE.md"))?;
    let rows = map.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next());
    let rows: Vec<_> = rows.collect();
    let row = |name: &str| {
        rows.iter().position(|it| *it == name).with_context(|| format!("{name} has no row"))
    };
    for folder in fs::read_dir(Path::new(ROOT).join("crates"))? {
        let folder = folder?;
        let name = folder.file_name().to_string_lossy().into_owned();
        let (own, manifest) = (row(&name)?, fs::read_to_string(folder.path().join("Cargo.toml"))?);
        let imports = manifest.lines().filter_map(|line| line.strip_prefix("edgeward-"));
        for import in imports.filter_map(|rest| rest.split(['.', ' ']).next()) {
            // A crate's tests name the crate itself, to turn a feature on.
            ensure!(row(import)? >= own, "{name} imports {import}, which is above it");
        }
    }
    Ok(())
}

/// A folder counts as one module from outside. What is in it may use its `mod.rs`.
#[test]
fn no_modules_import_each_other() -> Result<()> {
    for folder in fs::read_dir(Path::new(ROOT).join("crates"))? {
        let name = folder?.file_name().to_string_lossy().into_owned();
        let mut arrows = Modules::read(&name)?.arrows();
        arrows.retain(|(_, to)| !EXCEPTIONS.contains(&(&name, &to.join("::"))));
        // What is left, once every arrow from or to a loose end has gone, is in a circle.
        while let Some(loose) = arrows.iter().find(|(from, to)| {
            arrows.iter().all(|other| other.0 != *to) || arrows.iter().all(|other| other.1 != *from)
        }) {
            arrows.remove(&loose.clone());
        }
        ensure!(arrows.is_empty(), "modules of {name} import each other: {arrows:?}");
    }
    Ok(())
}

/// What each module of one crate imports from the others.
struct Modules(BTreeMap<Name, Vec<Name>>);

impl Modules {
    fn read(name: &str) -> Result<Self> {
        let (folder, mut modules) = (format!("crates/{name}/src"), BTreeMap::new());
        for file in files(&folder, "rs")?.iter().filter(|file| !file.ends_with("tests.rs")) {
            let path = file.strip_prefix(Path::new(ROOT).join(&folder))?.with_extension("");
            let mut module: Name = path.iter().map(|it| it.to_string_lossy().into()).collect();
            module.pop_if(|last| ["mod", "lib", "main"].contains(&last.as_str()));
            let mut imports = Vec::new();
            for item in syn::parse_file(&fs::read_to_string(file)?)?.items {
                if let Item::Use(item) = item {
                    flatten(&item.tree, module.clone(), &mut imports);
                }
            }
            modules.insert(module, imports);
        }
        Ok(Self(modules))
    }

    /// From one module to another in the same folder.
    fn arrows(&self) -> BTreeSet<(Name, Name)> {
        let all = self.0.iter().flat_map(|(from, all)| all.iter().map(move |name| (from, name)));
        let between = |(from, name): (&Name, &Name)| {
            let to = self.home(name);
            let fork = from.iter().zip(to).position(|(a, b)| a != b)?;
            Some((from[..=fork].to_vec(), to[..=fork].to_vec()))
        };
        all.filter_map(between).collect()
    }

    /// The module that defines a name, past any that only pass it on.
    fn home<'a>(&'a self, name: &'a Name) -> &'a [String] {
        let depth = (0..=name.len()).rfind(|depth| self.0.contains_key(&name[..*depth]));
        let (module, item) = name.split_at(depth.expect("the root is a module"));
        let is_source = |import: &&Name| import.last() == item.first() && *import != name;
        self.0[module].iter().find(is_source).map_or(module, |import| self.home(import))
    }
}

/// Another crate's names come out as if they were inside the importer, and so make no arrow.
fn flatten(tree: &UseTree, mut prefix: Name, names: &mut Vec<Name>) {
    let (word, rest) = match tree {
        UseTree::Path(path) => (path.ident.to_string(), Some(&*path.tree)),
        UseTree::Name(name) => (name.ident.to_string(), None),
        UseTree::Rename(rename) => (rename.ident.to_string(), None),
        UseTree::Glob(_) => ("self".into(), None),
        UseTree::Group(group) => {
            return group.items.iter().for_each(|tree| flatten(tree, prefix.clone(), names));
        }
    };
    match word.as_str() {
        "crate" => prefix.clear(),
        "super" => _ = prefix.pop(),
        "self" => {}
        _ => prefix.push(word),
    }
    match rest {
        Some(rest) => flatten(rest, prefix, names),
        None => names.push(prefix),
    }
}
