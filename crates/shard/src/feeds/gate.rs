//! Who may begin to lead, now that some keyspace has a new feed.
//!
//! A leader proposes by its own catalog. A group begins once every quorum has a member that knows of it, and none of
//! those follows, or has promised, a silent node. **The rule: from then on no node that lacks the feed is given a lead.**
//!
//! | a lead comes by | it is refused by |
//! |---|---|
//! | an election, as after a restart, a restore or the creation of a chosen name | a voter, which gives no promise |
//! | a handoff | the transferee, which waits for the catalog of the leader before it |
//! | the birth of an issued name | the registry, which serves no such node, the asker, which takes no answer from a newer catalog, and the creator, which has an election instead |
//! | any of them, before the node froze | a follower, which takes no introduction |
//!
//! A message that is refused is dropped, and comes again. A request is handed back, since nothing repeats one that was dropped.

use edgeward_cluster::{View, may_lack_catalog};
use edgeward_paxos::{Floor, Message};
use edgeward_schema::creation::is_birth;
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Header, Outcome, Request};

/// Whether the message could give a lead to a node that has yet to hear of a feed.
#[inline]
pub(crate) fn would_lead_unaware(header: &Header, message: &Message, view: View) -> bool {
    match message {
        Message::Prepare { .. } | Message::CohortPrepare { .. } => is_unaware(header, view),
        Message::Accept(accept) => accept.introduction.is_some() && is_unaware(header, view),
        Message::Handoff(_) => header.catalog_version > view.catalog().version,
        _ => false,
    }
}

/// The same for a forwarded request. A relay so learns of the feed first, and [its reply](would_learn_unaware) shows that.
#[inline]
pub(crate) fn would_issue_unaware(header: &Header, request: &Request, view: View) -> bool {
    is_unaware(header, view) && is_registry(request.address.name())
}

/// The same for a registry's answer. This node would pass the first floor on to its creator with no sign of a newer catalog.
#[inline]
pub(crate) fn would_learn_unaware(
    header: &Header,
    (request, outcome): (&Request, &Outcome),
    view: View,
) -> bool {
    header.catalog_version > view.catalog().version
        && is_registry(request.address.name())
        && matches!(outcome, Outcome::Done(it) if it.result.is_ok())
}

/// Whether this node may lead the ballot of a first floor, with no election.
pub(crate) fn may_lead_first(floor: &Floor, view: View) -> bool {
    floor.ballot.candidate == view.me() && is_birth(floor) && !may_lack_catalog(view)
}

#[inline]
fn is_unaware(sender: &Header, view: View) -> bool {
    sender.catalog_version < view.catalog().version
        && view.catalog().has_any_feed_since(sender.catalog_version)
}
