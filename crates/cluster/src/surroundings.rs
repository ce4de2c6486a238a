//! Which peers a node monitors for their own sake, whatever its partitions need.

use edgeward_schema::Pace;
use edgeward_topology::NodeId;

use crate::peers::{Liveness, hubs, observed_by, sentries, stalls_often};
use crate::placement::partners;
use crate::time::Instant;
use crate::view::{Knowledge, View};

/// Any node of the zone may be sent a request at any moment, so all of them are monitored. Only a few
/// are monitored closely, since whoever finds a neighbour to be down warns the others.
/// Partners in nearby zones are where new partitions go, and gateways carry news between zones.
pub(crate) fn monitor_surroundings(known: &mut Knowledge, now: Instant) {
    let view = known.view(now);
    let (catalog, me, zone) = (view.catalog().clone(), view.me().node, view.zone());
    let (topology, is_large) = (&catalog.topology, view.settings().is_large(view.topology()));
    let (nodes, hubs) = (&topology.zone(zone).nodes, hubs(topology.zone(zone), topology));
    let is_first = topology.site(view.site()).nodes.first() == Some(&me);
    let is_spare = !is_first && view.load(me).replicas == 0;
    // The rest of the zone hears of it from the hubs, unless too few of those are left.
    let rests = (is_large && is_spare && !hubs.contains(&me))
        && hubs.iter().filter(|it| view.peers().is_node_up(**it)).count() * 2 > hubs.len();
    let slow = match rests {
        true => hubs.clone(),
        false => nodes.iter().copied().chain(partners(me, view)).collect(),
    };
    slow.into_iter().for_each(|node| known.peers_mut().monitor(node, Pace::Slow, now));
    if is_large && !rests {
        for node in sentries(me, &hubs, topology) {
            known.peers_mut().guard(node, now);
            if !known.view(now).peers().is_silent(node) {
                break;
            }
        }
    } else if !is_spare {
        for node in watched_closely(nodes, known.view(now)) {
            known.peers_mut().monitor(node, Pace::Fast, now);
        }
    }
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
    observed_by(view.me().node, nodes).filter(|node| has_trouble || !is_spare(*node)).collect()
}
