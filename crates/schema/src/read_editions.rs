//! Which of a feed's groups have read a replaced edition to its end. Such an edition is sealed, so that stays true.

use edgeward_store::feed::GroupId;

use crate::{Catalog, decode, encode};

/// With an edition's name after it, the catalog's extra which has the groups that have read it to its end.
const READ: &str = "read/";

/// Whether the group is known to have acknowledged all of a replaced edition.
pub fn has_read(group: GroupId, edition: &str, catalog: &Catalog) -> bool {
    readers(edition, catalog).contains(&group)
}

/// The replaced editions that are kept, each with a group that is not known to have read it.
pub fn unread(catalog: &Catalog) -> impl Iterator<Item = (&str, GroupId)> {
    let is_replaced = |it: &&String| !catalog.is_published(it) && catalog.is_sealed(it);
    let editions =
        catalog.keyspaces.keys().take_while(|_| !catalog.feeds.is_empty()).filter(is_replaced);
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
