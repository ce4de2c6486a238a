//! What [`place`] answers in each situation, and that it comes to rest.

use std::time::Duration;

use edgeward_paxos::{Configuration, Incarnation, Member};
use edgeward_schema::{
    Address, Catalog, Delays, Failure, Header, Health, Hindrance, IncarnationRecord, Level, Load,
    Pace, Pauses,
};
use edgeward_topology::{NodeId, NodeState, SiteId, Topology, TopologyFile};
use rand::prelude::*;

use super::room::{SATURATED_US, takes_arrivals};
use super::{Busyness, Profile, Quota, Rule, Target, Wish, place};
use crate::marks::Marks;
use crate::peers::{Route, on_thread_use};
use crate::settings::Settings;
use crate::thread_use::ThreadUse;
use crate::time::{Instant, Now};
use crate::view::{Knowledge, View};

/// One zone of four sites with three nodes each. Node `n` is at site `n / 3`, and node 0's copyset is
/// 0, 3 and 6.
const NODES: u16 = 12;
const LONG: Duration = Duration::from_secs(60);

/// One way in which a situation differs from a healthy, idle zone with a settled partition.
#[derive(Clone, Copy, Debug)]
enum Given {
    /// The node has been down for this many seconds.
    Down(u16, u64),
    /// The node, which is not the leader, has been slow for this many seconds.
    Slow(u16, u64),
    /// The node was slow until a second ago.
    Recovered(u16),
    /// The node's machine wakes it 1.5 ms late.
    Starved(u16),
    /// The node's last answers were read late.
    Late(u16),
    Wiped(u16),
    Draining(u16),
    Added(u16),
    /// These two nodes run on one machine.
    OnOneHost([u16; 2]),
    Stopping(u16),
    /// Requests a second. Each 200 of them make the node's thread 7 µs busier.
    Serves(u16, u32),
    FullCache(u16),
    Large,
    Leads(u16, u32),
    Holds(u16, u32),
    Members([u16; 3]),
    Asked(u16),
    Drawn(u16),
    DrawnBack(u16),
    Pinned(u16),
    /// The partition's own requests a second.
    Rate(f32),
    /// It was moved here this many seconds ago.
    Moved(u64),
    Unfilled,
    AbandonedHop,
    /// The leader has it only because the last one failed, a second ago.
    Inherited,
    /// The leader's node has stood still again and again.
    ShortOfCpu,
    /// There are two more such zones, with nodes from 12 and from 24. The first is the nearer.
    OtherZones,
}

/// A `local` partition.
#[derive(Clone)]
struct Placed {
    leader: NodeId,
    configuration: Configuration,
    awaits_copyset: bool,
    has_handed_off: bool,
}

impl Placed {
    fn new(members: [u16; 3], awaits_copyset: bool) -> Self {
        let group = members.map(|node| Member::founding(NodeId(node)));
        let (leader, configuration) = (group[0].node, Configuration::new(vec![group.into()]));
        Self { leader, configuration, awaits_copyset, has_handed_off: false }
    }

    fn given(givens: &[Given]) -> Self {
        let members = givens.iter().find_map(|it| match it {
            Given::Members(members) => Some(*members),
            _ => None,
        });
        Self::new(
            members.unwrap_or([0, 3, 6]),
            givens.iter().any(|it| matches!(it, Given::Moved(_))),
        )
    }

    fn profile(&self, givens: &[Given]) -> Profile<'_> {
        let mut profile = Profile {
            id: Address::root().id(),
            keyspace: "local",
            configuration: &self.configuration,
            wish: None,
            pinned: None,
            led_for: LONG,
            rate: 1.0,
            is_fully_replicated: true,
            is_small: true,
            awaits_copyset: self.awaits_copyset,
            is_inherited: false,
            has_abandoned_hop: false,
        };
        let is_away = |site| self.leader.0 / 3 != site;
        for given in givens {
            match *given {
                Given::Asked(site) if is_away(site) => {
                    profile.wish = Some(Wish::Asked(SiteId(site)));
                }
                Given::Drawn(site) if is_away(site) => {
                    profile.wish = Some(Wish::Drawn(SiteId(site)));
                }
                Given::DrawnBack(site) if is_away(site) => {
                    profile.wish = Some(Wish::DrawnBack(SiteId(site)));
                }
                Given::Pinned(site) => profile.pinned = Some(SiteId(site)),
                Given::Rate(rate) => profile.rate = rate,
                Given::Moved(seconds) => profile.led_for = Duration::from_secs(seconds),
                Given::Inherited => {
                    (profile.is_inherited, profile.led_for) = (true, Duration::from_secs(1));
                }
                Given::Large => profile.is_small = false,
                Given::Unfilled => profile.is_fully_replicated = false,
                Given::AbandonedHop => profile.has_abandoned_hop = !self.has_handed_off,
                _ => {}
            }
        }
        profile
    }

    /// Asks where it should be, and goes there, as a leader does.
    fn take_turn(&mut self, givens: &[Given], quota: &mut Quota, view: View) -> Option<Target> {
        let profile = self.profile(givens);
        let (target, rate) = (place(&profile, quota, view).unwrap(), profile.rate);
        self.awaits_copyset &= !profile.is_due_for_copyset(quota, view);
        let target = target?;
        quota.spend(target.rule, rate);
        self.awaits_copyset |=
            target.leader != self.leader && !matches!(target.rule, Rule::Drain | Rule::Relieve);
        (self.leader, self.configuration) = (target.leader, target.configuration.clone());
        self.has_handed_off = true;
        Some(target)
    }

    fn nodes(&self) -> Vec<u16> {
        self.configuration.members().iter().map(|member| member.node.0).collect()
    }
}

fn load(node: NodeId, givens: &[Given]) -> Load {
    let mut load = Load { partitions: 1, ..Load::default() };
    for given in givens {
        match *given {
            Given::Serves(it, rate) if it == node.0 => {
                load.busy_us = (rate * 7 / 200).min(u16::MAX.into()) as u16;
            }
            Given::FullCache(it) if it == node.0 => load.cache_percent = 100,
            Given::Leads(it, count) if it == node.0 => load.partitions = count,
            Given::Holds(it, count) if it == node.0 => load.replicas = count,
            _ => {}
        }
    }
    load
}

fn catalog(givens: &[Given]) -> Catalog {
    let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
    let zones: u16 = if givens.iter().any(|it| matches!(it, Given::OtherZones)) { 3 } else { 1 };
    let round_trip_ms = |from: usize, to| 20 * from.abs_diff(to) as u32;
    let mut file = TopologyFile::grid([zones.into(), 4, 3], round_trip_ms, addresses);
    for node in file.zones[0].sites.iter_mut().flat_map(|site| &mut site.nodes) {
        for given in givens {
            match *given {
                Given::Draining(it) if it == node.id.0 => node.state = NodeState::Draining,
                Given::Added(it) if it == node.id.0 => node.added = true,
                Given::OnOneHost(it) if it.contains(&node.id.0) => node.host = Some("a".into()),
                _ => {}
            }
        }
    }
    Catalog { level: Level::NEWEST, ..Catalog::founding(Topology::new(file).unwrap()) }
}

/// What `me` knows at the time [`LONG`].
fn knowledge(me: NodeId, givens: &[Given]) -> Knowledge {
    let catalog = catalog(givens);
    let nodes = Vec::from_iter(catalog.topology.nodes().map(|it| it.id));
    let is_starved =
        |node: NodeId| givens.iter().any(|it| matches!(it, Given::Starved(it) if *it == node.0));
    let (position, watermarks, now): (_, _, Now) = Default::default();
    let mut known = Knowledge::new(
        Settings::new(me),
        (Member::founding(me), 1),
        position,
        catalog,
        (watermarks, Marks::new((Member::founding(me), 1), &[], Default::default(), false)),
        now,
    );
    known.lifecycle_mut().begin_serving();
    *known.load_mut() = load(me, givens);
    if givens.iter().any(|it| matches!(it, Given::Stopping(node) if *node == me.0)) {
        known.lifecycle_mut().leave(now.instant);
    }
    if givens.iter().any(|it| matches!(it, Given::ShortOfCpu)) {
        for second in 0..=LONG.as_secs() {
            known.peers_mut().on_turn(Instant(0) + Duration::from_secs(second), Instant(0));
        }
    }
    for _ in (0..LONG.as_secs()).filter(|_| is_starved(me)) {
        on_thread_use(known.peers_mut(), ThreadUse::Woken(Duration::from_micros(1500)), Instant(0));
    }
    for node in nodes.into_iter().filter(|node| *node != me) {
        let (mut header, mut at) = (Header::default(), Instant(0));
        (header.from, header.load) = (Member::founding(node), load(node, givens));
        (header.sequence, header.level) = (1, Level::NEWEST);
        if is_starved(node) {
            let pauses = Pauses { hindrance: Hindrance::LateWakes(5), ..Pauses::default() };
            header.link.delays = Delays::new(Duration::ZERO, pauses);
        }
        for given in givens {
            match *given {
                Given::Down(it, seconds) if it == node.0 => {
                    (header.health, at) =
                        (Health::Unwell, at + (LONG - Duration::from_secs(seconds)));
                }
                Given::Slow(it, seconds) if it == node.0 => {
                    (header.load.is_slow, at) = (true, at + (LONG - Duration::from_secs(seconds)));
                }
                Given::Recovered(it) if it == node.0 => header.load.is_slow = true,
                Given::Stopping(it) if it == node.0 => header.health = Health::Leaving,
                Given::Wiped(it) if it == node.0 => header.from.incarnation = Incarnation(7),
                _ => {}
            }
        }
        let peers = known.peers_mut();
        peers.record_incarnations(&[IncarnationRecord { number: 1, member: header.from }]);
        peers.monitor(node, Pace::Fast, at);
        peers.on_header(&header, Route::Direct, at);
        if givens.iter().any(|it| matches!(it, Given::Recovered(well) if *well == node.0)) {
            (header.sequence, header.load.is_slow) = (2, false);
            peers.on_header(&header, Route::Direct, Instant(0) + (LONG - Duration::from_secs(1)));
        }
        if givens.iter().any(|it| matches!(it, Given::Late(late) if *late == node.0)) {
            header.link.echo_us = Some((Instant(0) + (LONG - Duration::from_millis(200))).0);
            for sequence in 2..5 {
                header.sequence = sequence;
                peers.on_header(&header, Route::Direct, Instant(0) + LONG);
            }
        }
    }
    known
}

/// Runs `action` with the view and the quota of `node`.
fn at<T>(node: NodeId, givens: &[Given], action: impl FnOnce(&mut Quota, View) -> T) -> T {
    let known = knowledge(node, givens);
    let view = known.view(Instant(0) + LONG);
    let rate = f32::from(view.load(node).busy_us) * 200.0 / 7.0;
    action(&mut Quota::new(rate, view), view)
}

/// A rule, a leader and the members.
type Handoff = (Rule, u16, [u16; 3]);

/// Each situation, with every handoff that follows from it. The last answer is always to stay.
#[rustfmt::skip]
const CASES: &[(&[Given], &[Handoff])] = {
    use Given::*;
    use Rule::*;
    &[
        (&[], &[]),
        (&[Wiped(3)], &[(ReplaceDisk, 0, [0, 3, 6])]),
        (&[Down(3, 5)], &[]),
        // The next node of its site stands in for one that is out, as a follower and as a leader.
        (&[Down(3, 25)], &[(Repair, 0, [0, 4, 6])]),
        (&[Down(0, 25), Members([1, 3, 6]), Moved(30)], &[]),
        (&[Down(3, 25), Down(4, 25), Down(5, 25)], &[(Repair, 0, [0, 6, 9])]),
        (&[Draining(6)], &[(Repair, 0, [0, 3, 7])]),
        (&[Members([0, 1, 3])], &[(Repair, 0, [0, 3, 6])]),
        (&[AbandonedHop], &[(Repair, 0, [0, 3, 6])]),
        (&[Asked(1)], &[(Move, 3, [0, 3, 6])]),
        (&[Drawn(1)], &[(Follow, 3, [0, 3, 6])]),
        (&[Drawn(1), Pinned(0)], &[]),
        (&[Drawn(1), Serves(3, 80_000), Serves(4, 80_000), Serves(5, 80_000)], &[]),
        (&[Drawn(1), Serves(3, 16_000), Serves(4, 16_000), Serves(5, 16_000)], &[(Follow, 3, [0, 3, 6])]),
        (&[DrawnBack(1), Serves(3, 16_000), Serves(4, 16_000), Serves(5, 16_000)], &[]),
        (&[DrawnBack(1), Serves(3, 16_000), Serves(4, 16_000), Serves(5, 14_000)], &[(Follow, 3, [0, 3, 6])]),
        (&[Pinned(2)], &[(Pin, 6, [0, 3, 6])]),
        (&[Pinned(3), Down(9, 1), Down(10, 1), Down(11, 1)], &[]),
        (&[Draining(0), Down(2, 1)], &[(Drain, 1, [1, 3, 6])]),
        // A lost disk goes before everything, unless the leader is stopping.
        (&[Wiped(3), Asked(2)], &[(ReplaceDisk, 0, [0, 3, 6]), (Move, 6, [0, 3, 6])]),
        (&[Wiped(3), Drawn(2)], &[(ReplaceDisk, 0, [0, 3, 6]), (Follow, 6, [0, 3, 6])]),
        (&[Wiped(3), Pinned(2)], &[(ReplaceDisk, 0, [0, 3, 6]), (Pin, 6, [0, 3, 6])]),
        (&[Wiped(3), Draining(0), Down(2, 1)], &[(ReplaceDisk, 0, [0, 3, 6]), (Drain, 1, [1, 3, 6])]),
        (&[Wiped(3), Leads(0, 5000), Moved(11)], &[(ReplaceDisk, 0, [0, 3, 6]), (Shed, 1, [1, 3, 6])]),
        (&[Wiped(3), Stopping(0)], &[(Drain, 6, [0, 3, 6])]),
        // A slow node is given nothing, and is replaced in the end.
        (&[Slow(3, 5)], &[]),
        (&[Slow(3, 25)], &[(Repair, 0, [0, 6, 9])]),
        (&[Slow(3, 25), Slow(4, 25), Slow(5, 25), Down(9, 1), Down(10, 1), Down(11, 1)], &[]),
        (&[Slow(3, 5), Drawn(1)], &[]),
        (&[Slow(3, 25), Drawn(1)], &[(Follow, 4, [0, 4, 6]), (JoinCopyset, 4, [1, 4, 9])]),
        (&[Slow(3, 5), Slow(4, 5), Slow(5, 5), Drawn(1)], &[]),
        (&[Slow(3, 5), Slow(4, 5), Slow(5, 5), Pinned(1)], &[]),
        (&[Slow(3, 5), Asked(1), Leads(4, 4000)], &[(Move, 5, [0, 5, 6]), (JoinCopyset, 5, [5, 8, 11])]),
        (&[Slow(3, 5), Stopping(0)], &[(Drain, 6, [0, 3, 6])]),
        (&[Slow(0, 5), Members([1, 3, 6])], &[]),
        // Once it has recovered, only the partitions that had to leave it wait.
        (&[Recovered(3), Drawn(1)], &[(Follow, 3, [0, 3, 6])]),
        (&[Recovered(3), Drawn(1), Inherited], &[]),
        // Leaders leave a starved machine for their followers, if those are better off and have room.
        (&[Starved(0), Moved(6)], &[(Shed, 3, [0, 3, 6])]),
        (&[Starved(0), Moved(4)], &[]),
        (&[Starved(0), Rate(25_000.0), Moved(6)], &[(Shed, 3, [0, 3, 6])]),
        (&[Starved(0), Starved(3), Moved(6)], &[(Shed, 6, [0, 3, 6])]),
        (&[Starved(0), Serves(3, 16_000), Moved(6)], &[(Shed, 6, [0, 3, 6])]),
        (&[Starved(0), Starved(3), Starved(6), Moved(6)], &[]),
        (&[Starved(0), Pinned(0)], &[]),
        (&[Starved(3), Drawn(1)], &[]),
        (&[Starved(0), Members([1, 3, 6])], &[]),
        (&[Slow(3, 25), Starved(4), Starved(5), Down(9, 1), Down(10, 1), Down(11, 1)], &[]),
        // Load.
        (&[Serves(0, 30_000), Moved(11)], &[(Shed, 1, [1, 3, 6])]),
        (&[Serves(0, 30_000), Moved(9)], &[]),
        (&[Serves(0, 30_000), Pinned(0), Moved(11)], &[(Shed, 1, [1, 3, 6])]),
        (&[Serves(0, 110_000), Serves(1, 90_000), Serves(2, 90_000), Pinned(0)], &[]),
        (&[Serves(0, 30_000), Rate(25_000.0)], &[]),
        (&[Serves(0, 24_000), Serves(1, 22_000), Serves(2, 22_000)], &[]),
        (&[Serves(0, 15_000)], &[]),
        (&[Serves(0, 110_000), Serves(1, 90_000), Serves(2, 90_000), Moved(11)], &[(Shed, 3, [0, 3, 6])]),
        (&[Serves(0, 30_000), Serves(1, 25_000), Serves(2, 25_000), Moved(11)], &[(Shed, 3, [0, 3, 6])]),
        (&[Serves(0, 30_000), Serves(1, 25_000), Serves(2, 19_000)], &[]),
        (&[Serves(0, 30_000), Serves(1, 14_000), Moved(11)], &[(Shed, 1, [1, 3, 6])]),
        (&[Serves(0, 30_000), Serves(1, 16_000), Moved(11)], &[(Shed, 2, [2, 3, 6])]),
        (&[Leads(0, 1500)], &[]),
        (&[Leads(0, 99), FullCache(0), Moved(11)], &[(Shed, 1, [1, 3, 6])]),
        (&[Leads(0, 30), FullCache(0)], &[]),
        (&[Leads(0, 5000), Serves(1, 25_000), Serves(2, 25_000)], &[]),
        // A site's first node with room gets its leaders.
        (&[Asked(3)], &[(Move, 9, [0, 3, 9]), (JoinCopyset, 9, [1, 4, 9])]),
        (&[Asked(3), Serves(9, 19_000)], &[(Move, 9, [0, 3, 9]), (JoinCopyset, 9, [1, 4, 9])]),
        (&[Asked(3), Serves(9, 19_000), Leads(10, 100)], &[(Move, 10, [0, 3, 10]), (JoinCopyset, 10, [2, 7, 10])]),
        (&[Asked(3), Leads(9, 2000)], &[(Move, 10, [0, 3, 10]), (JoinCopyset, 10, [2, 7, 10])]),
        (&[Asked(3), Serves(9, 21_000)], &[(Move, 10, [0, 3, 10]), (JoinCopyset, 10, [2, 7, 10])]),
        (&[Members([2, 3, 6])], &[(Pack, 0, [0, 3, 6])]),
        (&[Members([2, 3, 6]), Leads(0, 4000)], &[(Pack, 1, [1, 3, 6]), (JoinCopyset, 1, [1, 4, 9])]),
        (&[Members([1, 3, 6]), Serves(0, 16_000)], &[]),
        (&[Members([1, 3, 6]), FullCache(0)], &[]),
        (&[Members([1, 3, 6]), Large], &[]),
        // Followers.
        (&[Members([0, 4, 7])], &[]),
        (&[Members([0, 4, 7]), Moved(20)], &[]),
        (&[Members([0, 4, 7]), Moved(30)], &[(JoinCopyset, 0, [0, 3, 6])]),
        (&[Members([0, 4, 7]), Moved(30), Unfilled], &[]),
        // A node that leads in place of the first wakes no spare nodes, as it does if the site has split for its load.
        (&[Members([1, 3, 6]), Moved(30), Leads(1, 1200), Serves(1, 8000), Serves(0, 6000)], &[]),
        (&[Members([1, 5, 8]), Moved(30), Leads(1, 1200), Serves(1, 8000), Serves(0, 6000)], &[(JoinCopyset, 1, [1, 3, 6])]),
        (&[Members([1, 3, 6]), Moved(30), Leads(1, 1200), Serves(1, 8000), Serves(0, 16_000)], &[(JoinCopyset, 1, [1, 4, 9])]),
        (&[Members([1, 3, 6]), Moved(30), Leads(1, 1200), Serves(1, 8000), Serves(0, 6000), Leads(0, 900)], &[(JoinCopyset, 1, [1, 4, 9])]),
        (&[Added(9), Holds(3, 200)], &[(Fill, 0, [0, 6, 9])]),
        (&[Added(9), Holds(3, 200), OnOneHost([0, 9])], &[]),
        (&[OnOneHost([0, 3])], &[(Repair, 0, [0, 6, 9])]),
        (&[Added(7), Holds(3, 200), Holds(6, 100)], &[(Fill, 0, [0, 3, 7])]),
        (&[Added(9), Holds(3, 200), Holds(9, 180)], &[]),
        (&[Added(9), Holds(3, 200), Unfilled], &[]),
        (&[Holds(3, 200)], &[]),
        (
            &[Members([0, 4, 7]), Moved(30), Added(9), Holds(3, 200), Holds(4, 200)],
            &[(JoinCopyset, 0, [0, 3, 6]), (Fill, 0, [0, 6, 9])],
        ),
    ]
};

#[test]
fn each_situation_leads_to_its_handoffs_and_then_to_no_more() {
    for (givens, expected) in CASES {
        let mut partition = Placed::given(givens);
        let mut turn = || {
            let target =
                at(partition.leader, givens, |it, view| partition.take_turn(givens, it, view))?;
            Some((target.rule, target.leader.0, partition.nodes().try_into().unwrap()))
        };
        // A turn in which nothing moves may still use up the offer of a copyset.
        let handoffs: Vec<Handoff> = (0..6).filter_map(|_| turn()).collect();
        assert_eq!(handoffs, *expected, "given {givens:?}");
    }
}

#[test]
fn a_handoff_keeps_its_target_while_nothing_changes() {
    for (givens, _) in CASES {
        let partition = Placed::given(givens);
        at(partition.leader, givens, |quota, view| {
            let profile = partition.profile(givens);
            let Some(target) = place(&profile, quota, view).unwrap() else { return };
            let begun = Profile { wish: Some(Wish::Begun(&target)), ..profile };
            let again = place(&begun, &Quota::default(), view).unwrap();
            assert_eq!(again.as_ref(), Some(&target), "given {givens:?}");
            let is_queued = matches!(
                target.rule,
                Rule::ReplaceDisk | Rule::Drain | Rule::Relieve | Rule::Pin | Rule::Repair
            );
            assert!(!is_queued || profile.may_be_misplaced(view), "given {givens:?}");
        });
    }
}

#[test]
fn a_handoff_gives_way_to_a_lost_disk_and_ends_when_it_is_needless() {
    use Given::*;
    let fill = &[Added(9), Holds(3, 200)][..];
    for (before, after, expected) in [
        (&[Asked(3)][..], &[Wiped(3)][..], Some(Rule::ReplaceDisk)),
        (fill, &[Wiped(6)], Some(Rule::ReplaceDisk)),
        (&[Stopping(0)], &[Stopping(0), Wiped(3)], Some(Rule::Drain)),
        (fill, &[Down(9, 1)], None),
        (&[Down(3, 25)], &[], None),
        (&[Asked(1)], &[Draining(3)], None),
    ] {
        let partition = Placed::given(before);
        let target = at(NodeId(0), before, |it, view| place(&partition.profile(before), it, view));
        let target = target.unwrap().unwrap();
        let begun = Profile { wish: Some(Wish::Begun(&target)), ..partition.profile(after) };
        let revised =
            at(NodeId(0), after, |_, view| place(&begun, &Quota::default(), view).unwrap());
        assert_eq!(revised.map(|it| it.rule), expected, "{before:?} and then {after:?}");
    }
}

/// The silent member may have lost its disk, and a slow change of members would hold up its repair.
#[test]
fn a_node_that_is_short_of_cpu_sheds_to_no_new_member_while_one_is_silent() {
    use Given::*;
    let rule = |more: &[Given]| {
        let givens = [&[Serves(0, 110_000), Inherited], more].concat();
        let partition = Placed::given(&givens);
        at(NodeId(0), &givens, |it, view| place(&partition.profile(&givens), it, view))
            .unwrap()
            .map(|it| (it.rule, it.leader.0))
    };
    assert_eq!(rule(&[Down(3, 2)]), Some((Rule::Shed, 1)));
    assert_eq!(rule(&[ShortOfCpu]), Some((Rule::Shed, 1)));
    assert_eq!(rule(&[ShortOfCpu, Down(3, 2)]), None);
    let site_is_full = [ShortOfCpu, Down(6, 2), Serves(1, 90_000), Serves(2, 90_000)];
    assert_eq!(rule(&site_is_full), Some((Rule::Shed, 3)));
}

#[test]
fn a_saturated_node_does_not_take_its_own_delay_for_that_of_idle_peers() {
    use Given::*;
    let leader = |more: &[Given]| {
        let givens = [&[Late(1), Late(3)], more].concat();
        let partition = Placed::given(&givens);
        at(NodeId(0), &givens, |it, view| place(&partition.profile(&givens), it, view))
            .unwrap()
            .map(|it| it.leader.0)
    };
    let (busy, saturated) = (Serves(0, 30_000), Serves(0, 110_000));
    assert_eq!(leader(&[saturated]), Some(1));
    assert_eq!(leader(&[saturated, Drawn(1)]), Some(3));
    assert_eq!(leader(&[saturated, Drawn(1), Serves(3, 30_000)]), None);
    assert_eq!(leader(&[saturated, ShortOfCpu]), Some(2));
    assert_eq!(leader(&[busy]), Some(2));
    assert_eq!(leader(&[busy, Drawn(1)]), None);
}

/// A repair waits for all its data members, so one that is starved could hold it up for ever.
#[test]
fn an_urgent_repair_keeps_no_slow_member_to_spare_a_move() {
    use Given::*;
    let data_after = |more: &[Given]| {
        let givens = [&[OtherZones, Down(3, 45)], more].concat();
        let groups = [[0, 3, 6], [24, 27, 30], [12, 15, 18]];
        let groups = groups.map(|it| it.map(|node| Member::founding(NodeId(node))).into());
        let partition =
            Placed { configuration: Configuration::new(groups.into()), ..Placed::given(&[]) };
        let profile = Profile { keyspace: "regional", ..partition.profile(&givens) };
        let target = at(NodeId(0), &givens, |it, view| place(&profile, it, view)).unwrap().unwrap();
        Vec::from_iter(target.configuration.data_members().iter().map(|it| it.node.0))
    };
    assert_eq!(data_after(&[]), [0, 4, 6, 24, 27, 30]);
    assert_eq!(data_after(&[Slow(27, 25)]), [0, 4, 6, 12, 15, 18]);
    // The move would keep this one too.
    assert_eq!(data_after(&[Slow(6, 5)]), [0, 4, 6, 24, 27, 30]);
}

#[test]
fn a_move_to_a_site_that_is_down_is_refused_even_if_a_repair_would_go_first() {
    use Given::*;
    let givens = [Asked(3), Wiped(3), Down(9, 1), Down(10, 1), Down(11, 1)];
    let partition = Placed::given(&givens);
    let answer = at(NodeId(0), &givens, |it, view| place(&partition.profile(&givens), it, view));
    assert!(matches!(answer, Err(Failure::NotPlaced(_))), "{answer:?}");
}

/// Here the loads follow from the placement, so each move changes what every rule sees next.
#[test]
fn a_zone_comes_to_rest_from_any_placement() {
    for seed in 0..12 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (crowded, busiest) = (rng.random_range(1..=NODES), [10, 500, 5000][seed as usize % 3]);
        let mut draw = |_| {
            let leader = rng.random_range(0..crowded);
            let members =
                [leader, leader + rng.random_range(1..6), leader + rng.random_range(6..12)];
            let rate = rng.random_range(0..busiest);
            (Placed::new(members.map(|node| node % NODES), rng.random()), rate)
        };
        let mut partitions: Vec<_> = (0..300).map(&mut draw).collect();
        let trouble = [Given::Added(11), Given::Down(4, 25), Given::Draining(8), Given::Wiped(10)];
        let mut moves = (0..200).map(|_| run_second(&mut partitions, &trouble));
        assert!(moves.next() > Some(0));
        let mut quiet = 0;
        let has_rested = moves.any(|moves| {
            quiet = if moves == 0 { quiet + 1 } else { 0 };
            quiet == 2
        });
        assert!(has_rested, "with seed {seed}");
    }
}

/// Gives every partition a turn, and returns how many handed off.
fn run_second(partitions: &mut [(Placed, u32)], trouble: &[Given]) -> usize {
    let loads = (0..NODES).flat_map(|node| {
        let led = || partitions.iter().filter(|(it, _)| it.leader.0 == node);
        let held = partitions.iter().filter(|(it, _)| it.nodes().contains(&node)).count();
        let (rate, led) = (led().map(|(_, rate)| rate).sum(), led().count() as u32);
        [Given::Serves(node, rate), Given::Leads(node, led), Given::Holds(node, held as u32)]
    });
    let givens: Vec<_> = loads.chain(trouble.iter().copied()).collect();
    let run_node = |node| {
        at(node, &givens, |quota, view| {
            let led = partitions.iter_mut().filter(|(it, _)| it.leader == node);
            led.filter_map(|(it, rate)| it.take_turn(&[Given::Rate(*rate as f32)], quota, view))
                .count()
        })
    };
    (0..NODES).map(NodeId).map(run_node).sum()
}

/// The three nodes of site 0 with a thousand leaders between them, and no other site to shed to. As on real nodes, a thread's wait grows
/// with the square of its work, swings widely for seconds at a time, and falls in full only once the
/// followers have changed too.
struct Site {
    /// What each node has led in each second.
    led: Vec<[u32; 3]>,
    threads: [(Busyness, f32); 3],
    /// How many leaders leave the site in each second, and how many others come.
    moves: u32,
    rng: SmallRng,
}

impl Site {
    fn new(seed: u64) -> Self {
        let (led, rng) = (vec![[1000, 0, 0]; 30], SmallRng::seed_from_u64(seed));
        Self { led, threads: Default::default(), moves: 0, rng }
    }

    /// Counts the handoffs. A `work` of 1 is what makes one node busy.
    fn run(&mut self, work: f32, seconds: u32) -> u32 {
        (0..seconds).map(|_| self.run_second(work)).sum()
    }

    fn run_second(&mut self, work: f32) -> u32 {
        let [led, earlier] = [1, 30].map(|ago| self.led[self.led.len() - ago]);
        let mut givens = Vec::from_iter((3..NODES).map(|it| Given::Down(it, 1)));
        for (node, (busyness, swing)) in self.threads.iter_mut().enumerate() {
            *swing = 0.7 * *swing + self.rng.random_range(-0.5..0.5);
            let work = work * (led[node] + earlier[node]) as f32 / 2000.0;
            let least_us = 10.0 + led[node].min(60) as f32;
            let busy_us = busyness.on_second((least_us + 700.0 * work * work * swing.exp()) as u16);
            givens.push(Given::Serves(node as u16, (u32::from(busy_us) * 200).div_ceil(7)));
            givens.push(Given::Leads(node as u16, led[node]));
        }
        let (mut next, mut handoffs) = (led, 0);
        for node in 0..3 {
            let mut quota = at(NodeId(node as u16), &givens, |quota, _| *quota);
            for _ in 0..led[node] {
                let Some((to, rule)) = quota.shed_to(0.0) else { break };
                quota.spend(rule, 0.0);
                next[node] -= 1;
                next[usize::from(to.0)] += 1;
                handoffs += 1;
            }
        }
        let loads = [0, 1, 2].map(|node| load(NodeId(node), &givens));
        let taker = (0..3).find(|at| takes_arrivals(loads[*at], loads.get(at + 1).copied()));
        for _ in 0..self.moves {
            next[*[0, 1, 2].choose_weighted(&mut self.rng, |it| next[*it]).unwrap()] -= 1;
            next[taker.unwrap_or_else(|| self.rng.random_range(0..3))] += 1;
        }
        self.led.push(next);
        handoffs
    }
}

#[test]
fn a_site_whose_threads_swing_rests_under_any_steady_load_and_is_packed_once_that_ends() {
    let handoffs = [0.7, 0.85, 1.0, 1.3, 2.0, 3.0].map(|work| {
        let mut site = Site::new(1);
        site.run(work, 180);
        let handoffs = site.run(work, 600);
        site.run(0.4, 300);
        assert_eq!(site.led.last(), Some(&[1000, 0, 0]), "after a load of {work}");
        handoffs
    });
    assert!(handoffs.iter().all(|it| *it < 500), "{handoffs:?} handoffs in ten minutes");
}

/// The rate is rush hour's, in a zone with so many sites that few moves are to a member.
#[test]
fn a_site_that_has_split_seldom_sheds_while_players_come_and_go() {
    let handoffs = [0.85, 1.0, 1.3].map(|work| {
        let mut site = Site { moves: 18, ..Site::new(1) };
        site.run(work, 180);
        site.run(work, 600)
    });
    assert!(handoffs.iter().sum::<u32>() < 2000, "{handoffs:?} handoffs for 10,800 moves each");
}

/// Three sites of one node each. Every leader has four requests a second, all from the first site.
struct Stadium {
    led: [u32; 3],
    threads: [(Busyness, f32); 3],
    most_busy_us: u16,
    rng: SmallRng,
}

impl Stadium {
    const PLAYERS: u32 = 50_000;
    const NODES: [u16; 3] = [0, 3, 6];

    /// Counts the handoffs. A node that led all the players would have this `work`, and 1 makes it busy.
    fn run_second(&mut self, work: f32) -> u32 {
        let absent = (0..NODES).filter(|it| !Self::NODES.contains(it));
        let mut givens = Vec::from_iter(absent.map(|it| Given::Down(it, 1)));
        let all: u32 = self.led.iter().sum();
        for ((node, led), (busyness, swing)) in
            Self::NODES.into_iter().zip(self.led).zip(&mut self.threads)
        {
            *swing = 0.7 * *swing + self.rng.random_range(-0.2..0.2);
            // A follower does a quarter of a leader's work.
            let work = work * (all + 3 * led) as f32 / (4 * Self::PLAYERS) as f32;
            let busy_us = busyness.on_second((700.0 * work * work * swing.exp()) as u16);
            self.most_busy_us = self.most_busy_us.max(busy_us);
            givens.push(Given::Serves(node, (u32::from(busy_us) * 200).div_ceil(7)));
            givens.push(Given::Leads(node, led));
        }
        let (led, mut handoffs) = (self.led, 0);
        for (from, node) in Self::NODES.into_iter().enumerate() {
            let known = knowledge(NodeId(node), &givens);
            let view = known.view(Instant(0) + LONG);
            let mut quota = Quota::new(4.0 * led[from] as f32, view);
            for _ in 0..led[from] {
                let is_drawn = from > 0 && quota.allows_return(SiteId(0), view);
                let back = is_drawn.then_some((NodeId(0), Rule::Follow));
                let Some((to, rule)) = back.or(quota.shed_to(4.0)) else { break };
                quota.spend(rule, 4.0);
                self.led[from] -= 1;
                self.led[to.index() / 3] += 1;
                handoffs += 1;
            }
        }
        handoffs
    }
}

#[test]
fn an_overflowing_site_passes_on_most_of_what_arrives_and_one_with_room_keeps_it() {
    let shed = |rate, arrivals| {
        let absent = (0..NODES).filter(|it| !Stadium::NODES.contains(it));
        let mut givens = Vec::from_iter(absent.map(|it| Given::Down(it, 1)));
        givens.extend([Given::Serves(0, rate), Given::Leads(0, 8000)]);
        let known = knowledge(NodeId(0), &givens);
        let mut quota = Quota::amid_arrivals(32_000.0, arrivals, known.view(Instant(0) + LONG));
        std::iter::from_fn(|| quota.shed_to(4.0).map(|(_, rule)| quota.spend(rule, 4.0))).count()
    };
    assert!(shed(30_000, 0) <= 500 && shed(30_000, 800) > 800 + shed(30_000, 0) / 2);
    assert_eq!(shed(10_000, 800), 0);
}

#[test]
fn a_site_overflows_as_fast_as_a_crowd_arrives_and_has_it_back_once_that_is_quiet() {
    for work in [1.3, 1.6, 2.0, 2.5] {
        let (threads, rng) = (Default::default(), SmallRng::seed_from_u64(1));
        let mut it = Stadium { led: [0; 3], threads, most_busy_us: 0, rng };
        for _ in 0..50 {
            it.led[0] += Stadium::PLAYERS / 50;
            it.run_second(work);
        }
        assert!(it.most_busy_us < SATURATED_US, "{} µs at a load of {work}", it.most_busy_us);
        let mut run = |work, seconds| (0..seconds).map(|_| it.run_second(work)).sum::<u32>();
        let [_, at_rest, _] = [run(work, 120), run(work, 600), run(0.5, 300)];
        assert!(at_rest < Stadium::PLAYERS / 10, "{at_rest} handoffs at a load of {work}");
        assert_eq!(it.led, [Stadium::PLAYERS, 0, 0]);
    }
}

mod known_issues {
    use super::*;

    /// Whether node 0, which leads `count` partitions, gives one to a new node at its site.
    fn shares_with_a_new_node(count: u32) -> bool {
        let givens = [Given::Added(1), Given::Leads(0, count), Given::Leads(1, 0)];
        let mut partition = Placed::given(&givens);
        at(NodeId(0), &givens, |quota, view| partition.take_turn(&givens, quota, view));
        partition.leader == NodeId(1)
    }

    #[test]
    #[should_panic(expected = "the new node is given no leader")]
    fn a_node_that_is_added_at_a_quiet_site_takes_its_share_of_the_leaders() {
        assert!(shares_with_a_new_node(5000), "not even a crowded node sheds");
        assert!(shares_with_a_new_node(1000), "the new node is given no leader");
    }
}
