//! Gives node 0's cluster its input as a node would, and keeps what comes out.

use std::time::Duration;

use edgeward_cluster::{
    Cluster, Liveness, Now, Output, Past, Phase, Relay, Route, Settings, TICK, ms,
};
use edgeward_paxos::{Member, Reach};
use edgeward_schema::{Header, LinkReport, LogRecord, Pace, PeerMessage, Position};
use edgeward_storage::Lsn;
use edgeward_topology::{NodeId, Topology, TopologyFile};

pub(crate) const RUN_ID: u32 = 77;
/// What node 0's disk holds when it starts.
pub(crate) const FOUND: Position = position(3, 100);
/// The other nodes of its zone. Nodes 3 to 11 are in another.
pub(crate) const NEIGHBOURS: &[u16] = &[1, 2];
/// Longer than anything that a starting node waits for before it goes on alone.
pub(crate) const A_WHILE: Duration = ms(2000);

pub(crate) const fn position(boot: u32, synced: u64) -> Position {
    Position { boot, synced: Lsn(synced) }
}

pub(crate) fn member(node: u16) -> Member {
    Member::founding(NodeId(node))
}

pub(crate) fn topology() -> Topology {
    let mut file = TopologyFile::grid([2, 6, 1], |_, _| 40, |_| Default::default());
    let sites = file.zones[0].sites.split_off(3);
    file.zones[1].sites.splice(..0, sites);
    Topology::new(file).expect("a grid is valid")
}

/// How node 0 starts.
#[derive(Default)]
pub(crate) struct Start {
    /// What its log holds after the record of its last boot.
    pub(crate) log: Vec<LogRecord>,
}

pub(crate) struct Script {
    pub(crate) cluster: Cluster,
    /// The header of each node's next frame, but for its sequence number, which is counted up.
    pub(crate) headers: Vec<Header>,
    /// How each node's frames come.
    pub(crate) routes: [Route; 12],
    pub(crate) sent: Vec<(u16, PeerMessage)>,
    pub(crate) heartbeats: Vec<u16>,
    pub(crate) probes: Vec<(u16, Option<Relay>)>,
    pub(crate) logged: Vec<LogRecord>,
    /// Each peer that was reported as changed, and whether as up.
    pub(crate) changes: Vec<(u16, bool)>,
    pub(crate) superseded_by: Option<NodeId>,
    now: Now,
}

impl Script {
    pub(crate) fn start(start: Start) -> Self {
        Self::start_in(topology(), start)
    }

    pub(crate) fn start_in(topology: Topology, Start { log }: Start) -> Self {
        let (mut past, now) = (Past::default(), Now::default());
        past.replay(LogRecord::Boot(FOUND.boot));
        log.into_iter().for_each(|record| _ = past.replay(record));
        let settings = Settings::new(NodeId(0));
        let disk = (past, FOUND.synced);
        let mut cluster = Cluster::new(settings, member(0), topology, disk, RUN_ID, now);
        cluster.start(std::iter::empty());
        let header = |node| Header {
            from: member(node),
            run_id: 1,
            position: position(1, 10),
            link: LinkReport { wants: Pace::Fast, ..LinkReport::default() },
            ..Header::default()
        };
        let (sent, heartbeats, probes, logged, changes) = Default::default();
        let (headers, routes) = ((0..12).map(header).collect(), [Route::Direct; 12]);
        let mut script = Self {
            cluster,
            headers,
            routes,
            sent,
            heartbeats,
            probes,
            logged,
            changes,
            superseded_by: None,
            now,
        };
        script.turn();
        script
    }

    /// A node that has passed its check, and has just heard both of its neighbours.
    pub(crate) fn serving() -> Self {
        let mut script = Self::start(Start::default());
        script.pass_check();
        script.run(A_WHILE * 2, NEIGHBOURS);
        assert_eq!(script.phase(), Phase::Serving);
        (script.sent, script.heartbeats, script.probes, script.changes) = Default::default();
        script
    }

    pub(crate) fn pass_check(&mut self) {
        NEIGHBOURS.iter().for_each(|node| self.hear_watermark(*node, FOUND));
        self.sync_boot();
    }

    pub(crate) fn sync_boot(&mut self) {
        assert!(self.has_logged_boot());
        self.cluster.on_synced(position(FOUND.boot + 1, FOUND.synced.0 + 1));
        self.turn();
    }

    /// `node` says how far it saw this node's disk.
    pub(crate) fn hear_watermark(&mut self, node: u16, position: Position) {
        self.hear(node, [PeerMessage::Watermark { run_id: RUN_ID, position }]);
    }

    /// Takes `node`'s next frame.
    pub(crate) fn hear<const N: usize>(&mut self, node: u16, told: [PeerMessage; N]) -> bool {
        self.headers[usize::from(node)].sequence += 1;
        self.receive(self.headers[usize::from(node)], told)
    }

    /// Takes a frame in which `node` answers one that was sent `took` ago.
    pub(crate) fn answer(&mut self, node: u16, took: Duration) {
        let asked_at_us = self.now.instant.0 - took.as_micros() as u64;
        self.headers[usize::from(node)].link.echo_us = Some(asked_at_us);
        self.hear(node, []);
        self.headers[usize::from(node)].link.echo_us = None;
    }

    pub(crate) fn receive<const N: usize>(
        &mut self,
        header: Header,
        messages: [PeerMessage; N],
    ) -> bool {
        let may_read =
            self.cluster.on_frame(&header, &messages, self.routes[header.from.node.index() % 12]);
        if may_read {
            messages.into_iter().for_each(|message| self.cluster.on_message(&header, message));
        }
        self.turn();
        may_read
    }

    /// Lets time pass. In each tick, the `speaking` nodes send a frame.
    pub(crate) fn run(&mut self, span: Duration, speaking: &[u16]) {
        for _ in 0..span.as_millis() / TICK.as_millis() {
            self.stand_still(TICK);
            speaking.iter().for_each(|node| _ = self.hear(*node, []));
            self.turn();
        }
    }

    /// Lets time pass with no turn, as when the process is paused.
    pub(crate) fn stand_still(&mut self, span: Duration) {
        let unix_ms = self.now.unix_ms + span.as_millis() as u64;
        self.now = Now { instant: self.now.instant + span, unix_ms };
        self.cluster.set_clock(self.now);
    }

    pub(crate) fn turn(&mut self) {
        let cluster = &mut self.cluster;
        cluster.advance_start(false);
        cluster.begin_turn(Default::default());
        cluster.take_new_catalog();
        cluster.check_health(Duration::ZERO);
        cluster.on_tick();
        self.changes.extend(cluster.take_peer_changes().iter().map(|it| (it.node.0, it.up)));
        while let Some(output) = cluster.poll_output() {
            match output {
                Output::Send(to, _, message) => self.sent.push((to.0, message)),
                Output::Heartbeat(to) => {
                    self.heartbeats.push(to.0);
                    cluster.on_sent(to, false);
                }
                Output::Log(record) => self.logged.push(record),
                Output::Probe(to, relay) => self.probes.push((to.0, relay)),
                Output::AskStranger(to) => self.sent.push((to.0, PeerMessage::CatalogWanted)),
                Output::TellRemoved(_) | Output::Event(_) | Output::Distrust(_) => {}
                Output::Restarted(_) | Output::Run(..) | Output::Vouched(..) => {}
                Output::Superseded(by) => self.superseded_by = Some(by),
            }
        }
        cluster.check_invariants();
    }

    pub(crate) fn phase(&self) -> Phase {
        self.cluster.view().phase().clone()
    }

    pub(crate) fn reach(&self, node: u16) -> Reach {
        self.cluster.view().reach(member(node))
    }

    pub(crate) fn liveness(&self, node: u16) -> Liveness {
        self.cluster.view().peers().liveness(NodeId(node)).0
    }

    pub(crate) fn has_logged_boot(&self) -> bool {
        self.logged.iter().any(|it| matches!(it, LogRecord::Boot(boot) if *boot == FOUND.boot + 1))
    }

    /// The nodes that were sent a message which passes `test`, in order.
    pub(crate) fn sent_to(&self, test: impl Fn(&PeerMessage) -> bool) -> Vec<u16> {
        self.sent.iter().filter(|(_, message)| test(message)).map(|(to, _)| *to).collect()
    }
}
