//! From level 4, a few changes to a leaf are saved as a patch to its page.

use edgeward_store::*;
use rand::Rng;

use crate::random::Workload;
use crate::replica::*;

fn key(number: u32) -> String {
    format!("item/{number:06}")
}

/// Keys of 200 bytes in pages, no results, and nothing loaded.
fn filled(level: Level, count: u32) -> Replica {
    let mut replica = Replica::new();
    replica.level = level;
    for number in 0..count {
        replica.act([put(&key(number), vec![1; 200])]);
    }
    replica.tick(2 * RETENTION_MS);
    replica.reopen();
    replica
}

fn added_bytes(sealed: &Sealed) -> usize {
    sealed.added.iter().map(|(_, page)| page.len()).sum()
}

/// What 200 overwrites have saved, when the state is evicted after each.
fn saved_beyond_the_cache(level: Level) -> usize {
    let mut replica = filled(level, 120);
    let write = |number: u32| {
        replica.act([put(&key(number * 7 % 120), vec![2; 200])]);
        replica.tick(2 * RETENTION_MS);
        let sealed = replica.seal();
        replica.reopen();
        sealed.head.len() + added_bytes(&sealed)
    };
    (0..200).map(write).sum()
}

#[test]
fn a_write_beyond_the_cache_saves_a_sixth_of_its_leaf() {
    let [whole, patched] = [Level::THIRD, Level::FOURTH].map(saved_beyond_the_cache);
    assert!(whole > 200 * 120 * 200 && patched < whole / 6, "{patched} against {whole}");
}

#[test]
fn a_lone_leaf_has_its_patch_in_the_head() {
    let mut replica = filled(Level::FOURTH, 120);
    replica.act([put(&key(7), "new"), put("other", "1")]);
    let sealed = replica.seal();
    assert_eq!((sealed.added, sealed.removed), (vec![], vec![]));
    replica.reopen();
    let values = [&key(6), &key(7), "other"].map(|key| replica.value(key));
    assert_eq!(values, [Some(vec![1; 200].into()), Some(text("new")), Some(text("1"))]);
    assert_eq!(replica.pages.reads, 2, "one before the seal, and one after it");
}

#[test]
fn no_page_keeps_a_value_that_was_deleted_or_has_expired() {
    let mut replica = filled(Level::FOURTH, 120);
    let has = |replica: &mut Replica, key: &str| {
        let head = replica.seal().head;
        let mut all = replica.pages.stored.0.values().map(|it| &it[..]).chain([&head[..]]);
        all.any(|it| it.windows(key.len()).any(|it| it == key.as_bytes()))
    };
    replica.act([put_for(&key(9), 1000), delete(&key(8))]);
    assert!(!has(&mut replica, &key(8)) && has(&mut replica, &key(9)));
    replica.reopen();
    replica.tick(1000);
    assert!(!has(&mut replica, &key(9)) && has(&mut replica, &key(7)));
}

#[test]
fn scattered_writes_owe_only_their_patches_and_pin_no_leaf() {
    let mut replica = filled(Level::FOURTH, 20_000);
    let cold = replica.state.memory();
    for number in (0..20_000).step_by(50) {
        replica.act([put(&key(number), vec![2; 200])]);
    }
    assert!((400 * 200..400 * 250).contains(&replica.state.rewritten_bytes()));
    replica.state.shed();
    assert!(replica.state.memory() < cold + 400 * 300, "{}", replica.state.memory());
    assert_eq!(replica.value(&key(50)), Some(vec![2; 200].into()));
    let sealed = replica.seal();
    assert!(added_bytes(&sealed) < 400 * 300 && sealed.removed.is_empty());
}

#[test]
fn deletes_and_shorter_values_free_room() {
    for change in [delete, |key: &str| put(key, "")] {
        let mut replica = filled(Level::FOURTH, 5000);
        let stored = |it: &Replica| it.pages.stored.0.values().map(|it| it.len()).sum::<usize>();
        let before = stored(&replica);
        for number in (0..5000).step_by(10) {
            replica.act([change(&key(number))]);
            replica.tick(2 * RETENTION_MS);
            replica.reopen();
        }
        assert!(stored(&replica) < before * 19 / 20, "{} of {before}", stored(&replica));
    }
}

#[test]
fn below_level_4_nothing_is_patched() {
    let mut replica = filled(Level::THIRD, 1000);
    replica.act([put(&key(7), "new")]);
    let sealed = replica.seal();
    assert!(added_bytes(&sealed) > 7 << 10 && sealed.removed.len() == 1);
}

#[test]
fn a_damaged_patch_is_no_way_back_to_the_old_value() {
    let mut replica = filled(Level::FOURTH, 1000);
    replica.act([put(&key(7), "new")]);
    let sealed = replica.seal();
    let [(id, _)] = sealed.added[..] else { panic!("{sealed:?}") };
    let (export, _) = State::of_page(id, &mut replica.pages).export_spared(b"", &mut replica.pages);
    assert_eq!(export.items.iter().map(|it| &it.value).collect::<Vec<_>>(), ["new"]);

    replica.pages.stored.0.remove(&id);
    let mut state = State::open(&sealed.head).unwrap();
    for _ in 0..2 {
        assert!(state.read(&Read::Get { key: text(&key(7)) }, &mut replica.pages).is_err());
    }
    let (export, gaps) = state.export_spared(b"", &mut replica.pages);
    assert!(gaps.len() == 1 && export.items.iter().all(|it| it.key != key(7)));
}

/// Returns how many patches had pages of their own.
fn play(seed: u64) -> usize {
    let (mut workload, mut patches) = (Workload::new(seed), 0);
    let [mut replica, mut twin] = [(); 2].map(|()| Replica::new());
    for step in 0..1500 {
        let mut command = workload.command();
        if let Command::Write { clock, .. } | Command::Tick(clock) = &mut command {
            clock.level = if step < 200 { Level::THIRD } else { Level::FOURTH };
        }
        assert_eq!(replica.apply(&command), twin.apply(&command), "seed {seed}");
        match workload.random.random_range(0..4 + seed % 16) {
            0 => patches += replica.seal().added.iter().filter(|it| is_patch(&it.1)).count(),
            1 => replica.reopen(),
            2 => replica.state.shed(),
            _ => {}
        }
        let read = if step % 50 == 0 { scan_all() } else { workload.read() };
        assert_eq!(replica.read(&read), twin.read(&read), "seed {seed}");
    }
    replica.seal();
    replica.state.shed();
    let reopened = State::open(&replica.seal().head).expect("the head is whole");
    assert!(replica.state.page_memory().abs_diff(reopened.page_memory()) < 16 << 10);
    patches
}

#[test]
fn a_state_that_patches_answers_like_one_that_was_never_saved() {
    let patches: usize = (0..48).map(play).sum();
    assert!(patches > 500, "only {patches} patches had pages");
}
