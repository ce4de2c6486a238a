//! Which follower gives its place to a node that was added.

use edgeward_paxos::Configuration;
use edgeward_topology::NodeId;
use rand::rngs::SmallRng;

use super::groups::may_be_given_more;
use crate::view::View;

/// A member is replaced only if it holds a quarter more than the newcomer, and this many more.
const LEAST_GAP: u32 = 16;

/// The replacement of one follower.
#[derive(Clone, Copy)]
pub struct Swap {
    old: NodeId,
    new: NodeId,
}

impl Swap {
    /// `configuration` with the swap made, if it still can be.
    pub fn apply(self, configuration: Configuration, view: View) -> Configuration {
        let is_member = configuration.members().iter().any(|member| member.node == self.new);
        if is_member || !may_be_given_more(self.new, view) {
            return configuration;
        }
        let mut groups: Vec<_> = configuration.groups().map(<[_]>::to_vec).collect();
        for member in groups[0].iter_mut().filter(|member| member.node == self.old) {
            *member = view.peers().member(self.new);
        }
        Configuration::new(groups)
    }

    /// The fullest follower in this zone whose place `new` can take without sharing a site.
    pub fn choose(current: &Configuration, new: NodeId, view: View) -> Option<Self> {
        let group = || current.groups().take(1).flatten().map(|member| member.node);
        let leaves_room =
            |old: &NodeId| group().all(|it| it == *old || view.site_of(it) != view.site_of(new));
        let followers = group().filter(|node| *node != view.me().node).filter(leaves_room);
        let old = followers.max_by_key(|node| replicas(*node, view))?;
        is_fuller(replicas(old, view), replicas(new, view)).then_some(Self { old, new })
    }
}

/// An added node of this zone that has too few, and how many fewer than the fullest.
pub fn choose_newcomer(rng: &mut SmallRng, view: View) -> Option<(NodeId, u32)> {
    let topology = view.topology();
    let nodes =
        topology.zone(view.zone()).nodes.iter().copied().filter(|it| may_be_given_more(*it, view));
    let most = nodes.clone().map(|node| replicas(node, view)).max()?;
    let added = nodes.filter(|node| topology.node(*node).is_some_and(|node| node.added));
    let short: Vec<_> = added.filter(|node| is_fuller(most, replicas(*node, view))).collect();
    // At random, since the emptiest may be one that this node's partitions have no place for.
    let newcomer = *rand::seq::IndexedRandom::choose(&short[..], rng)?;
    Some((newcomer, most - replicas(newcomer, view)))
}

fn is_fuller(replicas: u32, than: u32) -> bool {
    replicas > than + than / 4 + LEAST_GAP
}

fn replicas(node: NodeId, view: View) -> u32 {
    view.peers().load(node).replicas
}
