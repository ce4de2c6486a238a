//! What a node that has just started asks of its neighbours, and where it votes meanwhile.

use edgeward_cluster::{first_floor, ms};
use edgeward_paxos::{Floor, Intents, Message, Slot};
use edgeward_schema::issued::{Forgotten, IssuedName};
use edgeward_schema::{Address, Descriptor, PeerMessage};
use edgeward_store::RequestId;

use crate::script::{ME, Script, ballot, floor};

/// Whether a candidate is promised its ballot on this floor.
fn promises(script: &mut Script, floor: &Floor, round: u32) -> bool {
    let (id, ballot) = (Descriptor::of(floor).address().id(), ballot(round, 1));
    let intents = Box::new(Intents::new(floor.clone()));
    script.hear(1, PeerMessage::Paxos(id, Message::Prepare { ballot, intents, commit: Slot(0) }));
    script.shard.replica(id).is_some_and(|it| it.acceptor().promised() == ballot)
}

#[test]
fn a_node_votes_in_a_group_once_all_its_other_members_have_reported() {
    let (mut script, floor) = (Script::unreported(), floor([1, 2, ME]));
    script.hear_report(1, Forgotten::default());
    script.run(ms(10_000));
    assert!(!promises(&mut script, &floor, 1), "silence is no answer");
    script.hear_report(2, Forgotten::default());
    assert!(promises(&mut script, &floor, 1), "the other four are not in the group");
}

/// The neighbour may have seen it finish, with a vote that this disk has forgotten.
#[test]
fn a_name_that_a_neighbour_has_forgotten_gets_no_vote_before_the_registry_is_asked() {
    let id = RequestId::new(1000, 7);
    let name = IssuedName { prefix: b"match", zone: "z0", lifetime_ms: 5000, id };
    let address = Address::new("local".into(), name.encode());
    let issued = first_floor(&address, floor([1, 2, ME]).configuration);
    for (has_record, is_forgotten) in [(true, false), (true, true), (false, true)] {
        let (mut script, mut forgotten) = (Script::unreported(), Forgotten::default());
        if has_record {
            assert!(!promises(&mut script, &issued, 1));
        }
        if is_forgotten {
            forgotten.insert(&name);
        }
        script.hear_report(1, Forgotten::default());
        script.hear_report(2, forgotten);
        assert_eq!(promises(&mut script, &issued, 2), !is_forgotten);
    }
}
