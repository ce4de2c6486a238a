//! Three groups of three have restarted, and member 0 has forgotten its vote for a decision. No keeper helps.
//!
//! [`crate::groups`] shows that an attested seal is true in a group within f_d. Here any other group's seals may all
//! be stale. The reports are taken to be of one era.

use stateright::{Model, Property};

use crate::search::{catch, explore};

const IS_TOLD: &str = "a member that has forgotten a vote is told of it before it votes again";
const GROUPS: [u16; 3] = [0o007, 0o070, 0o700];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    TrustingOwnSeal,
    TrustingOneMember,
    HearingOneGroup,
}

struct Rules(Option<Mistake>);

/// Sets of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World {
    voters: u16,
    old: u16,
    heard: u16,
}

fn majorities(set: u16) -> usize {
    GROUPS.iter().filter(|group| (set & **group).count_ones() > 1).count()
}

impl Rules {
    fn may_vote(&self, World { old, heard, .. }: World) -> bool {
        let least = if self.0 == Some(Mistake::TrustingOneMember) { 1 } else { 2 };
        let [own, second, third] = GROUPS.map(|group| {
            let sealed = if majorities(old & group) > 0 { group } else { group & !old };
            heard & group == group || (heard & sealed).count_ones() >= least
        });
        own && match self.0 {
            Some(Mistake::TrustingOwnSeal) => true,
            Some(Mistake::HearingOneGroup) => second || third,
            _ => second && third,
        }
    }
}

impl Model for Rules {
    type State = World;
    type Action = u16;

    fn init_states(&self) -> Vec<World> {
        let with_first = || (1..=0o777).step_by(2);
        let worlds = |voters| with_first().map(move |old| World { voters, old, heard: 1 });
        let is_tolerated = |it: &World| majorities(it.voters) > 1 && majorities(it.old) <= 1;
        with_first()
            .flat_map(worlds)
            .filter(|it| it.voters.count_ones() == 4)
            .filter(is_tolerated)
            .collect()
    }

    fn actions(&self, _: &World, reporters: &mut Vec<u16>) {
        reporters.extend(1..9);
    }

    fn next_state(&self, world: &World, reporter: u16) -> Option<World> {
        Some(World { heard: world.heard | 1 << reporter, ..*world })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_TOLD, |rules: &Self, it: &World| {
                !rules.may_vote(*it) || it.heard & it.voters & !it.old != 0
            }),
            Property::sometimes(
                "it does without a member of each group",
                |rules: &Self, it: &World| rules.may_vote(*it) && it.heard.count_ones() == 6,
            ),
        ]
    }
}

#[test]
fn sealed_majorities_of_all_groups_show_every_decision() {
    explore(Rules(None));
    for mistake in [Mistake::TrustingOwnSeal, Mistake::TrustingOneMember, Mistake::HearingOneGroup]
    {
        catch(Rules(Some(mistake)), mistake, IS_TOLD);
    }
}
