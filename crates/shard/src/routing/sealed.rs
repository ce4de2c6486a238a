//! What a name without a partition answers once its edition has a [marker](edgeward_schema::marker).
//!
//! The node may not have heard of the edition that has taken its place, so it tells no client that the name is free.

use bytes::Bytes;
use edgeward_paxos::Floor;
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Answer, Descriptor, Failure, Operation, Request, marker};
use edgeward_store::{Finding, Found, Item, Obstacle, Read, Rejection, Version, Written};

use super::drops;

/// `None` stands for a write to the directory.
type Verdict = Option<Result<Answer, Failure>>;

/// It is no [`Rejection::Sealed`], since it says nothing of a write's earlier attempts.
pub(super) fn replaced() -> Failure {
    Failure::Unavailable("its keyspace is passing to a new edition".into())
}

/// What becomes of a request that would get the `usual` verdict if there were no marker.
pub(super) fn answer(request: &Request, tombstone: Option<&Floor>, usual: Verdict) -> Verdict {
    let was_lost = tombstone.is_some_and(|it| Descriptor::of(it).lost_with.is_some());
    let is_registry = is_registry(request.address.name());
    match &request.operation {
        Operation::Export { .. } | Operation::ExportChanges { .. } => usual,
        // One that was lost is never restored, so nobody can say what it had left.
        Operation::Feed(_) if was_lost => Some(Ok(Answer::Fed(Box::default()))),
        Operation::Feed(_) => Some(Err(Failure::NoSuchPartition)),
        Operation::Write { body, .. }
            if body.is_seal()
                || body.erases_sealed()
                || body.is_inquiry()
                || drops::is_step(request) =>
        {
            usual
        }
        Operation::Write { body, .. } if body.settles_trade() && usual.is_some() => usual,
        // A registry is rebuilt with its marker. Any other partition would come back unsealed.
        Operation::Write { body, .. } if body.is_restore() && was_lost => match is_registry {
            true => usual,
            false => Some(Err(Failure::Rejected(Rejection::NotRestored(Obstacle::Occupied)))),
        },
        // The directory's marker stands in for that of a registry which does not exist.
        Operation::Read(Read::GetBoth { other, .. }) if matches!(usual, Some(Ok(_))) => {
            let (key, version) = (other.clone(), Version(0));
            let items = vec![Item { key, value: Bytes::new(), version, expires_at_ms: None }];
            let finding = Finding::Items { items, next: None };
            Some(Ok(Answer::Found(Found { version, finding })))
        }
        // The registry's creation may have been taken back since the restore listed it.
        Operation::Write { body, .. }
            if is_registry
                && !was_lost
                && *body == marker::put_for_good(request.address.keyspace()) =>
        {
            let (version, results) = (Version(0), Vec::new());
            Some(Ok(Answer::Written(Written { version, failed_condition: None, results })))
        }
        Operation::Write { body, .. } if is_registry && body.only_reads() => usual,
        Operation::Read(_) if is_registry => usual,
        _ => Some(Err(replaced())),
    }
}
