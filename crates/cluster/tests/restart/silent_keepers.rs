//! One node and its keepers, any number of which go back on rebooted hosts, and any of which are silent at a start.
//!
//! A start and a listing are single steps here. [`crate::marks`] takes them apart.

use stateright::{Model, Property};

use crate::search::{catch, explore, extra};

const HOLDS_RECORDED: &str =
    "no run becomes Current without a listed vote that a keeper has held ever since";
const PASSES_HONEST: &str = "a disk that never went back becomes Current once all keepers answer";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    TrustingAnyQuorum,
    TrustingOneFirsthand,
    TrustingAnySeal,
    OutvotingTheLastRecord,
    WitnessingUnusedDisks,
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
    /// Restarts, and hears these.
    Start(u8),
    Reboot,
    Snapshot,
    PutBack,
    RestartKeeper(usize),
    PutBackKeeper(usize),
}

struct Rule {
    keepers: usize,
    mistake: Option<Mistake>,
}

impl Rule {
    fn passes(&self, state: &State, heard: u8) -> bool {
        let makes = |mistake| self.mistake == Some(mistake);
        let answers = among(heard).map(|at| state.keepers[at]);
        let agreeing = Vec::from_iter(answers.filter(|it| it.mark & !state.disk == 0));
        let firsthand = agreeing.iter().filter(|it| it.is_firsthand).count();
        let quorum = self.keepers / 2 + 1;
        agreeing.len() >= quorum
            && ((state.seal == Some(true) || firsthand >= quorum)
                && (state.is_used[0] || makes(Mistake::WitnessingUnusedDisks))
                || agreeing.len() == self.keepers
                || makes(Mistake::TrustingAnyQuorum)
                || makes(Mistake::TrustingOneFirsthand) && firsthand > 0
                || makes(Mistake::TrustingAnySeal) && state.seal.is_some()
                || makes(Mistake::OutvotingTheLastRecord) && heard == self.all())
    }

    fn all(&self) -> u8 {
        (1 << self.keepers) - 1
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
        actions.extend((0..=self.all()).map(Action::Start));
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
                    (keeper.mark, keeper.is_firsthand) = (state.disk, true);
                }
            }
            Action::Start(heard) => {
                state.is_current = self.passes(last, heard);
                let claims = state.is_current || !state.is_used[0];
                for at in among(heard).filter(|_| claims) {
                    let keeper = &mut state.keepers[at];
                    if keeper.mark & !state.disk == 0 {
                        (keeper.mark, keeper.is_firsthand) = (state.disk, true);
                    }
                }
                state.seal = Some(claims || state.seal == Some(true));
                state.is_used[0] |= state.is_current;
                state.has_forgotten |=
                    state.is_current && last.keepers.iter().any(|it| it.recorded & !last.disk != 0);
            }
            Action::Reboot => (state.is_current, state.seal) = (false, None),
            Action::Snapshot => {
                (state.snapshot, state.is_used[1]) = (state.disk, state.is_used[0]);
                state.keepers.iter_mut().for_each(|it| it.snapshot = it.mark);
            }
            Action::PutBack => {
                (state.disk, state.has_gone_back) = (state.snapshot, true);
                state.is_used[0] = state.is_used[1];
                (state.is_current, state.seal) = (false, None);
            }
            Action::RestartKeeper(at) => state.keepers[at].is_firsthand = false,
            Action::PutBackKeeper(at) => {
                let snapshot = state.keepers[at].snapshot;
                state.keepers[at] = Keeper { mark: snapshot, snapshot, ..Keeper::default() };
            }
        }
        state.keepers.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HOLDS_RECORDED, |_, state| !state.has_forgotten),
            Property::<Self>::always(PASSES_HONEST, |rule, state| {
                state.has_gone_back || rule.passes(state, rule.all())
            }),
        ]
    }
}

#[test]
fn one_keeper_that_has_kept_a_listing_is_enough() {
    (1..=6).for_each(|keepers| explore(Rule { keepers, mistake: None }));
}

#[test]
fn each_weaker_rule_forgets_a_listed_vote() {
    use Mistake::*;
    for mistake in [
        TrustingAnyQuorum,
        TrustingOneFirsthand,
        TrustingAnySeal,
        OutvotingTheLastRecord,
        WitnessingUnusedDisks,
    ] {
        catch(Rule { keepers: 3, mistake: Some(mistake) }, mistake, HOLDS_RECORDED);
    }
}
