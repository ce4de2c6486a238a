//! All of a node's peers, and the judgements that take more than one of them into account.

use std::time::Duration;

use edgeward_paxos::Member;
use edgeward_schema::Pace;
use edgeward_topology::{NodeId, Topology, ZoneId};

use super::incarnations::Exchange;
use super::link::Probe;
use super::peer::{Liveness, Peer, Place, is_quiet, rest};
use super::response_time::Margin;
use super::third_zones::detour_round_trip;
use super::watch::{DOZE, Duty};
use crate::time::{Instant, TICK, ms};
use crate::timeouts::HEARTBEAT;

/// A neighbour's answer is late if it takes this much more than twice the zone's median.
const LATE: Duration = ms(8);

/// Something that the detector wants sent.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Signal {
    /// A frame, even if it is empty.
    Heartbeat(NodeId),
    Probe(NodeId, Probe),
    /// The first node is to be told that the second has been found to be down.
    Warn(NodeId, NodeId),
}

/// Invariant: every peer that is in touch is listed as such. Only those are judged and sent heartbeats.
#[derive(Default)]
pub(super) struct Table {
    /// By node number. A founding disk has none until this node has to do with it, or it is removed.
    entries: Vec<Option<Box<(Peer, Exchange)>>>,
    /// By zone, what holds for a peer that has no entry.
    strangers: Vec<(Peer, Exchange)>,
    /// This node, and the cluster.
    topology: Option<(NodeId, Topology)>,
    /// The peers that this node monitors, or that monitor it.
    in_touch: Vec<NodeId>,
    signals: Vec<Signal>,
    /// Whether the cluster is so large that idle links rest.
    may_rest: bool,
    beat_at: Option<Instant>,
}

impl Table {
    pub(super) fn check_invariants(&self) {
        for peer in self.all() {
            let node = peer.member().node;
            assert!(!peer.is_in_touch() || self.in_touch.contains(&node), "{node} is not listed");
            peer.check_invariants();
        }
    }

    #[inline]
    pub(super) fn get(&self, node: NodeId) -> Option<&(Peer, Exchange)> {
        self.entry(node).or_else(|| {
            let (_, topology) = self.topology.as_ref().filter(|(me, _)| *me != node)?;
            self.strangers.get(topology.node(node)?.zone.index())
        })
    }

    /// The node with its latest disk, unless it is a stranger.
    #[inline]
    pub(super) fn member(&self, node: NodeId) -> Option<Member> {
        self.entry(node).map(|(peer, _)| peer.member())
    }

    pub(super) fn get_mut(&mut self, node: NodeId) -> Option<&mut (Peer, Exchange)> {
        if self.entry(node).is_none() {
            let peer = Peer::new(Member::founding(node), self.get(node)?.0.place());
            self.entries.resize_with(self.entries.len().max(node.index() + 1), || None);
            self.entries[node.index()] = Some((peer, Exchange::default()).into());
        }
        self.entries[node.index()].as_deref_mut()
    }

    pub(super) fn set_topology(&mut self, me: NodeId, topology: &Topology, may_rest: bool) {
        self.may_rest = may_rest;
        if let Some((_, old)) = self.topology.clone() {
            let unlisted = old.nodes().filter(|it| topology.node(it.id).is_none());
            unlisted.for_each(|it| _ = self.get_mut(it.id));
        }
        let home = topology.node(me).expect("a node is in its own topology").zone;
        let stranger = |zone| {
            let place = Place {
                zone,
                round_trip: topology.round_trip(home, zone),
                detour: detour_round_trip(topology, home, zone),
                is_near: zone == home,
                may_rest,
                ..Place::default()
            };
            (Peer::new(Member::founding(me), place), Exchange::default())
        };
        self.strangers = topology.zones().iter().map(|zone| stranger(zone.id)).collect();
        self.topology = Some((me, topology.clone()));
        topology.inactive().iter().for_each(|node| _ = self.get_mut(*node));
        for (peer, _) in self.entries.iter_mut().flatten().map(|entry| &mut **entry) {
            match topology.node(peer.member().node) {
                Some(node) => peer.set_place(Place {
                    is_removed: topology.is_removed(node.id),
                    ..self.strangers[node.zone.index()].0.place()
                }),
                None => peer.unlist(),
            }
        }
    }

    /// What a peer said of itself holds only while it is monitored, or nobody would hear of a change.
    pub(super) fn lately_heard(&self, node: NodeId) -> Option<&Peer> {
        self.entry(node).map(|(peer, _)| peer).filter(|peer| peer.verdict() != Liveness::Unknown)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Peer> {
        self.entries.iter().flatten().map(|entry| &entry.0)
    }

    pub(super) fn in_touch(&self) -> impl Iterator<Item = &Peer> {
        self.in_touch.iter().filter_map(|node| self.get(*node)).map(|(peer, _)| peer)
    }

    pub(super) fn in_zone(&self, zone: ZoneId) -> impl Iterator<Item = &Peer> {
        self.in_touch().filter(move |peer| peer.place().zone == zone)
    }

    /// Lists a peer as in touch, and has it sent a frame at once.
    pub(super) fn keep_in_touch(&mut self, node: NodeId) {
        if !self.in_touch.contains(&node) {
            self.in_touch.push(node);
        }
        self.signals.push(Signal::Heartbeat(node));
    }

    pub(super) fn heartbeat_all(&mut self) {
        self.signals.extend(self.in_touch.iter().copied().map(Signal::Heartbeat));
    }

    pub(super) fn probe_if_due(&mut self, node: NodeId, now: Instant) {
        let probe = self.peer_mut(node).take_probe(now);
        self.signals.extend(probe.map(|probe| Signal::Probe(node, probe)));
    }

    #[inline]
    pub(super) fn poll_signal(&mut self) -> Option<Signal> {
        self.signals.pop()
    }

    pub(super) fn relax(&mut self) {
        for at in 0..self.in_touch.len() {
            let node = self.in_touch[at];
            if self.peer_mut(node).relax() {
                self.signals.push(Signal::Heartbeat(node));
            }
        }
    }

    /// Judges who has gone silent, and returns the peers that have just been found to be down.
    pub(super) fn judge(&mut self, own: Margin, now: Instant) -> Vec<NodeId> {
        let mut down = Vec::new();
        for at in 0..self.in_touch.len() {
            let node = self.in_touch[at];
            let peer = self.peer_mut(node);
            let (was_down, was_answering, place) =
                (peer.is_down(), peer.is_answering(), peer.place());
            peer.judge(own, now);
            let (is_down, is_answering, pace) = (peer.is_down(), peer.is_answering(), peer.pace());
            if was_answering && !is_answering && !place.is_near {
                self.suspect_if_silent(place.zone, own, now);
            }
            if is_down && !was_down {
                down.push(node);
                if place.is_near && pace == Pace::Fast
                    || self.peer_mut(node).monitor_mut().is_sentry()
                {
                    self.warn_of(node);
                }
            }
        }
        down
    }

    /// Queues the heartbeats and probes that are due, and lets go of the peers that are out of touch.
    pub(super) fn signal_due(&mut self, now: Instant) {
        // Fast heartbeats leave together, so that there are ticks with none.
        let is_due =
            |it: &Peer| it.pace() == Pace::Fast && it.link().is_heartbeat_due(Pace::Fast, now);
        let is_beat = self.may_rest && self.in_touch().any(is_due);
        self.beat_at = is_beat.then_some(now);
        // A slow heartbeat that left after a doze would count as late.
        let may_doze = self.is_all_quiet();
        let mut in_touch = std::mem::take(&mut self.in_touch);
        in_touch.retain(|&node| {
            self.probe_if_due(node, now);
            let peer = self.peer_mut(node);
            let (is_due, stays) = (
                rest(peer)
                    || is_beat
                        && peer.pace() == Pace::Fast
                        && peer.link().is_heartbeat_due(Pace::Fast, now + TICK)
                    || peer.link().is_heartbeat_due(peer.pace(), now)
                    || may_doze
                        && is_quiet(peer)
                        && peer.link().is_heartbeat_due(peer.pace(), now + DOZE),
                peer.is_in_touch(),
            );
            self.signals.extend(is_due.then_some(Signal::Heartbeat(node)));
            stays
        });
        self.in_touch = in_touch;
    }

    fn is_all_quiet(&self) -> bool {
        self.may_rest && self.in_touch().all(|peer| peer.is_down() || is_quiet(peer))
    }

    /// A tick can wait while nobody is suspect, if the fast heartbeats have just left together or there are none.
    pub(super) fn tick_spacing(&self, duty: Duty, now: Instant) -> Duration {
        let can_wait = |peer: &Peer| peer.is_down() || peer.link().suspect_since().is_none();
        match duty {
            Duty::Spare if self.is_all_quiet() && self.in_touch().all(can_wait) => DOZE,
            Duty::Busy => TICK,
            _ if self.beat_at == Some(now) && self.in_touch().all(can_wait) => HEARTBEAT,
            _ => TICK,
        }
    }

    /// Returns how long a neighbour may take to answer if it is not to count as late, and whether most
    /// neighbours find this node slow. Only those that are monitored closely give enough samples.
    pub(super) fn compare_neighbours(&self, now: Instant) -> (Duration, bool) {
        let counts = |it: &&Peer| it.place().is_near && it.pace() == Pace::Fast && it.is_known_up();
        let neighbours = || self.in_touch().filter(counts);
        let mut times = Vec::from_iter(neighbours().map(|peer| peer.link().response().mean()));
        times.sort_unstable();
        // With one neighbour there is no telling which of the two is slow.
        let median = (times.len() > 1).then(|| times[(times.len() - 1) / 2]);
        let against = neighbours().filter(|it| it.link().finds_me_slow()).count();
        let is_slow = against * 2 > times.len().max(2);
        // Where leaders are packed, the median is that of idle nodes. So a node is late only if it is
        // also much slower than some neighbour that has work to do.
        let most = neighbours().map(|peer| peer.report().load.replicas).max().unwrap_or(0);
        let working = neighbours().filter(|peer| peer.report().load.replicas >= most / 4);
        let usual = median.zip(working.map(|peer| peer.link().response().mean()).min());
        // An idle disk is no quick one. So the slowest that is not yet an outlier is held only to those
        // that have finished a sync since its own began.
        let slowest = (neighbours().filter(|it| !it.link().response().is_outlier()))
            .map(|it| (it.report().present_sync(now), it.report().last_sync().1))
            .max();
        let disk = slowest.map_or(Duration::ZERO, |(wait, ended_at)| {
            let syncs = neighbours().map(|it| it.report().last_sync());
            let since = syncs.filter(|(_, at)| *at + wait + HEARTBEAT >= ended_at);
            since.map(|(other, _)| other).fold(wait, Ord::min)
        });
        let late_after = usual.map(|(median, best)| median.max(best).max(disk) * 2 + LATE);
        (late_after.unwrap_or(Duration::MAX), is_slow)
    }

    /// A sentry has found the way to `zone` to be bad.
    pub(super) fn suspect_resting(&mut self, zone: ZoneId, own: Margin, now: Instant) {
        let resting =
            self.in_zone(zone).filter(|it| it.pace() == Pace::Slow && !it.link().has_any_detour());
        for node in Vec::from_iter(resting.map(|peer| peer.member().node)) {
            self.peer_mut(node).suspect(own, now);
            self.probe_if_due(node, now);
        }
    }

    /// If none of a distant zone's closely monitored nodes answers, the rest of it is suspect too.
    fn suspect_if_silent(&mut self, zone: ZoneId, own: Margin, now: Instant) {
        if !self.in_zone(zone).any(|peer| peer.pace() == Pace::Fast && peer.is_answering()) {
            for node in Vec::from_iter(self.in_zone(zone).map(|peer| peer.member().node)) {
                self.peer_mut(node).suspect(own, now);
            }
        }
    }

    /// In a large zone only a few nodes monitor each one closely, and they warn the others.
    pub(super) fn warn_of(&mut self, node: NodeId) {
        // A spare node watches nobody closely, even while it is watched so.
        let may_not_know =
            |it: &Peer| self.may_rest || it.pace() == Pace::Slow || it.report().load.replicas == 0;
        let told =
            self.in_touch().filter(|it| it.place().is_near && may_not_know(it) && !it.is_down());
        let warnings = Vec::from_iter(told.map(|it| Signal::Warn(it.member().node, node)));
        self.signals.extend(warnings);
    }

    #[inline]
    fn entry(&self, node: NodeId) -> Option<&(Peer, Exchange)> {
        self.entries.get(node.index())?.as_deref()
    }

    fn peer_mut(&mut self, node: NodeId) -> &mut Peer {
        &mut self.get_mut(node).expect("it is a peer").0
    }
}
