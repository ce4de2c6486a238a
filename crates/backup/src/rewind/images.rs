//! Makes the images of one keyspace at a moment, from its backup and the records that were chosen. It does no I/O.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_client::api::FeedRecord;
use edgeward_client::api::feed_record::Event;

use super::course::Course;
use crate::chain::{Break, Tip};
use crate::image::Image;
use crate::replay::{Replayed, Track};

#[derive(Default)]
pub(super) struct Images {
    /// The partitions that may differ from their backup.
    tracks: BTreeMap<Bytes, Track>,
    /// The others, whose keys it does not hold.
    tips: BTreeMap<Bytes, Tip>,
}

/// One partition at the moment.
pub(super) struct Outcome {
    /// `None` if it is as in the backup.
    pub(super) image: Option<Image>,
    pub(super) version: u64,
    pub(super) breaks: Vec<Break>,
}

impl Images {
    pub(super) fn begin(&mut self, course: &Course, image: &Image) {
        let name = course.name.partition.clone();
        if course.has_changed() {
            // The trail is not behind the backup, so its last pin stands whatever their times.
            self.tracks.insert(name, Track::new(Image { read_at_ms: 0, ..image.clone() }));
        } else {
            let (is_empty, expires_at_ms) =
                (image.keys.is_empty(), image.expiry.map(|it| it.at_ms));
            self.tips.insert(name, Tip { version: image.version, is_empty, expires_at_ms });
        }
    }

    pub(super) fn add(&mut self, course: &Course, record: FeedRecord) {
        let name = course.name.partition.clone();
        match record.event() {
            Event::Change if course.grafts(record.version) => {
                self.tracks.entry(name).or_default().graft(record, course.sum_at_limit());
            }
            // That a trade has read a name does not bring it into being.
            Event::Settings if !record.partners.is_empty() => {}
            _ if course.has_changed() && course.takes(&record) => {
                self.tracks.entry(name).or_default().add(record);
            }
            _ => {}
        }
    }

    pub(super) fn finish(&mut self, course: &Course, time_ms: u64) -> Outcome {
        let name = &course.name.partition;
        let track = self.tracks.remove(name);
        let track = track.or_else(|| course.may_be_unrecorded_match(time_ms).then(Track::default));
        let (image, version, breaks) = match track {
            Some(track) => {
                let Replayed { mut image, mut breaks } =
                    track.ending(course.end()).finish(name.clone(), "", &BTreeMap::new());
                let version = image.version;
                if image.keys.is_empty() && !image.is_deleted {
                    let was_deleted = course.was_deleted_in_gap(version);
                    image.is_deleted = was_deleted == Some(true);
                    breaks.extend(was_deleted.is_none().then_some(Break::Gone));
                }
                (Some(image), version, breaks)
            }
            None => {
                let tip = self.tips.remove(name).unwrap_or(Tip::ABSENT);
                (None, tip.version, tip.breaks(course.end()))
            }
        };
        Outcome { image, version, breaks: if course.is_erased() { Vec::new() } else { breaks } }
    }
}
