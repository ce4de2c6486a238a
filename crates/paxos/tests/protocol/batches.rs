//! A follower that is sent batches writes and answers exactly what one does that is sent their Accepts alone.

use std::collections::BTreeMap;
use std::iter::from_fn;

use edgeward_paxos::{
    Accept, Ballot, Batch, BatchId, Blob, Configuration, Floor, Member, Message, Mistake, Outbox,
    Outgoing, PartitionId, Record, Replica, Slot, Span, Value, Voting,
};
use edgeward_topology::NodeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const PARTITIONS: u64 = 4;
const LEADER: Member = Member::founding(NodeId(1));

/// What the owner does with an entry.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Given,
    Dropped,
    Emptied,
    Withheld,
    Damaged,
}

type Answers = BTreeMap<PartitionId, Vec<Message>>;

struct Follower {
    replicas: Vec<Replica>,
    outbox: Outbox,
}

impl Follower {
    fn new() -> Self {
        let members = (1..=3).map(|it| Member::founding(NodeId(it))).collect();
        let (ballot, configuration) = (Ballot::origin(0), Configuration::new(vec![members]));
        let (leftovers, descriptor, ancestry) = ([].into(), Blob::default(), Default::default());
        let floor = Floor { ballot, configuration, leftovers, descriptor, ancestry };
        let mut outbox = Outbox::new(Member::founding(NodeId(2)));
        let replica = |it| Replica::new(PartitionId(it, 0), floor.clone(), &mut outbox);
        let mut follower = Self { replicas: (0..PARTITIONS).map(replica).collect(), outbox };
        follower.sync();
        follower
    }

    fn take(&mut self, id: PartitionId, mut accept: Accept, fate: Fate) {
        let replica = &mut self.replicas[id.0 as usize];
        replica.set_has_state(fate != Fate::Damaged);
        match fate {
            Fate::Dropped => return,
            Fate::Emptied => accept.values.clear(),
            Fate::Withheld => self.outbox.neighbours_mut().withhold(id),
            Fate::Given | Fate::Damaged => {}
        }
        replica.handle(LEADER, Message::Accept(accept), &mut self.outbox);
        self.outbox.neighbours_mut().release(id);
    }

    /// Takes each partition's entries with a fork of its own, as a wave's stripes do. Returns the records.
    fn take_apart(&mut self, batch: &Batch, fates: &[Fate]) -> Vec<(PartitionId, Record)> {
        let mut voting = Voting::new(LEADER, batch, &self.outbox);
        let (mut are_taken, mut records) = (vec![false; fates.len()], Vec::new());
        let mut forks = Vec::from_iter((0..PARTITIONS).map(|_| self.outbox.fork()));
        for (at, (id, accept)) in batch.unread_entries().enumerate() {
            let (fork, span) = (&mut forks[id.0 as usize], Span::of(id, &accept.read()));
            let is_in_step = fork.held() == 0;
            std::mem::swap(&mut self.outbox, fork);
            self.take(id, accept.read(), fates[at]);
            std::mem::swap(&mut self.outbox, fork);
            are_taken[at] = is_in_step && fork.take_back_vote(LEADER, &span);
            records.extend(from_fn(|| fork.poll_record()));
            from_fn(|| fork.poll_notice()).for_each(drop);
        }
        forks.into_iter().for_each(|fork| self.outbox.absorb(fork));
        are_taken.into_iter().for_each(|it| _ = voting.note_taken(it, &self.outbox));
        voting.finish(&mut self.outbox);
        records
    }

    fn sync(&mut self) -> Vec<(PartitionId, Record)> {
        let records = Vec::from_iter(from_fn(|| self.outbox.poll_record()));
        self.outbox.handle_synced(self.outbox.polled());
        records
    }

    /// Also counts the answers that a batch's vote stands for.
    fn answers(&mut self, spans: &[Span]) -> (Answers, usize) {
        let (mut answers, mut covered) = (Answers::new(), 0);
        while let Some(outgoing) = self.outbox.poll_outgoing() {
            match outgoing {
                Outgoing::Alone(it) => answers.entry(it.partition).or_default().push(it.message),
                Outgoing::Vote(LEADER, vote) => {
                    for (_, span) in spans.iter().enumerate().filter(|(at, _)| vote.covers(*at)) {
                        answers.entry(span.partition()).or_default().push(span.vote());
                        covered += 1;
                    }
                }
                other => panic!("{other:?} is no answer"),
            }
        }
        (answers, covered)
    }

    /// Mostly the next slots in the promised ballot, but also repeats, holes, and other ballots.
    fn draw(&self, rng: &mut SmallRng) -> (PartitionId, Accept) {
        let replica = &self.replicas[rng.random_range(0..self.replicas.len())];
        let mut near = |usual: u64| match rng.random_bool(0.85) {
            true => usual.max(1),
            false => (usual + rng.random_range(0..=2)).saturating_sub(1).max(1),
        };
        let round = near(replica.acceptor().promised().round.into()) as u32;
        let first = Slot(near(replica.acceptor().log().matched().next().0));
        let [commit, held_by_all] = [(); 2].map(|()| Slot(rng.random_range(0..first.0)));
        let value = |at| Value::from(format!("{round} {}", first.0 + at));
        let values = (0..rng.random_range(1..=3)).map(value).collect();
        let ballot = Ballot { round, candidate: LEADER, ..Ballot::origin(0) };
        (replica.id(), Accept { ballot, first, values, commit, held_by_all, introduction: None })
    }
}

/// As a peer would send it, less the last `cut` bytes of its Accepts.
fn batch_of(entries: &[(PartitionId, Accept)], cut: usize) -> Batch {
    let encode = |(_, it): &(_, Accept)| {
        postcard::to_stdvec(&(it.ballot, it.first, &it.values, it.commit, it.held_by_all)).unwrap()
    };
    let partitions = Vec::from_iter(entries.iter().flat_map(|(id, _)| id.to_bytes()));
    let accepts = Vec::from_iter(entries.iter().flat_map(encode));
    let parts = (BatchId::default(), partitions, &accepts[..accepts.len() - cut]);
    postcard::from_bytes(&postcard::to_stdvec(&parts).unwrap()).unwrap()
}

/// Returns how many answers were in the votes and how many there were, unless the two followers' differ.
fn compare(seed: u64, has_forks: bool, mistake: Option<Mistake>) -> Option<[usize; 2]> {
    let (mut alone, mut batched, mut counts) = (Follower::new(), Follower::new(), [0; 2]);
    let rng = &mut SmallRng::seed_from_u64(seed);
    mistake.inspect(|it| batched.outbox.plant(*it));
    for _ in 0..20 {
        let (mut entries, mut fates) = (Vec::new(), Vec::new());
        for _ in 0..rng.random_range(1..8) {
            let rare = [Fate::Dropped, Fate::Emptied, Fate::Withheld, Fate::Damaged];
            let fate = rare.get(rng.random_range(0..30)).copied().unwrap_or(Fate::Given);
            let (id, accept) = alone.draw(rng);
            alone.take(id, accept.clone(), fate);
            entries.push((id, accept));
            fates.push(fate);
        }
        let batch = batch_of(&entries, 0);
        let spans = Vec::from_iter(entries.iter().map(|(id, accept)| Span::of(*id, accept)));
        let mut written = Vec::new();
        if has_forks {
            written = batched.take_apart(&batch, &fates);
        } else {
            let mut voting = Voting::new(LEADER, &batch, &batched.outbox);
            for (at, (id, accept)) in batch.entries().enumerate() {
                batched.take(id, accept, fates[at]);
                voting.note(&spans[at], &mut batched.outbox);
            }
            voting.finish(&mut batched.outbox);
        }
        let records = alone.sync();
        assert!(records.is_empty() || batched.outbox.poll_outgoing().is_none(), "an early vote");
        written.extend(batched.sync());
        assert_eq!((written, &batched.replicas), (records, &alone.replicas));
        assert!(mistake.is_some() || batched.outbox.neighbours() == alone.outbox.neighbours());
        let ((expected, _), (answers, covered)) = (alone.answers(&[]), batched.answers(&spans));
        counts = [counts[0] + covered, counts[1] + answers.values().flatten().count()];
        (answers == expected).then_some(())?;
    }
    Some(counts)
}

#[test]
fn a_vote_and_the_answers_beside_it_are_those_of_each_accept_in_their_order() {
    for has_forks in [false, true] {
        let counts = Vec::from_iter(
            (0..500).map(|seed| compare(seed, has_forks, None).ok_or(seed).unwrap()),
        );
        let [covered, all] = [0, 1].map(|at| counts.iter().map(|it| it[at]).sum::<usize>());
        assert!((all / 2..all * 9 / 10).contains(&covered), "{covered} of {all} were in votes");
    }
}

#[test]
fn a_vote_that_leaves_nothing_out_is_caught() {
    let is_caught =
        |seed, has_forks| compare(seed, has_forks, Some(Mistake::VotingForWholeBatch)).is_none();
    assert!((0..20).all(|seed| is_caught(seed, false) && is_caught(seed, true)));
}

#[test]
fn a_vote_does_not_stand_for_a_malformed_entry() {
    let (mut follower, rng) = (Follower::new(), &mut SmallRng::seed_from_u64(0));
    let accept = Accept { first: Slot(1), ..follower.draw(rng).1 };
    let batch = batch_of(&[0, 1].map(|it| (PartitionId(it, 0), accept.clone())), 1);
    let mut voting = Voting::new(LEADER, &batch, &follower.outbox);
    for (id, accept) in batch.entries() {
        follower.take(id, accept.clone(), Fate::Given);
        voting.note(&Span::of(id, &accept), &mut follower.outbox);
    }
    voting.finish(&mut follower.outbox);
    follower.sync();
    let Some(Outgoing::Vote(_, vote)) = follower.outbox.poll_outgoing() else { panic!("no vote") };
    assert_eq!((vote.covers(0), vote.covers(1), vote.count()), (true, false, 1));
}

#[test]
fn a_vote_stands_for_no_entry_that_was_taken_out_and_for_the_right_ones_of_the_rest() {
    for wanted in 0..1 << PARTITIONS {
        let (mut follower, rng) = (Follower::new(), &mut SmallRng::seed_from_u64(0));
        let accept = Accept { first: Slot(1), ..follower.draw(rng).1 };
        let entries =
            Vec::from_iter((0..PARTITIONS).map(|it| (PartitionId(it, 0), accept.clone())));
        let (mut batch, is_wanted) = (batch_of(&entries, 0), |it: u64| wanted & 1 << it != 0);
        let expected = Vec::from_iter(entries.iter().filter(|(id, _)| is_wanted(id.0)).cloned());
        assert_eq!(batch.take_out(|id| is_wanted(id.0)), expected);
        let mut voting = Voting::new(LEADER, &batch, &follower.outbox);
        for (id, accept) in batch.entries() {
            let fate = if id.0 == 2 { Fate::Dropped } else { Fate::Given };
            follower.take(id, accept.clone(), fate);
            voting.note(&Span::of(id, &accept), &mut follower.outbox);
        }
        voting.finish(&mut follower.outbox);
        follower.sync();
        let Some(Outgoing::Vote(_, vote)) = follower.outbox.poll_outgoing() else {
            panic!("no vote")
        };
        for at in 0..PARTITIONS {
            assert_eq!(vote.covers(at as usize), !is_wanted(at) && at != 2, "{at} of {wanted:b}");
        }
    }
}
