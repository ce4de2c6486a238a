//! Rewinds random worlds. There are two outcomes: the exact state, or a refusal for a break that is there.

use std::collections::BTreeMap;

use edgeward_client::api::FeedRecord;
use edgeward_client::api::feed_record::Event;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::world::{BACKUP_MS, END_MS, Hold, Partition, Rules, State, World};
use crate::image::{Expiry, Held, Image, Moment as Stamp, Trades};
use crate::replay::{Replayed, Track};
use crate::rewind::course::{Coverage, Now};
use crate::rewind::images::Images;
use crate::rewind::moment::Moment;

const SEEDS: u64 = 2000;

fn backup_of(it: &Partition) -> Option<Image> {
    let state = &it.past[BACKUP_MS as usize];
    let key = |(key, value): (&u8, &Vec<u8>)| {
        (vec![*key].into(), Held { value: value.clone().into(), expiry: None })
    };
    let trades = Some(Trades { sum: state.sum, ..Trades::default() });
    state.exists.then(|| Image {
        name: it.name.partition.clone(),
        version: state.version,
        expiry: Expiry::new(state.expires_at_ms, None),
        keys: state.keys.iter().map(key).collect(),
        moment: Stamp { trades, ..Stamp::default() },
        ..Image::default()
    })
}

fn state_of(image: &Image) -> State {
    State {
        keys: image.keys.iter().map(|(key, held)| (key[0], held.value.to_vec())).collect(),
        expires_at_ms: image.expiry.map(|it| it.at_ms),
        version: image.version,
        sum: image.moment.trades.as_ref().map_or(0, |it| it.sum),
        exists: !image.is_deleted,
    }
}

/// What a restore would load of each partition, or else the doubts.
fn rewind(world: &World, time_ms: u64, random: &mut SmallRng) -> Result<Vec<State>, Vec<String>> {
    let (mut moment, mut images) = (Moment::new(time_ms), Images::default());
    for it @ Partition { name, now, first_version, .. } in &world.partitions {
        let (course, &State { version, expires_at_ms, exists, .. }) =
            (moment.course_mut(name), now);
        // A name that is deleted may have retired.
        if exists || random.random() {
            let (first_version, is_deleted) = (*first_version, !exists);
            course.now = Now::Is { version, first_version, is_deleted, expires_at_ms };
        }
        backup_of(it).into_iter().for_each(|it| course.begin_at(it.version, state_of(&it).sum));
    }
    let mut trail = [&world.trail[..], &world.trail[world.trail.len() / 2..]].concat();
    trail.sort_by_key(|it| it.1);
    trail.chunks_mut(3).for_each(|it| it.shuffle(random));
    for (at, file_ms, record) in &trail {
        moment.note(&world.partitions[*at].name.keyspace, *file_ms, record);
    }
    let erased = BTreeMap::from_iter(
        world.partitions.iter().map(|it| (&it.name.partition[..], it.erased_at)),
    );
    for keyspace in ["local", "regional"] {
        moment.close(
            keyspace,
            Coverage {
                passed_ms: Some(world.passed_ms(time_ms)),
                may_be_pruned: world.is_pruned,
                stands_alone: false,
            },
            |name, version| version < erased[name],
        );
    }
    let (mut doubts, mut states) = (moment.settle(|_| true), Vec::new());
    for (at, it) in world.partitions.iter().enumerate() {
        let (course, saved) = (moment.course(&it.name).expect("it was asked"), backup_of(it));
        saved.iter().for_each(|image| images.begin(course, image));
        let own = trail.iter().filter(|it| it.0 == at && it.1 <= moment.last_file_ms);
        own.for_each(|it| images.add(course, it.2.clone()));
        let outcome = images.finish(course, time_ms);
        doubts.extend(outcome.breaks.iter().map(|why| format!("{}: {why}", it.name)));
        let image = outcome.image.or(saved).filter(|image| image.version >= it.erased_at);
        states.push(image.as_ref().map(state_of).unwrap_or_default());
    }
    if doubts.is_empty() { Ok(states) } else { Err(doubts) }
}

fn check_exact(world: &World, time_ms: u64, states: &[State], seed: u64) {
    for (at, (found, it)) in states.iter().zip(&world.partitions).enumerate() {
        let mut truth = world.state_at(at, time_ms);
        if truth.version < it.erased_at {
            truth = State::default();
        }
        // Nobody had been told of such a trade, and its other half is gone.
        let is_gone = |it: &Hold| {
            let decider = &world.partitions[it.decider];
            let state = &decider.past[it.id as usize];
            let was_undone = |(at, [_, lost_ms, restored_ms]): &(usize, [u64; 3])| {
                *at == it.decider
                    && *restored_ms <= time_ms
                    && decider.past[*lost_ms as usize].sum
                        != decider.past[*restored_ms as usize].sum
            };
            state.version < decider.erased_at || world.losses.iter().any(was_undone)
        };
        if world.unrecorded_decisions(time_ms).any(|it| it.place.0 == at && is_gone(it)) {
            continue;
        }
        let about = format!("seed {seed}, {} at {time_ms}: {found:?} for {truth:?}", it.name);
        assert!(
            (&found.keys, found.expires_at_ms) == (&truth.keys, truth.expires_at_ms),
            "{about}"
        );
        assert!(found.keys.is_empty() || found.sum == truth.sum, "{about}");
        // Below level 5 an empty match may be from just afterwards.
        let is_match = it.name.partition.len() > 1;
        let may_be_early = world.rules.is_level_4 && it.past[time_ms as usize] == State::default();
        assert!(!is_match || found.exists == truth.exists || may_be_early, "{about}");
    }
}

/// Returns how many moments were reached, and how many of those were before a loss.
fn judge(rules: Rules, harm: impl Fn(&mut World, &mut SmallRng)) -> (u64, u64) {
    let (mut reached, mut before_loss) = (0, 0);
    for seed in 0..SEEDS {
        let random = &mut SmallRng::seed_from_u64(seed);
        let rules = Rules { is_level_4: seed % 2 == 1, is_narrow: seed % 3 == 0, ..rules };
        let mut world = World::draw(rules, random);
        (seed % 5 == 0).then(|| world.seal());
        // The recorder may have begun only just before the backup.
        world.trail.retain(|it| seed % 4 < 2 || it.1 >= BACKUP_MS);
        harm(&mut world, random);
        for time_ms in [(); 5].map(|()| random.random_range(BACKUP_MS..END_MS)) {
            let is_before_loss =
                world.losses.iter().any(|(_, [.., restored_ms])| time_ms < *restored_ms);
            // Below level 5, only the present generation shows that a restore was not after a loss.
            let is_unlinked = rules.is_level_4
                && world.trail.iter().any(|it| {
                    it.2.event() == Event::Restored && !world.partitions[it.0].now.exists
                });
            // And a part that only reads cannot be told from one whose record was lost.
            let may_hide_part = rules.is_level_4 && !world.losses.is_empty()
                || world.unrecorded_decisions(time_ms).next().is_some();
            match rewind(&world, time_ms, random) {
                Ok(states) => {
                    check_exact(&world, time_ms, &states, seed);
                    (reached, before_loss) = (reached + 1, before_loss + u64::from(is_before_loss));
                }
                Err(doubts) => assert!(
                    is_before_loss || world.has_holes || is_unlinked || may_hide_part,
                    "seed {seed}, at {time_ms}: {doubts:?}"
                ),
            }
        }
    }
    (reached, before_loss)
}

#[test]
fn a_healthy_cluster_goes_back_exactly_to_any_moment() {
    let (reached, _) = judge(Rules::default(), |_, _| {});
    assert!(reached > 4 * SEEDS, "{reached}");
}

#[test]
fn across_lost_zones_and_salvages_it_is_exact_or_it_refuses() {
    let (reached, before_loss) = judge(Rules { has_losses: true, ..Rules::default() }, |_, _| {});
    assert!(reached > 2 * SEEDS && before_loss > SEEDS, "{reached} {before_loss}");
}

#[test]
fn across_gaps_it_is_exact_or_it_refuses() {
    let rules = Rules { has_gaps: true, has_losses: true, ..Rules::default() };
    let (reached, _) = judge(rules, |_, _| {});
    assert!(reached > SEEDS, "{reached}");
}

/// What a trail lacks of a name that was never in its backup, only its own notes and files can show.
#[test]
fn a_trail_that_was_pruned_past_its_backup_gives_no_wrong_state() {
    let (reached, _) = judge(Rules::default(), |world, random| {
        let (at, until_ms) = (random.random_range(0..5), random.random_range(BACKUP_MS..END_MS));
        let is_plain = |it: &FeedRecord| it.event() != Event::Settings || !it.partners.is_empty();
        let later = world.trail.iter().find(|it| it.0 == at && it.1 >= until_ms);
        let has_keys =
            world.partitions[at].past[BACKUP_MS as usize..].iter().all(|it| !it.keys.is_empty());
        if has_keys && later.is_none_or(|it| is_plain(&it.2) && it.1 >= END_MS / 2) {
            world.trail.retain(|it| it.0 != at || it.1 >= until_ms || !is_plain(&it.2));
            (world.is_pruned, world.has_holes) = (true, true);
        }
    });
    assert!(reached > SEEDS, "{reached}");
}

#[test]
fn whatever_the_clocks_a_kept_trade_is_whole_and_has_all_that_it_read() {
    let mut checked = 0;
    for seed in 0..3 * SEEDS {
        let random = &mut SmallRng::seed_from_u64(seed);
        let rules = Rules { most_skew_ms: 30, is_narrow: seed % 3 == 0, ..Rules::default() };
        let (world, time_ms) =
            (World::draw(rules, random), random.random_range(2 * BACKUP_MS..END_MS));
        let Ok(states) = rewind(&world, time_ms, random) else {
            assert!(world.has_holes, "seed {seed}");
            continue;
        };
        // A deletion takes operations away, so this goes by the state that had each partition's version.
        let has = |at: usize, id: u64| {
            let own = world.trail.iter().filter(|it| it.0 == at && it.2.event() == Event::Change);
            let mut made = own.filter(|it| it.2.edits[0].value.last() == Some(&(id as u8)));
            let is_there = states[at].keys.values().flatten().any(|it| *it == id as u8);
            let is_told = states[at].exists && world.partitions[at].erased_at == 0;
            let is_wiped = |version| {
                world.trail.iter().any(|it| it.0 == at && it.2.was_empty && it.2.version > version)
            };
            made.next().filter(|it| is_told && !is_wiped(it.2.version)).map(|_| is_there)
        };
        for hold in &world.holds {
            let parts = Vec::from_iter((0..states.len()).filter_map(|at| has(at, hold.id)));
            assert!(parts.iter().all(|it| *it == parts[0]), "seed {seed}: {}", hold.id);
            for (_, read) in world.reads.iter().filter(|it| it.0 == hold.id as u8) {
                if parts.first() == Some(&true) {
                    assert_ne!(
                        has(hold.place.0, (*read).into()),
                        Some(false),
                        "seed {seed}: {}",
                        hold.id
                    );
                    checked += u64::from(!hold.is_write);
                }
            }
        }
    }
    assert!(checked > SEEDS, "{checked}");
}

#[test]
fn a_lost_partition_is_rolled_to_a_state_that_it_had_and_says_if_the_trail_has_more() {
    let (mut whole, mut broken) = (0, 0);
    for seed in 0..SEEDS {
        let random = &mut SmallRng::seed_from_u64(seed);
        let rules = Rules {
            has_losses: true,
            has_gaps: true,
            is_level_4: seed % 2 == 1,
            ..Rules::default()
        };
        let world = World::draw(rules, random);
        for &(at, [_, lost_ms, _]) in &world.losses {
            let it = &world.partitions[at];
            let mut track = backup_of(it).map(Track::new).unwrap_or_default();
            let own = world.trail.iter().filter(|it| it.0 == at && it.1 <= lost_ms);
            let own = Vec::from_iter(own.filter(|_| seed % 3 > 0 || random.random_ratio(9, 10)));
            own.iter().for_each(|it| track.add(it.2.clone()));
            let Replayed { image, breaks } =
                track.finish(it.name.partition.clone(), "", &BTreeMap::new());
            let (found, changes) = (
                state_of(&image),
                own.iter().filter(|it| it.2.partners.is_empty() || it.2.step == 0),
            );
            let mut same = it.past.iter().filter(|it| it.version == found.version).peekable();
            // Several versions can be made within a tick.
            assert!(same.peek().is_none_or(|it| it.keys == found.keys), "seed {seed}");
            let last = changes.map(|it| it.2.version).max().unwrap_or(0);
            assert!(found.version >= last || !breaks.is_empty(), "seed {seed}");
            assert!(
                breaks.is_empty() || own.iter().any(|it| it.2.version > found.version),
                "seed {seed}"
            );
            (whole, broken) =
                (whole + u32::from(breaks.is_empty()), broken + u32::from(!breaks.is_empty()));
        }
    }
    assert!(whole > 300 && broken > 30, "{whole} {broken}");
}
