//! The record, outside a node's zone, of how far its disk has come.
//!
//! **The rule: a run is current once a quorum of its keepers have each swapped a mark that its disk
//! contains for this run's own.** Every listed mark is held by one of those, so the disk contains it. A
//! read would not do, since an earlier run's listing may still be on its way.
//!
//! Keepers can go back too, and outvote the last one that has a listing. **So all of a run's keepers must have answered, and
//! none against it, unless it is *witnessed*** by a memory that is on no volume: the seal of a run that claimed a mark, or a quorum
//! of keepers that are for it *firsthand*, having been given one in their present runs. A run claims nothing until it has passed that
//! test. Only on a disk that has never been current does it claim at once, and nothing is a witness for such a disk.
//!
//! A keeper that may never have been given the mark is swapped only after half of the keepers have been, or all
//! the rest and at least a third. So no change of keepers lets a disk pass. If a change was only called off, a sealed run may
//! go by the marks that lapsed meanwhile, once all its keepers have answered.
//!
//! A run is old if its disk lacks a listed mark, or too few keepers can tell. It lists a void mark, so that neither
//! this disk nor the history that it has left can pass at a later start. No timeout decides anything.
//!
//! Once a quorum holds the mark of a current run, every later listing is of a higher *era*. So a mark of a
//! lower one, as a keeper that goes back may show, says nothing against the disk.
//!
//! A run that an operator vouches for may vote unseen by a mate. So it lists even with keepers that it cannot hear.

mod history;
mod keepers;
mod offers;
mod register;
mod unheard;

use std::cmp::Reverse;
use std::time::Duration;

use edgeward_paxos::{Member, Standing};
use edgeward_schema::{
    Catalog, Header, Judgement, Keeping, Level, LogRecord, Mark, Pace, PeerMessage,
};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

use history::History;
pub use keepers::keepers;
use keepers::{claiming_quorum, listing_quorum};
use register::Register;
use unheard::Unheard;

use crate::output::{Output, Outputs};
use crate::peers::Detector;
use crate::report::Event;
use crate::time::{Instant, ms};
use crate::timeouts;

/// How often a disk that is being written is listed.
const LIST_EVERY: Duration = ms(1000);
/// The same while votes wait for it. A storm of moves shares its listings.
const HURRIED_EVERY: Duration = ms(4);
/// How often a keeper is asked although nothing has changed, since its own disk may have gone back.
const REFRESH_EVERY: Duration = ms(30_000);
/// A start says whom it is waiting for once a keeper has left so many questions unanswered.
const NOTABLE_SILENCE: u32 = 8;

/// This node's mark with its keepers, and the marks that it keeps for others.
pub struct Marks {
    me: Member,
    run: Run,
    standing: Standing,
    /// Whether it is current whatever the keepers hold.
    is_vouched_for: bool,
    /// What has yet to be reported of a change of standing.
    news: Option<Event>,
    /// Whether the last news was bad, so that the end of that is news too.
    has_complained: bool,
    history: History,
    keepers: Vec<Keeper>,
    /// Votes wait for the log to be listed this far.
    wanted: Lsn,
    /// No question is due before this time, unless the log passes this position or something is heard.
    rests_until: (Instant, Lsn),
    register: Register,
    judgement: Judgement,
}

/// See [`Marks::doubts_solos`].
struct Doubt {
    holds: bool,
    /// What the log says.
    logged: bool,
}

struct Run {
    id: u32,
    /// That of the marks that it lists now.
    era: u32,
    claim: Claim,
    /// Whether it is a founding disk that knew of no leader at the start, had never claimed a mark, and has not been found out.
    is_first: bool,
    /// Whether it lists with keepers that have not answered.
    lists_unanswered: bool,
    /// Whether the disk has lost nothing since a run on this host that claimed a mark.
    is_sealed: bool,
    /// Whether the cluster's level lets keepers say that they are firsthand.
    hears_firsthand: bool,
    /// The version of the catalog that the disk had.
    found_catalog: Option<u64>,
    /// Whether the cluster has had at most one other layout between that and the present one.
    is_layout_recent: bool,
    has_operators_word: bool,
    solos: Doubt,
    unheard: Unheard,
}

/// What a keeper's answer says of the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    For,
    Against,
    /// It may not have been a keeper when something that the disk lacks was listed.
    Blank,
}

/// A run must be in its disk's history before any keeper holds its mark.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim {
    Unlogged,
    LoggedAt(Lsn),
    Synced,
}

struct Keeper {
    node: NodeId,
    answer: Option<Answer>,
    /// The last question, and when it was put.
    asked: Option<(Keeping, Instant)>,
    /// The questions since its last answer.
    unanswered: u32,
}

#[derive(Clone, Copy)]
struct Answer {
    /// The keeper's disk and run.
    from: (Member, u32),
    mark: Option<Mark>,
    is_firsthand: bool,
}

impl Marks {
    /// The disk lacks nothing that matters: this run made it, it has caught up, or an operator says so.
    pub fn vouch(&mut self) {
        (self.run.is_first, self.rests_until) = Default::default();
        // Its own void marks must come to say nothing either.
        self.run.era += u32::from(self.standing == Standing::Old);
        (self.standing, self.is_vouched_for) = (Standing::Current, true);
    }

    /// The same for a disk that has caught up, but perhaps not in the partitions that it had alone.
    pub fn heal(&mut self, doubts_solos: bool) {
        self.vouch();
        self.run.solos.holds = doubts_solos;
    }

    /// Whether the disk is still old in any partition of which it is the only member, whatever its standing.
    #[inline]
    pub fn doubts_solos(&self) -> bool {
        self.run.solos.holds
    }

    /// It lacks nothing at all, on an operator's word, after which only the keepers may ever hear of this run.
    pub fn vouch_unwitnessed(&mut self) {
        self.heal(false);
        self.run.has_operators_word = true;
        self.run.lists_unanswered |= self.history.has_room_after(self.judgement.era);
    }

    /// A seal shows that the disk has lost nothing since these runs.
    pub fn note_sealed(&mut self, mut runs: impl Iterator<Item = u32>) {
        self.run.is_sealed = runs.any(|id| self.history.runs().iter().any(|it| it.run_id == id));
    }

    /// The disk has gone back, as `why` shows.
    pub fn found_old(&mut self, why: String) {
        if std::mem::replace(&mut self.standing, Standing::Old) != Standing::Old {
            self.news = Some(Event::DiskWentBack { why });
        }
    }

    /// Whether the disk has never voted before, if it is current. That holds only in a large cluster, where such a
    /// run does not vote until its keepers have its mark, or an operator ends that wait.
    pub fn is_first_run(&self) -> bool {
        self.run.is_first && !self.keepers.is_empty() && self.standing != Standing::Old
    }

    /// A keeper whose answer could still show a current disk to be old.
    #[inline]
    pub fn unheard_keeper(&self) -> Option<NodeId> {
        let is_in_doubt = || !self.run.is_sealed || self.history.has_doubts();
        self.run.unheard.first().filter(|_| !self.is_vouched_for && is_in_doubt())
    }

    /// Has the log listed up to `through` at once.
    pub fn hurry(&mut self, through: Lsn) {
        if through > self.wanted {
            (self.wanted, self.rests_until) = (through, Default::default());
        }
    }

    /// How far the log is listed: no disk that lacks any of that can be current at a later start.
    pub fn listed(&self) -> Lsn {
        let Some(last) = listing_quorum(self.keepers.len()).checked_sub(1) else {
            return Lsn(u64::MAX);
        };
        let mut held = Vec::from_iter(self.own_marks().filter(|it| it.era == self.run.era));
        held.sort_by_key(|mark| Reverse(mark.through));
        held.get(last).map_or(Lsn(0), |mark| mark.through)
    }

    /// `saved` is what [`Self::all`] gave, and then the marks of the log.
    pub(crate) fn new(
        (me, run_id): (Member, u32),
        saved: &[(Member, Mark)],
        judgement: Judgement,
        doubts_solos: bool,
    ) -> Self {
        let (mut history, mut register) = (History::default(), Register::default());
        for (disk, mark) in saved.iter().copied() {
            if disk == me { history.note(mark) } else { register.restore(disk, mark) }
        }
        Self {
            me,
            run: Run {
                id: run_id,
                era: judgement.era + 1,
                claim: Claim::Unlogged,
                is_first: false,
                lists_unanswered: false,
                is_sealed: false,
                hears_firsthand: false,
                found_catalog: None,
                is_layout_recent: false,
                solos: Doubt { holds: doubts_solos, logged: doubts_solos },
                has_operators_word: false,
                unheard: Unheard::default(),
            },
            standing: Standing::Unknown,
            is_vouched_for: false,
            news: None,
            has_complained: false,
            history,
            keepers: Vec::new(),
            wanted: Lsn(0),
            rests_until: Default::default(),
            register,
            judgement,
        }
    }

    /// The run begins on a log that ends at `found`.
    pub(crate) fn start(
        &mut self,
        found: Lsn,
        is_empty: bool,
        peers: &Detector,
        outputs: &mut Outputs,
    ) {
        self.run.is_first =
            is_empty && self.me == Member::founding(self.me.node) && self.history.runs().is_empty();
        if let Some(ended) = self.history.end_last_run(found) {
            outputs.log(LogRecord::Mark(self.me, ended));
        }
        // It has listed nothing yet, so its keepers will have no mark.
        if self.judgement.keepers == [None; Mark::KEEPERS] {
            self.log_judgement(
                Judgement { keepers: disks(&self.keepers, peers), ..self.judgement },
                outputs,
            );
        }
        if self.judgement.is_old && !self.is_vouched_for {
            self.found_old("an earlier run found that, and it has not caught up since".into());
        }
        // A seal keeps its verdict only until the first batch is synced.
        if self.standing == Standing::Old {
            self.log_judgement(Judgement { is_old: true, ..self.judgement }, outputs);
        }
    }

    #[inline]
    pub(crate) fn standing(&self) -> Standing {
        self.standing
    }

    pub(crate) fn has_operators_word(&self) -> bool {
        self.run.has_operators_word
    }

    /// What has been logged of its standing, and of the [losses](crate::losses()) that it knew of.
    pub fn judgement(&self) -> Judgement {
        self.judgement
    }

    pub(crate) fn judge_losses(&mut self, losses: u64, outputs: &mut Outputs) {
        if self.standing == Standing::Current {
            self.log_judgement(Judgement { losses, is_old: false, ..self.judgement }, outputs);
        }
    }

    fn log_judgement(&mut self, judgement: Judgement, outputs: &mut Outputs) {
        // This comes first, or a crash could leave the disk healed and in no doubt.
        if std::mem::replace(&mut self.run.solos.logged, self.run.solos.holds)
            != self.run.solos.holds
        {
            outputs.log(LogRecord::DoubtsSolos(self.run.solos.holds));
        }
        if std::mem::replace(&mut self.judgement, judgement) != judgement {
            outputs.log(LogRecord::Judged(judgement));
        }
    }

    /// What a checkpoint must save.
    pub(crate) fn all(&self) -> Vec<(Member, Mark)> {
        self.history.runs().iter().map(|run| (self.me, *run)).chain(self.register.all()).collect()
    }

    /// The keepers that a run of unknown standing is waiting for.
    pub(crate) fn awaited(&self) -> Vec<NodeId> {
        let silent = self.keepers.iter().filter(|it| it.answer.is_none() || it.unanswered > 0);
        silent.map(|it| it.node).filter(|_| self.standing == Standing::Unknown).collect()
    }

    /// Its keepers.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().map(|it| it.node)
    }

    /// Whether those that pass the `test` are most of them, or half if it `takes_half`.
    pub fn has_quorum(&self, takes_half: bool, test: impl Fn(NodeId) -> bool) -> bool {
        let quorum = if takes_half { listing_quorum } else { claiming_quorum };
        self.keepers().filter(|it| test(*it)).count() >= quorum(self.keepers.len())
    }

    /// Whether as many keepers have answered this run as a listing needs.
    pub fn has_heard_keepers(&self) -> bool {
        let heard = self.keepers.iter().filter(|it| it.answer.is_some());
        heard.count() >= listing_quorum(self.keepers.len())
    }

    /// Must come before the `new` catalog is logged.
    pub(crate) fn relieve(&mut self, old: &Catalog, new: &Catalog, outputs: &mut Outputs) {
        self.register.relieve(self.me.node, (old, new), outputs);
    }

    pub(crate) fn on_catalog(&mut self, catalog: &Catalog) {
        let nodes = keepers(catalog, self.me.node);
        self.run.hears_firsthand = catalog.level >= Level::THIRD;
        if self.run.found_catalog.is_none() && self.history.has_doubts() {
            self.run.unheard.add_draining(self.me.node, catalog);
            self.judgement.keepers.iter().flatten().for_each(|it| self.run.unheard.add(it.node));
        }
        let found = *self.run.found_catalog.get_or_insert(catalog.version);
        self.run.is_layout_recent = catalog.is_layout_recent(found);
        self.rests_until = Default::default();
        self.keepers.retain(|keeper| nodes.contains(&keeper.node));
        self.run.unheard.on_catalog(catalog, &nodes);
        for node in nodes {
            if self.keepers.iter().all(|keeper| keeper.node != node) {
                if self.standing == Standing::Unknown {
                    self.run.unheard.add(node);
                }
                self.keepers.push(Keeper { node, answer: None, asked: None, unanswered: 0 });
            }
        }
    }

    pub(crate) fn on_message(
        &mut self,
        header: &Header,
        message: Keeping,
        catalog: &Catalog,
        outputs: &mut Outputs,
    ) {
        if let Keeping::Offer { disk, mark } = message {
            let ends = (header.from.node, self.me.node);
            return self.register.on_offer(ends, (disk, mark), catalog, outputs);
        }
        let (Keeping::Held { run_id, mark } | Keeping::HeldFirsthand { run_id, mark }) = message
        else {
            return self.register.on_question((header, self.me.node), message, catalog, outputs);
        };
        self.rests_until = Default::default();
        // This needs no quorum, since no later run can have made up for the loss.
        if !self.is_vouched_for
            && mark.is_some_and(|mark| self.history.has_lost_end_of(mark, self.run.id))
        {
            self.found_old(format!("it lacks what its keeper {} has on record", header.from.node));
        }
        if run_id == self.run.id {
            self.run.unheard.on_answer(header.from.node);
        }
        // An old disk has an old catalog, whose keepers may have been relieved long ago.
        let knows_keepers =
            header.catalog_version <= catalog.version || self.standing != Standing::Unknown;
        let keeper = self.keepers.iter_mut().find(|it| it.node == header.from.node);
        if let Some(keeper) = keeper.filter(|_| run_id == self.run.id && knows_keepers) {
            let from = (header.from, header.run_id);
            // It may have answered before it knew of the level.
            let has_swapped = matches!(keeper.asked, Some((Keeping::Swap { expected, new }, _))
                if mark == Some(new) && mark != expected && !new.is_void());
            let is_firsthand = matches!(message, Keeping::HeldFirsthand { .. })
                || has_swapped && keeper.answer.is_some_and(|it| it.from == from);
            keeper.answer = Some(Answer { from, mark, is_firsthand });
            keeper.unanswered = 0;
            if let Some(held) = mark {
                let least = held.era.saturating_add((held.run_id != run_id).into());
                self.run.era = self.run.era.max(least);
            }
            // Its replicas may then vote in this very turn.
            if self.standing == Standing::Unknown {
                self.judge();
            }
        }
    }

    /// Judges the answers so far, and sends what is due. See [`crate::Cluster::list`].
    pub(crate) fn advance(
        &mut self,
        (last, synced, position): (Lsn, Lsn, Lsn),
        (catalog, peers): (&Catalog, &mut Detector),
        now: Instant,
        outputs: &mut Outputs,
    ) {
        self.register.send_answers((last, synced), outputs);
        self.register.hand_on(self.me.node, (catalog, peers), now, outputs);
        let is_settled = self.standing == Standing::Current && self.run.claim == Claim::Synced;
        if is_settled && now < self.rests_until.0 && position <= self.rests_until.1 {
            return;
        }
        // A keeper may restart at any time.
        self.rests_until = (now + timeouts::ASK_AGAIN, Lsn(u64::MAX));
        if self.standing == Standing::Unknown {
            self.judge();
        }
        if let Some(event) = self.news.take().or_else(|| self.other_news()) {
            self.has_complained = event != Event::DiskIsCurrent;
            outputs.push(Output::Event(event));
        }
        match self.run.claim {
            Claim::Unlogged if self.has_reason_to_claim() => self.log_claim(last, outputs),
            Claim::LoggedAt(record) if record <= synced => self.run.claim = Claim::Synced,
            _ => {}
        }
        self.follow_doubt(now, outputs);
        self.log_judgement(self.present_judgement(peers), outputs);
        for at in 0..self.keepers.len() {
            self.keepers[at].forget_if_restarted(peers);
            let question = self.question_for(&self.keepers[at], position);
            let keeper = &mut self.keepers[at];
            if now >= keeper.due_at(question, self.wanted, peers) {
                // Only a monitored peer is reached round a bad link.
                if keeper.unanswered > 0 {
                    peers.monitor(keeper.node, Pace::Slow, now);
                }
                keeper.asked = Some((question, now));
                keeper.unanswered = keeper.unanswered.saturating_add(1);
                outputs.send(keeper.node, PeerMessage::Keeping(Box::new(question)));
            }
            self.rests_until.0 =
                self.rests_until.0.min(keeper.due_at(question, self.wanted, peers));
            if question == Keeping::Read || position < self.wanted {
                self.rests_until.1 = position;
            }
        }
    }

    /// Whether its claim would leave the end of the last run in doubt.
    fn would_doubt(&self) -> bool {
        !self.run.is_sealed && self.unheard_keeper().is_some()
    }

    /// The log ends at `last`.
    fn log_claim(&mut self, last: Lsn, outputs: &mut Outputs) {
        let doubted = self.would_doubt().then(|| self.history.doubt_last_run()).flatten();
        let is_answered = self.keepers.iter().any(|it| it.answer.is_some());
        let era = if is_answered { 0 } else { self.run.era };
        let run = Mark { era, ..Mark::void(self.run.id) };
        self.history.note(run);
        doubted.into_iter().chain([run]).for_each(|it| outputs.log(LogRecord::Mark(self.me, it)));
        self.run.claim = Claim::LoggedAt(Lsn(last.0 + 1 + u64::from(doubted.is_some())));
    }

    /// Asks the relieved keepers that could still show the disk to be old, or ends the doubt if there is nobody.
    fn follow_doubt(&mut self, now: Instant, outputs: &mut Outputs) {
        if self.unheard_keeper().is_some() {
            let due = self.run.unheard.take_due(now, now + LIST_EVERY).iter();
            for node in due.filter(|node| self.keepers.iter().all(|it| it.node != **node)) {
                outputs.send(*node, PeerMessage::Keeping(Box::new(Keeping::Read)));
            }
        } else if self.standing == Standing::Current {
            self.history.confirm().iter().for_each(|it| outputs.log(LogRecord::Mark(self.me, *it)));
        }
    }

    fn other_news(&self) -> Option<Event> {
        let has_waited = || self.keepers.iter().any(|it| it.unanswered >= NOTABLE_SILENCE);
        match (self.standing, self.has_complained) {
            (Standing::Current, true) => Some(Event::DiskIsCurrent),
            (Standing::Unknown, false) if has_waited() => {
                Some(Event::AwaitingKeepers { keepers: self.awaited() })
            }
            _ => None,
        }
    }

    fn present_judgement(&self, peers: &Detector) -> Judgement {
        let mut judgement = Judgement { is_old: self.standing == Standing::Old, ..self.judgement };
        if self.standing == Standing::Current {
            judgement.keepers = disks(&self.keepers, peers);
            if self.unheard_keeper().is_some() {
                self.run.unheard.keep_among(&mut judgement.keepers, &self.judgement.keepers);
            }
            let of_this_era = self.own_marks().filter(|it| it.era == self.run.era);
            if of_this_era.count() >= claiming_quorum(self.keepers.len()).max(1) {
                judgement.era = self.run.era;
            }
        }
        judgement
    }

    /// The marks of this run that keepers hold.
    fn own_marks(&self) -> impl Iterator<Item = Mark> {
        let held = self.keepers.iter().filter_map(|keeper| keeper.answer?.mark);
        held.filter(|it| it.run_id == self.run.id && !it.has_lapsed)
    }

    fn word(&self, keeper: &Keeper) -> Option<Word> {
        let Answer { from: (disk, _), mark, .. } = keeper.answer?;
        let is_contained = mark.is_some_and(|it| self.history.contains(it));
        let is_known = self.judgement.keepers.contains(&Some(disk));
        // The sealed run has lost nothing, whoever it listed with. A later one could have passed other keepers
        // only by swapping a mark with one of these, unless the keepers changed twice before they changed back.
        let is_reinstated = is_known && self.run.is_sealed && self.run.is_layout_recent;
        Some(match mark {
            Some(mark) if !is_contained && mark.era >= self.judgement.era => Word::Against,
            Some(mark) if mark.has_lapsed && !(is_contained && is_reinstated) => Word::Blank,
            _ if is_contained || is_known => Word::For,
            // A run that met only new keepers cannot have known the era.
            Some(_) => Word::Against,
            None => Word::Blank,
        })
    }

    fn saying(&self, word: Word) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().filter(move |it| self.word(it) == Some(word)).map(|it| it.node)
    }

    /// How many keepers must be for the disk: half, or a third if the rest are blank.
    fn witnesses(&self) -> usize {
        let all = self.keepers.len();
        (all - self.saying(Word::Blank).count()).clamp(all.div_ceil(3), listing_quorum(all))
    }

    /// Whether it may do without the word of a few keepers.
    fn is_witnessed(&self) -> bool {
        let firsthand =
            self.keepers.iter().filter(|it| it.answer.is_some_and(|it| it.is_firsthand));
        let agreeing = firsthand.filter(|it| self.word(it) == Some(Word::For));
        let has_witness = self.run.is_sealed
            || self.run.claim != Claim::Unlogged
            || agreeing.count() >= claiming_quorum(self.keepers.len());
        let has_lapsed =
            |it: &&Keeper| it.answer.and_then(|it| it.mark).is_some_and(|it| it.has_lapsed);
        let mut lapsed = self.keepers.iter().filter(has_lapsed);
        (!self.run.hears_firsthand || has_witness && self.judgement.era > 0)
            && (self.run.claim != Claim::Unlogged
                || !lapsed.any(|it| self.word(it) == Some(Word::For)))
    }

    fn judge(&mut self) {
        let all = self.keepers.len();
        let needs_all = have_all_answered(&self.keepers) && !self.is_witnessed();
        let too_many = if needs_all { 1 } else { listing_quorum(all) };
        let may_pass = self.is_witnessed() || needs_all && self.saying(Word::Against).count() == 0;
        if may_pass && self.own_marks().count() >= claiming_quorum(all) {
            self.standing = Standing::Current;
        } else if self.saying(Word::Against).count() >= too_many {
            let nodes =
                Vec::from_iter(self.saying(Word::Against).map(|it| it.to_string())).join(", ");
            self.found_old(format!("it lacks what its keepers have on record ({nodes})"));
        } else if self.saying(Word::Against).chain(self.saying(Word::Blank)).count()
            > all - self.witnesses()
        {
            (self.standing, self.news) = (Standing::Old, Some(Event::KeepersChanged));
        }
    }

    /// Runs that end before they could list anything must not crowd the others out of the history.
    fn has_reason_to_claim(&self) -> bool {
        match self.standing {
            Standing::Unknown => {
                let (all, agreeing) = (self.keepers.len(), self.saying(Word::For).count());
                (self.is_witnessed() || have_all_answered(&self.keepers) || self.judgement.era == 0)
                    && (!self.would_doubt() || self.history.has_room_for_doubt())
                    && agreeing >= self.witnesses()
                    && agreeing + self.saying(Word::Blank).count() >= claiming_quorum(all)
            }
            Standing::Current => {
                self.keepers.iter().any(|it| self.run.lists_unanswered || it.answer.is_some())
            }
            _ => false,
        }
    }

    fn may_claim_with(&self, keeper: &Keeper) -> bool {
        match self.word(keeper) {
            Some(Word::Blank) => self.own_marks().count() >= self.witnesses(),
            word => word == Some(Word::For),
        }
    }

    fn question_for(&self, keeper: &Keeper, position: Lsn) -> Keeping {
        let void = Mark { era: self.run.era, ..Mark::void(self.run.id) };
        let Some(Answer { mark: expected, is_firsthand, .. }) = keeper.answer else {
            return match (self.standing, self.run.claim) {
                (Standing::Current, Claim::Synced) if self.run.lists_unanswered => {
                    Keeping::Succeed {
                        runs: self.history.ids(self.run.id),
                        new: Mark { through: position, ..void },
                    }
                }
                _ => Keeping::Read,
            };
        };
        let new = match self.standing {
            Standing::Old => void,
            _ if self.run.claim != Claim::Synced => return Keeping::Read,
            Standing::Unknown if !self.may_claim_with(keeper) => return Keeping::Read,
            _ => Mark { through: position, ..void },
        };
        let is_secondhand = self.run.hears_firsthand && !is_firsthand && !new.is_void();
        if expected == Some(new) && !is_secondhand {
            Keeping::Read
        } else {
            Keeping::Swap { expected, new }
        }
    }
}

fn have_all_answered(keepers: &[Keeper]) -> bool {
    keepers.iter().all(|it| it.answer.is_some())
}

fn disks(keepers: &[Keeper], peers: &Detector) -> [Option<Member>; Mark::KEEPERS] {
    std::array::from_fn(|at| keepers.get(at).map(|it| peers.member(it.node)))
}

impl Keeper {
    /// It may have come back without the mark.
    fn forget_if_restarted(&mut self, peers: &Detector) {
        let has_ended = |Answer { from: (disk, run_id), .. }: &mut Answer| {
            peers.member(disk.node) != *disk
                || peers.run_id(disk.node).is_some_and(|present| present != *run_id)
        };
        if self.answer.take_if(has_ended).is_some() {
            self.asked = None;
        }
    }

    fn due_at(&self, question: Keeping, wanted: Lsn, peers: &Detector) -> Instant {
        let Some((asked, asked_at)) = self.asked else { return Instant::default() };
        let sent = if let Keeping::Swap { new, .. } = asked { Some(new) } else { None };
        let gap = match question {
            Keeping::Swap { new, .. }
                if sent.is_none_or(|it| (it.is_void(), it.era) != (new.is_void(), new.era)) =>
            {
                Duration::ZERO
            }
            Keeping::Succeed { .. } if asked == Keeping::Read => Duration::ZERO,
            Keeping::Swap { .. } if sent.is_some_and(|it| it.through < wanted) => HURRIED_EVERY,
            _ if self.unanswered > 0 => {
                let patience = timeouts::ASK_AGAIN + 2 * peers.round_trip(self.node);
                patience.saturating_mul(self.unanswered).min(LIST_EVERY)
            }
            Keeping::Swap { expected: Some(held), new } if new.covers(held) => {
                if held.through < wanted { timeouts::ASK_AGAIN } else { LIST_EVERY }
            }
            Keeping::Swap { .. } => timeouts::ASK_AGAIN,
            _ => REFRESH_EVERY,
        };
        asked_at + gap
    }
}
