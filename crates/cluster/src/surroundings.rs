//! Which peers a node monitors for their own sake, whatever its partitions need.

use edgeward_schema::Pace;
use edgeward_topology::NodeId;

use crate::peers::{Liveness, stalls_often};
use crate::placement::partners;
use crate::time::Instant;
use crate::view::{Knowledge, View};

/// How many nodes of its zone monitor each node closely, besides those that share partitions with it.
const OBSERVERS: usize = 8;

/// Any node of the zone may be sent a request at any moment, so all of them are monitored. Only a few
/// are monitored closely, since whoever finds a neighbour to be down warns the others.
/// Partners in nearby zones are where new partitions go, and gateways carry news between zones.
pub(crate) fn monitor_surroundings(known: &mut Knowledge, now: Instant) {
    let (catalog, me, zone) =
        (known.view(now).catalog().clone(), known.view(now).me(), known.view(now).zone());
    let nodes = &catalog.topology.zone(zone).nodes;
    nodes.iter().for_each(|node| known.peers_mut().monitor(*node, Pace::Slow, now));
    if known.view(now).settings().is_large(&catalog.topology) {
        // Each is the sentry of the node half way round the list, and so on another site, or else of the next.
        let place = nodes.iter().position(|node| *node == me.node).unwrap_or(0);
        let round = nodes.iter().cycle().skip(place + nodes.len() / 2).take(nodes.len());
        for &node in round.filter(|node| **node != me.node).take(2) {
            known.peers_mut().guard(node, now);
            if !known.view(now).peers().is_silent(node) {
                break;
            }
        }
    } else {
        for node in watched_closely(nodes, known.view(now)) {
            known.peers_mut().monitor(node, Pace::Fast, now);
        }
    }
    partners(&catalog.topology, me.node)
        .for_each(|node| known.peers_mut().monitor(node, Pace::Slow, now));
    known.choose_gateways(now);
}

/// Heartbeats would be all the work of a site's spare nodes. So they watch nobody closely, and are watched only
/// while the zone has trouble: they may then be given partitions, and judging a stall takes many witnesses.
fn watched_closely(nodes: &[NodeId], view: View) -> Vec<NodeId> {
    let is_spare = |node| {
        let first = view.site_of(node).and_then(|site| view.topology().site(site).nodes.first());
        first != Some(&node) && view.load(node).replicas == 0
    };
    let has_trouble = nodes.iter().any(|&node| {
        matches!(view.peers().liveness(node).0, Liveness::Down | Liveness::Slow)
            || stalls_often(view.peers(), node, view.now())
    });
    let me = view.me().node;
    observed_by(me, nodes)
        .filter(|node| !is_spare(me) && (has_trouble || !is_spare(*node)))
        .collect()
}

/// The neighbours that `me` monitors closely. They are spread round the zone's list, and so over its
/// sites, and each of them has `me` among its own. In a zone of up to nine nodes they are all the others.
fn observed_by(me: NodeId, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let place = nodes.iter().position(|node| *node == me).unwrap_or(0);
    let stride = (nodes.len() / (OBSERVERS + 1)).max(1);
    let distances =
        (1..=OBSERVERS / 2).map(move |step| step * stride).filter(|it| *it < nodes.len());
    distances.flat_map(|it| [it, nodes.len() - it]).map(move |it| nodes[(place + it) % nodes.len()])
}
