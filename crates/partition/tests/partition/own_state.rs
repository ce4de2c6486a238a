//! A leader's reads of its own state are bounded like its other answers.

use edgeward_partition::{Effect, read_own_state};
use edgeward_schema::Recent;
use edgeward_store::{Read, Version};

use crate::group::{ALL, Group};

/// How many of a thousand reads at one moment are served, and how many are charged for.
fn served(value_bytes: usize, at_least: u64) -> (usize, usize) {
    let mut group = Group::new();
    group.write("map", value_bytes, &ALL);
    let (read, at_least) = (Read::Get { key: "map".into() }, Version(at_least));
    let (recent, leader) = (Recent { read, max_age_ms: None, at_least }, &mut group.hosts[0]);
    let served = leader.call(|it, env| {
        (0..1000).filter_map(|_| read_own_state(it, &recent, env).expect("it is cached")).count()
    });
    (served, leader.effects.iter().filter(|it| matches!(it, Effect::LargeAnswer(_))).count())
}

#[test]
fn large_ones_end_with_the_time_for_answers_and_small_ones_do_not() {
    assert_eq!([served(1_000_000, 1), served(10, 1)], [(51, 51), (1000, 0)]);
}

#[test]
fn nothing_is_read_for_a_version_that_is_not_reached() {
    assert_eq!(served(1_000_000, u64::MAX), (0, 0));
}
