//! Quorum arithmetic for f_d and f_z from 0 to 2, against a twin written straight from the
//! definitions. Sets of members are bit masks, in which group `g` has the bits from `g * size` on.

use edgeward_paxos::{Configuration, Member};
use edgeward_topology::Tolerance;
use proptest::prelude::*;

use crate::harness::member;

#[derive(Clone, Copy, Debug)]
struct Shape(Tolerance);

impl Shape {
    fn all() -> impl Iterator<Item = Self> {
        (0..9).map(|at| Self(Tolerance { f_d: at / 3, f_z: at % 3 }))
    }

    fn members(self) -> usize {
        self.0.groups() * self.0.group_size()
    }

    fn configuration(self) -> Configuration {
        let all: Vec<_> = (0..self.members() as u16).map(member).collect();
        Configuration::new(all.chunks(self.0.group_size()).map(<[_]>::to_vec).collect())
    }

    fn group(self, index: usize) -> u32 {
        ((1 << self.0.group_size()) - 1) << (index * self.0.group_size())
    }

    fn has_majority(self, set: u32, group: usize) -> bool {
        (set & self.group(group)).count_ones() > u32::from(self.0.f_d)
    }

    fn naive_replication(self, set: u32) -> bool {
        (0..=usize::from(self.0.f_z)).all(|group| self.has_majority(set, group))
    }

    /// Tries every choice of f_z+1 groups.
    fn naive_election(self, set: u32) -> bool {
        let choices = 0u32..1 << self.0.groups();
        choices.filter(|choice| choice.count_ones() == u32::from(self.0.f_z) + 1).any(|choice| {
            (0..self.0.groups()).all(|at| choice >> at & 1 == 0 || self.has_majority(set, at))
        })
    }

    /// The first `count` members of `group` in the order of their `lots`.
    fn draw(self, group: usize, count: u8, lots: &[u32]) -> u32 {
        let mut members: Vec<_> = (0..32).filter(|at| self.group(group) >> at & 1 == 1).collect();
        members.sort_by_key(|at| lots[*at]);
        members.iter().take(count.into()).map(|at| 1 << at).sum()
    }
}

fn within(set: u32) -> impl Fn(Member) -> bool {
    move |member| set >> member.node.0 & 1 == 1
}

/// Quorums stay quorums as they grow, so two kinds always meet exactly if the members outside one
/// never make up the other.
fn check_set(shape: Shape, configuration: &Configuration, set: u32) {
    let replicates = configuration.is_replication_quorum(within(set));
    let elects = configuration.is_election_quorum(within(set));
    assert_eq!(replicates, shape.naive_replication(set));
    assert_eq!(replicates, configuration.is_replication_quorum_of_bits(set.into()));
    assert_eq!(elects, shape.naive_election(set));
    assert!(!(elects && configuration.is_replication_quorum(within(!set))));
    assert!(!(elects && configuration.is_election_quorum(within(!set))));
}

#[test]
fn every_set_of_up_to_fifteen_members() {
    for shape in Shape::all().filter(|shape| shape.members() <= 15) {
        let configuration = shape.configuration();
        assert_eq!(configuration.tolerance(), shape.0);
        (0..1 << shape.members()).for_each(|set| check_set(shape, &configuration, set));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn quorums_match_their_twin_and_intersect(set: u32) {
        Shape::all().for_each(|shape| check_set(shape, &shape.configuration(), set));
    }

    #[test]
    fn elections_and_data_survive_the_tolerated_failures(
        failures: [u32; 25], votes: [u32; 25], zones: [u32; 5],
    ) {
        for shape in Shape::all() {
            let (Tolerance { f_d, f_z }, configuration) = (shape.0, shape.configuration());
            let mut groups: Vec<_> = (0..shape.0.groups()).collect();
            groups.sort_by_key(|group| zones[*group]);
            let nodes: u32 = groups.iter().map(|group| shape.draw(*group, f_d, &failures)).sum();
            let dark: u32 = groups[..f_z.into()].iter().map(|group| shape.group(*group)).sum();
            let holders: u32 = (0..=f_z.into()).map(|at| shape.draw(at, f_d + 1, &votes)).sum();
            prop_assert!(configuration.is_replication_quorum(within(holders)));

            prop_assert!(configuration.is_replication_quorum(within(!nodes)));
            prop_assert!(configuration.is_election_quorum(within(!nodes & !dark)));
            prop_assert_ne!(holders & !nodes & !dark, 0, "every copy of a committed value is gone");
        }
    }
}
