//! One attempt with three holders, whose decider may lose its decision at any moment.
//!
//! As in `world`, a message that could once be sent may arrive at any later time, any number of times or never.

use stateright::{Checker, Model, Property};

const HOLDERS: usize = 3;
const AGREED: &str = "no holder commits while another is released";
const TIDY: &str = "leaders can end every hold and record";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    ReleasingUnpolled,
    CommittingAfterPoll,
    ClearingRecordsEarly,
}

struct Rules(Option<Mistake>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Decide,
    Lose,
    Inquire,
    Conclude,
    Commit(usize),
    Poll(usize),
    Follow(usize),
    Release(usize),
    Clear(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Holder {
    #[default]
    Held,
    Polled,
    Recorded,
    Cleared,
    Released,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    holders: [Holder; HOLDERS],
    has_decision: bool,
    /// Whether the decider refuses to decide.
    is_closed: bool,
    is_lost: bool,
    said: Said,
}

/// What has ever been answered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Said {
    committed: bool,
    abandoned: bool,
    unsure: bool,
    concluded: bool,
    recorded: bool,
    took_commit: [bool; HOLDERS],
    no_record: [bool; HOLDERS],
}

impl World {
    /// A step that nothing has allowed yet changes nothing.
    fn take(&mut self, step: Step, Rules(mistake): &Rules) {
        let (Self { holders, said, .. }, makes) = (self.clone(), |it| *mistake == Some(it));
        let is_held = |at: usize| matches!(holders[at], Holder::Held | Holder::Polled);
        let may_release = said.abandoned
            || !said.no_record.contains(&false)
            || said.unsure && makes(Mistake::ReleasingUnpolled);
        match step {
            Step::Decide if !self.is_closed => {
                (self.has_decision, self.is_closed, self.said.committed) = (true, true, true);
            }
            Step::Lose => (self.has_decision, self.is_closed, self.is_lost) = (false, true, true),
            Step::Inquire if !self.has_decision => {
                // Even a decider that has lost nothing may be unable to tell.
                (self.is_closed, self.said.unsure) = (true, true);
                self.said.abandoned |= !self.is_lost;
            }
            Step::Conclude if !said.took_commit.contains(&false) => {
                (self.has_decision, self.said.concluded) = (false, true);
            }
            Step::Commit(at)
                if holders[at] == Holder::Polled && !makes(Mistake::CommittingAfterPoll) => {}
            Step::Commit(at) if said.committed => {
                self.holders[at] = if is_held(at) { Holder::Recorded } else { holders[at] };
                self.said.took_commit[at] = true;
            }
            Step::Poll(at) if said.unsure && holders[at] == Holder::Recorded => {
                self.said.recorded = true;
            }
            Step::Poll(at) if said.unsure => {
                self.holders[at] = if is_held(at) { Holder::Polled } else { holders[at] };
                self.said.no_record[at] = true;
            }
            Step::Follow(at) if said.recorded && is_held(at) => self.holders[at] = Holder::Recorded,
            Step::Release(at) if may_release && is_held(at) => self.holders[at] = Holder::Released,
            Step::Clear(at)
                if holders[at] == Holder::Recorded
                    && (said.concluded || makes(Mistake::ClearingRecordsEarly)) =>
            {
                self.holders[at] = Holder::Cleared;
            }
            _ => {}
        }
    }

    fn is_agreed(&self) -> bool {
        let has = |it| self.holders.contains(&it);
        !(has(Holder::Released) && (has(Holder::Recorded) || has(Holder::Cleared)))
    }

    fn can_tidy_up(&self, rules: &Rules) -> bool {
        let mut world = self.clone();
        for step in all_steps().repeat(4) {
            let has_sender = match step {
                Step::Decide | Step::Lose => false,
                Step::Commit(_) => world.has_decision || world.holders.contains(&Holder::Recorded),
                _ => true,
            };
            if has_sender {
                world.take(step, rules);
            }
        }
        !world.has_decision
            && world.holders.iter().all(|it| matches!(it, Holder::Cleared | Holder::Released))
    }
}

fn all_steps() -> Vec<Step> {
    let of_holder = |at| {
        [Step::Commit(at), Step::Poll(at), Step::Follow(at), Step::Release(at), Step::Clear(at)]
    };
    let of_decider = [Step::Decide, Step::Lose, Step::Inquire, Step::Conclude];
    of_decider.into_iter().chain((0..HOLDERS).flat_map(of_holder)).collect()
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend(all_steps());
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREED, |_, world| world.is_agreed()),
            Property::<Self>::always(TIDY, |rules, world| world.can_tidy_up(rules)),
        ]
    }
}

#[test]
fn holders_agree_whenever_their_decider_is_lost() {
    Rules(None).checker().spawn_bfs().join().assert_properties();
    for mistake in
        [Mistake::ReleasingUnpolled, Mistake::CommittingAfterPoll, Mistake::ClearingRecordsEarly]
    {
        let checker = Rules(Some(mistake)).checker().spawn_bfs().join();
        assert!(checker.discovery(AGREED).is_some(), "{mistake:?} was not found");
    }
}
