//! Nodes that make a turn's calls to their partitions in waves.

use edgeward_node::Operation;
use edgeward_paxos::{Mistake, Slot};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Waves, run};
use edgeward_store::{Level, Read};
use edgeward_topology::{NodeId, Tolerance};

use crate::links::count_arrivals;

const EVERY_TURN: Waves = Waves { least_calls: 1, order: 0 };
const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);

/// `A` leads all the partitions, and nothing follows its requests.
fn led_by_a(partitions: usize, change: impl Fn(&mut Plan)) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &vec![Tolerance::LOCAL; partitions]);
    (plan.waves, plan.settings.placement.follow) = (Some(EVERY_TURN), false);
    change(&mut plan);
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..partitions {
        cluster.put(partition)?;
        cluster.move_to(partition, A)?;
    }
    cluster.settle()?;
    cluster.wait(2000)?;
    Ok(cluster)
}

/// `A` takes two puts and a read for each partition in one turn, and its followers then get large batches.
fn start_burst(cluster: &mut Cluster, partitions: usize) {
    cluster.inflict_for(Harm::Pause.on(A), 10);
    for partition in 0..partitions {
        cluster.start_putting(A, partition);
        cluster.start_asking(A, partition, Operation::Read(Read::Get { key: "k00".into() }));
        cluster.start_putting(A, partition);
    }
}

/// Clients count as idle until their calls have started.
fn burst(cluster: &mut Cluster, partitions: usize) -> Result<(), Violation> {
    start_burst(cluster, partitions);
    cluster.wait_until(|it| !it.are_clients_idle())?;
    cluster.wait_until(Cluster::are_clients_idle)
}

fn last_slot(cluster: &Cluster, node: NodeId, partition: usize) -> Option<Slot> {
    cluster.replica(node, partition).map(|it| it.acceptor().log().last())
}

/// A seed has five partitions at most, so its stripes have one each. The small limit has rows saved inside waves.
#[test]
fn waves_of_more_than_a_batch_survive_power_cuts() -> Result<(), Violation> {
    for (partitions, unsealed_bytes) in [(300, 1 << 20), (40, 100)] {
        let limit = |it: &mut Plan| it.settings.limits.unsealed_bytes = unsealed_bytes;
        for is_cut_in_wave in [false, true] {
            let mut cluster = led_by_a(partitions, limit)?;
            for node in [B, C, A] {
                if is_cut_in_wave {
                    (0..3).try_for_each(|_| burst(&mut cluster, partitions))?;
                    cluster.wait(50)?;
                }
                let before = last_slot(&cluster, node, 0);
                (0..3).for_each(|_| start_burst(&mut cluster, partitions));
                if is_cut_in_wave {
                    // Its wave has just made the record, which has had no time to reach the disk.
                    cluster.wait_until(|it| last_slot(it, node, 0) > before)?;
                    assert!(!cluster.are_clients_idle());
                }
                cluster.inflict_for(Harm::PowerCut.on(node), 10);
                cluster.await_catching_up()?;
            }
            cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn the_order_in_which_stripes_run_changes_nothing() {
    for seed in [4, 9, 14, 19] {
        let [first, second] = [1, 2].map(|order| {
            let mut plan = Plan::draw(seed);
            plan.waves = Some(Waves { order, ..EVERY_TURN });
            run(plan, None)
        });
        assert_eq!(first.violation, None, "seed {seed}");
        assert_eq!(first, second, "seed {seed}");
    }
}

#[test]
fn a_vote_that_leaves_before_its_waves_sync_is_caught() {
    let is_caught = |seed| {
        let mut plan = Plan::draw(seed);
        plan.mistake = Some(Mistake::VotingBeforeWaveSync);
        plan.waves.is_some() && matches!(run(plan, None).violation, Some(Violation::NotDurable(_)))
    };
    assert!((0..100).any(is_caught));
}

/// The leader takes the vote and the first frame of its voter's next run in one turn.
#[test]
fn a_vote_whose_voter_restarts_before_the_wave_does_not_complete_a_quorum() -> Result<(), Violation>
{
    let commits = |mistake| {
        let mut cluster = led_by_a(1, |it| it.mistake = mistake)?;
        let log = |it: &Cluster, node| {
            it.replica(node, 0).map(|it| it.acceptor().log()).map(|it| (it.last(), it.commit()))
        };
        let (last, commit) = log(&cluster, A).expect("it leads");
        cluster.inflict(Harm::Pause.on(C));
        cluster.back_up(B);
        cluster.start_putting(A, 0);
        cluster.wait_until(|it| log(it, A).is_some_and(|it| it.0 > last))?;
        cluster.inflict_for(Harm::Pause.on(A), 400);
        cluster.wait(20)?;
        assert_eq!(log(&cluster, B).map(|it| it.0), Some(last.next()), "it has voted");
        cluster.put_back();
        cluster.wait(370)?;
        cluster.inflict(Harm::Pause.on(B));
        cluster.wait(50)?;
        let has_committed = log(&cluster, A).is_some_and(|it| it.1 > commit);
        cluster.heal();
        cluster.finish().map(|()| has_committed)
    };
    assert!(!commits(None)?);
    assert_ne!(commits(Some(Mistake::CountingQueuedVotes)), Ok(false));
    Ok(())
}

#[test]
fn a_waves_confirmations_are_packed_only_from_level_4() -> Result<(), Violation> {
    for (level, is_packed) in [(Level::THIRD, false), (Level::FOURTH, true)] {
        let mut cluster = led_by_a(20, |it| it.settings.limits.level = level)?;
        let packs = count_arrivals(&mut cluster, "Rounds(");
        burst(&mut cluster, 20)?;
        cluster.wait(200)?;
        assert!(cluster.are_clients_idle());
        assert_eq!(packs.get() > 0, is_packed, "at {level:?}");
        cluster.finish()?;
    }
    Ok(())
}

/// The leader takes the pack and the first frame of its sender's next run in one turn.
#[test]
fn a_packed_answer_whose_sender_restarts_before_the_wave_confirms_no_read() -> Result<(), Violation>
{
    let answers = |mistake| {
        let mut cluster = led_by_a(1, |it| it.mistake = mistake)?;
        let packs = count_arrivals(&mut cluster, "Rounds(");
        cluster.inflict(Harm::Pause.on(C));
        cluster.back_up(B);
        cluster.start_asking(A, 0, Operation::Read(Read::Get { key: "k00".into() }));
        cluster.wait_until(|_| packs.get() > 0)?;
        cluster.inflict_for(Harm::Pause.on(A), 400);
        cluster.wait(20)?;
        cluster.put_back();
        cluster.wait(370)?;
        cluster.inflict(Harm::Pause.on(B));
        cluster.wait(50)?;
        let has_answered = cluster.are_clients_idle();
        cluster.heal();
        cluster.finish().map(|()| has_answered)
    };
    assert!(!answers(None)?);
    assert_ne!(answers(Some(Mistake::CountingQueuedVotes)), Ok(false));
    Ok(())
}
