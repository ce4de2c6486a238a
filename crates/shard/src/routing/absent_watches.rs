//! Serves watches on names that have no partition, without creating one.
//!
//! The node that was asked holds the watch, and looks the name up again at least twice a second. By the time
//! it finds a partition, that partition has had its first writes, so it must keep its changes from
//! its creation on. The watching node asks for that by writing a **watch marker** to the directory
//! before it reports the name as absent. A creation tests for the marker in its conditional put.
//!
//! Markers expire, though not just after a jump of the time. A name has a marker of its own, unless the
//! node is asked for too many names, or the directory holds too many. The others then share a small, fixed
//! set. So watching any number of names costs a bounded amount of state, and none of it stays.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::{
    KEEP_CHANGES_MS, RENEW_CHANGES_MS, RequestKey, WATCH_WAIT, keep_after_jump_ms,
};
use edgeward_paxos::PartitionId;
use edgeward_schema::creation::took_effect;
use edgeward_schema::name_index::{OWN_MARKERS, SHARED_MARKERS};
use edgeward_schema::{Address, Answer, Failure, Operation, Response, homes};
use edgeward_store::{
    Action, Body, Compare, Condition, Finding, Found, Read, Test, Transaction, Version, Write,
};

use super::directory;
use crate::requests::DirectoryRequest;
use crate::traffic::Traffic;

/// How long the first change of a new partition may wait for a watcher to notice the partition.
const LOOK_AGAIN_AFTER: Duration = ms(500);
/// The same for a name that has a home and a marker of its own. Those are few, and quick to look up.
const LOOK_AGAIN_AT_HOME_AFTER: Duration = ms(80);
/// A marker lasts as long as a partition keeps changes for a watcher, and is renewed as often.
const RENEW_AFTER: Duration = ms(RENEW_CHANGES_MS);
/// A node writes at most this many names' own markers in each [`RENEW_AFTER`].
const MAX_OWN_MARKERS: usize = 128;
/// A partition of the directory holds at most this many, however long it is since any could expire.
const MAX_OWN_MARKERS_HELD: u64 = 4096;
/// With more shared markers, fewer partitions would keep changes in vain, but nodes would renew more.
const MARKERS_PER_DIRECTORY_PARTITION: u64 = 16;

/// The markers that this node has written.
#[derive(Default)]
pub(super) struct AbsentWatches {
    own: BTreeMap<PartitionId, Marker>,
    /// By directory partition and number.
    shared: BTreeMap<(u16, u8), Marker>,
    /// The directory has refused a name's own marker, and is asked for no more of them until then.
    crowded_until: Instant,
}

struct Marker {
    renew_at: Instant,
    /// While the write is under way, the watches that wait for it.
    waiting: Option<Vec<RequestKey>>,
}

/// What a creation takes to be true of those who watch its name.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Watched {
    #[default]
    No,
    /// The name's own marker ends at this time, as of this version of its directory partition.
    Until(u64, Version),
    Now,
}

impl Marker {
    fn counts(&self, view: View) -> bool {
        self.waiting.is_none() && view.now() < self.renew_at
    }
}

impl Watched {
    /// Takes the answer to [`look_at_marker`].
    pub(super) fn of_marker(answer: Option<Answer>) -> Self {
        let Some(Answer::Found(Found { finding: Finding::Item(item), .. })) = answer else {
            return Self::Now;
        };
        let Some(item) = item else { return Self::Until(0, Version(0)) };
        // Its time of expiry may be a guess, and its value may be from a write that was held up.
        let written_ms = <[u8; 8]>::try_from(&item.value[..]).map(u64::from_be_bytes).ok();
        let ends_ms = written_ms.zip(item.expires_at_ms).map(|(one, other)| one.max(other));
        ends_ms.map_or(Self::Now, |it| Self::Until(it, item.version))
    }

    /// For how long the new partition must keep its changes, or zero.
    pub(super) fn keep_ms(self, view: View) -> u64 {
        let now_ms = view.agreed_ms();
        match self {
            Self::No => 0,
            // After a jump of the time, the marker's end may only seem to have come.
            Self::Until(ends_ms, _) if view.is_time_agreed() => {
                let left_ms = ends_ms.saturating_sub(now_ms).min(KEEP_CHANGES_MS);
                left_ms.max(keep_after_jump_ms(view).unwrap_or(0))
            }
            Self::Until(..) | Self::Now => KEEP_CHANGES_MS,
        }
    }

    /// Tests of the shared marker and of the name's own, which hold unless somebody has watched it later.
    pub(super) fn conditions(self, id: PartitionId) -> Option<[Condition; 2]> {
        let test = match self {
            Self::No => Test::Absent,
            Self::Until(_, version) => Test::Version(Compare::LessOrEqual, version),
            Self::Now => return None,
        };
        let shared = Condition { key: shared_key(id), test: Test::Absent };
        Some([shared, Condition { key: own_key(id), test }])
    }
}

impl AbsentWatches {
    /// Whether any creation of `address` that a lookup sent now does not find will see a marker.
    pub(super) fn is_marked(&self, address: &Address, view: View) -> bool {
        let markers = [self.own.get(&address.id()), self.shared.get(&place(address, view))];
        markers.into_iter().flatten().any(|it| it.counts(view))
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
            traffic.finish(key, Response::of(Ok(progress)), view);
        } else {
            let address = &pending.request().address;
            let is_cheap = self.own.contains_key(&address.id()) && has_home(address, view);
            let pause = if is_cheap { LOOK_AGAIN_AT_HOME_AFTER } else { LOOK_AGAIN_AFTER };
            pending.start_over_at(answer_at.min(now + pause));
        }
    }

    /// Takes the outcome of writing a marker for `id`.
    pub(super) fn on_marker_written(
        &mut self,
        (id, shared_in): (PartitionId, Option<u16>),
        answer: Option<&Answer>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let marker = match shared_in {
            Some(number) => self.shared.get_mut(&(number, marker_number(id))),
            None => self.own.get_mut(&id),
        };
        let marker = marker.expect("a marker is kept while it is being written");
        let waiting = marker.waiting.take().expect("only one write of it is under way at a time");
        let is_written = answer.is_some_and(took_effect);
        if !is_written {
            marker.renew_at = view.now();
        }
        if !is_written && answer.is_some() {
            self.crowded_until = view.now() + RENEW_AFTER;
        }
        for key in waiting {
            match answer.is_some() {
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
        if self.is_marked(&address, view) {
            return look_again(key, traffic, view);
        }
        self.own.retain(|_, it| it.waiting.is_some() || it.counts(view));
        let are_many = self.own.len() >= MAX_OWN_MARKERS || view.now() < self.crowded_until;
        let is_shared = are_many && !self.own.contains_key(&id);
        let unwritten = Marker { renew_at: view.now(), waiting: None };
        let (marker, marker_key) = match is_shared {
            true => (self.shared.entry(place(&address, view)).or_insert(unwritten), shared_key(id)),
            false => (self.own.entry(id).or_insert(unwritten), own_key(id)),
        };
        if let Some(waiting) = &mut marker.waiting {
            return waiting.push(key);
        }
        *marker = Marker { renew_at: view.now() + RENEW_AFTER, waiting: Some(vec![key]) };
        let ends_ms = view.is_time_agreed().then(|| view.agreed_ms() + KEEP_CHANGES_MS);
        let value = ends_ms.iter().flat_map(|it| it.to_be_bytes()).collect();
        let actions = vec![Action::Put { key: marker_key, value, ttl_ms: Some(KEEP_CHANGES_MS) }];
        let few =
            Condition { key: OWN_MARKERS.into(), test: Test::FewerKeys(MAX_OWN_MARKERS_HELD) };
        let conditions = (!is_shared).then_some(few).into_iter().collect();
        let write = Write::Transaction(Transaction { conditions, actions });
        let body = Body::encode(&write).expect("a marker is within the limits");
        let kind =
            DirectoryRequest::MarkWatched { shared_in: is_shared.then(|| place(&address, view).0) };
        directory::write(kind, &address, body, traffic, view);
    }
}

/// Asks the directory when the name's own marker ends.
pub(super) fn look_at_marker(address: &Address, traffic: &mut Traffic, view: View) {
    let get = Operation::Read(Read::Get { key: own_key(address.id()) });
    directory::send(DirectoryRequest::LookAtMarker, address, get, traffic, view);
}

fn look_again(key: RequestKey, traffic: &mut Traffic, view: View) {
    let now = view.now();
    if let Some(pending) = traffic.requests_mut().get_mut(key) {
        pending.start_over_at(now);
        // The next tick would be most of the wait for a name that has a home.
        if has_home(&pending.request().address, view) {
            traffic.requests_mut().reroute(key);
        }
    }
}

fn has_home(address: &Address, view: View) -> bool {
    homes::home_of(address.keyspace(), address.name(), view.catalog()).is_some()
}

fn place(address: &Address, view: View) -> (u16, u8) {
    (homes::number_of(address, view.catalog()), marker_number(address.id()))
}

fn marker_number(id: PartitionId) -> u8 {
    (id.0 % MARKERS_PER_DIRECTORY_PARTITION) as u8
}

/// Like [`own_key`], it is shorter than a partition's ID, so it is never the key of an entry.
fn shared_key(id: PartitionId) -> Bytes {
    [SHARED_MARKERS, marker_number(id).to_string().as_bytes()].concat().into()
}

fn own_key(id: PartitionId) -> Bytes {
    [OWN_MARKERS, &id.0.to_be_bytes()].concat().into()
}
