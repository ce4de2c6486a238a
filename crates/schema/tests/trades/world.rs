//! Trades among three partitions of one key each, with a log step as the unit.
//!
//! A message that could once be sent may arrive at any later time, any number of times or never. So there is no
//! network, only facts that allow messages, and a coordinator that has died is one that takes no more steps.

const PARTITIONS: usize = 3;
const MOST_ATTEMPTS: usize = 3;

pub(crate) struct Rules {
    /// Each request's partitions, its decider first.
    pub(crate) requests: Vec<Vec<usize>>,
    /// The request of each attempt, the oldest attempt first.
    pub(crate) attempts: Vec<usize>,
    pub(crate) ids: Ids,
    pub(crate) mistake: Option<Mistake>,
}

/// What the requests have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ids {
    Apart,
    /// They have one ID. A request of one partition stands for a plain write.
    Reused,
    /// They are one trade, whose coordinators prefer different deciders. The first's is at level 3, and marks nothing.
    Repeated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mistake {
    /// A coordinator that has asked for the decision, and heard nothing, releases the holds.
    ReleasingInDoubt,
    /// The decider tells an inquirer that an attempt has not committed, and lets it commit later.
    NotFencing,
    /// It drops a decision once one participant has committed.
    ClearingEarly,
    /// It drops decisions with its results.
    DecisionsExpiring,
    /// A participant does not remember that it has prepared an attempt.
    PreparingTwice,
    /// A coordinator takes the request's result for that of its own attempt.
    CommittingOnARepeat,
    AcceptingForgottenIds,
    ReadingThroughHolds,
    WritingThroughHolds,
    AlwaysWaiting,
    /// A coordinator answers its client as soon as it has the decision.
    AnsweringBeforeCommits,
    /// A decider gives a request's outcome while it has a decision that may be that request's.
    TellingBeforeClearing,
    /// A participant does not remember the request's ID.
    NotMarking,
    /// It holds its key for a trade that it has decided.
    HoldingItsOwnDecision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// The coordinator of an attempt asks for the decision.
    Ask(usize),
    GiveUp(usize),
    /// It tells its client that the request has applied.
    Answer(usize),
    /// The decider tells a client, or the coordinator of a retry, what became of this request.
    Outcome(usize),
    /// An attempt's message is applied by its decider.
    Decide(usize),
    Inquire(usize),
    Clear(usize),
    /// Or by this participant.
    Prepare(usize, usize),
    Commit(usize, usize),
    Release(usize, usize),
    /// A partition forgets all its results.
    Expire(usize),
    /// It applies a plain write.
    Write(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct World {
    partitions: [Partition; PARTITIONS],
    attempts: [Attempt; MOST_ATTEMPTS],
    /// Whether a client could have written, after its answer, to a partition that had yet to apply its part.
    has_answered_early: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Partition {
    /// How often each request has changed the key.
    applied: [u8; MOST_ATTEMPTS],
    hold: Option<usize>,
    has_changed_under_hold: bool,
    /// The attempts that have a result: they have prepared, or are fenced.
    seen: [bool; MOST_ATTEMPTS],
    /// The requests that have one.
    answered: [bool; MOST_ATTEMPTS],
    /// The request for which it has marked an ID that several have.
    mark: Option<usize>,
    has_forgotten: bool,
    decisions: [bool; MOST_ATTEMPTS],
}

/// What has ever been true of an attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    prepared: [bool; PARTITIONS],
    committed: [bool; PARTITIONS],
    has_asked: bool,
    may_commit: bool,
    may_release: bool,
}

impl Rules {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn decider(&self, attempt: usize) -> usize {
        self.requests[self.attempts[attempt]][0]
    }

    fn others(&self, attempt: usize) -> &[usize] {
        &self.requests[self.attempts[attempt]][1..]
    }

    /// The older waits for the younger. So may an attempt that holds nothing.
    fn waits(&self, attempt: usize, at: usize, holder: usize) -> bool {
        attempt < holder || self.others(attempt) == [at] || self.makes(Mistake::AlwaysWaiting)
    }
}

impl World {
    pub(crate) fn steps(&self, rules: &Rules) -> Vec<Step> {
        let mut steps: Vec<_> =
            (0..PARTITIONS).flat_map(|at| [Step::Expire(at), Step::Write(at)]).collect();
        let mut allow = |is_allowed: bool, step| steps.extend(is_allowed.then_some(step));
        for (number, it) in self.attempts.iter().enumerate().take(rules.attempts.len()) {
            let others = rules.others(number);
            let count = |flags: [bool; PARTITIONS]| others.iter().filter(|at| flags[**at]).count();
            let enough = if rules.makes(Mistake::ClearingEarly) { 1 } else { others.len() };
            allow(count(it.prepared) == others.len() && !it.may_release, Step::Ask(number));
            allow(!it.has_asked || rules.makes(Mistake::ReleasingInDoubt), Step::GiveUp(number));
            allow(it.has_asked, Step::Decide(number));
            let is_hasty = it.may_commit && rules.makes(Mistake::AnsweringBeforeCommits);
            let is_done = count(it.committed) == others.len() && !others.is_empty();
            allow(is_done || is_hasty, Step::Answer(number));
            allow(true, Step::Outcome(rules.attempts[number]));
            allow(count(it.prepared) > 0, Step::Inquire(number));
            allow(count(it.committed) >= enough, Step::Clear(number));
            for &at in others {
                allow(true, Step::Prepare(number, at));
                allow(it.may_commit, Step::Commit(number, at));
                allow(it.may_release, Step::Release(number, at));
            }
        }
        steps
    }

    pub(crate) fn take(&mut self, step: Step, rules: &Rules) {
        match step {
            Step::Ask(number) => self.attempts[number].has_asked = true,
            Step::GiveUp(number) => self.attempts[number].may_release = true,
            Step::Answer(number) => self.answer(rules.attempts[number], rules),
            Step::Outcome(request) => self.give_outcome(request, rules),
            Step::Prepare(number, at) => self.prepare(number, at, rules),
            Step::Decide(number) => self.decide(number, rules),
            Step::Inquire(number) => {
                let decider = &mut self.partitions[rules.decider(number)];
                decider.seen[number] |= !(decider.decisions[number]
                    || decider.refuses(rules)
                    || rules.makes(Mistake::NotFencing));
                self.tell(number, rules);
            }
            Step::Clear(number) => self.partitions[rules.decider(number)].decisions[number] = false,
            Step::Commit(number, at) => {
                let partition = &mut self.partitions[at];
                if partition.hold.take_if(|it| *it == number).is_some() {
                    partition.applied[rules.attempts[number]] += 1;
                }
                self.attempts[number].committed[at] = true;
            }
            Step::Release(number, at) => {
                let partition = &mut self.partitions[at];
                partition.hold.take_if(|it| *it == number);
                partition.seen[number] |= !partition.refuses(rules);
            }
            Step::Expire(at) => {
                let partition = &mut self.partitions[at];
                (partition.seen, partition.answered, partition.mark) = Default::default();
                partition.has_forgotten = true;
                if rules.makes(Mistake::DecisionsExpiring) {
                    partition.decisions = Default::default();
                }
            }
            Step::Write(at) => {
                let partition = &mut self.partitions[at];
                partition.has_changed_under_hold |=
                    partition.hold.is_some() && rules.makes(Mistake::WritingThroughHolds);
            }
        }
    }

    fn prepare(&mut self, number: usize, at: usize, rules: &Rules) {
        let partition = &mut self.partitions[at];
        if partition.refuses(rules) || partition.seen[number] {
            return;
        }
        let request = rules.attempts[number];
        if !partition.take_id(request, rules) {
            partition.seen[number] = true;
            return;
        }
        match partition.hold {
            Some(holder) => partition.seen[number] = !rules.waits(number, at, holder),
            None => {
                partition.hold = Some(number);
                partition.seen[number] = !rules.makes(Mistake::PreparingTwice);
                self.attempts[number].prepared[at] = true;
            }
        }
    }

    fn decide(&mut self, number: usize, rules: &Rules) {
        let (at, request) = (rules.decider(number), rules.attempts[number]);
        let decider = &mut self.partitions[at];
        if decider.answered[request] {
            self.attempts[number].may_commit |= rules.makes(Mistake::CommittingOnARepeat);
        } else if !decider.refuses(rules) && !decider.seen[number] && !decider.knows_id(rules) {
            match decider.hold {
                Some(holder) if rules.waits(number, at, holder) => return,
                Some(_) => decider.seen[number] = true,
                None => {
                    decider.applied[request] += 1;
                    (decider.answered[request], decider.decisions[number]) = (true, true);
                }
            }
        }
        self.tell(number, rules);
    }

    /// Every answer of a decider says whether it has the attempt's decision.
    fn tell(&mut self, number: usize, rules: &Rules) {
        match self.partitions[rules.decider(number)].decisions[number] {
            true => self.attempts[number].may_commit = true,
            false => self.attempts[number].may_release = true,
        }
    }

    fn give_outcome(&mut self, request: usize, rules: &Rules) {
        let decider = &self.partitions[rules.requests[request][0]];
        let mut decisions = rules.attempts.iter().zip(decider.decisions);
        let waits = decisions.any(|(of, is_kept)| *of == request && is_kept);
        if decider.answered[request] && (!waits || rules.makes(Mistake::TellingBeforeClearing)) {
            self.answer(request, rules);
        }
    }

    fn answer(&mut self, request: usize, rules: &Rules) {
        let lacks = |at: &usize| self.partitions[*at].applied[request] == 0;
        self.has_answered_early |= rules.requests[request].iter().any(lacks);
    }

    pub(crate) fn is_in_order(&self) -> bool {
        !self.has_answered_early
    }

    /// Whether every key that can be read shows just the requests that their deciders show.
    pub(crate) fn is_whole(&self, rules: &Rules) -> bool {
        rules.requests.iter().enumerate().all(|(request, partitions)| {
            let decided = self.partitions[partitions[0]].applied[request];
            partitions.iter().map(|at| &self.partitions[*at]).all(|it| {
                it.applied[request] == decided
                    || it.hold.is_some() && !rules.makes(Mistake::ReadingThroughHolds)
            })
        })
    }

    pub(crate) fn is_at_most_once(&self, rules: &Rules) -> bool {
        self.partitions.iter().all(|it| match rules.ids {
            Ids::Apart => it.applied.iter().all(|times| *times <= 1),
            Ids::Reused | Ids::Repeated => it.applied.iter().sum::<u8>() <= 1,
        })
    }

    pub(crate) fn is_isolated(&self) -> bool {
        self.partitions.iter().all(|it| !it.has_changed_under_hold)
    }

    pub(crate) fn has_applied_all(&self, rules: &Rules) -> bool {
        let mut requests = rules.requests.iter().enumerate();
        let has_applied = |(it, all): (usize, &Vec<usize>)| {
            all.iter().all(|at| self.partitions[*at].applied[it] == 1)
        };
        if rules.ids == Ids::Apart { requests.all(has_applied) } else { requests.any(has_applied) }
    }

    /// Whether some attempts wait for each other, so that only a timer could end that.
    pub(crate) fn has_deadlock(&self, rules: &Rules) -> bool {
        let mut stuck = Vec::from_iter(0..rules.attempts.len());
        for _ in 0..MOST_ATTEMPTS {
            let before = stuck.clone();
            stuck.retain(|it| self.awaited(*it, rules).iter().any(|it| before.contains(it)));
        }
        !stuck.is_empty()
    }

    fn awaited(&self, number: usize, rules: &Rules) -> Vec<usize> {
        let it = &self.attempts[number];
        let wanted = match it.has_asked {
            _ if it.may_commit || it.may_release => Vec::new(),
            true => vec![rules.decider(number)],
            false => rules.others(number).iter().copied().filter(|at| !it.prepared[*at]).collect(),
        };
        let holder = |at: usize| self.partitions[at].hold.filter(|it| rules.waits(number, at, *it));
        wanted.into_iter().filter_map(holder).collect()
    }

    /// Whether the partitions' own leaders can end every hold and decision, by steps that they are allowed.
    pub(crate) fn can_tidy_up(&self, rules: &Rules) -> bool {
        let mut world = self.clone();
        for _ in 0..3 {
            for step in world.steps(rules) {
                let is_due = match step {
                    Step::Release(it, _) => !world.partitions[rules.decider(it)].decisions[it],
                    _ => matches!(step, Step::Inquire(_) | Step::Commit(..) | Step::Clear(_)),
                };
                if is_due {
                    world.take(step, rules);
                }
            }
        }
        world.partitions.iter().all(|it| it.hold.is_none() && !it.decisions.contains(&true))
    }
}

impl Partition {
    fn knows_id(&self, rules: &Rules) -> bool {
        rules.ids != Ids::Apart && (self.mark.is_some() || self.answered.contains(&true))
    }

    /// Whether it may hold its key for the request, whose ID it has then marked.
    fn take_id(&mut self, request: usize, rules: &Rules) -> bool {
        if rules.ids == Ids::Repeated && request == 0 {
            return true;
        } else if !self.knows_id(rules) {
            let marks = rules.ids != Ids::Apart && !rules.makes(Mistake::NotMarking);
            self.mark = marks.then_some(request);
            return true;
        }
        match self.mark {
            Some(marked) => marked == request || rules.ids == Ids::Repeated,
            None => rules.ids == Ids::Repeated && rules.makes(Mistake::HoldingItsOwnDecision),
        }
    }

    fn refuses(&self, rules: &Rules) -> bool {
        self.has_forgotten && !rules.makes(Mistake::AcceptingForgottenIds)
    }
}
