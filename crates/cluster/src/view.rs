//! What a node knows of its cluster, published for everything that may only read it.

use std::sync::Arc;
use std::time::Duration;

use edgeward_paxos::{Configuration, Member, Reach, Standing};
use edgeward_schema::{Catalog, Facts, Health, Load, NodeMask, Pauses, Position};
use edgeward_storage::Lsn;
use edgeward_topology::{NodeId, SiteId, Topology, ZoneId};

use crate::agreed_time::AgreedTime;
use crate::lifecycle::Lifecycle;
use crate::marks::Marks;
use crate::output::Outputs;
use crate::peers::{Detector, Gateways, Peer, Relay, expected_pauses, is_too_slow, slow_disks};
use crate::report::Phase;
use crate::runs::Runs;
use crate::settings::Settings;
use crate::slow_disks::SlowDisks;
use crate::time::{Instant, Now};
use crate::watermarks::Watermarks;

/// The cluster as one node sees it at one instant.
#[derive(Clone, Copy)]
pub struct View<'a> {
    known: &'a Knowledge,
    now: Instant,
}

/// What a [`View`] shows. Only [`crate::Cluster`] can change it.
pub(crate) struct Knowledge {
    settings: Settings,
    me: Identity,
    /// How far this node's log has been synced.
    position: Position,
    /// What this node last told its peers.
    load: Load,
    catalog: Arc<Catalog>,
    lifecycle: Lifecycle,
    time: AgreedTime,
    peers: Detector,
    gateways: Gateways,
    watermarks: Watermarks,
    runs: Runs,
    marks: Marks,
}

struct Identity {
    member: Member,
    site: SiteId,
    zone: ZoneId,
}

/// Whose data would take room on a disk. A node is low sooner for each than for the next.
#[derive(Clone, Copy)]
pub enum RoomFor {
    /// What players add to a partition, which then has so many bytes.
    Players(u64),
    /// What servers add.
    Servers,
}

/// The size to which players may grow a partition. From `ample_mb` down to half of that, where they are
/// refused altogether, it falls evenly in six halvings. So it takes ever more partitions to use what is left.
fn players_limit(free_mb: u32, ample_mb: u32) -> u64 {
    const SMALL_PARTITION_BYTES: u64 = 32 << 10;
    const HALVINGS: u64 = 6;
    // A node that has told nothing has zero.
    if !(1..ample_mb).contains(&free_mb) {
        return u64::MAX;
    }
    let steps = 2 * (HALVINGS + 1) * u64::from(ample_mb - free_mb) / u64::from(ample_mb);
    SMALL_PARTITION_BYTES >> steps.min(HALVINGS)
}

impl<'a> View<'a> {
    /// The monotonic time.
    #[inline]
    pub fn now(self) -> Instant {
        self.now
    }

    /// The same knowledge at another time.
    pub fn at(self, now: Instant) -> Self {
        Self { now, ..self }
    }

    /// Milliseconds since 1970, as most zones have it, or by this node's clock until they answer.
    #[inline]
    pub fn agreed_ms(self) -> u64 {
        self.known.time.now_ms(self.now)
    }

    /// Whether most zones have confirmed [`Self::agreed_ms`].
    #[inline]
    pub fn is_time_agreed(self) -> bool {
        self.known.time.is_agreed()
    }

    /// What else is known of the time of day.
    #[inline]
    pub fn time(self) -> &'a AgreedTime {
        &self.known.time
    }

    /// A time that has surely come. It is zero until there is an agreed time, so nothing ends early.
    pub fn surely_past_ms(self) -> u64 {
        if self.is_time_agreed() { self.agreed_ms() } else { 0 }
    }

    /// What the operator chose.
    #[inline]
    pub fn settings(self) -> &'a Settings {
        &self.known.settings
    }

    /// This node, with its disk.
    #[inline]
    pub fn me(self) -> Member {
        self.known.me.member
    }

    /// This node's site.
    #[inline]
    pub fn site(self) -> SiteId {
        self.known.me.site
    }

    /// This node's zone.
    #[inline]
    pub fn zone(self) -> ZoneId {
        self.known.me.zone
    }

    /// Where this node is in its life.
    #[inline]
    pub fn phase(self) -> &'a Phase {
        self.known.lifecycle.phase()
    }

    /// What this node tells its peers of itself.
    #[inline]
    pub fn health(self) -> Health {
        self.known.lifecycle.health()
    }

    /// Whether this node is in a state to take requests.
    #[inline]
    pub fn takes_requests(self) -> bool {
        self.known.lifecycle.takes_requests(self.now)
    }

    /// Whether this node has stopped voting for good.
    pub fn is_stopped(self) -> bool {
        self.known.lifecycle.is_stopped()
    }

    /// The newest catalog that this node knows.
    #[inline]
    pub fn catalog(self) -> &'a Arc<Catalog> {
        &self.known.catalog
    }

    /// That catalog's zones, sites and nodes.
    #[inline]
    pub fn topology(self) -> &'a Topology {
        &self.known.catalog.topology
    }

    /// `None` for a node that is not in the topology.
    #[inline]
    pub fn zone_of(self, node: NodeId) -> Option<ZoneId> {
        self.topology().node(node).map(|node| node.zone)
    }

    /// `None` for a node that is not in the topology.
    #[inline]
    pub fn site_of(self, node: NodeId) -> Option<SiteId> {
        self.topology().node(node).map(|node| node.site)
    }

    /// Whether `node` is in this node's zone.
    #[inline]
    pub fn is_near(self, node: NodeId) -> bool {
        self.zone_of(node) == Some(self.zone())
    }

    /// Whether the two report to each other after a start, since they may be mates.
    #[inline]
    pub fn is_neighbour(self, node: NodeId) -> bool {
        self.runs().spans_zones() || self.is_near(node)
    }

    /// The failure detector, for the questions that do not depend on the time.
    #[inline]
    pub fn peers(self) -> &'a Detector {
        &self.known.peers
    }

    /// The runs of this node and of its peers.
    #[inline]
    pub fn runs(self) -> &'a Runs {
        &self.known.runs
    }

    /// Whether this run's disk is known to hold all that was listed of it.
    #[inline]
    pub fn standing(self) -> Standing {
        self.known.marks.standing()
    }

    /// This node's mark with its keepers.
    #[inline]
    pub fn marks(self) -> &'a Marks {
        &self.known.marks
    }

    /// What a node, which may be this one, last said of its load.
    pub fn load(self, node: NodeId) -> Load {
        if node == self.me().node { self.known.load } else { self.peers().load(node) }
    }

    /// Whether the data members that are not low on room could commit without those that are.
    #[inline]
    pub fn has_room_to_grow(self, configuration: &Configuration, whom: RoomFor) -> bool {
        let is_low = |member: Member| {
            let load = self.load(member.node);
            match whom {
                RoomFor::Servers => load.is_low_on_room,
                RoomFor::Players(bytes) => {
                    load.is_tight_on_room
                        || bytes
                            > players_limit(load.free_mb, self.settings().placement.ample_room_mb)
                }
            }
        };
        !configuration.data_members().iter().copied().any(is_low)
            || configuration.is_replication_quorum(|it| self.is_up(it) && !is_low(it))
    }

    /// See [`Detector::reach`].
    #[inline]
    pub fn reach(self, member: Member) -> Reach {
        self.peers().reach(member)
    }

    /// Whether the member is up, as far as is known.
    #[inline]
    pub fn is_up(self, member: Member) -> bool {
        self.reach(member) == Reach::Up
    }

    /// Whether the member is up, and would vote in this group. One that has restarted does not while too
    /// many of the others have yet to report to it.
    #[inline]
    pub fn votes_in(self, member: Member, group: &[Member]) -> bool {
        let awaited = self.load(member.node).awaited;
        let is_awaited = |it: &&Member| {
            **it != member && awaited.may_include(it.node) && self.reach(**it) != Reach::Gone
        };
        self.is_up(member)
            && (awaited.is_empty()
                || group.iter().filter(is_awaited).count() < group.len().max(2) / 2)
    }

    /// The same test for the members of a configuration. If that has other zones to turn to, it also leaves
    /// out a member of a group of five that says it cannot vote, since too few can vouch for it.
    pub fn voters(self, of: &Configuration) -> impl Fn(Member) -> bool + Copy {
        move |member| {
            of.groups().find(|group| group.contains(&member)).is_some_and(|group| {
                self.votes_in(member, group)
                    && !(self.load(member.node).abstains_in.may_include(group)
                        && of.tolerance().f_z > 0)
            })
        }
    }

    /// Whether the partitions that the member leads should look for another leader, because it is
    /// down, or too slow even to hand them off. A node that is slow itself would do no better.
    #[inline]
    pub fn has_failed(self, member: Member) -> bool {
        !self.is_up(member)
            || is_too_slow(self.peers(), member.node, self.now) && !self.is_slow(self.me().node)
    }

    /// Whether a node, which may be this one, is much slower than the rest of its zone.
    #[inline]
    pub fn is_slow(self, node: NodeId) -> bool {
        self.peers().slowness(node).since().is_some()
    }

    /// Whether this node is stopping or slow, and so must hand off all that it leads in a hurry.
    pub fn is_stepping_aside(self) -> bool {
        *self.phase() == Phase::Leaving || self.is_slow(self.me().node)
    }

    /// See [`Detector::is_dark`].
    pub fn is_dark(self, zone: ZoneId) -> bool {
        self.peers().is_dark(zone)
    }

    /// Whether the node is monitored closely, and is not even suspect.
    pub fn was_just_heard(self, node: NodeId) -> bool {
        self.peers().get(node).is_some_and(Peer::was_just_heard)
    }

    /// Whether a node, which may be this one, has lately been late again and again. A node that is
    /// short of CPU puts off whatever would only improve a placement.
    pub fn is_short_of_cpu(self, node: NodeId) -> bool {
        let own = self.peers().own_pauses().margin();
        self.peers().get(node).map_or(own, Peer::earned_margin).shows_cpu_shortage(self.now)
    }

    /// The longest round trip to any of `members`.
    pub fn furthest(self, members: &[Member]) -> Duration {
        members.iter().map(|it| self.peers().round_trip(it.node)).max().unwrap_or_default()
    }

    /// What to add to a wait for these members.
    pub fn margin(self, members: &[Member]) -> Duration {
        self.peers().margin(members.iter().map(|member| member.node), self.now)
    }

    /// The node's boot count, if it is this node or has been heard from.
    pub fn boot_of(self, node: NodeId) -> Option<u32> {
        if node == self.me().node {
            Some(self.known.position.boot)
        } else {
            self.peers().get(node)?.boot()
        }
    }

    /// Who is to relay frames for `node`, if they do not go straight to it.
    #[inline]
    pub fn relay_for(self, node: NodeId) -> Option<Relay> {
        self.known.gateways.route(node, self.peers(), self.now)
    }
}

/// Whether a node has been slow for at least `span`, and not to this node alone.
#[inline]
pub(crate) fn has_been_slow_for(span: Duration, node: NodeId, view: View) -> bool {
    view.peers().slowness(node).since().is_some_and(|since| view.now - since >= span)
        && view.load(node).is_slow
}

/// The pauses that a node, which may be this one, expects of itself, as far as the level lets it tell.
pub(crate) fn pauses_of(node: NodeId, view: View) -> Pauses {
    expected_pauses(view.peers(), node, view.now).at(view.catalog().level)
}

/// What a checkpoint saves about the node itself. `boot` is the last boot count that was logged.
pub fn facts(boot: u32, view: View) -> Facts {
    Facts {
        boot,
        watermarks: view.known.watermarks.all(),
        catalog: view.catalog().encode(),
        incarnations: view.peers().incarnations().all(),
        reached_ms: view.time().own_ms(view.now),
        marks: view.marks().all(),
        judgement: view.marks().judgement(),
        doubts_solos: view.marks().doubts_solos(),
        gone_keepers: Vec::new(),
        runs: view.runs().all(),
    }
}

/// Whether every way round a bad link leads through a node that is short of CPU. A zone that seems dark
/// may then be reached after all.
pub fn may_find_detours_late(view: View) -> bool {
    let heard = view.peers().monitored().filter(|it| it.is_up && !view.is_near(it.node));
    let mut relays =
        heard.map(|it| it.node).filter(|it| !view.peers().is_undecided(*it)).peekable();
    relays.peek().is_some() && relays.all(|it| view.is_short_of_cpu(it))
}

/// Whether a node, which may be this one, says that its disk has gone back and has yet to heal.
pub fn has_old_disk(node: NodeId, view: View) -> bool {
    let load = view.load(node);
    load.creditors == NodeMask::ALL && load.abstains_in.may_include_alone(view.peers().member(node))
}

/// Whether a peer has shown a newer catalog than this node's, which may have a fence.
pub fn may_lack_catalog(view: View) -> bool {
    view.known.lifecycle.may_lack_catalog()
}

/// What is known of the zones whose disks are all slow.
#[inline]
pub fn zone_disks(view: View<'_>) -> &SlowDisks {
    slow_disks(view.peers())
}

impl Knowledge {
    pub(crate) fn new(
        settings: Settings,
        (me, run_id): (Member, u32),
        position: Position,
        catalog: Catalog,
        (watermarks, marks): (Watermarks, Marks),
        now: Now,
    ) -> Self {
        let mut known = Self {
            settings,
            me: Identity { member: me, site: SiteId::default(), zone: ZoneId::default() },
            position,
            load: Load::default(),
            catalog: Arc::new(catalog),
            lifecycle: Lifecycle::new(),
            time: AgreedTime::new(me.node, now),
            peers: Detector::new(me, now.instant),
            gateways: Gateways::default(),
            watermarks,
            runs: Runs::new(run_id),
            marks,
        };
        known.set_catalog(known.catalog.clone());
        known
    }

    #[inline]
    pub(crate) fn view(&self, now: Instant) -> View<'_> {
        View { known: self, now }
    }

    pub(crate) fn check_invariants(&self) {
        self.lifecycle.check_invariants();
        self.peers.check_invariants();
        self.watermarks.check_invariants();
    }

    pub(crate) fn set_catalog(&mut self, catalog: Arc<Catalog>) {
        let me = catalog.topology.node(self.me.member.node).expect("a node is in its own topology");
        (self.me.site, self.me.zone) = (me.site, me.zone);
        self.peers.set_topology(&catalog.topology, self.settings.is_large(&catalog.topology));
        self.runs.on_catalog(&catalog);
        self.marks.on_catalog(&catalog);
        self.catalog = catalog;
    }

    pub(crate) fn position(&self) -> Position {
        self.position
    }

    pub(crate) fn set_position(&mut self, position: Position) {
        self.position = position;
    }

    pub(crate) fn load_mut(&mut self) -> &mut Load {
        &mut self.load
    }

    pub(crate) fn lifecycle(&self) -> &Lifecycle {
        &self.lifecycle
    }

    pub(crate) fn lifecycle_mut(&mut self) -> &mut Lifecycle {
        &mut self.lifecycle
    }

    pub(crate) fn time_mut(&mut self) -> &mut AgreedTime {
        &mut self.time
    }

    /// Returns the nodes that are to be asked for the time now.
    pub(crate) fn poll_clocks(&mut self, now: Now) -> Vec<NodeId> {
        self.time.poll(now, || Gateways::timekeepers(self.me.member.node, &self.catalog.topology))
    }

    pub(crate) fn peers_mut(&mut self) -> &mut Detector {
        &mut self.peers
    }

    pub(crate) fn gateways(&self) -> &Gateways {
        &self.gateways
    }

    pub(crate) fn choose_gateways(&mut self, now: Instant) {
        let (topology, is_mesh) =
            (&self.catalog.topology, !self.settings.is_large(&self.catalog.topology));
        self.gateways =
            Gateways::choose(self.me.member.node, topology, is_mesh, &mut self.peers, now);
    }

    pub(crate) fn marks_mut(&mut self) -> &mut Marks {
        &mut self.marks
    }

    pub(crate) fn start_marks(&mut self, is_empty: bool, outputs: &mut Outputs) {
        self.marks.start(self.position.synced, is_empty, &self.peers, outputs);
    }

    pub(crate) fn list(&mut self, log: (Lsn, Lsn, Lsn), now: Instant, outputs: &mut Outputs) {
        self.marks.advance(log, (&self.catalog, &mut self.peers), now, outputs);
    }

    pub(crate) fn runs_mut(&mut self) -> &mut Runs {
        &mut self.runs
    }

    pub(crate) fn watermarks_mut(&mut self) -> &mut Watermarks {
        &mut self.watermarks
    }
}

/// Whether it is another node that has been removed. Its certificate stays valid, so nothing that it
/// says may have any effect.
#[inline]
pub fn is_shut_out(node: NodeId, view: View) -> bool {
    node != view.me().node && view.topology().is_removed(node)
}

/// Whether this node has keepers, and all are in other zones.
pub fn has_far_keepers(view: View) -> bool {
    view.marks().keepers().next().is_some() && !view.marks().keepers().any(|it| view.is_near(it))
}
