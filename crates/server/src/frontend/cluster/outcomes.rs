//! What the catalog remembers of whole restores besides their editions: which are loaded, and which were published.

use std::collections::BTreeMap;

use edgeward_node::Catalog;
use edgeward_node::edition::{Stage, public_name};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Among the catalog's extras: the restores that lack only their last steps. See [`loaded`].
const LOADED: &str = "restores-loaded";
/// Likewise the last that were published, each as its mark and its keyspaces.
const PUBLISHED: &str = "restores-published";
const MOST_PUBLISHED: usize = 128;

/// The restores that may be published once their old editions are sealed, by their numbers. Each says whether that
/// holds although other keyspaces have had partitions.
pub(super) fn loaded(catalog: &Catalog) -> BTreeMap<u64, bool> {
    let mut all: BTreeMap<u64, bool> = read(catalog, LOADED);
    all.retain(|&number, _| {
        let goes_on = |(mark, names): (u64, Vec<String>)| {
            catalog.find_restore(mark, &Vec::from_iter(names.iter().map(|it| &**it)))
                == Some(number)
        };
        matches!(catalog.stage(number), Stage::Loading | Stage::Sealing)
            && identity(catalog, number).is_some_and(goes_on)
    });
    all
}

pub(super) fn note_loaded(catalog: &mut Catalog, number: u64, despite_others: bool) {
    if catalog.level.finishes_restores() && catalog.stage(number) != Stage::Published {
        let mut all = loaded(catalog);
        all.insert(number, despite_others);
        write(catalog, LOADED, &all);
    }
}

/// A repeat must be refused even after its editions have been dropped.
pub(super) fn note_published(catalog: &mut Catalog, number: u64) {
    let Some((mark, names)) = identity(catalog, number) else { return };
    let (mut all, own): (Vec<u64>, _) = (read(catalog, PUBLISHED), digest(mark, names));
    if catalog.level.finishes_restores() && !all.contains(&own) {
        all.push(own);
        write(catalog, PUBLISHED, &all[all.len().saturating_sub(MOST_PUBLISHED)..]);
    }
}

pub(super) fn was_published(catalog: &Catalog, mark: u64, names: &[&str]) -> bool {
    let names = names.iter().map(|it| (*it).to_owned()).collect();
    read::<Vec<u64>>(catalog, PUBLISHED).contains(&digest(mark, names))
}

/// Its mark and its keyspaces.
fn identity(catalog: &Catalog, number: u64) -> Option<(u64, Vec<String>)> {
    let editions = catalog.editions_numbered(number);
    let mark = catalog.restore_of(editions.first()?)?.mark;
    Some((mark, editions.iter().map(|it| public_name(it).to_owned()).collect()))
}

fn digest(mark: u64, mut names: Vec<String>) -> u64 {
    names.sort();
    // A mark is a hash already, so the names need only tell its few uses apart.
    names.join("/").bytes().fold(mark, |sum, byte| sum.wrapping_mul(257).wrapping_add(byte.into()))
}

fn read<T: Default + DeserializeOwned>(catalog: &Catalog, key: &str) -> T {
    catalog.extras.get(key).and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
}

fn write(catalog: &mut Catalog, key: &str, value: &(impl Serialize + ?Sized)) {
    let bytes = postcard::to_stdvec(value).expect("writing to memory cannot fail");
    catalog.extras.insert(key.into(), bytes.into());
}
