//! `edgeward cluster accept-time`, which tells each node by itself, and so needs no quorum.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use edgeward_backup::unix_ms;
use edgeward_client::Client;
use edgeward_client::api::{AcceptTimeRequest, NodeStatus};
use edgeward_node::{LONGEST_TIME_STEP_MS, Level};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::output::{Output, relative_time};
use super::status::{ASKED_AT_ONCE, ask_all, names};

const PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(500);

pub(super) async fn accept_time(client: &Client, output: &mut Output) -> Result<bool> {
    let statuses = statuses_of(client).await;
    for (node, jump) in statuses.iter().filter_map(|it| Some((it.node, it.refused_jump?))) {
        ensure!(
            jump.to_ms.abs_diff(unix_ms()) <= LONGEST_TIME_STEP_MS,
            "the clocks that n{node} refuses do not agree with this machine's, by which their time \
             is {}. Mend the wrong ones. Nothing was accepted",
            relative_time(jump.to_ms)
        );
    }
    let refusing = refusers(&statuses);
    if !refusing.is_empty() {
        // The others may have yet to see the jump.
        let able = statuses.iter().filter(|it| it.newest_level >= Level::FOURTH.number());
        let told = stream::iter(able).map(|it| tell(client, it.node));
        told.buffer_unordered(ASKED_AT_ONCE).try_collect::<()>().await?;
        await_following(client).await?;
    }
    output.line(match &refusing[..] {
        _ if output.is_json => json!({ "nodes": refusing }).to_string(),
        [] => "No node that answers is in doubt of the time.".to_owned(),
        _ => format!("The clocks are now followed by {}.", names(&refusing)),
    })?;
    Ok(true)
}

async fn tell(client: &Client, node: u32) -> Result<()> {
    let ask = async {
        let mut service = client.cluster(Some(node)).await?;
        Ok(service.accept_time(AcceptTimeRequest { unix_ms: unix_ms() }).await?)
    };
    let answer = client.change(client.in_time(ask)).await;
    answer.map(drop).with_context(|| format!("cannot tell n{node}, so run this again"))
}

async fn await_following(client: &Client) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match &refusers(&statuses_of(client).await)[..] {
            [] => return Ok(()),
            left if Instant::now() >= deadline => {
                bail!(
                    "{} are still in doubt of the time. Check that their clocks agree with this machine's",
                    names(left)
                )
            }
            _ => tokio::time::sleep(POLL).await,
        }
    }
}

async fn statuses_of(client: &Client) -> Vec<NodeStatus> {
    let topology = client.topology();
    ask_all(client, &topology).await.into_iter().filter_map(|it| it.status.ok()).collect()
}

fn refusers(statuses: &[NodeStatus]) -> Vec<u32> {
    statuses
        .iter()
        .filter(|it| it.refused_jump.is_some() || it.lacks_time)
        .map(|it| it.node)
        .collect()
}
