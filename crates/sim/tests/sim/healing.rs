//! No one partition keeps an old disk from healing, so none costs the others when the next disk is lost.

use edgeward_node::{Failure, Operation};
use edgeward_paxos::Member;
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Plan, Step, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

use crate::links::count_arrivals;
use crate::starvation::{put_past_ration, starve};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const BYSTANDER: usize = 0;

fn led_by_a(mut plan: Plan) -> Result<Cluster, Violation> {
    plan.settings.placement.follow = false;
    let count = plan.partitions.len();
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..count {
        cluster.put(partition)?;
        cluster.move_to(partition, A)?;
    }
    cluster.settle()?;
    Ok(cluster)
}

/// Gives a partition that is slow to copy. Once `B` is put back, only `A` holds it.
fn with_an_early_copy_of_b() -> Result<(Cluster, usize), Violation> {
    let (mut plan, large) = (Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2]), 1);
    plan.partitions[large].is_large = true;
    (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (30_000, 0);
    let mut cluster = led_by_a(plan)?;
    cluster.inflict(Harm::Pause.on(C));
    cluster.isolate(C);
    cluster.back_up(B);
    cluster.fill(large, cluster.site_of(A))?;
    cluster.wait(2000)?;
    Ok((cluster, large))
}

#[test]
fn a_replica_that_carries_a_debt_does_not_back_off() -> Result<(), Violation> {
    let (mut cluster, large) = with_an_early_copy_of_b()?;
    cluster.put_back();
    cluster.heal();
    cluster.wait(4000)?;
    (0..5000).for_each(|_| cluster.lay(Ambush { step: Step::PreVote, blow: Blow::Delay(9000) }));
    let question = format!("{} Question", cluster.address(large).id());
    let questions = count_arrivals(&mut cluster, question.leak());
    cluster.inflict(Harm::Kill.on(A));
    cluster.wait(30_000)?;
    assert!(questions.get() > 20, "only {} were asked", questions.get());
    Ok(())
}

#[test]
fn starved_nodes_put_a_carried_debt_before_their_clients_until_it_is_paid() -> Result<(), Violation>
{
    let (mut cluster, large) = with_an_early_copy_of_b()?;
    let is_in_debt = |it: &Cluster| {
        it.replica(B, large).is_some_and(|it| it.acceptor().carried_debts().next().is_some())
    };
    cluster.put_back();
    cluster.heal();
    cluster.wait_until(is_in_debt)?;
    [C, B].repeat(6).into_iter().try_for_each(|node| starve(&mut cluster, node.into()))?;
    for asked in [B, C] {
        starve(&mut cluster, B.into())?;
        assert_eq!(
            put_past_ration(&mut cluster, asked, BYSTANDER)?,
            Err(Failure::Overloaded),
            "{asked}"
        );
    }
    cluster.wait(70_000)?;
    assert!(!is_in_debt(&cluster));
    (0..6).try_for_each(|_| starve(&mut cluster, B.into()))?;
    assert!(put_past_ration(&mut cluster, B, BYSTANDER)?.is_ok());
    Ok(())
}

/// `B` heals in debt to `A`, which is lost before it can pay. Then `C` goes back, and `A` is lost again.
#[test]
fn a_debt_that_a_mate_carries_for_good_keeps_no_disk_from_healing() -> Result<(), Violation> {
    let (mut cluster, large) = with_an_early_copy_of_b()?;
    for old in [B, C] {
        cluster.put_back();
        cluster.heal();
        cluster.wait(4000)?;
        cluster.wipe(A);
        cluster.inflict_for(Harm::PowerCut.on(old), 100);
        cluster.wait(10_000)?;
        cluster.back_up(C);
        assert!(cluster.try_put(B, BYSTANDER)?.is_ok());
        assert!(cluster.try_put(B, large)?.is_err());
        cluster.wait(2000)?;
    }
    assert_eq!((cluster.old_nodes().len(), cluster.old_disks_found()), (0, 2));
    Ok(())
}

/// `C` has missed the match's end, and `B` goes back to before it. Once `A` is lost, only `B` can doubt the name.
#[test]
fn a_disk_heals_while_a_registry_is_dark_and_still_doubts_its_names() -> Result<(), Violation> {
    let mut plan = Plan::calm([4, 3, 1], &[Tolerance::LOCAL]);
    plan.result_ttl_ms = 8000;
    let mut cluster = led_by_a(plan)?;
    let it = cluster.issue(Tolerance::LOCAL, NodeId(3), 10_000)?;
    let site = cluster.node(A).expect("it runs").catalog().topology.sites()[0].name.clone();
    cluster.ask(A, it, Operation::Move { site, id: None })?.expect("both zones are up");
    cluster.wait(2000)?;
    cluster.back_up(B);
    cluster.inflict(Harm::Kill.on(C));
    cluster.wait(60_000)?;
    assert!(cluster.replica(A, it).is_none());
    cluster.put_back();
    cluster.heal();
    cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(1))));
    cluster.wait(8000)?;
    cluster.wipe(A);
    cluster.inflict_for(Harm::PowerCut.on(cluster.zone(ZoneId(0))), 100);
    for _ in 0..200 {
        cluster.wait(100)?;
        assert_eq!(cluster.leader(it), None);
    }
    assert!(cluster.holders(it).contains(B) && cluster.holders(it).contains(C));
    assert!(cluster.try_put(B, BYSTANDER)?.is_ok());
    assert_eq!((cluster.old_nodes().len(), cluster.old_disks_found()), (0, 1));
    cluster.heal();
    cluster.finish()
}

fn has_first_disk(cluster: &Cluster, node: NodeId) -> bool {
    cluster.node(node).is_none_or(|it| it.status().member == Member::founding(node))
}

/// `C` gets another disk, in a zone of `size` nodes, and `B` then goes back to just before that.
fn go_back_past_a_loss(size: usize, is_voluntary: bool) -> Result<Cluster, Violation> {
    let tolerances = [Tolerance::LOCAL, Tolerance::REGIONAL];
    let mut cluster = led_by_a(Plan::calm([3, size, 1], &tolerances))?;
    if is_voluntary {
        cluster.condemn(C);
        cluster.wait(4000)?;
    }
    cluster.back_up(B);
    if !is_voluntary {
        cluster.wipe(C);
    }
    cluster.wait_until(|it| !has_first_disk(it, C))?;
    cluster.put(BYSTANDER)?;
    cluster.settle()?;
    cluster.wait(3000)?;
    cluster.put_back();
    Ok(cluster)
}

#[test]
fn a_disk_that_cannot_heal_is_replaced_before_the_next_is_lost() -> Result<(), Violation> {
    for (size, is_voluntary) in [(4, true), (4, false), (3, true), (3, false)] {
        let mut cluster = go_back_past_a_loss(size, is_voluntary)?;
        cluster.wait(3000)?;
        cluster.inflict_for(Harm::PowerCut.on(cluster.zone(ZoneId(0))), 100);
        cluster.wait(20_000)?;
        assert_eq!((cluster.old_nodes().len(), cluster.old_disks_found()), (0, 1));
        cluster.wipe(A);
        cluster.inflict_for(Harm::PowerCut.on(B), 100);
        cluster.wait(10_000)?;
        assert!(cluster.try_put(B, BYSTANDER)?.is_ok());
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_disk_that_cannot_heal_is_kept_while_it_is_needed_or_once_it_is_vouched_for()
-> Result<(), Violation> {
    let mut cluster = go_back_past_a_loss(3, false)?;
    cluster.wait(3000)?;
    cluster.inflict(Harm::Kill.on(C));
    cluster.wait(60_000)?;
    assert!(cluster.try_put(A, BYSTANDER)?.is_ok());
    assert_eq!(cluster.old_nodes(), B.into());
    cluster.vouch(B)?;
    cluster.heal();
    cluster.wait(20_000)?;
    assert!(has_first_disk(&cluster, B));
    cluster.finish()
}

/// Without `A`, too few could clear `B` after its next start.
#[test]
fn a_failing_disk_lets_an_old_one_go_first() -> Result<(), Violation> {
    let mut cluster = go_back_past_a_loss(3, false)?;
    cluster.condemn(A);
    cluster.wait_until(|it| !has_first_disk(it, A) || !has_first_disk(it, B))?;
    assert!(has_first_disk(&cluster, A));
    cluster.wait_until(|it| !has_first_disk(it, A))?;
    cluster.finish()
}
