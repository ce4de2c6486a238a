//! Reads the catalog afresh before a request is refused for naming what is not in it.
//!
//! A node's catalog may lag behind a change that has been acknowledged, and "there is no such
//! keyspace" is final. So it is a read like any other, and only the root partition can answer it.
//! The same goes for "it is being dropped", on which a [drop's write](super::drops) depends.

use bytes::Bytes;
use edgeward_cluster::timeouts;
use edgeward_cluster::{View, zone_disks};
use edgeward_partition::RequestKey;
use edgeward_schema::edition::public_name;
use edgeward_schema::issued::IssuedName;
use edgeward_schema::{
    Address, Answer, CATALOG_KEY, Catalog, Failure, Level, Operation, Request, SYSTEM_KEYSPACE,
    trade,
};
use edgeward_store::{Finding, Found, Read};
use edgeward_topology::NodeId;

use crate::requests::{DirectoryRequest, ReplyTo};
use crate::traffic::{ForRouter, TradeEvent, Traffic};

/// One read is under way at a time, however many requests wait. They are pending requests, which
/// bounds them.
#[derive(Default)]
pub(super) struct Recheck {
    /// Those that were here when that read began. It may be too old for the later ones.
    asking: Vec<Held>,
    waiting: Vec<Held>,
}

/// A request and, for a drop's write, the generation that this node led when it came.
type Held = (RequestKey, Option<u32>);

/// The site that the operation names, if any.
#[inline]
pub(super) fn site(operation: &Operation) -> Option<&str> {
    match operation {
        Operation::Create { site } | Operation::Move { site, .. } => Some(site),
        Operation::Pin { site, .. } => site.as_deref(),
        _ => None,
    }
}

/// Whether it is a trade's inquiry that leaves its fence in the directory, since its decider's keyspace was dropped.
pub(super) fn fences_name(request: &Request) -> bool {
    request.origin == NodeId::NOBODY
        && matches!(&request.operation, Operation::Write { body, .. } if body.is_inquiry())
}

/// Whether it is a step of a trade that would tell an item without its version. Its coordinator has a newer
/// catalog, or else runs `559070fa`, which knows only one failure that says to finish the upgrade.
#[inline]
pub(super) fn lacks_level(operation: &Operation, catalog: &Catalog) -> bool {
    catalog.level < Level::THIRD
        && matches!(operation, Operation::Write { body, .. } if body.is_trade() && body.gets_own_write())
}

/// What the request names that the catalog does not have.
pub(super) fn unknown_name(request: &Request, catalog: &Catalog) -> Option<Failure> {
    let parts = match &request.operation {
        _ if fences_name(request) => return None,
        step if lacks_level(step, catalog) => return Some(Failure::NoTradesYet),
        Operation::Trade(_) if catalog.level < Level::TRADES => return Some(Failure::NoTradesYet),
        Operation::Trade(trade) if catalog.level < Level::FOURTH && trade.decider.is_some() => {
            return Some(Failure::NeedsLevelFour);
        }
        Operation::Trade(trade)
            if catalog.level < Level::FOURTH
                && let Err(it) = trade::check_size(trade, catalog.level) =>
        {
            return Some(Failure::Rejected(it));
        }
        Operation::Trade(trade)
            if catalog.level < Level::THIRD
                && trade.parts.iter().any(|it| it.body.gets_own_write()) =>
        {
            return Some(Failure::NoVersionsYet);
        }
        Operation::Trade(trade) => &trade.parts[..],
        _ => &[],
    };
    for address in parts.iter().map(|it| &it.address).chain([&request.address]) {
        let keyspace = &**address.keyspace();
        if !catalog.keyspaces.contains_key(keyspace) && keyspace != SYSTEM_KEYSPACE {
            return Some(Failure::NoSuchKeyspace(keyspace.to_owned()));
        }
    }
    let unknown = site(&request.operation).filter(|it| catalog.topology.site_named(it).is_none());
    unknown.map(|site| Failure::NoSuchSite(site.to_owned()))
}

impl Recheck {
    pub(super) fn hold(&mut self, key: RequestKey, traffic: &mut Traffic, view: View) {
        self.waiting.push((key, None));
        self.ask(traffic, view);
    }

    pub(super) fn hold_drop(
        &mut self,
        key: RequestKey,
        generation: u32,
        traffic: &mut Traffic,
        view: View,
    ) {
        self.waiting.push((key, Some(generation)));
        self.ask(traffic, view);
    }

    /// Returns the drops' writes that may be served, each with the generation in which it may.
    pub(super) fn on_answer(
        &mut self,
        answer: Option<Answer>,
        traffic: &mut Traffic,
        view: View,
    ) -> Vec<(RequestKey, u32)> {
        let read = match answer {
            // Nobody has changed the catalog with which the cluster was founded.
            Some(Answer::Found(Found { finding: Finding::Item(None), .. })) => Some(None),
            Some(Answer::Found(Found { finding: Finding::Item(Some(item)), .. })) => {
                Catalog::decode(&item.value).map(Some)
            }
            _ => None,
        };
        let was_read = read.is_some();
        let closed =
            Vec::from_iter(read.iter().flatten().flat_map(Catalog::dropping).map(String::from));
        let newer = read.flatten().filter(|it| view.catalog().is_superseded_by(it, view.me().node));
        let mut allowed = Vec::new();
        for (key, generation) in std::mem::take(&mut self.asking) {
            let Some(pending) = traffic.requests().get(key) else { continue };
            if let Some(generation) = generation {
                if closed.iter().any(|it| **it == **pending.request().address.keyspace()) {
                    allowed.push((key, generation));
                } else {
                    let why = "the root does not confirm that its keyspace is being dropped";
                    traffic.fail(key, Failure::Unavailable(why.into()), view);
                }
                continue;
            }
            let catalog = newer.as_ref().unwrap_or(view.catalog());
            match unknown_name(pending.request(), catalog) {
                None => traffic.requests_mut().reroute(key),
                Some(Failure::NoSuchKeyspace(name))
                    if was_read && catalog.is_published(&catalog.resolve(public_name(&name))) =>
                {
                    refuse(key, super::sealed::replaced(), traffic, view);
                }
                Some(failure) if was_read => refuse(key, failure, traffic, view),
                Some(failure) => {
                    let why = format!("{failure} in this node's catalog, which may be old");
                    traffic.fail(key, Failure::Unavailable(why), view);
                }
            }
        }
        newer.into_iter().for_each(|catalog| traffic.offer_catalog(Box::new(catalog), view));
        self.ask(traffic, view);
        allowed
    }

    fn ask(&mut self, traffic: &mut Traffic, view: View) {
        if !self.asking.is_empty() || self.waiting.is_empty() {
            return;
        }
        self.asking = std::mem::take(&mut self.waiting);
        let (address, origin) = (Address::root(), view.me().node);
        let reply_to = ReplyTo::Router(DirectoryRequest::Recheck, address.id());
        let operation = Operation::Read(Read::Get { key: Bytes::from_static(CATALOG_KEY) });
        let request = Request {
            address,
            origin,
            player: None,
            timeout_ms: timeouts::own_request_ms(zone_disks(view).sync_wait()),
            operation,
        };
        let key = traffic.requests_mut().insert(reply_to, request, view.now());
        traffic.requests_mut().reroute(key);
    }
}

/// A keyspace is dropped only once its partitions have retired, so none has a hold or a decision, and its
/// matches have finished. But a chosen name could still decide in a later keyspace of that name.
fn refuse(key: RequestKey, failure: Failure, traffic: &mut Traffic, view: View) {
    let Request { address, operation, .. } = traffic.requests()[key].request();
    match operation {
        Operation::Write { body, .. }
            if body.is_inquiry() && IssuedName::parse(address.name()).is_none() =>
        {
            traffic.requests_mut()[key].forbid_creation();
            traffic.requests_mut().reroute(key);
        }
        Operation::Write { body, .. } if body.settles_trade() => {
            traffic.fail(key, Failure::Finished, view);
        }
        Operation::Trade(trade)
            if matches!(
                failure,
                Failure::NoSuchKeyspace(_) | Failure::NoVersionsYet | Failure::NeedsLevelFour
            ) && !trade.only_reads() =>
        {
            traffic.for_router().push_back(ForRouter::Trade(TradeEvent::Refused(key, failure)));
        }
        _ => traffic.fail(key, failure, view),
    }
}
