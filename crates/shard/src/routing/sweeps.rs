//! Ends the matches that only their registry knows of.
//!
//! A match's leader removes its entry, and a birth whose creator died has no leader. So a registry's leader
//! asks for each name that is still listed well after its lifetime. Any request finishes a birth, which then
//! expires and retires like another. A registry that lists no name is not read again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, Rank, View, admits, ms};
use edgeward_paxos::PartitionId;
use edgeward_schema::creation::{Entry, is_birth};
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Address, Answer, Descriptor, Failure, Health, Operation, Request};
use edgeward_store::{Finding, Found, Read};
use edgeward_topology::NodeId;

use super::{Listing, directory};
use crate::requests::DirectoryRequest;
use crate::traffic::Traffic;

const PAGE_ENTRIES: u32 = 256;
/// A match that has a leader has mostly retired this long after its lifetime and its result time.
const GRACE_MS: u64 = 30_000;
/// A registry rests for so many times as long as its last sweep took, within these bounds.
const REST_FACTOR: u32 = 20;
const REST: RangeInclusive<Duration> = ms(60_000)..=ms(240_000);

/// One request is under way at a time.
#[derive(Default)]
pub(super) struct Sweeps {
    /// The registries that this node leads.
    registries: BTreeMap<PartitionId, Schedule>,
    sweep: Option<Sweep>,
    is_asking: bool,
}

struct Schedule {
    registry: Address,
    /// The agreed time from which it may list an overdue name.
    due_ms: u64,
    rests_until: Instant,
}

struct Sweep {
    registry: Address,
    began: Instant,
    /// Where the next page starts, if there is one.
    next: Option<Bytes>,
    /// The overdue names of the last page that have yet to be asked for.
    names: Vec<Address>,
}

impl Sweeps {
    /// `led` are the registries that this node leads.
    pub(super) fn on_second(&mut self, led: &[Address], view: View) {
        let mut before = std::mem::take(&mut self.registries);
        for registry in led {
            let rests_until = view.now() + *REST.start();
            let new = || Schedule { registry: registry.clone(), due_ms: 0, rests_until };
            self.registries
                .insert(registry.id(), before.remove(&registry.id()).unwrap_or_else(new));
        }
    }

    /// This node is about to serve the request as leader.
    #[inline]
    pub(super) fn on_request(&mut self, request: &Request, view: View) {
        if is_registry(request.address.name())
            && let Operation::Write { body, .. } = &request.operation
            && let Some(schedule) = self.registries.get_mut(&request.address.id())
            && let Some((_, due_ms)) = Entry::created_by(body).and_then(|it| due(&it, view))
        {
            schedule.due_ms = schedule.due_ms.min(due_ms);
        }
    }

    pub(super) fn on_tick(&mut self, traffic: &mut Traffic, view: View) {
        if self.is_asking
            || self.registries.is_empty()
            || view.health() != Health::Well
            || !admits(Rank::Routine, view)
            || !traffic.requests().has_room(view.settings().memory.requests())
        {
            return;
        }
        let Some(mut sweep) = self.sweep.take().or_else(|| self.begin(view)) else { return };
        let Some(schedule) = self.registries.get_mut(&sweep.registry.id()) else { return };
        let (to, operation) = if let Some(name) = sweep.names.pop() {
            (name, Operation::Locate)
        } else if let Some(start) = sweep.next.take() {
            let scan = Read::Scan { start, end: None, limit: PAGE_ENTRIES };
            (sweep.registry.clone(), Operation::Read(scan))
        } else {
            let rest = (view.now() - sweep.began) * REST_FACTOR;
            schedule.rests_until = view.now() + rest.clamp(*REST.start(), *REST.end());
            return;
        };
        let (id, kind) = (to.id(), DirectoryRequest::Sweep);
        directory::send_to((to, NodeId::NOBODY), kind, id, operation, traffic, view);
        (self.sweep, self.is_asking) = (Some(sweep), true);
    }

    pub(super) fn on_answer(
        &mut self,
        id: PartitionId,
        answer: Result<Answer, Failure>,
        view: View,
    ) {
        self.is_asking = false;
        // What a match answers does not matter, since the next sweep shows whether it has gone.
        let Some((sweep, schedule)) = self.sweep.as_mut().zip(self.registries.get_mut(&id)) else {
            return;
        };
        let Ok(Answer::Found(Found { finding: Finding::Items { items, next }, .. })) = answer
        else {
            schedule.due_ms = 0;
            return;
        };
        sweep.next = next;
        let entries = items.iter().filter(|it| Listing::is_entry(it));
        for (name, due_ms) in entries.filter_map(|it| due(&Entry::decode(&it.value)?, view)) {
            schedule.due_ms = schedule.due_ms.min(due_ms);
            sweep.names.extend((due_ms <= view.surely_past_ms()).then_some(name));
        }
    }

    fn begin(&mut self, view: View) -> Option<Sweep> {
        let is_due =
            |it: &&mut Schedule| it.rests_until <= view.now() && it.due_ms <= view.surely_past_ms();
        let schedule =
            self.registries.values_mut().filter(is_due).min_by_key(|it| it.rests_until)?;
        schedule.due_ms = u64::MAX;
        let (registry, began) = (schedule.registry.clone(), view.now());
        Some(Sweep { registry, began, next: Some(Bytes::new()), names: Vec::new() })
    }
}

/// If the entry is a birth's: its name, and when that should have gone.
fn due(entry: &Entry, view: View) -> Option<(Address, u64)> {
    let descriptor = Descriptor::of(entry.floor());
    let ends_ms = descriptor.issued_name().filter(|_| is_birth(entry.floor()))?.ends_ms();
    let wait_ms = view.catalog().result_ttl_ms(descriptor.keyspace) + GRACE_MS;
    Some((descriptor.address(), ends_ms.saturating_add(wait_ms)))
}
