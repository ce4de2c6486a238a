//! How much CPU a node has, and so which ranks of work it may begin.
//!
//! **Work says what it is, and never asks how the node is.** It names its [`Rank`] to [`admits`], or
//! takes a number from the shard's scheduler. Only that scheduler and this module read the [`Supply`].

use std::time::Duration;

use crate::report::PeerStatus;
use crate::time::ms;
use crate::view::View;

/// So few replicas with a lost disk are no reason to go on refusing clients for long, once the nodes have time.
const FEW_REPAIRS: u64 = 32;
/// Just under what a node takes for a pause of its own.
const SHARED_TURN_SPACING: Duration = ms(70);

/// What is lost if a piece of work waits, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Nothing, for now: it only tidies, improves or informs.
    Routine,
    /// A client's time.
    Clients,
    /// The time of all that waits behind it, as for an election or the directory.
    Awaited,
    /// Perhaps a partition, since the next lost disk would be one too many.
    Endangered,
}

/// Whether the node's CPU is enough for its clients and for the lost disks that are being replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Supply {
    /// It is, or no disk is being replaced.
    #[default]
    Enough,
    /// It is not, so the node puts repairs first.
    Scarce,
    /// Besides, it seems to share its core with others that do. All its work takes time from theirs.
    Shared,
}

/// What the node found at the end of its last turn, and has told its peers.
#[inline]
pub fn supply(view: View) -> Supply {
    match view.load(view.me().node).puts_repairs_first {
        false => Supply::Enough,
        true if view.peers().own_pauses().is_among_starved() => Supply::Shared,
        true => Supply::Scarce,
    }
}

/// Whether work of this rank may begin. What has begun always has a share of each turn.
#[inline]
pub fn admits(rank: Rank, view: View) -> bool {
    rank >= Rank::Awaited || supply(view) == Supply::Enough
}

/// Whether a client's commit could be answered within `timeout_ms`. On a starved node its votes come in the next turn at
/// the earliest, and its answer leaves as that ends. One that is begun in vain makes those turns longer still.
#[inline]
pub fn has_time_to_commit(timeout_ms: u32, view: View) -> bool {
    let pause = view.peers().own_pauses().repeated_pause(view.now());
    pause.is_none_or(|it| ms(timeout_ms.into()) > it * 2)
}

/// The least time from one turn to the next, unless work is left.
pub fn turn_spacing(view: View) -> Option<Duration> {
    (supply(view) == Supply::Shared).then_some(SHARED_TURN_SPACING)
}

/// How a node runs its elections. Where a round trip takes seconds, the members that one needs are
/// seldom up together for two attempts.
#[derive(Clone, Copy, Debug)]
pub struct Tactics {
    /// An answer to a pre-vote counts in the next attempt too, and a voter that abstains answers later.
    pub counts_late_answers: bool,
    /// The last candidate, and the last disks of a group, need not wait their turn or ask first.
    pub takes_shortcuts: bool,
    /// A campaign has at least the time that it would have after so many failures.
    pub least_failures: u32,
    /// The first in line has its usual head start divided by this.
    pub haste: u32,
}

impl Tactics {
    /// Those of this node at present.
    #[inline]
    pub fn of(view: View) -> Self {
        let supply = supply(view);
        let is_scarce = supply >= Supply::Scarce;
        Self {
            counts_late_answers: is_scarce,
            takes_shortcuts: is_scarce,
            least_failures: is_scarce.into(),
            haste: if supply == Supply::Shared { 3 } else { 1 },
        }
    }
}

/// Whether the node lacks the CPU to serve clients while it repairs so many replicas of its own.
pub fn lacks_cpu_to_repair(replicas: u64, view: View) -> bool {
    let (pauses, now) = (view.peers().own_pauses(), view.now());
    pauses.is_starved(now) && !pauses.were_own_work()
        || pauses.is_among_starved() && (replicas > FEW_REPAIRS || pauses.is_shortage_recent(now))
}

/// Whatever it starts is work for the members of its groups too, who may even share its cores.
pub(crate) fn lacks_cpu_for_peers(view: View) -> bool {
    let pauses = view.peers().own_pauses();
    let is_behind = |it: PeerStatus| it.is_up && view.load(it.node).is_behind_with_repairs;
    (pauses.has_been_starved(view.now()) && !pauses.were_own_work() || pauses.is_among_starved())
        && view.peers().monitored().any(is_behind)
}
