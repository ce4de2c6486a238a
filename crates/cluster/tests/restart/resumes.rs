//! A run is resumed from an image, and asks its two mates and four keepers whether they have had frames that it never sent.
//!
//! The run that went on from the image has voted with the first mate, and may have reached any of the keepers.

use stateright::{Model, Property};

use crate::search::{catch, explore};

const IS_CAUGHT: &str =
    "it goes on only if the mate that voted is silent, and half of the keepers had heard nothing";

const MATES: [usize; 2] = [0, 1];
const KEEPERS: [usize; 4] = [2, 3, 4, 5];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    CountingQuestions,
    TakingEarlierAnswers,
    TakingRestartedPeers,
    TakingResumedMates,
    TakingOneMate,
    TakingOneKeeper,
}

struct Rules(Option<Mistake>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    was_reached: bool,
    /// The last frame that it has had, counted from the image.
    known: u8,
    sent: u8,
    has_restarted: bool,
    /// It was resumed too, and has yet to hear its own keepers.
    is_asking: bool,
    has_answered: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    peers: [Peer; 6],
    has_exited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    LoseQuestion,
    Answer,
    /// To a question from before the image.
    AnswerLate,
    Restart,
    Resume,
}

impl Rules {
    fn makes(&self, mistake: Mistake) -> bool {
        self.0 == Some(mistake)
    }

    fn goes_on(&self, world: &World) -> bool {
        let answers =
            |peers: &[usize]| peers.iter().filter(|it| world.peers[**it].has_answered).count();
        !world.has_exited
            && (answers(&MATES) >= 2 - usize::from(self.makes(Mistake::TakingOneMate))
                || answers(&KEEPERS) >= 2 - usize::from(self.makes(Mistake::TakingOneKeeper)))
    }
}

impl Model for Rules {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        let peer =
            |was_reached| Peer { was_reached, known: u8::from(was_reached), ..Peer::default() };
        let world = |reached: u8| World {
            peers: std::array::from_fn(|at| peer(reached >> at & 1 == 1)),
            has_exited: false,
        };
        (1..64).step_by(2).map(world).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<(usize, Step)>) {
        let all = [Step::LoseQuestion, Step::Answer, Step::AnswerLate, Step::Restart, Step::Resume];
        if !world.has_exited && !self.goes_on(world) {
            steps.extend((0..6).flat_map(|peer| all.map(|step| (peer, step))));
        }
    }

    fn next_state(&self, world: &World, (at, step): (usize, Step)) -> Option<World> {
        let mut next = *world;
        let peer = &mut next.peers[at];
        match step {
            Step::LoseQuestion => peer.sent = self.makes(Mistake::CountingQuestions).into(),
            Step::Answer if peer.known > peer.sent => next.has_exited = true,
            Step::Answer => {
                peer.has_answered |= (!peer.has_restarted
                    || self.makes(Mistake::TakingRestartedPeers))
                    && (!peer.is_asking || self.makes(Mistake::TakingResumedMates));
            }
            Step::AnswerLate => peer.has_answered |= self.makes(Mistake::TakingEarlierAnswers),
            Step::Restart => (peer.known, peer.has_restarted) = (0, true),
            Step::Resume if MATES.contains(&at) => (peer.known, peer.is_asking) = (0, true),
            Step::Resume => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_CAUGHT, |rules: &Self, it: &World| {
                let unreached = KEEPERS.iter().filter(|at| !it.peers[**at].was_reached);
                !rules.goes_on(it) || !it.peers[0].has_answered && unreached.count() >= 2
            }),
            Property::sometimes("it goes on beside a dead mate", |rules: &Self, it| {
                rules.goes_on(it)
            }),
        ]
    }
}

#[test]
fn a_resumed_run_goes_on_only_if_no_quorum_can_know() {
    explore(Rules(None));
    for mistake in [
        Mistake::CountingQuestions,
        Mistake::TakingEarlierAnswers,
        Mistake::TakingRestartedPeers,
        Mistake::TakingResumedMates,
        Mistake::TakingOneMate,
        Mistake::TakingOneKeeper,
    ] {
        catch(Rules(Some(mistake)), mistake, IS_CAUGHT);
    }
}
