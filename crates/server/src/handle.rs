//! The channel from client connections to the node, and the node's state that they may read.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use edgeward_flow::{Fullness, Lateness, Window};
use edgeward_node::{
    Catalog, Client, Failure, Level, MoveRecord, Operation, Request, Response, Status,
};
use edgeward_topology::NodeId;
use time::OffsetDateTime;
use tokio::sync::{mpsc, watch};

use crate::Trace;
use crate::activity::Activity;
use crate::alarms::Alarms;
use crate::intermission::Intermission;
use crate::metrics::{EventCounts, Metrics};
use crate::terms::Terms;
use crate::word::Word;

/// How long a connection waits for the node's response after a request's timeout. The node's error
/// says more than a plain timeout would.
pub(crate) const RESPONSE_GRACE: Duration = Duration::from_millis(50);

/// How often the node logs the time, by which it judges tokens if it starts without an agreed one.
/// A log that is written more often would seldom count as idle, which checkpoints wait for.
pub(crate) const LOG_TIME_EVERY_MS: u64 = 20_000;

/// Where responses go, each with its request's tag and trace. They travel in batches, because
/// crossing threads once for each request is slow. Its owner bounds it, by bounding what it submits.
pub type ReplySink = mpsc::UnboundedSender<Vec<(u64, Response, Trace)>>;

/// What connections see of the node. It outlives restarts of the node inside the process.
#[derive(Clone)]
pub struct NodeHandle {
    shared: Arc<Shared>,
    submissions: mpsc::UnboundedSender<Submission>,
}

/// The node's side of a [`NodeHandle`].
pub struct NodePort {
    /// The connections' quotas bound it, and the node empties it in every turn.
    pub submissions: mpsc::UnboundedReceiver<Submission>,
    pub(crate) shared: Arc<Shared>,
}

/// Requests that were admitted together.
pub struct Submission {
    /// Each with its tag.
    pub requests: Vec<(u64, Request)>,
    /// Where their responses go.
    pub sink: ReplySink,
    /// With whom they share their turns in the node's admission queue.
    pub(crate) client: Client,
    pub(crate) submitted_us: u64,
}

/// One request whose latency is measured.
#[derive(Clone, Copy)]
pub(crate) struct Sample<'a> {
    pub(crate) keyspace: &'a Arc<str>,
    pub(crate) is_write: bool,
    pub(crate) origin: NodeId,
    pub(crate) leader: Option<NodeId>,
    pub(crate) took_us: u64,
}

/// What the process runs.
#[derive(Clone, Copy, Default)]
pub(crate) struct Program {
    pub(crate) release: &'static str,
    pub(crate) level: Level,
}

const NOT_AGREED: i64 = i64::MIN;
const NO_VERSION: u64 = u64::MAX;

pub(crate) struct Shared {
    pub(crate) me: NodeId,
    program: Program,
    pub(crate) catalog: watch::Sender<Arc<Catalog>>,
    synced_catalog: watch::Sender<Arc<Catalog>>,
    /// When `catalog` last changed, by the monotonic clock.
    catalog_changed_us: AtomicU64,
    pub(crate) status: watch::Sender<Option<Arc<Status>>>,
    pub(crate) stopping: watch::Sender<bool>,
    /// See [`Status::is_cut_off`]. Every batch of replies reads it.
    is_cut_off: AtomicBool,
    cut_off_changes: watch::Sender<()>,
    /// Whether the node is serving, whatever room its disk has.
    pub(crate) ready: AtomicBool,
    /// Whether it turns requests away all the same, as it does once its reserve has run out.
    pub(crate) has_stepped_aside: AtomicBool,
    pub(crate) lacks_counterfoil: AtomicBool,
    pub(crate) slow: AtomicBool,
    /// An operator's word for the disk, which the present run has yet to judge.
    word: Mutex<Option<Word>>,
    /// Added to the monotonic clock, this gives the time that an operator has given, until a run takes it.
    accepted_offset_ms: AtomicI64,
    /// The error that fault injection adds to the wall clock.
    pub(crate) clock_offset_ms: AtomicI64,
    /// Added to the monotonic clock, this gives the agreed time. It is [`NOT_AGREED`] at first.
    agreed_offset_ms: AtomicI64,
    /// The latest time that had come, as of the last change of that offset or the next.
    latest_ms: AtomicU64,
    /// Likewise for a time that has surely come, while there is no agreed time.
    reached_offset_ms: AtomicI64,
    /// And for the time that most zones vouch for.
    vouched_offset_ms: AtomicI64,
    /// The catalog's version when the node had caught up with its peers, or else [`NO_VERSION`].
    caught_up_at: AtomicU64,
    pub(crate) metrics: Metrics,
    pub(crate) activity: Activity,
    alarms: Alarms,
    pub(crate) intermission: Intermission,
    window: AtomicU32,
    is_recovering: AtomicBool,
    has_spare_time: AtomicBool,
    /// As of the node's last turn, and when its next is due.
    lateness: Mutex<(Lateness, u64)>,
    terms: Mutex<Option<Terms>>,
    unrecorded_forks: watch::Sender<BTreeSet<NodeId>>,
    /// Takes the reads that may be old. The connections' quotas bound it.
    nearby: mpsc::UnboundedSender<Submission>,
    /// Its other end, until a task serves it.
    unserved: Mutex<Option<mpsc::UnboundedReceiver<Submission>>>,
}

impl NodeHandle {
    /// A handle, and the port at which its requests come out.
    pub fn new(me: NodeId, catalog: Arc<Catalog>) -> (Self, NodePort) {
        Self::of_program(Program::default(), me, catalog)
    }

    pub(crate) fn of_program(
        program: Program,
        me: NodeId,
        catalog: Arc<Catalog>,
    ) -> (Self, NodePort) {
        let (nearby, unserved) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared {
            me,
            program,
            catalog: watch::Sender::new(catalog.clone()),
            synced_catalog: watch::Sender::new(catalog),
            catalog_changed_us: AtomicU64::new(edgeward_link::now_us()),
            status: watch::Sender::new(None),
            stopping: watch::Sender::new(false),
            unrecorded_forks: watch::Sender::default(),
            is_cut_off: AtomicBool::new(false),
            cut_off_changes: watch::Sender::new(()),
            ready: AtomicBool::new(false),
            has_stepped_aside: AtomicBool::new(false),
            lacks_counterfoil: AtomicBool::new(false),
            slow: AtomicBool::new(false),
            word: Mutex::default(),
            accepted_offset_ms: AtomicI64::new(NOT_AGREED),
            clock_offset_ms: AtomicI64::new(0),
            agreed_offset_ms: AtomicI64::new(NOT_AGREED),
            latest_ms: AtomicU64::new(0),
            reached_offset_ms: AtomicI64::new(NOT_AGREED),
            vouched_offset_ms: AtomicI64::new(NOT_AGREED),
            caught_up_at: AtomicU64::new(NO_VERSION),
            metrics: Metrics::default(),
            activity: Activity::default(),
            alarms: Alarms::default(),
            intermission: Intermission::default(),
            window: AtomicU32::new(Window::default().size()),
            is_recovering: AtomicBool::new(false),
            has_spare_time: AtomicBool::new(false),
            lateness: Mutex::new((Lateness::default(), u64::MAX)),
            terms: Mutex::default(),
            nearby,
            unserved: Mutex::new(Some(unserved)),
        });
        let (sender, submissions) = mpsc::unbounded_channel();
        (Self { shared: shared.clone(), submissions: sender }, NodePort { submissions, shared })
    }

    pub(crate) fn program(&self) -> Program {
        self.shared.program
    }

    /// Passes tagged requests to the node, and never waits. Each is answered exactly once.
    pub(crate) fn submit(
        &self,
        client: Client,
        mut requests: Vec<(u64, Request)>,
        sink: &ReplySink,
    ) {
        let is_recent = |it: &mut (u64, Request)| matches!(it.1.operation, Operation::Recent(_));
        let recent: Vec<_> = requests.extract_if(.., is_recent).collect();
        if recent.is_empty() || !requests.is_empty() {
            self.submit_to_node(client, requests, sink);
        }
        if !recent.is_empty() {
            let (sink, submitted_us) = (sink.clone(), edgeward_link::now_us());
            let submission = Submission { requests: recent, sink, client, submitted_us };
            self.shared.nearby.send(submission).unwrap_or_else(|it| it.0.turn_away());
        }
    }

    /// Likewise, but the reads that may be old go there too.
    pub(crate) fn submit_to_node(
        &self,
        client: Client,
        requests: Vec<(u64, Request)>,
        sink: &ReplySink,
    ) {
        let (sink, submitted_us) = (sink.clone(), edgeward_link::now_us());
        self.shared.intermission.on_input(1);
        let submission = Submission { requests, sink, client, submitted_us };
        if let Err(mpsc::error::SendError(submission)) = self.submissions.send(submission) {
            submission.turn_away();
        }
    }

    /// The reads that may be old, for the one task that serves them.
    pub(crate) fn take_recent_reads(&self) -> mpsc::UnboundedReceiver<Submission> {
        self.shared.unserved.lock().expect("no holder panics").take().expect("only one asks")
    }

    /// Submits one request and waits for its response, though not for a node that is far behind.
    pub async fn call(&self, request: Request) -> Response {
        self.call_traced(Client::LOCAL, request).await.0
    }

    /// Like [`Self::call`], and says where the time went.
    pub(crate) async fn call_traced(&self, client: Client, request: Request) -> (Response, Trace) {
        let (sink, mut replies) = mpsc::unbounded_channel();
        let patience = Duration::from_millis(request.timeout_ms.into()) + RESPONSE_GRACE;
        self.submit(client, vec![(0, request)], &sink);
        drop(sink);
        let lost = (Response::of(Err(Failure::TimedOut)), Trace::default());
        let batch = tokio::time::timeout(patience, replies.recv()).await.ok().flatten();
        batch
            .and_then(|mut batch| batch.pop())
            .map_or(lost, |(_, response, trace)| (response, trace))
    }

    /// Which node this is.
    pub fn me(&self) -> NodeId {
        self.shared.me
    }

    /// The newest catalog that the node has.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.shared.catalog.borrow().clone()
    }

    /// For how long the node has had this version of the catalog, if that is its newest.
    pub(crate) fn catalog_age(&self, version: u64) -> Option<Duration> {
        let is_newest = self.catalog().version == version;
        let changed_us = self.shared.catalog_changed_us.load(Acquire);
        is_newest.then(|| Duration::from_micros(edgeward_link::now_us() - changed_us))
    }

    /// Whether a catalog has every revocation that the node has ever heard of. The one that it
    /// has while it starts may not.
    pub(crate) fn is_caught_up(&self, catalog: &Catalog) -> bool {
        catalog.version >= self.shared.caught_up_at.load(Acquire)
    }

    pub(crate) async fn until_catalog(&self, version: u64) {
        self.shared.catalog.subscribe().wait_for(|it| it.version >= version).await.ok();
    }

    pub(crate) async fn until_caught_up(&self) {
        let mut status = self.shared.status.subscribe();
        while !self.is_caught_up(&self.catalog()) && status.changed().await.is_ok() {}
    }

    /// Follows the newest catalog that the node would still have after a crash.
    pub(crate) fn watch_synced_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.shared.synced_catalog.subscribe()
    }

    /// At most a second old. `None` while the disk is being opened, or has no room.
    pub fn status(&self) -> Option<Arc<Status>> {
        self.shared.status.borrow().clone()
    }

    /// What has happened since the process started.
    pub fn counts(&self) -> EventCounts {
        self.shared.metrics.counts()
    }

    /// Whether the node is much slower than the rest of its zone, so that clients should go elsewhere.
    pub(crate) fn is_slow(&self) -> bool {
        self.shared.slow.load(Relaxed)
    }

    /// Whether the node is serving, on a disk that works and has room.
    pub fn is_ready(&self) -> bool {
        self.shared.ready.load(Relaxed) && self.shared.metrics.disk_low.get() == 0
    }

    /// The nodes that have told this one of their forks, until it has recorded that.
    pub(crate) fn unrecorded_forks(&self) -> &watch::Sender<BTreeSet<NodeId>> {
        &self.shared.unrecorded_forks
    }

    /// `None` without TLS.
    pub(crate) fn terms(&self) -> Option<Terms> {
        self.shared.terms.lock().expect("no holder panics").clone()
    }

    /// They are read under the lock, so that older ones never replace newer.
    pub(crate) fn publish_terms(&self, read: impl FnOnce() -> Terms) {
        let mut published = self.shared.terms.lock().expect("no holder panics");
        let (terms, metrics) = (published.insert(read()), &self.shared.metrics);
        metrics.certificate_expiry.set(terms.first_end().unix_timestamp());
        metrics.authority_expiry.set(terms.authority.ends.unix_timestamp());
    }

    /// Whether its own certificate or its authority's has ended. Open connections go on.
    pub(crate) fn has_expired(&self) -> bool {
        self.terms().is_some_and(|terms| terms.trusted_until() < OffsetDateTime::now_utc())
    }

    /// Whether a load balancer should send it new clients.
    pub(crate) fn is_fit_for_clients(&self) -> bool {
        self.is_ready() && !self.has_expired() && !self.is_cut_off()
    }

    /// Whether clients should use it only while they have no other node.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.shared.is_cut_off.load(Relaxed)
    }

    pub(crate) fn cut_off_changes(&self) -> watch::Receiver<()> {
        self.shared.cut_off_changes.subscribe()
    }

    /// Passes an operator's word to the present run. It goes unanswered if there is none, or another word overtakes it.
    pub(crate) fn vouch(&self, word: Word) {
        // No run can end while this is borrowed, so the word never reaches the next.
        let status = self.shared.status.borrow();
        *self.shared.word.lock().expect("no holder panics") = status.is_some().then_some(word);
    }

    /// Passes on an operator's word that it is now `unix_ms`.
    pub(crate) fn accept_time(&self, unix_ms: i64) {
        let offset_ms = unix_ms - (edgeward_link::now_us() / 1000) as i64;
        self.shared.accepted_offset_ms.store(offset_ms, Relaxed);
    }

    /// Whether it is worth a client's while. A node that is low on room still reads and deletes.
    pub(crate) fn takes_requests(&self) -> bool {
        self.shared.ready.load(Relaxed) && !self.shared.has_stepped_aside.load(Relaxed)
    }

    /// How much unanswered work each stream may have at present.
    pub(crate) fn window(&self) -> u32 {
        self.shared.window.load(Relaxed)
    }

    /// Whether the node is busy with what a failure or a return has left to do.
    pub(crate) fn is_recovering(&self) -> bool {
        self.shared.is_recovering.load(Relaxed)
    }

    /// Whether the node could serve more than it does, whatever its delay.
    pub(crate) fn has_spare_time(&self) -> bool {
        self.shared.has_spare_time.load(Relaxed)
    }

    /// The nodes of its zone that the node has just found down.
    pub(crate) fn down_neighbours(&self, now_us: u64) -> Vec<u32> {
        self.shared.alarms.down(now_us)
    }

    /// How starved the node's thread is. After a pause a connection may run before the node does.
    pub(crate) fn lateness(&self) -> Lateness {
        let (mut lateness, due_us) = *self.shared.lateness.lock().expect("no holder panics");
        lateness.on_turn(due_us, edgeward_link::now_us());
        lateness
    }

    /// The agreed time in milliseconds since 1970. Until there is one, most zones', this machine's or the time reached.
    pub fn unix_ms(&self) -> u64 {
        self.shared.unix_ms()
    }

    /// This machine's own clock.
    pub(crate) fn wall_ms(&self) -> u64 {
        self.shared.wall_ms()
    }

    /// Whether [`Self::unix_ms`] is the time that most zones agree on.
    pub(crate) fn has_agreed_time(&self) -> bool {
        self.shared.agreed_offset_ms.load(Relaxed) != NOT_AGREED
    }

    /// The agreed time, or else one that has surely come. Only this may end anything.
    pub(crate) fn surely_past_ms(&self) -> u64 {
        self.shared.surely_past_ms()
    }

    /// Whether the node would stop at level 5, as its host takes no counterfoil.
    pub(crate) fn lacks_counterfoil(&self) -> bool {
        self.shared.lacks_counterfoil.load(Relaxed)
    }

    /// How far that has ever come in this process, or may have before a reboot. It is ahead of the agreed time once that has gone back.
    pub(crate) fn latest_ms(&self) -> u64 {
        self.shared.latest_ms.load(Relaxed)
    }

    /// Whether most zones' clocks show [`Self::unix_ms`]. That is enough for whatever can be undone.
    pub(crate) fn knows_time_of_day(&self) -> bool {
        self.has_agreed_time() || self.shared.vouched_offset_ms.load(Relaxed) != NOT_AGREED
    }

    /// A time that had come by the node's disk or by a peer's, and what has passed since.
    pub(crate) fn reached_ms(&self) -> Option<u64> {
        time_by(&self.shared.reached_offset_ms)
    }

    /// Resolves once the node has left, and connections should finish what they owe and close.
    pub async fn stopping(&self) {
        let mut stopping = self.shared.stopping.subscribe();
        stopping.wait_for(|stopping| *stopping).await.expect("`self` holds the sender");
    }

    /// What a node that shares its thread with the connections takes before each turn.
    pub fn intermission(&self) -> &Intermission {
        &self.shared.intermission
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.shared.metrics
    }

    pub(crate) fn activity(&self) -> &Activity {
        &self.shared.activity
    }
}

impl NodePort {
    /// Shows a catalog to the handle's holders, if its version is new to them.
    pub fn publish_catalog(&self, catalog: &Arc<Catalog>) {
        self.publish_unsynced_catalog(catalog);
        if self.shared.synced_catalog.borrow().is_before(catalog) {
            self.shared.synced_catalog.send_replace(catalog.clone());
        }
    }

    /// Likewise for one that a crash could still make the node forget.
    pub(crate) fn publish_unsynced_catalog(&self, catalog: &Arc<Catalog>) {
        // A node that starts again on an empty disk must not bring revoked tokens back to life.
        if self.shared.catalog.borrow().is_before(catalog) {
            self.shared.catalog_changed_us.store(edgeward_link::now_us(), Release);
            self.shared.catalog.send_replace(catalog.clone());
        }
    }

    /// Shows the node's status to the handle's holders.
    pub fn publish_status(&self, status: Option<Status>) {
        let ready = |it: &Status| {
            it.phase == edgeward_node::Phase::Serving
                && !it.disk_stalled
                && !it.lacks_catalog
                && !it.is_unfounded
                && !it.is_isolated()
        };
        let version = match &status {
            Some(status) if !status.lacks_catalog => {
                self.shared.caught_up_at.load(Relaxed).min(self.shared.catalog.borrow().version)
            }
            _ => NO_VERSION,
        };
        self.shared.caught_up_at.store(version, Release);
        self.shared.ready.store(status.as_ref().is_some_and(ready), Relaxed);
        self.shared.slow.store(status.as_ref().is_some_and(|it| it.outliers.is_slow), Relaxed);
        let is_cut_off = status.as_ref().is_some_and(Status::is_cut_off);
        if self.shared.is_cut_off.swap(is_cut_off, Relaxed) != is_cut_off {
            tracing::info!(is_cut_off, "the node has lost or regained most of its zone");
            self.shared.cut_off_changes.send_replace(());
        }
        self.shared.status.send_replace(status.map(Arc::new));
    }

    /// Tells the handle's holders the agreed time, as of `now_us` on the monotonic clock.
    pub fn publish_time(&self, agreed_ms: u64, now_us: u64) {
        let offset_ms = agreed_ms as i64 - (now_us / 1000) as i64;
        // Every request reads it, so a store that changes nothing would still cost them a miss.
        if self.shared.agreed_offset_ms.load(Relaxed) != offset_ms {
            self.shared.note_latest();
            self.shared.agreed_offset_ms.store(offset_ms, Relaxed);
        }
    }

    /// Tells the handle's holders of a time that has come, and of any that is vouched for, for lack of an agreed one.
    pub(crate) fn publish_time_reached(
        &self,
        reached_ms: u64,
        vouched_ms: Option<u64>,
        now_us: u64,
    ) {
        let offset_ms = |unix_ms| unix_ms as i64 - (now_us / 1000) as i64;
        self.shared.note_latest();
        self.shared.reached_offset_ms.store(offset_ms(reached_ms), Relaxed);
        self.shared.vouched_offset_ms.store(vouched_ms.map_or(NOT_AGREED, offset_ms), Relaxed);
        self.shared.agreed_offset_ms.store(NOT_AGREED, Relaxed);
    }

    /// Counts an event for the handle's holders.
    pub fn publish_event(&self, event: &edgeward_node::Event) {
        self.shared.metrics.count(event);
        if let edgeward_node::Event::PeerChanged { peer, up } = *event {
            let zone = |node| self.shared.catalog.borrow().topology.node(node).map(|it| it.zone);
            if zone(peer) == zone(self.shared.me) {
                self.shared.alarms.on_changed(peer, up, edgeward_link::now_us());
            }
        }
        if let edgeward_node::Event::Arrived { address, from, reason } = event {
            let (from, to, reason) = (*from, self.shared.me, *reason);
            let record = MoveRecord { unix_ms: self.shared.unix_ms(), from, to, reason };
            self.shared.activity.note_move(address.clone(), record, edgeward_link::now_us());
        }
    }

    /// Tells connections how late the node's turns have been, and when its next is due.
    pub fn publish_lateness(&self, lateness: Lateness, due_us: u64) {
        *self.shared.lateness.lock().expect("no holder panics") = (lateness, due_us);
    }

    /// Tells connections to finish.
    pub(crate) fn stop_connections(&self) {
        self.shared.stopping.send_replace(true);
    }

    pub(crate) fn publish_fullness(&self, fullness: Fullness) {
        self.shared.has_spare_time.store(fullness.has_spare_time(), Relaxed);
    }

    /// Tells streams how much unanswered work each may have, and whether a recovery is the reason.
    pub(crate) fn publish_window(&self, (window, is_recovering): (u32, bool)) {
        if self.shared.is_recovering.load(Relaxed) != is_recovering {
            self.shared.is_recovering.store(is_recovering, Relaxed);
        }
        if self.shared.window.load(Relaxed) != window {
            self.shared.window.store(window, Relaxed);
        }
    }
}

impl Shared {
    pub(crate) fn take_word(&self) -> Option<Word> {
        self.word.lock().expect("no holder panics").take()
    }

    pub(crate) fn take_accepted_ms(&self) -> Option<u64> {
        time_by(&self.accepted_offset_ms.swap(NOT_AGREED, Relaxed).into())
    }

    /// Adds a read or a write that succeeded to the histograms of latency.
    pub(crate) fn time_request(&self, sample: Sample, now_us: u64) {
        let Sample { keyspace, is_write, origin, leader, took_us } = sample;
        let catalog = self.catalog.borrow();
        // Only the catalog's keyspaces become labels, so clients cannot add series.
        let Some(settings) = catalog.keyspaces.get(&**keyspace) else { return };
        let zone = |node| catalog.topology.node(node).map(|node| node.zone);
        // A request that has no say in placement names no site, and counts as from this node's.
        let is_visitor = zone(origin).or(zone(self.me)) != zone(leader.unwrap_or(self.me));
        let metric = if is_write { &self.metrics.commit } else { &self.metrics.read };
        match edgeward_node::edition::public_name(keyspace) {
            name if name.len() == keyspace.len() => {
                metric.observe_us(keyspace, is_visitor, took_us);
            }
            name => metric.observe_us(&name.into(), is_visitor, took_us),
        }
        if is_write {
            self.activity.note_write(settings.tolerance, is_visitor, took_us, now_us);
        }
    }

    fn surely_past_ms(&self) -> u64 {
        time_by(&self.agreed_offset_ms).or_else(|| time_by(&self.reached_offset_ms)).unwrap_or(0)
    }

    fn note_latest(&self) {
        self.note_time_may_have_come(self.surely_past_ms());
    }

    pub(crate) fn note_time_may_have_come(&self, unix_ms: u64) {
        self.latest_ms.fetch_max(unix_ms, Relaxed);
    }

    fn unix_ms(&self) -> u64 {
        // An ID from a clock that is behind the time reached would be forgotten at once.
        let guess = || self.wall_ms().max(time_by(&self.reached_offset_ms).unwrap_or(0));
        let known = time_by(&self.agreed_offset_ms).or_else(|| time_by(&self.vouched_offset_ms));
        known.unwrap_or_else(guess)
    }

    pub(crate) fn wall_ms(&self) -> u64 {
        let real = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        (real.as_millis() as u64).saturating_add_signed(self.clock_offset_ms.load(Relaxed))
    }
}

impl Submission {
    /// Answers requests that the node will not see.
    pub(crate) fn turn_away(self) {
        let refuse = |(tag, _)| (tag, Response::of(Err(Failure::NotServing)), Trace::default());
        // A client that has hung up needs no answer.
        let _ = self.sink.send(self.requests.into_iter().map(refuse).collect());
    }
}

fn time_by(offset_ms: &AtomicI64) -> Option<u64> {
    let offset_ms = Some(offset_ms.load(Relaxed)).filter(|it| *it != NOT_AGREED)?;
    Some((edgeward_link::now_us() / 1000).saturating_add_signed(offset_ms))
}

/// The bytes that a request carries.
pub(crate) fn payload(request: &Request) -> usize {
    let own = match &request.operation {
        Operation::Write { body, .. } => body.size(),
        Operation::Trade(trade) => {
            trade.parts.iter().map(|it| it.address.name().len() + it.body.size()).sum()
        }
        Operation::Feed(poll) => poll.receipt.size(),
        Operation::Changes { prefix, .. } => prefix.len(),
        Operation::Read(read) => read.key_bytes(),
        Operation::Recent(it) => it.read.key_bytes(),
        _ => 0,
    };
    request.address.name().len() + own
}
