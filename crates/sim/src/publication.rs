//! A whole restore amid load and faults: some keyspaces are sealed, and empty editions are published in their place.
//!
//! Clients go on asking for the old editions, as every node would that had missed the publication.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_node::edition::{public_name, stored_name};
use edgeward_node::{
    Address, Answer, Catalog, Failure, Fate, Listing, Operation, homes, is_registry, marker,
    version_after_loss,
};
use edgeward_store::{Action, Body, Finding, Found, Read, RequestId, Version, Write};

use crate::agenda::{MS, Micros, SECOND};
use crate::clients::Call;
use crate::keys::key;
use crate::transcript::say;
use crate::{Cluster, Harm, Nodes, Rare, Violation, writes};

/// How long a step may be refused once the faults have ended.
const STEP_WITHIN: Micros = 90 * SECOND;

/// The operator of one restore.
struct Operator<'a> {
    cluster: &'a mut Cluster,
    /// When the faults end, or have ended.
    calm_at: Micros,
    is_calm: bool,
}

impl Cluster {
    /// Every node must be well. Afterwards the partitions have been read back, and some are sealed.
    pub(crate) fn publish_amid_faults(&mut self) -> Result<(), Violation> {
        self.recover_from_losses()?;
        self.nemesis.lost = Nodes::default();
        let used = BTreeSet::from_iter(self.addresses.iter().map(|it| it.keyspace().to_string()));
        let spared = self.dice.index(2 * used.len());
        let is_replaced = |(at, _): &(usize, &String)| *at != spared || used.len() == 1;
        let names = used.iter().enumerate().filter(is_replaced).map(|(_, name)| name.as_str());
        let names = Vec::from_iter(names);

        self.consumers.are_all_awake = false;
        self.start_load();
        let calm = self.dice.pick(&[0, 500, 1500]);
        self.wait(calm)?;
        self.start_faults();
        let calm_at = self.agenda.now() + self.dice.within(2000..=9000) * MS;
        let mut operator = Operator { cluster: self, calm_at, is_calm: false };
        let number = operator.replace(&names)?;
        operator.write_successor(&names, number)?;
        operator.cluster.wait(1500)?;
        self.consumers.are_all_awake = true;
        self.stop_load();
        self.heal();

        self.settle()?;
        self.await_trades()?;
        let mut operator = Operator { calm_at: self.agenda.now(), cluster: self, is_calm: true };
        names.iter().try_for_each(|name| {
            operator.check_new_edition(&stored_name(public_name(name), number))
        })?;
        operator.read_back()
    }
}

impl Operator<'_> {
    /// Takes the steps of `edgeward restore`, and returns the number of the new editions.
    fn replace(&mut self, names: &[&str]) -> Result<u64, Violation> {
        let settings =
            names.iter().map(|it| (public_name(it), self.cluster.catalog.keyspaces[*it].clone()));
        let (settings, first) =
            (Vec::from_iter(settings), version_after_loss(self.cluster.unix_ms()));
        let number =
            self.change(|it| it.begin_restore(1, &settings, first.0).expect("it is the only one"))?;
        self.freeze_a_leader();
        self.change(|it| it.begin_sealing(number).expect("it is loading"))?;
        let mut highest = Version(0);
        for name in names {
            for home in
                homes::numbers(name, &self.cluster.catalog).into_iter().map(Address::directory)
            {
                self.write(&home, marker::put(name, number))?;
                highest = highest.max(self.seal_listed(&home, name)?);
            }
        }
        let now_ms = self.cluster.unix_ms();
        self.change(|it| {
            it.publish(number, highest.0, now_ms).expect("no version is near the time");
        })?;
        say!(self.cluster, "PUBLISHED {names:?}");
        self.cluster.checks.editions.published(names, self.cluster.agenda.now());
        self.cluster.tally.note(if self.is_calm {
            Rare::Published
        } else {
            Rare::PublishedAmidFaults
        });
        Ok(number)
    }

    /// So that a feed has records of one name in both editions. The first partition's name is left empty.
    fn write_successor(&mut self, names: &[&str], number: u64) -> Result<(), Violation> {
        let cluster = &mut *self.cluster;
        let is_fed = |it: &&Address| {
            names.contains(&&**it.keyspace())
                && cluster.catalog.feeds.contains_key(&**it.keyspace())
        };
        let chosen = &cluster.addresses[1..cluster.plan.partitions.len()];
        let Some(old) = chosen.iter().find(is_fed) else { return Ok(()) };
        let new = Address::new(stored_name(old.keyspace(), number).into(), old.name().clone());
        cluster.checks.feeds.successors.insert(new.id(), old.id());
        let put = Action::Put { key: key(0), value: Bytes::new(), ttl_ms: None };
        let write = Body::encode(&writes::unconditional(vec![put])).expect("it is short");
        self.write(&new, write).map(drop)
    }

    /// It wakes at some time during the restore, or after it.
    fn freeze_a_leader(&mut self) {
        let cluster = &mut *self.cluster;
        let partition = cluster.dice.index(cluster.plan.partitions.len());
        if let Some(leader) = cluster.leader(partition).filter(|_| cluster.dice.percent(50)) {
            let milliseconds = cluster.dice.within(500..=5000);
            cluster.inflict_for(Harm::Pause.on(leader), milliseconds);
        }
    }

    /// Seals all that a directory or a registry lists of the keyspace, and returns its highest version.
    fn seal_listed(&mut self, home: &Address, keyspace: &str) -> Result<Version, Violation> {
        let (items, _) = self.scan(home)?;
        let entries = items.iter().filter(|it| Listing::is_entry(it)).filter_map(Listing::decode);
        let mut highest = Version(0);
        for Listing { address, .. } in entries.filter(|it| **it.address.keyspace() == *keyspace) {
            if is_registry(address.name()) {
                self.write(&address, marker::put_for_good(keyspace))?;
                highest = highest.max(self.seal_listed(&address, keyspace)?);
            } else {
                let version =
                    self.write(&address, Body::encode(&Write::Seal).expect("it is short"))?;
                self.cluster.checks.editions.sealed(address.id(), version)?;
                highest = highest.max(version);
            }
        }
        Ok(highest)
    }

    fn check_new_edition(&mut self, edition: &str) -> Result<(), Violation> {
        let address = Address::new(edition.into(), self.cluster.address(0).name().clone());
        let first = self.cluster.catalog.first_version(edition);
        self.cluster.await_catalog()?;
        match self.scan(&address)? {
            (items, version) if items.is_empty() && version.0 == first => Ok(()),
            found => Err(Violation::WrongAnswer(format!("the new edition began as {found:?}"))),
        }
    }

    /// A sealed partition takes no scan, so its export goes into the history as one.
    fn read_back(&mut self) -> Result<(), Violation> {
        self.cluster.wait_until(Cluster::are_clients_idle)?;
        for partition in 0..self.cluster.plan.partitions.len() {
            let (address, mut unread) = (self.cluster.address(partition).clone(), Some(key(0)));
            while let Some(start) = unread.take() {
                let scan =
                    Operation::Read(Read::Scan { start: start.clone(), end: None, limit: 0 });
                let began = self.cluster.agenda.now() + 1;
                let found = match self
                    .ask(&address, &Operation::Export { start, own_copy: false })?
                {
                    Ok(Answer::Exported(it)) => {
                        unread.clone_from(&it.page.next);
                        let finding = Finding::Items { items: it.page.items, next: it.page.next };
                        Answer::Found(Found { version: it.page.summary.version, finding })
                    }
                    _ if self.cluster.catalog.is_sealed(address.keyspace()) => {
                        let version =
                            self.write(&address, Body::encode(&Write::Seal).expect("it is short"))?;
                        let finding = Finding::Items { items: Vec::new(), next: None };
                        Answer::Found(Found { version, finding })
                    }
                    _ => self.insist(&address, &scan)?,
                };
                let span = began..self.cluster.agenda.now().max(began);
                self.cluster.checks.editions.answered(address.id(), &found)?;
                self.cluster.checks.history.note(partition, span, &scan, &Ok(found))?;
            }
        }
        Ok(())
    }

    fn change<T>(&mut self, change: impl FnOnce(&mut Catalog) -> T) -> Result<T, Violation> {
        let mut catalog = self.cluster.catalog.clone();
        let result = change(&mut catalog);
        catalog.version += 1;
        let write = writes::replace_catalog(&self.cluster.catalog, &catalog);
        self.write(&Address::root(), Body::encode(&write).expect("a catalog fits"))?;
        self.cluster.catalog = catalog;
        Ok(result)
    }

    fn scan(
        &mut self,
        address: &Address,
    ) -> Result<(Vec<edgeward_store::Item>, Version), Violation> {
        let (mut all, mut start) = (Vec::new(), Bytes::new());
        loop {
            let scan = Operation::Read(Read::Scan { start, end: None, limit: 0 });
            let answer = self.insist(address, &scan)?;
            let Answer::Found(Found { version, finding: Finding::Items { items, next } }) = answer
            else {
                unreachable!("a scan gave {answer:?}")
            };
            all.extend(items);
            let Some(next) = next else { return Ok((all, version)) };
            start = next;
        }
    }

    fn write(&mut self, address: &Address, body: Body) -> Result<Version, Violation> {
        match self.insist(address, &Operation::Write { id: RequestId::REPEATABLE, body })? {
            Answer::Written(written) => Ok(written.version),
            other => unreachable!("a write gave {other:?}"),
        }
    }

    fn insist(&mut self, address: &Address, operation: &Operation) -> Result<Answer, Violation> {
        let refused = |failure| Violation::Stuck(format!("{} refuses: {failure}", address.id()));
        self.ask(address, operation)?.map_err(refused)
    }

    /// Tries any node, until the answer is final.
    fn ask(
        &mut self,
        address: &Address,
        operation: &Operation,
    ) -> Result<Result<Answer, Failure>, Violation> {
        let (cluster, limit) = (&mut *self.cluster, self.calm_at);
        let limit =
            limit.max(cluster.agenda.now()) + STEP_WITHIN + cluster.time_lost_to_bandwidth();
        loop {
            if !self.is_calm && cluster.agenda.now() >= self.calm_at {
                self.is_calm = true;
                cluster.calm_down();
            }
            let call = cluster.operators_call(None, operation.clone());
            // A write from no site creates nothing.
            let hides_site = !cluster.checks.feeds.successors.contains_key(&address.id());
            let call = Call { address: Some(address.clone()), hides_site, ..call };
            let number = cluster.begin_call(call, 1);
            cluster.advance(2 * SECOND, |it| it.answer_to(number).is_some())?;
            match cluster.answer_to(number).cloned().unwrap_or(Err(Failure::TimedOut)) {
                Err(failure) if failure.fate() != Fate::Refused => {
                    if cluster.agenda.now() > limit {
                        let id = address.id();
                        return Err(Violation::Stuck(format!(
                            "{id} still fails a restore: {failure}"
                        )));
                    }
                    cluster.wait(100)?;
                    if self.is_calm {
                        cluster.vouch_for_stranded_disks()?;
                    }
                }
                result => return Ok(result),
            }
        }
    }
}
