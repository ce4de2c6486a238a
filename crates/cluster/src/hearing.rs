//! How much of the cluster a node hears, from which it judges whether clients are better off elsewhere.
//!
//! Sites count as well as nodes, since a group has its members at different sites however large each is.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_topology::NodeId;

use crate::peers::was_heard_since;
use crate::time::ms;
use crate::view::View;

/// A shorter silence must not send all of a node's players away.
const LASTING: Duration = ms(400);
/// With fewer, a group has several members at one site.
const FEWEST_SITES: usize = 3;

/// Whether it has peers on other hosts, and all of them are silent.
pub(crate) fn hears_nobody(view: View) -> bool {
    let host = |node| view.topology().host_of(node);
    let others = || view.peers().monitored().filter(|it| host(it.node) != host(view.me().node));
    others().next().is_some() && others().all(|it| view.peers().is_silent(it.node))
}

/// What it hears of its zone, itself included, against what it does not. In a large zone those that it monitors stand for all.
pub(crate) fn balance(view: View) -> Ordering {
    let (topology, peers) = (view.topology(), view.peers());
    let monitored = peers.monitored().map(|it| it.node).filter(|it| topology.is_active(*it));
    let nodes = monitored.chain([view.me().node]).filter_map(|it| topology.node(it));
    let silent_since = |node| {
        Some(peers.liveness(node).1)
            .filter(|at| peers.is_silent(node) && view.now() >= *at + LASTING)
    };
    // A spare node's silence takes seconds to show. Until it speaks, it goes with the first of its site.
    let is_heard = |node: NodeId| {
        let first = view.site_of(node).and_then(|site| topology.site(site).nodes.first());
        let site_since = first.and_then(|first| silent_since(*first));
        silent_since(node).is_none()
            && peers.get(node).zip(site_since).is_none_or(|(it, since)| was_heard_since(it, since))
    };
    weigh(nodes.filter(|it| it.zone == view.zone()).map(|it| (it.site, is_heard(it.id))))
}

/// Of each node, its site and whether it is heard.
fn weigh<Site: Copy + Ord>(nodes: impl Iterator<Item = (Site, bool)>) -> Ordering {
    let (mut lead, mut sites, mut heard_sites) = (0_i32, BTreeSet::new(), BTreeSet::new());
    for (site, is_heard) in nodes {
        lead += if is_heard { 1 } else { -1 };
        sites.insert(site);
        heard_sites.extend(is_heard.then_some(site));
    }
    let by_sites = match sites.len() {
        FEWEST_SITES.. => (2 * heard_sites.len()).cmp(&sites.len()),
        _ => Ordering::Equal,
    };
    (lead.signum() + by_sites as i32).cmp(&0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_and_sites_both_count() {
        use Ordering::{Equal, Greater, Less};
        let cases = [
            ("++ -- --", Less),
            ("++ ++ --", Greater),
            ("+- +- +-", Greater),
            ("+++ -- -", Less),
            ("+++++ - -", Equal),
            ("----- + +", Equal),
            ("++ --", Equal),
            ("+--", Less),
            ("+", Greater),
        ];
        for (zone, expected) in cases {
            let sites = zone.split(' ').enumerate();
            let nodes = sites.flat_map(|(site, it)| it.chars().map(move |it| (site, it == '+')));
            assert_eq!(weigh(nodes), expected, "{zone}");
        }
    }
}
