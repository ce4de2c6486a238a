//! One transaction across partitions, and the rule for which of them decides it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use edgeward_store::limits::{MAX_SMALL_TRADE_BYTES, MAX_TRADE_BYTES, MAX_TRADE_PARTS};
use edgeward_store::{ActionResult, Body, Level, Party, Rejection, RequestId, Verdict};

use crate::issued::IssuedName;
use crate::request::{Trade, TradePart};
use crate::{Address, Catalog, Failure, Fate, SYSTEM_KEYSPACE, encode};

/// An attempt at a trade, for which partitions may still hold keys.
#[derive(Debug)]
pub struct Leftover {
    /// Its ID.
    pub attempt: RequestId,
    /// The partition that knows what became of it.
    pub decider: Address,
    /// The partitions to tell.
    pub holders: Vec<Address>,
    /// The other partitions that may have prepared it. While there are any, the decision must stay.
    pub peers: Vec<Address>,
    /// What is known of it.
    pub standing: Standing,
}

/// What is known of an attempt that is left over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Its decider has yet to say.
    Undecided,
    /// Its decider may have lost the decision, so the holders must agree among themselves.
    Orphaned,
    Committed,
}

/// Checks the limits, and that each part is a transaction in another client's partition.
pub fn check(trade: &Trade, level: Level) -> Result<(), Rejection> {
    let partitions = BTreeSet::from_iter(trade.parts.iter().map(|it| it.address.id()));
    if partitions.len() != trade.parts.len() || !(1..=MAX_TRADE_PARTS).contains(&partitions.len()) {
        return Err(Rejection::BadParts { limit: MAX_TRADE_PARTS as u64 });
    }
    check_size(trade, level)?;
    trade.parts.iter().try_for_each(|TradePart { address, body, .. }| {
        // That ID's result there is the first write's, even if this is yet to come.
        if IssuedName::parse(address.name()).is_some_and(|name| name.id == trade.id) {
            return Err(Rejection::RequestIdReused);
        }
        let is_allowed = body.is_transaction() && **address.keyspace() != *SYSTEM_KEYSPACE;
        if is_allowed { body.check() } else { Err(Rejection::Malformed) }
    })
}

/// The one check whose limit rises with the level.
pub fn check_size(trade: &Trade, level: Level) -> Result<(), Rejection> {
    let limit = if level >= Level::FOURTH { MAX_TRADE_BYTES } else { MAX_SMALL_TRADE_BYTES };
    let (size, limit) = (trade.size() as u64, limit as u64);
    (size <= limit).then_some(()).ok_or(Rejection::TransactionTooLarge { size, limit })
}

/// Whether the decider that its caller has chosen, if any, is a part whose decision outlasts every hold.
pub fn has_lasting_decider(trade: &Trade) -> bool {
    let end_ms = |part| ends_ms(part).unwrap_or(u64::MAX);
    let last_ms = trade.parts.iter().map(end_ms).max();
    trade.decider.is_none_or(|it| trade.parts.get(it as usize).map(end_ms) == last_ms)
}

/// What tells it from another trade under the same request ID.
///
/// A chosen decider counts. Every other part is marked before a decision, so of two calls that choose
/// differently each finds the other's mark or result in its own decider, and at most one applies.
pub fn fingerprint(trade: &Trade) -> u64 {
    let shared = |body: &Body| body.as_shared(trade.id, trade.sender).unwrap_or(body.clone());
    let mut parts =
        Vec::from_iter(trade.parts.iter().map(|it| (it.address.id(), shared(&it.body))));
    parts.iter_mut().for_each(|(_, body)| body.set_author(None));
    let hash = blake3::hash(&match trade.decider {
        None => encode(&parts),
        Some(decider) => encode(&(parts, decider)),
    });
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// The number of the part whose partition keeps the decision and the result, and why that may not be.
///
/// From level 4 it is the first in rank of the chosen names in whose zones the result may be stored. If
/// that is not the [`usual_decider`], the usual one must prepare before all others: it may have decided already.
pub fn decider(trade: &Trade, catalog: &Catalog) -> (usize, Option<Failure>) {
    if trade.only_reads() { (usual_decider(trade, catalog), None) } else { keeper(trade, catalog) }
}

/// The same for any trade whose result is kept, even if it only reads.
pub fn keeper(trade: &Trade, catalog: &Catalog) -> (usize, Option<Failure>) {
    let usual = usual_decider(trade, catalog);
    let Some(confined) = confined_against(usual, trade, catalog) else { return (usual, None) };
    let may_decide = |it: &usize| {
        trade.decider.is_none()
            && ends_ms(&trade.parts[*it]).is_none()
            && confined_against(*it, trade, catalog).is_none()
    };
    let other =
        (0..trade.parts.len()).filter(may_decide).max_by_key(|it| rank(&trade.parts[*it], catalog));
    other.map_or_else(|| (usual, Some(Failure::ResultsAbroad(confined.into()))), |it| (it, None))
}

/// The parts that may keep the result of a trade that only reads, if its `keeper` has no partition. The best is last.
pub fn spare_keepers(trade: &Trade, keeper: usize, catalog: &Catalog) -> Vec<usize> {
    let may_keep = |it: &usize| *it != keeper && confined_against(*it, trade, catalog).is_none();
    let mut spares = Vec::from_iter((0..trade.parts.len()).filter(may_keep));
    spares.sort_by_key(|it| rank(&trade.parts[*it], catalog));
    spares
}

/// A keyspace whose values would leave its zones in the result that this part's partition keeps.
fn confined_against<'a>(decider: usize, trade: &'a Trade, catalog: &Catalog) -> Option<&'a str> {
    let zones = |part: &TradePart| {
        catalog.keyspaces.get(&**part.address.keyspace()).map_or(&[][..], |it| &it.zones)
    };
    let own = zones(&trade.parts[decider]);
    let is_within = |zones: &[String]| {
        zones.is_empty() || !own.is_empty() && own.iter().all(|it| zones.contains(it))
    };
    let part = trade.parts.iter().find(|it| !is_within(zones(it)) && it.body.shows_values())?;
    (catalog.level >= Level::FOURTH).then(|| &**part.address.keyspace())
}

/// What a result ends with if it tells of other keyspaces than its decider's. `shows` is asked of the parts' numbers.
pub fn keyspaces_shown(
    trade: &Trade,
    decider: usize,
    shows: impl Fn(usize) -> bool,
) -> Option<ActionResult> {
    let keyspace = |number: usize| trade.parts[number].address.keyspace();
    let shown =
        (0..trade.parts.len()).filter(|it| keyspace(*it) != keyspace(decider) && shows(*it));
    let names = BTreeSet::from_iter(shown.map(|it| keyspace(it).to_string()));
    (!names.is_empty()).then(|| ActionResult::Keyspaces(Vec::from_iter(names)))
}

/// What its decider is told of a trade whose condition with this number has failed.
pub fn failed(trade: &Trade, decider: usize, condition: u32, level: Level) -> Verdict {
    let is_its = |number: usize| {
        (trade.steps_before(number).0..trade.steps_before(number + 1).0).contains(&condition)
    };
    match keyspaces_shown(trade, decider, is_its).filter(|_| level.places_failed_conditions()) {
        Some(ActionResult::Keyspaces(mut names)) => Verdict::FailedIn(condition, names.remove(0)),
        _ => Verdict::Failed(condition),
    }
}

/// What its decider is to remember of a trade whose part with this number was rejected.
pub fn rejected(
    trade: &Trade,
    decider: usize,
    (part, why): (usize, Rejection),
    level: Level,
) -> Rejection {
    // That size may be of what all the parts have read.
    let is_of_all = matches!(why, Rejection::TransactionTooLarge { .. });
    let tells_of = |it: usize| it == part || is_of_all && trade.parts[it].body.shows_values();
    let is_final = Failure::Rejected(why.clone()).fate() == Fate::Refused;
    match keyspaces_shown(trade, decider, tells_of)
        .filter(|_| is_final && level.places_failed_conditions())
    {
        Some(ActionResult::Keyspaces(names)) => Rejection::Elsewhere(Box::new((why, names))),
        _ => why,
    }
}

/// Every attempt must find the same, so it goes only by what never changes, and not by the order of the parts.
pub fn usual_decider(trade: &Trade, catalog: &Catalog) -> usize {
    let first = || (0..trade.parts.len()).max_by_key(|it| rank(&trade.parts[*it], catalog));
    trade.decider.map(|it| it as usize).or_else(first).expect("a trade has a part")
}

/// A decision must outlast every hold, and nothing is left of an issued name soon after its lifetime.
/// So the name that lasts longest decides, and of those the lowest that survives the most failures.
fn rank(part: &TradePart, catalog: &Catalog) -> impl Ord {
    let keyspace = catalog.keyspaces.get(&**part.address.keyspace());
    let tolerance = keyspace.map(|it| (it.tolerance.f_z, it.tolerance.f_d));
    let name = (crate::edition::public_name(part.address.keyspace()), part.address.name());
    (ends_ms(part).unwrap_or(u64::MAX), tolerance, Reverse(name))
}

/// When its partition's lifetime is over, if that has an issued name.
pub fn ends_ms(part: &TradePart) -> Option<u64> {
    IssuedName::parse(part.address.name()).map(|name| name.ends_ms())
}

impl From<&Address> for Party {
    fn from(address: &Address) -> Self {
        Self { keyspace: address.keyspace().to_string(), name: address.name().clone() }
    }
}

impl From<&Party> for Address {
    fn from(party: &Party) -> Self {
        Self::new(party.keyspace.as_str().into(), party.name.clone())
    }
}
