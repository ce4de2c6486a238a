//! What one change costs a leader that has many watchers.

use edgeward_schema::{Failure, Operation};
use edgeward_store::Version;

use crate::group::{ALL, Group};

#[test]
fn one_change_is_not_copied_for_any_number_of_watchers() {
    const WATCHERS: usize = 3000;
    for (value_bytes, are_all_told) in [(1000, true), (28_000, false)] {
        let mut group = Group::new();
        let watch = Operation::Changes { after: Version(0), prefix: "".into() };
        let keys = Vec::from_iter((0..WATCHERS).map(|_| group.hosts[0].request(watch.clone())));
        group.exchange(&ALL);
        assert!(keys.iter().all(|key| group.hosts[0].answer(*key).is_none()));
        group.write("a", value_bytes, &ALL);
        let is_told = |key: &_| match group.hosts[0].answer(*key) {
            Some(Ok(_)) => true,
            Some(Err(Failure::Overloaded)) => false,
            other => panic!("a watcher has {other:?}"),
        };
        let told = keys.into_iter().filter(is_told).count();
        assert_eq!(told == WATCHERS, are_all_told);
        assert!((1..=51_000_000).contains(&(told * value_bytes)), "{told} were told");
    }
}
