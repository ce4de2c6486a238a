//! States that are hard to reach. Counting them shows whether the runs are still hard enough.

use std::collections::BTreeMap;

use edgeward_node::{Event, Frame, PeerMessage, Reason};
use edgeward_paxos::{Message, Probe};

macro_rules! rare {
    ($($name:ident: $text:literal,)*) => {
        /// A state that some run of a campaign should reach.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Rare {
            $(#[doc = $text] $name,)*
        }

        impl Rare {
            /// Every one of them.
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            /// What happened, in words.
            pub fn text(self) -> &'static str {
                match self {
                    $(Self::$name => $text,)*
                }
            }
        }
    };
}

rare! {
    ReadNearby: "a read was given an answer from before it came",
    ReadByVersion: "a leader answered a read by its version alone",
    HadHome: "a name had a home",
    Expanded: "a promise made a candidate ask more members",
    WonAcrossThreeIntents: "a candidate won with quorums in three or more intents",
    SnapshotDuringElection: "a candidate installed a snapshot during its election",
    FilledGap: "a new leader filled a gap in the log",
    AbandonedHop: "a leader abandoned a declared hop",
    StaleHandoff: "a handoff arrived again, or after a higher ballot",
    AcceptedAboveHole: "a member accepted slots above a hole",
    KeptNewerData: "a past member kept data that was newer than the floor",
    RefusedSnapshot: "a snapshot was refused for a higher promise",
    RefusedDeclaration: "a declaration was refused for a higher promise",
    Reelected: "a partition that had lost its leader elected another",
    MovedOnRequest: "a partition moved because a client asked",
    Followed: "a partition followed its requests",
    Drained: "a node that was leaving or being drained handed off",
    Repaired: "a member was replaced",
    Overtaken: "a move was overtaken by a later one",
    ChunkedSnapshot: "a snapshot was sent in chunks",
    LogCut: "a log was cut",
    TornAppend: "a crash in the middle of an append lost it",
    UnheardAppend: "an append survived although its process never heard so",
    DiskFilled: "a write found the disk full",
    DamageAtStart: "a damaged disk was found at a start",
    DamageWhileServing: "a damaged page was found while serving",
    RollbackCaught: "a rolled-back disk was found to be old",
    RollbackUnseen: "a rolled-back disk that no peer showed to be old served",
    RefusedJump: "a node refused a jump of most clocks",
    Thawed: "a frozen process thawed after a copy of its volume had started",
    Superseded: "a process exited because a later one had run",
    Vouched: "an operator vouched for a disk",
    RestartedBesideDeadMate: "processes restarted beside a node that stayed dead",
    ZoneRolledBack: "most disks of a zone were rolled back while another zone was silent",
    AskedOtherZone: "a node that had restarted asked another zone for reports",
    PromisedInDebt: "a node promised while it lacked slots that were reported to it",
    ReplicaDamaged: "a replica gave up a damaged state",
    RepairsFirst: "a starved node put repairs first",
    LeftGracefully: "a node left gracefully",
    AmbushedSnapshot: "a fault struck as a snapshot was sent",
    AmbushedDeclaration: "a fault struck during a declaration",
    AmbushedHandoff: "a fault struck as a handoff was sent",
    AmbushedCollection: "a fault struck during a collection",
    AmbushedElection: "a fault struck during an election",
    AmbushedForward: "a fault struck as a request was passed on",
    AmbushedRead: "a fault struck as a leader confirmed a read",
    CreationCancelled: "a creation that was never confirmed was taken back",
    LeftEpitaph: "a match that ended outside its birth zone left an epitaph",
    UsedAgain: "a retired partition's name was used again",
    ProposedTwice: "one request was committed in two slots",
    UnknownWasApplied: "a lookup found that a write with an unknown outcome was applied",
    WatchChangedLeader: "a watch went on under another leader",
    Pushed: "a watcher was pushed changes from its node's subscription",
    WatchedExpiry: "a watcher saw an expiry",
    Traded: "a trade applied",
    TradedInLine: "a part of a trade applied while another was behind it in a line",
    DueBesideHold: "something fell due in a partition where a trade held keys",
    LevelRose: "the level rose amid faults",
    KeyspaceClosed: "the drop of a keyspace began amid faults",
    Published: "a restore that met faults published its editions after them",
    PublishedAmidFaults: "a restore sealed and published amid faults",
    Fed: "a consumer was given a change",
    FedTrade: "a consumer was given a part of a trade",
    FedSettings: "a group was told of a new expiry or pin",
    FedAfterRestore: "a group was told of a name in its next edition",
    FeedErased: "an erasure took changes that a group lacked",
    FeedHadGap: "a group fell behind its budget, and was told so",
    SurvivedTwoPerZone: "partitions committed with two nodes lost in every zone",
    SurvivedTwoZones: "partitions committed with two zones lost, and a node in each other",
}

/// How often each rare state was reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<Rare, u64>);

impl Tally {
    /// How often `rare` was reached.
    pub fn get(&self, rare: Rare) -> u64 {
        self.0.get(&rare).copied().unwrap_or_default()
    }

    pub(crate) fn note(&mut self, rare: Rare) {
        *self.0.entry(rare).or_default() += 1;
    }

    pub(crate) fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(rare, count)| *self.0.entry(*rare).or_default() += count);
    }

    pub(crate) fn note_probe(&mut self, probe: Probe) {
        self.note(match probe {
            Probe::LackedHeritage => return,
            Probe::Expanded => Rare::Expanded,
            Probe::WonAcrossThreeIntents => Rare::WonAcrossThreeIntents,
            Probe::SnapshotDuringElection => Rare::SnapshotDuringElection,
            Probe::FilledGap => Rare::FilledGap,
            Probe::AbandonedHop => Rare::AbandonedHop,
            Probe::StaleHandoff => Rare::StaleHandoff,
            Probe::AcceptedAboveHole => Rare::AcceptedAboveHole,
            Probe::KeptNewerData => Rare::KeptNewerData,
            Probe::RefusedSnapshot => Rare::RefusedSnapshot,
            Probe::RefusedDeclaration => Rare::RefusedDeclaration,
        });
    }

    pub(crate) fn note_frame(&mut self, frame: &Frame, leaves_zone: bool) {
        if frame.header.load.puts_repairs_first {
            self.note(Rare::RepairsFirst);
        }
        for message in &frame.messages {
            match message {
                PeerMessage::ReportWanted(_) if leaves_zone => self.note(Rare::AskedOtherZone),
                PeerMessage::Paxos(_, Message::Promise(it)) if !it.debts.is_empty() => {
                    self.note(Rare::PromisedInDebt);
                }
                _ => {}
            }
        }
    }

    pub(crate) fn note_event(&mut self, event: &Event) {
        match event {
            Event::CreationCancelled { .. } => self.note(Rare::CreationCancelled),
            Event::Damaged { .. } => self.note(Rare::ReplicaDamaged),
            Event::Elected { first: false, .. } => self.note(Rare::Reelected),
            Event::TookOver { reason: Reason::Asked, .. } => self.note(Rare::MovedOnRequest),
            Event::TookOver { reason: Reason::Followed, .. } => self.note(Rare::Followed),
            Event::TookOver { reason: Reason::Drained, .. } => self.note(Rare::Drained),
            Event::TookOver { reason: Reason::Repaired, .. } => self.note(Rare::Repaired),
            _ => {}
        }
    }
}
