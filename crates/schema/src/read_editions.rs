//! Which of a feed's groups have read a replaced edition to its end. Such an edition is sealed, so that stays true.

use edgeward_store::feed::GroupId;

use crate::{Catalog, Level, decode, encode};

/// With an edition's name after it, the catalog's extra which has the groups that have read it to its end.
const READ: &str = "read/";

/// Whether the group is known to have acknowledged all of a replaced edition.
pub fn has_read(group: GroupId, edition: &str, catalog: &Catalog) -> bool {
    readers(edition, catalog).contains(&group)
}

/// The replaced editions that are kept, each with a group that is not known to have read it. None below level 5, where
/// no note of that may be stored.
pub fn unread(catalog: &Catalog) -> impl Iterator<Item = (&str, GroupId)> {
    let is_replaced = |it: &&String| !catalog.is_published(it) && catalog.is_sealed(it);
    let may_note = !catalog.feeds.is_empty() && catalog.level >= Level::FIFTH;
    let editions = catalog.keyspaces.keys().take_while(move |_| may_note).filter(is_replaced);
    let pairs = editions.flat_map(|edition| {
        let groups = catalog.feed(edition).into_iter().flat_map(|it| it.0.groups.values());
        groups.map(move |group| (edition.as_str(), *group))
    });
    pairs.filter(|(edition, group)| !has_read(*group, edition, catalog))
}

/// Makes [`has_read`] true, and forgets the editions and the groups that are gone.
pub fn note_read(group: GroupId, edition: &str, catalog: &mut Catalog) {
    let groups = catalog.feed(edition).into_iter().flat_map(|it| it.0.groups.values().copied());
    let read = Vec::from_iter(groups.filter(|it| *it == group || has_read(*it, edition, catalog)));
    let Catalog { extras, keyspaces, .. } = catalog;
    extras.insert(format!("{READ}{edition}"), encode(&read));
    extras.retain(|key, _| key.strip_prefix(READ).is_none_or(|it| keyspaces.contains_key(it)));
}

fn readers(edition: &str, catalog: &Catalog) -> Vec<GroupId> {
    let noted = catalog.extras.get(&format!("{READ}{edition}"));
    noted.and_then(|it| decode(it).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{Topology, TopologyFile};

    use super::*;

    #[test]
    fn nothing_is_to_be_noted_before_finalize() {
        let file = TopologyFile::grid([1, 3, 1], |_, _| 0, |_| Default::default());
        let mut catalog = Catalog::founding(Topology::new(file).unwrap());
        catalog.level = Level::FOURTH;
        catalog.feeds.entry("local".into()).or_default().add_group("audit", 1);
        let number = catalog.begin_restore(7, &[("local", catalog.keyspaces["local"].clone())], 1);
        let number = number.unwrap();
        catalog.begin_sealing(number).and_then(|()| catalog.publish(number, 0, 1)).unwrap();
        for (level, count) in [(Level::FOURTH, 0), (Level::FIFTH, 1)] {
            catalog.level = level;
            assert_eq!(unread(&catalog).count(), count);
        }
    }
}
