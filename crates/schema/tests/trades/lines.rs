//! Buyers, each with a decider of its own, take one each from a stock for which they stand in line.
//!
//! One trade must come before another if a reader could see it and then miss the other, or if it took from the stock first.

use stateright::{Checker, Model, Property};

const BUYERS: usize = 3;
const STOCK: usize = 2;

const ONE_ORDER: &str = "one order of the trades agrees with every read and every sum";
const IN_STOCK: &str = "no more is sold than the stock";
const SHARED: &str = "two trades are in line at once";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    JoiningUnheld,
    DecidingUnheld,
    CommittingOutOfTurn,
    IgnoringThoseAhead,
}

/// What a trade has at its decider.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Own {
    #[default]
    Nothing,
    Held,
    Fenced,
    Decided,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    own: [Own; BUYERS],
    has_joined: [bool; BUYERS],
    line: Vec<usize>,
    sold: Vec<usize>,
    precedes: [[bool; BUYERS]; BUYERS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Hold,
    /// An inquiry or a release, which may come at any time.
    Fence,
    Join,
    Decide,
    /// The commit or the release, as its decider says.
    End,
}

struct Rule(Option<Mistake>);

impl Model for Rule {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        let steps = [Step::Hold, Step::Fence, Step::Join, Step::Decide, Step::End];
        actions.extend((0..BUYERS).flat_map(|buyer| steps.map(|it| (buyer, it))));
    }

    fn next_state(&self, last: &State, (buyer, step): (usize, Step)) -> Option<State> {
        let (mut state, own) = (last.clone(), last.own[buyer]);
        let makes = |mistake| self.0 == Some(mistake);
        let place = last.line.iter().position(|it| *it == buyer);
        let ahead = if makes(Mistake::IgnoringThoseAhead) { 0 } else { last.line.len() };
        match (step, own) {
            (Step::Hold, Own::Nothing) => state.own[buyer] = Own::Held,
            (Step::Fence, Own::Nothing | Own::Held) => state.own[buyer] = Own::Fenced,
            // Its coordinator has heard of the hold, and not of its end.
            (Step::Join, _)
                if (own != Own::Nothing || makes(Mistake::JoiningUnheld))
                    && !last.has_joined[buyer]
                    && last.sold.len() + ahead < STOCK =>
            {
                state.has_joined[buyer] = true;
                state.line.push(buyer);
            }
            (Step::Decide, Own::Held) if place.is_some() => state.own[buyer] = Own::Decided,
            (Step::Decide, Own::Fenced) if place.is_some() && makes(Mistake::DecidingUnheld) => {
                state.own[buyer] = Own::Decided;
            }
            (Step::End, Own::Fenced) => _ = state.line.remove(place?),
            (Step::End, Own::Decided)
                if place == Some(0) || makes(Mistake::CommittingOutOfTurn) =>
            {
                state.line.remove(place?);
                last.sold.iter().for_each(|it| state.precedes[*it][buyer] = true);
                state.sold.push(buyer);
            }
            _ => return None,
        }
        for (seen, missed) in pairs() {
            state.precedes[seen][missed] |= state.own[seen] == Own::Decided
                && matches!(state.own[missed], Own::Nothing | Own::Fenced);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_ORDER, |_, State { precedes, .. }| {
                let leads_back = |from: usize, to: usize| {
                    precedes[from][to]
                        || (0..BUYERS).any(|it| precedes[from][it] && precedes[it][to])
                };
                !pairs().any(|(one, other)| precedes[one][other] && leads_back(other, one))
            }),
            Property::<Self>::always(IN_STOCK, |_, state| state.sold.len() <= STOCK),
            Property::<Self>::sometimes(SHARED, |_, state| state.line.len() > 1),
        ]
    }
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..BUYERS).flat_map(|one| (0..BUYERS).map(move |other| (one, other)))
}

#[test]
fn a_line_sells_in_one_order_and_within_its_stock() {
    Rule(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_weaker_rule_for_a_line_breaks_a_property() {
    for (mistake, property) in [
        (Mistake::JoiningUnheld, ONE_ORDER),
        (Mistake::DecidingUnheld, ONE_ORDER),
        (Mistake::CommittingOutOfTurn, ONE_ORDER),
        (Mistake::IgnoringThoseAhead, IN_STOCK),
    ] {
        let found = Rule(Some(mistake)).checker().spawn_bfs().join().discovery(property);
        assert!(found.is_some(), "{mistake:?} was not found");
    }
}
