//! Gives orders to the Rust SDK.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use anyhow::{Result, bail};
use edgeward_client::api::{self, action_result, edit, outcome_response};
use edgeward_client::{BoxFuture, Client, Compare, Connector, Io, Tcp, Transaction};
use edgeward_local::Cluster;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

use crate::CLIENT_SITES;
use crate::orders::{
    Answer, Change, Failure, Fate, Item, Order, Sdk, Step, StepResult, Task, UNDECIDED,
};
use crate::relay::Relays;

pub(crate) struct Rust(BTreeMap<&'static str, Client>);

struct ViaRelay(BTreeMap<String, String>);

impl Connector for ViaRelay {
    fn connect(&self, node: Option<u32>, to: &str) -> BoxFuture<'static, io::Result<Box<dyn Io>>> {
        Tcp.connect(node, &self.0[to])
    }
}

impl Rust {
    pub(crate) async fn start(cluster: &Cluster, relays: &Relays) -> Result<Self> {
        let mut clients = BTreeMap::new();
        for site in CLIENT_SITES {
            let builder = crate::builder(cluster)?.site(site);
            let builder = builder.connector(ViaRelay(relays.addresses.clone()));
            clients.insert(site, builder.connect().await?);
        }
        Ok(Self(clients))
    }
}

impl Sdk for Rust {
    fn name(&self) -> &'static str {
        "rust"
    }

    fn order(&self, order: Order) -> UnboundedReceiver<Answer> {
        let (client, (sender, answers)) = (self.0[order.site].clone(), unbounded_channel());
        tokio::spawn(async move {
            let answer = obey(&client, order, &sender).await;
            sender.send(answer.unwrap_or_else(|error| failed(&error))).ok();
        });
        answers
    }
}

async fn obey(client: &Client, order: Order, updates: &UnboundedSender<Answer>) -> Result<Answer> {
    let partition = |(keyspace, name)| client.partition(keyspace, name);
    let (at, limit) = (partition(order.at), Duration::from_millis(order.timeout_ms));
    let mut answer = Answer::default();
    match order.task {
        Task::Get { key } => {
            let got = at.get(key).timeout(limit).await?;
            (answer.version, answer.results) = (got.version, vec![lookup(got.item)]);
        }
        Task::Scan { key, page_length } => {
            let page = at.scan("").start(key).limit(page_length).timeout(limit).await?;
            (answer.version, answer.next) = (page.version, page.next.as_deref().map(text));
            answer.items = page.items.iter().map(item).collect();
        }
        Task::Write { id, at_least, steps } => {
            let mut write = at.transact(transaction(at_least, steps)).timeout(limit);
            if let Some(id) = id {
                write = write.request_id(id.parse()?);
            }
            answer = written(write.await?);
        }
        Task::Outcome { id } => match at.outcome(id.parse()?).timeout(limit).await?.outcome {
            Some(outcome_response::Outcome::Written(response)) => answer = written(response),
            Some(outcome_response::Outcome::Rejected(error)) => bail!("{error:?}"),
            None => bail!(UNDECIDED),
        },
        Task::Watch => {
            let mut watch = at.watch("");
            while updates.send(update(&watch.next().await?)).is_ok() {}
        }
        Task::Move { new_site } => drop(at.move_to(new_site).timeout(limit).await?),
        Task::Transfer { key, to } => {
            timeout(limit, at.transfer(key.clone(), &partition(to), key)).await??;
        }
        Task::Begin { key, to } => {
            let found = at.get(key.clone()).timeout(limit).await?.item;
            let item = api::Item { key: key.clone().into(), ..found.unwrap_or_default() };
            timeout(limit, at.begin_transfer(item, &partition(to), key)).await??;
        }
        Task::Finish { dawdle_ms } => {
            let transfers = timeout(limit, at.unfinished_transfers()).await??;
            sleep(Duration::from_millis(dawdle_ms)).await;
            for transfer in &transfers {
                timeout(limit, transfer.finish()).await??;
            }
            answer.count = transfers.len() as u64;
        }
        Task::Sweep => answer.count = timeout(limit, at.sweep_tickets()).await?? as u64,
        Task::Retries => answer.count = client.stats().retries + client.stats().hedges,
    }
    Ok(answer)
}

fn transaction(at_least: Option<Step>, steps: Vec<Step>) -> Transaction {
    let start = at_least.into_iter().fold(Transaction::new(), |so_far, least| {
        so_far.if_integer(least.key, Compare::GreaterOrEqual, least.number)
    });
    steps.into_iter().fold(start, |so_far, Step { kind, key, number }| match kind {
        "put" => so_far.put(key, number.to_string()),
        "delete" => so_far.delete(key),
        "add" => so_far.add(key, number),
        _ => so_far.get(key),
    })
}

fn written(response: api::WriteResponse) -> Answer {
    let result = |result: api::ActionResult| match result.kind {
        None => StepResult::default(),
        Some(action_result::Kind::Existed(found)) => StepResult { found, ..StepResult::default() },
        Some(action_result::Kind::Sum(sum)) => StepResult { sum, ..StepResult::default() },
        Some(action_result::Kind::Got(got)) => lookup(got.item),
        Some(other) => unreachable!("no order gives {other:?}"),
    };
    let api::WriteResponse { version, failed_condition, results, .. } = response;
    let results = results.into_iter().map(result).collect();
    Answer { version, failed_condition, results, ..Answer::default() }
}

fn update(response: &api::WatchResponse) -> Answer {
    let edit =
        |it: &api::Edit| (text(&it.key), (it.kind() == edit::Kind::Put).then(|| text(&it.value)));
    let change = |it: &api::Change| Change {
        version: it.version,
        edits: it.edits.iter().map(edit).collect(),
    };
    let changes = response.changes.iter().map(change).collect();
    Answer { version: response.through, changes, ..Answer::default() }
}

fn failed(error: &anyhow::Error) -> Answer {
    let failure = error.downcast_ref::<api::Error>();
    let fate = match failure.map(api::Error::fate) {
        Some(api::Fate::Retry) => Fate::Retry,
        Some(api::Fate::Refused) => Fate::Refused,
        Some(api::Fate::Unknown) | None => Fate::Unknown,
    };
    let request_id = failure.map(|it| it.request_id.clone()).unwrap_or_default();
    Answer {
        failure: Some(Failure { fate, message: error.to_string(), request_id }),
        ..Answer::default()
    }
}

fn lookup(found: Option<api::Item>) -> StepResult {
    StepResult { found: found.is_some(), sum: 0, item: item(&found.unwrap_or_default()) }
}

fn item(item: &api::Item) -> Item {
    Item { key: text(&item.key), value: text(&item.value), version: item.version }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}
