//! The single steps of backups, restores and the recovery from a lost zone.
//!
//! Each is short and can be repeated. The caller strings them together, so a node keeps no state
//! for a backup, and any node can take the next step.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::export_partition_request::Part;
use edgeward_api::inspect_partitions_response::Health as Shown;
use edgeward_api::restore_partition_request::Replaces as Allowed;
use edgeward_api::restore_partition_response::Outcome;
use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_node::edition::full_name;
use edgeward_node::{
    Address, Answer, Basis, CATALOG_KEY, Catalog, Descriptor, Failure, HashedEntry, Inspection,
    Listing, Member, Operation, Request, Response, SYSTEM_KEYSPACE, Soundness, WriteOff, homes,
    is_registry, marker,
};
use edgeward_store::{
    Body, Finding, Item, Level, Obstacle, Read, Rejection, Replaces, RequestId, Restore, Summary,
    Version, Write,
};
use edgeward_topology::{NodeId, Topology};
use futures_util::future::try_join_all;
use tokio::time::Instant;

use super::catalog::{change_catalog, newest_catalog};
use super::trade_records;
use crate::frontend::caller::Caller;
use crate::frontend::{answers, data, requests};

pub(super) const OLD_CATALOG: &str = "this node's catalog may be old: try another";
const MAX_INSPECTED: usize = 1000;
/// Among the catalog's extras. The topology's own ID is the same for all clusters of one file.
const CLUSTER_ID: &str = "cluster-id";

pub(super) struct Recovery {
    pub(super) caller: Arc<Caller>,
    pub(super) catalog: Arc<Catalog>,
    pub(super) timeout: Duration,
}

impl Recovery {
    pub(super) fn of<T>(request: &tonic::Request<T>) -> Result<Self, Error> {
        let caller = Caller::of(request)?;
        Ok(Self { catalog: caller.handle.catalog(), caller, timeout: data::timeout(request) })
    }

    pub(super) async fn identify(
        self,
        request: api::IdentifyClusterRequest,
    ) -> Result<api::IdentifyClusterResponse, Error> {
        self.admit(&request.keyspace, None).await?;
        let id = match self.catalog.extras.get(CLUSTER_ID) {
            Some(id) => id.clone(),
            None => {
                let draw = |catalog: &mut Catalog| {
                    let id = || format!("{:016x}", rand::random::<u64>()).into();
                    catalog.extras.entry(CLUSTER_ID.into()).or_insert_with(id);
                    Ok(())
                };
                change_catalog(&self.caller, self.timeout, draw).await?.extras[CLUSTER_ID].clone()
            }
        };
        let may_read = |name| self.caller.check_keyspace(Access::Read, Some(name)).is_ok();
        let catalog = match request.newest {
            true => {
                newest_catalog(&self.caller.handle, Instant::now() + self.timeout).await?.0.into()
            }
            false => self.catalog.clone(),
        };
        let dropped = catalog.dropped_ms().filter(|it| may_read(it.0));
        let dropped_ms = dropped.map(|(name, at_ms)| (name.to_owned(), at_ms)).collect();
        Ok(api::IdentifyClusterResponse { id: String::from_utf8_lossy(&id).into(), dropped_ms })
    }

    pub(super) async fn export(
        self,
        mut request: api::ExportPartitionRequest,
    ) -> Result<api::ExportPartitionResponse, Error> {
        // Its trades under way name partitions of other keyspaces.
        if request.own_copy {
            self.caller.admin(None, "read a node's own copy")?;
        }
        request.keyspace = self.admit_copy(&request.keyspace, None, request.own_copy).await?;
        let address = address(&request.keyspace, &request.partition)?;
        let (part, start, own_copy) = (request.part(), request.start, request.own_copy);
        let export = match part {
            Part::Pieces if own_copy => Operation::ExportPieces { start },
            _ => Operation::Export { start, own_copy },
        };
        let response = self.call(address, export, None).await;
        let leader = response.leader.unwrap_or(self.caller.handle.me());
        let Answer::Exported(exported) = answer(response)? else { unreachable!("it exported") };
        if exported.fragment().is_some() != (part != Part::Whole) {
            let state = if exported.fragment().is_some() { "damaged" } else { "not damaged" };
            return Err(Error::new(Reason::NoSuchPartition, format!("this copy is {state}")));
        }
        let fragment = exported.fragment().cloned().unwrap_or_default();
        let (page, (site, zone)) = (exported.page, answers::place(leader, self.topology()));
        let Summary { version, expires_at_ms, provisional_ttl_ms, issue_times } = page.summary;
        let range = |it: Range<u64>| api::TimeRange { start_ms: it.start, end_ms: it.end };
        let issue_times = issue_times.into_iter().map(range).collect();
        let lists_names = request.keyspace == SYSTEM_KEYSPACE || is_registry(&request.partition);
        let items = || page.items.iter().filter(|_| own_copy && lists_names);
        let entries = items().filter(|it| Listing::is_entry(it));
        let listed =
            entries.map(|it| decode(it).map(|it| (it.address.name().clone(), it.floor.generation)));
        let (listed, listed_generations) = listed.collect::<Result<_, Error>>()?;
        let (slot, trades) = match exported.basis {
            Basis::Counted(slot, it) => {
                (Some(slot.0), Some(trade_records::shown(it, &self.caller)))
            }
            Basis::Through(slot) => (Some(slot.0), None),
            Basis::Sound | Basis::Damaged(_) => (None, None),
        };
        Ok(api::ExportPartitionResponse {
            ends: items().filter_map(end).collect(),
            listed,
            listed_generations,
            summary: Some(api::PartitionSummary {
                version: version.0,
                expires_at_ms,
                provisional_ttl_ms,
                issue_times,
                trades,
            }),
            deleted: page.deleted,
            items: page.items.into_iter().map(answers::item).collect(),
            next: page.next,
            site,
            zone,
            pinned: exported.pinned,
            provisional_ttls_ms: page.provisional_ttls_ms.into_iter().collect(),
            guessed_ms: exported.guessed_ms,
            generation: exported.generation,
            stamp: Some(answers::ballot(exported.stamp)),
            gaps: fragment.gaps.into_iter().map(|(start, end)| api::Gap { start, end }).collect(),
            unapplied: fragment.unapplied,
            slot,
            unsettled: if own_copy { page.unsettled } else { Bytes::new() },
        })
    }

    pub(super) async fn export_changes(
        self,
        request: api::ExportChangesRequest,
    ) -> Result<api::ExportChangesResponse, Error> {
        let api::ExportChangesRequest { keyspace, partition, after, prefix, keep_ms } = request;
        let names_edition = keyspace.contains('@');
        let keyspace = self.admit(&keyspace, None).await?;
        // Only a copy that is being taken has changes kept. One that names no edition passes for one of the first.
        if keep_ms > 0 && !names_edition && edgeward_node::edition::number(&keyspace) > 0 {
            let message =
                format!("a backup must name its edition, {keyspace}: upgrade this program");
            return Err(Error::new(Reason::Malformed, message));
        }
        let (after, prefix) = (Version(after), requests::copy_key(&prefix)?);
        let export = Operation::ExportChanges { after, prefix, keep_ms: check_keep(keep_ms)? };
        let answer = answer(self.call(address(&keyspace, &partition)?, export, None).await)?;
        let Answer::ExportedChanges(mut it) = answer else { unreachable!("it exported changes") };
        let may_read = |name: &str| self.caller.check_keyspace(Access::Read, Some(name)).is_ok();
        let label = |name: &str| may_read(name).then(|| self.catalog.label(name));
        Ok(api::ExportChangesResponse {
            after: it.after.0,
            expiries: answers::take_expiries(&mut it.changes.changes),
            sums: trade_records::take_sums(&mut it.changes.changes),
            trades: answers::take_trades(&mut it.changes.changes, label),
            changes: it.changes.changes.into_iter().map(answers::change).collect(),
            through: it.changes.through.0,
            version: it.version.0,
            generation: it.generation,
            first_version: it.first_version.0,
            finished: it.is_finished,
        })
    }

    pub(super) async fn keep_changes(
        self,
        mut request: api::KeepChangesRequest,
    ) -> Result<api::KeepChangesResponse, Error> {
        request.keyspace =
            self.admit(&request.keyspace, Some("keep the changes of new partitions")).await?;
        let keep_ms = check_keep(request.keep_ms)?;
        let keep = |catalog: &mut Catalog| {
            catalog.keep_changes(&request.keyspace, self.caller.handle.unix_ms(), keep_ms);
            Ok(())
        };
        change_catalog(&self.caller, self.timeout, keep).await?;
        Ok(api::KeepChangesResponse {})
    }

    pub(super) async fn restore(
        self,
        mut request: api::RestorePartitionRequest,
    ) -> Result<api::RestorePartitionResponse, Error> {
        let (name, replaces) = (request.partition.escape_ascii().to_string(), request.replaces());
        let action = format!("restore partition {name:.64} ({})", replaces.as_str_name());
        request.keyspace = self
            .admit_or_system(&request.keyspace, (request.number == 0).then_some(&action))
            .await?;
        let address = address(&request.keyspace, &request.partition)?;
        if replaces != Allowed::Unfinished
            && let Err(error) = requests::check_not_dropping(&request.keyspace, &self.catalog)
        {
            return Err(self.deny(error).await);
        }
        // The live names that it lacked afterwards would count as finished, or as free.
        if (is_registry(address.name()) || request.keyspace == SYSTEM_KEYSPACE)
            && (replaces != Allowed::Unfinished || !request.items.is_empty())
        {
            let message = "a registry or directory is not restored, but rebuilt once it is lost";
            return Err(Error::new(Reason::BadName, message));
        }
        let Some(site) = self.topology().site_named(&request.site) else {
            return Err(self.deny(answers::failure(&Failure::NoSuchSite(request.site))).await);
        };
        let entries = request.entries.iter().map(|entry| self.rebuild(&address, entry));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        if trade_records::lacks_level(&request, self.catalog.level) {
            self.check_newest().await?;
        }
        let terms = trade_records::terms(&request, self.catalog.level)?;
        let mut part = Restore { terms, ..part(request) };
        super::restores::check_trades(&self.caller, &self.catalog, &address, &part)?;
        part.items.extend(entries);
        if part.is_last {
            part.items.extend(self.markers(&address));
        }
        if address == Address::root() {
            // Nothing can change the catalog while the root is closed, so a node's copy is the truth.
            let (key, value) = (Bytes::from_static(CATALOG_KEY), self.catalog.encode());
            part.items = vec![Item { key, value, version: Version(0), expires_at_ms: None }];
        }
        let body = Body::encode(&Write::Restore(Box::new(part)));
        let write = self.write(body.map_err(|rejection| answers::rejection(&rejection))?);
        let mut trades = None;
        let outcome = match self.call(address, write, site.nodes.first().copied()).await.result {
            Ok(_) => Outcome::Loaded,
            Err(Failure::Rejected(Rejection::NotRestored(obstacle))) => match obstacle {
                Obstacle::Done => Outcome::Done,
                Obstacle::Undone => Outcome::Undone,
                Obstacle::Occupied => Outcome::Occupied,
                Obstacle::Overtaken => Outcome::Overtaken,
                Obstacle::Finished => Outcome::Finished,
                Obstacle::Traded(own) => {
                    trades = Some(trade_records::shown(*own, &self.caller));
                    Outcome::Traded
                }
            },
            Err(failure) => return Err(answers::failure(&failure)),
        };
        Ok(api::RestorePartitionResponse { outcome: outcome.into(), trades })
    }

    pub(super) async fn records(
        self,
        request: api::ListRecordsRequest,
    ) -> Result<api::ListRecordsResponse, Error> {
        let api::ListRecordsRequest { keyspace, registry, start, only_forked } = request;
        let keyspace = self.admit_copy(&keyspace, None, only_forked).await?;
        let like = Address::new(keyspace.into(), registry);
        let records =
            answer(self.call(like, Operation::Records { start, only_forked }, None).await)?;
        let Answer::Records(partitions, next) = records else { unreachable!("it listed records") };
        Ok(api::ListRecordsResponse { partitions, next, catalog_version: self.catalog.version })
    }

    pub(super) async fn inspect(
        self,
        mut request: api::InspectPartitionsRequest,
    ) -> Result<api::InspectPartitionsResponse, Error> {
        let action = request.stop_retrying.then_some("give up damaged replicas for good");
        let action = request.ends.first().map(|_| "record that partitions have ended").or(action);
        let action = request.release_forks.then_some("drop forked replicas").or(action);
        let is_own = request.ends.is_empty() && !request.inquire;
        request.keyspace = self.admit_copy(&request.keyspace, action, is_own).await?;
        let most = if request.with_hashes { 1 } else { MAX_INSPECTED };
        if request.partitions.len() > most {
            let message = format!("at most {most} partitions can be inspected at once");
            return Err(Error::new(Reason::RequestTooLarge, message));
        }
        let inspect = async |(at, name): (usize, &Bytes)| {
            let address = address(&request.keyspace, name)?;
            if let Some(saved) = request.saved_stamp {
                let seen = answer(self.call(address.clone(), Operation::Inspect, None).await)?;
                if let Answer::Inspected(Some(it)) = &seen
                    && it.remnant.as_ref().is_some_and(|it| answers::ballot(it.stamp) != saved)
                {
                    return Ok(seen);
                }
            }
            let operation = match (request.ends.get(at), request.stop_retrying, request.inquire) {
                _ if request.release_forks => Operation::ReleaseFork,
                (Some(end), ..) => learn_end(&address, end)?,
                (_, true, _) => Operation::StopRetrying,
                (.., true) => Operation::Inquire,
                _ if request.with_hashes => Operation::InspectLog,
                _ => Operation::Inspect,
            };
            answer(self.call(address, operation, None).await)
        };
        let answers = try_join_all(request.partitions.iter().enumerate().map(inspect)).await?;
        let Some(status) = self.caller.handle.status() else {
            return Err(answers::failure(&Failure::NotServing));
        };
        let home = |name: &Bytes| {
            let address = Address::new(request.keyspace.as_str().into(), name.clone());
            u32::from(homes::number_of(&address, &self.catalog))
        };
        let mut response = api::InspectPartitionsResponse {
            incarnation: status.member.incarnation.0,
            homes: request.partitions.iter().map(home).collect(),
            catalog_version: self.catalog.version,
            ..Default::default()
        };
        for (partition, answer) in request.partitions.iter().cloned().zip(answers) {
            let Answer::Inspected(Some(seen)) = answer else { continue };
            for node in seen.live_intents.iter().flat_map(|it| it.data_groups.iter().flatten()) {
                response.zones.insert(answers::number(*node), self.zone_of(*node));
            }
            response.records.push(self.record(partition, *seen));
        }
        Ok(response)
    }

    fn record(
        &self,
        partition: Bytes,
        seen: Inspection,
    ) -> api::inspect_partitions_response::Record {
        let members =
            |it: &Vec<_>| api::inspect_partitions_response::Members { members: self.members(it) };
        let stretch = |(first, ballot, _): HashedEntry| api::inspect_partitions_response::Stretch {
            first: first.0,
            ballot: Some(answers::ballot(ballot)),
        };
        let (encoded_floor, written_off) = Listing::encode_record(&seen.floor);
        let (first_logged, last_logged) = seen.logged.unwrap_or_default();
        let health = match seen.soundness {
            Soundness::Sound => Shown::Sound,
            Soundness::Damaged => Shown::Damaged,
            Soundness::GivenUp => Shown::GivenUp,
        };
        api::inspect_partitions_response::Record {
            members: seen.members.iter().map(members).collect(),
            floor: Some(answers::ballot(seen.floor.ballot)),
            encoded_floor,
            written_off,
            partition,
            live_intents: seen.live_intents.into_iter().map(answers::intent).collect(),
            leading: seen.is_leading,
            copy: seen.copy.map(|version| version.0),
            remnant: seen.remnant.map(|it| api::inspect_partitions_response::Remnant {
                committed: it.committed.0,
                version: it.version.0,
                stamp: Some(answers::ballot(it.stamp)),
            }),
            health: health.into(),
            applied: seen.applied.0,
            first_logged: first_logged.0,
            last_logged: last_logged.0,
            ended_version: 0,
            hashes: seen.hashes.map(|(digest, all)| api::inspect_partitions_response::Hashes {
                digest: digest.0,
                slots: all.iter().map(|(slot, ..)| slot.0).collect(),
                values: all.iter().map(|(.., hash)| *hash).collect(),
                stretches: all.chunk_by(|a, b| a.1 == b.1).map(|it| stretch(it[0])).collect(),
            }),
        }
    }

    pub(super) async fn fence(
        self,
        request: api::FenceZoneRequest,
        least: Level,
    ) -> Result<api::FenceZoneResponse, Error> {
        let api::FenceZoneRequest { keyspace, zone, settled } = request;
        let keyspace = self
            .admit(&keyspace, Some(&format!("fence zone {zone:.64} (settled: {settled})")))
            .await?;
        if self.topology().zone_named(&zone).is_none() {
            let message = format!("there is no zone named {zone:.64}");
            return Err(self.deny(Error::new(Reason::NoSuchSite, message)).await);
        }
        if self.catalog.keyspaces[&keyspace].tolerance.f_z > 0 && !settled {
            let message = format!("the partitions of {keyspace} survive the loss of a zone");
            return Err(Error::new(Reason::CannotPlace, message));
        }
        let fence = |catalog: &mut Catalog| {
            catalog.level = catalog.level.max(least);
            let own = catalog.fences.iter().find(|it| it.zone == zone && it.keyspace == keyspace);
            match settled && own.is_none_or(|it| it.is_settled) {
                true => catalog.fence_disks(&zone, &keyspace),
                false => catalog.fence(&zone, &keyspace, settled),
            }
            Ok(())
        };
        let catalog_version = change_catalog(&self.caller, self.timeout, fence).await?.version;
        Ok(api::FenceZoneResponse { catalog_version })
    }

    pub(super) async fn write_off(
        self,
        request: api::WriteOffPartitionRequest,
    ) -> Result<api::WriteOffPartitionResponse, Error> {
        let api::WriteOffPartitionRequest {
            keyspace,
            partition,
            zone,
            entry_version,
            disks_gone,
            abandoned,
            expects_trades,
        } = request;
        let name = partition.escape_ascii().to_string();
        let action = format!("write off partition {name:.64}, lost with zone {zone:.64}");
        let keyspace = self.admit(&keyspace, Some(&action)).await?;
        if !disks_gone && !self.fences(&keyspace, false).contains(&zone) {
            let message = "this node knows of no open fence around that zone";
            return Err(Error::new(Reason::Unavailable, message));
        }
        let place = Listing::place(&address(&keyspace, &partition)?, &self.catalog);
        let (home, key) = place.expect("only the root has no entry");
        let get = Read::Get { key: key.clone() };
        let Finding::Item(Some(item)) = self.read(home.clone(), get).await? else {
            return Err(answers::failure(&Failure::NoSuchPartition));
        };
        let listing = decode(&item)?;
        let written_off = if listing.members.is_empty() {
            listing.lost_with.is_some()
        } else if listing.entry_version.0 == entry_version {
            self.caller.check_token(&self.caller.handle.catalog())?;
            let (id, body) = (
                RequestId::REPEATABLE,
                listing.write_off(self.how(&zone, abandoned, expects_trades)?),
            );
            let answer =
                answer(self.call(home.clone(), Operation::Write { id, body }, None).await)?;
            // It may have arrived twice, and failed only the second time.
            matches!(answer, Answer::Written(put) if put.failed_condition.is_none())
                || matches!(self.read(home, Read::Get { key }).await?, Finding::Item(Some(item))
                    if decode(&item).map(|it| it.members.is_empty() && it.lost_with == Some(zone))?)
        } else {
            false
        };
        Ok(api::WriteOffPartitionResponse { written_off })
    }

    /// What a partition of the directory, or a registry, is to hold of the editions that are sealed.
    fn markers(&self, home: &Address) -> Vec<Item> {
        let is_its = |edition: &&String| match &**home.keyspace() {
            SYSTEM_KEYSPACE => true,
            own => own == *edition && is_registry(home.name()),
        };
        let editions = self.catalog.keyspaces.keys().filter(is_its);
        editions
            .filter(|it| self.catalog.is_sealed(it))
            .flat_map(|it| marker::rebuilt(it))
            .collect()
    }

    /// What `home` is to hold for one of its names.
    fn rebuild(&self, home: &Address, entry: &api::RebuiltEntry) -> Result<Item, Error> {
        let address = address(&self.catalog.resolve(&entry.keyspace), &entry.partition)?;
        let is_its = Listing::place(&address, &self.catalog).is_some_and(|(it, _)| it == *home);
        let rebuilt = match entry.encoded_floor.is_empty() {
            true => Some(
                self.how(&entry.lost_with, entry.abandoned, entry.expects_trades)?
                    .entry(&address, entry.generation),
            ),
            false => Listing::rebuilt(&address, &entry.encoded_floor),
        };
        let misplaced = || Error::new(Reason::Malformed, "this is no entry of that partition");
        let (key, value) = rebuilt.filter(|_| is_its).ok_or_else(misplaced)?;
        Ok(Item { key, value, version: Version(0), expires_at_ms: None })
    }

    /// Versions, generations and request IDs go on from the time, so it must not be a guess.
    fn how<'a>(
        &self,
        zone: &'a str,
        is_abandoned: bool,
        expects_trades: bool,
    ) -> Result<WriteOff<'a>, Error> {
        if self.topology().zone_named(zone).is_none() {
            return Err(Error::new(
                Reason::NoSuchSite,
                format!("there is no zone named {zone:.64}"),
            ));
        }
        if !self.caller.handle.has_agreed_time() {
            return Err(answers::failure(&Failure::no_agreed_time()));
        }
        let how = WriteOff::new(zone, is_abandoned, self.caller.handle.unix_ms())
            .with_versions_from(super::setbacks::version_clock_ms(&self.caller.handle));
        Ok(how.expecting_trades(expects_trades && self.catalog.level >= Level::THIRD))
    }

    /// A backup takes a step for every partition, so only the steps that begin something, or that
    /// change something, have an `action` for the log. Refusals are always logged.
    /// It returns the stored name of the edition.
    async fn admit(&self, keyspace: &str, action: Option<&str>) -> Result<String, Error> {
        if action.is_some() || self.caller.check_keyspace(Access::Admin, Some(keyspace)).is_err() {
            let action = action.unwrap_or("read partitions");
            self.caller.admin(Some(keyspace), &format!("{action} in keyspace {keyspace:.64}"))?;
        }
        self.resolve(keyspace).await
    }

    /// The same, and an admin of all keyspaces may name the system's.
    pub(super) async fn admit_or_system(
        &self,
        keyspace: &str,
        action: Option<&str>,
    ) -> Result<String, Error> {
        match keyspace {
            SYSTEM_KEYSPACE => self
                .caller
                .admin(
                    None,
                    &format!("{} in the system's keyspace", action.unwrap_or("read partitions")),
                )
                .map(|_| keyspace.into()),
            _ => self.admit(keyspace, action).await,
        }
    }

    /// The same, and a copy that `is_own` can be reached although its edition has been dropped. It may be a fork.
    async fn admit_copy(
        &self,
        keyspace: &str,
        action: Option<&str>,
        is_own: bool,
    ) -> Result<String, Error> {
        let edition = self.catalog.resolve(keyspace);
        let is_dropped =
            keyspace == full_name(&edition) && self.catalog.keyspace(&edition).is_none();
        let has_forks = || {
            let status = self.caller.handle.status();
            status.is_some_and(|it| it.stats.at_risk.forked.contains_key(&edition))
        };
        if is_own && is_dropped && (self.catalog.is_gone(&edition) || has_forks()) {
            let action = action.unwrap_or("read forked replicas");
            self.caller.admin(None, &format!("{action} of the dropped {keyspace:.64}"))?;
            return Ok(edition);
        }
        self.admit_or_system(keyspace, action).await
    }

    pub(super) async fn resolve(&self, given: &str) -> Result<String, Error> {
        requests::check_edition_name(given)?;
        let edition = self.catalog.resolve(given);
        if !self.catalog.keyspaces.contains_key(&edition) {
            return Err(self.deny(answers::failure(&Failure::NoSuchKeyspace(given.into()))).await);
        }
        // Its drop may have ended, and a new keyspace have taken the name.
        if self.catalog.is_closed(&edition) && edgeward_node::edition::public_name(given) == given {
            let newest = newest_catalog(&self.caller.handle, Instant::now() + self.timeout).await;
            if !newest.is_ok_and(|(it, _)| it.resolve(given) == edition && it.is_closed(&edition)) {
                return Err(Error::new(Reason::NotServing, OLD_CATALOG));
            }
        }
        Ok(edition)
    }

    /// Gives a final `error` about a name that this node's catalog lacks, unless that may be old.
    async fn deny(&self, error: Error) -> Error {
        self.check_newest().await.err().unwrap_or(error)
    }

    async fn check_newest(&self) -> Result<(), Error> {
        match newest_catalog(&self.caller.handle, Instant::now() + self.timeout).await {
            Ok((newest, _)) if newest.version <= self.catalog.version => Ok(()),
            _ => Err(Error::new(Reason::NotServing, OLD_CATALOG)),
        }
    }

    pub(super) fn topology(&self) -> &Topology {
        &self.catalog.topology
    }

    pub(super) fn fences(&self, keyspace: &str, is_settled: bool) -> Vec<String> {
        let fences = self.catalog.zone_fences().filter(|fence| fence.keyspace == keyspace);
        fences
            .filter(|fence| fence.is_settled == is_settled)
            .map(|fence| fence.zone.clone())
            .collect()
    }

    pub(super) fn zone_of(&self, node: NodeId) -> String {
        answers::place(node, self.topology()).1
    }

    pub(super) fn members(&self, members: &[Member]) -> Vec<api::Member> {
        let member = |it: &Member| api::Member {
            node: answers::number(it.node),
            incarnation: it.incarnation.0,
            zone: self.zone_of(it.node),
        };
        members.iter().map(member).collect()
    }

    fn write(&self, body: Body) -> Operation {
        Operation::Write { id: RequestId::new(self.caller.handle.unix_ms(), rand::random()), body }
    }

    /// It reads as an observer. A zone that had lost its registry to a reader elsewhere could issue no
    /// names while it was cut off.
    pub(super) async fn read(&self, address: Address, read: Read) -> Result<Finding, Error> {
        match answer(self.call(address, Operation::Read(read), Some(NodeId::NOBODY)).await)? {
            Answer::Found(found) => Ok(found.finding),
            other => unreachable!("a read gave {other:?}"),
        }
    }

    async fn call(&self, address: Address, operation: Operation, near: Option<NodeId>) -> Response {
        let timeout_ms = self.timeout.as_millis().try_into().unwrap_or(u32::MAX);
        let origin = near.unwrap_or(self.caller.handle.me());
        self.caller
            .handle
            .call(Request { address, origin, player: None, timeout_ms, operation })
            .await
    }
}

fn check_keep(keep_ms: u32) -> Result<u32, Error> {
    if keep_ms > Catalog::MAX_KEEP_MS {
        let message = format!("changes are kept for at most {} ms at a time", Catalog::MAX_KEEP_MS);
        return Err(Error::new(Reason::Malformed, message));
    }
    Ok(keep_ms)
}

fn end(item: &Item) -> Option<api::End> {
    let is_about_name = Listing::is_entry(item) || Listing::epitaph(item).is_some();
    let floor = is_about_name.then(|| Listing::end(&item.value))??;
    let descriptor = Descriptor::of(&floor);
    Some(api::End {
        keyspace: descriptor.keyspace.into(),
        partition: descriptor.address().name().clone(),
        generation: floor.ballot.generation,
        version: descriptor.version.0,
        encoded_floor: item.value.clone(),
    })
}

fn learn_end(address: &Address, end: &[u8]) -> Result<Operation, Error> {
    let floor = if end.is_empty() { Listing::finished(address) } else { Listing::end(end) };
    let floor = floor.filter(|it| Descriptor::of(it).address() == *address);
    match floor.filter(|_| **address.keyspace() != *SYSTEM_KEYSPACE) {
        Some(floor) => Ok(Operation::LearnEnd(Box::new(floor))),
        None => Err(Error::new(Reason::Malformed, "this is no end of that partition")),
    }
}

pub(super) fn address(keyspace: &str, name: &Bytes) -> Result<Address, Error> {
    Ok(Address::new(keyspace.into(), requests::partition_name(name)?))
}

fn answer(response: Response) -> Result<Answer, Error> {
    response.result.map_err(|failure| answers::failure(&failure))
}

/// Skipping an entry would leave a partition out of a backup unnoticed.
pub(super) fn decode(item: &Item) -> Result<Listing, Error> {
    let unreadable = || Error::new(Reason::Malformed, "this node cannot read the directory");
    Listing::decode(item).ok_or_else(unreadable)
}

pub(super) fn part(request: api::RestorePartitionRequest) -> Restore {
    let replaces = match request.replaces() {
        Allowed::Unfinished => Replaces::Unfinished,
        Allowed::Empty => Replaces::Empty,
        Allowed::Anything => Replaces::Anything,
    };
    let api::RestorePartitionRequest { mark, number, last, source, items, .. } = request;
    let api::PartitionSummary { version, expires_at_ms, provisional_ttl_ms, issue_times, .. } =
        source.unwrap_or_default();
    let issue_times = issue_times.iter().map(|it| it.start_ms..it.end_ms).collect();
    let source =
        Summary { version: Version(version), expires_at_ms, provisional_ttl_ms, issue_times };
    let item = |api::Item { key, value, version, expires_at_ms }| Item {
        key,
        value,
        version: Version(version),
        expires_at_ms,
    };
    let items = items.into_iter().map(item).collect();
    let provisional_ttls_ms = request.provisional_ttls_ms.into_iter().collect();
    let (unsettled, terms) = (request.unsettled, None);
    Restore {
        mark,
        number,
        is_last: last,
        replaces,
        source,
        items,
        provisional_ttls_ms,
        unsettled,
        terms,
    }
}
