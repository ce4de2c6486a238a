//! Whether a node has room for more leaders.
//!
//! A site's leaders are packed onto its first nodes, because each frame and each sync then carries
//! more writes. A node is given leaders while it has room, and sheds them only once it is busy or crowded.

use edgeward_schema::{Hindrance, Load, Pauses};
use edgeward_topology::{NodeId, SiteId};

pub(super) use crate::thread_use::BUSY_US;
use crate::view::{View, pauses_of};
use crate::wakes::STARVED_GRADE;

/// Under this, the thread has room for more leaders.
pub(super) const ROOMY_US: u16 = BUSY_US / 4 * 3;
/// At this point a client is better served by another site than by waiting.
pub(super) const OVERFLOWING_US: u16 = BUSY_US / 4 * 5;
/// Here calls begin to run out of time, so relief comes before other work.
pub const SATURATED_US: u16 = 5 * BUSY_US;
/// This bounds the elections after a node's loss. A lower limit would shorten those, but would split a
/// site of ordinary size, which costs every write more.
const MOST_LEADERS: u32 = 2304;
const MOST_LEADERS_OF_A_SPARE: u32 = 32;
/// So many grades of late wakes are no chance.
const FAR_LATER: u8 = 2;
const FULL_CACHE_PERCENT: u8 = 90;

pub(super) fn has_room(load: Load) -> bool {
    load.busy_us < ROOMY_US && is_far_from_crowded(load)
}

/// Whether a partition that must come to the site anyway should go to this node, and not to the `next`.
/// It is filled to its limit only to let a spare node sleep. There, each swing would make it shed.
pub(super) fn takes_arrivals(load: Load, next: Option<Load>) -> bool {
    let is_next_spare = next.is_some_and(|it| it.partitions <= MOST_LEADERS_OF_A_SPARE);
    has_room(load) || is_next_spare && !is_busy(load) && is_far_from_crowded(load)
}

fn is_far_from_crowded(load: Load) -> bool {
    is_well_under(load.partitions, MOST_LEADERS)
        && is_well_under(load.cache_percent, FULL_CACHE_PERCENT)
}

/// Whether one node could do the work of both without being busy. The wait is a thread's running share
/// times the length of its turns, and each of those grows with its work. So it is the roots that add up.
pub(super) fn fit_on_one_thread(one: Load, other: Load) -> bool {
    let work = |busy_us: u16| f32::from(busy_us).sqrt();
    work(one.busy_us) + work(other.busy_us) < work(BUSY_US)
}

/// Whether its thread has more to do than batching absorbs.
pub(super) fn is_busy(load: Load) -> bool {
    load.busy_us > BUSY_US
}

/// Whether the node holds so much that the other nodes of its site should share that, busy or not.
pub(super) fn is_crowded(load: Load) -> bool {
    load.partitions > MOST_LEADERS || load.cache_percent > FULL_CACHE_PERCENT
}

/// Whether the node should be given nothing, even if it is the only one at its site.
pub(super) fn is_full(load: Load) -> bool {
    !is_well_under(load.busy_us, SATURATED_US)
}

/// Whether leaders may go back from this node to another site of its zone. That site sheds them back only at a
/// far longer wait, and only if it is then the busier by far.
pub(super) fn has_time_for_more(site: SiteId, view: View) -> bool {
    let most_us = ROOMY_US.max(view.load(view.me().node).busy_us / 2);
    let has_time = |it: &NodeId| view.peers().is_node_up(*it) && view.load(*it).busy_us < most_us;
    view.topology().site(site).nodes.iter().any(has_time)
}

/// Whether the node has as many replicas as fit in memory, if it has as much as this one, or says that its tables are full.
pub fn lacks_memory(node: NodeId, view: View) -> bool {
    let load = view.load(node);
    load.replicas >= view.settings().placement.max_replicas || load.cache_percent > 100
}

/// Whether a peer answers too late to be given leaders. A saturated node reads every answer late, so
/// it believes a peer that says that it is not busy, unless both may be starved by one cause.
pub(super) fn lacks_cpu(peer: NodeId, view: View) -> bool {
    let me = view.me().node;
    let is_own_delay = view.load(me).busy_us > SATURATED_US && !view.is_short_of_cpu(me);
    view.is_short_of_cpu(peer) && (!is_own_delay || is_busy(view.load(peer)))
}

/// Whether a neighbour stands still so often, or wakes so late, that requests are better served here, a few
/// milliseconds away.
pub(super) fn pauses_more(peer: NodeId, view: View) -> bool {
    let me = view.me().node;
    view.is_near(peer)
        && (is_far_steadier(pauses_of(me, view), pauses_of(peer, view))
            || wakes_far_later(peer, me, view))
}

/// Whether a node's machine is starved or nearly so, and that of the `other` is far better.
pub fn wakes_far_later(node: NodeId, other: NodeId, view: View) -> bool {
    grade(node, view) >= (STARVED_GRADE - 1).max(grade(other, view) + FAR_LATER)
}

/// The same by one more grade, so that the leaders that go to the `other` for it do not come straight back.
pub(super) fn is_starved_beside(node: NodeId, other: NodeId, view: View) -> bool {
    grade(node, view) >= STARVED_GRADE.max(grade(other, view) + FAR_LATER + 1)
}

/// How late the node is woken.
pub(super) fn grade(node: NodeId, view: View) -> u8 {
    match pauses_of(node, view).hindrance {
        Hindrance::LateWakes(grade) => grade,
        Hindrance::OwnWork => 0,
    }
}

/// Whether leaders are better off on a node that has `these` pauses than on one that has `those`.
pub(super) fn is_far_steadier(these: Pauses, those: Pauses) -> bool {
    (those.are_frequent && !these.are_frequent) && these.longest.map(|it| it * 2) <= those.longest
}

fn is_well_under<T: Into<u64>>(value: T, limit: T) -> bool {
    4 * value.into() < 3 * limit.into()
}
