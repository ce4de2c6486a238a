//! A call that is repeated under its request ID takes effect once, and is never told that it did not.

use anyhow::Result;
use edgeward_client::RequestId;
use edgeward_lab::sdks::{Driver, Failure, Fate, Order, Step, StepKind, Task};
use edgeward_topology::NodeId;
use futures_util::future::join_all;

use crate::relay::{Mood, Relays};
use crate::{CLIENT_SITES, PATIENCE};

const BRIEF_MS: u64 = 500;
const PATIENT_MS: u64 = PATIENCE.as_millis() as u64;

fn order(sdk: &Driver, site: usize, timeout_ms: u64, task: Task) -> Order {
    Order::new(CLIENT_SITES[site], ("local".into(), sdk.name().into()), timeout_ms, task)
}

fn add(delta: i64) -> Vec<Step> {
    vec![Step::new(StepKind::Add, "gold".into(), delta)]
}

fn write(id: &str, delta: i64) -> Task {
    Task::Write { id: Some(id.into()), at_least: None, steps: add(delta) }
}

fn issue(id: Option<&str>, zone: Option<&str>) -> Task {
    Task::Issue { id: id.map(Into::into), zone: zone.map(Into::into), steps: add(100) }
}

async fn failure(sdk: &Driver, site: usize, timeout_ms: u64, task: Task) -> Failure {
    let answer = sdk.ask(order(sdk, site, timeout_ms, task.clone())).await;
    answer.failure.unwrap_or_else(|| panic!("{} succeeded at {task:?}", sdk.name()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeat_guesses_no_zone_and_does_not_deny_the_first_call() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 2)?;
    let relays = Relays::start(cluster.topology()).await?;
    let sdks = crate::start_drivers(&cluster, &relays.addresses).await?;
    let (id, nodes) = (RequestId::generate().to_string(), Vec::from_iter((0..6).map(NodeId)));

    for sdk in &sdks {
        let name = sdk.name();
        assert_eq!(sdk.ask(order(sdk, 0, PATIENT_MS, write(&id, 5))).await.version, 1, "{name}");
        let guess = failure(sdk, 1, PATIENT_MS, issue(Some(&id), None)).await;
        assert_eq!(guess.fate, Fate::Refused, "{name}: {guess:?}");
        // The keyspace may have been dropped since the first call.
        let dropped =
            Order::new(CLIENT_SITES[0], ("winter".into(), name.into()), PATIENT_MS, write(&id, 5));
        assert_eq!(sdk.ask(dropped).await.failure.map(|it| it.fate), Some(Fate::Unknown), "{name}");

        let id = RequestId::generate().to_string();
        let mut names = Vec::new();
        for site in [0, 1] {
            let issued = sdk.ask(order(sdk, site, PATIENT_MS, issue(Some(&id), Some("z0")))).await;
            names.push((issued.next.expect(name), issued.version));
        }
        assert_eq!(names[0], names[1], "{name}");
    }

    // A call that gets no answer says which zone it chose, unless it was never sent. It leaves the client
    // with no node to send to.
    relays.set(&nodes, Mood::LosingReplies);
    let cut_off = async |sdk: &Driver| {
        let lost = failure(sdk, 0, 6 * BRIEF_MS, issue(None, None)).await;
        if !lost.request_id.is_empty() {
            assert_eq!(lost.birth_zone.as_deref(), Some("z0"), "{}: {lost:?}", sdk.name());
        }
        let repeat = failure(sdk, 0, BRIEF_MS, write(&id, 5)).await;
        assert_eq!((repeat.fate, &repeat.request_id), (Fate::Unknown, &id), "{}", sdk.name());
    };
    join_all(sdks.iter().map(|sdk| cut_off(sdk))).await;
    crate::check_no_crash(&cluster)
}
