//! Turns the node's responses into the API's.

use std::sync::Arc;

use edgeward_api::reply::Response as Reply;
use edgeward_api::{self as api, Error, Fate, Reason};
use edgeward_node::{self as node, Answer, Failure, Operation, Response};
use edgeward_store::{self as store, ActionResult, Edit, Finding, Found, Rejection, RequestId};
use edgeward_topology::{NodeId, Topology};

/// As much of a request as its failure's wording depends on.
#[derive(Clone, Copy)]
pub(super) enum Asked {
    Question,
    Write(RequestId),
    Placement,
}

impl Asked {
    pub(super) fn of(operation: &Operation) -> Self {
        match operation {
            Operation::Write { id, .. } => Self::Write(*id),
            Operation::Trade(trade) => Self::Write(trade.id),
            Operation::Read(_)
            | Operation::Recent(_)
            | Operation::Changes { .. }
            | Operation::Locate => Self::Question,
            _ => Self::Placement,
        }
    }
}

pub(super) fn reply(asked: Asked, response: Response, topology: &Topology) -> Reply {
    let leader = response.leader.map(number);
    match response.result {
        Ok(Answer::Written(it)) => Reply::Write(written(it, leader)),
        Ok(Answer::Found(it)) => found(it, leader, None),
        Ok(Answer::Recent(it, age_ms)) => found(Arc::unwrap_or_clone(it), leader, Some(age_ms)),
        Ok(Answer::Changes(it)) => {
            let changes = it.changes.into_iter().map(change).collect();
            Reply::Watch(api::WatchResponse { through: it.through.0, leader, changes })
        }
        Ok(Answer::Located(it)) => Reply::Location(Box::new(location(*it, topology))),
        Ok(
            Answer::Exported(_)
            | Answer::ExportedChanges(_)
            | Answer::Inspected(_)
            | Answer::Fed(_)
            | Answer::Records(..),
        ) => {
            unreachable!("no call asks for these")
        }
        Err(it) => Reply::Error(Error { leader, ..error(asked, &it) }),
    }
}

/// What a reply takes until it is encoded, besides its bytes. For small keys that is most of it.
pub(super) fn overhead(reply: &Reply) -> usize {
    let of_change = |it: &api::Change| size_of_val(it) + size_of_val(&it.edits[..]);
    match reply {
        Reply::Scan(it) => size_of_val(&it.items[..]),
        Reply::Watch(it) => it.changes.iter().map(of_change).sum(),
        _ => 0,
    }
}

/// Whether the response is that of a write which has read values.
pub(super) fn shows_values(response: &Response) -> bool {
    let shows = |it: &ActionResult| {
        matches!(it, ActionResult::Got(_) | ActionResult::Added { .. } | ActionResult::Max { .. })
    };
    matches!(&response.result, Ok(Answer::Written(written)) if written.results.iter().any(shows))
}

/// The keyspaces of which a lookup's response tells something, besides the one that it named.
pub(super) fn other_keyspaces(response: &Response) -> &[String] {
    let Ok(Answer::Found(Found { finding: Finding::Outcome(Some(outcome)), .. })) =
        &response.result
    else {
        return &[];
    };
    match outcome.as_ref().map(|it| it.results.last()) {
        Ok(Some(ActionResult::Keyspaces(names))) => names,
        Err(Rejection::Elsewhere(it)) => &it.1,
        _ => &[],
    }
}

/// What is said in place of an answer that the caller may no longer see. With a good token, a retry
/// of a write finds its result.
pub(super) fn withheld(asked: Asked, mut why: Error) -> Error {
    if !matches!(asked, Asked::Question) {
        why.set_fate(Fate::Unknown);
    }
    if let Asked::Write(id) = asked {
        why.request_id = api::RequestId(id.0).to_string();
    }
    why
}

/// A failure, as it bears on what was asked.
pub(super) fn error(asked: Asked, it: &Failure) -> Error {
    let mut error = failure(it);
    match asked {
        Asked::Write(id) if error.fate() == Fate::Unknown => {
            error.request_id = api::RequestId(id.0).to_string();
        }
        Asked::Question if *it == Failure::TimedOut => {
            error.message = "no answer came in time: try again".into();
            error.set_fate(Fate::Retry);
        }
        Asked::Placement if *it == Failure::TimedOut => {
            error.message = "no answer came in time, but it may still happen".into();
        }
        _ => {}
    }
    error
}

pub(super) fn failure(failure: &Failure) -> Error {
    let mut error = Error::new(reason(failure), failure);
    error.set_fate(match failure.fate() {
        node::Fate::Retry => Fate::Retry,
        node::Fate::Refused => Fate::Refused,
        node::Fate::Unknown => Fate::Unknown,
    });
    error
}

fn reason(failure: &Failure) -> Reason {
    match failure {
        Failure::Overloaded => Reason::Overloaded,
        Failure::NotServing => Reason::NotServing,
        Failure::Unavailable(_) | Failure::NoRoom => Reason::Unavailable,
        Failure::NotPlaced(_) => Reason::NotPlaced,
        Failure::TimedOut => Reason::TimedOut,
        Failure::RequestIdFromFuture => Reason::RequestIdFromFuture,
        Failure::NoSuchKeyspace(_) => Reason::NoSuchKeyspace,
        Failure::NoSuchPartition => Reason::NoSuchPartition,
        Failure::Finished => Reason::Finished,
        Failure::NoSuchSite(_) => Reason::NoSuchSite,
        Failure::CannotPlace(_) | Failure::ResultsAbroad(_) => Reason::CannotPlace,
        Failure::NoSuchVersion(..) | Failure::BadDecider => Reason::Malformed,
        Failure::Contended => Reason::Contended,
        Failure::Overtaken => Reason::Overtaken,
        Failure::Pinned(_) => Reason::Pinned,
        Failure::NoName(_) => Reason::PartitionFull,
        Failure::NoTradesYet | Failure::NoVersionsYet | Failure::NeedsLevelFour => {
            Reason::NoSuchRoute
        }
        Failure::Rejected(it) => rejection(it).reason(),
        Failure::InDoubt(it) => reason(it),
    }
}

pub(super) fn rejection(rejection: &Rejection) -> Error {
    let reason = match rejection {
        Rejection::EmptyKey => Reason::EmptyKey,
        Rejection::KeyTooLarge { .. } => Reason::KeyTooLarge,
        Rejection::ValueTooLarge { .. } => Reason::ValueTooLarge,
        Rejection::TooManySteps { .. } | Rejection::TooManyRangeDeletes { .. } => {
            Reason::TooManySteps
        }
        Rejection::TransactionTooLarge { .. } => Reason::TransactionTooLarge,
        Rejection::PartitionFull { .. } => Reason::PartitionFull,
        Rejection::ResultsFull { .. } => Reason::ResultsFull,
        Rejection::NotAnInteger { .. } => Reason::NotAnInteger,
        Rejection::Overflow { .. } => Reason::Overflow,
        Rejection::Malformed | Rejection::BadParts { .. } => Reason::Malformed,
        Rejection::RequestIdReused | Rejection::MadeByAnother => Reason::RequestIdReused,
        Rejection::RequestIdExpired => Reason::RequestIdExpired,
        Rejection::ChangesGone { .. } => Reason::ChangesGone,
        Rejection::Finished => Reason::Finished,
        Rejection::TransferInRange { .. } => Reason::UnsafeChange,
        Rejection::OtherDecider
        | Rejection::Closed
        | Rejection::Held
        | Rejection::Crowded
        | Rejection::Abandoned
        | Rejection::Sealed => Reason::Unavailable,
        Rejection::NotRestored(_) => Reason::Overtaken,
        Rejection::Elsewhere(it) => return self::rejection(&it.0),
    };
    Error::new(reason, rejection)
}

pub(super) fn number(node: NodeId) -> u32 {
    node.0.into()
}

/// The names of a node's site and zone, or empty ones if this node has not heard of it yet.
pub(super) fn place(node: NodeId, topology: &Topology) -> (String, String) {
    let names = |node: &edgeward_topology::Node| {
        (topology.site(node.site).name.clone(), topology.zone(node.zone).name.clone())
    };
    topology.node(node).map(names).unwrap_or_default()
}

pub(super) fn item(item: store::Item) -> api::Item {
    let store::Item { key, value, version, expires_at_ms } = item;
    api::Item { key, value, version: version.0, expires_at_ms }
}

fn written(written: store::Written, leader: Option<u32>) -> api::WriteResponse {
    use api::action_result::{DeletedRange, Got, Kind, Max};
    let result = |result| api::ActionResult {
        kind: match result {
            ActionResult::Put
            | ActionResult::Committed
            | ActionResult::Recorded(_)
            | ActionResult::Polled
            | ActionResult::Adding { .. }
            | ActionResult::Keyspaces(_) => None,
            ActionResult::Deleted { existed } => Some(Kind::Existed(existed)),
            ActionResult::Added { sum } => Some(Kind::Sum(sum)),
            ActionResult::Got(got) => Some(Kind::Got(Got { item: got.map(item) })),
            ActionResult::Max { value, raised } => Some(Kind::Max(Max { value, raised })),
            ActionResult::DeletedRange { count, more } => {
                Some(Kind::DeletedRange(DeletedRange { count, more }))
            }
        },
    };
    let store::Written { version, failed_condition, results } = written;
    let is_clients = |it: &ActionResult| !matches!(it, ActionResult::Keyspaces(_));
    let results = results.into_iter().filter(is_clients).map(result).collect();
    let applied = failed_condition.is_none();
    api::WriteResponse { version: version.0, leader, applied, failed_condition, results }
}

fn found(found: Found, leader: Option<u32>, age_ms: Option<u32>) -> Reply {
    use api::outcome_response::Outcome;
    let version = found.version.0;
    match found.finding {
        Finding::Item(it) => {
            Reply::Get(api::GetResponse { version, leader, item: it.map(item), age_ms })
        }
        Finding::Items { items, next } => {
            let items = items.into_iter().map(item).collect();
            Reply::Scan(api::ScanResponse { version, leader, items, next, age_ms })
        }
        Finding::Count(count) => {
            Reply::Count(api::CountResponse { version, leader, count, age_ms })
        }
        Finding::Outcome(outcome) => {
            let outcome = outcome.map(|outcome| match outcome {
                Ok(it) => Outcome::Written(written(it, leader)),
                Err(it) => Outcome::Rejected(rejection(&it)),
            });
            Reply::Outcome(api::OutcomeResponse { version, leader, outcome })
        }
    }
}

/// Takes the marks of trades out of some changes. A party has no name unless its keyspace has a `label` for the caller.
pub(super) fn take_trades(
    changes: &mut [store::Change],
    label: impl Fn(&str) -> Option<String>,
) -> Vec<api::export_changes_response::Trade> {
    use api::export_changes_response::{Party, Trade};
    let party = |it: store::Party| match label(&it.keyspace) {
        Some(keyspace) => Party { keyspace, partition: it.name },
        None => Party::default(),
    };
    let take = |change: &mut store::Change| {
        let mark = change.edits.extract_if(.., |it| matches!(it, Edit::Traded { .. })).next();
        let Some(Edit::Traded { attempt, others }) = mark else { return None };
        let (id, others) = (attempt.to_vec().into(), others.into_iter().map(party).collect());
        Some(Trade { version: change.version.0, id, others })
    };
    changes.iter_mut().filter_map(take).collect()
}

pub(super) fn take_expiries(changes: &mut [store::Change]) -> Vec<api::PartitionSummary> {
    let take = |change: &mut store::Change| {
        let mark = change.edits.pop_if(|it| matches!(it, Edit::ExpiryBefore { .. }));
        let Some(Edit::ExpiryBefore { expires_at_ms, provisional_ttl_ms }) = mark else {
            return None;
        };
        let (version, issue_times) = (change.version.0 - 1, Vec::new());
        Some(api::PartitionSummary {
            version,
            expires_at_ms,
            provisional_ttl_ms,
            issue_times,
            trades: None,
        })
    };
    changes.iter_mut().filter_map(take).collect()
}

pub(super) fn change(change: store::Change) -> api::Change {
    use api::edit::Kind;
    let mut edits = Vec::<api::Edit>::with_capacity(change.edits.len());
    for edit in change.edits {
        let of_kind = |kind: Kind| api::Edit { kind: kind.into(), ..Default::default() };
        edits.push(match edit {
            Edit::Put { key, value, expires_at_ms } => {
                api::Edit { key, value, expires_at_ms, ..of_kind(Kind::Put) }
            }
            Edit::Deleted { key, expired } => api::Edit { key, expired, ..of_kind(Kind::Deleted) },
            Edit::PartitionDeleted { expired } => {
                api::Edit { expired, ..of_kind(Kind::PartitionDeleted) }
            }
            Edit::Provisional { ttl_ms } => {
                edits.last_mut().into_iter().for_each(|put| put.provisional_ttl_ms = Some(ttl_ms));
                continue;
            }
            Edit::Traded { .. }
            | Edit::ExpiryBefore { .. }
            | Edit::SumBefore(_)
            | Edit::ErasedAt(_) => {
                unreachable!("a backup is told of these apart")
            }
        });
    }
    api::Change { version: change.version.0, edits }
}

pub(super) fn intent(intent: node::IntentView) -> api::Intent {
    let group =
        |nodes: Vec<_>| api::intent::Group { nodes: nodes.into_iter().map(number).collect() };
    api::Intent {
        ballot: Some(ballot(intent.ballot)),
        data_groups: intent.data_groups.into_iter().map(group).collect(),
        witness_groups: intent.witness_groups.into_iter().map(group).collect(),
    }
}

fn location(location: node::Location, topology: &Topology) -> api::Location {
    let (site, zone) = place(location.leader, topology);
    api::Location {
        version: location.version.0,
        leader: number(location.leader),
        site,
        zone,
        bytes: location.bytes,
        result_bytes: location.result_bytes,
        ballot: Some(ballot(location.ballot)),
        live_intents: location.live_intents.into_iter().map(intent).collect(),
        election_zones: location.election_zones,
        whole: location.whole,
        pinned: location.pinned,
        moves: location.moves.iter().map(move_record).collect(),
    }
}

pub(super) fn ballot(ballot: node::Ballot) -> api::Ballot {
    let node::Ballot { generation, round, candidate, hop, .. } = ballot;
    api::Ballot { generation, round, candidate: number(candidate.node), hop }
}

pub(super) fn move_record(record: &node::MoveRecord) -> api::MoveRecord {
    use api::move_record::Cause;
    let cause = match record.reason {
        node::Reason::Asked => Cause::Asked,
        node::Reason::Followed => Cause::Followed,
        node::Reason::Balanced => Cause::Balanced,
        node::Reason::Drained => Cause::Drained,
        node::Reason::Relieved => Cause::Relieved,
        node::Reason::Repaired => Cause::Repaired,
        node::Reason::Elected => Cause::Elected,
    };
    let (from, to) = (number(record.from), number(record.to));
    api::MoveRecord { unix_ms: record.unix_ms, from, to, cause: cause.into() }
}
