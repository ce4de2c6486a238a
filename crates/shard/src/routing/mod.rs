//! Gets each request to its partition's leader.
//!
//! The node that a client asked stays in charge. Other nodes either serve the request or send it back
//! with a hint, so a stale hint costs one redirect and never a chain. With no good hint, the node
//! searches: first its own zone's registrars, and then the directory, which may be far away.

mod abandoned;
mod absent_watches;
mod births;
mod creation;
mod directory;
mod directory_tasks;
mod directory_tombstone;
mod drops;
mod feed_polls;
mod forward;
mod hints;
mod inquiries;
pub(crate) mod left_behind;
mod locator;
mod overdue;
mod own_records;
mod recheck;
mod sealed;
mod sweeps;

use edgeward_cluster::{
    Instant, Rank, TICK, View, admits, first_successor, may_find_detours_late, successors,
    timeouts, unavailable,
};
use edgeward_partition::{DirectoryTask, Input, Partition, RequestKey};
use edgeward_paxos::PartitionId;
use edgeward_schema::issued::IssuedName;
use edgeward_schema::{
    Address, Answer, Descriptor, Failure, Fate, Header, Hint, Operation, Outcome, Reply, Request,
    Response, SYSTEM_KEYSPACE, Stage,
};
use edgeward_topology::NodeId;
use rustc_hash::FxHashMap;
use slotmap::KeyData;

use births::Births;
pub use directory_tombstone::{Listing, WriteOff};
use forward::forward;
use hints::{is_defunct, vouched_by};
use inquiries::Inquiries;
use locator::Locator;
use recheck::Recheck;
use sweeps::Sweeps;

use crate::feeds::{Feeds, gate};
use crate::partitions::{Index, Partitions, lists_others};
use crate::requests::{DirectoryRequest, PendingRequest, Place, Requests};
use crate::trades::{Trades, distort};
use crate::traffic::{ForRouter, Traffic};

/// A request follows so many redirects at once, and any others at the next tick.
const PROMPT_REDIRECTS: u16 = 8;

pub(crate) struct Router {
    run_id: u32,
    locator: Locator,
    recheck: Recheck,
    births: Births,
    sweeps: Sweeps,
    inquiries: Inquiries,
    trades: Trades,
    feeds: Feeds,
    /// Requests for this node's own record of a partition, which wait for its pages.
    reading: FxHashMap<PartitionId, Vec<RequestKey>>,
    ticked_at: Instant,
}

impl Router {
    pub(crate) fn new(run_id: u32) -> Self {
        Self {
            ticked_at: Instant::default(),
            run_id,
            locator: Locator::new(),
            recheck: Recheck::default(),
            births: Births::default(),
            sweeps: Sweeps::default(),
            inquiries: Inquiries::default(),
            trades: Trades::default(),
            feeds: Feeds::default(),
            reading: FxHashMap::default(),
        }
    }

    pub(crate) fn check_invariants(&self, requests: &Requests) {
        self.locator.check_invariants(requests);
    }

    pub(crate) fn run_id(&self) -> u32 {
        self.run_id
    }

    /// Whether the newest that this node has heard of the partition names a leader that is up.
    pub(crate) fn knows_live_leader(
        &mut self,
        id: PartitionId,
        partitions: &Partitions,
        view: View,
    ) -> bool {
        let own = partitions.table().get(id).map(|it| it.hint(view.me()));
        let cached = self.locator.hints().get(id).filter(|it| it.leader != Some(view.me().node));
        let leader =
            cached.into_iter().chain(&own).max_by_key(|it| it.ballot).and_then(|it| it.leader);
        leader.is_some_and(|it| view.peers().is_node_up(it))
    }

    pub(crate) fn locator(&mut self) -> &mut Locator {
        &mut self.locator
    }

    pub(crate) fn feeds(&mut self) -> &mut Feeds {
        &mut self.feeds
    }

    /// Serves the request here, holds it, passes it on, or hands it back.
    pub(crate) fn route(
        &mut self,
        key: RequestKey,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(pending) = traffic.requests_mut().get_mut(key) else { return };
        pending.set_place(Place::Held);
        pending.stage_timer().on_routed(view.now());
        let index = partitions.table().find(pending.partition());
        if own_records::suffice_for(pending.operation()) {
            let (id, request) = (pending.partition(), pending.request().clone());
            if let Some(result) = own_records::answer(&request, index, partitions, traffic, view) {
                return traffic.finish(key, Response::of(result), view);
            }
            return self.reading.entry(id).or_default().push(key);
        }
        let is_trade = matches!(pending.operation(), Operation::Trade(_));
        let led = index.filter(|index| !is_trade && partitions.table()[*index].is_leading());
        let needs_catalog = led.is_none()
            || recheck::site(pending.operation()).is_some()
            || recheck::lacks_level(pending.operation(), view.catalog());
        if needs_catalog && recheck::unknown_name(pending.request(), view.catalog()).is_some() {
            return self.recheck.hold(key, traffic, view);
        }
        match led {
            Some(_) if let Some(failure) = drops::refusal(pending.request(), view.catalog()) => {
                traffic.fail(key, failure, view);
            }
            Some(index) if drops::is_step(pending.request()) => {
                let generation = generation(&partitions.table()[index]);
                self.recheck.hold_drop(key, generation, traffic, view);
            }
            Some(index) => {
                self.sweeps.on_request(pending.request(), view);
                let stage = stage_at_leader(pending.operation());
                pending.stage_timer().enter(stage, view.now());
                partitions.handle(index, Input::Request(key), traffic, view);
            }
            None if feed_polls::is_for_node(pending.operation()) => {
                feed_polls::route(key, &mut self.feeds, traffic, view);
            }
            None if is_trade => self.trades.begin(key, traffic, view),
            None if index.is_some_and(|it| refuses_as_forked(&partitions.table()[it])) => {
                let why = "old disks have given it two histories: see `edgeward forks --help`";
                traffic.fail(key, Failure::Unavailable(why.into()), view);
            }
            None => {
                self.route_elsewhere(key, index, partitions, traffic, view);
                if !traffic.requests_mut().may_await_leader(key, view.settings().memory.requests())
                {
                    traffic.fail(key, Failure::Overloaded, view);
                }
            }
        }
    }

    /// Tries again the requests that waited for this partition's pages.
    pub(crate) fn on_pages_read(
        &mut self,
        id: PartitionId,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        for key in self.reading.remove(&id).unwrap_or_default() {
            self.route(key, partitions, traffic, view);
        }
        self.feeds.on_pages_read(id, partitions, traffic, view);
    }

    pub(crate) fn on_reply(
        &mut self,
        header: &Header,
        reply: Reply,
        traffic: &mut Traffic,
        view: View,
    ) {
        let key = RequestKey::from(KeyData::from_ffi(reply.request_key));
        let pending = traffic.requests_mut().get_mut(key).filter(|_| reply.run_id == self.run_id);
        let Some(pending) = pending else { return };
        let (id, is_latest) =
            (pending.partition(), pending.forwarded_to() == Some(header.from.node));
        // It is as if the reply had been lost.
        if gate::would_learn_unaware(header, (pending.request(), &reply.outcome), view) {
            if is_latest {
                pending.set_place(Place::Resting { until: view.now() });
            }
            return;
        }
        pending.doubts_mut().on_reply(&reply.outcome);
        let is_answer = matches!(&reply.outcome, Outcome::Done(it) if it.result.as_ref().err().is_none_or(is_final));
        if is_latest || is_answer {
            pending.stage_timer().on_reply(&reply.timing, is_answer, view.now());
        }
        match reply.outcome {
            Outcome::Done(response) if is_answer => {
                response.leader.inspect(|leader| self.locator.hints().set_leader(id, *leader));
                traffic.finish(key, response, view);
            }
            // A later attempt is under way.
            _ if !is_latest => {}
            // Another node may be in better shape, but nothing mends overload or a lost quorum.
            Outcome::Done(Response {
                result: Err(Failure::NotServing | Failure::TimedOut),
                ..
            }) => {
                pending.add_miss();
                traffic.requests_mut().reroute(key);
            }
            Outcome::Done(response) => traffic.finish(key, response, view),
            Outcome::Redirect { hint, proposed } => {
                traffic.totals_mut().redirects += 1;
                self.on_redirect(key, hint, proposed, traffic, view);
            }
        }
    }

    /// Routes again all that waits for a node that has gone silent, or for its zone.
    pub(crate) fn leave_peer(node: NodeId, traffic: &mut Traffic, view: View) {
        let dark = view.zone_of(node).filter(|zone| view.is_dark(*zone));
        let is_lost = |to| to == node || dark.is_some() && view.zone_of(to) == dark;
        for key in traffic.requests().select(|pending| pending.forwarded_to().is_some_and(is_lost))
        {
            traffic.requests_mut().strand(key);
        }
    }

    /// Routes again all that waits for `node`, because the forward or its reply may have been lost.
    pub(crate) fn on_frame_lost(node: NodeId, traffic: &mut Traffic, view: View) {
        for key in traffic.requests().select(|pending| pending.forwarded_to() == Some(node)) {
            let requests = traffic.requests_mut();
            requests[key].plan_repeat(view.now());
            if requests[key].is_repeat_due(view.now()) {
                requests.strand(key);
            }
        }
    }

    /// Fails the requests whose time would be up by the next tick, and routes those that have rested.
    pub(crate) fn on_tick(&mut self, partitions: &Partitions, traffic: &mut Traffic, view: View) {
        let (now, is_late) =
            (view.now(), |pending: &PendingRequest| pending.deadline() < view.now() + TICK);
        let before = view.at(std::mem::replace(&mut self.ticked_at, now));
        let is_due = |pending: &PendingRequest| match pending.place() {
            _ if is_late(pending) || pending.is_repeat_due(now) => true,
            // That node has the request, but its followers have just begun to elect others.
            Place::Forwarded(to) if view.is_slow(to) => {
                let member = view.peers().member(to);
                view.has_failed(member) && !before.has_failed(member)
            }
            Place::Resting { until } => until <= now,
            Place::Held | Place::BehindTrades | Place::Forwarded(_) => false,
        };
        for key in traffic.requests().select(is_due) {
            if is_late(&traffic.requests()[key]) {
                let hints = self.locator.hints();
                let failure = overdue::why(&traffic.requests()[key], hints, partitions, view);
                traffic.fail(key, failure, view);
            } else {
                traffic.requests_mut().reroute(key);
            }
        }
        self.locator.on_tick(traffic, view);
        self.births.on_tick(traffic, view);
        self.sweeps.on_tick(traffic, view);
        self.trades.on_tick(traffic, view);
    }

    /// Routes the unrouted requests, takes the directory's answers and starts the tasks that ask it.
    /// Returns whether there was any such work.
    pub(crate) fn do_queued_work(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let mut has_worked = false;
        while !traffic.has_newer_catalog() {
            if let Some(key) = traffic.requests_mut().poll_unrouted() {
                self.route(key, partitions, traffic, view);
            } else if let Some(it) = traffic.for_router().pop_front() {
                match it {
                    ForRouter::Directory(kind, id, Response { result, .. }) => {
                        self.on_directory_response(kind, id, result, partitions, traffic, view);
                    }
                    ForRouter::Timers(id, it) => {
                        self.feeds.timers().on_news(id, it, partitions, view);
                    }
                    ForRouter::Confirmed(id) => {
                        self.feeds.on_confirmed(id, partitions, traffic, view);
                    }
                    ForRouter::UnseenBacklog(id, it) => self.feeds.on_unseen(id, it, view),
                    ForRouter::Backlog(id, it) => self.feeds.on_backlog(id, it, partitions, view),
                    ForRouter::Trade(event) => {
                        let event = distort(event, partitions.outbox_mut());
                        self.trades.on_event(event, partitions, traffic, view);
                    }
                }
            } else if let Some(id) = self.inquiries.poll_turn(!admits(Rank::Routine, view)) {
                if let Some(index) = partitions.table().find(id) {
                    let (task, inquiries) = (DirectoryTask::Inquire, &mut self.inquiries);
                    directory_tasks::start(task, index, inquiries, partitions, traffic, view);
                }
            } else if let Some((task, index)) = partitions.queues_mut().pop_directory_task() {
                directory_tasks::start(task, index, &mut self.inquiries, partitions, traffic, view);
            } else if let Some(address) = partitions.queues_mut().pop_recall() {
                directory::look_up(DirectoryRequest::Recall, &address, traffic, view);
            } else {
                break;
            }
            has_worked = true;
        }
        has_worked
    }

    /// `registries` are those that this node leads.
    pub(crate) fn on_second(&mut self, registries: &[Address], view: View) {
        self.births.on_second(registries, view);
        self.sweeps.on_second(registries, view);
        self.inquiries.on_second();
        self.locator.hints().expire(view.agreed_ms());
    }

    /// How many of the `registries` that this node leads may list a birth that is short of a disk.
    pub(crate) fn unchecked_registries(&self, registries: &[Address], view: View) -> u64 {
        self.births.unchecked(registries, view)
    }

    /// Forgets the hints that the node's own records have overtaken.
    pub(crate) fn shrink(&mut self, partitions: &mut Partitions, view: View) {
        let hints = self.locator.hints();
        hints.forget(|id, hint| {
            let own = partitions.table().get(id).map(|partition| partition.hint(view.me()));
            own.is_some_and(|own| own.fresh && own.ballot > hint.ballot)
        });
        hints.all_mut().for_each(|hint| partitions.share(&mut hint.configuration));
    }

    /// For a partition that this node does not lead. `index` is this node's record of it, if any.
    fn route_elsewhere(
        &mut self,
        key: RequestKey,
        index: Option<Index>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (pending, me) = (&mut traffic.requests_mut()[key], view.me());
        let (id, has_searched) = (pending.partition(), pending.searches() > 0);
        let cached = self.locator.hints().get(id).cloned();
        if let Some(cached) = cached.as_ref().filter(|hint| hint.leader == Some(me.node)) {
            pending.set_heard_of(pending.heard_of().max(cached.ballot));
        }
        let own = index.map(|index| partitions.table()[index].hint(me));
        let own_ballot = own.as_ref().map(|hint| hint.ballot);
        let is_elsewhere =
            |hint: &Hint| Some(hint.ballot) > own_ballot && hint.leader != Some(me.node);
        let elsewhere = cached.clone().filter(is_elsewhere);
        let is_behind = Some(pending.heard_of()) > own_ballot && !pending.has_waited();
        if matches!(pending.operation(), Operation::Changes { .. })
            && !admits(rank_of(pending.request()), view)
            && (own.is_some() || cached.is_some())
        {
            return pass_to_known_leader(key, elsewhere.or(own), &mut self.locator, traffic, view);
        }
        if let Some(index) = index.filter(|_| elsewhere.is_none())
            && partitions
                .run(index, traffic, view, |partition, env| partition.park(key, is_behind, env))
        {
            // The sender knows of a later ballot if the old leader has just handed off to this node.
            let stage = if is_behind { Stage::Handoff } else { Stage::Election };
            return traffic
                .requests_mut()
                .update(key, |it| it.stage_timer().enter(stage, view.now()));
        }
        let pending = &traffic.requests()[key];
        let is_first_try = pending.misses() == 0 && pending.searches() <= 1;
        // Sending a request back to another zone, only for it to come here again, costs far more
        // than passing it on.
        let is_from_afar = pending.forwarder().is_some_and(|node| !view.is_near(node));
        let leader = elsewhere.as_ref().or(own.as_ref()).and_then(|hint| hint.leader);
        let is_led_nearby = leader.is_some_and(|leader| view.is_near(leader));
        if !(pending.may_forward() || is_from_afar && is_led_nearby && is_first_try) {
            let hint = elsewhere.map(|hint| Hint { fresh: hint.fresh && has_searched, ..hint });
            return traffic.redirect(key, hint.or(own), view);
        }
        // A tombstone is followed only if a fresh hint agrees, or once a search has found nothing newer, and has cached it.
        let own = own.map(|own| vouched_by(own, cached.as_ref().filter(|_| is_first_try), view));
        let cached = cached.filter(|hint| Some(hint.ballot) >= own_ballot);
        match elsewhere.or(own.clone().filter(|hint| hint.fresh)).or(cached) {
            Some(hint) => {
                if !has_searched && is_first_try && pending.is_from_client() {
                    self.locator.check_far_hint(id, &hint, traffic, view);
                }
                self.follow(key, &hint, traffic, view);
            }
            None => self.locator.search(key, own, traffic, view),
        }
    }

    fn on_redirect(
        &mut self,
        key: RequestKey,
        hint: Option<Hint>,
        proposed: bool,
        traffic: &mut Traffic,
        view: View,
    ) {
        // A node of this zone is quicker to ask than the directory, however old the pointer to it.
        let is_near = |hint: &Hint| hint.leader.is_some_and(|leader| view.is_near(leader));
        let (pending, hints) = (&mut traffic.requests_mut()[key], self.locator.hints());
        let id = pending.partition();
        match hint {
            Some(hint) if (hint.fresh || is_near(&hint)) && hint.ballot > pending.heard_of() => {
                pending.clear_misses();
                hints.insert(id, hint);
                let name = IssuedName::parse(pending.request().address.name());
                hints.set_end(id, name.map(|name| name.ends_ms()));
                follow_redirect(key, traffic, view);
            }
            // The hint is nothing new, so the next member is tried.
            Some(hint) if hint.ballot <= pending.heard_of() => {
                pending.add_miss();
                hint.leader.filter(|_| hint.fresh).inspect(|it| hints.set_leader(id, *it));
                pending.set_place(Place::Resting { until: view.now() });
            }
            // A node that has restarted is asked again, now that its reply has shown its new run.
            // After a rolling restart the next member would only say the same.
            None => {
                if !proposed {
                    pending.add_miss();
                }
                follow_redirect(key, traffic, view);
            }
            pointer => {
                pending.set_place(Place::Held);
                hints.remove(id);
                self.locator.search(key, pointer, traffic, view);
            }
        }
    }

    /// Forwards to the hint's leader or, failing that, to one of its members after another.
    fn follow(&mut self, key: RequestKey, hint: &Hint, traffic: &mut Traffic, view: View) {
        let pending = &mut traffic.requests_mut()[key];
        let (id, searches) = (pending.partition(), pending.searches());
        let (targets, hints) = (targets(id, hint, view), self.locator.hints());
        // Those that missed knew only of an earlier leader.
        if hint.ballot > pending.heard_of() && hint.fresh && hint.leader.is_some() {
            pending.clear_misses();
        }
        pending.set_heard_of(hint.ballot);
        if let Some(to) = targets.get(pending.misses() as usize) {
            // There is one relay at most, so that two nodes cannot pass a request to and fro.
            let relay = Some(*to) != hint.leader && pending.forwarder().is_none();
            let floor = hints.first_floor(id).filter(|floor| floor.ballot == hint.ballot);
            return forward(key, *to, relay, floor.cloned(), traffic, view);
        }
        // The first search may have got no further than this zone, whose hint can be as stale.
        if searches > 1 && targets.is_empty() && !is_defunct(hint, view.topology()) {
            // Waiting costs no message, whereas each retry after a refusal asks the directory again.
            let until = view.now() + timeouts::HEARTBEAT;
            let patience = match may_find_detours_late(view) {
                true => pending.timeout() / 8 * 7,
                false => timeouts::DARK_PARTITION.min(pending.timeout() / 2),
            };
            if until < pending.arrived_at() + patience {
                return pending.set_place(Place::Resting { until });
            }
            return traffic.fail(key, unavailable([&hint.configuration].into_iter(), view), view);
        }
        hints.remove(id);
        if searches >= 2 && searches.is_multiple_of(2) {
            pending.add_search();
            pending.set_place(Place::Resting { until: view.now() + timeouts::HEARTBEAT });
        } else {
            self.locator.search(key, Some(hint.clone()), traffic, view);
        }
    }

    fn on_directory_response(
        &mut self,
        kind: DirectoryRequest,
        id: PartitionId,
        answer: Result<Answer, Failure>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        match kind {
            DirectoryRequest::Look => {
                self.locator.on_looked_up(id, answer, partitions, traffic, view);
            }
            DirectoryRequest::Put => self.locator.on_put(id, answer, partitions, traffic, view),
            DirectoryRequest::MarkWatched { shared_in } => {
                self.locator.on_marker_written(
                    (id, shared_in),
                    answer.as_ref().ok(),
                    traffic,
                    view,
                );
            }
            DirectoryRequest::LookAtMarker => {
                self.locator.on_marker_read(id, answer.ok(), traffic, view);
            }
            DirectoryRequest::Recall => {
                partitions.on_recalled(id, answer.map(directory_tasks::live_floor), traffic, view);
            }
            DirectoryRequest::Recheck => {
                for (key, generation) in self.recheck.on_answer(answer.ok(), traffic, view) {
                    serve_in(generation, key, partitions, traffic, view);
                }
            }
            DirectoryRequest::Predecessor(it) => self.feeds.on_predecessor((it, id), &answer, view),
            DirectoryRequest::Walk => self.births.on_answer(id, answer, partitions, view),
            DirectoryRequest::Sweep => self.sweeps.on_answer(id, answer, view),
            // These end no search, or a later search could take their answers for its own.
            DirectoryRequest::Inquire
            | DirectoryRequest::BeforePublishing
            | DirectoryRequest::Publish(_)
            | DirectoryRequest::PutTombstone
            | DirectoryRequest::PutEpitaph(..)
            | DirectoryRequest::Vouch(_) => {
                let end = if answer.is_ok() { Inquiries::end } else { Inquiries::fail };
                let is_due = kind == DirectoryRequest::Inquire && end(&mut self.inquiries, id);
                if let Ok(answer) = answer {
                    directory_tasks::finish(kind, id, answer, partitions, traffic, view);
                } else if kind == DirectoryRequest::Inquire {
                    left_behind::look_for(id, traffic, view);
                }
                if let Some(index) = partitions.table().find(id).filter(|_| is_due) {
                    partitions.queues_mut().push_directory_task(DirectoryTask::Inquire, index);
                }
            }
        }
    }
}

#[inline]
pub(crate) fn rank_of(request: &Request) -> Rank {
    let address = &request.address;
    if lists_others(address.keyspace(), address.name()) { Rank::Awaited } else { Rank::Clients }
}

/// Does the router's part for a request that needs nothing more of it if this node leads its partition, and
/// says whether it is one. Either way it may still be [routed](Router::route).
#[inline]
pub(crate) fn clear_for_leader(pending: &mut PendingRequest, view: View) -> bool {
    let (request, operation) = (pending.request(), pending.operation());
    let is_plain = matches!(operation, Operation::Read(_) | Operation::Write { .. })
        && !lists_others(request.address.keyspace(), request.address.name())
        && !(drops::is_step(request) || recheck::lacks_level(operation, view.catalog()));
    if is_plain {
        pending.set_place(Place::Held);
        pending.stage_timer().on_routed(view.now());
        pending.stage_timer().enter(Stage::Replication, view.now());
    }
    is_plain
}

fn generation(partition: &Partition) -> u32 {
    partition.replica().acceptor().intents().floor().ballot.generation
}

/// Serves a request if this node still leads the generation `number`, and otherwise routes it afresh.
fn serve_in(
    number: u32,
    key: RequestKey,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    let Some(pending) = traffic.requests().get(key) else { return };
    let table = partitions.table();
    let is_led = |it: &Index| table[*it].is_leading() && generation(&table[*it]) == number;
    match table.find(pending.partition()).filter(is_led) {
        Some(index) => partitions.handle(index, Input::Request(key), traffic, view),
        None => traffic.requests_mut().reroute(key),
    }
}

/// It knows that the leader lacks confirmed writes. But an operator could mend nothing without the system's partitions,
/// and a later generation owes nothing to this one.
fn refuses_as_forked(partition: &Partition) -> bool {
    let acceptor = partition.replica().acceptor();
    acceptor.is_forked()
        && !acceptor.has_outlived_its_generation()
        && Descriptor::of(acceptor.intents().floor()).keyspace != SYSTEM_KEYSPACE
}

/// Redirects can go round in a circle. A leader that has handed off names its transferee, which names
/// that leader until the handoff arrives.
fn follow_redirect(key: RequestKey, traffic: &mut Traffic, view: View) {
    let pending = &mut traffic.requests_mut()[key];
    if pending.add_redirect() > PROMPT_REDIRECTS {
        pending.set_place(Place::Resting { until: view.now() });
    } else {
        traffic.requests_mut().reroute(key);
    }
}

/// Tries the hint's leader and no other node. An election, or a search at each retry, would take time
/// from the repairs. But now and then it asks a member whether there is a newer leader.
fn pass_to_known_leader(
    key: RequestKey,
    hint: Option<Hint>,
    locator: &mut Locator,
    traffic: &mut Traffic,
    view: View,
) {
    let pending = &mut traffic.requests_mut()[key];
    let is_up = |node: NodeId| node != view.me().node && view.peers().is_node_up(node);
    match hint {
        Some(Hint { leader: Some(to), ballot, .. }) if is_up(to) && pending.misses() == 0 => {
            if !pending.may_forward() {
                return traffic.redirect(key, hint, view);
            }
            pending.set_heard_of(pending.heard_of().max(ballot));
            forward(key, to, false, None, traffic, view);
        }
        _ => {
            if let Some(hint) = hint.filter(|_| pending.is_from_client()) {
                locator.check_dead_hint(pending.partition(), hint, traffic, view);
            }
            traffic.fail(key, Failure::Overloaded, view);
        }
    }
}

/// The nodes to try for a partition, the best first: the leader, or its first successor if it has
/// failed, so that a request waits where it will be served. The nearest members come next.
fn targets(id: PartitionId, hint: &Hint, view: View) -> Vec<NodeId> {
    let failed = hint.leader.filter(|leader| view.has_failed(view.peers().member(*leader)));
    let first = match failed {
        Some(_) => first_successor(&hint.configuration, id, failed, view).map(|it| it.node),
        None => hint.leader,
    };
    let members = successors(&hint.configuration, id, None).filter(|it| view.is_up(*it));
    let mut targets: Vec<_> = members.map(|it| it.node).filter(|it| Some(*it) != first).collect();
    targets.sort_by_key(|node| view.peers().round_trip(*node));
    targets.splice(..0, first);
    targets.retain(|node| *node != view.me().node);
    // A distant leader may have failed with its whole zone, and finding that out would take a second
    // timeout. The members in other zones know already, and pass the request on.
    // A member is about to know too, and until then would only pass it to and fro with the others.
    let is_member = hint.configuration.holds_data(view.me());
    let is_doubtful = |node: NodeId| {
        let is_with_it = failed.is_some_and(|it| view.zone_of(it) == view.zone_of(node));
        (is_with_it && !is_member) && !view.is_near(node) && !view.was_just_heard(node)
            || view.zone_of(node).is_none_or(|zone| view.is_dark(zone))
                && !(is_member && Some(node) == hint.leader && failed.is_none())
    };
    targets.sort_by_cached_key(|node| is_doubtful(*node));
    targets
}

/// What a request waits for once its partition's leader has it.
fn stage_at_leader(operation: &Operation) -> Stage {
    match operation {
        Operation::Create { .. } => Stage::Creation,
        Operation::Move { .. } | Operation::Pin { .. } => Stage::Handoff,
        _ => Stage::Replication,
    }
}

/// Whether asking again at once could not change the answer.
fn is_final(failure: &Failure) -> bool {
    match failure {
        Failure::Rejected(_) | Failure::RequestIdFromFuture => true,
        Failure::InDoubt(failure) => is_final(failure),
        _ => failure.fate() == Fate::Refused,
    }
}
