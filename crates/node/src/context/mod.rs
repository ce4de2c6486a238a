//! What a node's partitions share: its clock, its peers, its disk, and its queues of work.

mod deletion_notices;
mod index;
mod lag;
mod pacer;
mod priority;
mod requests;
mod storm;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use edgeward_paxos::{Configuration, Member, Message, Outbox, PartitionId};
use edgeward_storage::Reader;
use edgeward_store::Damage;
use edgeward_topology::{NodeId, SiteId, ZoneId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashSet;

use deletion_notices::DeletionNotices;
pub(crate) use index::Index;
use lag::Lag;
pub(crate) use pacer::Pacer;
use priority::Lines;
pub(crate) use priority::{Places, Priority};
use requests::PendingRequests;
pub(crate) use requests::{DirectoryRequest, PendingRequest, Place, ReplyTo, RequestKey};
pub(crate) use storm::Need;
use storm::Storm;

use crate::agreed_time::AgreedTime;
use crate::disk::{Engine, LogRecord, WalBuffer};
use crate::frame::{Hint, Lane, Outcome, PeerMessage, Position, Reply, Stretch};
use crate::peers::{Peers, Witnessed};
use crate::time::ms;
use crate::{
    Answer, Catalog, Event, Failure, Fate, Instant, Now, Phase, Response, Settings, Totals, Trace,
};

/// Events beyond this are dropped, if the driver does not take them.
const MAX_EVENTS: usize = 1 << 18;

const MAX_SHARED_CONFIGURATIONS: usize = 4096;
/// Any more stay off their copysets, which costs only frames.
const MAX_OFF_COPYSET: usize = 1 << 14;
/// One turn may use the budget for snapshots that gathered since the last, within these bounds.
pub(crate) const SNAPSHOT_BURST: RangeInclusive<Duration> = ms(20)..=ms(250);

pub(crate) struct Context {
    pub(crate) settings: Settings,
    pub(crate) me: Member,
    pub(crate) site: SiteId,
    pub(crate) zone: ZoneId,
    pub(crate) phase: Phase,
    pub(crate) clock: Now,
    pub(crate) rng: SmallRng,
    pub(crate) catalog: Arc<Catalog>,
    /// The newest catalog version that a peer has.
    pub(crate) catalog_version_heard: Option<u64>,

    pub(crate) time: AgreedTime,
    pub(crate) peers: Peers,
    pub(crate) lag: Lag,
    pub(crate) witnessed: Witnessed,
    pub(crate) outbox: Outbox,
    pub(crate) wal: WalBuffer,
    pub(crate) engine: Engine,
    pub(crate) requests: PendingRequests,

    /// A partition is in each of these lists at most once, so the table's size bounds them.
    pub(crate) dirty: Vec<Index>,
    pub(crate) unflushed: Vec<Index>,
    pub(crate) snapshot_queue: Lines,
    /// Those that a candidate is fetching.
    pub(crate) fetched: VecDeque<Index>,
    pub(crate) to_repair: Lines,
    /// The partitions that were moved here lately, and when.
    pub(crate) off_copyset: VecDeque<(Instant, Index)>,
    /// Holds only partitions with something under way.
    pub(crate) timers: BinaryHeap<Reverse<(Instant, Index)>>,
    /// What partitions want the router to do.
    pub(crate) directory_tasks: VecDeque<(DirectoryTask, Index)>,
    pub(crate) deletion_notices: DeletionNotices,

    /// Leaders' requests for a checksum, each waiting for its slot to be applied.
    pub(crate) questions: Vec<(Index, NodeId, Stretch)>,

    pub(crate) storm: Storm,
    pub(crate) snapshot_pacer: Pacer,
    pub(crate) large_answers: Pacer,
    /// What leaders have reserved for the results of writes that are proposed and not yet applied.
    pub(crate) reserved_result_bytes: usize,
    /// How many partitions are led here.
    pub(crate) partitions_led: u32,
    /// How many of them are on a move or repair that nobody is waiting for.
    pub(crate) background_reconfigurations: u32,
    pub(crate) cached_bytes: usize,
    /// Whether a snapshot has left pages that the next round of saving would delete.
    pub(crate) has_spare_pages: bool,
    configurations: FxHashSet<Configuration>,
    /// Whether some partition has changed its role since the last sweep began.
    pub(crate) stats_are_stale: bool,
    /// Whether the catalog has changed since the node last acted on that.
    pub(crate) catalog_is_new: bool,

    pub(crate) totals: Totals,
    pub(crate) events: VecDeque<Event>,
    pub(crate) traces: VecDeque<Trace>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum DirectoryTask {
    /// Tell the directory where the partition is.
    Publish,
    /// Ask the directory, because the members that it knows of do not answer.
    Inquire,
    /// Tell the directory that the partition has retired.
    PutTombstone,
    /// Ask the directory whether the generation stands, after the fence of this catalog version.
    Vouch(u64),
}

impl Context {
    pub(crate) fn new(
        settings: Settings,
        me: Member,
        catalog: Catalog,
        reader: Box<dyn Reader>,
        (seed, clock): (u64, Now),
    ) -> Self {
        let catalog = Arc::new(catalog);
        let mut cx = Self {
            settings,
            me,
            site: SiteId::default(),
            zone: ZoneId::default(),
            phase: Phase::Checking,
            clock,
            rng: SmallRng::seed_from_u64(seed),
            catalog: catalog.clone(),
            catalog_version_heard: None,
            time: AgreedTime::new(me.node, clock),
            peers: Peers::new(me, clock.instant),
            lag: Lag::default(),
            witnessed: Witnessed::default(),
            outbox: Outbox::new(me),
            wal: WalBuffer::new(Position::default(), 0),
            engine: Engine::new(reader),
            requests: PendingRequests::default(),
            dirty: Vec::new(),
            unflushed: Vec::new(),
            snapshot_queue: Lines::default(),
            fetched: VecDeque::new(),
            to_repair: Lines::default(),
            off_copyset: VecDeque::new(),
            timers: BinaryHeap::new(),
            directory_tasks: VecDeque::new(),
            deletion_notices: DeletionNotices::default(),
            questions: Vec::new(),
            storm: Storm::default(),
            snapshot_pacer: Pacer::new(*SNAPSHOT_BURST.start()),
            large_answers: Pacer::new(ms(50)),
            reserved_result_bytes: 0,
            partitions_led: 0,
            background_reconfigurations: 0,
            cached_bytes: 0,
            has_spare_pages: false,
            configurations: FxHashSet::default(),
            stats_are_stale: true,
            catalog_is_new: false,
            totals: Totals::default(),
            events: VecDeque::new(),
            traces: VecDeque::new(),
        };
        cx.use_catalog(catalog);
        cx
    }

    pub(crate) fn now(&self) -> Instant {
        self.clock.instant
    }

    /// Milliseconds since 1970, as most zones have it, or by this node's clock until they answer.
    pub(crate) fn agreed_ms(&self) -> u64 {
        self.time.now_ms(self.now())
    }

    /// Changed state leaves memory only as fast as the engine takes it, which writes can outrun.
    pub(crate) fn cache_excess(&self) -> usize {
        self.cached_bytes.saturating_sub(self.settings.cache_bytes)
    }

    /// Makes a configuration share its memory with equal ones that were seen lately.
    pub(crate) fn share(&mut self, configuration: &mut Configuration) {
        if let Some(shared) = self.configurations.get(configuration) {
            return configuration.clone_from(shared);
        }
        if self.configurations.len() >= MAX_SHARED_CONFIGURATIONS {
            self.configurations.clear();
        }
        self.configurations.insert(configuration.clone());
    }

    /// Gives back the room that a busy time left in the queues.
    pub(crate) fn shrink(&mut self) {
        self.outbox.shrink();
        self.requests.shrink();
        self.timers.shrink_to_fit();
        self.dirty.shrink_to_fit();
        self.events.shrink_to_fit();
    }

    pub(crate) fn note_off_copyset(&mut self, index: Index) {
        if self.off_copyset.len() < MAX_OFF_COPYSET {
            self.off_copyset.push_back((self.now(), index));
        }
    }

    /// Sends a replica's message to another node.
    pub(crate) fn send_message(&mut self, to: Member, partition: PartitionId, message: Message) {
        if let Message::Accept(accept) = &message
            && !self.lag.is_timing(to.node)
            && !accept.values.is_empty()
            && self.is_near(to.node)
            && self.peers.is_up(to)
        {
            self.lag.time(to.node, partition, accept.first, self.now());
        }
        self.send(to.node, PeerMessage::Paxos(partition, message));
    }

    pub(crate) fn is_in_storm(&self) -> bool {
        self.now() < self.storm.until()
    }

    /// A node that is short of CPU puts off whatever would only improve a placement.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.peers.is_overloaded(self.me.node, self.now())
    }

    /// What to add to a wait for these members.
    pub(crate) fn timeout_margin(&self, members: &[Member]) -> Duration {
        self.peers.timeout_margin(members.iter().map(|member| member.node), self.now())
    }

    pub(crate) fn zone_of(&self, node: NodeId) -> Option<ZoneId> {
        self.catalog.topology.node(node).map(|node| node.zone)
    }

    /// Whether `node` is in this node's zone.
    pub(crate) fn is_near(&self, node: NodeId) -> bool {
        self.zone_of(node) == Some(self.zone)
    }

    pub(crate) fn site_of(&self, node: NodeId) -> Option<SiteId> {
        self.catalog.topology.node(node).map(|node| node.site)
    }

    /// A node that was added knows that the cluster has it only once it is sent the catalog.
    pub(crate) fn is_admitted(&self) -> bool {
        let me = self.catalog.topology.node(self.me.node);
        self.catalog.version > 0 || me.is_some_and(|me| !me.added)
    }

    /// Whether a zone seems to have gone as a whole, so that its unwatched nodes are suspect too.
    pub(crate) fn is_dark(&self, zone: ZoneId) -> bool {
        zone != self.zone
            && self.peers.are_dark(&self.catalog.topology.zone(zone).nodes, self.now())
    }

    pub(crate) fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.peers.send(to, Lane::Commit, message);
    }

    pub(crate) fn report(&mut self, event: Event) {
        if self.events.len() < MAX_EVENTS {
            self.events.push_back(event);
        }
    }

    pub(crate) fn trace(&mut self, trace: impl FnOnce() -> Trace) {
        if self.settings.trace {
            self.traces.push_back(trace());
        }
    }

    /// Stops the node for good: nothing that it holds may be served or voted with any more.
    pub(crate) fn distrust(&mut self, why: String) {
        if !self.is_untrusted() {
            self.phase = Phase::Untrusted(why);
        }
    }

    pub(crate) fn is_untrusted(&self) -> bool {
        matches!(self.phase, Phase::Untrusted(_))
    }

    /// Passes on what was read from the disk, unless it was damaged.
    pub(crate) fn intact<T>(&mut self, read: Result<T, Damage>) -> Option<T> {
        read.map_err(|damage| self.distrust(damage.to_string())).ok()
    }

    /// Whether a peer has a newer catalog, or the disk is a replacement and no peer has spoken yet.
    pub(crate) fn catalog_may_be_old(&self) -> bool {
        let is_replacement = self.me != Member::founding(self.me.node);
        self.catalog_version_heard.map_or(is_replacement, |heard| heard > self.catalog.version)
    }

    /// Takes up a catalog if it is newer, and remembers it.
    pub(crate) fn adopt_catalog(&mut self, catalog: Catalog) {
        if catalog.version > self.catalog.version && catalog.topology.node(self.me.node).is_some() {
            self.wal.push(&LogRecord::Catalog(catalog.encode()));
            self.use_catalog(Arc::new(catalog));
            self.report(Event::CatalogChanged);
        }
    }

    pub(crate) fn use_catalog(&mut self, catalog: Arc<Catalog>) {
        let me = catalog.topology.node(self.me.node).expect("a node is in its own topology");
        (self.site, self.zone) = (me.site, me.zone);
        self.peers.set_topology(&catalog.topology);
        (self.catalog, self.catalog_is_new) = (catalog, true);
    }

    /// Ends a request, with this node as the partition's leader.
    pub(crate) fn answer(&mut self, key: RequestKey, result: Result<Answer, Failure>) {
        self.finish(key, Response { leader: Some(self.me.node), result });
    }

    pub(crate) fn fail(&mut self, key: RequestKey, failure: Failure) {
        self.finish(key, Response { leader: None, result: Err(failure) });
    }

    pub(crate) fn finish(&mut self, key: RequestKey, mut response: Response) {
        let Some(pending) = self.requests.remove(key) else { return };
        if let Err(failure) = &mut response.result {
            // Only the partition's own verdict holds for every attempt. Any other failure says
            // nothing about an attempt that is still out there.
            let is_verdict = matches!(failure, Failure::Rejected(_));
            if pending.is_write()
                && pending.doubts > 0
                && !is_verdict
                && failure.fate() != Fate::Unknown
            {
                *failure = Failure::TimedOut;
            }
            self.totals.overloads += u64::from(*failure == Failure::Overloaded);
        }
        self.respond(pending.reply_to, response);
    }

    pub(crate) fn respond(&mut self, reply_to: ReplyTo, response: Response) {
        match reply_to {
            ReplyTo::Client(ticket) => self.requests.responses.push_back((ticket, response)),
            ReplyTo::Router(kind, id) => {
                self.requests.directory_replies.push_back((kind, id, response));
            }
            ReplyTo::Peer { node, run_id, request_key, .. } => {
                let outcome = Outcome::Done(response);
                self.send(
                    node,
                    PeerMessage::Reply(Box::new(Reply { run_id, request_key, outcome })),
                );
            }
        }
    }

    /// Hands a peer's request back to it.
    pub(crate) fn redirect(&mut self, key: RequestKey, hint: Option<Hint>) {
        let Some(done) = self.requests.remove(key) else { return };
        let ReplyTo::Peer { node, run_id, request_key, .. } = done.reply_to else {
            unreachable!("only peers are redirected");
        };
        let outcome = Outcome::Redirect { hint, proposed: done.doubts > 0 };
        self.send(node, PeerMessage::Reply(Box::new(Reply { run_id, request_key, outcome })));
    }
}
