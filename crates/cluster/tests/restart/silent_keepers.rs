//! One node and its keepers, any number of which go back on rebooted hosts, and any of which are silent at a start.
//!
//! A listing is a single step here, and a start has two: its claim, and its verdict. [`crate::marks`] takes them apart.

use stateright::{Model, Property};

use crate::search::{catch, explore, extra};

const HOLDS_RECORDED: &str = "no run becomes Current without a listed vote that a keeper has held ever since, unless that was gone, came back and is silent";
const PASSES_HONEST: &str =
    "a disk that never went back becomes Current once all keepers answer that are not gone";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    TrustingAnyQuorum,
    TrustingOneFirsthand,
    TrustingAnySeal,
    OutvotingTheLastRecord,
    WitnessingUnusedDisks,
    IgnoringAGoneKeepersAnswer,
    KeepingTheGoneOffTheDisk,
    OutvotingALateAnswer,
}

/// What a disk says of a keeper.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Seen {
    #[default]
    Present,
    Gone,
    /// The disk has it as gone, and cannot know that a later one has reached it again.
    Returned,
}

/// The votes that a disk has, or that a mark stands for, one in each bit.
type Votes = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Keeper {
    mark: Votes,
    snapshot: Votes,
    /// The listed votes of which it has had a record ever since.
    recorded: Votes,
    is_firsthand: bool,
    /// By the node's disk, and by its snapshot.
    seen: [Seen; 2],
}

impl Keeper {
    fn take(&mut self, mark: Votes) {
        let by_snapshot =
            if self.seen[1] == Seen::Present { Seen::Present } else { Seen::Returned };
        (self.mark, self.is_firsthand, self.seen) = (mark, true, [Seen::Present, by_snapshot]);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    keepers: Vec<Keeper>,
    disk: Votes,
    snapshot: Votes,
    /// Whether the disk, and its snapshot, have ever been current.
    is_used: [bool; 2],
    votes: u8,
    is_current: bool,
    /// Whether the disk matches a seal, and if so, whether a run of that line has claimed a mark.
    seal: Option<bool>,
    has_gone_back: bool,
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Casts a vote, and gives its mark to these keepers, one in each bit.
    Vote(u8),
    /// Restarts, and hears the first of these before its claim. The second are gone, and answer before its verdict.
    Start(u8, u8),
    Reboot,
    Snapshot,
    PutBack,
    RestartKeeper(usize),
    PutBackKeeper(usize),
    FindGone(usize),
}

struct Rule {
    keepers: usize,
    /// How many may be gone.
    spare: usize,
    mistake: Option<Mistake>,
}

impl Rule {
    fn passes(&self, state: &State, heard: u8) -> bool {
        let makes = |mistake| self.mistake == Some(mistake);
        let answers = among(heard).map(|at| state.keepers[at]);
        let agreeing = Vec::from_iter(answers.filter(|it| it.mark & !state.disk == 0));
        let firsthand = agreeing.iter().filter(|it| it.is_firsthand).count();
        let quorum = self.keepers / 2 + 1;
        let excused = if makes(Mistake::IgnoringAGoneKeepersAnswer) { !0 } else { !heard };
        let against = among(heard).filter(|at| state.keepers[*at].mark & !state.disk != 0);
        let lacking = against.fold(self.all() & !heard, |set, at| set | 1 << at);
        agreeing.len() >= quorum
            && ((state.seal == Some(true) || firsthand >= quorum)
                && (state.is_used[0] || makes(Mistake::WitnessingUnusedDisks))
                || lacking & !(state.gone() & excused) == 0
                || makes(Mistake::TrustingAnyQuorum)
                || makes(Mistake::TrustingOneFirsthand) && firsthand > 0
                || makes(Mistake::TrustingAnySeal) && state.seal.is_some()
                || makes(Mistake::OutvotingTheLastRecord) && heard == self.all())
    }

    fn all(&self) -> u8 {
        (1 << self.keepers) - 1
    }
}

impl State {
    fn gone(&self) -> u8 {
        let gone = self.keepers.iter().enumerate().filter(|(_, it)| it.seen[0] != Seen::Present);
        gone.map(|(at, _)| 1 << at).sum()
    }
}

fn among(set: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |at| set >> at & 1 == 1)
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { keepers: vec![Keeper::default(); self.keepers], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_current && state.votes < 2 + extra() {
            actions.extend((0..=self.all()).map(Action::Vote));
        }
        if state.is_current && among(state.gone()).count() < self.spare {
            actions.extend(among(self.all() & !state.gone()).map(Action::FindGone));
        }
        actions.extend((0..=self.all()).map(|heard| Action::Start(heard, 0)));
        let late = (1..=self.all()).filter(|late| late & !state.gone() == 0);
        actions.extend(late.map(|late| Action::Start(self.all() & !state.gone(), late)));
        actions.extend([Action::Reboot, Action::Snapshot, Action::PutBack]);
        actions.extend((0..self.keepers).map(Action::RestartKeeper));
        actions.extend((0..self.keepers).map(Action::PutBackKeeper));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Vote(reached) => {
                (state.disk, state.votes) = (state.disk | 1 << state.votes, state.votes + 1);
                let is_listed = among(reached).count() >= self.keepers.div_ceil(2);
                for at in among(reached) {
                    let keeper = &mut state.keepers[at];
                    keeper.recorded = state.disk & if is_listed { !0 } else { keeper.recorded };
                    keeper.take(state.disk);
                }
            }
            Action::Start(early, late) => {
                let heard = early | late;
                let counted =
                    if self.mistake == Some(Mistake::OutvotingALateAnswer) { early } else { heard };
                state.is_current = self.passes(last, early) && self.passes(last, counted);
                let claims = state.is_current || !state.is_used[0];
                for at in among(heard).filter(|_| claims) {
                    let keeper = &mut state.keepers[at];
                    if keeper.mark & !state.disk == 0 {
                        keeper.take(state.disk);
                    }
                }
                state.seal = Some(claims || state.seal == Some(true));
                state.is_used[0] |= state.is_current;
                for at in among(self.all()).filter(|_| state.is_current) {
                    let keeper = &mut state.keepers[at];
                    // The stated limit: what only such a keeper knew is lost from here on.
                    if heard >> at & 1 == 0 && keeper.seen[0] == Seen::Returned {
                        keeper.recorded &= last.disk;
                    }
                    state.has_forgotten |= keeper.recorded & !last.disk != 0;
                }
            }
            Action::Reboot => (state.is_current, state.seal) = (false, None),
            Action::Snapshot => {
                (state.snapshot, state.is_used[1]) = (state.disk, state.is_used[0]);
                state
                    .keepers
                    .iter_mut()
                    .for_each(|it| (it.snapshot, it.seen[1]) = (it.mark, it.seen[0]));
            }
            Action::PutBack => {
                (state.disk, state.has_gone_back) = (state.snapshot, true);
                state.is_used[0] = state.is_used[1];
                if self.mistake != Some(Mistake::KeepingTheGoneOffTheDisk) {
                    state.keepers.iter_mut().for_each(|it| it.seen[0] = it.seen[1]);
                }
                (state.is_current, state.seal) = (false, None);
            }
            Action::RestartKeeper(at) => state.keepers[at].is_firsthand = false,
            Action::PutBackKeeper(at) => {
                let Keeper { snapshot, seen, .. } = state.keepers[at];
                state.keepers[at] = Keeper { mark: snapshot, snapshot, seen, ..Keeper::default() };
            }
            Action::FindGone(at) => state.keepers[at].seen[0] = Seen::Gone,
        }
        state.keepers.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HOLDS_RECORDED, |_, state| !state.has_forgotten),
            Property::<Self>::always(PASSES_HONEST, |rule, state| {
                state.has_gone_back || rule.passes(state, rule.all() & !state.gone())
            }),
        ]
    }
}

#[test]
fn one_keeper_that_has_kept_a_listing_is_enough() {
    (1..=6).for_each(|keepers| explore(Rule { keepers, spare: 0, mistake: None }));
}

#[test]
fn so_it_is_beside_keepers_that_are_gone() {
    explore(Rule { keepers: 3, spare: 1, mistake: None });
    explore(Rule {
        keepers: 4 + usize::from(extra()),
        spare: 1 + usize::from(extra()),
        mistake: None,
    });
}

#[test]
fn each_weaker_rule_forgets_a_listed_vote() {
    use Mistake::*;
    let plain = [
        TrustingAnyQuorum,
        TrustingOneFirsthand,
        TrustingAnySeal,
        OutvotingTheLastRecord,
        WitnessingUnusedDisks,
    ];
    let of_the_gone = [IgnoringAGoneKeepersAnswer, KeepingTheGoneOffTheDisk, OutvotingALateAnswer];
    let cases =
        plain.iter().flat_map(|it| [(*it, 0), (*it, 1)]).chain(of_the_gone.map(|it| (it, 1)));
    for (mistake, spare) in cases {
        catch(Rule { keepers: 3, spare, mistake: Some(mistake) }, mistake, HOLDS_RECORDED);
    }
}
