//! The rule of `partition/leading/trade_order`: a request gets later versions than any trade that its sender can have seen.
//!
//! Three requests race in three partitions, beside probes, inquiries and an election. A sender has seen whatever had a
//! version anywhere when it called. Every step can come arbitrarily late, and so can a probe's answer.

use stateright::{Checker, HasDiscoveries, Model, Property};

const COUNT: usize = 3;
const IN_ORDER: &str = "no request has an earlier version than one that its sender had seen";
const FLOWS: &str = "no requests wait in a circle, even with no probe or inquiry";
const APPLIES: &str = "all requests apply";

/// Of requests, by their numbers.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    WritesNotWaiting,
    PreparationsNotWaiting,
    DecidersNotWaiting,
    LocatingOnlyTheDecider,
    WaitingWhileHolding,
    TrustingAnEarlierProbe,
    ProbingPastADecision,
    OverlookingInheritedHolds,
    CommittingOutOfLine,
    /// The nodes do this once a decider has been silent for two seconds. It is a known issue.
    LettingBy,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Keys {
    Apart,
    Shared,
    /// Shared, but trades may hold them together.
    InLine,
}

struct Rules {
    /// The partitions of each request. The first decides, and one alone makes it a plain write.
    requests: [&'static [usize]; COUNT],
    /// Those of the first two requests. The third has its own.
    keys: Keys,
    mistake: Option<Mistake>,
}

/// Each is of one request in one partition.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call,
    Arrive,
    Prepare,
    Decide,
    /// Commits or releases a hold.
    End,
    /// Gives an attempt up that finds its keys held.
    Yield,
    /// A new leader applies a preparation that it has inherited.
    Learn,
    Inquire,
    Probe,
    AnswerProbe,
    HearProbe,
    LetBy,
    Elect,
}

const NEEDED: [Step; 7] =
    [Step::Call, Step::Arrive, Step::Prepare, Step::Decide, Step::End, Step::Yield, Step::Learn];
const OPTIONAL: [Step; 6] =
    [Step::Inquire, Step::Probe, Step::AnswerProbe, Step::HearProbe, Step::LetBy, Step::Elect];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    #[default]
    Uncalled,
    Open,
    Committed,
    Abandoned,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Part {
    /// Once it has arrived, the holds that it still waits for.
    waits_for: Option<Set>,
    is_held: bool,
    is_inherited: bool,
    /// The holds ahead of it in a line.
    ahead: Set,
    /// Who was waiting when a probe about this hold was sent, and whether the decider has answered.
    probe: Option<(Set, bool)>,
    has_version: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    standings: [Standing; COUNT],
    seen: [Set; COUNT],
    /// By request, and then by partition.
    parts: [[Part; COUNT]; COUNT],
    has_elected: bool,
    is_out_of_order: bool,
}

fn set_of(test: impl Fn(usize) -> bool) -> Set {
    (0..COUNT).filter(|it| test(*it)).map(|it| 1 << it).sum()
}

impl Rules {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn rivals(&self, request: usize) -> Set {
        set_of(|it| self.keys != Keys::Apart && it + request == 1)
    }

    /// Whether it waits there as a preparation, and not as a write or a `Locate`.
    fn waits_to_prepare(&self, request: usize, at: usize) -> bool {
        let all = self.requests[request];
        at != all[0] && (all.len() == 2 || self.makes(Mistake::WaitingWhileHolding))
    }

    fn skips_waiting(&self, request: usize, at: usize) -> bool {
        self.makes(match self.requests[request] {
            [_] => Mistake::WritesNotWaiting,
            [decider, ..] if *decider == at => Mistake::DecidersNotWaiting,
            [_, _] => Mistake::PreparationsNotWaiting,
            _ => Mistake::LocatingOnlyTheDecider,
        })
    }

    fn steps(&self, kinds: &[Step]) -> Vec<(Step, usize, usize)> {
        let places = (0..COUNT).flat_map(|it| self.requests[it].iter().map(move |at| (it, *at)));
        places.flat_map(|(it, at)| kinds.iter().map(move |step| (*step, it, at))).collect()
    }
}

impl World {
    fn those(&self, at: usize, test: impl Fn(Part) -> bool) -> Set {
        set_of(|it| test(self.parts[it][at]))
    }

    /// A step that nothing has allowed yet changes nothing.
    fn take(&mut self, (step, request, at): (Step, usize, usize), rules: &Rules) {
        let (all, parts) = (rules.requests[request], self.parts[request]);
        let (part, is_decider) = (parts[at], at == all[0]);
        let (standing, holds) = (self.standings[request], self.those(at, |it| it.is_held));
        let has_passed = |at: usize| parts[at].waits_for == Some(0);
        let is_located =
            all.iter().all(|it| rules.waits_to_prepare(request, *it) || has_passed(*it));
        let is_sent = is_located || !rules.waits_to_prepare(request, at);
        let is_ready = standing == Standing::Open
            && match is_decider {
                true => has_passed(at) && all[1..].iter().all(|it| parts[*it].is_held),
                false => is_located && has_passed(at) && !part.is_held,
            };
        let rivals = holds & rules.rivals(request);
        let is_blocked = rivals != 0 && (is_decider || rules.keys != Keys::InLine);
        match step {
            Step::Call if standing == Standing::Uncalled && is_decider => {
                self.standings[request] = Standing::Open;
                self.seen[request] = set_of(|it| self.standings[it] == Standing::Committed);
            }
            Step::Arrive if standing == Standing::Open && is_sent && part.waits_for.is_none() => {
                self.arrive(request, at, rules);
            }
            Step::Prepare if is_ready && !is_decider && !is_blocked => {
                self.parts[request][at] = Part { is_held: true, ahead: rivals, ..part };
            }
            Step::Decide if is_ready && is_decider && !is_blocked => {
                self.standings[request] = Standing::Committed;
                self.give_version(request, at, rules);
            }
            Step::Yield if is_ready && is_blocked => self.standings[request] = Standing::Abandoned,
            Step::End if part.is_held && standing != Standing::Open => self.end(request, at, rules),
            Step::Learn => self.parts[request][at].is_inherited = false,
            Step::Elect if !self.has_elected => self.elect(at),
            _ if part.is_held => self.ask_about((step, request, at), rules),
            _ => {}
        }
    }

    fn arrive(&mut self, request: usize, at: usize, rules: &Rules) {
        let unknown = self.those(at, |it| it.is_inherited);
        let mut holds = self.those(at, |it| it.is_held) & !unknown;
        if rules.waits_to_prepare(request, at) {
            holds &= !rules.rivals(request);
        }
        if unknown == 0 || rules.makes(Mistake::OverlookingInheritedHolds) {
            let waits_for = if rules.skips_waiting(request, at) { 0 } else { holds };
            self.parts[request][at].waits_for = Some(waits_for);
        }
    }

    fn end(&mut self, request: usize, at: usize, rules: &Rules) {
        let Part { ahead, waits_for, .. } = self.parts[request][at];
        let commits = self.standings[request] == Standing::Committed;
        let is_behind = ahead & self.those(at, |it| it.is_held) != 0;
        if commits && is_behind && !rules.makes(Mistake::CommittingOutOfLine) {
            return;
        }
        self.parts[request][at] = Part { waits_for, ..Part::default() };
        self.let_go(Set::MAX, request, at);
        if commits {
            self.give_version(request, at, rules);
        }
    }

    /// Those that wait go to the new leader, and arrive anew.
    fn elect(&mut self, at: usize) {
        self.has_elected = true;
        for part in self.parts.iter_mut().map(|it| &mut it[at]) {
            (part.waits_for, part.is_inherited) =
                (part.waits_for.filter(|it| *it == 0), part.is_held);
        }
    }

    /// The steps that a holder's leader takes about a hold.
    fn ask_about(&mut self, (step, request, at): (Step, usize, usize), rules: &Rules) {
        let waiting = self.those(at, |it| it.waits_for.is_some_and(|it| it & 1 << request != 0));
        let (standing, probe) = (self.standings[request], self.parts[request][at].probe);
        let may_answer =
            standing != Standing::Committed || rules.makes(Mistake::ProbingPastADecision);
        match (step, probe) {
            (Step::Inquire, _) if standing == Standing::Open => {
                self.standings[request] = Standing::Abandoned;
            }
            (Step::Probe, None) if waiting != 0 => {
                self.parts[request][at].probe = Some((waiting, false));
            }
            (Step::AnswerProbe, Some((earlier, false))) if may_answer => {
                self.parts[request][at].probe = Some((earlier, true));
            }
            (Step::HearProbe, Some((earlier, true))) => {
                self.parts[request][at].probe = None;
                let is_for_all = rules.makes(Mistake::TrustingAnEarlierProbe);
                self.let_go(if is_for_all { waiting } else { earlier }, request, at);
            }
            (Step::LetBy, _) if rules.makes(Mistake::LettingBy) => {
                self.let_go(waiting, request, at);
            }
            _ => {}
        }
    }

    fn let_go(&mut self, waiters: Set, hold: usize, at: usize) {
        for waiter in (0..COUNT).filter(|it| waiters & 1 << it != 0) {
            self.parts[waiter][at].waits_for.iter_mut().for_each(|it| *it &= !(1 << hold));
        }
    }

    fn give_version(&mut self, request: usize, at: usize, rules: &Rules) {
        self.parts[request][at].has_version = true;
        let owed = set_of(|it| rules.requests[it].contains(&at) && !self.parts[it][at].has_version);
        self.is_out_of_order |= self.seen[request] & owed != 0;
    }

    fn flows(&self, rules: &Rules) -> bool {
        let is_over = !self.standings.contains(&Standing::Open)
            && self.parts.as_flattened().iter().all(|it| !it.is_held);
        is_over || rules.steps(&NEEDED).into_iter().any(|it| rules.next_state(self, it).is_some())
    }
}

impl Model for Rules {
    type State = World;
    type Action = (Step, usize, usize);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Self::Action>) {
        steps.extend([self.steps(&NEEDED), self.steps(&OPTIONAL)].concat());
    }

    fn next_state(&self, world: &World, step: Self::Action) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(IN_ORDER, |_, world| !world.is_out_of_order),
            Property::<Self>::always(FLOWS, |rules, world| world.flows(rules)),
            Property::<Self>::sometimes(APPLIES, |_, world| {
                world.standings == [Standing::Committed; COUNT]
            }),
        ]
    }
}

const SWAPS: [&[usize]; COUNT] = [&[0, 1], &[1, 0], &[1]];
const SALES: [&[usize]; COUNT] = [&[0, 1], &[2, 1], &[1]];
const PAYOUTS: [&[usize]; COUNT] = [&[0, 1, 2], &[0, 2, 1], &[1]];
const RING: [&[usize]; COUNT] = [&[0, 1], &[1, 2], &[2, 0]];
const MIXED: [&[usize]; COUNT] = [&[0, 1, 2], &[2, 1], &[0, 1]];

#[test]
fn a_request_follows_every_trade_that_its_sender_has_seen() {
    for requests in [SWAPS, SALES, PAYOUTS, RING, MIXED] {
        for keys in [Keys::Apart, Keys::Shared] {
            explore(Rules { requests, keys, mistake: None });
        }
    }
    // A trade joins only one line.
    explore(Rules { requests: SALES, keys: Keys::InLine, mistake: None });
}

fn explore(rules: Rules) {
    let checker = rules.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

#[test]
fn each_part_of_that_rule_is_needed() {
    let cases = [
        (Mistake::WritesNotWaiting, SALES, Keys::Apart, IN_ORDER),
        (Mistake::PreparationsNotWaiting, SALES, Keys::Apart, IN_ORDER),
        (Mistake::DecidersNotWaiting, SWAPS, Keys::Apart, IN_ORDER),
        (Mistake::LocatingOnlyTheDecider, PAYOUTS, Keys::Apart, IN_ORDER),
        (Mistake::WaitingWhileHolding, PAYOUTS, Keys::Apart, FLOWS),
        (Mistake::TrustingAnEarlierProbe, SALES, Keys::Apart, IN_ORDER),
        (Mistake::ProbingPastADecision, SALES, Keys::Apart, IN_ORDER),
        (Mistake::OverlookingInheritedHolds, SALES, Keys::Apart, IN_ORDER),
        (Mistake::CommittingOutOfLine, SALES, Keys::InLine, IN_ORDER),
        (Mistake::LettingBy, SALES, Keys::Apart, IN_ORDER),
    ];
    for (mistake, requests, keys, property) in cases {
        let checker = Rules { requests, keys, mistake: Some(mistake) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{mistake:?} was not found");
    }
}
