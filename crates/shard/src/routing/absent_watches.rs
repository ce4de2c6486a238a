//! Serves watches on names that have no partition, without creating one.
//!
//! The node that was asked holds the watch, and looks the name up again twice a second. By the time
//! it finds a partition, that partition has had its first writes, so it must keep its changes from
//! its creation on. The watching node asks for that by writing a **watch marker** to the directory
//! before it reports the name as absent. A creation tests for the marker in its conditional put.
//!
//! Names share a small, fixed set of markers, which expire. So watching any number of names costs a
//! bounded amount of state, and none of it stays.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::{KEEP_CHANGES_MS, RENEW_CHANGES_MS, RequestKey, WATCH_WAIT};
use edgeward_paxos::PartitionId;
use edgeward_schema::{Answer, Failure, Operation, Response};
use edgeward_store::{Action, Body, Condition, Test, Transaction, Write};

use super::directory;
use crate::requests::DirectoryRequest;
use crate::traffic::Traffic;

/// How long the first change of a new partition may wait for a watcher to notice the partition.
const LOOK_AGAIN_AFTER: Duration = ms(500);
/// A marker lasts as long as a partition keeps changes for a watcher, and is renewed as often.
const RENEW_AFTER: Duration = ms(RENEW_CHANGES_MS);
/// With more markers, fewer partitions would keep changes in vain, but nodes would renew more.
const MARKERS_PER_DIRECTORY_PARTITION: u64 = 16;

/// The markers that this node has written, by directory partition and number.
#[derive(Default)]
pub(super) struct AbsentWatches {
    markers: BTreeMap<(u16, u8), Marker>,
}

enum Marker {
    /// The write is under way, and these watches wait for it.
    Writing(Vec<RequestKey>),
    Written {
        renew_at: Instant,
    },
}

impl AbsentWatches {
    /// Whether any creation of `id` that a lookup sent now does not find will see the marker.
    pub(super) fn is_marked(&self, id: PartitionId, view: View) -> bool {
        let marker = self.markers.get(&place(id, view));
        matches!(marker, Some(Marker::Written { renew_at }) if view.now() < *renew_at)
    }

    /// Takes a watch whose name a lookup found absent. `was_marked` is what [`Self::is_marked`] said
    /// when that lookup was sent, and `progress` is the answer if the name stays absent.
    pub(super) fn on_absent(
        &mut self,
        key: RequestKey,
        was_marked: bool,
        progress: Answer,
        traffic: &mut Traffic,
        view: View,
    ) {
        let now = view.now();
        let pending = traffic.requests_mut().get_mut(key).expect("the caller has just seen it");
        if !was_marked {
            return self.mark(key, traffic, view);
        }
        let is_first_step = matches!(
            pending.request().operation,
            Operation::Changes { after: Operation::FROM_NOW, .. }
        );
        let answer_at = pending.arrived_at() + WATCH_WAIT.min(pending.timeout() * 3 / 4);
        if is_first_step || now >= answer_at {
            traffic.finish(key, Response { leader: None, result: Ok(progress) }, view);
        } else {
            pending.start_over_at(answer_at.min(now + LOOK_AGAIN_AFTER));
        }
    }

    /// Takes the outcome of writing the marker of `id`.
    pub(super) fn on_marker_written(
        &mut self,
        id: PartitionId,
        is_ok: bool,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(Marker::Writing(waiting)) = self.markers.remove(&place(id, view)) else {
            unreachable!("only one write of a marker is under way at a time");
        };
        if is_ok {
            let renew_at = view.now() + RENEW_AFTER;
            self.markers.insert(place(id, view), Marker::Written { renew_at });
        }
        for key in waiting {
            match is_ok {
                true => look_again(key, traffic, view),
                false => {
                    traffic.fail(key, Failure::Unavailable(directory::UNREACHABLE.into()), view);
                }
            }
        }
    }

    /// Has the watch look again once the marker is written, since a creation may come in between.
    fn mark(&mut self, key: RequestKey, traffic: &mut Traffic, view: View) {
        let address = traffic
            .requests()
            .get(key)
            .expect("the caller has just seen it")
            .request()
            .address
            .clone();
        let id = address.id();
        if self.is_marked(id, view) {
            return look_again(key, traffic, view);
        }
        if let Some(Marker::Writing(waiting)) = self.markers.get_mut(&place(id, view)) {
            return waiting.push(key);
        }
        self.markers.insert(place(id, view), Marker::Writing(vec![key]));
        let ttl_ms = Some(KEEP_CHANGES_MS);
        let actions = vec![Action::Put { key: marker_key(id), value: Bytes::new(), ttl_ms }];
        let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
        let body = Body::encode(&write).expect("a marker is within the limits");
        directory::write(DirectoryRequest::MarkWatched, &address, body, traffic, view);
    }
}

/// Holds in the directory partition of `id` unless somebody may be watching that name.
pub(super) fn is_unwatched(id: PartitionId) -> Condition {
    Condition { key: marker_key(id), test: Test::Absent }
}

fn look_again(key: RequestKey, traffic: &mut Traffic, view: View) {
    let now = view.now();
    if let Some(pending) = traffic.requests_mut().get_mut(key) {
        pending.start_over_at(now);
    }
}

fn place(id: PartitionId, view: View) -> (u16, u8) {
    (directory::home_number(id, view.topology()), marker_number(id))
}

fn marker_number(id: PartitionId) -> u8 {
    (id.0 % MARKERS_PER_DIRECTORY_PARTITION) as u8
}

/// It is shorter than a partition's ID, so it is never the key of an entry.
fn marker_key(id: PartitionId) -> Bytes {
    format!("watched/{}", marker_number(id)).into()
}
