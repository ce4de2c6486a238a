//! What operations cost, counted in pages and bytes.

use edgeward_store::*;

use crate::replica::*;

fn key(number: u32) -> String {
    format!("item/{:06}", number.wrapping_mul(2_654_435_761) % 1_000_000)
}

/// A replica with 4 MB of keys in pages, no results, and nothing loaded.
fn filled() -> Replica {
    let mut replica = Replica::new();
    for number in 0..20_000 {
        replica.act([put(&key(number), vec![1; 200])]);
    }
    replica.tick(2 * RETENTION_MS);
    replica.reopen();
    replica
}

#[test]
fn a_tiny_partition_is_all_head() {
    let mut replica = Replica::new();
    replica.act([put("anchor", vec![1; 200])]);
    let sealed = replica.seal();
    assert_eq!(sealed.added, []);
    assert!(sealed.head.len() < 400, "{}", sealed.head.len());
    let memory = State::open(&sealed.head).unwrap().memory();
    assert!(memory < 900, "{memory}");
}

#[test]
fn one_put_reads_and_rewrites_one_page() {
    let mut replica = filled();
    assert!(replica.pages.stored.0.values().all(|page| (7 << 10..=33 << 10).contains(&page.len())));
    replica.act([put(&key(7), vec![2; 200])]);
    let sealed = replica.seal();
    assert_eq!((replica.pages.reads, sealed.added.len(), sealed.removed.len()), (1, 1, 1));
    assert!(sealed.head.len() < 10_000, "{}", sealed.head.len());
}

#[test]
fn a_page_that_is_changed_back_is_not_saved_again() {
    let mut replica = filled();
    replica.act([put("zzz", "1"), delete("zzz")]);
    let sealed = replica.seal();
    assert_eq!((sealed.added, sealed.removed), (vec![], vec![]));
}

#[test]
fn shedding_gives_back_what_reads_loaded() {
    let mut replica = filled();
    let cold = replica.state.memory();
    replica.read(&scan_all()).unwrap();
    assert!(replica.state.memory() > cold + limits::MAX_SCAN_BYTES);
    replica.state.shed();
    assert_eq!(replica.state.memory(), cold);
}

#[test]
fn leaves_merge_as_keys_go() {
    let mut replica = filled();
    let before = replica.state.page_ids().len();
    for number in (0..20_000).filter(|number| number % 20 != 0) {
        replica.act([delete(&key(number))]);
    }
    replica.tick(2 * RETENTION_MS);
    replica.seal();
    assert!(replica.state.page_ids().len() < before / 5);
}

#[test]
fn deleting_a_partition_and_idle_ticks_read_nothing() {
    let mut replica = filled();
    replica.tick(1);
    replica.write(&Write::DeletePartition).unwrap();
    replica.seal();
    assert_eq!((replica.pages.reads, replica.state.page_ids().len()), (0, 0));
}

#[test]
fn equal_large_values_do_not_share_a_page() {
    let mut replica = Replica::new();
    replica.act([put("a", vec![1; 20_000]), put("b", vec![1; 20_000])]);
    replica.seal();
    replica.act([delete("a")]);
    replica.reopen();
    assert_eq!(replica.value("b"), Some(vec![1; 20_000].into()));
}

#[test]
fn a_large_value_takes_its_page_with_it() {
    let mut replica = Replica::new();
    let large = |key, ttl_ms| Action::Put { key: text(key), value: vec![1; 9000].into(), ttl_ms };
    replica.act([large("a", None), large("a", None), large("b", None), large("c", Some(1))]);
    assert_eq!(replica.seal().added.len(), 3);
    replica.act([put("a", "small"), delete("b")]);
    replica.tick(1);
    assert_eq!((replica.seal().removed.len(), replica.pages.reads), (3, 0));
}

#[test]
fn results_in_order_are_written_once_and_dropped_unread() {
    let mut replica = Replica::new();
    let mut written = 0;
    for _ in 0..10 {
        for _ in 0..4000 {
            replica.now_ms += 1;
            replica.act([put("a", "1")]);
        }
        let sealed = replica.seal();
        assert_eq!(sealed.removed, []);
        written += sealed.added.iter().map(|(_, page)| page.len()).sum::<usize>();
    }
    assert!(written < 40_000 * 22, "{written}");
    assert!(replica.state.memory() < 16 << 10, "sealed results leave memory");
    replica.tick(2 * RETENTION_MS);
    replica.seal();
    assert_eq!((replica.pages.reads, replica.state.page_ids().len()), (0, 0));
}

#[test]
fn a_late_id_reads_one_page() {
    let mut replica = Replica::new();
    for number in 0..20_000 {
        replica.now_ms += 1;
        let id = RequestId::new(replica.now_ms - (number % 3) * 9_000, number.into());
        replica.write_as(id, &actions_only([put("a", "1")])).unwrap();
    }
    replica.seal();
    let late = RequestId::new(replica.now_ms - 15_000, u128::MAX);
    replica.write_as(late, &actions_only([put("a", "2")])).unwrap();
    assert_eq!((replica.pages.reads, replica.seal().removed.len()), (1, 1));
}

#[test]
fn a_snapshots_size_counts_the_changes_that_are_kept_for_watchers() {
    let mut replica = Replica::new();
    replica.apply(&Command::KeepChanges { until_ms: u64::MAX });
    for round in 0..100 {
        replica.act([put("a", vec![round; 10_000])]);
    }
    let sent: usize = replica.seal().added.iter().map(|(_, page)| page.len()).sum();
    let estimate = replica.state.snapshot_bytes() as usize;
    assert!(estimate.abs_diff(sent) < sent / 10, "{estimate} for {sent}");
}

#[test]
fn values_that_shrink_leave_no_large_head() {
    let (mut replica, key) = (Replica::new(), |number: usize| format!("{number:p>1024}"));
    for value in ["x".repeat(8000), "done".into()] {
        (0..600).for_each(|it| _ = replica.act([put(&key(it), value.clone())]));
    }
    let head = replica.seal().head.len();
    assert!(head < 600 * 1024 / 10, "the head takes {head} bytes");
}
