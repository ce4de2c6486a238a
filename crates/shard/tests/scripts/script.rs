//! Gives a shard its input as a node would, and keeps what comes out.

use std::time::Duration;

use edgeward_cluster::{
    Cluster, MemoryBudget, Now, Past, PeerChange, Route, Settings, TICK, first_floor, ms,
};
use edgeward_paxos::{Ballot, Configuration, Era, Floor, Member, Moment};
use edgeward_schema::issued::Forgotten;
use edgeward_schema::{
    Address, Answer, Client, Delivery, Failure, Forward, Header, Health, Hint, Operation, Outcome,
    Pace, PeerMessage, Position, Reply, ReportPage, ReportQuestion, Request, Response, Ticket,
    TimeReply,
};
use edgeward_shard::{Replay, Shard};
use edgeward_storage::Lsn;
use edgeward_storage::simulated::Drive;
use edgeward_store::{Body, Finding, Found, Read, RequestId, Version, Write};
use edgeward_topology::{NodeId, Topology, TopologyFile};
use rand::SeedableRng;
use rand::rngs::SmallRng;

/// The last of one zone's seven nodes. The root is on nodes 0 to 2, and the directory on 3 to 5.
pub(crate) const ME: u16 = 6;
pub(crate) const RUN_ID: u32 = 77;
pub(crate) const TIMEOUT: Duration = ms(2000);

/// The partition that every test is about.
pub(crate) fn address() -> Address {
    Address::new("local".into(), "ada".into())
}

pub(crate) fn member(node: u16) -> Member {
    Member::founding(NodeId(node))
}

pub(crate) fn ballot(round: u32, candidate: u16) -> Ballot {
    Ballot { round, candidate: member(candidate), ..Ballot::origin(0) }
}

pub(crate) fn floor(nodes: [u16; 3]) -> Floor {
    first_floor(&address(), Configuration::new(vec![nodes.map(member).into()]))
}

/// Says that the first of `nodes` has led since `round`.
pub(crate) fn hint(round: u32, nodes: [u16; 3]) -> Hint {
    let (ballot, configuration) = (ballot(round, nodes[0]), floor(nodes).configuration);
    Hint { ballot, leader: Some(NodeId(nodes[0])), configuration, fresh: true }
}

pub(crate) fn read() -> Operation {
    Operation::Read(Read::Get { key: "gold".into() })
}

pub(crate) fn write() -> Operation {
    let body = Body::encode(&Write::DeletePartition).expect("it is within the limits");
    Operation::Write { id: RequestId::new(0, 1), body }
}

pub(crate) fn request(operation: Operation) -> Request {
    let timeout_ms = TIMEOUT.as_millis() as u32;
    Request { address: address(), origin: NodeId(ME), player: None, timeout_ms, operation }
}

/// The answer to a read of a key that is not there.
pub(crate) fn nothing() -> Result<Answer, Failure> {
    Ok(Answer::Found(Found { version: Version(0), finding: Finding::Item(None) }))
}

pub(crate) fn done(result: Result<Answer, Failure>) -> Outcome {
    Outcome::Done(Response::of(result))
}

pub(crate) fn reply(forward: &Forward, outcome: Outcome) -> Reply {
    Reply { run_id: RUN_ID, request_key: forward.request_key, outcome, timing: Default::default() }
}

pub(crate) struct Script {
    pub(crate) shard: Shard,
    /// It only supplies the view, in which all nodes are up. It is told nothing that the shard does.
    pub(crate) cluster: Cluster,
    sent: Vec<(u16, PeerMessage)>,
    /// Of the last frame that it sent.
    pub(crate) acknowledged: Delivery,
    /// That of its last question for a report, which is the one that its neighbours answer.
    pub(crate) era: Era,
    /// The number of the last frame that each peer has sent.
    numbers: [u64; ME as usize],
    now: Now,
}

impl Script {
    pub(crate) fn new() -> Self {
        let mut script = Self::unreported();
        (0..ME).for_each(|node| script.hear_report(node, Forgotten::default()));
        script.take_questions().into_iter().for_each(|it| script.hear_alive(it));
        script
    }

    /// A shard that has heard nothing of what its neighbours hold.
    pub(crate) fn unreported() -> Self {
        let mut script = Self::unjudged();
        script.become_current();
        script
    }

    pub(crate) fn become_current(&mut self) {
        self.cluster.marks_mut().vouch();
    }

    /// A shard that has heard from neither its neighbours nor its keepers.
    pub(crate) fn unjudged() -> Self {
        let mut script = Self::starting(starting_cluster(Now::default()), 0);
        script.run(ms(2000));
        script.begin_serving();
        script.sent.retain(|(_, it)| !matches!(it, PeerMessage::ReportWanted(..)));
        script
    }

    /// The shard of a node that does not serve yet.
    pub(crate) fn starting(cluster: Cluster, boot: u32) -> Self {
        let (now, me) = (Now::default(), cluster.view().me());
        let reader = Drive::new(0).open(1, me.node.0, 1).expect("it is empty").recovered.reader;
        let (replay, _) =
            Replay::new(me, &*reader, |_| Ok(()), SmallRng::seed_from_u64(0)).expect("it is empty");
        let shard = replay
            .finish(Position { boot, ..Position::default() }, 0, RUN_ID, cluster.view())
            .expect("so too");
        let mut script = Self {
            shard,
            cluster,
            sent: Vec::new(),
            numbers: Default::default(),
            acknowledged: Delivery::default(),
            era: Era::default(),
            now,
        };
        (0..me.node.0).for_each(|node| {
            script.shard.restart().on_run(NodeId(node), Some(header(node).run_id), now.instant);
        });
        script
    }

    pub(crate) fn begin_serving(&mut self) {
        self.cluster.advance_start(false);
        self.check_health();
        assert!(self.cluster.view().takes_requests());
    }

    /// A neighbour says that it has no record which concerns this node.
    pub(crate) fn hear_report(&mut self, from: u16, forgotten: Forgotten) {
        self.hear_report_with(&header(from), forgotten);
    }

    pub(crate) fn hear_report_with(&mut self, header: &Header, forgotten: Forgotten) {
        let (reports, groups, gaps) = Default::default();
        let page = ReportPage {
            sightings: Vec::new(),
            run_id: RUN_ID,
            start: 0,
            era: self.era,
            next: None,
            reports,
            groups,
            gaps,
            forgotten,
            ..ReportPage::default()
        };
        self.shard.restart().on_reports(header, page, self.cluster.view());
        self.turn();
    }

    /// Whom it asks now whether they are alive, and at which moment.
    pub(crate) fn take_questions(&mut self) -> Vec<(u16, Moment)> {
        self.shard.on_tick(Duration::ZERO, self.cluster.view());
        self.turn();
        let question = |(to, message)| match message {
            PeerMessage::AliveWanted(moment) => Some((to, moment)),
            _ => None,
        };
        self.sent().into_iter().filter_map(question).collect()
    }

    pub(crate) fn hear_alive(&mut self, (from, moment): (u16, Moment)) {
        self.shard.restart().on_alive(&header(from), (RUN_ID, moment), self.cluster.view());
        self.turn();
    }

    /// A shard that has been told that node 1 leads the partition, with nodes 2 and 3.
    pub(crate) fn with_hint() -> Self {
        let mut script = Self::new();
        script.hear(1, PeerMessage::Register(address().id(), Box::new(hint(1, [1, 2, 3])), None));
        script
    }

    /// Takes a client's request.
    pub(crate) fn ask(&mut self, ticket: u64, operation: Operation) {
        let requests = vec![(Ticket(ticket), request(operation))];
        self.shard.on_requests(Client::LOCAL, requests, self.cluster.view());
        self.turn();
    }

    pub(crate) fn hear(&mut self, from: u16, message: PeerMessage) {
        self.numbers[from as usize] += 1;
        self.hear_again(from, message);
    }

    /// Takes a frame with the same number as the last one from this peer.
    pub(crate) fn hear_again(&mut self, from: u16, message: PeerMessage) {
        let delivery = Delivery { number: self.numbers[from as usize], ..Delivery::default() };
        self.receive(from, delivery, vec![message]);
    }

    pub(crate) fn receive(&mut self, from: u16, delivery: Delivery, messages: Vec<PeerMessage>) {
        self.shard.on_frame(&header(from), &delivery, messages, self.cluster.view());
        self.turn();
    }

    /// The node that a request was forwarded to replies.
    pub(crate) fn reply(&mut self, (from, forward): &(u16, Forward), outcome: Outcome) {
        self.hear(*from, PeerMessage::Reply(Box::new(reply(forward, outcome))));
    }

    /// The node says that it is unwell, and so is down.
    pub(crate) fn lose(&mut self, node: u16) {
        let health = Health::Unwell;
        self.cluster.on_frame(&Header { sequence: 2, health, ..header(node) }, &[], Route::Direct);
        let change = PeerChange { node: NodeId(node), up: false };
        self.shard.on_peer_changed(change, self.cluster.view());
        self.turn();
    }

    pub(crate) fn check_health(&mut self) {
        assert!(self.cluster.check_health(Duration::ZERO));
        self.shard.on_health_changed(self.cluster.view());
        self.turn();
    }

    /// A peer says that the cluster has agreed on this time.
    pub(crate) fn agree_on_time(&mut self, unix_ms: u64) {
        self.cluster.on_tick();
        let reply = TimeReply {
            reached_ms: None,
            since_jump_ms: None,
            asked_at_us: self.now.instant.0,
            wall_ms: unix_ms,
            agreed_ms: Some(unix_ms),
        };
        self.cluster
            .on_message(&header(1), PeerMessage::TimeReply { run_id: RUN_ID, reply: reply.into() });
        assert!(self.cluster.view().is_time_agreed());
    }

    /// Syncs all that waits for the log.
    pub(crate) fn sync(&mut self) {
        let batch = self.shard.poll_batch(self.now.instant).expect("something was logged");
        self.turn();
        assert!(self.sent.is_empty(), "it did not wait for the sync: {:?}", self.sent);
        self.shard.on_synced(batch.last(), self.now.instant);
        self.turn();
    }

    pub(crate) fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / TICK.as_millis() {
            self.now.instant = self.now.instant + TICK;
            self.cluster.set_clock(self.now);
            self.shard.on_tick(Duration::ZERO, self.cluster.view());
            self.turn();
        }
    }

    /// The node gets no turn for this long.
    pub(crate) fn stand_still(&mut self, span: Duration) {
        self.now.instant = self.now.instant + span;
        self.cluster.set_clock(self.now);
        self.cluster.begin_turn(Default::default());
    }

    /// The answers that clients were given since the last call, with their tickets.
    pub(crate) fn answers(&mut self) -> Vec<(u64, Result<Answer, Failure>)> {
        let answers = std::iter::from_fn(|| self.shard.traffic_mut().poll_response());
        answers.map(|(ticket, response, _)| (ticket.0, response.result)).collect()
    }

    /// The messages that were sent since the last call, with their receivers.
    pub(crate) fn sent(&mut self) -> Vec<(u16, PeerMessage)> {
        std::mem::take(&mut self.sent)
    }

    /// The one message that was sent since the last call, which must be a forward.
    #[track_caller]
    pub(crate) fn forwarded(&mut self) -> (u16, Forward) {
        match &self.sent()[..] {
            [(to, PeerMessage::Forward(forward))] => (*to, Forward::clone(forward)),
            sent => panic!("expected one forward, but it sent {sent:?}"),
        }
    }

    /// The same for a reply.
    #[track_caller]
    pub(crate) fn replied(&mut self) -> Outcome {
        match &self.sent()[..] {
            [(_, PeerMessage::Reply(reply))] => reply.outcome.clone(),
            sent => panic!("expected one reply, but it sent {sent:?}"),
        }
    }

    pub(crate) fn turn(&mut self) {
        let (shard, view) = (&mut self.shard, self.cluster.view());
        // Each step of background work takes a tenth of a millisecond.
        let mut time = view.now();
        let mut stopwatch = || {
            time.0 += 100;
            time
        };
        shard.run_background(TICK, &mut stopwatch, view);
        while shard.flush(view) {}
        shard.traffic_mut().seal_frames(header(view.me().node.0), view);
        while let Some((to, _, frame)) = shard.traffic_mut().poll_frame() {
            self.acknowledged = frame.delivery;
            for message in &frame.messages {
                if let PeerMessage::ReportWanted(ReportQuestion { start: 0, era, .. }) = message {
                    self.era = *era;
                }
            }
            let told =
                frame.messages.into_iter().filter(|it| !matches!(it, PeerMessage::Runs { .. }));
            self.sent.extend(told.map(|message| (to.0, message)));
        }
        while shard.traffic_mut().poll_for_cluster().is_some() {}
        shard.check_invariants();
    }
}

/// It has heard every peer and has synced its boot, but still waits for the agreed time.
pub(crate) fn starting_cluster(now: Now) -> Cluster {
    // Requests are then refused once 32 MiB wait for the log.
    starting_cluster_within(MemoryBudget::new(2 << 30), now)
}

pub(crate) fn starting_cluster_within(memory: MemoryBudget, now: Now) -> Cluster {
    starting_cluster_as(ME, memory, now)
}

/// One zone, of the nodes up to `last`.
pub(crate) fn topology(last: u16) -> Topology {
    let file = TopologyFile::grid([1, usize::from(last) + 1, 1], |_, _| 0, |_| Default::default());
    Topology::new(TopologyFile { directory_partitions: 1, ..file }).expect("a grid is valid")
}

/// The same for `me`, which is the last node that it knows of.
pub(crate) fn starting_cluster_as(me: u16, memory: MemoryBudget, now: Now) -> Cluster {
    let settings = Settings { memory, ..Settings::new(NodeId(me)) };
    let disk = (Past::default(), Lsn(0));
    let mut cluster = Cluster::new(settings, member(me), topology(me), disk, RUN_ID, now);
    for node in 0..me {
        cluster.monitor(NodeId(node), Pace::Fast);
        cluster.on_frame(&header(node), &[], Route::Direct);
    }
    cluster.advance_start(false);
    cluster.on_synced(Position { boot: 1, synced: Lsn(1) });
    cluster
}

pub(crate) fn header(from: u16) -> Header {
    Header { from: member(from), run_id: 1, sequence: 1, ..Header::default() }
}
