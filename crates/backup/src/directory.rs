//! Rebuilds the root, and the partitions of the directory, that were lost too.
//!
//! With fewer than three zones each of them lives in one. They begin again on surviving nodes, closed,
//! and are filled like a registry. A name that the directory lacks is free, so none may open before it
//! has the names of every keyspace: those that a node, a backup, another zone's copy or what is left of the directory has.
//! What is left of the old ones is dropped when they begin again, so [`ends`] first takes the ends that only that
//! knows, and a salvage must have [the names](crate::listed).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::export_partition_request::Part;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::{Keyspace, Member, RebuiltEntry, RefoundDirectoryRequest, registry_of};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::evidence::{Cause, Copies, Errand, Evidence, Findings, Inquiry, is_closed, nodes};
use crate::image::{Image, public_name};
use crate::listed::Listed;
use crate::loader::Loader;
use crate::own_copy::Source;
use crate::registry::gather;
use crate::target::refuse_losses;
use crate::{Admin, Backup, Holdings, ends};

pub(crate) const SYSTEM_KEYSPACE: &str = "_system";
const ROOT: &str = "root";

/// The system's partitions that must be rebuilt.
#[derive(Debug, Default)]
pub(crate) struct Ruins {
    /// Those that can have no leader, each with its highest generation.
    lost: BTreeMap<String, u32>,
    /// What is left of those.
    copies: BTreeMap<String, Copies>,
    /// The names that they are known to have listed.
    listed: Listed,
    /// Those of them that a salvage has.
    salvaged: Listed,
    /// The names that other nodes have copied from them. Such a copy may be old, so it overrules no partition that is left.
    copied: Listed,
    /// Those that an earlier run began again, and did not fill.
    closed: BTreeMap<String, u32>,
    /// Each node's incarnation.
    disks: BTreeMap<u32, Option<u32>>,
    catalog_version: u64,
}

/// One chosen name that a lost partition of the directory listed.
pub(crate) struct Name {
    home: u32,
    pub(crate) entry: RebuiltEntry,
    /// Whether its own partition is lost too, and then what is left of it.
    pub(crate) loss: Option<Copies>,
    /// Whether nothing would know of its last generation once the directory's last copies were dropped.
    is_unsaved: bool,
}

impl Ruins {
    /// Changes nothing.
    pub(crate) async fn find(admin: &Admin, inquiry: &Inquiry) -> Result<Self> {
        let inquiry = Inquiry { keyspace: SYSTEM_KEYSPACE.into(), ..inquiry.clone() };
        let names = (0..admin.client.topology().directory_partitions).map(directory);
        let names: Vec<String> = names.chain([ROOT.into()]).collect();
        let findings = inquiry
            .inspect(
                admin,
                &names.iter().cloned().map(Bytes::from).collect::<Vec<_>>(),
                Errand::None,
            )
            .await;
        let mut ruins = Self::default();
        if findings.disks.values().all(Option::is_none) {
            return Ok(ruins);
        }
        for name in names {
            match findings.partitions.get(name.as_bytes()) {
                None => _ = ruins.lost.insert(name, 0),
                Some(it) if inquiry.is_lost_anywhere(&findings, name.as_bytes()) => {
                    let copies = inquiry.copies(&findings, (name.as_bytes(), 0), None);
                    ruins.copies.insert(name.clone(), copies);
                    _ = ruins.lost.insert(name, it.generation());
                }
                Some(it) if it.generation() > 0 && !it.has_opened() => {
                    _ = ruins.closed.insert(name, it.generation());
                }
                Some(_) => {}
            }
        }
        // The zone may be out of the operator's reach alone.
        let probes =
            ruins.lost.keys().map(|name| is_closed(admin, SYSTEM_KEYSPACE, name.clone().into(), 1));
        let mut are_closed = join_all(probes).await.into_iter();
        ruins.lost.retain(|_, _| are_closed.next() == Some(true));
        let Findings { disks, catalog_version, .. } = findings;
        let is_gone = |node: &&u32| inquiry.cause == Cause::Zone && inquiry.silent.contains(node);
        let silent = disks.iter().filter(|(node, disk)| disk.is_none() && !is_gone(node));
        let silent: Vec<_> = silent.map(|(node, _)| format!("n{node}")).collect();
        // Any node may have the newest catalog, or the only record of a name.
        ensure!(
            ruins.is_empty() || silent.is_empty(),
            "part of the directory is out of reach, and cannot be rebuilt while {} do not answer. Start \
             them, on empty folders if their disks are gone",
            silent.join(", ")
        );
        Ok(Self { disks, catalog_version, ..ruins })
    }

    /// Finds out which names they listed, as far as anything is left to tell.
    pub(crate) async fn read_listed(
        &mut self,
        admin: &Admin,
        inquiry: &Inquiry,
        holdings: &Holdings<'_>,
    ) -> Result<()> {
        if self.numbers().is_empty() {
            return Ok(());
        }
        let lists = self.numbers().into_iter().map(|it| directory(it).into()).collect();
        self.copied = Listed::copied(admin, inquiry, SYSTEM_KEYSPACE, lists).await?;
        self.salvaged = Listed::salvaged(holdings.all).await?;
        self.listed.merge(&self.salvaged);
        for (name, copies) in
            self.copies.iter().filter(|it| self.lost.contains_key(it.0) && it.0 != ROOT)
        {
            let sound = copies.remnant.map(|it| (it.node, Part::Whole));
            for (node, part) in
                copies.damaged.iter().map(|it| (it.node, Part::Fragment)).chain(sound)
            {
                let (keyspace, partition) = (SYSTEM_KEYSPACE, &name.clone().into());
                self.listed.read(Source { admin, keyspace, partition, node }, part).await?;
            }
        }
        Ok(())
    }

    pub(crate) fn listed(&self) -> &Listed {
        &self.listed
    }

    pub(crate) fn len(&self) -> usize {
        self.lost.len() + self.closed.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Of the directory's partitions among them.
    pub(crate) fn numbers(&self) -> Vec<u32> {
        let names = self.lost.keys().chain(self.closed.keys());
        names.filter_map(|name| name.strip_prefix("directory-")?.parse().ok()).collect()
    }

    /// One keyspace's share of the names that they listed. Changes nothing.
    pub(crate) async fn names(
        &self,
        admin: &Admin,
        inquiry: &Inquiry,
        holdings: &Holdings<'_>,
    ) -> Result<Vec<Name>> {
        let numbers = BTreeSet::from_iter(self.numbers());
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        let is_chosen = |name: &Bytes| registry_of(name).is_none();
        let mut known = self.copied.clone();
        known.merge(&self.listed);
        let known_names = [&known, &self.listed].map(|it| it.of(&inquiry.keyspace)).concat();
        let (names, findings) =
            gather(admin, inquiry, &Bytes::new(), (holdings, known_names), is_chosen).await?;
        let name = |partition: Bytes| {
            let home = *findings.homes.get(&partition).filter(|home| numbers.contains(home))?;
            let listed = self.listed.generation(&inquiry.keyspace, &partition);
            let backed_up = holdings.get(&partition).map(|saved| saved.generation);
            let (evidence, copied) = (
                findings.partitions.get(&partition),
                self.copied.generation(&inquiry.keyspace, &partition),
            );
            let elsewhere = backed_up
                .max(evidence.map(Evidence::generation))
                .max(self.salvaged.generation(&inquiry.keyspace, &partition).max(copied));
            let copied = copied.filter(|_| evidence.is_none_or(Evidence::has_ended));
            let (saved, is_unsaved) =
                (backed_up.max(listed).max(copied).unwrap_or(0), listed > elsewhere);
            let mut entry =
                RebuiltEntry { keyspace: inquiry.keyspace.clone(), ..Default::default() };
            // One that is lost keeps its floor if any node has that, and is written off like any other.
            let loss =
                match findings.partitions.get(&partition).filter(|it| it.generation() >= saved) {
                    Some(evidence) => {
                        let record =
                            evidence.newest.as_ref().expect("evidence comes from a record");
                        entry.encoded_floor = record.encoded_floor.clone();
                        let is_lost =
                            record.written_off || inquiry.is_lost(&findings, &partition, None);
                        is_lost.then(|| inquiry.copies(&findings, (&partition, saved), None))
                    }
                    None => {
                        (entry.lost_with, entry.generation) = (inquiry.zone.clone(), saved);
                        Some(Copies::default())
                    }
                };
            let expects_trades = holdings.has_trades(&partition);
            Some(Name {
                home,
                entry: RebuiltEntry { partition, expects_trades, ..entry },
                loss,
                is_unsaved,
            })
        };
        Ok(names.into_iter().filter_map(name).collect())
    }

    /// Fails unless names that nothing knows of may start again empty, and no backup that is left out may know of more.
    pub(crate) async fn check(
        &self,
        admin: &Admin,
        zone: &str,
        holdings: &Holdings<'_>,
        (empty_if_missing, accept_loss): (bool, bool),
    ) -> Result<()> {
        if self.numbers().is_empty() {
            return Ok(());
        }
        let keyspaces = editions(admin, holdings).await?;
        let mut unsaved = unsaved_keyspaces(admin, zone, &keyspaces);
        let advice = (!unsaved.is_empty()).then(|| {
            format!(
                " It is rebuilt for all keyspaces at once, and no backup is of {}: first give one of each \
                 that has any, with another --from.",
                Vec::from_iter(unsaved.iter().map(|it| public_name(it))).join(", ")
            )
        });
        ensure!(
            empty_if_missing,
            "part of the directory is lost, so a lost partition that no backup or node knows of cannot be \
             named, and starts again with no keys.{} Nothing was changed: add --empty-if-missing to go on",
            advice.unwrap_or_default()
        );
        // Nodes in other zones know the names of the others.
        unsaved.retain(|name| keyspaces.iter().any(|(it, _)| it.name == *name && it.f_z == 0));
        for given in holdings.all.iter().filter(|_| !unsaved.is_empty()) {
            if let Some(Backup { place, manifest }) = given.newest_beside(&unsaved).await? {
                bail!(
                    "the directory is rebuilt for all keyspaces at once, and would forget the partitions of {} \
                     that only its backups know of. Nothing was changed: add --from {place}",
                    manifest.keyspace
                );
            }
        }
        let mut risks = Vec::new();
        for edition in unsaved.iter().filter(|_| !accept_loss) {
            risks.extend(admin.list_nothing(edition).await?.backed_up.then(|| {
                format!(
                    "{} has been backed up. Unless that backup is given with another --from, the \
                     partitions that only it knows of start again with no keys",
                    public_name(edition)
                )
            }));
        }
        refuse_losses("nothing was changed", &risks)
    }

    /// Changes nothing if only the directory's last copies know of a name.
    pub(crate) async fn rebuild(
        &self,
        admin: &Admin,
        inquiry: &Inquiry,
        holdings: &Holdings<'_>,
    ) -> Result<()> {
        let keyspaces = editions(admin, holdings).await?;
        for (keyspace, holdings) in keyspaces.iter().filter(|_| !self.copies.is_empty()) {
            let inquiry = Inquiry { keyspace: keyspace.name.clone(), f_d: 0, ..inquiry.clone() };
            let names = self.names(admin, &inquiry, holdings).await?;
            if let Some(Name { entry, .. }) = names.iter().find(|it| it.is_unsaved) {
                bail!(
                    "only the last copies of the directory know of {}/{}, and rebuilding drops them. \
                     Nothing was changed: save them with `edgeward lost salvage`, and give that backup \
                     too, with another --from",
                    public_name(&entry.keyspace),
                    entry.partition.escape_ascii()
                );
            }
        }
        let left =
            self.copies.iter().filter(|(name, _)| self.lost.contains_key(*name) && *name != ROOT);
        let mut ends = ends::read(admin, SYSTEM_KEYSPACE, left).await?;
        for (keyspace, holdings) in &keyspaces {
            let inquiry = Inquiry { keyspace: keyspace.name.clone(), f_d: 0, ..inquiry.clone() };
            let its = ends.remove(ends::stored_name(&keyspace.name)).unwrap_or_default();
            ends::hand_on(admin, &inquiry, holdings, its).await?;
        }
        let catalog_version = self.refound(admin, inquiry).await?;
        let inquiry = Inquiry { catalog_version, ..inquiry.clone() };
        // A node that has the new floors has stopped using the old ones. This finds out that all do.
        let (listed, copied) = (self.listed.clone(), self.copied.clone());
        let reread = Self { listed, copied, ..Self::find(admin, &inquiry).await? };
        ensure!(
            reread.lost.is_empty() && !reread.disks.is_empty(),
            "the directory has yet to begin again"
        );

        let mut entries = BTreeMap::<String, Vec<RebuiltEntry>>::new();
        for (keyspace, holdings) in &keyspaces {
            let inquiry = Inquiry { keyspace: keyspace.name.clone(), f_d: 0, ..inquiry.clone() };
            for name in reread.names(admin, &inquiry, holdings).await? {
                entries.entry(directory(name.home)).or_default().push(name.entry);
            }
        }
        let loader = Loader::new(
            admin,
            SYSTEM_KEYSPACE,
            Replaces::Unfinished,
            Vec::new(),
            reread.len() as u64,
        )?;
        let rebuild = async |name: &String| {
            let image = Image { name: name.clone().into(), ..Image::default() };
            let rebuilt = loader.rebuild(&image, entries.get(name).map_or(&[], |it| it)).await;
            rebuilt.with_context(|| {
                format!("cannot rebuild {name}. Run the same command again to resume")
            })
        };
        if let Some((root, _)) = reread.closed.get_key_value(ROOT) {
            rebuild(root).await?;
        }
        // Clients may have seen versions of a name that nothing is left of.
        for (keyspace, _) in keyspaces.iter().filter(|_| !reread.numbers().is_empty()) {
            admin
                .raise_first_version(&keyspace.name, admin.now_ms(&keyspace.name).await? * 1000)
                .await?;
        }
        stream::iter(reread.closed.keys().filter(|name| *name != ROOT))
            .map(Ok)
            .try_for_each_concurrent(admin.pace.parallel, &rebuild)
            .await
    }

    /// Returns the catalog's version from which nodes have the new floors.
    async fn refound(&self, admin: &Admin, inquiry: &Inquiry) -> Result<u64> {
        if self.lost.is_empty() {
            return Ok(self.catalog_version);
        }
        // A root that is closed could not save the change, so it begins again with them.
        let closed_root = self.closed.iter().filter(|(name, _)| *name == ROOT);
        let request = RefoundDirectoryRequest {
            zone: inquiry.zone.clone(),
            remove_zone: inquiry.cause == Cause::Zone,
            generations: self
                .lost
                .iter()
                .chain(closed_root)
                .map(|(name, it)| (name.clone(), *it))
                .collect(),
            members: self.survivors(admin),
            catalog_version: self.catalog_version,
            time_ms: admin.now_ms(&inquiry.keyspace).await?,
        };
        let refounded =
            admin.change(async |mut it| it.refound_directory(request.clone()).await).await;
        Ok(refounded
            .map_err(|error| anyhow!("cannot begin the directory again: {error}"))?
            .catalog_version)
    }

    /// The nodes that answer. The one that is asked chooses a group among them.
    fn survivors(&self, admin: &Admin) -> Vec<Member> {
        let topology = admin.client.topology();
        let answering = topology.zones.iter().flat_map(|zone| {
            let member = |node| {
                Some(Member {
                    node,
                    incarnation: (*self.disks.get(&node)?)?,
                    zone: zone.name.clone(),
                })
            };
            nodes(zone).into_iter().filter_map(member).collect::<Vec<_>>()
        });
        answering.collect()
    }
}

/// Every edition under its own name, even those that no client reaches, each with what the backups hold of it.
pub(crate) async fn editions<'a>(
    admin: &Admin,
    holdings: &Holdings<'a>,
) -> Result<Vec<(Keyspace, Holdings<'a>)>> {
    let mut all = Vec::new();
    for mut keyspace in admin.client.editions().await? {
        if !keyspace.edition.is_empty() {
            keyspace.name.clone_from(&keyspace.edition);
        }
        let its = holdings.of(admin, &keyspace.name).await?;
        all.push((keyspace, its));
    }
    Ok(all)
}

/// The editions that serve, may have had partitions in the zone, and are in none of the backups.
fn unsaved_keyspaces(admin: &Admin, zone: &str, keyspaces: &[(Keyspace, Holdings)]) -> Vec<String> {
    let zones = admin.client.topology().zones.iter().filter(|it| !nodes(it).is_empty()).count();
    let may_be_here = |it: &Keyspace| {
        (it.zones.is_empty() || it.zones.iter().any(|it| it == zone)) && 2 * it.f_z < zones as u32
    };
    let unsaved = keyspaces.iter().filter(|(it, its)| {
        its.backups.iter().all(|it| it.manifest.salvaged.is_some())
            && (may_be_here(it) && it.state() == State::Published)
    });
    unsaved.map(|(it, _)| it.name.clone()).collect()
}

fn directory(number: u32) -> String {
    format!("directory-{number}")
}
