//! How much load a node may give away in one second, and to whom.
//!
//! A quota closes only an eighth of a gap, because loads are known late and other nodes are closing
//! the same gap.

use edgeward_paxos::Configuration;
use edgeward_schema::Load;
use edgeward_topology::NodeId;

use super::groups::{is_full, may_be_given_more};
use super::rule::Rule;
use crate::view::View;

const MOVES_PER_SECOND: u32 = 32;
const PARTS_OF_A_GAP: u32 = 8;
/// Smaller differences between two nodes, in requests a second and in partitions, are left alone.
const LEAST_RATE_GAP: u32 = 1000;
const LEAST_COUNT_GAP: u32 = 32;

/// The moves that a node may still start in this second only to even out load. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quota {
    shed: Option<Shed>,
    /// An added node that holds too few replicas, and how many it may be given.
    newcomer: Option<(NodeId, u32)>,
    /// How many partitions may change their followers.
    new_followers: u32,
}

/// Who may be given leaders, how many, and with how many requests a second between them.
#[derive(Clone, Copy, Debug)]
struct Shed {
    to: NodeId,
    leaders: u32,
    rate: f32,
}

impl Quota {
    /// For the next second of a node whose load is `own`.
    pub fn new(own: Load, view: View) -> Self {
        // New followers need snapshots, and do nothing for a node that is short of CPU.
        let new_followers = if view.is_short_of_cpu(view.me().node) { 0 } else { MOVES_PER_SECOND };
        // Each reason for a node to give up leaders is one function here, the most pressing first.
        let shed = shed_by_rate(own, view).or_else(|| shed_by_count(own, view));
        Self { shed, newcomer: choose_newcomer(view), new_followers }
    }

    /// Counts a handoff that has begun, of a partition with `rate` requests a second.
    pub fn spend(&mut self, rule: Rule, rate: f32) {
        if let (Rule::Shed, Some(shed)) = (rule, &mut self.shed) {
            (shed.leaders, shed.rate) = (shed.leaders - 1, shed.rate - rate);
        }
        if let (Rule::Fill, Some((_, replicas))) = (rule, &mut self.newcomer) {
            *replicas -= 1;
        }
        self.new_followers -= u32::from(matches!(rule, Rule::JoinCopyset | Rule::Fill));
    }

    /// Whether the node has leaders to give away.
    pub fn is_shedding(&self) -> bool {
        self.shed_to(0.0).is_some()
    }

    /// Who may be given a leader that serves `rate` requests a second.
    pub(super) fn shed_to(&self, rate: f32) -> Option<NodeId> {
        self.shed.filter(|shed| shed.leaders > 0 && rate <= shed.rate).map(|shed| shed.to)
    }

    pub(super) fn allows_new_followers(&self) -> bool {
        self.new_followers > 0
    }

    /// `present`, with the newcomer in place of the fullest follower that it can replace without
    /// sharing a site.
    pub(super) fn with_newcomer(
        &self,
        present: &Configuration,
        view: View,
    ) -> Option<Configuration> {
        let (new, _) =
            self.newcomer.filter(|(_, left)| *left > 0 && self.allows_new_followers())?;
        let home = || present.groups().take(1).flatten().map(|member| member.node);
        let leaves_room =
            |old: &NodeId| home().all(|it| it == *old || view.site_of(it) != view.site_of(new));
        let followers = home().filter(|node| *node != view.me().node).filter(leaves_room);
        let old = followers.max_by_key(|node| replicas(*node, view))?;
        let swap =
            |it: &_| if it == &view.peers().member(old) { view.peers().member(new) } else { *it };
        let groups = present.groups().map(|group| group.iter().map(swap).collect());
        is_fuller(old, new, view).then(|| Configuration::new(groups.collect()))
    }
}

/// A busy node sheds to the idlest of its site, or of its zone if the whole site is full.
fn shed_by_rate(own: Load, view: View) -> Option<Shed> {
    let (topology, full_rate) = (view.topology(), view.settings().placement.full_rate);
    let (site, own) = (&topology.site(view.site()).nodes, own.requests_per_second);
    let is_site_full = own > full_rate && takers(site, view).all(|node| is_full(node, view));
    let nodes = if is_site_full { &topology.zone(view.zone()).nodes } else { site };
    let to = takers(nodes, view).min_by_key(|node| rate(*node, view))?;
    // A node with plenty of room gains nothing by shedding, and each move breaks up a copyset.
    let gap = gap(own, rate(to, view), LEAST_RATE_GAP).filter(|_| own > full_rate / 5)?;
    Some(Shed { to, leaders: MOVES_PER_SECOND, rate: (gap / PARTS_OF_A_GAP) as f32 })
}

/// A node that leads many partitions sheds quiet ones in its site. It sheds only to a node that is no
/// busier, or [`shed_by_rate`] would send them back.
fn shed_by_count(own: Load, view: View) -> Option<Shed> {
    let count = |node| view.peers().load(node).partitions;
    let site = takers(&view.topology().site(view.site()).nodes, view);
    let idler = site.filter(|node| rate(*node, view) <= own.requests_per_second);
    let to = idler.min_by_key(|node| count(*node))?;
    let leaders = gap(own.partitions, count(to), LEAST_COUNT_GAP)? / PARTS_OF_A_GAP;
    let rate = (LEAST_RATE_GAP / PARTS_OF_A_GAP) as f32;
    Some(Shed { to, leaders: leaders.min(MOVES_PER_SECOND), rate })
}

/// Only added nodes are filled, because an even count among the founders would break up copysets.
fn choose_newcomer(view: View) -> Option<(NodeId, u32)> {
    let (topology, zone) = (view.topology(), &view.topology().zone(view.zone()).nodes);
    let fullest = takers(zone, view).max_by_key(|node| replicas(*node, view))?;
    let added = takers(zone, view).filter(|it| topology.node(*it).is_some_and(|node| node.added));
    let short: Vec<_> = added.filter(|node| is_fuller(fullest, *node, view)).collect();
    // They take turns, since the emptiest may be one that this node's partitions have no place for.
    let new = short[((view.now().0 / 1_000_000) as usize).checked_rem(short.len())?];
    let gap = replicas(fullest, view) - replicas(new, view);
    // Every node of the zone gives its part.
    Some((new, gap.div_ceil(PARTS_OF_A_GAP / 2 * zone.len() as u32)))
}

/// Those of `nodes` that may be given more.
fn takers(nodes: &[NodeId], view: View) -> impl Iterator<Item = NodeId> {
    nodes
        .iter()
        .copied()
        .filter(move |it| may_be_given_more(*it, view) && !view.is_short_of_cpu(*it))
}

/// How far `own` is above `other`, if that is over `least` and over half of `other`.
fn gap(own: u32, other: u32, least: u32) -> Option<u32> {
    own.checked_sub(other).filter(|gap| *gap > least.max(other / 2))
}

/// Whether `node` holds a quarter more replicas than `other`, and then some.
fn is_fuller(node: NodeId, other: NodeId, view: View) -> bool {
    replicas(node, view) > replicas(other, view) / 4 * 5 + LEAST_COUNT_GAP / 2
}

fn rate(node: NodeId, view: View) -> u32 {
    view.peers().load(node).requests_per_second
}

fn replicas(node: NodeId, view: View) -> u32 {
    view.peers().load(node).replicas
}
