//! One machine: its drive, and the process that drives a real node as a server would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use edgeward_node::{
    Client, Descriptor, Frame, Incarnation, Instant, Member, Node, Now, PageRead, PageReadResult,
    Phase, Request, Room, Ruling, SATURATED_US, Settings, Standstill, ThreadUse, Ticket, Trace,
    has_settled, must_start_again,
};
use edgeward_paxos::{PartitionId, Record};
use edgeward_storage::simulated::Drive;
use edgeward_storage::{Batch, Disk, Error, LastSeal, Log, Lsn, Reader, Save, Saver, Seal};
use edgeward_topology::{NodeId, Topology};

use crate::agenda::{Event, MS, Micros};
use crate::checks::{Unsynced, heads_touched_by};
use crate::crew::Shuffler;
use crate::dice::Dice;
use crate::nearby::Front;
use crate::stopwatch::stopwatch;
use crate::transcript::say;
use crate::{Cluster, Harm, Plan, Rare, Violation};

/// The true time when a run begins, in milliseconds since 1970.
pub(crate) const EPOCH_MS: u64 = 1_800_000_000_000;
/// How often a stalled disk is looked at again.
const STALL_STEP: Micros = 50 * MS;
/// A node that asks for this many flushes in no time at all would spin a real core.
const MAX_FLUSHES_AT_ONCE: u32 = 10_000;

pub(crate) struct Machine {
    pub(crate) drive: Drive,
    pub(crate) process: Option<Process>,
    frozen: Option<Frozen>,
    /// Who it was when it last ran.
    pub(crate) member: Member,
    /// Counts its processes.
    runs: u32,
    skew_ms: u64,
    /// The last record of an append during which its process died.
    interrupted: Option<Lsn>,
    /// Whether its seal cannot show an old disk, as if the host had rebooted when that was put back.
    pub(crate) hides_rollback: bool,
    /// Whether an operator has vouched for its disk, which holds for one start.
    pub(crate) is_adopted: bool,
    /// Whether its volume has yet to settle on this host.
    pub(crate) is_new_host: bool,
    /// Whether its next pause is one of the whole machine.
    pub(crate) pauses_whole: bool,
    /// The size of all frames with a snapshot's pages that it has sent, and that were not lost.
    pub(crate) pages_sent_bytes: u64,
}

pub(crate) struct Process {
    pub(crate) node: Node,
    front: Front,
    /// The last of each peer's synced votes that a frame has vouched for.
    pub(crate) heard: BTreeMap<Member, Lsn>,
    log: Log,
    seal: Option<Seal>,
    saver: Saver,
    reader: Arc<dyn Reader>,
    started: Micros,
    has_served: bool,
    /// Whether its agreed time has been right.
    pub(crate) was_on_time: bool,
    pub(crate) has_logged_time: bool,
    /// Whether it may answer requests that their clients gave up while it was frozen.
    has_thawed: bool,
    last_appended: Lsn,
    flush_at: Micros,
    flushed_at: Micros,
    /// When it last flushed, and how often at that time.
    flushes: (Micros, u32),
    check_invariants_at: Micros,
    /// When it was last told how busy it is, and how many requests it had served by then.
    measured: (Micros, u64),
    appending: Option<Batch>,
    saving: Option<Save>,
    reading: Vec<PageRead>,
    /// Those that have read the engine, and are yet to come back.
    finished: Vec<PageReadResult>,
    /// What came while it was paused.
    inbox: Vec<Input>,
}

pub(crate) enum Input {
    Frame(Frame),
    PartOfFrame(NodeId),
    Request(Ticket, Request),
    Ruling(Ruling),
    Synced(Lsn),
    Saved(u64),
    PageReadResult(PageReadResult),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Peer(NodeId),
    Clients,
    Disk,
}

impl Input {
    fn source(&self) -> Source {
        match self {
            Self::Frame(frame) => Source::Peer(frame.from()),
            Self::PartOfFrame(from) => Source::Peer(*from),
            Self::Request(..) | Self::Ruling(_) => Source::Clients,
            Self::Synced(_) | Self::Saved(_) | Self::PageReadResult(_) => Source::Disk,
        }
    }

    pub(crate) fn give(self, node: &mut Node, now: Now) {
        match self {
            Self::Frame(frame) => node.handle_frame(now, frame),
            Self::PartOfFrame(from) => node.handle_part_of_frame(now, from),
            Self::Request(ticket, request) => {
                node.handle_requests(now, Client::LOCAL, vec![(ticket, request)]);
            }
            Self::Ruling(ruling) => node.handle_ruling(now, ruling),
            Self::Synced(last) => node.handle_synced(now, last),
            Self::Saved(number) => node.handle_saved(now, number),
            Self::PageReadResult(finished) => node.handle_page_read(now, finished),
        }
    }
}

/// A process that is off the network, with its host and its volume.
struct Frozen {
    member: Member,
    process: Process,
    drive: Drive,
    unsynced: Unsynced,
}

impl Machine {
    pub(crate) fn found(node: NodeId, topology: &Topology, plan: &Plan, dice: &mut Dice) -> Self {
        let drive = Drive::new(dice.any());
        drive.found(topology.cluster_id(), node.0).expect("the drive is new");
        let (member, skew_ms) = (Member::founding(node), dice.within(0..=plan.skew_ms));
        Self {
            drive,
            process: None,
            frozen: None,
            member,
            runs: 0,
            skew_ms,
            interrupted: None,
            hides_rollback: false,
            is_adopted: false,
            is_new_host: false,
            pauses_whole: false,
            pages_sent_bytes: 0,
        }
    }
}

impl Cluster {
    /// Starts a process, unless there is one or a fault keeps the machine down.
    pub(crate) fn boot(&mut self, id: NodeId) -> Result<(), Violation> {
        if self.node(id).is_some() || self.faults.any(id, Harm::keeps_down) {
            return Ok(());
        }
        let fresh = self.dice.within(1..=u32::MAX.into()) as u32;
        let disk = self.machines[id.index()].drive.open(self.topology.cluster_id(), id.0, fresh);
        match disk {
            Ok(disk) => self.start_process(id, disk, fresh),
            Err(error) => self.handle_disk_error(id, &error),
        }
    }

    /// Ends the process at once. The machine starts another as soon as it may.
    pub(crate) fn crash(&mut self, id: NodeId, loses_power: bool) {
        let machine = &mut self.machines[id.index()];
        if let Some(mut process) = machine.process.take() {
            if let Some(batch) = process.appending.filter(|_| self.dice.percent(70)) {
                machine.drive.crash_after(self.dice.pick(&[0, 0, 1, 9]));
                machine.interrupted = Some(batch.last());
                // Nobody is left to hear how it went.
                process.log.append(batch).ok();
            }
            self.abandon_attempts(id);
            self.agenda.after(self.dice.scale(MS..=200 * MS), Event::Boot(id));
        }
        let drive = &self.machines[id.index()].drive;
        if loses_power { drive.lose_power() } else { drive.kill() }
    }

    /// Says that the disk of a running node is the latest, as `edgeward cluster vouch` does.
    pub fn vouch(&mut self, nodes: impl Into<crate::Nodes>) -> Result<(), Violation> {
        nodes.into().iter().try_for_each(|id| {
            say!(self, "VOUCHED for the disk of {id}");
            self.tally.note(Rare::Vouched);
            self.input(id, Input::Ruling(Ruling::DiskIsLatest))
        })
    }

    /// Gives the process one input, if there is a process.
    pub(crate) fn input(&mut self, id: NodeId, input: Input) -> Result<(), Violation> {
        let is_paused = self.faults.has(id, Harm::Pause);
        let Some(process) = self.process(id) else { return Ok(()) };
        process.inbox.push(input);
        if is_paused {
            return Ok(());
        }
        if self.faults.turn_gap(id).is_some() {
            self.flush_within(id, 0);
            return Ok(());
        }
        if self.plan.flush_window == 0 {
            return self.flush(id);
        }
        self.take_inbox(id);
        let delay = self.dice.within(0..=self.plan.flush_window);
        self.flush_within(id, delay);
        Ok(())
    }

    /// Wakes a paused process. Each source keeps its order, but a server reads its sockets in any
    /// order, so a client's request may be taken before a frame that came long before it.
    pub(crate) fn resume(&mut self, id: NodeId) {
        let is_whole = std::mem::take(&mut self.machines[id.index()].pauses_whole);
        let Some(process) = &mut self.machines[id.index()].process else { return };
        if self.dice.per_mille(self.plan.weather.reordered_pauses) {
            let mut turns = BTreeMap::new();
            if self.dice.percent(65) {
                turns.insert(Source::Clients, 0);
            }
            let turn =
                |input: &Input| *turns.entry(input.source()).or_insert_with(|| self.dice.any());
            process.inbox.sort_by_cached_key(turn);
        }
        let length = Duration::from_micros(self.agenda.now() - process.flushed_at);
        let standstill =
            if is_whole { Standstill::Unexplained(length) } else { Standstill::Signalled(length) };
        process.inbox.insert(0, Input::Ruling(Ruling::StoodStill(standstill)));
        self.flush_within(id, 0);
    }

    /// Freezes the process, and leaves a copy of its volume on a host that has just booted.
    pub(crate) fn put_process_aside(&mut self, id: NodeId) {
        let (copy, machine) = (Drive::new(self.dice.any()), &mut self.machines[id.index()]);
        copy.restore(&machine.drive.snapshot());
        let (member, process) = (machine.member, machine.process.take().expect("it runs"));
        let drive = std::mem::replace(&mut machine.drive, copy);
        let unsynced = self.checks.durability.unsynced(member);
        machine.is_new_host = true;
        machine.frozen = Some(Frozen { member, process, drive, unsynced });
    }

    /// Lets that process go on, with the work that its disk had yet to do. Returns the copy.
    pub(crate) fn take_up_process(&mut self, id: NodeId) -> Drive {
        let machine = &mut self.machines[id.index()];
        let Frozen { member, process, drive, unsynced } =
            machine.frozen.take().expect("it is frozen");
        self.checks.durability.resumed(member, process.last_appended, unsynced);
        let copy = std::mem::replace(&mut machine.drive, drive);
        (machine.member, machine.runs, machine.interrupted) = (member, machine.runs + 1, None);
        let (run_id, reads) = (machine.runs, process.reading.len() + process.finished.len());
        let append = process.appending.as_ref().map(|_| Event::Append(id, run_id));
        let save = process.saving.as_ref().map(|_| Event::Save(id, run_id));
        machine.process = Some(Process { has_thawed: true, flush_at: Micros::MAX, ..process });
        let reads = (0..reads).map(|_| Event::PageRead(id, run_id));
        append.into_iter().chain(save).chain(reads).for_each(|it| self.use_disk(id, it));
        self.resume(id);
        copy
    }

    pub(crate) fn flush_within(&mut self, id: NodeId, delay: Micros) {
        let at = self.agenda.now() + delay;
        if let Some(process) = self.process(id).filter(|process| at < process.flush_at) {
            process.flush_at = at;
            self.agenda.after(delay, Event::Flush(id));
        }
    }

    pub(crate) fn flush_if_due(&mut self, id: NodeId) -> Result<(), Violation> {
        let (now, gap) = (self.agenda.now(), self.faults.turn_gap(id));
        let Some(process) = self.process(id).filter(|it| it.flush_at <= now) else { return Ok(()) };
        process.flush_at = Micros::MAX;
        if let Some(turn) = gap.map(|gap| process.flushes.0 + gap).filter(|turn| now < *turn) {
            self.flush_within(id, turn - now);
            return Ok(());
        }
        process.flushes = (now, if process.flushes.0 == now { process.flushes.1 + 1 } else { 0 });
        if process.flushes.1 > MAX_FLUSHES_AT_ONCE {
            return Err(Violation::Stuck(format!("{id} never stops asking to be flushed")));
        }
        if self.faults.has(id, Harm::Pause) { Ok(()) } else { self.flush(id) }
    }

    pub(crate) fn append(&mut self, id: NodeId, run_id: u32) -> Result<(), Violation> {
        let Some(process) = self.disk_turn(id, run_id, Event::Append(id, run_id)) else {
            return Ok(());
        };
        let batch = process.appending.take().expect("an append is under way");
        match process.log.append(batch) {
            Ok(last) => {
                process.last_appended = last;
                self.checks.durability.synced(self.machines[id.index()].member, last)?;
                self.input(id, Input::Synced(last))
            }
            Err(error) => self.handle_disk_error(id, &error),
        }
    }

    pub(crate) fn save(&mut self, id: NodeId, run_id: u32) -> Result<(), Violation> {
        let Some(process) = self.disk_turn(id, run_id, Event::Save(id, run_id)) else {
            return Ok(());
        };
        let save = process.saving.take().expect("a save is under way");
        let (number, heads) = (save.id, heads_touched_by(&save));
        let is_flush = save.covers == Some(Save::NO_MORE);
        let (checkpoint, reader) = (process.saver.save(save), Arc::clone(&process.reader));
        if let Ok(Some(why)) = process.saver.check() {
            process.node.condemn_disk(why);
        }
        match checkpoint.and_then(|it| it.map(|it| process.log.cut(it)).transpose()) {
            Ok(Some(())) if !is_flush => self.tally.note(Rare::LogCut),
            Ok(_) => {}
            Err(error) => return self.handle_disk_error(id, &error),
        }
        self.checks.disks.saved(self.machines[id.index()].member, heads, &*reader)?;
        self.input(id, Input::Saved(number))
    }

    /// Page reads overtake each other, and some bring what the engine held a while ago.
    pub(crate) fn read_page(&mut self, id: NodeId, run_id: u32) -> Result<(), Violation> {
        let (choice, reads_early) = (self.dice.any() as usize, self.dice.percent(50));
        let is_stalled = self.faults.has(id, Harm::StalledPageReads);
        let Some(process) = self.disk_turn(id, run_id, Event::PageRead(id, run_id)) else {
            return Ok(());
        };
        let Process { reader, reading, finished, .. } = process;
        if reads_early || is_stalled {
            finished.extend(reading.drain(..).map(|read| read.run(&**reader)));
        }
        if is_stalled {
            self.agenda.after(MS, Event::PageRead(id, run_id));
            return Ok(());
        }
        let done = match choice % (reading.len() + finished.len()) {
            at if at < reading.len() => reading.swap_remove(at).run(&**reader),
            at => finished.swap_remove(at - reading.len()),
        };
        self.input(id, Input::PageReadResult(done))
    }

    fn start_process(&mut self, id: NodeId, disk: Disk, fresh: u32) -> Result<(), Violation> {
        let Disk { mut log, mut saver, mut recovered } = disk;
        let member = Member { node: id, incarnation: Incarnation(recovered.label.incarnation) };
        say!(self, "{id} starts as {member}, at record {}", recovered.last.0);
        let machine = &mut self.machines[id.index()];
        if let Some(last) = machine.interrupted.take().filter(|_| machine.member == member) {
            let is_kept = recovered.last >= last;
            self.tally.note(if is_kept { Rare::UnheardAppend } else { Rare::TornAppend });
        }
        (machine.member, machine.runs) = (member, machine.runs + 1);
        recovered.is_new = member.incarnation.0 == fresh;
        recovered.is_adopted = std::mem::take(&mut machine.is_adopted);
        (recovered.host_ms, recovered.may_have_moved) =
            (self.agenda.now() / MS, machine.is_new_host);
        let sealed = machine.drive.seal(&mut log).ok();
        let (seal, last_seal) = sealed.unzip();
        let is_shown = |it: &LastSeal| *it != LastSeal::Behind || !machine.hides_rollback;
        recovered.last_seal = last_seal.filter(is_shown).unwrap_or_default();
        self.checks.durability.reopened(member, recovered.last)?;
        let (settings, started) =
            (Settings { me: id, ..self.plan.settings.clone() }, self.agenda.now());
        let (seed, now) = (self.dice.any(), self.clocks(id, started));
        let last_appended = recovered.last;
        let (reader, save) = (recovered.reader.clone(), |save| saver.save(save).map(drop));
        let node = match Node::start(settings, self.topology.clone(), recovered, save, seed, now) {
            Ok(node) => node,
            Err(error) => return self.handle_disk_error(id, &error),
        };
        let process = self.machines[id.index()].process.insert(Process {
            node,
            front: Front::new(id, self.plan.settings.memory.kept_answers()),
            heard: BTreeMap::new(),
            log,
            seal,
            saver,
            reader,
            started,
            has_served: false,
            was_on_time: false,
            has_logged_time: false,
            has_thawed: false,
            last_appended,
            flush_at: Micros::MAX,
            flushed_at: started,
            flushes: (started, 0),
            check_invariants_at: started,
            measured: (started, 0),
            appending: None,
            saving: None,
            reading: Vec::new(),
            finished: Vec::new(),
            inbox: Vec::new(),
        });
        #[cfg(feature = "mistakes")]
        if let Some(mistake) = self.plan.mistake {
            process.node.plant(mistake);
        }
        process.node.set_crew(self.plan.waves.map(|it| Arc::new(Shuffler::new(it)) as _));
        process.flush_at = started;
        self.flush_if_due(id)
    }

    fn take_inbox(&mut self, id: NodeId) -> Now {
        let started = self.running(id).started;
        let now = self.clocks(id, started);
        let has_waves = self.plan.waves.is_some();
        let Process { node, front, inbox, .. } = self.running(id);
        let mut inputs = inbox.drain(..).peekable();
        while let Some(input) = inputs.next() {
            // As on a server, where a sync may end during the wave.
            if has_waves && matches!(input, Input::Synced(_)) && inputs.peek().is_none() {
                node.run_wave(now);
            }
            match input {
                Input::Request(ticket, request) => front.submit(ticket, request, node, now),
                input => input.give(node, now),
            }
        }
        now
    }

    /// The check looks at every partition, so a node with many is checked after only some flushes.
    fn check_invariants(&mut self, id: NodeId) {
        let (now, process) = (self.agenda.now(), self.running(id));
        if now >= process.check_invariants_at {
            process.node.check_invariants();
            process.check_invariants_at = now + 20 * process.node.replicas().count() as Micros;
        }
    }

    /// Work takes no time here, so a node is told that it is busy in proportion to its requests.
    fn report_busy(&mut self, id: NodeId) {
        let (now, full_rate) = (self.agenda.now(), self.plan.full_rate);
        let late = Duration::from_millis(self.faults.has(id, Harm::LateWakes).into());
        let Process { node, measured, .. } = self.running(id);
        if now >= measured.0 + 1000 * MS {
            let totals = node.status().totals;
            let (then, before) = std::mem::replace(measured, (now, totals.writes + totals.reads));
            let rate = (measured.1 - before) * 1000 * MS / (now - then);
            let busy = Duration::from_micros(rate * u64::from(SATURATED_US) / full_rate);
            node.handle_thread_use(ThreadUse::Busy(busy));
            node.handle_thread_use(ThreadUse::Woken(late));
        }
    }

    fn flush(&mut self, id: NodeId) -> Result<(), Violation> {
        let now = self.take_inbox(id);
        self.report_busy(id);
        self.log_first_time(id, now);
        let has = |harm| self.faults.has(id, harm);
        let room = match () {
            () if has(Harm::LowDisk) || has(Harm::FullDisk) => Room::Exhausted,
            () if has(Harm::HalfReserve) => Room::Scarce,
            () if has(Harm::InReserve) => Room::Low,
            () if has(Harm::NearReserve) => Room::Tight,
            () => Room::Ample,
        };
        let free_bytes = match room {
            Room::Ample if has(Harm::Filling) => 3 << 20,
            Room::Ample => 1 << 30,
            _ => 1 << 20,
        };
        let is_leaving = self.faults.has(id, Harm::Leave);
        let step_time = self.faults.turn_gap(id).map_or(self.plan.step_time, |gap| gap / 100);
        let toil = self.faults.turn_gap(id).filter(|_| self.faults.has(id, Harm::Toil));
        let node = &mut self.running(id).node;
        if let Some(elapsed) = toil.map(Duration::from_micros) {
            node.handle_thread_use(ThreadUse::Ran { running: elapsed, elapsed });
        }
        node.set_room(free_bytes, |_| room);
        if is_leaving {
            node.leave(now);
        }
        node.flush(now, &mut stopwatch(now, step_time));
        self.check_invariants(id);
        self.check_time(id, now)?;
        self.drain_reports(id)?;
        self.drain_disk_work(id);
        let host_ms = self.agenda.now() / MS;
        self.running(id).flushed_at = self.agenda.now();
        self.machines[id.index()].is_new_host &= !has_settled(&self.running(id).node);
        if let Process { node, seal: Some(seal), .. } = self.running(id)
            && let Some(Err(error)) = node.poll_legacy(host_ms).map(|it| seal.bequeath(&it))
        {
            return self.handle_disk_error(id, &error);
        }
        self.drain_responses(id, now)?;
        while let Some((to, lane, frame)) = self.running(id).node.poll_frame() {
            self.send(id, to, lane, frame)?;
        }
        let delay = self.running(id).node.next_deadline().0.saturating_sub(now.instant.0);
        self.flush_within(id, delay);
        self.follow_phase(id)?;
        self.spring_ambush();
        Ok(())
    }

    fn drain_responses(&mut self, id: NodeId, now: Now) -> Result<(), Violation> {
        let mut has_asked = false;
        while let Process { node, front, .. } = self.running(id)
            && let Some((ticket, response)) = front.poll_response(node, now, &mut has_asked)
        {
            if !self.running(id).has_thawed || self.checks.answers.is_owed(ticket) {
                self.handle_response(id, ticket, response)?;
            }
        }
        match self.running(id).front.next_due_us() {
            _ if has_asked => self.flush_within(id, 0),
            u64::MAX => {}
            due_us => self.flush_within(id, due_us.saturating_sub(now.instant.0)),
        }
        Ok(())
    }

    /// Gives the checks of trades and feeds the state with which a log of the clients' has begun on this node.
    fn begin_shadow(&mut self, node: NodeId, id: PartitionId) {
        let Some(partition) = self.addresses.iter().position(|it| it.id() == id) else { return };
        let replica = self.replica(node, partition).expect("it has just applied a slot");
        let descriptor = Descriptor::of(replica.acceptor().intents().floor());
        let (state, ends_ms) =
            (descriptor.first_state(), descriptor.issued_name().map(|it| it.ends_ms()));
        let fed =
            self.plan.has_feeds.then(|| (descriptor.keyspace.to_owned(), descriptor.first_state()));
        if self.plan.has_trades {
            self.checks.trades.begin(id, state, ends_ms);
        }
        fed.into_iter().for_each(|(keyspace, state)| self.checks.feeds.begin(id, &keyspace, state));
    }

    fn drain_reports(&mut self, id: NodeId) -> Result<(), Violation> {
        let member = self.machines[id.index()].member;
        while let Some(trace) = self.running(id).node.poll_trace() {
            match trace {
                Trace::Wrote { lsn, partition, record } => {
                    if let Record::Learned(intents) = &record {
                        self.checks.hosts.learned(partition, intents)?;
                        self.checks.names.learned(partition, intents, self.agenda.now())?;
                    }
                    self.checks.durability.wrote(member, lsn, partition, record);
                }
                Trace::Committed { .. } if self.checks.may_fork => {}
                Trace::Committed { partition, generation, slot, value, digest } => {
                    let (log, now) = ((partition, generation), self.agenda.now());
                    if (self.plan.has_trades || self.plan.has_feeds)
                        && !self.checks.agreement.has_begun(log)
                    {
                        self.begin_shadow(id, partition);
                    }
                    if self.checks.committed(member, log, slot, &value, now, &mut self.tally)? {
                        say!(self, "{id} commits {partition} slot {}", slot.0);
                    }
                    self.checks.agreement.check_digest(member, log, slot, digest)?;
                }
                Trace::Probe(probe) => self.tally.note_probe(probe),
            }
        }
        while let Some(event) = self.running(id).node.poll_event() {
            say!(self, "{id} {event:?}");
            self.tally.note_event(&event);
            if let edgeward_node::Event::Arrived { address, .. } = &event {
                self.meter_move(address, id);
            }
            if let edgeward_node::Event::Damaged { why, .. } = &event {
                self.checks.disks.finds_damage(self.machines[id.index()].member, why)?;
                self.tally.note(Rare::DamageWhileServing);
            }
            if let edgeward_node::Event::DiskWentBack { why } = &event {
                self.checks.disks.found_old(self.machines[id.index()].member, why)?;
                self.tally.note(Rare::RollbackCaught);
            }
            if event == edgeward_node::Event::KeepersChanged {
                let node = &self.running(id).node;
                let known = node.view().marks().judgement().keepers;
                let present = edgeward_node::keepers(node.catalog(), id);
                let has_layout_changed = node.catalog().layout_version > 1;
                let is_new = |it: &NodeId| !known.contains(&Some(self.machines[it.index()].member));
                let is_so = has_layout_changed || present.iter().any(is_new);
                self.checks.disks.found_unproven(self.machines[id.index()].member, is_so)?;
            }
            if let edgeward_node::Event::Forked { address } = &event
                && !self.checks.may_fork
            {
                return Err(Violation::NotDurable(format!("{id} is forked in {address:?}")));
            }
            if let edgeward_node::Event::Diverged { partition, .. } = event {
                return Err(Violation::Diverged(format!("{id} says so of {partition}")));
            }
        }
        Ok(())
    }

    fn drain_disk_work(&mut self, id: NodeId) {
        let run_id = self.machines[id.index()].runs;
        let process = self.running(id);
        let starts_saving = process.node.poll_save().map(|it| process.saving = Some(it)).is_some();
        if let Some(batch) = process.node.poll_batch() {
            process.appending = Some(batch);
            self.use_disk(id, Event::Append(id, run_id));
        }
        if starts_saving {
            self.use_disk(id, Event::Save(id, run_id));
        }
        while let Some(read) = self.running(id).node.poll_page_read() {
            self.running(id).reading.push(read);
            self.use_disk(id, Event::PageRead(id, run_id));
        }
    }

    fn follow_phase(&mut self, id: NodeId) -> Result<(), Violation> {
        let was_asked_to_leave = self.faults.has(id, Harm::Leave);
        let process = self.running(id);
        match process.node.phase().clone() {
            _ if must_start_again(&process.node) && process.node.disk_error().is_none() => {
                say!(self, "{id} starts again, since too few have answered");
                self.crash(id, false);
                Ok(())
            }
            Phase::Serving if !process.has_served => {
                process.has_served = true;
                say!(self, "{id} serves");
                let member = self.machines[id.index()].member;
                self.checks.disks.serves(member)?.into_iter().for_each(|it| self.tally.note(it));
                self.checks.names.serves(member, self.agenda.now());
                Ok(())
            }
            Phase::Checking | Phase::Serving | Phase::Leaving => Ok(()),
            // A node that was removed stays up, and turns clients away.
            Phase::Left if !was_asked_to_leave => Ok(()),
            Phase::Left => {
                say!(self, "{id} has left");
                self.tally.note(Rare::LeftGracefully);
                self.checks.answers.owes_nothing(id)?;
                self.crash(id, false);
                Ok(())
            }
            Phase::Untrusted(_) => {
                let error = process.node.disk_error().expect("it is untrusted");
                self.checks.answers.owes_nothing(id)?;
                match error {
                    Error::Damaged(why) => self.set_aside(id, &why, Rare::DamageWhileServing),
                    error => self.handle_disk_error(id, &error),
                }
            }
        }
    }

    fn handle_disk_error(&mut self, id: NodeId, error: &Error) -> Result<(), Violation> {
        if let Error::Damaged(why) = error {
            return self.set_aside(id, why, Rare::DamageAtStart);
        }
        say!(self, "{id} dies: {error}");
        if *error == Error::Full {
            self.tally.note(Rare::DiskFilled);
        } else if let Error::Superseded(_) = error {
            self.checks.disks.superseded(self.machines[id.index()].member)?;
            self.tally.note(Rare::Superseded);
        }
        let loses_power = self.dice.percent(50);
        // The end of a process brings its own start. Two would double with every death.
        if self.node(id).is_none() {
            self.agenda.after(200 * MS, Event::Boot(id));
        }
        self.crash(id, loses_power);
        Ok(())
    }

    fn set_aside(&mut self, id: NodeId, why: &str, rare: Rare) -> Result<(), Violation> {
        say!(self, "{id} sets its disk aside: {why}");
        let member = self.machines[id.index()].member;
        self.checks.disks.set_aside(member, self.has_lost_neighbour(id), why)?;
        self.tally.note(rare);
        self.crash(id, false);
        self.machines[id.index()].drive.set_aside();
        self.agenda.after(10 * MS, Event::Boot(id));
        Ok(())
    }

    fn use_disk(&mut self, id: NodeId, done: Event) {
        if let Some(time) = self.faults.disk_time(id) {
            return self.agenda.after(time, done);
        }
        let slowest =
            if self.faults.has(id, Harm::SlowDisk) { 400 * MS } else { self.plan.sync_time };
        self.agenda.after(self.dice.within(slowest / 8..=slowest), done);
    }

    /// The process whose write or page read may now happen. If its disk is stalled,
    /// `again` is put off.
    fn disk_turn(&mut self, id: NodeId, run_id: u32, again: Event) -> Option<&mut Process> {
        if self.machines[id.index()].runs != run_id || self.node(id).is_none() {
            return None;
        }
        let is_stalled = |harm| {
            harm == Harm::StalledDisk
                || harm == Harm::StalledSaves && matches!(again, Event::Save(..))
                || harm == Harm::StalledLog && matches!(again, Event::Append(..))
        };
        if self.faults.any(id, is_stalled) {
            self.agenda.after(STALL_STEP, again);
            return None;
        }
        self.process(id)
    }

    fn clocks(&self, id: NodeId, started: Micros) -> Now {
        let now = self.agenda.now();
        let unix_ms = EPOCH_MS + now / MS + self.machines[id.index()].skew_ms;
        let unix_ms = unix_ms.saturating_add_signed(self.faults.clock_error_ms(id));
        Now { instant: Instant(now - started), unix_ms }
    }

    pub(crate) fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.machines[id.index()].process.as_mut()
    }

    fn running(&mut self, id: NodeId) -> &mut Process {
        self.process(id).expect("the process is running")
    }
}
