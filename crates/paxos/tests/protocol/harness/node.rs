//! The least that an owner of a replica must do. Its state is the list of applied values.

use std::collections::{BTreeSet, VecDeque};

use edgeward_paxos::Value;
use edgeward_paxos::{
    Acceptor, Ballot, Era, Floor, Gaps, Incarnation, Intents, Leader, Member, Message, Mistake,
    Neighbours, Notice, Outbox, Probe, Reach, ReadRound, Record, Replica, Slot, Snapshot, Standing,
    Testimony, WriteId,
};

use super::{Action, Event, Holding, Ledger, PARTITION, Packet, Page, Runs, Violation};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Node {
    pub(crate) me: Member,
    pub(super) has_slow_disk: bool,
    pub(crate) is_lost: bool,
    /// What its keepers would say of its copy, and of its disk.
    standings: (Standing, Standing),
    mistake: Option<Mistake>,
    outbox: Outbox,
    memory: Option<Holding>,
    /// What a restart would find. Each record is replayed into it as it is synced.
    disk: Option<Holding>,
    unsynced: VecDeque<Record>,
    reads: Vec<Read>,
    /// The nodes of its zone, and every node, if disks may go back.
    zone: Vec<Member>,
    all: Vec<Member>,
    runs: Runs,
    /// The nodes whose runs it passes on, by the rules of a real node.
    passed_on: BTreeSet<Member>,
    /// The disks that this run has heard to be lost.
    lost: BTreeSet<Member>,
    backup: Option<Holding>,
    /// The disks that it lost by going back. They count for durability until it has caught up.
    forgotten: Vec<Option<Holding>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Read {
    ballot: Ballot,
    round: ReadRound,
    /// How many slots were committed, anywhere, when it arrived.
    must_see: usize,
}

impl Node {
    pub(super) fn new(me: Member, mistake: Option<Mistake>) -> Self {
        let (memory, disk, unsynced, reads) = Default::default();
        let outbox = outbox(me, mistake);
        let (zone, all, runs, passed_on, backup, forgotten) = Default::default();
        let has_slow_disk = false;
        Self {
            me,
            has_slow_disk,
            is_lost: false,
            standings: (Standing::Current, Standing::Current),
            mistake,
            outbox,
            memory,
            disk,
            unsynced,
            reads,
            zone,
            all,
            runs,
            passed_on,
            lost: BTreeSet::new(),
            backup,
            forgotten,
        }
    }

    pub(super) fn begin_first_run(&mut self, zone: &[Member], all: &[Member]) {
        (self.zone, self.all) = (zone.to_vec(), all.to_vec());
        self.crash();
    }

    pub(super) fn run(&self) -> u32 {
        self.runs.of(self.me)
    }

    /// Whether it has gone back, and has yet to catch up with all the others.
    pub(crate) fn is_old(&self) -> bool {
        !self.forgotten.is_empty()
    }

    pub(crate) fn neighbours(&self) -> &Neighbours {
        self.outbox.neighbours()
    }

    pub(crate) fn has_caught_up(&self) -> bool {
        let neighbours = self.outbox.neighbours();
        (self.zone.is_empty() || neighbours.gaps().is_empty())
            && self.acceptor().is_none_or(|it| it.has_caught_up(neighbours))
    }

    /// Those that it would ask for another report.
    pub(crate) fn stale(&self) -> Vec<Member> {
        let neighbours = self.neighbours();
        let mut stale = neighbours.due_again(self.zone.len() > 4);
        if let Some(acceptor) = self.acceptor() {
            stale.extend(
                neighbours.stale_for(acceptor.intents(), acceptor.owes_lost_disk(neighbours)),
            );
        }
        let is_there = |it: &Member| self.lost.iter().all(|lost| lost.node != it.node);
        stale.into_iter().map(Member::founding).filter(is_there).collect()
    }

    pub(super) fn testify(&mut self, to: Member, run: u32, era: Era) -> Page {
        self.runs.merge(&Runs::only(to, run), self.outbox.neighbours_mut());
        self.passed_on.insert(to);
        let (neighbours, acceptor) = (self.outbox.neighbours(), self.acceptor());
        let groups = acceptor.into_iter().flat_map(|it| neighbours.own_groups(it.intents()));
        let mut proven = BTreeSet::from_iter(groups.filter(|it| it.len() > 3).map(<[_]>::to_vec));
        let is_behind = !proven.is_empty() && !acceptor.unwrap().is_proven(neighbours);
        proven.retain(|_| !is_behind);
        let may_vouch = acceptor.is_none_or(|it| it.may_vouch(neighbours));
        let gaps = if may_vouch { neighbours.gaps_for(to).clone() } else { Default::default() };
        let is_current = acceptor.is_none_or(|it| it.is_current(neighbours));
        let current = if is_current { neighbours.clearance().gaps() } else { Gaps::default() };
        Page {
            runs: self.runs.among(&self.passed_on),
            report: acceptor.filter(|it| it.must_report_to(to, neighbours)).map(Acceptor::report),
            testimony: Testimony { proven, is_behind, gaps, current, era, ..Testimony::default() },
        }
    }

    /// A page that `is_instant` was made after all that it tells of, and all that this node has heard of.
    pub(super) fn hear(&mut self, from: Member, page: Page, is_instant: bool) {
        let Page { runs, report, mut testimony } = page;
        if runs.of(self.me) != self.run() || runs.of(from) < self.runs.of(from) {
            return;
        }
        self.take_news(from, &runs);
        if !self.zone.contains(&from) {
            self.passed_on.extend(&self.all);
        }
        if let Some(report) = report {
            self.open(report.intents().floor());
            let replica = &mut self.memory.as_mut().unwrap().replica;
            replica.take_report(from, &report, &mut self.outbox);
        }
        if is_instant {
            testimony.era = self.neighbours().era();
        }
        self.outbox.neighbours_mut().on_reported(from, testimony);
    }

    /// Every reporter that is still alive says so at once, and nothing else. No delay could let it vote sooner.
    pub(super) fn confirm(&mut self, living: &[(Member, u32)]) {
        let neighbours = self.outbox.neighbours_mut();
        for (member, _) in living.iter().filter(|(it, run)| self.runs.of(*it) == *run) {
            neighbours.on_alive(*member, neighbours.moment());
        }
        neighbours.take_stock();
    }

    pub(crate) fn replica(&self) -> Option<&Replica> {
        Some(&self.memory.as_ref()?.replica)
    }

    pub(crate) fn acceptor(&self) -> Option<&Acceptor> {
        self.replica().map(Replica::acceptor)
    }

    pub(crate) fn leader(&self) -> Option<&Leader> {
        self.replica()?.leader()
    }

    pub(crate) fn state(&self) -> &[Value] {
        self.memory.as_ref().map_or(&[], |memory| &memory.state)
    }

    pub(crate) fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    pub(crate) fn promised_on_disk(&self) -> Ballot {
        self.disk.as_ref().map_or(Ballot::default(), |disk| disk.replica.acceptor().promised())
    }

    pub(super) fn has_on_disk(&self, slot: Slot, value: &Value) -> bool {
        self.forgotten.iter().chain([&self.disk]).flatten().any(|it| it.value(slot) == Some(value))
    }

    pub(super) fn learn(&mut self, intents: &Intents) {
        self.open(intents.floor());
        self.memory.as_mut().unwrap().replica.learn(intents, &mut self.outbox);
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.memory.as_ref().is_some_and(|it| it.is_damaged)
    }

    /// Its state, for a node whose own is damaged.
    pub(super) fn snapshot(&self) -> Option<Snapshot> {
        let acceptor = self.acceptor().filter(|_| !self.is_damaged())?;
        let (ballot, intents) = (acceptor.promised(), acceptor.intents().clone());
        let image = postcard::to_stdvec(self.state()).unwrap().into();
        let (chosen, digest) = (acceptor.log().chosen(), acceptor.log().digest());
        Some(Snapshot { ballot, intents, chosen, digest, image })
    }

    /// Takes a snapshot that brings the protocol no news, if its state is damaged.
    pub(super) fn reinstall(&mut self, snapshot: &Snapshot) {
        let Some(memory) = self.memory.as_mut().filter(|it| it.is_damaged) else { return };
        let log = memory.replica.acceptor().log();
        if (log.applied()..=log.commit()).contains(&snapshot.chosen.through)
            && snapshot.ballot.generation == log.stamp().generation
        {
            memory.replica.reinstall(snapshot, &mut self.outbox);
        }
    }

    fn note_loss(&mut self, action: &Action) {
        if let Action::HearReplaced(lost) | Action::HearRemoved(lost) = action
            && self.zone.contains(lost)
        {
            self.outbox.neighbours_mut().on_unjudged_loss();
        }
    }

    pub(super) fn act(&mut self, action: Action, origin: &Floor, ledger: &mut Ledger) {
        self.note_loss(&action);
        match action {
            Action::Receive(Packet { from, message, runs, .. }) => {
                self.take_news(from, &runs);
                if !message.is_vote()
                    || runs.of(from) == self.runs.of(from)
                    || self.mistake == Some(Mistake::CountingEarlierRuns)
                {
                    self.receive(from, (*message).clone());
                }
            }
            Action::HearReplaced(lost) => {
                let neighbours = self.outbox.neighbours_mut();
                // The empty disk has a run of its own.
                neighbours.on_run(lost.node, u32::MAX);
                self.lost.insert(lost);
                neighbours.set_lost(self.lost.clone());
                let (gaps, era) = (Gaps::none(), neighbours.era());
                let testimony = Testimony { gaps, era, ..Testimony::default() };
                let new = Member { incarnation: Incarnation(1), ..lost };
                neighbours.on_reported(new, testimony);
                neighbours.on_alive(new, neighbours.moment());
            }
            Action::HearReturned(member) => {
                let empty = Member { incarnation: Incarnation(1), ..member };
                self.lost.remove(&member);
                self.lost.insert(empty);
                self.outbox.neighbours_mut().set_lost(self.lost.clone());
            }
            Action::HearRemoved(member) => self.outbox.neighbours_mut().on_removed(member.node),
            Action::LoseDisk => self.is_lost = true,
            Action::StopWaiting => self.outbox.neighbours_mut().stop_waiting(),
            Action::Adopt => self.outbox.neighbours_mut().trust(),
            Action::BeNew => {
                assert_eq!(self.run(), 1, "only the first run makes a disk");
                self.outbox.neighbours_mut().on_new_disk();
            }
            Action::HoldTrueCopy => ledger.true_copy = Some((self.me, self.state().to_vec())),
            Action::Heal if self.neighbours().clearance().gaps().is_empty() => self.heal(),
            Action::List => self.standings.0 = Standing::Old,
            Action::BackUp => {
                (self.backup, self.standings.0) = (self.disk.clone(), self.standings.1);
            }
            Action::RollBack => {
                self.standings.1 = self.standings.0;
                self.forgotten.push(std::mem::replace(&mut self.disk, self.backup.clone()));
                self.crash();
            }
            Action::Recreate(_) => self.learn(&Intents::new(origin.clone())),
            Action::LeadFirst if self.memory.is_none() => {
                let replica = Replica::lead_first(PARTITION, origin.clone(), &mut self.outbox);
                self.memory = Some(Holding::new(replica));
            }
            Action::Sync(count) => self.sync(count),
            Action::Checkpoint => self.checkpoint(),
            Action::Crash => self.crash(),
            Action::Offload => self.offload(),
            Action::Damage => {
                for it in self.memory.iter_mut() {
                    it.is_damaged = it.is_follower();
                    it.replica.set_has_state(!it.is_damaged);
                }
            }
            Action::Campaign(..) if self.is_damaged() => {}
            Action::Campaign(..) => {
                self.open(origin);
                self.memory.iter_mut().for_each(Holding::reload);
                self.command(action, ledger);
            }
            _ => self.command(action, ledger),
        }
    }

    /// Does all that the outbox asks, until only the network or a slow disk can move things on.
    pub(super) fn settle(&mut self, ledger: &mut Ledger, events: &mut Vec<Event>) {
        loop {
            self.apply(ledger, events);
            self.unsynced.extend(std::iter::from_fn(|| self.outbox.poll_record()).map(|it| it.1));
            if !self.has_slow_disk {
                self.sync(usize::MAX);
            }
            let Some(envelope) = self.outbox.poll_send() else { break };
            match envelope.to == self.me {
                true => self.receive(self.me, envelope.message),
                false => {
                    let (to, message) = (envelope.to, envelope.message);
                    let runs = match message.is_vote() || self.zone.is_empty() {
                        true => self.runs.among(&self.passed_on),
                        false => Runs::only(self.me, self.run()),
                    };
                    events.push(Event::Sent(Packet::new(self.me, to, message, runs)));
                }
            }
        }
        if self.unsynced.is_empty() {
            // Its counters would make equal states look different to the model checker.
            let mut fresh = outbox(self.me, self.mistake);
            std::mem::swap(fresh.neighbours_mut(), self.outbox.neighbours_mut());
            fresh.neighbours_mut().take_ignored();
            self.outbox = fresh;
            if self.is_old() && self.has_caught_up() && self.standings.1 == Standing::Current {
                self.forgotten.clear();
            }
            if self.mistake.is_none() && !self.disk_matches_memory() {
                ledger.violate(Violation::ReplayDiffers);
            }
        }
    }

    fn heal(&mut self) {
        self.memory.iter_mut().for_each(|it| it.replica.carry_debts(&mut self.outbox));
        self.standings.1 = Standing::Current;
        self.outbox.neighbours_mut().set_standing(Standing::Current);
    }

    fn take_news(&mut self, from: Member, runs: &Runs) {
        self.runs.merge(runs, self.outbox.neighbours_mut());
        if self.zone.contains(&from) {
            self.passed_on.extend(runs.members());
        }
    }

    fn open(&mut self, floor: &Floor) {
        self.memory.get_or_insert_with(|| {
            let replica = Replica::new(PARTITION, floor.clone(), &mut self.outbox);
            Holding::new(replica)
        });
    }

    fn receive(&mut self, from: Member, message: Message) {
        if let Some(floor) = message.floor() {
            self.open(floor);
        }
        if let Some(memory) = &mut self.memory {
            match message {
                Message::Handoff(_) if memory.is_damaged => return,
                Message::Fetch { ballot } if memory.is_damaged => {
                    return memory.replica.send_digest(from, ballot, &mut self.outbox);
                }
                _ => {}
            }
            memory.reload();
            memory.replica.handle(from, message, &mut self.outbox);
        } else {
            self.outbox.answer_without_record(from, PARTITION, &message);
        }
    }

    fn command(&mut self, action: Action, ledger: &mut Ledger) {
        let Some(Holding { replica, .. }) = &mut self.memory else { return };
        let outbox = &mut self.outbox;
        match (action, replica.leader().map(Leader::ballot)) {
            (Action::Campaign(rival, configuration, form), _) => {
                replica.campaign(rival, configuration, form, outbox);
            }
            (Action::Resend, _) => {
                replica.flush(outbox);
                replica.resend(&|_| Reach::Up, outbox);
            }
            (Action::ResendWithout(gone), _) => {
                replica.flush(outbox);
                replica.resend(&|it| if it == gone { Reach::Gone } else { Reach::Up }, outbox);
            }
            (Action::Remind, _) => replica.resend_stalled(&|_| Reach::Up, outbox),
            (Action::AskForSlots(leader), _) => replica.ask_for_slots(leader, outbox),
            (Action::Resign, _) => replica.resign(),
            (Action::ReleaseFork, _) => replica.release_fork(outbox),
            (Action::Discard, _) => replica.discard(outbox),
            (Action::Queue(value), Some(_)) => {
                ledger.proposed(value.clone(), replica.propose(value));
            }
            (Action::Propose(value), Some(_)) => {
                ledger.proposed(value.clone(), replica.propose(value));
                replica.flush(outbox);
            }
            (Action::Read, Some(ballot)) => {
                let must_see = ledger.committed(ballot.generation).count();
                self.reads.push(Read { ballot, round: replica.begin_read(outbox), must_see });
                replica.flush(outbox);
            }
            (Action::CatchUp(members), Some(_)) => replica.catch_up_learners(&members, outbox),
            (Action::Declare(transferee, next), Some(_)) => {
                replica.declare(transferee, next, outbox);
            }
            (Action::DeclareEarly(transferee, next), Some(_)) => {
                replica.declare_early(transferee, next, outbox);
            }
            (Action::Flush, _) => replica.flush(outbox),
            (Action::StopCollecting, Some(_)) => replica.stop_collecting(),
            _ => {}
        }
    }

    /// Takes the notices, then the committed values, then answers snapshots and reads.
    fn apply(&mut self, ledger: &mut Ledger, events: &mut Vec<Event>) {
        let Some(memory) = &mut self.memory else { return };
        let mut snapshots = Vec::new();
        while let Some(notice) = self.outbox.poll_notice() {
            memory.take(&notice);
            match (&notice, memory.replica.leader()) {
                (Notice::SnapshotWanted { to, ballot }, _) => snapshots.push((*to, *ballot)),
                (Notice::Forked | Notice::Probe(Probe::LackedHeritage), _) => {
                    ledger.violate(Violation::Forked);
                }
                (Notice::Leading(origin), Some(leader)) => {
                    ledger.led(leader);
                    let place = leader.configuration().clone();
                    events.push(Event::Led(leader.ballot(), place, origin.clone()));
                }
                _ => {}
            }
            events.push(Event::Notice(notice));
        }
        while let Some((slot, value)) = memory.apply_next() {
            events.push(Event::Applied(slot, value));
        }
        ledger.applied(memory.replica.acceptor(), &memory.state);
        for (to, ballot) in snapshots {
            let image = postcard::to_stdvec(&memory.state).unwrap().into();
            memory.replica.send_snapshot(to, ballot, image, &mut self.outbox);
        }
        self.reads.retain(|read| {
            let leader = memory.replica.leader().filter(|leader| leader.ballot() == read.ballot);
            let Some(leader) = leader else { return false };
            if leader.may_read(read.round) {
                ledger.answered(memory.state.len() >= read.must_see);
                events.push(Event::Answered(memory.state.clone()));
            }
            !leader.may_read(read.round)
        });
    }

    fn sync(&mut self, count: usize) {
        for record in self.unsynced.drain(..count.min(self.unsynced.len())) {
            let disk = self.disk.get_or_insert_with(|| {
                let replica = Replica::from_first_record(PARTITION, &record).unwrap();
                Holding::new(replica)
            });
            if let Some(notice) = disk.replica.replay(&record) {
                disk.take(&notice);
            }
            while disk.apply_next().is_some() {}
        }
        self.outbox.handle_synced(WriteId(self.outbox.polled().0 - self.unsynced.len() as u64));
    }

    fn checkpoint(&mut self) {
        self.sync(usize::MAX);
        let Some(memory) = &mut self.memory else { return };
        memory.replica.shrink();
        let saved = postcard::to_stdvec(&memory.replica.to_save()).unwrap();
        let saved: edgeward_paxos::SavedAcceptor = postcard::from_bytes(&saved).unwrap();
        let mut replica = Replica::restore(PARTITION, saved);
        replica.restore_debts(memory.replica.acceptor().carried_debts().collect());
        replica.restore_fork(memory.replica.acceptor().is_forked());
        self.disk = Some(Holding { replica, is_damaged: false, ..memory.clone() });
    }

    /// The values and the acceptor that lacks them are saved together.
    fn offload(&mut self) {
        let Some(memory) = self.memory.as_mut().filter(|it| it.is_follower()) else { return };
        memory.reload();
        memory.replica.shrink();
        memory.offloaded = memory.replica.offload();
        self.checkpoint();
    }

    fn crash(&mut self) {
        self.outbox = outbox(self.me, self.mistake);
        if !self.zone.is_empty() {
            self.runs = Runs::only(self.me, self.run() + 1);
            self.passed_on = self.zone.iter().copied().collect();
            let (run, neighbours) = (self.run(), self.outbox.neighbours_mut());
            neighbours.start(run);
            neighbours.set_standing(self.standings.1);
            self.zone.iter().for_each(|it| neighbours.expect(it.node));
            neighbours.ask_everybody(self.all.iter().map(|it| it.node));
        }
        self.unsynced.clear();
        self.reads.clear();
        self.lost.clear();
        self.memory = self.disk.clone();
        if let Some(memory) = &mut self.memory {
            memory.replica.finish_replay(&mut self.outbox);
        }
    }

    /// Only the commit point may be behind on disk, since learning it costs no write.
    fn disk_matches_memory<'a>(&'a self) -> bool {
        let (Some(memory), Some(disk)) = (&self.memory, &self.disk) else {
            return self.memory.is_none() && self.disk.is_none();
        };
        let (live, saved) = (memory.replica.acceptor(), disk.replica.acceptor());
        let open = live.log().commit().next();
        let entries = |of: &'a Holding| {
            let log = of.replica.acceptor().log();
            log.from(open).map(move |it| (it.slot, it.ballot, of.value(it.slot)))
        };
        (live.promised(), live.intents()) == (saved.promised(), saved.intents())
            && (live.log().stamp(), live.log().last()) == (saved.log().stamp(), saved.log().last())
            && entries(memory).eq(entries(disk))
            && (1..open.0).all(|slot| memory.value(Slot(slot)) == disk.value(Slot(slot)))
    }
}

fn outbox(me: Member, mistake: Option<Mistake>) -> Outbox {
    let mut outbox = Outbox::new(me);
    mistake.into_iter().for_each(|mistake| outbox.plant(mistake));
    outbox
}
