//! A leader that must read pages for its feed.

use edgeward_partition::{Item, NotNow, feeder};
use edgeward_store::PageId;

use crate::group::{ALL, Group};

/// Pages that have arrived are dropped unless they are asked for again.
#[test]
fn its_own_reads_do_not_keep_it_from_asking_again() {
    let mut group = Group::new();
    group.write("map", 100_000, &ALL);
    let host = &mut group.hosts[0];
    host.evict();
    let page = |number: u32| Item::Page(PageId::of(&number.to_le_bytes()));
    host.disk.asked.extend((0..4096).map(page));
    let now = host.now();
    let read = host
        .call(|it, env| feeder(it, env).expect("it leads").stretch((1, None), (now, false), env));
    assert_eq!(read.err(), Some(NotNow::Reading));
}
