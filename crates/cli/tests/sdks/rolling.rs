//! Each SDK adds one to a counter ten thousand times, through a rolling restart of its zone, the kill
//! of the partition's leader, and a move to another zone. Its caller must notice none of them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edgeward_client::Partition;
use edgeward_lab::sdks::{Answer, Driver, Order, Step, StepKind, Task};
use edgeward_local::Cluster;
use edgeward_topology::NodeId;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::block_in_place;

use crate::{CLIENT_SITES, PATIENCE};

const FAULTS: [Fault; 5] =
    [Fault::Restart(0), Fault::Restart(1), Fault::Restart(2), Fault::KillLeader, Fault::Move];
const ADDS: usize = 10_000;
/// Of each fault's share of the adds, this many come before it begins, and as many after it ends.
const MARGIN: usize = 200;
const GAP: Duration = Duration::from_millis(1);
/// Each add is given to its SDK once, with this timeout.
const TIMEOUT_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart(u16),
    KillLeader,
    Move,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ten_thousand_adds_through_a_rolling_restart_a_kill_and_a_move_sum_exactly() -> Result<()> {
    let _turn = crate::CORES.write().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 2)?;
    let addresses = cluster.topology().nodes().map(|node| node.client_address.clone());
    let direct = addresses.map(|address| (address.clone(), address)).collect();
    let sdks = crate::start_drivers(&cluster, &direct).await?;
    let inspector = crate::builder(&cluster)?.site(CLIENT_SITES[0]).observer().connect().await?;
    let counters = inspector.partition("local", "counters");
    counters.put("made", "here").await?;

    let mut answers: Vec<_> = sdks.iter().map(|_| Vec::new()).collect();
    for fault in FAULTS {
        add(&sdks, MARGIN, &mut answers).await;
        let inflicting = tokio::spawn(inflict(Arc::clone(&cluster), counters.clone(), fault));
        add(&sdks, ADDS / FAULTS.len() - 2 * MARGIN, &mut answers).await;
        inflicting.await?.with_context(|| format!("{fault:?}"))?;
        add(&sdks, MARGIN, &mut answers).await;
    }

    for (sdk, answers) in sdks.iter().zip(answers) {
        let (name, mut sums) = (sdk.name(), Vec::new());
        for mut answer in answers {
            let answer = answer.recv().await.with_context(|| format!("{name} crashed"))?;
            ensure!(answer.failure.is_none(), "an add of {name} failed: {:?}", answer.failure);
            sums.push(answer.results[0].sum);
        }
        sums.sort_unstable();
        ensure!(
            sums.into_iter().eq(1..=ADDS as i64),
            "{name} was told a sum twice, or skipped one"
        );
        let stored = counters.get(name.to_owned()).await?.item.map(|item| item.value);
        ensure!(stored == Some(ADDS.to_string().into()), "{name} left {stored:?}");
    }
    crate::check_no_crash(&cluster)
}

async fn add(sdks: &[Arc<Driver>], count: usize, answers: &mut [Vec<UnboundedReceiver<Answer>>]) {
    let mut ticks = tokio::time::interval(GAP);
    for _ in 0..count {
        ticks.tick().await;
        for (sdk, answers) in sdks.iter().zip(&mut *answers) {
            let steps = vec![Step::new(StepKind::Add, sdk.name().into(), 1)];
            let task = Task::Write { id: None, at_least: None, steps };
            let at = ("local".into(), "counters".into());
            answers.push(sdk.order(Order::new(CLIENT_SITES[0], at, TIMEOUT_MS, task)));
        }
    }
}

async fn inflict(cluster: Arc<Cluster>, counters: Partition, fault: Fault) -> Result<()> {
    let node = match fault {
        Fault::Restart(node) => {
            let status = block_in_place(|| cluster.terminate(NodeId(node)))?;
            ensure!(status.success(), "n{node} stopped with {status}");
            NodeId(node)
        }
        Fault::KillLeader => {
            let leader = NodeId(counters.locate().await?.leader.try_into()?);
            block_in_place(|| cluster.kill(leader))?;
            counters.put("outlived", leader.to_string()).await?;
            leader
        }
        Fault::Move => {
            let location = counters.move_to(CLIENT_SITES[1]).await?;
            ensure!(location.site == CLIENT_SITES[1], "it went to {}", location.site);
            return Ok(());
        }
    };
    block_in_place(|| cluster.start(node).and_then(|()| cluster.wait_ready(PATIENCE)))
}
