//! Golden bytes: samples of every stored and sent form, each of which must keep its meaning.
//!
//! A line of `golden.txt` has a form, some bytes, and what they decode to. The samples come from a
//! search for the shortest value that shows each field and variant, so no list of those is kept.
//! After a form has been extended, `cargo test -p edgeward-schema --lib -- --ignored` writes the file
//! again. Its diff must then change the bytes of no line that a release has had.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_store::{Rejection, Write, Written};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::catalog::StoredCatalog;
use crate::creation::Entry;
use crate::edition::{Binding, Legacy, Restore};
use crate::issued::Forgotten;
use crate::{Descriptor, Facts, Frame, LogRecord, Note, PeerMessage, Row};

const GOLDEN: &str = include_str!("golden.txt");
/// The search of a form ends when this many tries in a row have shown nothing new.
const PATIENCE: u32 = 400_000;

/// Takes a value from the front of some bytes. Gives its encoding, it as JSON, and what is left.
type Reader = fn(&[u8]) -> Option<(Vec<u8>, String, usize)>;

const FORMS: &[(&str, Reader)] = &[
    ("binding", |it| read::<Binding>(it)),
    ("catalog", |it| read::<StoredCatalog>(it)),
    ("descriptor", |it| read::<Descriptor>(it)),
    ("entry", |it| read::<Entry>(it)),
    ("facts", |it| read::<Facts>(it)),
    ("forgotten", |it| read::<Forgotten>(it)),
    ("frame", |it| read::<Frame>(it).filter(|it| it.1.ends_with(r#""messages":[]}"#))),
    ("legacy", |it| read::<Legacy>(it)),
    ("message", |it| read::<PeerMessage>(it)),
    ("note", |it| read::<Note>(it)),
    ("record", |it| read::<LogRecord>(it)),
    ("restore", |it| read::<Restore>(it)),
    ("result", |it| read::<Result<Written, Rejection>>(it)),
    ("row", |it| read::<Row>(it)),
    ("write", |it| read::<Write>(it)),
];

fn read<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> Option<(Vec<u8>, String, usize)> {
    let (value, rest) = postcard::take_from_bytes::<T>(bytes).ok()?;
    let json = serde_json::to_string(&value).expect("every form's keys are text or numbers");
    Some((super::encode(&value).into(), json, rest.len()))
}

/// `None` unless they encode to themselves again, but for added fields that are unset.
fn meaning(read: Reader, bytes: &[u8]) -> Option<String> {
    let (again, json, 0) = read(bytes)? else { return None };
    again.strip_prefix(bytes)?.iter().all(|it| *it == super::added::UNSET).then_some(json)
}

fn samples(form: &str) -> impl Iterator<Item = (Vec<u8>, &'static str)> {
    let lines = GOLDEN.lines().filter_map(move |line| line.strip_prefix(form)?.strip_prefix(' '));
    lines.map(|it| it.split_once(' ').unwrap()).map(|(hex, json)| (hex::decode(hex).unwrap(), json))
}

#[test]
fn every_sample_still_means_what_it_did() {
    for (form, read) in FORMS {
        assert!(samples(form).count() > 0, "{form} has no sample");
        for (bytes, json) in samples(form) {
            assert_eq!(
                meaning(*read, &bytes).as_deref(),
                Some(json),
                "the form `{form}` has changed: see the top of this file"
            );
        }
    }
}

#[test]
#[ignore = "it writes golden.txt"]
#[allow(clippy::disallowed_methods, reason = "it is a tool, and no part of the core")]
fn write_the_samples_again() {
    let mut text = String::new();
    for (form, read) in FORMS {
        let old = samples(form).map(|it| it.0).filter(|it| meaning(*read, it).is_some());
        let (old, mut shown) = (Vec::from_iter(old), BTreeSet::new());
        for bytes in old.iter().chain(&search(*read, &old)) {
            let json = meaning(*read, bytes).expect("what a value encodes to decodes");
            if features(&json).into_iter().filter(|it| shown.insert(it.clone())).count() > 0 {
                text.extend([form, " ", &hex::encode(bytes), " ", &json, "\n"]);
            }
        }
    }
    std::fs::write(concat!(env!("CARGO_MANIFEST_DIR"), "/src/stored/golden.txt"), text).unwrap();
}

/// Splices small numbers into the values that it has found so far. Returns the longest first.
fn search(read: Reader, start: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let (mut random, mut found) = (SmallRng::seed_from_u64(0), [start, &[vec![]]].concat());
    let (mut shortest, mut tries) = (BTreeMap::<_, Vec<u8>>::new(), 0);
    while tries < PATIENCE {
        tries += 1;
        let parent = found.choose(&mut random).unwrap();
        let (head, tail) = parent.split_at(random.random_range(0..=parent.len()));
        let (ones, mut bytes) = (random.random(), head.to_vec());
        let most = *[2, 8, 63].choose(&mut random).unwrap();
        bytes.push(random.random_range(0..=most));
        let other = found.choose(&mut random).unwrap();
        let others = &other[random.random_range(0..=other.len())..];
        match random.random_range(0..3) {
            0 => bytes.extend(tail.iter().skip(1)),
            1 => bytes.extend([&[1; 24][..random.random_range(0..24)], others].concat()),
            _ => {}
        }
        bytes.extend((0..200).map(|_| u8::from(random.random_bool(ones))));
        let Some((bytes, json, _)) = read(&bytes) else { continue };
        for feature in features(&json) {
            let known = shortest.get(&feature).map(Vec::len);
            if known.is_none_or(|it| bytes.len() < it) {
                tries = known.map_or(0, |_| tries);
                shortest.insert(feature, bytes.clone());
                found = Vec::from_iter(BTreeSet::from_iter(shortest.values().cloned()));
            }
        }
    }
    found.sort_by_key(|it| std::cmp::Reverse(it.len()));
    found
}

/// Each name in the JSON with the one that it is under, and each kind of plain value likewise.
fn features(json: &str) -> BTreeSet<String> {
    let (mut features, mut parents, mut name) = (BTreeSet::new(), vec![""], "");
    for token in json.split_inclusive(['{', '}', '[', ']', ',', ':']) {
        let word = token.trim_end_matches(['{', '}', '[', ']', ',', ':']).trim_matches('"');
        let is_name = word.starts_with(|it: char| it.is_ascii_alphabetic());
        if is_name && token.ends_with(':') {
            features.insert(format!("{}.{word}", parents.last().unwrap()));
            name = word;
        } else if !word.is_empty() {
            features.insert(format!("{name}={}", if is_name { word } else { "" }));
        }
        match token.chars().last() {
            Some('{') => parents.push(name),
            Some('}') => name = parents.pop().unwrap(),
            _ => {}
        }
    }
    features
}
