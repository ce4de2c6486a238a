//! A member's votes, between its peers' messages and its log.

use edgeward_paxos::{Intents, Message};
use edgeward_schema::feed::Feed;
use edgeward_schema::issued::IssuedName;
use edgeward_schema::{Catalog, Failure, Outcome, PeerMessage};
use edgeward_store::RequestId;

use crate::forwarding::from_peer;
use crate::script::{ME, RUN_ID, Script, address, ballot, floor, write};

fn prepare() -> PeerMessage {
    let (ballot, intents) = (ballot(1, 1), Box::new(Intents::new(floor([1, 2, ME]))));
    PeerMessage::Paxos(
        address().id(),
        Message::Prepare { ballot, intents, commit: Default::default() },
    )
}

#[test]
fn a_promise_leaves_only_once_it_is_synced() {
    let mut script = Script::new();
    script.hear(1, prepare());
    script.sync();
    assert!(matches!(script.sent()[..], [(1, PeerMessage::Paxos(_, Message::Promise(_)))]));
}

#[test]
fn an_unwell_node_does_not_vote() {
    let mut script = Script::new();
    script.cluster.set_room(edgeward_cluster::Room::Exhausted);
    script.check_health();
    script.hear(1, prepare());
    assert!(script.shard.replica(address().id()).is_none());
}

#[test]
fn a_peer_that_has_not_heard_of_its_fence_is_not_listened_to() {
    let mut script = Script::new();
    let mut catalog = Catalog::clone(script.cluster.view().catalog());
    catalog.fence("z0", "local", false);
    script.cluster.adopt_catalog(Catalog { version: 1, ..catalog });
    script.hear(1, prepare());
    assert!(script.shard.replica(address().id()).is_none());
}

/// Its peers' headers show the catalog before that.
fn with_a_feed() -> Script {
    let (mut script, mut feed) = (Script::new(), Feed { revision: 1, ..Feed::default() });
    feed.add_group("audit", 1);
    let old = Catalog::clone(script.cluster.view().catalog());
    script.cluster.adopt_catalog(Catalog {
        version: 1,
        feeds: [("local".into(), feed)].into(),
        ..old
    });
    script
}

#[test]
fn a_candidate_that_has_not_heard_of_a_feed_gets_no_promise() {
    let mut script = with_a_feed();
    script.hear(1, prepare());
    assert!(script.shard.replica(address().id()).is_none());
}

#[test]
fn a_registry_hands_back_the_request_of_a_node_that_has_not_heard_of_a_feed() {
    let mut script = with_a_feed();
    let PeerMessage::Forward(mut forward) = from_peer(write(), RUN_ID) else { unreachable!() };
    let name = IssuedName { prefix: b"match", zone: "z0", lifetime_ms: 1, id: RequestId(1) };
    forward.request.address = name.registry(&address());
    script.hear(1, PeerMessage::Forward(forward));
    assert!(matches!(script.replied(), Outcome::Done(it) if it.result == Err(Failure::NotServing)));
}
