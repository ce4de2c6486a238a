//! A wave that packs its answers to Confirms gives each member exactly the messages that one without packs does.

use std::collections::BTreeMap;

use edgeward_paxos::{
    Ballot, Blob, Configuration, Floor, Member, Message, Outbox, Outgoing, PartitionId, ReadRound,
    Replica, Slot,
};
use edgeward_topology::NodeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

type Sent = BTreeMap<Member, Vec<(PartitionId, Message)>>;

fn member(node: u16) -> Member {
    Member::founding(NodeId(node))
}

/// Gives a follower the messages that `seed` draws, in three stripes. Also returns how many packs it sent.
fn answers(seed: u64, has_forks: bool) -> (Sent, usize) {
    let configuration = Configuration::new(vec![(1..=3).map(member).collect()]);
    let ballot = |round| Ballot { round, candidate: member(1), ..Ballot::origin(0) };
    let (leftovers, descriptor, ancestry) = ([].into(), Blob::default(), Default::default());
    let floor = Floor { ballot: ballot(1), configuration, leftovers, descriptor, ancestry };
    let (mut outbox, rng) = (Outbox::new(member(2)), &mut SmallRng::seed_from_u64(seed));
    let replica = |it| Replica::new(PartitionId(it, 0), floor.clone(), &mut outbox);
    let mut replicas = Vec::from_iter((0..5).map(replica));
    while outbox.poll_record().is_some() {}
    let lone_share = [0.0, 0.2][seed as usize % 2];
    for _ in 0..3 {
        let mut fork = outbox.fork();
        for round in (0..rng.random_range(0..2000)).map(ReadRound) {
            let (from, ballot) =
                (member(rng.random_range(0..2) * 2 + 1), ballot(rng.random_range(0..9)));
            let message = match rng.random_bool(lone_share) {
                true => Message::Recheck { ballot, epoch: Default::default() },
                false => Message::Confirm { ballot, round, commit: Slot(0) },
            };
            let used = if has_forks { &mut fork } else { &mut outbox };
            replicas[rng.random_range(0..5)].handle(from, message, used);
        }
        outbox.absorb(fork);
    }
    outbox.handle_synced(outbox.polled());
    let (mut sent, mut packs) = (Sent::new(), 0);
    while let Some(outgoing) = outbox.poll_outgoing() {
        match outgoing {
            Outgoing::Alone(it) => sent.entry(it.to).or_default().push((it.partition, it.message)),
            Outgoing::Rounds(to, pack) => {
                assert!(pack.has_vote() && pack.entries().len() <= 1024);
                let messages = pack.entries().iter().map(|it| (it.partition(), it.message()));
                sent.entry(to).or_default().extend(messages);
                packs += 1;
            }
            other => panic!("{other:?} is no answer"),
        }
    }
    (sent, packs)
}

#[test]
fn packs_and_the_messages_between_them_are_the_lone_messages_in_their_order() {
    for seed in 0..40 {
        let [(alone, none), (packed, packs)] = [false, true].map(|it| answers(seed, it));
        assert!(packed == alone, "seed {seed}");
        assert!(none == 0 && packs > 0 && (seed % 2 == 1 || packs <= 8), "{packs} at seed {seed}");
    }
}
