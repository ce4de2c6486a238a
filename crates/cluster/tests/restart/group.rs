//! One configuration, one decision, and members that restart on any disk that they have ever had.
//!
//! The first majority of each of the first f_z + 1 groups votes for the decision. A member *denies* it by
//! being free to vote while it neither holds it nor owes it, and a quorum of denials could elect without it.
//! No step asks whether a member has heard of the configuration, so this covers one that its disk predates.
//! Each member has one keeper that never fails, which is what [`crate::marks`] shows its keepers to amount to.

use edgeward_cluster::Standing;

use crate::group_rules::{Decision, Fault, Mistake, Rules};

/// A set of members, or of one member's runs.
type Set = u16;

const RUNS: usize = 7;
/// Only configurations of up to this many members have seals.
const SEALED: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    /// A leader asks the voters' present runs.
    Propose,
    Vote(usize),
    /// A listing arrives, perhaps long after its run has ended.
    List(usize),
    Claim(usize),
    Heal(usize),
    Pay(usize),
    Report {
        from: usize,
        to: usize,
    },
    /// In a configuration of more than three, a member takes in one step all the reports that it votes on.
    Gather {
        from: Set,
        to: usize,
    },
    Suffer(usize, Fault),
    StartOn(usize, Fault, Disk),
}

/// A run's position is whether it holds the decision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    runs: Set,
    holding: Set,
    /// Whether it has healed in debt.
    has_carried: bool,
    /// Whether that was a debt which a reporter had only passed on.
    has_carried_hearsay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seal {
    disk: Disk,
    /// The runs that this host has had since it booted, if there are verdicts.
    hosted: Set,
    /// The unbroken line of runs since one that had caught up, if there is one.
    line: Set,
    /// The same since one that was current.
    current_line: Set,
    met: [Set; SEALED],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    standing: Standing,
    is_asked: bool,
    is_vouched: bool,
    has_denied: bool,
    reported: Set,
    /// The same, if runs can freeze. It is kept exact when the others are not.
    reporters: Set,
    caught_up: Set,
    good: Set,
    /// By the last reports of the disks that are left.
    still_good: Set,
    current: Set,
    creditors: Set,
    /// Whether a reporter has passed on a debt that it carried.
    has_hearsay: bool,
    /// From its seal.
    line: Set,
    current_line: Set,
    attesters: Set,
    firsthand: Set,
    /// The mates that attest `current_line` firsthand.
    backers: Set,
    /// The runs of each mate that it has reported to, and those that its seal names.
    met: [Set; SEALED],
    met_earlier: [Set; SEALED],
    /// The reporters that have named a run which overlaps this one, or have been told of it.
    aware: Set,
}

/// A run that is frozen or has thawed, and the copies that overlap it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Rivalry {
    /// The members that have logged the frozen run, and those that have logged a copy.
    knows_frozen: Set,
    knows_copy: Set,
    /// Those for which a copy has superseded it.
    shuns_frozen: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    number: u8,
    run: Run,
    /// As each run left it.
    disks: [Disk; RUNS],
    /// A run and its position, unless it is void.
    mark: Option<(u8, bool)>,
    /// On its host, and on the other.
    seals: [Option<Seal>; 2],
    frozen: Option<(u8, Run)>,
    /// The number under which that has gone on.
    thawed: Set,
    rivalry: Rivalry,
    is_lost: bool,
    is_harmed: bool,
    vote: Vote,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Vote {
    #[default]
    None,
    Cast,
    /// The disk went back first.
    Unlisted,
    Listed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    members: Vec<Member>,
    is_proposed: bool,
    /// Whether a quorum's runs have ever all denied the decision. Votes for it may still be on their way.
    is_denied: bool,
}

fn one(index: impl Into<usize>) -> Set {
    1 << index.into()
}

fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..(Set::BITS - set.leading_zeros()) as usize).filter(move |it| set & one(*it) != 0)
}

fn one_if(index: usize, test: bool) -> Set {
    Set::from(test) << index
}

impl Rules {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn size(&self) -> usize {
        2 * self.f_d + 1
    }

    fn is_large(&self) -> bool {
        self.f_d > 1 || self.f_z > 0
    }

    fn all(&self) -> Set {
        self.groups().sum()
    }

    fn groups(&self) -> impl Iterator<Item = Set> {
        (0..=2 * self.f_z).map(|group| self.group_of(group * self.size()))
    }

    fn group_of(&self, member: usize) -> Set {
        (one(self.size()) - 1) << (member - member % self.size())
    }

    fn mates(&self, member: usize) -> Set {
        self.group_of(member) & !one(member)
    }

    fn voters(&self) -> impl Iterator<Item = usize> {
        (0..self.size() * (self.f_z + 1)).filter(|it| it % self.size() <= self.f_d)
    }

    fn is_majority(&self, of_one_group: Set) -> bool {
        of_one_group.count_ones() as usize > self.f_d
    }

    fn majorities(&self, set: Set) -> usize {
        self.groups().filter(|group| self.is_majority(group & set)).count()
    }
}

impl Disk {
    fn last(self) -> Set {
        1 << self.runs.ilog2()
    }

    fn holds(self) -> bool {
        self.holding & self.last() != 0
    }

    fn carries_debt(self) -> bool {
        self.has_carried && !self.holds()
    }
}

impl Member {
    fn disk(&self) -> Disk {
        self.disks[usize::from(self.number)]
    }

    fn hold(&mut self) {
        self.disks[usize::from(self.number)].holding |= one(self.number);
        (self.run.creditors, self.run.has_hearsay) = (0, false);
    }

    fn cast_vote(&mut self) {
        self.hold();
        self.vote = Vote::Cast;
    }

    fn list(&mut self) {
        self.set_mark(self.mark.map(|(run, _)| (run, self.disks[usize::from(run)].holds())));
    }

    fn snapshots(&self) -> impl Iterator<Item = Disk> {
        self.disks[..=usize::from(self.number)].iter().flat_map(|disk| {
            let before = (disk.holding == disk.last()).then_some(Disk { holding: 0, ..*disk });
            before.into_iter().chain([*disk])
        })
    }

    fn set_mark(&mut self, mark: Option<(u8, bool)>) {
        self.mark = mark;
        if self.vote == Vote::Cast && mark.is_none_or(|(_, holds)| holds) {
            self.vote = Vote::Listed;
        }
    }

    fn stand(&mut self, standing: Standing) {
        if self.vote == Vote::Cast && !self.disk().holds() {
            self.vote = Vote::Unlisted;
        }
        self.run.standing = standing;
        self.set_mark((standing == Standing::Current).then(|| (self.number, self.disk().holds())));
    }

    fn heal(&mut self, rules: &Rules) {
        let disk = &mut self.disks[usize::from(self.number)];
        disk.has_carried_hearsay |= self.run.has_hearsay;
        disk.has_carried |=
            self.run.has_hearsay || self.run.creditors != 0 && !rules.makes(Mistake::HealingInDebt);
        self.stand(Standing::Current);
    }

    fn owes(&self, rules: &Rules) -> bool {
        let has_lapsed =
            rules.is_majority(self.run.still_good) || rules.makes(Mistake::ForgivingCarriedDebt);
        let has_hearsay = self.run.has_hearsay || self.disk().has_carried_hearsay;
        self.run.creditors != 0
            || self.disk().carries_debt() && (has_hearsay || !has_lapsed)
            || self.run.has_hearsay && self.run.standing != Standing::Current
    }

    fn claim(&mut self, rules: &Rules) {
        let Disk { runs, holding, .. } = self.disk();
        let contains = |(run, holds)| one(run) & if holds { holding } else { runs } != 0;
        match self.mark.is_some_and(contains) || rules.makes(Mistake::TimingOut) {
            true if rules.makes(Mistake::NotFencing) => self.run.standing = Standing::Current,
            true => self.stand(Standing::Current),
            false => self.stand(Standing::Old),
        }
    }

    fn start(&mut self, disk: Disk, rules: &Rules) {
        let matches = |seal: &Seal| {
            seal.disk == disk
                || seal.disk.runs == disk.runs && rules.makes(Mistake::SealWithoutPosition)
        };
        self.is_harmed |= disk != self.disk();
        self.number += 1;
        self.run = Run::default();
        self.disks[usize::from(self.number)] = Disk { runs: disk.runs | one(self.number), ..disk };
        if disk.holds() {
            self.hold();
        }
        if let Some(seal) = self.seals[0].filter(matches) {
            (self.run.line, self.run.met_earlier) = (seal.line, seal.met);
            self.run.current_line = seal.current_line;
            if seal.line != 0 && rules.makes(Mistake::SealGivingStanding) {
                self.run.standing = Standing::Current;
            }
        } else if self.seals[0].is_some_and(|it| it.hosted & disk.last() != 0)
            && !rules.makes(Mistake::OnlyLoggingMismatch)
        {
            self.stand(Standing::Old);
        }
    }

    /// Merges states that differ in nothing that a later step could ask about.
    fn drop_idle_detail(&mut self, may_fail: bool) {
        if !may_fail {
            self.list();
        }
        if !self.is_harmed {
            (self.run.current, self.run.still_good) = (0, 0);
            self.run.good *= Set::from(self.run.standing != Standing::Current);
        }
    }

    /// The runs outside its line that its disk has been through.
    fn former_runs(&self) -> Set {
        let runs = self.disk().runs;
        let knows_thawed = self.frozen.is_some_and(|(number, _)| runs & one(number) != 0);
        (runs | if knows_thawed { self.thawed } else { 0 }) & !self.run.line
    }

    fn has_thawed(&self) -> bool {
        self.thawed == one(self.number)
    }

    /// The members that read nothing from its present run.
    fn shunned_by(&self, rules: &Rules) -> Set {
        let is_shunned = self.has_thawed() && !rules.makes(Mistake::TakingBackSupersededRun);
        if is_shunned { self.rivalry.shuns_frozen } else { 0 }
    }

    /// `from` answers a question, which `tells` it of the run that other reporters have named.
    fn meet(&mut self, from: usize, tells: bool) {
        let (has_thawed, rivalry) = (self.has_thawed(), &mut self.rivalry);
        if has_thawed {
            self.run.aware |= rivalry.knows_copy & one(from) | one_if(from, tells);
        } else if self.frozen.is_some() && self.thawed == 0 {
            let knows = rivalry.knows_frozen & one(from) | one_if(from, tells);
            self.run.aware |= knows;
            rivalry.shuns_frozen |= knows;
            rivalry.knows_copy |= one(from);
        }
    }

    fn met(&self) -> [Set; SEALED] {
        std::array::from_fn(|mate| self.run.met[mate] | self.run.met_earlier[mate])
    }
}

impl World {
    /// Every member has made its own disk, and has met the others.
    pub(crate) fn new(rules: &Rules) -> Self {
        let mut member = Member::default();
        member.disks[0].runs = 1;
        member.run = Run { is_vouched: true, met: [rules.has_seals.into(); SEALED], ..member.run };
        member.stand(Standing::Current);
        let members = each(rules.all()).map(|_| member).collect();
        Self { members, is_proposed: false, is_denied: false }.settled(rules)
    }

    pub(crate) fn steps(&self, rules: &Rules, steps: &mut Vec<Step>) {
        steps.extend((!self.is_proposed).then_some(Step::Propose));
        for me in each(self.live()) {
            let Member { run, vote, .. } = &self.members[me];
            let is_due = run.is_asked && *vote == Vote::None && self.may_vote(me, rules);
            steps.extend(is_due.then_some(Step::Vote(me)));
            steps.extend((run.standing == Standing::Unknown).then_some(Step::Claim(me)));
            steps.extend(self.may_heal(me, rules).then_some(Step::Heal(me)));
            steps.extend(self.members[me].owes(rules).then_some(Step::Pay(me)));
            self.reports(me, rules, steps);
        }
        steps.extend(
            each(self.those(|it| rules.has_record && it.vote == Vote::Cast)).map(Step::List),
        );
    }

    fn reports(&self, to: usize, rules: &Rules, steps: &mut Vec<Step>) {
        let others = self.live() & !one(to) & !self.estranged(to, rules);
        if self.members[to].number == 0 {
        } else if !rules.is_large() {
            steps.extend(each(others).map(|from| Step::Report { from, to }));
        } else if !self.may_vote(to, rules) {
            let is_of_use = |from: &Set| {
                let is_bare = |it: Set| [0, rules.f_d + 1].contains(&(it.count_ones() as usize));
                from & !others == 0
                    && rules.groups().all(|it| it & one(to) != 0 || is_bare(it & from))
            };
            steps.extend((1..=others).filter(is_of_use).map(|from| Step::Gather { from, to }));
        }
    }

    pub(crate) fn faults(&self, victims: &[usize], rules: &Rules, steps: &mut Vec<Step>) {
        for &me in victims.iter().filter(|_| self.is_proposed || rules.f_z == 0) {
            let member = &self.members[me];
            for &fault in rules.faults.iter().filter(|_| !member.is_lost) {
                match fault {
                    Fault::ChangeHost if member.frozen.is_some() && member.thawed == 0 => {}
                    Fault::PutBack | Fault::ChangeHost => {
                        steps.extend(member.snapshots().map(|it| Step::StartOn(me, fault, it)));
                    }
                    Fault::Vouch if member.is_harmed || member.run.is_vouched => {}
                    Fault::Expose if !member.is_harmed => {}
                    Fault::Freeze | Fault::FreezeEarly if member.frozen.is_some() => {}
                    Fault::FreezeEarly if member.run.reported != 0 || member.run.is_vouched => {}
                    Fault::Thaw if member.frozen.is_none() || member.thawed != 0 => {}
                    _ => steps.push(Step::Suffer(me, fault)),
                }
            }
        }
    }

    pub(crate) fn after(&self, step: Step, rules: &Rules) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Propose => {
                next.is_proposed = true;
                for me in rules.voters() {
                    let is_heard =
                        rules.voters().all(|it| self.estranged(me, rules) & one(it) == 0);
                    (is_heard && self.may_vote(me, rules))
                        .then(|| next.members[me].run.is_asked = true)?;
                    if rules.is_large() {
                        next.members[me].cast_vote();
                    }
                }
            }
            Step::Vote(me) => next.members[me].cast_vote(),
            Step::List(me) => next.members[me].list(),
            Step::Claim(me) => next.members[me].claim(rules),
            Step::Heal(me) => next.members[me].heal(rules),
            Step::Pay(me) => next.members[me].hold(),
            Step::Report { from, to } => next.report(from, to, rules),
            Step::Gather { from, to } => {
                each(from).for_each(|from| next.report(from, to, rules));
                // They all answer again.
                let (member, mates) = (&mut next.members[to], from & rules.mates(to));
                let tells = member.run.aware != 0 && !rules.makes(Mistake::IgnoringPredecessors);
                each(mates).for_each(|from| member.meet(from, tells));
                next.may_vote(to, rules).then(|| next.forget_reporters(to, rules))?;
            }
            Step::Suffer(me, fault) => next.suffer(me, fault, self.members[me].disk(), rules),
            Step::StartOn(me, fault, disk) => next.suffer(me, fault, disk, rules),
        }
        let can_vote = |it: &Member| it.vote != Vote::None || it.run.is_asked;
        let can_decide = !next.is_proposed || rules.voters().all(|it| can_vote(&next.members[it]));
        (can_decide && next != *self).then(|| next.settled(rules))
    }

    /// Who let it vote makes no difference afterwards, and would only multiply the states.
    fn forget_reporters(&mut self, me: usize, rules: &Rules) {
        let reported = if self.has_heard_mates(me, rules) { Set::MAX } else { 0 };
        let run = &mut self.members[me].run;
        let current = if rules.mates(me) & !run.current == 0 { Set::MAX } else { 0 };
        let (good, attesters) = (Set::MAX, Set::MAX);
        *run = Run {
            reported,
            current,
            good,
            attesters,
            caught_up: 0,
            firsthand: 0,
            aware: 0,
            ..*run
        };
    }

    /// The members with which `me` cannot exchange anything, since one of the two is superseded for the other.
    fn estranged(&self, me: usize, rules: &Rules) -> Set {
        self.members[me].shunned_by(rules) | self.those(|it| it.shunned_by(rules) & one(me) != 0)
    }

    fn suffer(&mut self, me: usize, fault: Fault, disk: Disk, rules: &Rules) {
        if rules.makes(Mistake::NotLoggingSupersededRun) {
            for Member { rivalry, .. } in &mut self.members {
                rivalry.knows_frozen &= !one(me);
                rivalry.shuns_frozen &= !one(me);
            }
        }
        if rules.reports_unsynced && fault == Fault::PowerCut && me + 1 == rules.size() {
            for Member { rivalry, .. } in &mut self.members {
                rivalry.knows_copy &= !one(me);
                rivalry.shuns_frozen &= !one(me);
            }
        }
        if rules.makes(Mistake::NotLoggingFirstRun) && fault == Fault::PowerCut {
            let is_first = |it: &&mut Member| it.frozen.is_some_and(|(number, _)| number == 0);
            for Member { rivalry, .. } in self.members.iter_mut().filter(is_first) {
                rivalry.knows_frozen &= rivalry.shuns_frozen | !one(me);
            }
        }
        let member = &mut self.members[me];
        match fault {
            Fault::Crash | Fault::PutBack => {}
            Fault::PowerCut => member.seals[0] = None,
            Fault::ChangeHost => member.seals.reverse(),
            Fault::Freeze | Fault::FreezeEarly => {
                member.frozen = Some((member.number, Run { is_asked: false, ..member.run }));
                let knowing = if member.number == 0 { Set::MAX } else { member.run.reporters };
                member.rivalry.knows_frozen = knowing & rules.mates(me);
                member.seals.reverse();
            }
            Fault::Thaw => {
                let (number, run) = member.frozen.expect("only a frozen run thaws");
                member.seals.reverse();
                member.start(member.disks[usize::from(number)], rules);
                (member.run, member.thawed) = (run, one(member.number));
                return;
            }
            Fault::Expose => return member.stand(Standing::Old),
            Fault::Vouch => {
                member.run.is_vouched = true;
                member.seals[1].iter_mut().for_each(|seal| seal.current_line = 0);
                // With a record, the claims of a seal that has lapsed still count.
                if !rules.has_record && !rules.makes(Mistake::VouchingBeforeLapse) {
                    member.seals[1].iter_mut().for_each(|seal| seal.line = 0);
                }
                if rules.makes(Mistake::VouchingUnlisted) {
                    return member.run.standing = Standing::Current;
                }
                return member.stand(Standing::Current);
            }
            Fault::LoseDisk => {
                (member.is_lost, member.is_harmed, member.run) = (true, true, Run::default());
                for Member { run, .. } in &mut self.members {
                    run.still_good &= !one(me);
                    end_debt(run, me, rules.makes(Mistake::ForgivingLostCreditor));
                }
                return;
            }
        }
        member.start(disk, rules);
        if !rules.has_record {
            member.run.standing = Standing::Current;
        }
    }

    fn report(&mut self, from: usize, to: usize, rules: &Rules) {
        if rules.reports_unsynced {
            // A report shows its own run, and says which others are superseded.
            self.members[from].meet(to, false);
            for Member { rivalry, .. } in &mut self.members {
                rivalry.shuns_frozen |= one_if(to, rivalry.shuns_frozen & one(from) != 0);
            }
        }
        let (reporter, asker) = (self.members[from], self.members[to]);
        let is_current = reporter.run.standing == Standing::Current;
        let has_caught_up = self.may_vote(from, rules)
            && (!reporter.owes(rules) || rules.makes(Mistake::TrustingDebtors));
        let is_good = is_current || has_caught_up || rules.makes(Mistake::TrustingRestartedMates);
        let member = &mut self.members[to];
        match (reporter.disk().holds(), rules.decision) {
            (false, _) => {
                end_debt(&mut member.run, from, rules.makes(Mistake::ForgivingRestartedCreditor));
            }
            (true, Decision::Move) => member.hold(),
            (true, Decision::Write) => member.run.creditors |= one_if(from, !asker.disk().holds()),
        }
        // The first question may have left before any other report came.
        member.meet(from, asker.run.aware != 0 && asker.run.reported & one(from) != 0);
        let run = &mut member.run;
        run.reporters |= one_if(from, rules.faults.contains(&Fault::Thaw));
        run.has_hearsay |= reporter.disk().carries_debt()
            && !asker.disk().holds()
            && !rules.makes(Mistake::TrustingCarriers);
        run.reported |= one(from);
        run.caught_up |= one_if(from, has_caught_up && rules.f_d > 1);
        run.good |= one_if(from, is_good);
        run.still_good &= !one(from);
        run.still_good |= one_if(from, is_good && rules.decision == Decision::Write);
        run.current |= one_if(from, is_good || rules.makes(Mistake::HealingBesideOldDisk));
        if rules.has_seals {
            let excused = if rules.excuses_own_runs { asker.former_runs() } else { 0 };
            let met = reporter.met()[to] & !one(asker.number) & !excused;
            let first = each(run.current_line).next().map_or(0, one);
            let backs = attests(met, run.current_line, rules) && reporter.run.met[to] & first != 0;
            run.backers |= one_if(from, backs && is_current);
            let attests = attests(met, run.line, rules);
            run.attesters |= one_if(from, attests);
            let first = each(run.line).next().map_or(0, one);
            run.firsthand |=
                one_if(from, attests && rules.f_d > 1 && reporter.run.met[to] & first != 0);
            self.members[from].run.met[to] |= one(asker.number);
        }
        // Its vote would now bring the news of the asker's run, and the leader would take back the asker's.
        if asker.vote != Vote::None && !asker.run.is_asked && reporter.vote == Vote::None {
            self.members[from].run.is_asked = false;
        }
    }

    fn has_heard_mates(&self, me: usize, rules: &Rules) -> bool {
        let run = &self.members[me].run;
        let are_agreed = run.aware & rules.mates(me) == 0
            || rules.mates(me) & self.live() & !run.aware == 0
            || rules.is_large()
            || rules.makes(Mistake::IgnoringPredecessors);
        run.is_vouched
            || rules.mates(me) & self.live() & !run.reported == 0 && are_agreed
            || rules.is_majority(run.caught_up & rules.mates(me))
            || run.standing == Standing::Current && rules.makes(Mistake::RecordReplacingReports)
    }

    fn is_sealed(&self, me: usize, rules: &Rules) -> bool {
        let run = &self.members[me].run;
        let [attesters, firsthand] =
            [run.attesters, run.firsthand].map(|it| it.count_ones() as usize);
        let is_attested = firsthand >= rules.f_d
            || attesters + 2 >= rules.size()
            || attesters >= rules.f_d && rules.makes(Mistake::AttestingSecondhand)
            || rules.makes(Mistake::SealUnattested);
        run.line != 0 && is_attested && !rules.makes(Mistake::IgnoringSeal)
    }

    fn is_cleared(&self, me: usize, rules: &Rules) -> bool {
        let run = &self.members[me].run;
        let mates = run.good & rules.mates(me);
        run.standing == Standing::Current
            || run.standing == Standing::Unknown && rules.is_majority(run.backers | one(me))
            || match rules.mistake {
                Some(Mistake::AlwaysNeedingRecord) => false,
                Some(Mistake::IgnoringOtherGroups) => rules.is_majority(mates),
                Some(Mistake::TrustingOneMate) => mates != 0,
                Some(Mistake::TrustingOneOtherGroup) => rules.majorities(run.good) > 0,
                Some(Mistake::TakingLostForGood) => {
                    rules.is_majority(mates | rules.mates(me) & !self.live())
                }
                _ => rules.is_majority(mates) || rules.majorities(run.good) > rules.f_z,
            }
    }

    fn may_vote(&self, me: usize, rules: &Rules) -> bool {
        !self.members[me].is_lost
            && self.is_cleared(me, rules)
            && (self.has_heard_mates(me, rules) || self.is_sealed(me, rules))
    }

    fn may_heal(&self, me: usize, rules: &Rules) -> bool {
        let run = &self.members[me].run;
        let needed =
            if rules.makes(Mistake::HealingBesideLostDisk) { self.live() } else { Set::MAX };
        run.standing == Standing::Old && rules.mates(me) & needed & !run.current == 0
    }

    /// Writes the seals, and notes the denials.
    fn settled(mut self, rules: &Rules) -> Self {
        for me in each(self.live()) {
            let Member { run, number, vote, .. } = self.members[me];
            let (disk, owes) = (self.members[me].disk(), self.members[me].owes(rules));
            // A voter that promised a rival first would not vote.
            let is_free = vote != Vote::None || rules.voters().all(|it| it != me);
            self.members[me].run.has_denied |=
                is_free && !disk.holds() && !owes && self.may_vote(me, rules);
            self.members[me].drop_idle_detail(rules.victims.contains(&me));
            if rules.has_seals {
                let has_heard = self.has_heard_mates(me, rules)
                    || rules.makes(Mistake::SealForgettingAbstentions);
                let has_paid = !owes || rules.makes(Mistake::SealForgettingDebts);
                let line = match run.line {
                    _ if has_heard && has_paid => one(number),
                    0 => 0,
                    line => line | one(number),
                };
                let member = &mut self.members[me];
                let hosted = member.seals[0].map_or(0, |it| it.hosted)
                    | one_if(number.into(), rules.has_verdicts);
                let current_line = match run.standing {
                    Standing::Current if rules.clears_by_seal => one(number),
                    Standing::Unknown if run.current_line != 0 => run.current_line | one(number),
                    _ => 0,
                };
                member.seals[0] =
                    Some(Seal { disk, hosted, line, current_line, met: member.met() });
            }
        }
        let deniers = self.those(|it| it.run.has_denied);
        let shunned = self.those(|it| it.shunned_by(rules) != 0);
        let shunning = self.members.iter().fold(0, |all, it| all | it.shunned_by(rules));
        self.is_denied |=
            [shunned, shunning].iter().any(|apart| rules.majorities(deniers & !apart) > rules.f_z);
        self
    }

    fn those(&self, test: impl Fn(&Member) -> bool) -> Set {
        self.members.iter().enumerate().map(|(index, it)| one_if(index, test(it))).sum()
    }

    fn live(&self) -> Set {
        self.those(|it| !it.is_lost)
    }

    /// Whether the decision was made, and a quorum could elect without it.
    pub(crate) fn is_forgotten(&self, rules: &Rules) -> bool {
        self.is_denied && self.is_decided(rules)
    }

    pub(crate) fn is_decided(&self, rules: &Rules) -> bool {
        rules.voters().all(|it| self.members[it].vote != Vote::None)
    }

    /// Whether each voter has listed its vote. A partition leaves its zone only then.
    pub(crate) fn is_listed(&self, rules: &Rules) -> bool {
        rules.voters().all(|it| self.members[it].vote == Vote::Listed)
            || rules.makes(Mistake::MovingUnlisted)
    }

    /// Whether a disk that has never gone back is taken for old.
    pub(crate) fn has_false_alarm(&self) -> bool {
        self.those(|it| !it.is_harmed && it.run.standing == Standing::Old) != 0
    }

    pub(crate) fn is_within_f_d(&self, rules: &Rules) -> bool {
        rules.majorities(self.those(|it| it.is_harmed)) == 0
    }

    /// Those that vote once they have all heard each other, and their keepers too if `has_keepers`.
    fn voting_among(&self, up: Set, has_keepers: bool, rules: &Rules) -> Set {
        let mut world = self.clone();
        for me in each(up & self.those(|it| it.shunned_by(rules) != 0)) {
            world.suffer(me, Fault::Crash, world.members[me].disk(), rules);
        }
        let voting = |it: &Self| each(up).map(|me| one_if(me, it.may_vote(me, rules))).sum::<Set>();
        for me in each(up & world.those(|it| has_keepers && it.run.standing == Standing::Unknown)) {
            world.members[me].claim(rules);
        }
        for to in each(up & !voting(&world)) {
            let others = || each(up & !one(to));
            others().chain(others()).for_each(|from| world.report(from, to, rules));
        }
        voting(&world)
    }

    /// With no disk lost, and at most f_z groups beyond f_d, all vote again, even after a power cut of all.
    pub(crate) fn recovers(&self, rules: &Rules) -> bool {
        self.live() != rules.all()
            || rules.majorities(self.those(|it| it.is_harmed)) > rules.f_z
            || self.voting_among(rules.all(), true, rules) == rules.all()
    }

    /// One whose mates have all caught up needs neither its keepers nor another group.
    pub(crate) fn restarts_alone(&self, rules: &Rules) -> bool {
        let has_caught_up = |it: usize| self.may_vote(it, rules) && !self.members[it].owes(rules);
        self.members[0].is_lost
            || each(rules.mates(0)).any(|it| self.members[it].shunned_by(rules) != 0)
            || !each(rules.mates(0)).all(has_caught_up)
            || self.voting_among(rules.group_of(0), false, rules) == rules.group_of(0)
    }

    /// Whether all the rest would vote if the last member never spoke again.
    pub(crate) fn does_without_last(&self, rules: &Rules) -> bool {
        let up = rules.all() >> 1;
        self.voting_among(up, true, rules) == up
    }
}

/// The report that made the debt then no longer speaks for the debtor's disk.
fn end_debt(run: &mut Run, creditor: usize, is_forgiven: bool) {
    let ended = run.creditors & one(creditor);
    run.creditors &= !ended;
    if !is_forgiven {
        run.good &= !ended;
        run.current &= !ended;
    }
}

/// Whether a mate has `met` the first run of the line, and since then no run that is not in it.
fn attests(met: Set, line: Set, rules: &Rules) -> bool {
    let first = each(line).next().map_or(0, one);
    let is_unbroken = met & !line < first;
    match rules.mistake {
        Some(Mistake::AttestingByIgnorance) => is_unbroken,
        Some(Mistake::AttestingByLastRun) => each(met).last().is_some_and(|it| line & one(it) != 0),
        _ => is_unbroken && met & first != 0,
    }
}
