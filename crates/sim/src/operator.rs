//! What an operator begins amid a seed's faults, and ends after them: a rise of level, and a keyspace's drop.

use edgeward_node::{
    Answer, Catalog, Configuration, Failure, Keyspace, Member, Operation, first_floor, homes,
};
use edgeward_store::{Finding, Found, Level, Read, Write};

use crate::agenda::{MS, SECOND};
use crate::clients::Call;
use crate::keys::key;
use crate::plan::{DROPPED_KEYSPACE, HOMED_KEYSPACE};
use crate::transcript::say;
use crate::{Cluster, Harm, Rare, Violation, writes};

/// Each step is sent within this time of the one before, so that most meet the faults.
const STEP_WITHIN_MS: u64 = 4000;
/// A partition that has been watched keeps its changes for a while, and retires only then.
const RETIRED_WITHIN: u64 = 400 * SECOND;

impl Cluster {
    /// Restarts one node after another with the newest program, which leaves the level as it is.
    pub(crate) fn upgrade_nodes(&mut self) -> Result<(), Violation> {
        self.plan.settings.limits.level = Level::NEWEST;
        for node in self.all().iter() {
            self.inflict_for(Harm::Kill.on(node), 10);
            self.wait(20)?;
            self.await_catching_up()?;
        }
        self.settle()
    }

    /// Gives all of its names a home in some zone, as `keyspace create --home` does.
    pub(crate) fn add_homed_keyspace(&mut self, catalog: &mut Catalog, settings: Keyspace) {
        let (zone, tolerance) = (self.dice.pick(self.topology.zones()), settings.tolerance);
        let nodes = self.topology.first_apart(zone.nodes.iter().copied(), tolerance.group_size());
        let members = Configuration::new(vec![nodes.into_iter().map(Member::founding).collect()]);
        let number =
            homes::found(catalog, (&zone.name, tolerance.f_d), |it| first_floor(it, members));
        let seed = self.plan.seed.to_string();
        homes::add_keyspace(catalog, HOMED_KEYSPACE, settings, &[(seed.as_bytes(), number)]);
        self.tally.note(Rare::HadHome);
    }

    /// Has the plan's changes sent some time soon. Returns the catalog that each is to make.
    pub(crate) fn begin_changes(&mut self) -> Vec<Catalog> {
        let (mut catalogs, mut delay_ms) = (vec![self.catalog.clone()], 0);
        let mut send = |cluster: &mut Self, change: fn(&mut Catalog)| {
            let old = catalogs.last().expect("it began with one");
            let mut new = Catalog { version: old.version + 1, ..old.clone() };
            change(&mut new);
            delay_ms += cluster.dice.within(0..=STEP_WITHIN_MS);
            cluster.send_later(None, &writes::replace_catalog(old, &new), delay_ms);
            catalogs.push(new);
        };
        if self.catalog.level < self.plan.settings.limits.level {
            send(self, |it| it.level = Level::NEWEST);
        }
        if self.plan.drops_keyspace {
            send(self, |it| it.begin_drop(DROPPED_KEYSPACE));
            delay_ms += self.dice.scale(10..=STEP_WITHIN_MS);
            self.send_later(Some(0), &Write::DeletePartition, delay_ms);
        }
        catalogs.split_off(1)
    }

    /// Sees those changes through, whatever has become of them.
    pub(crate) fn finish_changes(&mut self, catalogs: Vec<Catalog>) -> Result<(), Violation> {
        for catalog in catalogs {
            let write = writes::replace_catalog(&self.catalog, &catalog);
            let answer = self.insist(None, |it| it.identify(&write))?;
            if matches!(answer, Answer::Written(it) if it.failed_condition.is_some()) {
                let has_risen = catalog.level > self.catalog.level;
                self.tally.note(if has_risen { Rare::LevelRose } else { Rare::KeyspaceClosed });
            }
            self.catalog = catalog;
        }
        if self.catalog.is_closed(DROPPED_KEYSPACE) { self.finish_drop() } else { Ok(()) }
    }

    /// Takes the steps of `keyspace drop`, and creates the keyspace again. It must then be empty,
    /// unless a call that was still under way has begun a new generation since.
    fn finish_drop(&mut self) -> Result<(), Violation> {
        self.await_catalog()?;
        let limit = self.agenda.now() + RETIRED_WITHIN;
        loop {
            match self.ask_for_drop(Operation::Export { start: key(99), own_copy: false })? {
                Err(Failure::NoSuchPartition) => break,
                last if self.agenda.now() > limit => {
                    return Err(Violation::Stuck(format!("a drop never ended: {last:?}")));
                }
                Ok(Answer::Exported(it)) if !it.page.deleted => {
                    let delete = self.identify(&Write::DeletePartition);
                    drop(self.ask_for_drop(delete)?);
                }
                _ => {}
            }
            self.vouch_for_stranded_disks()?;
            self.wait(2000)?;
        }
        say!(self, "DROPPED");
        let (mut catalog, settings) =
            (self.catalog.clone(), self.catalog.keyspaces[DROPPED_KEYSPACE].clone());
        catalog.finish_drop(DROPPED_KEYSPACE);
        self.replace_catalog(catalog)?;
        let newest = |it: &Self| it.checks.agreement.newest(it.address(0).id());
        let (dropped, was_idle) = (newest(self), self.clients.is_idle());
        let mut catalog = self.catalog.clone();
        catalog.add_keyspace(DROPPED_KEYSPACE, settings);
        self.replace_catalog(catalog)?;
        match self.insist(Some(0), |_| Operation::Read(Read::Count { start: key(0), end: None }))? {
            Answer::Found(Found { finding: Finding::Count(0), .. }) => Ok(()),
            Answer::Found(_) if !was_idle && newest(self) > dropped => Ok(()),
            left => Err(Violation::WrongAnswer(format!("a drop left {left:?}"))),
        }
    }

    pub(crate) fn replace_catalog(&mut self, catalog: Catalog) -> Result<(), Violation> {
        let catalog = Catalog { version: self.catalog.version + 1, ..catalog };
        let write = writes::replace_catalog(&self.catalog, &catalog);
        self.insist(None, |it| it.identify(&write))?;
        self.catalog = catalog;
        self.await_catalog()
    }

    pub(crate) fn await_catalog(&mut self) -> Result<(), Violation> {
        let has_it = |it: &Self, node| {
            it.node(node).is_some_and(|node| node.catalog().version == it.catalog.version)
        };
        self.wait_until(|it| it.all().iter().all(|node| has_it(it, node)))
    }

    fn ask_for_drop(&mut self, operation: Operation) -> Result<Result<Answer, Failure>, Violation> {
        let call = self.operators_call(Some(0), operation);
        let number = self.begin_call(call, 1);
        self.wait_until(|it| it.answer_to(number).is_some())?;
        Ok(self.answer_to(number).expect("it has just come").clone())
    }

    fn send_later(&mut self, partition: Option<usize>, write: &Write, delay_ms: u64) {
        let mut operation = self.identify(write);
        if let Operation::Write { id, .. } = &mut operation {
            *id = edgeward_store::RequestId::new(id.issued_ms() + delay_ms, id.0);
        }
        let call = Call { tries_left: 5, ..self.operators_call(partition, operation) };
        self.begin_call(call, delay_ms * MS);
    }

    pub(crate) fn operators_call(
        &mut self,
        partition: Option<usize>,
        operation: Operation,
    ) -> Call {
        let node = self.dice.pick_from(self.all().iter()).expect("there are nodes");
        Call { hides_site: true, ..Call::new(partition, operation, self.site_of(node)) }
    }
}
