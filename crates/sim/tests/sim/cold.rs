//! Partitions that are not in memory wait for the disk, and their nodes do not.

use edgeward_node::{Answer, Failure, Operation, Totals};
use edgeward_paxos::Slot;
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::{Action, Read, Transaction, Version, Write};
use edgeward_topology::{NodeId, Tolerance};

/// Two partitions on nodes that cache nothing. One has large values, and so many pages.
fn uncached(change: impl FnOnce(&mut Plan)) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 2]);
    (plan.settings.cache_bytes, plan.settings.placement.follow) = (0, false);
    plan.partitions[1].is_large = true;
    change(&mut plan);
    let mut cluster = Cluster::start(plan)?;
    (0..20).try_for_each(|round| cluster.put(round % 2))?;
    cluster.settle()?;
    cluster.wait(1000)?;
    Ok(cluster)
}

fn total(cluster: &Cluster, count: impl Fn(&Totals) -> u64) -> u64 {
    cluster.all().iter().map(|id| count(&cluster.node(id).expect("it runs").status().totals)).sum()
}

fn scan() -> Operation {
    Operation::Read(Read::Scan { start: "k00".into(), end: None, limit: 0 })
}

#[test]
fn writes_reads_and_elections_have_their_pages_read() -> Result<(), Violation> {
    let mut cluster = uncached(|_| {})?;
    for partition in [0, 1, 0, 1, 0, 1] {
        let leader = cluster.leader(partition).expect("nothing has failed");
        cluster.put(partition)?;
        for operation in [scan(), Operation::Locate] {
            cluster.wait(200)?;
            assert!(cluster.ask(leader, partition, operation)?.is_ok());
        }
    }
    let leader = cluster.leader(1).expect("nothing has failed");
    cluster.isolate(leader);
    cluster.put(1)?;
    assert!(total(&cluster, |it| it.page_reads) > 50);
    cluster.heal();
    cluster.finish()
}

/// One of each kind that follows `before`. A new kind does not compile until it has its place here.
fn next_operation(before: &Operation, cluster: &mut Cluster) -> Option<Operation> {
    let catalog = cluster.node(NodeId(0)).expect("it runs").catalog().clone();
    let site = catalog.topology.sites()[1].name.clone();
    let (start, end) = (Default::default(), None);
    Some(match before {
        Operation::Write { id, .. } => Operation::Read(Read::Outcome(*id)),
        Operation::Read(Read::Outcome(_) | Read::OutcomeFor(..)) => {
            Operation::Read(Read::Get { key: "k01".into() })
        }
        Operation::Read(Read::Get { .. } | Read::GetBoth { .. }) => scan(),
        Operation::Read(Read::Scan { .. }) => {
            Operation::Read(Read::ReverseScan { start, end, limit: 0 })
        }
        Operation::Read(Read::ReverseScan { .. }) => Operation::Read(Read::Count { start, end }),
        Operation::Read(Read::Count { .. }) => {
            Operation::Changes { after: Operation::FROM_NOW, prefix: start }
        }
        Operation::Changes { .. } => {
            Operation::ExportChanges { after: Version(0), prefix: start, keep_ms: 600_000 }
        }
        Operation::ExportChanges { .. } => {
            let own = cluster.address(1).clone();
            let other = edgeward_node::Address::new(own.keyspace().clone(), "other".into());
            let only = |action| Transaction { conditions: Vec::new(), actions: vec![action] };
            let (add, get) =
                (Action::Add { key: "n".into(), delta: 1 }, Action::Get { key: "k01".into() });
            cluster.draw_trade(NodeId(0), &[(&other, only(add)), (&own, only(get))])
        }
        Operation::Trade(_) | Operation::Feed(_) => Operation::Create { site },
        Operation::Create { .. } => Operation::Locate,
        Operation::Locate => Operation::Move { site, id: None },
        Operation::Move { .. } => Operation::Pin { site: None, id: None },
        Operation::Pin { .. } => Operation::Export { start, own_copy: false },
        Operation::Export { own_copy: false, .. } => Operation::Export { start, own_copy: true },
        Operation::Export { .. } => Operation::Inspect,
        Operation::Inspect => Operation::Inquire,
        Operation::Inquire => Operation::StopRetrying,
        Operation::StopRetrying => Operation::ReleaseFork,
        Operation::ReleaseFork => Operation::InspectLog,
        Operation::InspectLog => Operation::ExportPieces { start },
        Operation::ExportPieces { .. } => Operation::Records { start: 0, only_forked: false },
        Operation::Records { .. } => Operation::Unsettled { start: 0, silent: [].into() },
        Operation::Unsettled { .. } => Operation::Adopt(Box::new((*catalog).clone())),
        Operation::Adopt(_) | Operation::LearnEnd(_) | Operation::Recent(_) => return None,
    })
}

/// The store's own test shows that preloading foresees every page. This shows that each path preloads.
#[test]
fn every_kind_of_request_has_its_pages_read_through_every_node() -> Result<(), Violation> {
    let mut cluster = uncached(|_| {})?;
    let address = cluster.address(1).clone();
    let mut watched = None::<Version>;
    for node in cluster.all().iter() {
        let actions = vec![Action::Get { key: "k01".into() }, Action::Get { key: "k02".into() }];
        let gets = Write::Transaction(Transaction { conditions: Vec::new(), actions });
        let mut next = Some(cluster.identify(&gets));
        while let Some(operation) = next {
            cluster.put(1)?;
            cluster.wait(3000)?;
            match cluster.ask_as(None, node, &address, operation.clone())? {
                Ok(Answer::Changes(changes)) => watched = watched.or(Some(changes.through)),
                answer => assert!(answer.is_ok(), "{operation:?}: {answer:?}"),
            }
            next = next_operation(&operation, &mut cluster);
        }
        let watch = Operation::Changes { after: watched.expect("it was"), prefix: "".into() };
        assert!(cluster.ask_as(None, node, &address, watch)?.is_ok());
    }
    assert!(total(&cluster, |it| it.page_reads) > 200);
    Ok(())
}

#[test]
fn so_does_scrubbing() -> Result<(), Violation> {
    let mut cluster = uncached(|plan| plan.settings.scrub_every = Default::default())?;
    let before = total(&cluster, |it| it.scrub.comparisons);
    cluster.wait(20_000)?;
    assert!(total(&cluster, |it| it.scrub.comparisons) > before + 10);
    cluster.finish()
}

#[test]
fn a_node_whose_reads_stall_steps_aside() -> Result<(), Violation> {
    let mut cluster = uncached(|_| {})?;
    cluster.wait(40_000)?;
    let leader = cluster.leader(1).expect("nothing has failed");
    cluster.inflict(Harm::StalledDisk.on(leader));
    assert_eq!(cluster.ask(leader, 1, scan())?, Err(Failure::NotServing));
    assert!(cluster.node(leader).expect("it runs").status().disk_stalled);
    cluster.put(1)?;
    cluster.heal();
    cluster.finish()
}

/// Nobody asks for it, so nothing but the timer has its head read.
#[test]
fn a_deleted_partition_retires_although_it_is_not_in_memory() -> Result<(), Violation> {
    let mut cluster = uncached(|plan| plan.result_ttl_ms = 3000)?;
    cluster.delete(0)?;
    cluster.wait(10_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}

#[test]
fn it_retires_although_its_head_came_while_the_node_stood_aside() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 1, 1], &[Tolerance { f_d: 0, f_z: 0 }]);
    (plan.settings.cache_bytes, plan.result_ttl_ms) = (0, 3000);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(2700)?;
    cluster.inflict_for(Harm::StalledDisk.on(cluster.all()), 800);
    cluster.wait(600)?;
    cluster.inflict_for(Harm::LowDisk.on(cluster.all()), 1000);
    cluster.wait(10_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}

/// Page reads that stand still for a second make the whole node step aside, so these stall for less.
const SHORT_STALL_MS: u64 = 600;

fn totals(cluster: &Cluster, node: NodeId) -> Totals {
    cluster.node(node).expect("it runs").status().totals
}

fn commit(cluster: &Cluster, node: NodeId, partition: usize) -> Slot {
    cluster.replica(node, partition).expect("it is a running member").acceptor().log().commit()
}

#[test]
fn a_snapshot_that_waits_for_its_pages_holds_up_no_other_partition() -> Result<(), Violation> {
    let (leader, behind, small, large) = (NodeId(0), NodeId(2), 0, 1);
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 2]);
    (plan.settings.cache_bytes, plan.settings.placement.follow) = (512 << 10, false);
    (plan.settings.scrub_bytes_per_second, plan.partitions[large].is_large) = (0, true);
    let mut cluster = Cluster::start(plan)?;
    for partition in [small, large] {
        cluster.put(partition)?;
        cluster.move_to(partition, leader)?;
    }
    cluster.settle()?;
    cluster.inflict(Harm::PowerCut.on(behind));
    cluster.fill(large, cluster.site_of(leader))?;
    cluster.put(large)?;
    cluster.await_checkpoint(leader)?;
    cluster.heal();
    // The head has been read and offered, and the pages are next.
    let before = totals(&cluster, leader).sent.snapshot_bytes;
    cluster.wait_until(|cluster| totals(cluster, leader).sent.snapshot_bytes > before)?;
    cluster.put(small)?;
    cluster.inflict(Harm::StalledPageReads.on(leader));
    let (before, missed) = (totals(&cluster, leader), commit(&cluster, leader, large));

    for _ in 0..10 {
        assert!(cluster.try_put(leader, small)?.is_ok());
        cluster.wait(SHORT_STALL_MS / 10)?;
    }
    let during = totals(&cluster, leader);
    // The root's empty state may be offered meanwhile, and is smaller than any page.
    assert!(
        during.sent.snapshot_bytes - before.sent.snapshot_bytes < 200,
        "pages left that were never read"
    );
    assert!(during.page_reads - before.page_reads <= 32, "more than one piece was being read");
    assert!(commit(&cluster, behind, large) < missed, "it needed no more pages");
    assert_eq!(cluster.leader(small), Some(leader));

    cluster.heal();
    cluster.wait_until(|cluster| commit(cluster, behind, large) >= missed)?;
    cluster.move_to(large, behind)?;
    cluster.finish()
}

/// Only the head names the pages, and the node learns that it is no member before it has read that.
#[test]
fn a_past_member_deletes_its_pages_although_it_lost_power_before_it_could_read_their_names()
-> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    (plan.settings.cache_bytes, plan.settings.placement.follow) = (0, false);
    (plan.settings.checkpoint_bytes, plan.partitions[0].is_large) = (1, true);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("nothing has failed");
    cluster.fill(0, cluster.site_of(leader))?;
    let past = (cluster.members(0) - leader).iter().next().expect("there are three");
    let far = (cluster.all() - cluster.members(0)).iter().next().expect("there are six");
    cluster.start_move(0, far);
    cluster.wait_until(|cluster| cluster.leader(0) == Some(far))?;
    cluster.inflict(Harm::StalledPageReads.on(past));
    cluster.wait_until(|cluster| !cluster.holders(0).contains(past))?;
    cluster.await_checkpoint(past)?;
    assert!(cluster.disk(past).pages.bytes > 1_000_000, "the head was in memory");

    cluster.inflict(Harm::PowerCut.on(past));
    cluster.heal();
    cluster.wait(1000)?;
    cluster.wait_until(|cluster| cluster.disk(past).pages.bytes < 100_000)?;
    cluster.finish()
}

#[test]
fn a_follower_reads_its_own_copy_from_the_disk_for_an_operator() -> Result<(), Violation> {
    let mut cluster = uncached(|_| {})?;
    let leader = cluster.leader(1).expect("nothing has failed");
    cluster.fill(1, cluster.site_of(leader))?;
    cluster.wait(1000)?;
    let follower = (cluster.all() - leader).iter().next().expect("there are three");
    let inspected = cluster.ask(follower, 1, Operation::Inspect)?;
    assert!(matches!(inspected, Ok(Answer::Inspected(Some(it))) if it.copy.is_some()));
    cluster.wait(1000)?;
    let before = totals(&cluster, follower).page_reads;
    let exported =
        cluster.ask(follower, 1, Operation::Export { start: "".into(), own_copy: true })?;
    assert!(matches!(exported, Ok(Answer::Exported(it)) if it.page.items.len() > 10));
    assert!(totals(&cluster, follower).page_reads > before + 10);
    cluster.finish()
}
