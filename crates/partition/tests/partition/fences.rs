//! What a replica answers and keeps when its zone may have been given up.

use edgeward_partition::{DirectoryNews, Effect, Input};
use edgeward_paxos::{Intents, Slot};
use edgeward_schema::creation::Entry;
use edgeward_schema::{Descriptor, Failure};

use crate::group::{ALL, Group, get};
use crate::host::Host;

/// It hears of a tombstone that says nothing of a lost zone, as that of a restored partition which has since retired.
fn end_generation(host: &mut Host) {
    let floor = host.partition.replica().acceptor().intents().floor().clone();
    let tombstone = Entry::tombstone(floor.ballot, &Descriptor::of(&floor));
    host.handle(Input::Intents(&Intents::new(tombstone.into_floor())));
}

/// `None` if it has dropped its copy, and otherwise whether that is a fork.
fn copy(host: &Host) -> Option<bool> {
    let acceptor = host.partition.replica().acceptor();
    (acceptor.log().matched() > Slot(0)).then(|| acceptor.is_forked())
}

fn written() -> Group {
    let mut group = Group::new();
    group.write("a", 1, &ALL);
    group
}

#[test]
fn a_leader_confirms_nothing_that_was_under_way_when_its_fence_came() {
    let mut group = written();
    let put = group.put("a", 2);
    let keys = [put, get("a")].map(|operation| group.hosts[0].request(operation));
    group.hosts[0].change_catalog(|it| it.fence("z0", "local", false));
    group.exchange(&ALL);
    for key in keys {
        let is_refusal =
            |it: &Effect| matches!(it, Effect::Fail(its, Failure::Unavailable(_)) if *its == key);
        assert!(group.hosts[0].answer(key).is_none());
        assert!(group.hosts[0].effects.iter().any(is_refusal));
    }
}

#[test]
fn a_copy_whose_end_comes_before_the_catalog_is_judged_by_that_catalog() {
    for is_fenced in [false, true] {
        let mut group = written();
        let host = &mut group.hosts[1];
        host.hear_of_newer_catalog();
        end_generation(host);
        host.wait(1000);
        assert_eq!(copy(host), Some(true));
        host.change_catalog(|it| it.fence("z0", if is_fenced { "local" } else { "other" }, true));
        host.wait(1000);
        assert_eq!(copy(host), is_fenced.then_some(true));
    }
}

#[test]
fn a_copy_behind_a_fence_is_kept_unless_the_directory_has_vouched_for_it_since() {
    for (is_vouched, is_cold) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut group = written();
        for host in &mut group.hosts {
            host.change_catalog(|it| it.fence_disks("z0", "local"));
        }
        if is_vouched {
            let vouched = DirectoryNews::Vouched { generation: 0, catalog_version: 1 };
            group.hosts[0].handle(Input::Directory(vouched));
            group.write("a", 2, &ALL);
        }
        let host = &mut group.hosts[1];
        if is_cold {
            host.evict();
        }
        end_generation(host);
        host.finish_all_reads();
        assert_eq!(copy(host), (!is_vouched).then_some(true), "{is_vouched} {is_cold}");
    }
}
