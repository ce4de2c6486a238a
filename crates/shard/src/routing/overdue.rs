//! What a request was waiting for when its time was up.

use edgeward_cluster::{View, unavailable, unavailable_since_start, unavailable_to_move};
use edgeward_schema::{Failure, Level, Operation};

use super::hints::Hints;
use crate::partitions::Partitions;
use crate::requests::PendingRequest;

pub(super) fn why(
    pending: &PendingRequest,
    hints: &mut Hints,
    partitions: &Partitions,
    view: View,
) -> Failure {
    let is_understood = pending.forwarder().is_none() || view.catalog().level >= Level::FOURTH;
    if pending.is_contended() && is_understood {
        return Failure::Contended;
    }
    let (id, me, neighbours) = (pending.partition(), view.me(), partitions.neighbours());
    let own = partitions.table().get(id).map(|it| it.replica());
    let unfinished = || {
        Failure::Unavailable(format!(
            "{} had not finished it in time. If that lasts, see `edgeward status`",
            me.node
        ))
    };
    if matches!(pending.operation(), Operation::Trade(_)) {
        return unfinished();
    }
    if let Some(leader) = own.and_then(|it| it.leader()) {
        let of = leader.configuration();
        return match pending.operation() {
            _ if !of.is_replication_quorum(view.voters(of)) => unavailable([of].into_iter(), view),
            Operation::Move { .. } | Operation::Pin { .. } if is_for_other_zone(pending, view) => {
                unavailable_to_move(of, view).unwrap_or_else(unfinished)
            }
            _ => unfinished(),
        };
    }
    let intents = own.map(|it| it.acceptor().intents());
    let intents = intents.filter(|it| it.live().any(|it| it.members().contains(&me)));
    let wait = intents.filter(|it| !neighbours.may_vote(it));
    let wait = wait.and_then(|it| unavailable_since_start(neighbours.missing(it, false), view));
    match (wait, pending.forwarded_to(), intents, hints.get(id)) {
        (Some(wait), ..) => wait,
        (_, Some(to), ..) => {
            Failure::Unavailable(format!("{to} was asked, and had not answered in time"))
        }
        (_, _, Some(intents), _) => unavailable(intents.live(), view),
        (.., Some(hint)) => unavailable([&hint.configuration].into_iter(), view),
        _ => Failure::Unavailable(
            "no leader was found in time. If that lasts, see `edgeward status`".into(),
        ),
    }
}

fn is_for_other_zone(pending: &PendingRequest, view: View) -> bool {
    let site = super::recheck::site(pending.operation());
    site.and_then(|it| view.topology().site_named(it)).is_some_and(|it| it.zone != view.zone())
}
