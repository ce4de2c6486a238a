//! The gap between two generations of a name, and what operators may do with the directory.
//!
//! A generation ends when the partition's entry becomes a **directory tombstone**: the first floor
//! of the next generation, with no members. Every node that learns it drops its data and keeps a
//! tombstone of its own. Nobody can be elected in that floor, so the directory answers reads from
//! its descriptor, and the next write creates the generation after it, wherever the writer is.

use bytes::Bytes;
use edgeward_paxos::{Ballot, Configuration, Floor, Member, PartitionId};
use edgeward_schema::creation::{
    Entry, Update, generation_after_loss, is_spent, version_after_loss,
};
use edgeward_schema::issued::IssuedName;
use edgeward_schema::{
    Address, Answer, Catalog, Descriptor, Failure, Operation, Request, is_directory_tombstone,
};
use edgeward_store::{
    Body, Changes, Finding, Found, Item, Obstacle, Read, Rejection, Replaces, RequestId, Restore,
    Retention, State, TradeRecord, Version, Written,
};
use edgeward_topology::NodeId;

use super::{directory, drops};

/// What the directory says about one partition.
#[derive(Clone, Debug)]
pub struct Listing {
    /// Which partition.
    pub address: Address,
    /// The version of the entry, which changes whenever the entry does.
    pub entry_version: Version,
    /// The last floor that was published.
    pub floor: Ballot,
    /// That floor's members. None for a name that has a directory tombstone.
    pub members: Vec<Member>,
    /// The zone with which the generation before was lost, if it was.
    pub lost_with: Option<String>,
    /// Whether that was an issued name with nothing to restore, which has therefore finished.
    pub is_abandoned: bool,
    /// If it began as deleted, for a write that might change nothing: the version at which it did.
    pub tentative_at: Option<Version>,
    /// The version at which its generation began, or for a tombstone, at which the last one ended.
    pub first_version: Version,
}

/// How a partition is given up.
#[derive(Clone, Copy)]
pub struct WriteOff<'a> {
    zone: &'a str,
    is_abandoned: bool,
    unix_ms: u64,
    version_clock_ms: u64,
    expects_trades: bool,
}

impl<'a> WriteOff<'a> {
    /// As lost with or in `zone`, at an agreed time. An issued name that `is_abandoned` has nothing to
    /// restore, and finishes.
    pub fn new(zone: &'a str, is_abandoned: bool, unix_ms: u64) -> Self {
        Self { zone, is_abandoned, unix_ms, version_clock_ms: unix_ms, expects_trades: false }
    }

    /// For an agreed time that has been [set back](edgeward_schema::setback).
    pub fn with_versions_from(self, version_clock_ms: u64) -> Self {
        Self { version_clock_ms, ..self }
    }

    /// See [`Descriptor::expects_trades`].
    pub fn expecting_trades(self, expects_trades: bool) -> Self {
        Self { expects_trades, ..self }
    }

    /// The entry for a directory that is being rebuilt. The partition may have had later generations
    /// than `known`, of which only the lost nodes knew.
    pub fn entry(self, address: &Address, known: u32) -> (Bytes, Bytes) {
        let ballot = Ballot::origin(
            known.min(u32::MAX - 1).max(generation_after_loss(self.version_clock_ms)),
        );
        let entry = Entry::tombstone(ballot, &self.next(address, Version(0)));
        (Entry::key(address.id()), entry.encode())
    }

    /// The first floor with which a system partition begins again, after the generation `known`.
    pub fn refound(zone: &str, address: &Address, known: u32, members: Vec<Member>) -> Floor {
        let generation = known.saturating_add(1);
        let version = Version(u64::from(generation) << 30);
        let descriptor = Descriptor { version, lost_with: Some(zone), ..Descriptor::new(address) };
        Floor {
            ballot: Ballot::origin(generation),
            configuration: Configuration::new(vec![members]),
            leftovers: [].into(),
            descriptor: descriptor.encode(),
            ancestry: Default::default(),
        }
    }

    fn next(self, address: &'a Address, first_version: Version) -> Descriptor<'a> {
        let Self { zone, is_abandoned, unix_ms, version_clock_ms, expects_trades } = self;
        let blank = Descriptor::new(address);
        Descriptor {
            version: version_after_loss(version_clock_ms).max(Version(first_version.0 + 1)),
            retention: Retention::refusing_before(unix_ms),
            lost_with: Some(zone),
            is_abandoned: is_abandoned && blank.issued_name().is_some(),
            is_tentative: expects_trades,
            ..blank
        }
    }
}

impl Listing {
    /// The directory partition and the key that hold the entry of a client's partition.
    pub fn place(address: &Address, catalog: &Catalog) -> Option<(Address, Bytes)> {
        Some((directory::home(address, catalog)?, Entry::key(address.id())))
    }

    /// Whether this key of a directory partition is an entry. The others are watch markers, epitaphs and receipts.
    pub fn is_entry(item: &Item) -> bool {
        item.key.len() == size_of::<PartitionId>()
    }

    /// If the item is an epitaph: its name, and the tombstone that ended it.
    pub fn epitaph(item: &Item) -> Option<(Address, Floor)> {
        let entry = Entry::is_epitaph_key(&item.key).then(|| Entry::decode(&item.value))??;
        Some((Descriptor::of(entry.floor()).address(), entry.into_floor()))
    }

    /// If an entry or an epitaph has this value because its name has ended, and awaits no restore: the tombstone.
    pub fn end(value: &[u8]) -> Option<Floor> {
        let floor = Entry::decode(value)?.into_floor();
        (is_directory_tombstone(&floor.configuration) && Descriptor::of(&floor).lost_with.is_none())
            .then(|| Floor { leftovers: [].into(), ..floor })
    }

    /// If the name is an issued one: the tombstone that stands for its having no entry.
    pub fn finished(address: &Address) -> Option<Floor> {
        IssuedName::parse(address.name()).map(|_| Entry::of_finished(address).into_floor())
    }

    /// Reads one entry of a directory partition.
    pub fn decode(item: &Item) -> Option<Self> {
        let floor = Entry::decode(&item.value)?.into_floor();
        let members = floor.configuration.members().iter().copied();
        let descriptor = Descriptor::of(&floor);
        Some(Self {
            address: descriptor.address(),
            entry_version: item.version,
            floor: floor.ballot,
            members: members.filter(|member| member.node != NodeId::NOBODY).collect(),
            lost_with: descriptor.lost_with.map(str::to_owned),
            is_abandoned: descriptor.is_abandoned,
            tentative_at: (descriptor.is_tentative && descriptor.lost_with.is_none())
                .then_some(descriptor.version),
            first_version: descriptor.version,
        })
    }

    /// The write to the directory that gives the partition up, unless its entry has changed. Its name
    /// then takes nothing but a restore.
    pub fn write_off(&self, how: WriteOff) -> Body {
        let next = how.next(&self.address, self.first_version);
        Update::write_off(self.floor, self.entry_version, &next).body(self.address.id(), None)
    }

    /// A node's own floor, as it travels to [`Self::rebuilt`], and whether it awaits a restore.
    /// It is empty if the name needs no entry.
    pub fn encode_record(floor: &Floor) -> (Bytes, bool) {
        let Descriptor { lost_with, is_abandoned, .. } = Descriptor::of(floor);
        let is_written_off =
            is_directory_tombstone(&floor.configuration) && lost_with.is_some() && !is_abandoned;
        let entry = (!is_spent(floor)).then(|| Entry::of_record(floor.clone()).encode());
        (entry.unwrap_or_default(), is_written_off)
    }

    /// The key and the value for a directory that is being rebuilt, if `record` is of that partition.
    pub fn rebuilt(address: &Address, record: &[u8]) -> Option<(Bytes, Bytes)> {
        let entry = Entry::decode(record)?;
        (Descriptor::of(entry.floor()).address() == *address)
            .then(|| (Entry::key(address.id()), entry.encode()))
    }
}

fn has_forgotten(ended: &Descriptor, operation: &Operation, id: RequestId, now_ms: u64) -> bool {
    match operation {
        // A settlement would take that for the end of a hold or a decision that is yet to come back.
        Operation::Write { body, .. } if ended.expects_trades() && body.settles_trade() => false,
        // What only a restore's time refuses is let in again if the clocks are set back, so that is no fence.
        Operation::Write { body, .. } if body.is_inquiry() => ended.retention.has_forgotten(id),
        _ => ended.has_forgotten(id, now_ms),
    }
}

/// Whether it restores a name that was written off to nothing, and ends it at once. Only a feed can see that.
fn tells_of_loss(ended: &Descriptor, operation: &Operation) -> bool {
    let Operation::Write { body, .. } = operation else { return false };
    let is_end = |it: Restore| {
        (it.number == 0 && it.is_last && it.items.is_empty() && it.unsettled.is_empty())
            && it.source.expires_at_ms.is_some_and(|at_ms| at_ms <= 1)
    };
    ended.lost_with.is_some() && body.restore().is_some_and(is_end)
}

/// What a name that has a directory tombstone or no entry answers, or `None` if the operation creates
/// a partition. `may_be_issued` is false once the registry has refused the request ID in the name.
/// Its next generation will begin at the version `least` or above.
pub(super) fn answer(
    request @ Request { address, origin, operation, .. }: &Request,
    tombstone: Option<&Floor>,
    may_be_issued: bool,
    least: Version,
    now_ms: u64,
) -> Option<Result<Answer, Failure>> {
    let descriptor = tombstone.map(Descriptor::of);
    let version = descriptor.as_ref().map_or(least, |descriptor| descriptor.version.max(least));
    let issued = IssuedName::parse(address.name());
    let needs_fence = matches!(operation, Operation::Write { body, .. } if body.is_inquiry());
    let finding = match operation {
        Operation::Write { body, .. } if body.is_seal() => {
            return Some(Ok(Answer::Written(Written::nothing(version))));
        }
        _ if issued.is_some_and(|name| name.ends_ms() <= now_ms)
            && !descriptor.as_ref().is_some_and(|it| tells_of_loss(it, operation)) =>
        {
            return Some(Err(ended(operation)));
        }
        Operation::Write { id, .. }
        | Operation::Read(Read::Outcome(id) | Read::OutcomeFor(id, _))
            if descriptor.as_ref().is_some_and(|it| has_forgotten(it, operation, *id, now_ms)) =>
        {
            return Some(Err(Failure::Rejected(Rejection::RequestIdExpired)));
        }
        _ if drops::is_step(request) => return Some(Err(Failure::NoSuchPartition)),
        Operation::Write { body, .. } if let Some(part) = body.restore() => {
            let ended = descriptor.unwrap_or_else(|| Descriptor::new(address));
            return obstacle(&part, &ended, least, now_ms).map(|it| Err(not_restored(it)));
        }
        _ if let Some(zone) =
            descriptor.filter(|it| !it.is_abandoned).and_then(|it| it.lost_with) =>
        {
            let why = format!("it was lost with zone {zone}, and has yet to be restored");
            return Some(Err(Failure::Unavailable(why)));
        }
        _ if let Some(name) = issued => {
            let is_birth = name.is_asked_for_by(operation) && may_be_issued && tombstone.is_none();
            return (!is_birth).then_some(Err(ended(operation)));
        }
        // One whose condition fails must still leave its result, or a late attempt could yet apply.
        Operation::Write { body, .. } if body.only_reads() => {
            let outcome = State::try_on_empty(body.clone(), version);
            return Some(outcome.map(Answer::Written).map_err(Failure::Rejected));
        }
        Operation::Write { .. } if *origin == NodeId::NOBODY && !needs_fence => {
            return Some(Err(Failure::NoSuchPartition));
        }
        Operation::Write { .. } | Operation::Create { .. } => return None,
        Operation::Changes { after, .. } if ![version, Operation::FROM_NOW].contains(after) => {
            return Some(Err(Failure::Rejected(Rejection::ChangesGone { oldest: version })));
        }
        Operation::Changes { after, .. } => {
            let through = if *after == Operation::FROM_NOW { version } else { *after };
            return Some(Ok(Answer::Changes(Changes { changes: Vec::new(), through })));
        }
        Operation::Locate
        | Operation::Move { .. }
        | Operation::Pin { .. }
        | Operation::Export { .. }
        | Operation::ExportChanges { .. }
        | Operation::Inspect
        | Operation::Inquire
        | Operation::StopRetrying
        | Operation::ReleaseFork
        | Operation::InspectLog
        | Operation::ExportPieces { .. }
        | Operation::Adopt(_)
        | Operation::Trade(_)
        | Operation::LearnEnd(_)
        | Operation::Feed(_)
        | Operation::Recent(_)
        | Operation::Unsettled { .. }
        | Operation::Records { .. } => return Some(Err(Failure::NoSuchPartition)),
        Operation::Read(read) => nothing(read),
    };
    Some(Ok(Answer::Found(Found { version, finding })))
}

/// What a read finds where there are no keys.
fn nothing(read: &Read) -> Finding {
    match read {
        Read::Get { .. } => Finding::Item(None),
        Read::Scan { .. } | Read::ReverseScan { .. } | Read::GetBoth { .. } => {
            Finding::Items { items: Vec::new(), next: None }
        }
        Read::Count { .. } => Finding::Count(0),
        Read::Outcome(_) | Read::OutcomeFor(..) => Finding::Outcome(None),
    }
}

/// What an issued name says once nothing is left of it. To a watcher, `Finished` means that it has had
/// every change, and nobody knows that any more.
fn ended(operation: &Operation) -> Failure {
    match operation {
        Operation::Changes { after, .. } if *after != Operation::FROM_NOW => {
            Failure::Rejected(Rejection::ChangesGone { oldest: Version(after.0 + 1) })
        }
        _ => Failure::Finished,
    }
}

fn not_restored(obstacle: Obstacle) -> Failure {
    Failure::Rejected(Rejection::NotRestored(obstacle))
}

/// What keeps a restore from a name that has no partition, and of which `ended` is all that is left.
fn obstacle(part: &Restore, ended: &Descriptor, least: Version, now_ms: u64) -> Option<Obstacle> {
    let (marks, is_lost) = (&ended.restore_marks, ended.lost_with.is_some() && !ended.is_abandoned);
    let occupied = match part.replaces {
        Replaces::Unfinished => !marks.is_empty(),
        Replaces::Empty => part.has_passed_over(marks),
        Replaces::Anything => false,
    };
    let trades = TradeRecord::of_sum(ended.trade_sum_after(least), now_ms);
    let objection = part.objection(trades, ended.issued_name().is_some());
    match part.number {
        _ if marks.contains(&part.mark) => Some(Obstacle::Done),
        0 | Restore::PROBE if objection.is_some() && !occupied && !is_lost => objection,
        // Only a first part creates a generation. A later one may only be asking whether its restore is done.
        1.. => Some(Obstacle::Overtaken),
        0 => occupied.then_some(Obstacle::Occupied),
    }
}

#[cfg(test)]
mod tests {
    use edgeward_store::{RequestId, TradeStep};

    use super::*;

    #[test]
    fn an_inquiry_that_only_a_restore_refuses_creates_the_partition_for_its_fence() {
        let address = Address::new("local".into(), "ada".into());
        let restore_time = edgeward_schema::decode(&edgeward_schema::encode(&9000_u64)).unwrap();
        let next = Descriptor { restore_time, ..Descriptor::new(&address) };
        let tombstone = Entry::tombstone(Ballot::origin(0), &next).into_floor();
        let ask = |step| {
            let (id, body) = (RequestId::new(1000, 1), Body::of_trade(None, step));
            let (address, operation) = (address.clone(), Operation::Write { id, body });
            let request =
                Request { address, origin: NodeId(0), player: None, timeout_ms: 1, operation };
            answer(&request, Some(&tombstone), false, Version(0), 10_000)
        };
        assert_eq!(
            ask(TradeStep::Release),
            Some(Err(Failure::Rejected(Rejection::RequestIdExpired)))
        );
        assert_eq!(ask(TradeStep::Inquire), None);
    }
}
