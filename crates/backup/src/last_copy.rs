//! Compares what a salvage has of a node's last copy with what a trail has.
//!
//! A replica seldom knows that its last writes are committed, and a trail has no holds or decisions. **The rule: a copy
//! that has every change of the trail is used in its place, and is known to be committed as far as that goes.**

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_client::api::FeedRecord;
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::Event;

use crate::image::Image;
use crate::replay::copy;

pub(crate) struct LastCopy {
    image: Image,
    /// For each key that the trail changes among the copy's unsure versions: the last of those, and the value.
    edits: BTreeMap<Bytes, (u64, Option<Bytes>)>,
}

impl LastCopy {
    pub(crate) fn new(image: Image) -> Self {
        Self { image, edits: BTreeMap::new() }
    }

    /// The last version that it knows to be committed, and its last.
    pub(crate) fn versions(&self) -> (u64, u64) {
        (self.image.version.saturating_sub(self.image.unsure), self.image.version)
    }

    pub(crate) fn note(&mut self, record: &FeedRecord) {
        let is_unsure = record.event() == Event::Change && record.version > self.versions().0;
        for edit in
            record.edits.iter().filter(|it| is_unsure && it.kind() != Kind::PartitionDeleted)
        {
            let own = (record.version, (edit.kind() == Kind::Put).then(|| copy(&edit.value)));
            let last = self.edits.entry(copy(&edit.key)).or_default();
            if last.0 <= own.0 {
                *last = own;
            }
        }
    }

    /// Whether its unsure writes are the trail's, and not a deposed leader's. If it has later ones, those may have
    /// changed any key again, but a deposed leader would have none of the trail's values.
    pub(crate) fn goes_on_from(&self, rolled: &Image) -> bool {
        let (keys, (committed, version)) = (&self.image.keys, self.versions());
        let value = |key| Some(&keys[keys.binary_search_by(|it| it.0.cmp(key)).ok()?].1.value);
        let values = |it: &Image| {
            Vec::from_iter(it.keys.iter().map(|(key, it)| (key.clone(), it.value.clone())))
        };
        let mut last = self.edits.iter().filter(|(_, it)| it.0 == rolled.version).peekable();
        match version.cmp(&rolled.version) {
            _ if committed >= rolled.version => true,
            std::cmp::Ordering::Less => false,
            std::cmp::Ordering::Equal => values(&self.image) == values(rolled),
            _ => last.peek().is_some() && last.all(|(key, (_, own))| value(key) == own.as_ref()),
        }
    }

    /// The copy, with what the image that it goes on from adds to that.
    pub(crate) fn confirmed_by(self, rolled: Image) -> Image {
        let Self { mut image, .. } = self;
        image.unsure = image.unsure.min(image.version - rolled.version);
        let issued_ms = |it: &Image| it.issue_times.last().map(|it| it.end);
        if image.version == rolled.version && issued_ms(&rolled) > issued_ms(&image) {
            (image.expiry, image.pinned, image.issue_times) =
                (rolled.expiry, rolled.pinned, rolled.issue_times);
            image.moment.slot = None;
        }
        image
    }
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::Edit;

    use super::*;
    use crate::image::Held;

    fn image(version: u64, unsure: u64, keys: &[(&'static str, &'static str)]) -> Image {
        let key = |(key, value): &(&'static str, &'static str)| {
            ((*key).into(), Held { value: (*value).into(), expiry: None })
        };
        Image { version, unsure, keys: keys.iter().map(key).collect(), ..Image::default() }
    }

    #[test]
    fn a_copy_is_used_unless_it_lacks_a_change_of_the_trail() {
        let (rolled, edit) = (
            image(5, 0, &[("a", "new")]),
            Edit { key: "a".into(), value: "new".into(), ..Edit::default() },
        );
        for (copy, unsure) in [
            (image(5, 1, &[("a", "new")]), Some(0)),
            (image(7, 3, &[("a", "new"), ("b", "later")]), Some(2)),
            (image(7, 1, &[("a", "later")]), Some(1)),
            (image(4, 0, &[("a", "old")]), None),
            (image(5, 1, &[("a", "deposed")]), None),
            (image(7, 3, &[("a", "old"), ("b", "deposed")]), None),
        ] {
            let mut copy = LastCopy::new(copy);
            copy.note(&FeedRecord {
                version: 5,
                edits: vec![edit.clone()],
                ..FeedRecord::default()
            });
            let used = copy.goes_on_from(&rolled).then(|| copy.confirmed_by(rolled.clone()));
            assert_eq!(used.map(|it| it.unsure), unsure);
        }
    }
}
