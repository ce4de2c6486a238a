//! The nodes that a client may use, the state of its stream to each, and the choice among them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use edgeward_api::{Error, Reason, Topology, topology};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::keepalive::{Keepalive, Stake, Suspicion};
use super::outbox::Outbox;

/// The client's site, and the rest of its zone. Streams to these are always kept warm.
const HOME_TIERS: usize = 2;
/// Another zone is a last resort, and a few of its nodes are enough.
const NODES_PER_FAR_ZONE: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_MIN: Duration = Duration::from_millis(20);
const RECONNECT_MAX: Duration = Duration::from_millis(500);
/// How long a tier has to give a stream, beyond its round trips, before the next is tried too.
const TIER_PATIENCE: Duration = Duration::from_millis(100);
/// TCP, TLS, and the stream's first batch.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// Names one connection to one node, so that news from an abandoned one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkId {
    pub(crate) node: u32,
    pub(crate) epoch: u64,
}

/// What `tasks` must do about a node's connection.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Order {
    Open(LinkId, String),
    Close(u32),
}

pub(super) enum State {
    Closed { until: Instant },
    Opening { since: Instant },
    Open(Keepalive),
}

pub(super) struct Link {
    pub(super) state: State,
    pub(super) outbox: Outbox,
    /// The node has asked to be avoided.
    pub(super) avoid: bool,
    /// Attempts outstanding, apart from watches.
    pub(super) calls: u32,
    pub(super) watches: u32,
    /// Equal for the nodes of one site.
    pub(super) site: usize,
    address: String,
    tier: usize,
    epoch: u64,
    failures: u32,
}

struct Tier {
    nodes: Vec<u32>,
    round_trip: Duration,
}

pub(super) struct Links {
    /// Indexed by node.
    links: Vec<Option<Link>>,
    /// Nearest first.
    tiers: Vec<Tier>,
    /// How many tiers have streams, and since when.
    reach: (usize, Instant),
    epochs: u64,
    pub(super) orders: Vec<Order>,
}

impl Link {
    pub(super) fn suspicion(&self) -> Suspicion {
        match &self.state {
            State::Open(keepalive) => keepalive.suspicion(),
            State::Closed { .. } | State::Opening { .. } => Suspicion::Dead,
        }
    }

    pub(super) fn is_usable(&self) -> bool {
        !self.avoid && self.suspicion() < Suspicion::Silent
    }

    pub(super) fn stake(&self) -> Stake {
        match (self.calls, self.watches) {
            (0, 0) if !self.avoid => Stake::Nothing,
            (0, _) => Stake::Watches,
            _ => Stake::Calls,
        }
    }
}

impl Links {
    pub(super) fn new(now: Instant) -> Self {
        let reach = (HOME_TIERS, now);
        Self { links: Vec::new(), tiers: Vec::new(), reach, epochs: 0, orders: Vec::new() }
    }

    /// Returns the nodes whose streams were ended, because they are gone or have a new address.
    pub(super) fn set_topology(
        &mut self,
        now: Instant,
        topology: &Topology,
        site: &str,
    ) -> Result<Vec<u32>, Error> {
        let tiers = tiers(topology, site)?;
        let sites = topology.zones.iter().flat_map(|zone| &zone.sites).enumerate();
        let sites: BTreeMap<_, _> =
            sites.flat_map(|(site, it)| it.nodes.iter().map(move |node| (node.id, site))).collect();
        let mut old = std::mem::take(&mut self.links);
        for (tier, (nodes, _)) in tiers.iter().enumerate() {
            for node in nodes {
                let (index, address) = (node.id as usize, &node.client_address);
                let (slot, site) = (old.get_mut(index), sites[&node.id]);
                let kept = slot.and_then(|slot| slot.take_if(|link| link.address == *address));
                let link = kept.unwrap_or_else(|| Link {
                    state: State::Closed { until: now },
                    outbox: Outbox::default(),
                    avoid: false,
                    calls: 0,
                    watches: 0,
                    address: address.clone(),
                    site,
                    tier,
                    epoch: 0,
                    failures: 0,
                });
                self.links.resize_with(self.links.len().max(index + 1), || None);
                self.links[index] = Some(Link { site, tier, ..link });
            }
        }
        let ids = |nodes: &[&topology::Node]| nodes.iter().map(|node| node.id).collect();
        let tier = |(nodes, round_trip): (Vec<_>, _)| Tier { nodes: ids(&nodes), round_trip };
        self.tiers = tiers.into_iter().map(tier).collect();
        self.reach.0 = self.reach.0.min(self.tiers.len());
        let ended: Vec<_> = (0..).zip(old).filter_map(|(node, link)| link.map(|_| node)).collect();
        self.orders.extend(ended.iter().copied().map(Order::Close));
        Ok(ended)
    }

    pub(super) fn get(&mut self, node: u32) -> Option<&mut Link> {
        self.links.get_mut(node as usize)?.as_mut()
    }

    /// `None` if that connection has been abandoned.
    pub(super) fn current(&mut self, id: LinkId) -> Option<&mut Link> {
        self.get(id.node).filter(|link| link.epoch == id.epoch)
    }

    /// The nodes that should have streams.
    pub(super) fn in_reach(&self) -> impl Iterator<Item = u32> {
        self.tiers[..self.reach.0].iter().flat_map(|tier| tier.nodes.iter().copied())
    }

    /// Whether the nodes that calls would go to first have all been reached, or all been tried.
    pub(super) fn is_settled(&self) -> bool {
        let opening = |node| matches!(self.link(node).state, State::Opening { .. });
        self.nearest_usable().is_some() && !self.in_reach().any(opening)
    }

    /// The leader if it is in this zone, and otherwise the nearest node that `accept` lets through.
    /// The hash keeps a partition on one forwarder, whose own hints then stay good.
    pub(super) fn choose(
        &self,
        hash: u64,
        leader: Option<u32>,
        accept: impl Fn(u32, &Link) -> bool,
    ) -> Option<u32> {
        let fits = |node: u32, link: &Link| link.is_usable() && accept(node, link);
        if let Some(leader) = leader
            && let Some(Some(link)) = self.links.get(leader as usize)
            && link.tier < HOME_TIERS
            && fits(leader, link)
        {
            return Some(leader);
        }
        self.tiers[..self.reach.0].iter().find_map(|tier| {
            let (before, after) =
                tier.nodes.split_at((hash >> 32) as usize % tier.nodes.len().max(1));
            after.iter().chain(before).copied().find(|node| fits(*node, self.link(*node)))
        })
    }

    /// The nearest node that still speaks, even if it has asked to be avoided.
    pub(super) fn last_resort(&self) -> Option<u32> {
        self.in_reach().find(|node| self.link(*node).suspicion() < Suspicion::Silent)
    }

    pub(super) fn handle_opened(&mut self, now: Instant, node: u32) {
        let round_trip = self.tiers[self.link(node).tier].round_trip;
        let link = self.get(node).expect("the caller has just looked it up");
        if let State::Opening { since } = link.state {
            // The client may be further from its site than the topology supposes.
            let guess = round_trip.max((now - since) / (2 * HANDSHAKE_ROUND_TRIPS));
            (link.state, link.failures) = (State::Open(Keepalive::new(now, guess)), 0);
        }
    }

    /// Ends a node's connection. It is opened again after a pause that grows with each failure.
    pub(super) fn close(&mut self, now: Instant, node: u32) {
        let Some(link) = self.get(node) else { return };
        let pause = (RECONNECT_MIN * (1 << link.failures.min(8))).min(RECONNECT_MAX);
        let pause = rand::rng().random_range(pause / 2..=pause);
        link.state = State::Closed { until: now + pause };
        (link.outbox, link.avoid, link.epoch) = (Outbox::default(), false, 0);
        link.failures += 1;
        self.orders.push(Order::Close(node));
    }

    /// Opens what is due, and reaches further out or less far as the nearer tiers allow.
    /// The client itself was not running for the last `own_pause`, which no handshake is charged for.
    pub(super) fn maintain(&mut self, now: Instant, own_pause: Duration) {
        self.adjust_reach(now);
        for node in self.in_reach().collect::<Vec<_>>() {
            match self.link(node).state {
                State::Closed { until } if now >= until => {
                    self.epochs += 1;
                    let id = LinkId { node, epoch: self.epochs };
                    let link = self.get(node).expect("tiers hold only known nodes");
                    (link.state, link.epoch) = (State::Opening { since: now }, id.epoch);
                    let address = link.address.clone();
                    self.orders.push(Order::Open(id, address));
                }
                State::Opening { since } if now - since >= CONNECT_TIMEOUT + own_pause => {
                    self.close(now, node);
                }
                State::Opening { since } => {
                    let link = self.get(node).expect("tiers hold only known nodes");
                    link.state = State::Opening { since: now.min(since + own_pause) };
                }
                State::Closed { .. } | State::Open(_) => {}
            }
        }
    }

    fn adjust_reach(&mut self, now: Instant) {
        let (reach, since) = self.reach;
        let last = &self.tiers[reach - 1];
        match self.nearest_usable() {
            None if reach < self.tiers.len() => {
                let patience = TIER_PATIENCE + last.round_trip * HANDSHAKE_ROUND_TRIPS;
                let all_failed = self.in_reach().all(|node| self.link(node).failures > 0);
                if now - since >= patience || all_failed {
                    self.reach = (reach + 1, now);
                }
            }
            Some(nearest) if reach > HOME_TIERS.max(nearest + 1) => {
                let idle = |node: &u32| self.link(*node).calls + self.link(*node).watches == 0;
                if last.nodes.iter().all(idle) {
                    for node in last.nodes.clone() {
                        self.close(now, node);
                        self.get(node).expect("tiers hold only known nodes").failures = 0;
                    }
                    self.reach.0 -= 1;
                }
            }
            _ => {}
        }
    }

    pub(super) fn nearest_usable(&self) -> Option<usize> {
        let usable = |node: &u32| self.link(*node).is_usable();
        self.tiers[..self.reach.0].iter().position(|tier| tier.nodes.iter().any(usable))
    }

    fn link(&self, node: u32) -> &Link {
        self.links[node as usize].as_ref().expect("tiers hold only known nodes")
    }
}

/// The site's nodes, the rest of its zone's, and then some of each other zone's, nearest first.
fn tiers<'a>(
    topology: &'a Topology,
    site: &str,
) -> Result<Vec<(Vec<&'a topology::Node>, Duration)>, Error> {
    let has_site = |zone: &topology::Zone| zone.sites.iter().any(|it| it.name == site);
    let Some(home) = topology.zones.iter().position(has_site) else {
        return Err(Error::new(Reason::NoSuchSite, format!("there is no site named {site:?}")));
    };
    let nodes = |zone: usize, at_site: bool| {
        let sites = topology.zones[zone].sites.iter();
        let sites = sites.filter(move |it| (it.name == site) == at_site);
        sites.flat_map(|it| &it.nodes).filter(|node| node.id <= u16::MAX.into())
    };
    let round_trip = |zone: usize| {
        let given = topology.zones[home].round_trips_ms.get(zone);
        Duration::from_millis(given.copied().unwrap_or_default().into())
    };
    let mut far: Vec<_> = (0..topology.zones.len()).filter(|zone| *zone != home).collect();
    far.sort_by_key(|zone| round_trip(*zone));
    let near = [true, false].map(|at_site| (nodes(home, at_site).collect(), round_trip(home)));
    let far = far.into_iter().map(|zone| {
        (nodes(zone, false).choose_multiple(&mut rand::rng(), NODES_PER_FAR_ZONE), round_trip(zone))
    });
    Ok(near.into_iter().chain(far).collect())
}
