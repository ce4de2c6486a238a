//! One partition with all that its `Env` needs. Nothing happens to it unless the test says so.

use std::cell::Cell;
use std::time::Duration;

use edgeward_cluster::{
    Cluster, Instant, Now, Past, Phase, Quota, Route, Settings, ThreadUse, first_floor, ms,
};
use edgeward_partition::{Effect, Effects, Env, Input, Partition, RequestKey, ShardView};
use edgeward_paxos::{Ballot, Configuration, Member, Message, Outbox, Replica};
use edgeward_schema::{
    Address, Answer, Catalog, Failure, Header, Health, Lane, Level, Load, Operation, Pace,
    PeerMessage, Position, Request,
};
use edgeward_storage::Lsn;
use edgeward_topology::{NodeId, Topology, TopologyFile};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use slotmap::SlotMap;

use crate::disk::ScriptedDisk;

pub(crate) const EPOCH_MS: u64 = 1_800_000_000_000;

pub(crate) fn member(node: usize) -> Member {
    Member::founding(NodeId(node as u16))
}

fn address() -> Address {
    Address::new("local".into(), "p".into())
}

pub(crate) struct Host {
    pub(crate) partition: Partition,
    pub(crate) disk: ScriptedDisk,
    /// All that it has put out and the test has not taken. Paxos's messages appear as sends.
    pub(crate) effects: Vec<Effect>,
    cluster: Cluster,
    requests: Requests,
    outbox: Outbox,
    rng: SmallRng,
}

impl Host {
    pub(crate) fn set_level(&mut self, number: u32) {
        let old = Catalog::clone(self.cluster.view().catalog());
        let (version, level) = (old.version + 1, Level::new(number).expect("it is a level"));
        self.cluster.adopt_catalog(Catalog { version, level, ..old });
    }

    pub(crate) fn change_catalog(&mut self, change: impl FnOnce(&mut Catalog)) {
        let mut catalog = Catalog::clone(self.cluster.view().catalog());
        change(&mut catalog);
        catalog.version += 1;
        self.cluster.adopt_catalog(catalog);
    }

    pub(crate) fn put_repairs_first(&mut self) {
        self.cluster.header(Load { puts_repairs_first: true, ..Load::default() });
    }

    pub(crate) fn hear_of_newer_catalog(&mut self) {
        let header = serving(member(3)).header(Load::default());
        let catalog_version = self.cluster.view().catalog().version + 1;
        self.cluster.on_frame(
            &Header { sequence: 1, catalog_version, ..header },
            &[],
            Route::Direct,
        );
    }

    /// One of the three members of a new partition. It has heard from no peer, so all count as up.
    pub(crate) fn new(node: usize) -> Self {
        let (me, members) = (member(node), (0..3).map(member).collect());
        let mut outbox = Outbox::new(me);
        let floor = first_floor(&address(), Configuration::new(vec![members]));
        let mut host = Self {
            partition: Partition::new(Replica::new(address().id(), floor, &mut outbox)),
            disk: ScriptedDisk::default(),
            effects: Vec::new(),
            cluster: serving(me),
            requests: Requests::default(),
            outbox,
            rng: SmallRng::seed_from_u64(node as u64),
        };
        host.call(Partition::start);
        host
    }

    /// Makes one call. Its records are synced at once, and its own votes are given back to it.
    pub(crate) fn call<T>(&mut self, call: impl FnOnce(&mut Partition, &mut Env) -> T) -> T {
        let Self { partition, disk, cluster, requests, outbox, rng, .. } = self;
        let (id, view, mut effects) = (address().id(), cluster.view(), Effects::default());
        let mut env = Env::new(id, view, requests, disk, outbox, &mut effects, rng);
        let result = call(partition, &mut env);
        assert_eq!(env.take_damage(), None);
        partition.check_invariants();
        let me = view.me();
        self.effects.extend(effects.drain());
        self.outbox.handle_synced(self.outbox.polled());
        while let Some(sent) = self.outbox.poll_send() {
            match sent.message {
                vote if sent.to == me => self.handle(Input::Message(me, vote)),
                Message::Snapshot(head) => self.handle(Input::SnapshotReleased(sent.to, head)),
                message => {
                    let message = PeerMessage::Paxos(id, message);
                    self.effects.push(Effect::Send(sent.to.node, Lane::Commit, message));
                }
            }
        }
        result
    }

    pub(crate) fn handle(&mut self, input: Input) {
        self.call(|partition, env| partition.handle(input, env));
    }

    pub(crate) fn receive(&mut self, from: usize, message: PeerMessage) {
        let from = member(from);
        match message {
            PeerMessage::Paxos(_, message) => self.handle(Input::Message(from, message)),
            PeerMessage::Failover(_, pre_vote) => self.handle(Input::PreVote(from, *pre_vote)),
            PeerMessage::SnapshotStep(_, step) => self.handle(Input::Snapshot(from, *step)),
            _ => {}
        }
    }

    /// Enters a request in the table, and gives it to nobody.
    pub(crate) fn admit(&mut self, operation: Operation) -> RequestKey {
        let origin = self.cluster.view().me().node;
        self.requests.0.insert(Request {
            address: address(),
            origin,
            player: None,
            timeout_ms: 5000,
            operation,
        })
    }

    pub(crate) fn request(&mut self, operation: Operation) -> RequestKey {
        let key = self.admit(operation);
        self.handle(Input::Request(key));
        self.handle(Input::Flush);
        key
    }

    /// Takes a request out of the table, as when its time is up.
    pub(crate) fn time_out(&mut self, key: RequestKey) {
        self.requests.0.remove(key);
    }

    /// How often the partition has asked whether a parked request still waits.
    pub(crate) fn looks_at_parked(&self) -> usize {
        self.requests.2.get()
    }

    pub(crate) fn answer(&self, key: RequestKey) -> Option<&Result<Answer, Failure>> {
        self.effects.iter().find_map(|effect| match effect {
            Effect::Answer(answered, result) if *answered == key => Some(result),
            _ => None,
        })
    }

    /// Takes the messages that it has sent and that `is_wanted` picks, each with its receiver.
    pub(crate) fn take_sent(
        &mut self,
        is_wanted: impl Fn(usize, &PeerMessage) -> bool,
    ) -> Vec<(usize, PeerMessage)> {
        let is_taken = |effect: &mut Effect| match effect {
            Effect::Send(to, _, message) => is_wanted(to.index(), message),
            _ => false,
        };
        let open = |effect| match effect {
            Effect::Send(to, _, message) => (to.index(), message),
            other => unreachable!("{other:?} was not picked"),
        };
        self.effects.extract_if(.., is_taken).map(open).collect()
    }

    /// Finishes one round of reads, and returns whether there were any.
    pub(crate) fn finish_reads(&mut self) -> bool {
        let has_reads = self.disk.finish_reads();
        if has_reads {
            self.handle(Input::PagesRead);
            self.disk.rest();
        }
        has_reads
    }

    pub(crate) fn finish_all_reads(&mut self) {
        while self.finish_reads() {}
    }

    pub(crate) fn now(&self) -> Instant {
        self.cluster.view().now()
    }

    /// Lets time pass, and fires the timer.
    pub(crate) fn wait(&mut self, milliseconds: u64) {
        self.cluster.set_clock(clock(self.cluster.view().now() + ms(milliseconds)));
        self.handle(Input::Timer);
    }

    /// Its node is stopping, so a partition that it leads is misplaced.
    pub(crate) fn begin_to_leave(&mut self) {
        self.cluster.leave();
    }

    /// Its node is saturated, and has just heard that the other members have nothing to do.
    pub(crate) fn saturate(&mut self) {
        for node in 1..3 {
            let header = serving(member(node)).header(Load::default());
            let header = Header { sequence: 1, health: Health::Well, ..header };
            self.cluster.monitor(header.from.node, Pace::Fast);
            self.cluster.on_frame(&header, &[], Route::Direct);
        }
        self.cluster.header(Load { partitions: 1, ..Load::default() });
        (0..10).for_each(|_| self.cluster.on_thread_use(ThreadUse::Busy(ms(100))));
        self.requests.1 = Quota::new(1e6, self.cluster.view());
    }

    /// It takes `node` to be down from now on.
    pub(crate) fn lose(&mut self, node: usize) {
        let header = serving(member(node)).header(Load::default());
        self.cluster.monitor(header.from.node, Pace::Fast);
        let header = Header { sequence: 1, health: Health::Unwell, ..header };
        self.cluster.on_frame(&header, &[], Route::Direct);
    }

    /// Whether `status` would count it as leaderless, or short of replicas.
    pub(crate) fn is_overdue(&self) -> bool {
        self.partition.survey().shortfall(self.cluster.view()).is_some_and(|it| it.is_overdue)
    }

    /// It has heard that every disk takes seconds to sync.
    pub(crate) fn hear_of_slow_disks(&mut self) {
        let load = Load { disk_wait_ms: 3000, ..Load::default() };
        self.wait(1000);
        for node in 1..3 {
            let header = serving(member(node)).header(load);
            let header = Header { sequence: 1, health: Health::Well, ..header };
            self.cluster.monitor(header.from.node, Pace::Fast);
            self.cluster.on_frame(&header, &[], Route::Direct);
        }
        self.cluster.header(load);
        self.cluster.review_slow_disks(false);
    }

    /// Saves the state, and drops it and the applied slots from memory.
    pub(crate) fn evict(&mut self) {
        self.call(Partition::evict);
        assert_eq!(self.partition.cached_bytes(), 0, "it could not be evicted");
    }
}

fn clock(instant: Instant) -> Now {
    Now { instant, unix_ms: EPOCH_MS + instant.0 / 1000 }
}

/// The view of a node that has started on a new disk, in a zone of three.
fn serving(me: Member) -> Cluster {
    let addresses = |id: NodeId| (format!("n{}:1", id.0), format!("n{}:2", id.0));
    let topology =
        Topology::new(TopologyFile::grid([1, 4, 1], |_, _| 1, addresses)).expect("a grid is valid");
    let mut settings = Settings::new(me.node);
    settings.placement.follow = false;
    let past = (Past::default(), Lsn(0));
    let mut cluster = Cluster::new(settings, me, topology, past, 1, clock(Instant(0)));
    cluster.set_clock(clock(Instant(0) + ms(10_000)));
    cluster.advance_start(false);
    cluster.on_synced(Position { boot: 1, synced: Lsn(1) });
    cluster.advance_start(false);
    assert_eq!(*cluster.view().phase(), Phase::Serving);
    cluster
}

/// A shard that has nothing but these requests. It counts the looks at those that are parked.
#[derive(Default)]
struct Requests(SlotMap<RequestKey, Request>, Quota, Cell<usize>);

impl ShardView for Requests {
    fn request(&self, key: RequestKey) -> Option<&Request> {
        self.0.get(key)
    }

    fn arrived_at(&self, _: RequestKey) -> Option<Instant> {
        Some(Instant(0))
    }

    fn deadline(&self, _: RequestKey) -> Option<Instant> {
        Some(Instant(0) + ms(3_600_000))
    }

    fn ballot_heard_of(&self, key: RequestKey) -> Option<Ballot> {
        self.2.update(|looks| looks + 1);
        self.0.contains_key(key).then(Ballot::default)
    }

    fn is_untried(&self, _: RequestKey) -> bool {
        false
    }

    fn quota(&self) -> &Quota {
        &self.1
    }

    fn endangered(&self) -> u32 {
        0
    }

    fn has_room_to_load(&self) -> bool {
        true
    }

    fn is_cache_crowded(&self) -> bool {
        false
    }

    fn has_room_to_reload(&self) -> bool {
        true
    }

    fn may_begin_large_election(&self) -> bool {
        true
    }

    fn free_result_bytes(&self) -> usize {
        usize::MAX
    }

    fn is_out_of_answer_time(&self, more: Duration) -> bool {
        more > Duration::from_millis(50)
    }
}
