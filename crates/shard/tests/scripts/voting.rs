//! A member's votes, between its peers' messages and its log.

use edgeward_paxos::{Intents, Message};
use edgeward_schema::feed::Feed;
use edgeward_schema::{Catalog, PeerMessage};

use crate::script::{ME, Script, address, ballot, floor};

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

#[test]
fn a_candidate_that_has_not_heard_of_a_feed_gets_no_promise() {
    let (mut script, mut feed) = (Script::new(), Feed { revision: 1, ..Feed::default() });
    feed.add_group("audit", 1);
    let old = Catalog::clone(script.cluster.view().catalog());
    script.cluster.adopt_catalog(Catalog {
        version: 1,
        feeds: [("local".into(), feed)].into(),
        ..old
    });
    script.hear(1, prepare());
    assert!(script.shard.replica(address().id()).is_none());
}
