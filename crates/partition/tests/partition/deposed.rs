//! A leader that hears no quorum may have been deposed, and so gives nothing that its successor could take back.

use edgeward_partition::{Claim, Effect, Input, Standing, feeder};
use edgeward_schema::feed::Feed;
use edgeward_schema::{Answer, Operation};
use edgeward_store::timers::{self, Search};
use edgeward_store::{RequestId, Version};

use crate::group::{ALL, Group};

fn standing(group: &mut Group, claim: Claim) -> Standing {
    let standing =
        group.hosts[0].call(|it, env| feeder(it, env).expect("it leads").confirm(claim, env));
    group.hosts[0].handle(Input::Flush);
    standing
}

#[test]
fn a_watcher_that_is_behind_waits_for_a_quorum() {
    let mut group = Group::new();
    let watch = Operation::Changes { after: Version(0), prefix: "".into() };
    group.hosts[0].request(watch.clone());
    group.exchange(&ALL);
    group.write("address", 10, &ALL);
    let late = group.hosts[0].request(watch);
    assert_eq!(group.hosts[0].answer(late), None);
    group.exchange(&ALL);
    assert!(
        matches!(group.hosts[0].answer(late), Some(Ok(Answer::Changes(it))) if it.changes.len() == 1)
    );
}

#[test]
fn a_kept_result_waits_for_a_quorum_but_not_for_a_commit() {
    let mut group = Group::new();
    let put = group.put("address", 10);
    group.hosts[0].request(put.clone());
    group.settle(&ALL);
    group.hosts[0].hear_of_slow_disks();
    let (commit, retry) = (group.commit(0), group.hosts[0].request(put));
    assert_eq!(group.hosts[0].answer(retry), None);
    group.exchange(&ALL);
    assert!(matches!(group.hosts[0].answer(retry), Some(Ok(Answer::Written(_)))));
    assert_eq!(group.commit(0), commit);
}

#[test]
fn a_timer_needs_a_round_that_began_after_it_was_read() {
    let mut group = Group::new();
    let key = timers::key("craft", 0, (RequestId(0), 0));
    group.write(str::from_utf8(&key).unwrap(), 10, &ALL);
    for _ in 0..2 {
        group.hosts[0].wait(1);
        let search = Search { queue: "craft", now_ms: 1, vouched_ms: None, after: None, limit: 1 };
        let (sight, claim) =
            group.hosts[0].call(|it, env| feeder(it, env).unwrap().timers(search, env)).unwrap();
        assert_eq!((sight.due.len(), standing(&mut group, claim)), (1, Standing::Pending));
        assert_eq!(standing(&mut group, claim), Standing::Pending);
        group.hosts[0].effects.retain(|it| !matches!(it, Effect::Confirmed));
        group.exchange(&ALL);
        assert!(group.hosts[0].effects.iter().any(|it| matches!(it, Effect::Confirmed)));
        assert_eq!(standing(&mut group, claim), Standing::Upheld);
    }
}

#[test]
fn a_feeds_changes_need_a_round_or_a_commit_that_began_after_the_poll_came() {
    let (mut group, mut feed) = (Group::new(), Feed { revision: 1, ..Feed::default() });
    feed.add_group("audit", 1);
    let reader = (feed.groups["audit"], None);
    group.hosts[0].change_catalog(|it| _ = it.feeds.insert("local".into(), feed));
    let before = group.hosts[0].now();
    group.write("address", 10, &ALL);
    group.hosts[0].wait(1);
    let after = group.hosts[0].now();
    for (asked_at, expected) in [(before, Standing::Upheld), (after, Standing::Pending)] {
        // A write that has only been proposed proves nothing, even before it is in the log.
        if asked_at == after {
            let put = group.put("other", 10);
            let key = group.hosts[0].admit(put);
            group.hosts[0].handle(Input::Request(key));
        }
        let read = group.hosts[0]
            .call(|it, env| feeder(it, env).unwrap().stretch(reader, (asked_at, false), env));
        let (stretch, claim) = read.unwrap().unwrap();
        assert_eq!((stretch.count(), standing(&mut group, claim)), (1, expected));
    }
}
