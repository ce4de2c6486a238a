//! Finds a partition for which there is no good hint, and creates it if it does not exist.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_cluster::{Instant, View, founding_floors, ms, registrars, timeouts};
use edgeward_partition::RequestKey;
use edgeward_paxos::{Floor, Mistake, PartitionId};
use edgeward_schema::creation::{Entry, Update, is_birth, took_effect};
use edgeward_schema::issued::IssuedName;
use edgeward_schema::shares::{Player, Shortage};
use edgeward_schema::{
    Address, Answer, Failure, Hint, Level, Operation, PeerMessage, Request, Response,
    SYSTEM_KEYSPACE, is_directory_tombstone, marker,
};
use edgeward_store::{Finding, Rejection, Version};
use edgeward_topology::NodeId;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::absent_watches::{self, AbsentWatches, Watched};
use super::creation::{Creation, plan_creation};
use super::forward::forward;
use super::hints::{Hints, is_defunct, vouched_by};
use super::{abandoned, directory, directory_tombstone, sealed};
use crate::pacer::Pacer;
use crate::partitions::Partitions;
use crate::requests::{DirectoryRequest, PendingRequest, ReplyTo, Requests};
use crate::traffic::Traffic;

const HINT_CHECK_SPACING: Duration = ms(5);
/// The same for the hints that lead nowhere while repairs come first. Most are of partitions that have no leader.
const DEAD_HINT_CHECK_SPACING: Duration = ms(200);
/// Nothing points to the root, so once its trail is lost, this many nodes are asked at random.
const ROOT_ASKED: usize = 24;

/// What a shard knows of where partitions are, and its searches for the others.
pub(crate) struct Locator {
    hints: Hints,
    hint_checks: Pacer,
    searches: BTreeMap<PartitionId, Search>,
    absent_watches: AbsentWatches,
}

struct Search {
    address: Address,
    stage: Stage,
    /// The requests that were here when the directory was last asked. Only they may be told that the
    /// partition does not exist, because it may have been created before a later one came.
    asking: Vec<RequestKey>,
    waiting: Vec<RequestKey>,
    /// The best that is known, for when nothing newer is found.
    pointer: Option<Hint>,
    /// What the directory last held, if the name was used before and is free.
    tombstone: Option<Floor>,
    /// Whether the directory had the marker of the name's edition then.
    is_sealed: bool,
    /// Whether this node's watch marker for the name was there when the directory was last asked.
    was_marked: bool,
    watched: Watched,
    /// For an issued name: whether its registry may still accept the request ID in it.
    may_be_issued: bool,
    /// For an issued name: whether every zone's registrars have been asked.
    has_asked_everywhere: bool,
}

enum Stage {
    /// Some nodes were asked directly.
    Zone {
        unanswered: usize,
        until: Instant,
    },
    Looking,
    /// A creation has met the name's own watch marker, and asks when that ends.
    LookingAtMarker,
    /// A first floor is being written for this request, or the tombstone that takes an abandoned one back.
    Putting(Box<Update>, Option<RequestKey>),
    /// The registry is being told that this request's first write is rejected.
    Rejecting(RequestKey, Rejection),
    /// The registry does not list the name, and is asked for a watcher whether it ever did.
    LookingForBirth,
    /// The name was free, and could not be created here. Another node may do that, so it is looked up again.
    Resting {
        until: Instant,
    },
}

impl Locator {
    pub(super) fn new() -> Self {
        let (hints, searches, absent_watches) = Default::default();
        Self { hints, hint_checks: Pacer::new(ms(50)), searches, absent_watches }
    }

    /// A search that has no timer waits for exactly one request to the directory, and no other search
    /// has one. With none it would never end, and with two it could take an old answer for a new one.
    pub(super) fn check_invariants(&self, requests: &Requests) {
        use DirectoryRequest::{Look, LookAtMarker, Put};
        let awaited = self.searches.iter().filter_map(|(id, search)| match search.stage {
            Stage::Looking | Stage::LookingForBirth => Some((*id, Look)),
            Stage::LookingAtMarker => Some((*id, LookAtMarker)),
            Stage::Putting(..) | Stage::Rejecting(..) => Some((*id, Put)),
            Stage::Zone { .. } | Stage::Resting { .. } => None,
        });
        let asked = requests.iter().filter_map(|pending| match pending.reply_to() {
            ReplyTo::Router(kind @ (Look | LookAtMarker | Put), id) => Some((id, kind)),
            _ => None,
        });
        let mut asked: Vec<_> = asked.collect();
        asked.sort_by_key(|(id, _)| *id);
        assert_eq!(asked, awaited.collect::<Vec<_>>());
    }

    pub(super) fn hints(&mut self) -> &mut Hints {
        &mut self.hints
    }

    /// The newer of what it remembers and of what this node's `own` replica says.
    pub(crate) fn best_hint(
        &mut self,
        id: PartitionId,
        own: Option<Hint>,
        view: View,
    ) -> Option<Hint> {
        let known = self.hints.get(id);
        let own = own.map(|own| vouched_by(own, known, view));
        known.cloned().into_iter().chain(own).max_by_key(|hint| hint.ballot)
    }

    /// A leader has told this node, as the partition's registrar, where it is.
    pub(crate) fn on_register(
        &mut self,
        id: PartitionId,
        hint: Hint,
        ends_ms: Option<u64>,
        view: View,
    ) {
        let is_here = hint.leader.is_some_and(|leader| view.is_near(leader));
        self.hints.register(id, hint, is_here);
        self.hints.set_end(id, ends_ms);
    }

    /// Forgets where the generations before `floor` were.
    pub(crate) fn on_ended(&mut self, id: PartitionId, floor: &Floor) {
        let (ballot, configuration) = (floor.ballot, floor.configuration.clone());
        self.hints.register(id, Hint { ballot, leader: None, configuration, fresh: false }, false);
    }

    /// A node has said where it believes the partition to be.
    pub(crate) fn on_there(
        &mut self,
        id: PartitionId,
        hint: Option<Hint>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(search) = self.searches.get_mut(&id) else {
            return hint.into_iter().for_each(|hint| self.correct_hint(id, hint, traffic, view));
        };
        let Stage::Zone { unanswered, .. } = &mut search.stage else { return };
        *unanswered = unanswered.saturating_sub(1);
        let is_done = *unanswered == 0;
        let known = search.pointer.as_ref().map(|pointer| pointer.ballot);
        // With no directory to fall back on, a quick answer that is no news must not keep a slower
        // one from being heard.
        let is_last_resort = search.has_asked_everywhere || search.address == Address::root();
        let is_news = |hint: &Hint| Some(hint.ballot) > known || !is_last_resort;
        let newer = search
            .pointer
            .clone()
            .filter(|it| known > hint.as_ref().map(|it| it.ballot) && !it.fresh);
        let vouched = newer.map(|it| vouched_by(it, hint.as_ref(), view)).filter(|it| it.fresh);
        match vouched
            .or(hint)
            .filter(|hint| Some(hint.ballot) >= known && !is_defunct(hint, view.topology()))
        {
            Some(hint) if hint.fresh && hint.ballot.round > 0 && is_news(&hint) => {
                return self.found(id, hint, traffic);
            }
            Some(pointer) => search.pointer = Some(pointer),
            None => {}
        }
        if is_done {
            self.ask_directory(id, traffic, view);
        }
    }

    /// Holds the request until the partition is found, or known to be absent.
    pub(super) fn search(
        &mut self,
        key: RequestKey,
        pointer: Option<Hint>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let pending = &mut traffic.requests_mut()[key];
        pending.add_search();
        let (address, id) = (pending.request().address.clone(), pending.partition());
        if let Some(search) = self.searches.get_mut(&id) {
            search.waiting.push(key);
            let pointers = search.pointer.take().into_iter().chain(pointer);
            search.pointer = pointers.max_by_key(|pointer| pointer.ballot);
            return;
        }
        let (is_first, is_unknown) = (pending.searches() == 1, pointer.is_none());
        let is_create = matches!(pending.operation(), Operation::Create { .. })
            || IssuedName::parse(address.name())
                .is_some_and(|it| it.is_asked_for_by(pending.operation()));
        self.searches.insert(id, Search::new(address.clone(), key, pointer));
        match is_first {
            true if is_create && is_unknown => self.create(id, traffic, view),
            // Every node can work out where the system's partitions began, and most are still there.
            true if is_unknown && **address.keyspace() == *SYSTEM_KEYSPACE => {
                self.give_up(id, traffic, view);
            }
            _ if address == Address::root() => {
                let all: Vec<_> =
                    view.topology().zones().iter().flat_map(|it| it.nodes.clone()).collect();
                let nodes: Vec<_> =
                    all.choose_multiple(traffic.rng(), ROOT_ASKED).copied().collect();
                self.ask_nodes(id, &nodes, timeouts::ANY_ZONE, traffic, view);
            }
            true => self.ask_nodes(
                id,
                &registrars(view.topology(), view.zone(), id),
                timeouts::HEARTBEAT,
                traffic,
                view,
            ),
            false => self.ask_directory(id, traffic, view),
        }
    }

    pub(super) fn on_tick(&mut self, traffic: &mut Traffic, view: View) {
        let due = self.searches.iter().filter_map(|(id, search)| match search.stage {
            Stage::Zone { until, .. } | Stage::Resting { until } if until <= view.now() => {
                Some(*id)
            }
            _ => None,
        });
        for id in due.collect::<Vec<_>>() {
            self.ask_directory(id, traffic, view);
        }
    }

    /// The directory has answered a search's lookup, or has failed to.
    pub(super) fn on_looked_up(
        &mut self,
        id: PartitionId,
        answer: Result<Answer, Failure>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if let Some(search) = self.searches.get_mut(&id)
            && matches!(search.stage, Stage::LookingForBirth)
        {
            search.answer_watchers(&answer, traffic, view);
            return self.create(id, traffic, view);
        }
        let Ok(Answer::Found(found)) = answer else { return self.give_up(id, traffic, view) };
        let (found, is_sealed) = match marker::split(&found) {
            Some(both) => both,
            None if view.catalog().level < Level::FOURTH => (found, false),
            // It was sent before this node knew that editions could be sealed.
            None => return self.ask_directory(id, traffic, view),
        };
        self.searches.entry(id).and_modify(|search| search.is_sealed = is_sealed);
        match Entry::from_found(found) {
            Some(entry) if abandoned::is_overdue(&entry, view) => {
                let tombstone = abandoned::cancel(DirectoryRequest::Put, &entry, traffic, view);
                self.set_stage(id, Stage::Putting(Box::new(tombstone), None));
            }
            Some(entry) => self.on_entry(id, entry, partitions, traffic, view),
            None => self.on_absent(id, None, partitions, traffic, view),
        }
    }

    /// The directory has answered a search's write, or has failed to.
    pub(super) fn on_put(
        &mut self,
        id: PartitionId,
        answer: Result<Answer, Failure>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(search) = self.searches.get_mut(&id) else { return };
        match (std::mem::replace(&mut search.stage, Stage::Looking), answer) {
            (Stage::Rejecting(asker, rejection), answer) => {
                search.on_rejection_put(asker, answer.map(|_| rejection), traffic, view);
                self.ask_directory(id, traffic, view);
            }
            (Stage::Putting(update, asker), Ok(answer)) if took_effect(&answer) => {
                if let Some(asker) = asker {
                    traffic.requests_mut().update(asker, |it| it.stage_timer().on_created());
                }
                self.on_entry(id, update.into_entry(), partitions, traffic, view);
            }
            (Stage::Putting(update, Some(asker)), Ok(answer))
                if let Some(refusal) = update.refusal(&answer) =>
            {
                search.refuse(asker, refusal, traffic, view);
                self.ask_directory(id, traffic, view);
            }
            // The name is still free, but its partition must keep changes from the start.
            (Stage::Putting(update, _), Ok(Answer::Written(put)))
                if search.watched != Watched::Now
                    && let Some(marker) = update.failed_marker(&put) =>
            {
                if marker == 1 && search.watched == Watched::No {
                    search.stage = Stage::LookingAtMarker;
                    return absent_watches::look_at_marker(&search.address, traffic, view);
                }
                search.watched = Watched::Now;
                self.create(id, traffic, view);
            }
            // A birth is put under the caller's ID, so another attempt has been here, or the caller
            // must hear what is wrong with that ID.
            (
                Stage::Putting(update, _),
                Ok(_)
                | Err(Failure::Rejected(Rejection::RequestIdReused | Rejection::RequestIdExpired)),
            ) if is_birth(update.entry().floor()) => {
                search.may_be_issued = false;
                self.ask_directory(id, traffic, view);
            }
            (
                Stage::Putting(update, _),
                Err(failure @ (Failure::RequestIdFromFuture | Failure::Rejected(_))),
            ) if is_birth(update.entry().floor()) => self.fail(id, &failure, traffic, view),
            // One of the two nodes has an old catalog, and is about to get the other's.
            (Stage::Putting(_, Some(asker)), Err(Failure::NoSuchKeyspace(_))) => {
                search.stage = Stage::Resting { until: view.now() };
                if let Some(asker) = traffic.requests_mut().get_mut(asker)
                    && asker.operation().is_placement()
                {
                    asker.doubts_mut().on_withdrawn();
                }
            }
            (_, Ok(_)) => self.ask_directory(id, traffic, view),
            (_, Err(_)) => self.give_up(id, traffic, view),
        }
    }

    /// The directory has said when the name's own watch marker ends, or with `None` has failed to.
    pub(super) fn on_marker_read(
        &mut self,
        id: PartitionId,
        answer: Option<Answer>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(search) = self.searches.get_mut(&id) else { return };
        search.watched = Watched::of_marker(answer);
        self.create(id, traffic, view);
    }

    pub(super) fn on_marker_written(
        &mut self,
        marker: (PartitionId, Option<u16>),
        answer: Option<&Answer>,
        traffic: &mut Traffic,
        view: View,
    ) {
        self.absent_watches.on_marker_written(marker, answer, traffic, view);
    }

    /// Asks this zone's registrar about a hint that leads to another zone, while the request is on
    /// its way. The registrar hears of moves between zones, and a wrong guess is a long detour.
    pub(super) fn check_far_hint(
        &mut self,
        id: PartitionId,
        hint: &Hint,
        traffic: &mut Traffic,
        view: View,
    ) {
        let is_far = hint.leader.is_some_and(|leader| !view.is_near(leader));
        let is_member = hint.configuration.members().contains(&view.me());
        if is_far && !is_member && self.hint_checks.next_turn() <= view.now() {
            self.hint_checks.book(view.now(), HINT_CHECK_SPACING);
            let [registrar, _] = registrars(view.topology(), view.zone(), id);
            traffic.send(registrar, PeerMessage::Where(id), view);
        }
    }

    /// Asks a member whether it knows better than a hint whose leader is gone. That starts no election.
    pub(super) fn check_dead_hint(
        &mut self,
        id: PartitionId,
        hint: Hint,
        traffic: &mut Traffic,
        view: View,
    ) {
        if self.hint_checks.next_turn() > view.now() {
            return;
        }
        let members = hint.configuration.members().iter().map(|it| it.node);
        let is_up = |it: &NodeId| *it != view.me().node && view.peers().is_node_up(*it);
        if let Some(to) = members.filter(is_up).choose(traffic.rng()) {
            self.hint_checks.book(view.now(), DEAD_HINT_CHECK_SPACING);
            self.hints.insert(id, hint);
            traffic.send(to, PeerMessage::Where(id), view);
        }
    }

    /// Takes the answer to one of those checks. If the partition has left the zone that
    /// requests were sent to, they are sent again without waiting to be turned back.
    fn correct_hint(&mut self, id: PartitionId, hint: Hint, traffic: &mut Traffic, view: View) {
        let is_news = |known: &&Hint| hint.fresh && known.ballot < hint.ballot;
        let Some(was_at) = self.hints.get(id).filter(is_news).map(|it| it.leader) else { return };
        let has_left =
            |was_at| hint.leader.is_some_and(|it| view.zone_of(it) != view.zone_of(was_at));
        let left = was_at.filter(|it| has_left(*it));
        self.hints.insert(id, hint);
        if let Some(was_at) = left {
            let is_astray =
                |it: &PendingRequest| it.forwarded_to() == Some(was_at) && it.partition() == id;
            for key in traffic.requests().select(is_astray) {
                traffic.requests_mut().reroute(key);
            }
        }
    }

    fn ask_nodes(
        &mut self,
        id: PartitionId,
        nodes: &[NodeId],
        within: Duration,
        traffic: &mut Traffic,
        view: View,
    ) {
        let mut unanswered = 0;
        for node in
            nodes.iter().filter(|node| **node != view.me().node && view.peers().is_node_up(**node))
        {
            traffic.send(*node, PeerMessage::Where(id), view);
            unanswered += 1;
        }
        // An answer that comes too late is dropped, although the directory may be out of reach.
        let within = within + view.peers().margin(nodes.iter().copied(), view.now());
        self.set_stage(id, Stage::Zone { unanswered, until: view.now() + within });
        if unanswered == 0 {
            self.ask_directory(id, traffic, view);
        }
    }

    /// Looks for an issued name whose registry is out of reach. It may have left its birth zone, and
    /// the registrars of the zone where it is led know of it.
    fn ask_everywhere(&mut self, id: PartitionId, traffic: &mut Traffic, view: View) {
        self.searches.entry(id).and_modify(|search| search.has_asked_everywhere = true);
        let zones = view.topology().zones().iter().filter(|zone| !view.is_dark(zone.id));
        let nodes: Vec<_> = zones.flat_map(|it| registrars(view.topology(), it.id, id)).collect();
        self.ask_nodes(id, &nodes, timeouts::ANY_ZONE, traffic, view);
    }

    fn ask_directory(&mut self, id: PartitionId, traffic: &mut Traffic, view: View) {
        let is_marked = |it: &Search| self.absent_watches.is_marked(&it.address, view);
        let is_marked = self.searches.get(&id).is_some_and(is_marked);
        let Some(search) = self.gather(id, traffic.requests()) else { return };
        if directory::home(&search.address, view.catalog()).is_none() {
            return self.give_up(id, traffic, view);
        }
        let is_dark =
            directory::birth_zone(&search.address, view).is_some_and(|it| view.is_dark(it.id));
        if is_dark && !search.has_asked_everywhere {
            return self.ask_everywhere(id, traffic, view);
        }
        (search.stage, search.was_marked) = (Stage::Looking, is_marked);
        search.watched = if is_marked { Watched::Now } else { Watched::No };
        directory::search(&search.address, traffic, view);
    }

    fn on_entry(
        &mut self,
        id: PartitionId,
        entry: Entry,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        abandoned::tell_members(id, &entry, partitions, traffic, view);
        let (is_first, me) = (entry.is_first(), view.me());
        // If the first leader died before it reached this member, nobody else will bring the floor.
        // Nor if it is back with another disk, and there is no other member to pass the request to.
        let members = &entry.floor().configuration;
        let is_alone = || members.data_members().iter().all(|it| *it == me || !view.is_up(*it));
        let stands_in =
            members.holds_data(me) && (!view.peers().is_node_up(entry.leader()) || is_alone());
        if partitions.table().find(id).is_some()
            || is_first && (entry.leader() == me.node || stands_in)
        {
            partitions.learn(id, entry.floor(), traffic, view);
        }
        if is_directory_tombstone(&entry.floor().configuration) {
            self.hints.register(id, entry.hint(), false);
            return self.on_absent(id, Some(entry.into_floor()), partitions, traffic, view);
        }
        self.found(id, entry.hint(), traffic);
        if is_first && !partitions.table().get(id).is_some_and(|it| it.is_leading()) {
            self.hints.set_first_floor(id, entry.into_floor());
        }
    }

    fn found(&mut self, id: PartitionId, hint: Hint, traffic: &mut Traffic) {
        self.hints.insert(id, hint);
        let Some(search) = self.searches.remove(&id) else { return };
        search.pointer.into_iter().for_each(|pointer| self.hints.insert(id, pointer));
        self.hints.set_end(id, IssuedName::parse(search.address.name()).map(|name| name.ends_ms()));
        search
            .asking
            .into_iter()
            .chain(search.waiting)
            .for_each(|key| traffic.requests_mut().reroute(key));
    }

    /// Makes do without the directory, by following a pointer. With none, the requests fail.
    fn give_up(&mut self, id: PartitionId, traffic: &mut Traffic, view: View) {
        let Some(search) = self.searches.get(&id) else { return };
        if IssuedName::parse(search.address.name()).is_some() && !search.has_asked_everywhere {
            return self.ask_everywhere(id, traffic, view);
        }
        let founding = || {
            let is_system = **search.address.keyspace() == *SYSTEM_KEYSPACE;
            let floors = is_system.then(|| founding_floors(view.topology(), |it| it == id));
            let (_, Floor { ballot, configuration, .. }) = floors?.pop()?;
            Some(Hint { ballot, leader: None, configuration, fresh: true })
        };
        if let Some(hint) = search.pointer.clone().or_else(founding) {
            return self.found(id, hint, traffic);
        }
        let why = match IssuedName::parse(search.address.name()) {
            Some(name) => {
                format!("the registry of its birth zone, {}, cannot be reached", name.zone)
            }
            None => directory::UNREACHABLE.into(),
        };
        self.fail(id, &Failure::Unavailable(why), traffic, view);
    }

    fn fail(&mut self, id: PartitionId, failure: &Failure, traffic: &mut Traffic, view: View) {
        let search = self.searches.remove(&id).expect("the caller has just seen it");
        for key in search.asking.into_iter().chain(search.waiting) {
            traffic.fail(key, failure.clone(), view);
        }
    }

    /// Answers the requests that need no partition, and creates one for the others.
    fn on_absent(
        &mut self,
        id: PartitionId,
        tombstone: Option<Floor>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(search) = self.searches.get_mut(&id) else { return };
        if **search.address.keyspace() == *SYSTEM_KEYSPACE {
            return self.give_up(id, traffic, view);
        }
        search.tombstone = tombstone;
        if partitions.outbox_mut().makes(Mistake::JoiningSentLookup) {
            search.asking.append(&mut search.waiting);
        }
        let mut asking = std::mem::take(&mut search.asking);
        asking.retain(|key| {
            let Some(pending) = traffic.requests().get(*key) else { return false };
            match search.answer(pending.request(), view) {
                None => return true,
                Some(_) if search.may_watch_unborn(pending.request()) => return true,
                Some(Ok(progress @ Answer::Changes(_))) => {
                    self.absent_watches.on_absent(*key, search.was_marked, progress, traffic, view);
                }
                Some(result) => traffic.finish(*key, Response::of(result), view),
            }
            false
        });
        search.asking = asking;
        let requests = traffic.requests();
        if search.asking.iter().any(|key| search.may_watch_unborn(requests[*key].request())) {
            search.stage = Stage::LookingForBirth;
            directory::look_up_birth(&search.address, traffic, view);
        } else if search.asking.is_empty() {
            self.ask_directory(id, traffic, view);
        } else {
            self.create(id, traffic, view);
        }
    }

    /// Creates the partition for the first request that wants it.
    fn create(&mut self, id: PartitionId, traffic: &mut Traffic, view: View) {
        let Some(search) = self.gather(id, traffic.requests()) else { return };
        let creates =
            |key: &RequestKey| search.answer(traffic.requests()[*key].request(), view).is_none();
        let Some(at) = search.asking.iter().position(creates) else {
            return self.ask_directory(id, traffic, view);
        };
        let key = search.asking[at];
        for &waiting in &search.asking {
            traffic.requests_mut().update(waiting, |it| it.stage_timer().on_creating());
        }
        // An inquiry leaves its fence in the directory instead.
        if search.is_sealed
            && matches!(traffic.requests()[key].operation(), Operation::Write { body, .. } if body.is_inquiry())
        {
            traffic.requests_mut()[key].forbid_creation();
        }
        search.stage = Stage::Resting { until: view.now() + timeouts::HEARTBEAT };
        match plan_creation(key, search.tombstone.as_ref(), search.watched, traffic, view) {
            Ok(Creation::Here(update)) => {
                let body = match traffic.requests()[key].operation() {
                    Operation::Write { id, body } if *id == update.request_id() => {
                        update.birth_body(&search.address, body)
                    }
                    _ => update.body_unless_watched(id, search.watched.conditions(id)),
                };
                let write = Operation::Write { id: update.request_id(), body };
                directory::create(key, write, traffic, view);
                search.stage = Stage::Putting(update, Some(key));
                // The put is all that a request to create the partition asks for.
                let asker = &mut traffic.requests_mut()[key];
                if asker.operation().is_placement() {
                    asker.doubts_mut().on_proposed();
                }
            }
            Ok(Creation::Rejected(record, rejection)) => {
                directory::send(DirectoryRequest::Put, &search.address, record, traffic, view);
                search.stage = Stage::Rejecting(key, rejection);
            }
            Ok(Creation::Later) => {}
            Ok(Creation::At(node)) => {
                search.asking.remove(at);
                forward(key, node, true, None, traffic, view);
                self.gather(id, traffic.requests());
            }
            Err(failure) => {
                traffic.fail(key, failure, view);
                self.gather(id, traffic.requests());
            }
        }
    }

    /// Takes in the requests that came meanwhile, and ends the search if none is left.
    fn gather(&mut self, id: PartitionId, requests: &Requests) -> Option<&mut Search> {
        let search = self.searches.get_mut(&id)?;
        search.asking.append(&mut search.waiting);
        search.asking.retain(|key| requests.get(*key).is_some());
        if search.asking.is_empty() {
            self.searches.remove(&id);
        }
        self.searches.get_mut(&id)
    }

    fn set_stage(&mut self, id: PartitionId, stage: Stage) {
        self.searches.entry(id).and_modify(|search| search.stage = stage);
    }
}

impl Search {
    fn new(address: Address, key: RequestKey, pointer: Option<Hint>) -> Self {
        let (stage, asking, waiting) = (Stage::Looking, Vec::new(), vec![key]);
        let (tombstone, was_marked, watched, has_asked_everywhere) = Default::default();
        Self {
            address,
            stage,
            asking,
            waiting,
            pointer,
            tombstone,
            is_sealed: false,
            was_marked,
            watched,
            may_be_issued: true,
            has_asked_everywhere,
        }
    }

    /// Fails the requests for which a player wanted the name. Others may still create it.
    fn refuse(
        &self,
        asker: RequestKey,
        (player, shortage): (Player, Shortage),
        traffic: &mut Traffic,
        view: View,
    ) {
        // That share is never given back, so no late copy of the put can succeed either.
        if let Some(pending) = traffic.requests_mut().get_mut(asker)
            && pending.operation().is_placement()
            && shortage == Shortage::ChosenNames
        {
            pending.doubts_mut().on_withdrawn();
        }
        for &key in &self.asking {
            let request = traffic.requests().get(key).map(PendingRequest::request);
            if request
                .is_some_and(|it| it.player == Some(player) && self.answer(it, view).is_none())
            {
                traffic.fail(key, Failure::NoName(shortage), view);
            }
        }
    }

    fn on_rejection_put(
        &mut self,
        asker: RequestKey,
        recorded: Result<Rejection, Failure>,
        traffic: &mut Traffic,
        view: View,
    ) {
        match recorded {
            // The ID may have a match, which then answers.
            Err(Failure::Rejected(Rejection::RequestIdReused | Rejection::RequestIdExpired)) => {
                self.may_be_issued = false;
            }
            Ok(rejection) => traffic.fail(asker, Failure::Rejected(rejection), view),
            Err(failure) => traffic.fail(asker, failure, view),
        }
    }

    /// Whether it watches an issued name from its start, and so has no sign that there was such a match.
    fn may_watch_unborn(&self, request: &Request) -> bool {
        matches!(request.operation, Operation::Changes { after: Version(0), .. })
            && IssuedName::parse(self.address.name()).is_some()
            && self.tombstone.is_none()
            && !self.is_sealed
    }

    /// Those watchers have missed nothing if the registry knows that it has had no `birth` under the name's ID.
    fn answer_watchers(&self, birth: &Result<Answer, Failure>, traffic: &mut Traffic, view: View) {
        let failure = match birth {
            Ok(Answer::Found(found)) if found.finding == Finding::Outcome(None) => {
                Failure::Finished
            }
            Ok(_) | Err(Failure::Rejected(_)) => {
                Failure::Rejected(Rejection::ChangesGone { oldest: Version(1) })
            }
            Err(_) => Failure::Unavailable(directory::UNREACHABLE.into()),
        };
        for &key in &self.asking {
            if traffic.requests().get(key).is_some_and(|it| self.may_watch_unborn(it.request())) {
                traffic.fail(key, failure.clone(), view);
            }
        }
    }

    /// What a name that has no partition answers, or `None` if the request creates one.
    fn answer(&self, request: &Request, view: View) -> Option<Result<Answer, Failure>> {
        let tombstone = self.tombstone.as_ref();
        let least = Version(view.catalog().first_version(request.address.keyspace()));
        let usual = directory_tombstone::answer(
            request,
            tombstone,
            self.may_be_issued,
            least,
            view.surely_past_ms(),
        );
        if self.is_sealed { sealed::answer(request, tombstone, usual) } else { usual }
    }
}
