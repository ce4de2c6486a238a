//! The run that a seed stands for: load and faults, then recovery, once or twice over.

use std::panic::{AssertUnwindSafe, catch_unwind};

use edgeward_topology::Tolerance;

use crate::agenda::MS;
use crate::plan::Weather;
use crate::transcript::say;
use crate::{Cluster, Nodes, Plan, Rare, Sink, Step, Tally, Violation};

/// What a node may send in a second. The busiest node of a thousand seeds sends about 4,000.
const MOST_MESSAGES: u64 = 20_000;

/// What came of one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first broken promise, at which the run stopped.
    pub violation: Option<Violation>,
    /// Simulated time.
    pub milliseconds: u64,
    /// Operations in the history that was checked.
    pub operations: u64,
    /// Slots committed.
    pub slots: u64,
    /// The rare states that it reached.
    pub tally: Tally,
    /// Equal for two runs only if they went the same way.
    pub fingerprint: u64,
}

/// Runs a plan, such as [`Plan::draw`] gives, and tells `sink` what happens.
pub fn run(plan: Plan, sink: Option<Sink>) -> Report {
    let mut cluster = Cluster::new(plan, sink);
    cluster.limit_messages(MOST_MESSAGES);
    let result = catch_unwind(AssertUnwindSafe(|| cluster.live())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(ToString::to_string);
        Err(Violation::Panic(text.or(panic.downcast_ref().cloned()).unwrap_or_default()))
    });
    Report {
        milliseconds: cluster.agenda.now() / MS,
        operations: *result.as_ref().unwrap_or(&0),
        slots: cluster.checks.agreement.slots(),
        fingerprint: cluster.transcript.fingerprint(),
        tally: cluster.tally,
        violation: result.err(),
    }
}

impl Cluster {
    fn live(&mut self) -> Result<u64, Violation> {
        say!(self, "{:?}", self.plan);
        for (address, partition) in self.addresses.iter().zip(&self.plan.partitions) {
            say!(self, "{} is {partition:?}", address.id());
        }
        self.create_keyspaces()?;
        if self.plan.raises_level {
            self.upgrade_nodes()?;
        }
        // Otherwise they begin after some of the faults, in partitions that have a past.
        if self.plan.has_feeds && self.dice.percent(80) {
            self.begin_feeds()?;
        }
        if self.dice.percent(12) {
            self.disturb_a_creation()?;
        } else {
            self.drain_a_spare()?;
        }
        if self.dice.percent(5) {
            self.nemesis.is_reckless = true;
            self.begin_changes();
            self.run_with_faults()?;
            self.wait(3000)?;
            return self.judge(false);
        }
        // A second round lets disks be lost that the first one's repairs relied on.
        if self.dice.percent(25) {
            self.run_with_faults()?;
            self.recover_from_losses()?;
            self.nemesis.lost = Nodes::default();
            self.begin_feeds()?;
        }
        let changes = self.begin_changes();
        self.run_with_faults()?;
        self.finish_changes(changes)?;
        let used_up = match self.dice.index(4) {
            0 => self.inflict_lasting_faults(true)?,
            1 => self.inflict_lasting_faults(false)?,
            2 => self.restart_beside_dead_mate().map(|()| None)?,
            _ => None,
        };
        // Requests would wake partitions that ought to mend themselves unasked.
        if self.dice.percent(50) {
            self.settle()?;
        }
        self.recover()?;
        match used_up {
            Some(Tolerance { f_d: 2, .. }) => self.tally.note(Rare::SurvivedTwoPerZone),
            Some(Tolerance { f_d: 1, f_z: 2 }) => self.tally.note(Rare::SurvivedTwoZones),
            _ => {}
        }
        // It measures delays, which small limits lengthen. One run in ten is checked all the same.
        let share = 10 * 100 / (100 - Plan::SHRUNK_PERCENT);
        if self.well() == self.all() && self.plan.has_full_size() && self.dice.percent(share) {
            self.check_a_bad_link()?;
            self.recover()?;
        }
        self.await_trades_and_expiry()?;
        self.read_back()?;
        self.await_timers()?;
        self.await_feeds()?;
        self.await_forgetting()?;
        if self.dice.percent(5) {
            self.check_remains()?;
        }
        if self.plan.publishes_editions && self.well() == self.all() {
            self.begin_feeds()?;
            self.publish_amid_faults()?;
            self.await_feeds()?;
        }
        self.judge(true)
    }

    /// Now and then, so that its partitions are leaving it when the faults begin.
    fn drain_a_spare(&mut self) -> Result<(), Violation> {
        let [_, sites, per_site] = self.plan.shape;
        let groups = self.catalog.keyspaces.values().map(|it| it.tolerance.group_size());
        if Some(sites * per_site) <= groups.max() || !self.dice.percent(17) {
            return Ok(());
        }
        (0..self.addresses.len()).try_for_each(|partition| self.put(partition))?;
        let node = self.dice.pick_from(self.members(0).iter()).unwrap_or_default();
        self.drain(node)
    }

    /// Some seconds of load and faults. Afterwards the network still loses a little.
    pub(crate) fn run_with_faults(&mut self) -> Result<(), Violation> {
        let (calm, stormy) = (self.dice.pick(&[0, 500, 1500]), self.dice.within(3000..=9000));
        // While partitions are yet to be created, the first forward is a lookup in the directory.
        if self.dice.percent(50) {
            self.pause_sender_of(Step::Forward);
        }
        self.consumers.are_all_awake = false;
        self.start_load();
        self.plan_timers();
        self.wait(calm)?;
        // Later, other faults often leave no quorum that could replace a paused leader.
        if calm > 0 && self.dice.percent(75) {
            self.pause_sender_of(Step::Confirm);
            self.wait(1000)?;
        }
        self.start_faults();
        self.wait(stormy)?;
        self.stop_load();
        self.calm_down();
        Ok(())
    }

    /// Ends the faults, and most of the network's losses.
    pub(crate) fn calm_down(&mut self) {
        say!(self, "HEALING");
        self.heal();
        self.consumers.are_all_awake = true;
        let weather = self.plan.weather;
        self.plan.weather =
            Weather { lost: weather.lost.min(5), late: weather.late.min(5), ..weather };
    }
}
