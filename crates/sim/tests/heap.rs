//! Checks what a node counts of its memory against the allocator, so that a table which grows uncounted fails here.
//!
//! It is a program of its own, since it replaces the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use edgeward_node::{Address, Failure, MemoryBudget, Operation};
use edgeward_schema::feed::{MAX_GROUPS, MAX_QUEUES, Poll, Receipt, Take};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::{Action, RequestId, Transaction, Write, timers};
use edgeward_topology::{NodeId, Tolerance};

const NODE: NodeId = NodeId(0);

thread_local! {
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: each call is passed on as it is, and the count allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller has promised the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[derive(Clone, Copy)]
struct Use {
    groups: usize,
    /// Their workers ask once, and go away.
    queues: usize,
    budget: MemoryBudget,
}

const PLAIN: Use = Use { groups: 0, queues: 0, budget: MemoryBudget::USUAL };

fn start(Use { groups, queues, budget }: Use) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    (plan.settings.memory, plan.settings.placement.follow) = (budget, false);
    let mut cluster = Cluster::start(plan)?;
    cluster.settle()?;
    let address = cluster.address(0).clone();
    if groups > 0 {
        cluster.add_feed(address.keyspace(), groups)?;
    }
    for (node, queue) in (0..3).flat_map(|node| (0..queues).map(move |it| (NodeId(node), it))) {
        let take = Some(Take { queue: format!("q{queue}"), limit: 1, loan: 0 });
        let poll =
            Poll { node, group: 0, consumer: 1, receipt: Receipt::default(), lease_ms: 0, take };
        cluster.ask_as(None, node, &address, Operation::Feed(poll.into()))?.expect("it has room");
    }
    Ok(cluster)
}

fn set_timer() -> Write {
    let key = timers::key("q0", u64::from(u32::MAX), (RequestId(0), 0));
    let actions = vec![Action::Put { key, value: "sword".into(), ttl_ms: None }];
    Write::Transaction(Transaction { conditions: Vec::new(), actions })
}

/// Sets one timer in each of so many new partitions. Returns the refusals.
fn create(cluster: &mut Cluster, count: usize) -> Result<Vec<Failure>, Violation> {
    let (keyspace, mut refusals) = (cluster.address(0).keyspace().clone(), Vec::new());
    for first in (0..count).step_by(100) {
        let calls = Vec::from_iter((first..first + 100).map(|number| {
            let address = Address::new(keyspace.clone(), format!("player/{number}").into());
            let operation = cluster.identify(&set_timer());
            cluster.begin_asking(None, NodeId(number as u16 % 3), &address, operation)
        }));
        cluster.wait_until(|cluster| calls.iter().all(|it| cluster.answer_to(*it).is_some()))?;
        refusals.extend(calls.iter().filter_map(|it| cluster.answer_to(*it)?.clone().err()));
    }
    cluster.wait(2000).map(|()| refusals)
}

/// What a node with so many partitions counts, and what its end frees.
fn counted_and_real(it: Use, partitions: usize) -> Result<[isize; 2], Violation> {
    let mut cluster = start(it)?;
    assert_eq!(create(&mut cluster, partitions)?, []);
    let memory = cluster.node(NODE).expect("it runs").status().stats.memory;
    let before = LIVE_BYTES.get();
    cluster.inflict(Harm::Kill.on(NODE));
    cluster.wait_until(|cluster| cluster.node(NODE).is_none())?;
    Ok([
        (memory.cached_bytes + memory.unapplied_bytes + memory.table_bytes) as isize,
        before - LIVE_BYTES.get(),
    ])
}

#[test]
fn what_grows_with_the_partitions_is_counted() -> Result<(), Violation> {
    let for_each_partition = |it| {
        let (few, many) = (counted_and_real(it, 3000)?, counted_and_real(it, 9000)?);
        Ok::<_, Violation>([0, 1].map(|at| (many[at] - few[at]) / 6000))
    };
    let [counted, real] = for_each_partition(PLAIN)?;
    // A partition that was just written is also in some queues, which are bounded.
    assert!(
        (counted / 2..counted + 320).contains(&real),
        "{counted} are counted, and {real} taken"
    );
    for it in [Use { groups: MAX_GROUPS, ..PLAIN }, Use { queues: MAX_QUEUES, ..PLAIN }] {
        let [all_counted, all_real] = for_each_partition(it)?;
        let (more_counted, more) = (all_counted - counted, all_real - real);
        assert!(more < more_counted + 64, "{more_counted} more are counted, and {more} taken");
        assert!(more < real, "it more than doubles what a partition takes");
    }
    Ok(())
}

#[test]
fn a_feeds_tables_leave_room_for_fewer_partitions() -> Result<(), Violation> {
    let budget = MemoryBudget::new(3 << 20);
    let mut cluster = start(Use { groups: MAX_GROUPS, budget, ..PLAIN })?;
    assert!(create(&mut cluster, 1300)?.len() < 300);
    let address = Address::new(cluster.address(0).keyspace().clone(), "one more".into());
    let write = cluster.identify(&set_timer());
    let refusal = cluster.ask_as(None, NODE, &address, write)?;
    assert!(
        matches!(&refusal, Err(Failure::NotPlaced(why)) if why.contains("memory")),
        "{refusal:?}"
    );
    let stats = cluster.node(NODE).expect("it runs").status().stats;
    assert!(stats.replicas < budget.replicas().into(), "they alone would fit");
    assert!(stats.memory.cached_bytes + stats.memory.table_bytes < budget.total() as u64 * 3 / 4);
    Ok(())
}
