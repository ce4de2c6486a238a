//! One node's process. Like `server/driver`, its one thread works in turns, and a turn's output
//! leaves only when the thread has paid for the whole turn.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use edgeward_client::api::ReplyBatch;
use edgeward_flow::{Fullness, Lateness};
use edgeward_node::{self as node, Client, Frame, Node, Now, Settings, Ticket};
use edgeward_topology::{NodeId, SiteId, Topology};

use super::hardware::{CALL, Hardware, MESSAGE, PACKET, REPLY, TURN};
use super::stream::Stream;
use super::{Event, round_trip_ms};
use crate::agenda::{Agenda, MS, Micros, SECOND};
use crate::crew::{Shuffler, Waves};
use crate::engine::{Engine, true_time};
use crate::machine::Input;
use crate::network::NEAR;
use crate::stopwatch::{USUAL_STEP, stopwatch};

/// A turn begins at least this long after the one before began, as on a busy node that naps.
const NAP: Micros = MS;
/// The server reads its thread's CPU time this often.
const STRETCH: Micros = 50 * MS;
/// The server's own bounds on what one turn reads from its peers, and from each stream.
const MESSAGES_PER_TURN: usize = 8192;
const CALLS_PER_TURN: usize = 256;
/// A frame is lost if this much from its sender is still unread.
const LINK_BYTES: usize = 4 << 20;

pub(super) struct Server {
    me: NodeId,
    /// How long a frame takes to each node.
    distances: Vec<Micros>,
    node: Node,
    engine: Engine,
    hardware: Hardware,
    inbox: Inbox,
    streams: BTreeMap<SiteId, Stream>,
    last_ticket: Ticket,
    lateness: Lateness,
    fullness: (Fullness, Period),
    /// The earliest time for the next turn, and the time for which it is on the agenda.
    free_at: Micros,
    wake_at: Micros,
    report: Report,
    /// When the node was last told for how long its thread had run, and the work since.
    stretch: (Micros, Micros),
    counts: Counts,
}

/// What a node has done since it started.
#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    /// The calls that it has read, and the requests that it has forwarded.
    pub(super) attempts: u64,
    pub(super) elections: u64,
    /// How often it has found a peer to be down.
    pub(super) silences: u64,
    /// The longest time by which an answer has left after its call's timeout.
    pub(super) latest_answer: Micros,
}

/// What the driver measures, or learns from the node's status, once a second.
#[derive(Default)]
struct Report {
    period: Period,
    is_slow: bool,
    write_backlog_bytes: usize,
}

/// The thread's work since some time.
#[derive(Default)]
struct Period {
    at: Micros,
    turns: u64,
    work: Micros,
}

impl Period {
    fn on_turn(&mut self, work: Micros) {
        (self.turns, self.work) = (self.turns + 1, self.work + work);
    }

    /// Ends it if it has this length. As the server reckons it, an input has then waited for the chance of finding
    /// the thread at work, times a turn.
    fn take_busy(&mut self, length: Micros, now: Micros) -> Option<Duration> {
        let next = Self { at: now, ..Self::default() };
        let Self { at, turns, work } =
            (now >= self.at + length).then(|| std::mem::replace(self, next))?;
        Some(Duration::from_micros(work * work / (turns.max(1) * (now - at))))
    }
}

/// The frames, and the results from the disk, that the thread has yet to read.
#[derive(Default)]
struct Inbox {
    inputs: VecDeque<Input>,
    bytes_by_peer: BTreeMap<NodeId, usize>,
}

impl Server {
    pub(super) fn start(
        settings: Settings,
        topology: &Topology,
        hardware: Hardware,
        seed: u64,
    ) -> Self {
        let (me, engine) = (settings.me, Engine::default());
        let zone = |node| topology.node(node).expect("it is listed").zone.0 as usize;
        let distance = |to| NEAR + u64::from(round_trip_ms(zone(me), zone(to))) * MS / 2;
        Self {
            me,
            distances: topology.nodes().map(|node| distance(node.id)).collect(),
            node: engine.start_node(settings, topology, seed),
            engine,
            hardware,
            inbox: Inbox::default(),
            streams: BTreeMap::new(),
            last_ticket: Ticket(0),
            lateness: Lateness::default(),
            fullness: Default::default(),
            free_at: 0,
            wake_at: Micros::MAX,
            report: Report::default(),
            stretch: (0, 0),
            counts: Counts::default(),
        }
    }

    #[cfg(feature = "mistakes")]
    pub(super) fn plant(&mut self, mistake: edgeward_paxos::Mistake) {
        self.node.plant(mistake);
    }

    pub(super) fn make_waves(&mut self, waves: Waves) {
        self.node.set_crew(Some(Arc::new(Shuffler::new(waves))));
    }

    pub(super) fn counts(&self) -> Counts {
        let attempts = self.counts.attempts + self.node.status().totals.forwards;
        Counts { attempts, ..self.counts }
    }

    /// What waits in its sockets, for an answer, or for its disk.
    pub(super) fn bytes_held(&self) -> usize {
        let streams = self.streams.values().map(Stream::bytes_held);
        let peers = self.inbox.bytes_by_peer.values().copied();
        streams.chain(peers).sum::<usize>() + self.report.write_backlog_bytes
    }

    pub(super) fn stream(&mut self, site: SiteId) -> Option<&mut Stream> {
        self.streams.get_mut(&site)
    }

    /// Opens or closes the stream of a site's client. The calls of the one before go unanswered.
    pub(super) fn set_stream(&mut self, site: SiteId, stream: Option<Stream>) {
        self.streams.remove(&site);
        self.streams.extend(stream.map(|stream| (site, stream)));
    }

    pub(super) fn receive(&mut self, input: Input, agenda: &mut Agenda<Event>) {
        self.inbox.push(input);
        self.wake_by(agenda.now(), agenda);
    }

    /// Plans a turn for `at`, or for as soon afterwards as the thread is free.
    pub(super) fn wake_by(&mut self, at: Micros, agenda: &mut Agenda<Event>) {
        let at = at.max(self.free_at).max(agenda.now());
        if at < self.wake_at {
            self.wake_at = at;
            agenda.after(at - agenda.now(), Event::Wake(self.me));
        }
    }

    /// Takes a turn, if one is planned for now.
    pub(super) fn wake(&mut self, agenda: &mut Agenda<Event>) {
        let (start, now) = (agenda.now(), true_time(agenda.now()));
        if start != self.wake_at {
            return;
        }
        self.lateness.on_turn(self.node.next_deadline().0, start);
        let (slowness, step) = (self.hardware.slowness(), self.hardware.slowness() * USUAL_STEP);
        let mut work =
            TURN + slowness * (self.inbox.give(&mut self.node, now) + self.read_calls(now));
        let mut stopwatch = stopwatch(now, step);
        self.node.flush(now, &mut stopwatch);
        // The node reads the stopwatch once before its background work, and once after each step.
        work += (stopwatch().0 - start).saturating_sub(step);
        self.follow_status(start);

        let mut output = Vec::new();
        work += slowness * (self.take_frames(&mut output) + self.take_replies(&mut output, start));
        let end = self.hardware.run(start, work);
        for due in self.streams.values_mut().filter_map(Stream::take_earliest_due) {
            self.counts.latest_answer = self.counts.latest_answer.max(end.saturating_sub(due));
        }
        for event in output {
            let distance =
                if let Event::Arrive(to, _) = event { self.distances[to.index()] } else { NEAR };
            agenda.after(end + distance - start, event);
        }
        self.start_disk_work(end, agenda);
        self.report_stretch(work, end);

        self.report.period.on_turn(work);
        self.fullness.1.on_turn(work);
        (self.free_at, self.wake_at) = (end.max(start + NAP), Micros::MAX);
        let unread = self.streams.values().filter_map(Stream::readable_at);
        let unread = unread.chain((!self.inbox.inputs.is_empty()).then_some(start));
        self.wake_by(unread.fold(self.node.next_deadline().0, Micros::min), agenda);
    }

    /// Returns the CPU time that it took, as do the two methods that take output.
    fn read_calls(&mut self, now: Now) -> Micros {
        let mut work = 0;
        for (site, stream) in &mut self.streams {
            let mut calls = 0;
            while calls < CALLS_PER_TURN
                && let Some(mut requests) = stream.read(&mut self.last_ticket, now.instant.0)
            {
                calls += requests.len();
                work += PACKET + CALL * requests.len() as u64;
                for (_, request) in &mut requests {
                    request.timeout_ms = self.lateness.time_left_ms(request.timeout_ms);
                }
                self.node.handle_requests(now, Client(site.0.into()), requests);
            }
            self.counts.attempts += calls as u64;
        }
        work
    }

    fn follow_status(&mut self, now: Micros) {
        while let Some(event) = self.node.poll_event() {
            match event {
                node::Event::Elected { .. } => self.counts.elections += 1,
                node::Event::PeerChanged { up: false, .. } => self.counts.silences += 1,
                node::Event::Slow { node, is_slow } if node == self.me => {
                    self.report.is_slow = is_slow;
                }
                _ => {}
            }
        }
        if let Some(busy) = self.report.period.take_busy(SECOND, now) {
            self.node.handle_thread_use(node::ThreadUse::Busy(busy));
            self.report.write_backlog_bytes =
                self.node.status().stats.memory.write_backlog_bytes as usize;
        }
        if let Some(busy) = self.fullness.1.take_busy(Fullness::PERIOD_US, now) {
            self.fullness.0.on_period(busy);
        }
    }

    fn report_stretch(&mut self, work: Micros, now: Micros) {
        self.stretch.1 += work;
        if now >= self.stretch.0 + STRETCH {
            let (start, work) = std::mem::replace(&mut self.stretch, (now, 0));
            let [running, elapsed] = [work, now - start].map(Duration::from_micros);
            self.node.handle_thread_use(node::ThreadUse::Ran { running, elapsed });
        }
    }

    fn take_frames(&mut self, output: &mut Vec<Event>) -> Micros {
        let mut work = 0;
        while let Some((to, _, frame)) = self.node.poll_frame() {
            work += cpu_time_of(&frame);
            output.push(Event::Arrive(to, Input::Frame(frame)));
        }
        work
    }

    fn take_replies(&mut self, output: &mut Vec<Event>, now: Micros) -> Micros {
        while let Some((ticket, response, _)) = self.node.poll_response() {
            self.streams.values_mut().for_each(|stream| stream.answer(ticket, &response));
        }
        let (avoid, slow, mut work) = (!self.node.takes_requests(), self.report.is_slow, 0);
        for (site, stream) in &mut self.streams {
            if let Some(batch) =
                stream.take_batch(self.node.window(), (self.fullness.0, self.lateness), now)
            {
                work += PACKET + REPLY * batch.replies.len() as u64;
                let batch = ReplyBatch { avoid, slow, ..batch };
                output.push(Event::Replies(*site, stream.link(), batch));
            }
        }
        work
    }

    fn start_disk_work(&mut self, at: Micros, agenda: &mut Agenda<Event>) {
        let mut start = |bytes, result| {
            let end = self.hardware.use_disk(at, bytes);
            agenda.after(end - agenda.now(), Event::Arrive(self.me, result));
        };
        if let Some(batch) = self.node.poll_batch() {
            start(batch.size(), Input::Synced(batch.last()));
        }
        if let Some(save) = self.node.poll_save() {
            let values = save.changes.iter().filter_map(|(_, _, value)| value.as_ref());
            start(values.map(|value| value.len()).sum(), Input::Saved(save.id));
            self.engine.save(save);
        }
        while let Some(read) = self.node.poll_page_read() {
            start(0, Input::PageReadResult(read.run(&self.engine)));
        }
    }
}

impl Inbox {
    fn push(&mut self, input: Input) {
        if let Input::Frame(frame) = &input {
            let unread = self.bytes_by_peer.entry(frame.from()).or_default();
            if *unread >= LINK_BYTES {
                return;
            }
            *unread += bytes_of(frame);
        }
        self.inputs.push_back(input);
    }

    /// Gives the node one turn's input, and returns the CPU time that it took.
    fn give(&mut self, node: &mut Node, now: Now) -> Micros {
        let (mut messages, mut work) = (0, 0);
        while messages < MESSAGES_PER_TURN
            && let Some(input) = self.inputs.pop_front()
        {
            if let Input::Frame(frame) = &input {
                *self.bytes_by_peer.entry(frame.from()).or_default() -= bytes_of(frame);
                messages += 1 + frame.count();
                work += cpu_time_of(frame);
            }
            input.give(node, now);
        }
        work
    }
}

fn cpu_time_of(frame: &Frame) -> Micros {
    PACKET + MESSAGE * frame.count() as u64
}

fn bytes_of(frame: &Frame) -> usize {
    size_of::<Frame>() + frame.messages.iter().map(|message| message.size()).sum::<usize>()
}
