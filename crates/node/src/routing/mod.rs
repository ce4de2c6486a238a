//! Gets each request to its partition's leader.
//!
//! The node that a client asked stays in charge: others either serve the request or send it back
//! with a hint, so a stale hint costs one redirect and never a chain. With no good hint, it
//! searches: first its own zone's registrars, then the directory, which may be far away.

mod abandoned;
mod absent_watches;
mod creation;
mod directory;
mod directory_tasks;
mod directory_tombstone;
mod hints;
mod recheck;
mod search;

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_paxos::{Floor, PartitionId};
use edgeward_topology::NodeId;
use slotmap::{Key, KeyData};

use absent_watches::AbsentWatches;
pub(crate) use directory::founding_floors;
pub use directory_tombstone::Listing;
use hints::Hints;
use recheck::Recheck;
use search::Search;

use crate::context::{Context, Pacer, PendingRequest, Place, ReplyTo, RequestKey};
use crate::frame::{Forward, Hint, Outcome, Pace, PeerMessage, Reply};
use crate::partition::{Partition, Partitions, WATCH_WAIT};
use crate::placement::{successors, unavailable};
use crate::time::ms;
use crate::{Answer, Failure, Instant, Operation, Response};

/// A forward with no answer after this, plus three round trips, is tried by another way.
const STALL: Duration = ms(250);
/// The pause before going round the same nodes again.
const REST: Duration = ms(40);
/// Moves can take long, and are only asked for again in case the request was lost.
const CONTROL_STALL: Duration = ms(1000);

pub(crate) struct Router {
    run_id: u32,
    hints: Hints,
    hint_checks: Pacer,
    searches: BTreeMap<PartitionId, Search>,
    recheck: Recheck,
    absent_watches: AbsentWatches,
}

impl Router {
    pub(crate) fn new(run_id: u32) -> Self {
        let hint_checks = Pacer::new(ms(50));
        Self {
            run_id,
            hints: Hints::default(),
            hint_checks,
            searches: BTreeMap::new(),
            recheck: Recheck::default(),
            absent_watches: AbsentWatches::default(),
        }
    }

    /// Serves the request here, holds it, passes it on, or hands it back.
    pub(crate) fn route(&mut self, key: RequestKey, partitions: &mut Partitions, cx: &mut Context) {
        let Some(pending) = cx.requests.get_mut(key) else { return };
        pending.place = Place::Held;
        let id = pending.request.address.id();
        let mut partition = partitions.get_mut(id);
        if let Operation::Inspect | Operation::Export { own_copy: true, .. } =
            pending.request.operation
        {
            let result = answer_alone(pending.request.operation.clone(), partition, cx);
            return cx.finish(key, Response { leader: None, result });
        }
        let led = partition.as_mut().filter(|partition| partition.is_leading());
        let needs_catalog = led.is_none() || recheck::site(&pending.request.operation).is_some();
        if needs_catalog && recheck::unknown_name(&pending.request, &cx.catalog).is_some() {
            return self.recheck.hold(key, cx);
        }
        if let Some(partition) = led {
            return partition.serve(key, cx);
        }
        let cached = self.hints.get(id).cloned();
        if let Some(cached) = cached.as_ref().filter(|hint| hint.leader == Some(cx.me.node)) {
            pending.heard_of = pending.heard_of.max(cached.ballot);
        }
        let (heard_of, has_waited, may_forward) =
            (pending.heard_of, pending.has_waited, pending.may_forward());
        let is_first_try = pending.misses == 0 && pending.searches <= 1;
        let (reply_to, has_searched) = (pending.reply_to, pending.searches > 0);
        let own = partition.as_ref().map(|partition| partition.hint(cx));
        let own_ballot = own.as_ref().map(|hint| hint.ballot);
        let is_elsewhere =
            |hint: &Hint| Some(hint.ballot) > own_ballot && hint.leader != Some(cx.me.node);
        let elsewhere = cached.clone().filter(is_elsewhere);
        let is_behind = Some(heard_of) > own_ballot && !has_waited;
        if elsewhere.is_none() && partition.is_some_and(|it| it.park(key, is_behind, cx)) {
            return;
        }
        // Sending a request back to another zone, only for it to come here again, costs far more
        // than passing it on.
        let is_from_afar = matches!(reply_to, ReplyTo::Peer { node, .. } if !cx.is_near(node));
        let leader = elsewhere.as_ref().or(own.as_ref()).and_then(|hint| hint.leader);
        let is_led_nearby = leader.is_some_and(|leader| cx.is_near(leader));
        if !(may_forward || is_from_afar && is_led_nearby && is_first_try) {
            let hint = elsewhere.map(|hint| Hint { fresh: hint.fresh && has_searched, ..hint });
            return cx.redirect(key, hint.or(own));
        }
        // A tombstone is followed only once a search has found nothing newer, and has cached it.
        let cached = cached.filter(|hint| Some(hint.ballot) >= own_ballot);
        match elsewhere.or(own.clone().filter(|hint| hint.fresh)).or(cached) {
            Some(hint) => {
                if !has_searched && is_first_try && matches!(reply_to, ReplyTo::Client(_)) {
                    self.check_far_hint(id, &hint, cx);
                }
                self.follow(key, &hint, cx);
            }
            None => self.search(key, own, cx),
        }
    }

    pub(crate) fn handle_reply(&mut self, from: NodeId, reply: Reply, cx: &mut Context) {
        let key = RequestKey::from(KeyData::from_ffi(reply.request_key));
        let Some(pending) = cx.requests.get_mut(key).filter(|_| reply.run_id == self.run_id) else {
            return;
        };
        let id = pending.request.address.id();
        let is_latest = matches!(pending.place, Place::Forwarded { to, .. } if to == from);
        match reply.outcome {
            Outcome::Done(Response { result: Err(failure), leader }) if !is_final(&failure) => {
                pending.doubts =
                    pending.doubts.saturating_sub(u32::from(failure != Failure::TimedOut));
                // Another node may be in better shape, but nothing mends overload or a lost quorum.
                if is_latest && matches!(failure, Failure::NotServing | Failure::TimedOut) {
                    pending.misses += 1;
                    cx.requests.unrouted.push_back(key);
                    cx.requests.get_mut(key).expect("still here").place = Place::Held;
                } else if is_latest {
                    cx.finish(key, Response { result: Err(failure), leader });
                }
            }
            Outcome::Done(response) => {
                pending.doubts = pending.doubts.saturating_sub(1);
                response.leader.inspect(|leader| self.hints.set_leader(id, *leader));
                cx.finish(key, response);
            }
            Outcome::Redirect { hint, proposed } => {
                pending.doubts = pending.doubts.saturating_sub(u32::from(!proposed));
                if is_latest {
                    cx.totals.redirects += 1;
                    self.handle_redirect(key, hint, proposed, cx);
                }
            }
        }
    }

    pub(crate) fn handle_register(&mut self, id: PartitionId, hint: Hint, cx: &Context) {
        let is_here = hint.leader.is_some_and(|leader| cx.is_near(leader));
        self.hints.register(id, hint, is_here);
    }

    /// Forgets where the generations before `floor` were.
    pub(crate) fn handle_ended(
        &mut self,
        id: PartitionId,
        floor: &Floor,
        partitions: &mut Partitions,
        cx: &mut Context,
    ) {
        let (ballot, configuration) = (floor.ballot, floor.configuration.clone());
        self.hints.register(id, Hint { ballot, leader: None, configuration, fresh: false }, false);
        if partitions.find(id).is_some() {
            partitions.learn(id, floor, cx);
        }
    }

    pub(crate) fn handle_where(
        &mut self,
        from: NodeId,
        id: PartitionId,
        partitions: &Partitions,
        cx: &mut Context,
    ) {
        let own = partitions.get(id).map(|partition| partition.hint(cx));
        let known = self.hints.get(id).cloned().into_iter().chain(own);
        cx.send(from, PeerMessage::There(id, known.max_by_key(|hint| hint.ballot).map(Box::new)));
    }

    /// Forgets the hints that the node's own records have overtaken.
    pub(crate) fn shrink(&mut self, partitions: &Partitions, cx: &mut Context) {
        self.hints.forget(|id, hint| {
            let own = partitions.get(id).map(|partition| partition.hint(cx));
            own.is_some_and(|own| own.fresh && own.ballot > hint.ballot)
        });
        self.hints.all_mut().for_each(|hint| cx.share(&mut hint.configuration));
    }

    /// Routes again all that waits for a node that has gone silent, or for its zone.
    pub(crate) fn leave_peer(&mut self, node: NodeId, cx: &mut Context) {
        let dark = cx.zone_of(node).filter(|zone| cx.is_dark(*zone));
        let is_lost = |to| to == node || dark.is_some() && cx.zone_of(to) == dark;
        for key in cx
            .requests
            .select(|pending| matches!(pending.place, Place::Forwarded { to, .. } if is_lost(to)))
        {
            cx.requests.get_mut(key).expect("just found").place = Place::Held;
            cx.requests.stranded.push_back(key);
        }
    }

    /// Fails the requests whose time would be up by `next_tick`, and moves on those
    /// that have stalled.
    pub(crate) fn tick(&mut self, next_tick: Instant, cx: &mut Context) {
        let now = cx.now();
        let is_due = |pending: &PendingRequest| match pending.place {
            _ if pending.deadline < next_tick => true,
            Place::Forwarded { until, .. } => until.max(cx.storm.until()) <= now,
            Place::Resting { until } => until <= now,
            Place::Held => false,
        };
        for key in cx.requests.select(is_due) {
            let pending = cx.requests.get_mut(key).expect("just found");
            if pending.deadline < next_tick {
                cx.fail(key, Failure::Unavailable("none was found in time".into()));
                continue;
            }
            if let Place::Forwarded { to, .. } = std::mem::replace(&mut pending.place, Place::Held)
            {
                pending.misses += 1;
                // So that later requests know better, if it is really gone.
                cx.peers.watch(to, Pace::Fast, now);
            }
            cx.requests.unrouted.push_back(key);
        }
        self.tick_searches(cx);
    }

    /// Says whether there was any.
    pub(crate) fn do_queued_work(&mut self, partitions: &mut Partitions, cx: &mut Context) -> bool {
        let mut worked = false;
        loop {
            if let Some(key) = cx.requests.unrouted.pop_front() {
                self.route(key, partitions, cx);
            } else if let Some((kind, id, response)) = cx.requests.directory_replies.pop_front() {
                self.handle_directory_reply(kind, id, response, partitions, cx);
            } else if let Some((task, index)) = cx.directory_tasks.pop_front() {
                directory_tasks::start_directory_task(task, &mut partitions[index], cx);
            } else {
                return worked;
            }
            worked = true;
        }
    }

    fn handle_redirect(
        &mut self,
        key: RequestKey,
        hint: Option<Hint>,
        proposed: bool,
        cx: &mut Context,
    ) {
        // A node of this zone is quicker to ask than the directory, however old the pointer to it.
        let is_near = |hint: &Hint| hint.leader.is_some_and(|leader| cx.is_near(leader));
        let is_worth_following = hint.as_ref().is_some_and(|hint| hint.fresh || is_near(hint));
        let pending = cx.requests.get_mut(key).expect("the caller has just seen it");
        pending.place = Place::Held;
        let id = pending.request.address.id();
        match hint {
            Some(hint) if is_worth_following && hint.ballot > pending.heard_of => {
                pending.misses = 0;
                self.hints.insert(id, hint);
                cx.requests.unrouted.push_back(key);
            }
            // Nothing new, so the next member is tried.
            Some(hint) if hint.ballot <= pending.heard_of => {
                pending.misses += 1;
                hint.leader.filter(|_| hint.fresh).inspect(|it| self.hints.set_leader(id, *it));
                pending.place = Place::Resting { until: cx.clock.instant };
            }
            // A node that has restarted is asked again, now that its reply has shown its new run
            // ID. After a rolling restart the next member would only say the same.
            None => {
                pending.misses += u32::from(!proposed);
                cx.requests.unrouted.push_back(key);
            }
            pointer => {
                self.hints.remove(id);
                self.search(key, pointer, cx);
            }
        }
    }

    /// Forwards to the hint's leader or, failing that, to one of its members after another.
    fn follow(&mut self, key: RequestKey, hint: &Hint, cx: &mut Context) {
        let id = cx.requests.get(key).expect("the caller has just seen it").request.address.id();
        // In the order in which they would campaign, so that a request waits where it
        // will be served.
        let members = successors(&hint.configuration, id, None);
        let members = members.filter(|it| cx.peers.is_up(*it)).map(|member| member.node);
        let mut targets: Vec<_> = members.filter(|node| Some(*node) != hint.leader).collect();
        targets.sort_by_key(|node| cx.peers.round_trip(*node));
        targets.splice(..0, hint.leader.filter(|leader| cx.peers.is_node_up(*leader)));
        targets.retain(|node| *node != cx.me.node);
        targets.sort_by_cached_key(|node| cx.zone_of(*node).is_none_or(|zone| cx.is_dark(zone)));

        let is_defunct = is_defunct(hint, cx);
        let pending = cx.requests.get_mut(key).expect("the caller has just seen it");
        pending.heard_of = hint.ballot;
        if let Some(to) = targets.get(pending.misses as usize) {
            // One relay at most, so that two nodes cannot pass a request to and fro.
            let relay =
                Some(*to) != hint.leader && !matches!(pending.reply_to, ReplyTo::Peer { .. });
            let floor = self.hints.first_floor(id).filter(|floor| floor.ballot == hint.ballot);
            return forward(key, *to, relay, floor.cloned(), cx);
        }
        // The first search may have got no further than this zone, whose hint can be as stale.
        if pending.searches > 1 && targets.is_empty() && !is_defunct {
            return cx.fail(key, unavailable([&hint.configuration].into_iter(), cx));
        }
        self.hints.remove(id);
        pending.misses = 0;
        if pending.searches >= 2 && pending.searches.is_multiple_of(2) {
            (pending.searches, pending.place) =
                (pending.searches + 1, Place::Resting { until: cx.clock.instant + REST });
        } else {
            self.search(key, Some(hint.clone()), cx);
        }
    }
}

/// Answers from this node's own record, whoever leads.
fn answer_alone(
    operation: Operation,
    partition: Option<&mut Partition>,
    cx: &mut Context,
) -> Result<Answer, Failure> {
    match operation {
        Operation::Export { start, .. } => {
            partition.and_then(|it| it.export_own_copy(&start, cx)).ok_or(Failure::NoSuchPartition)
        }
        _ => Ok(Answer::Inspected(partition.map(|partition| partition.inspect(cx)))),
    }
}

fn forward(key: RequestKey, to: NodeId, relay: bool, floor: Option<Floor>, cx: &mut Context) {
    let (now, round_trip) = (cx.now(), cx.peers.round_trip(to));
    let (margin, run_id) = (cx.peers.timeout_margin([to], now), cx.peers.run_id(to));
    let pending = cx.requests.get_mut(key).expect("the caller has just seen it");
    let stall = match pending.request.operation {
        Operation::Write { .. } | Operation::Read(_) | Operation::Locate => STALL,
        Operation::Export { .. } | Operation::Inspect => CONTROL_STALL,
        Operation::Changes { .. } => STALL + WATCH_WAIT,
        Operation::Create { .. } | Operation::Move { .. } | Operation::Pin { .. } => CONTROL_STALL,
    };
    // Patience grows, or a slow leader would be sent each request many times.
    let until = now + (stall + margin + round_trip * 3) * (1 + pending.doubts.min(8));
    // Any run of a stranger would serve this frame, so one run's refusal settles nothing.
    let doubts = if run_id.is_some() { 1 } else { 2 };
    (pending.place, pending.doubts) = (Place::Forwarded { to, until }, pending.doubts + doubts);
    let mut request = pending.request.clone();
    request.timeout_ms = (pending.deadline - now).saturating_sub(round_trip).as_millis() as u32;
    let (request_key, ballot, floor) = (key.data().as_ffi(), pending.heard_of, floor.map(Box::new));
    cx.totals.forwards += 1;
    let fence = cx.catalog.latest_fence(request.address.keyspace());
    let forward = Forward { request_key, request, run_id, ballot, relay, floor, fence };
    cx.send(to, PeerMessage::Forward(Box::new(forward)));
}

/// Whether its members have all been removed. The partition left them first, so it is elsewhere.
fn is_defunct(hint: &Hint, cx: &Context) -> bool {
    hint.configuration.data_members().iter().all(|it| cx.catalog.topology.is_removed(it.node))
}

/// Whether asking again could not change the answer.
fn is_final(failure: &Failure) -> bool {
    matches!(failure, Failure::Rejected(_)) || failure.fate() == crate::Fate::Refused
}
