//! What can go wrong. A fault is data: the network, the disks and the clocks ask which are at work.

mod ambush;
mod amnesia;
mod creation;
mod nemesis;
mod thaw;

use edgeward_topology::NodeId;

pub use ambush::{Ambush, Blow, End, Step};
pub use amnesia::Backup;
pub(crate) use nemesis::Nemesis;

use crate::agenda::{Event, MS, Micros};
use crate::dice::Dice;
use crate::transcript::say;
use crate::{Cluster, Nodes};

/// A harm, and whom it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    nodes: Nodes,
    harm: Harm,
}

/// What a fault does to its nodes for as long as it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// The process is killed.
    Kill,
    /// The machine is off, and has lost what it had not synced.
    PowerCut,
    /// The process is asked to leave, and is stopped once it has.
    Leave,
    /// The process is frozen. Its input waits.
    Pause,
    /// The process gets a turn only once in this many milliseconds, and each step of its background
    /// work takes a hundredth of that.
    Starve(u64),
    /// With [`Self::Starve`]: the process has a core, and it is its own work that makes its turns so long.
    Toil,
    /// The process is told that its machine wakes it a millisecond late, as on a half stolen one.
    LateWakes,
    /// Frames between the nodes and these others are lost.
    Cut(Nodes, Way),
    /// Links to all other nodes go down and up, for this many milliseconds each.
    Flap(u64),
    /// This percentage of frames to and from other nodes is lost.
    Loss(u64),
    /// Frames to and from other nodes are late by up to this many milliseconds.
    Lag(u64),
    /// Writes and page reads take hundreds of milliseconds.
    SlowDisk,
    /// Writes and page reads take just this many milliseconds.
    DiskTime(u64),
    /// No write or page read finishes.
    StalledDisk,
    /// The log and page reads work, but no save finishes.
    StalledSaves,
    /// Saves and page reads work, but no append to the log finishes.
    StalledLog,
    /// Page reads reach the engine at once, but their results do not reach the node.
    StalledPageReads,
    /// The disk has 3 MiB left, which is still well above its reserve.
    Filling,
    /// The disk has little more room than the node keeps in reserve.
    NearReserve,
    /// The disk has less room than the node keeps in reserve.
    InReserve,
    /// It has less than half of that.
    HalfReserve,
    /// The disk is nearly full, and the node is told.
    LowDisk,
    /// The disk is full.
    FullDisk,
    /// The wall clock is wrong by this many milliseconds.
    ClockJump(i64),
}

/// Which frames a cut takes, as seen from the nodes that it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Way {
    In,
    Out,
    Both,
}

impl Harm {
    /// This harm, done to a node or to a set of them.
    pub fn on(self, nodes: impl Into<Nodes>) -> Fault {
        Fault { nodes: nodes.into(), harm: self }
    }

    pub(crate) fn keeps_down(self) -> bool {
        matches!(self, Self::Kill | Self::PowerCut | Self::Leave | Self::Pause)
    }
}

/// The faults that are at work.
#[derive(Default)]
pub(crate) struct Faults {
    active: Vec<(u32, Fault)>,
    begun: u32,
}

impl Faults {
    pub(crate) fn any(&self, node: NodeId, test: impl Fn(Harm) -> bool) -> bool {
        self.harms(node).any(test)
    }

    pub(crate) fn has(&self, node: NodeId, harm: Harm) -> bool {
        self.any(node, |other| other == harm)
    }

    /// The nodes that some fault strikes.
    pub(crate) fn struck(&self) -> Nodes {
        self.active.iter().fold(Nodes::default(), |all, (_, fault)| all | fault.nodes)
    }

    pub(crate) fn clock_error_ms(&self, node: NodeId) -> i64 {
        self.harms(node).map(|harm| if let Harm::ClockJump(ms) = harm { ms } else { 0 }).sum()
    }

    /// The time between a starved node's turns.
    pub(crate) fn turn_gap(&self, node: NodeId) -> Option<Micros> {
        self.harms(node).find_map(|it| if let Harm::Starve(ms) = it { Some(ms * MS) } else { None })
    }

    /// The time that a node's disk takes, if that is fixed.
    pub(crate) fn disk_time(&self, node: NodeId) -> Option<Micros> {
        self.harms(node)
            .find_map(|it| if let Harm::DiskTime(ms) = it { Some(ms * MS) } else { None })
    }

    pub(crate) fn blocks(&self, from: NodeId, to: NodeId, now: Micros, dice: &mut Dice) -> bool {
        self.crossed(from, to).any(|fault| match fault.harm {
            Harm::Cut(others, way) if fault.nodes.contains(from) => {
                way != Way::In && others.contains(to)
            }
            Harm::Cut(others, way) => way != Way::Out && others.contains(from),
            Harm::Flap(ms) => (now / (ms * MS)).is_multiple_of(2),
            Harm::Loss(percent) => dice.percent(percent),
            _ => false,
        })
    }

    pub(crate) fn lag(&self, from: NodeId, to: NodeId, dice: &mut Dice) -> Micros {
        let lag = |fault: Fault| match fault.harm {
            Harm::Lag(ms) => dice.within(ms * MS / 2..=ms * MS),
            _ => 0,
        };
        self.crossed(from, to).map(lag).sum()
    }

    fn harms(&self, node: NodeId) -> impl Iterator<Item = Harm> {
        self.active.iter().filter(move |(_, it)| it.nodes.contains(node)).map(|(_, it)| it.harm)
    }

    /// The faults that strike one end of a link and not the other.
    fn crossed(&self, from: NodeId, to: NodeId) -> impl Iterator<Item = Fault> {
        let faults = self.active.iter().map(|(_, fault)| *fault);
        faults.filter(move |fault| fault.nodes.contains(from) != fault.nodes.contains(to))
    }
}

impl Cluster {
    /// Begins a fault, which lasts until [`Self::heal`].
    pub fn inflict(&mut self, fault: Fault) {
        say!(self, "FAULT {:?} on {:?}", fault.harm, fault.nodes);
        self.faults.begun += 1;
        self.faults.active.push((self.faults.begun, fault));
        for node in fault.nodes.iter() {
            match fault.harm {
                Harm::Kill => self.crash(node, false),
                Harm::PowerCut => self.crash(node, true),
                Harm::Pause | Harm::Starve(_) => self.checks.answers.excuse(node, Micros::MAX),
                Harm::FullDisk => self.machines[node.index()].drive.set_full(true),
                _ => {}
            }
        }
    }

    /// Begins a fault that ends by itself.
    pub fn inflict_for(&mut self, fault: Fault, milliseconds: u64) {
        self.inflict(fault);
        self.agenda.after(milliseconds * MS, Event::FaultEnds(self.faults.begun));
    }

    /// Cuts `nodes` off from all others until [`Self::heal`].
    pub fn isolate(&mut self, nodes: impl Into<Nodes>) {
        self.inflict(Harm::Cut(self.all(), Way::Both).on(nodes));
    }

    /// Ends every fault.
    pub fn heal(&mut self) {
        self.nemesis.stop();
        while let Some(&(number, _)) = self.faults.active.first() {
            self.end_fault(number);
        }
    }

    pub(crate) fn end_fault(&mut self, number: u32) {
        let Some(at) = self.faults.active.iter().position(|it| it.0 == number) else { return };
        let (_, Fault { nodes, harm }) = self.faults.active.remove(at);
        say!(self, "ENDED {harm:?} on {nodes:?}");
        for node in nodes.iter() {
            self.machines[node.index()].drive.set_full(self.faults.has(node, Harm::FullDisk));
            if matches!(harm, Harm::Pause | Harm::Starve(_)) && !self.faults.has(node, Harm::Pause)
            {
                if self.faults.turn_gap(node).is_none() {
                    self.checks.answers.excuse(node, self.agenda.now());
                }
                self.resume(node);
            }
            // An operator does not wait for ever for a node that cannot hand off.
            if harm == Harm::Leave {
                self.crash(node, false);
            }
            self.agenda.after(self.dice.within(0..=10 * MS), Event::Boot(node));
        }
    }
}
