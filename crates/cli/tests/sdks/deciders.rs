//! The partition that a caller chooses decides its trade, and a repeat cannot choose another.

use anyhow::Result;
use edgeward_client::RequestId;
use edgeward_lab::sdks::{Order, Place, Step, StepKind, Task, UNDECIDED};

use crate::relay::Relays;
use crate::{CLIENT_SITES, PATIENCE};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_chosen_decider_keeps_the_outcome() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 3)?;
    let relays = Relays::start(cluster.topology()).await?;
    for sdk in crate::start_drivers(&cluster, &relays.addresses).await? {
        let name = sdk.name();
        // Left to the nodes, the buyer decides.
        let shop: Place = ("local".into(), format!("shop-{name}"));
        let buyer: Place = ("regional".into(), format!("buyer-{name}"));
        let ask = async |at: &Place, task| {
            let order = Order::new(CLIENT_SITES[0], at.clone(), PATIENCE.as_millis() as u64, task);
            sdk.ask(order).await
        };
        for (count, at, to) in [(1, &shop, &buyer), (2, &buyer, &shop)] {
            let id = RequestId::generate().to_string();
            let trade = |decider: Option<&Place>| {
                let steps = vec![Step::new(StepKind::Add, "sales".into(), 1)];
                let (id, to, their_steps) = (Some(id.clone()), to.clone(), steps.clone());
                Task::Trade {
                    id,
                    at_least: None,
                    steps,
                    to,
                    their_steps,
                    decider: decider.cloned(),
                }
            };
            for _ in 0..2 {
                let sold = ask(at, trade(Some(&shop))).await;
                let sums = Vec::from_iter(sold.results.iter().map(|it| it.sum));
                assert_eq!(sums, [count; 2], "{name}: {sold:?}");
            }
            for other in [None, Some(&buyer)] {
                let refusal = ask(at, trade(other)).await.failure.expect(name);
                assert!(refusal.message.contains("request ID"), "{name}: {refusal:?}");
            }
            let kept = ask(&shop, Task::Outcome { id: id.clone() }).await;
            assert_eq!(kept.results.len(), 2, "{name}: {kept:?}");
            let elsewhere = ask(&buyer, Task::Outcome { id }).await.failure.expect(name);
            assert!(elsewhere.message.contains(UNDECIDED), "{name}: {elsewhere:?}");
        }
    }
    crate::check_no_crash(&cluster)
}
