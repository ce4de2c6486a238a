//! The Rust SDK's driver, which is also the model for those of other languages.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use edgeward_client::api::{self, action_result, edit, outcome_response};
use edgeward_client::{
    BoxFuture, Client, Compare, Connector, Io, Operation, Partition, Reading, Tcp, Transaction,
};
use futures_util::future::join_all;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{sleep, timeout};

use super::orders::{
    Answer, Change, Failure, Fate, Item, Numbered, Order, Step, StepKind, StepResult, Task,
    UNDECIDED,
};

struct Routes(BTreeMap<String, String>);

impl Connector for Routes {
    fn connect(&self, node: Option<u32>, to: &str) -> BoxFuture<'static, io::Result<Box<dyn Io>>> {
        Tcp.connect(node, self.0.get(to).map_or(to, String::as_str))
    }
}

/// Obeys the orders on standard input until that ends. It uses one thread for the SDK, as a
/// JavaScript program does.
pub fn drive_rust(routes: &str, sites: &[String]) -> Result<()> {
    let (sender, mut lines) = unbounded_channel();
    thread::spawn(move || io::stdin().lines().try_for_each(|line| sender.send(line)));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut clients = BTreeMap::new();
        for site in sites {
            clients.insert(site, connect(site, Routes(serde_json::from_str(routes)?)).await?);
        }
        while let Some(line) = lines.recv().await {
            let Numbered { n, order } = serde_json::from_str(&line?)?;
            let client = clients.get(&order.site).context("no client is at that site")?.clone();
            tokio::spawn(async move {
                let answer = obey(&client, order, |update| tell(n, update)).await;
                tell(n, answer.unwrap_or_else(|error| failed(&error)));
            });
        }
        Ok(())
    })
}

async fn connect(site: &str, routes: Routes) -> Result<Client> {
    let variable = |name| env::var(name).with_context(|| format!("set {name}"));
    let builder = Client::builder(variable("EDGEWARD_ADDRESS")?.split(',').map(str::to_owned))
        .token(variable("EDGEWARD_TOKEN")?)
        .ca_pem(fs::read(variable("EDGEWARD_CA")?)?)
        .timeout(Duration::from_secs(30));
    Ok(builder.site(site).connector(routes).connect().await?)
}

fn tell(n: u64, answer: Answer) {
    let mut line = serde_json::to_vec(&Answer { n, ..answer }).expect("it is JSON");
    line.push(b'\n');
    // If nobody reads any more, the orders end too.
    io::stdout().write_all(&line).ok();
}

async fn obey(client: &Client, order: Order, tell: impl Fn(Answer)) -> Result<Answer> {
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
        Task::Nearby { key, max_age_ms, least_version } => {
            answer = nearby(&at, key, (max_age_ms, least_version), limit).await?;
        }
        Task::Write { id, at_least, steps } => {
            answer = write(at.transact(transaction(at_least, steps)).timeout(limit), id).await?;
        }
        Task::Trade { id, at_least, steps, to, their_steps, decider } => {
            let (own, theirs) = (transaction(at_least, steps), transaction(None, their_steps));
            let trade = client.trade([(&at, own), (&partition(to), theirs)]).timeout(limit);
            let trade = decider.map(partition).iter().fold(trade, Operation::decided_by);
            answer = write(trade, id).await?;
        }
        Task::Issue { id, zone, steps } => answer = issue(&at, id, zone, steps, limit).await?,
        Task::Outcome { id } => match at.outcome(id.parse()?).timeout(limit).await?.outcome {
            Some(outcome_response::Outcome::Written(response)) => answer = written(response),
            Some(outcome_response::Outcome::Rejected(error)) => bail!("{error:?}"),
            None => bail!(UNDECIDED),
        },
        Task::Watch => {
            let mut watch = at.watch("");
            loop {
                tell(update(&watch.next().await?));
            }
        }
        Task::Snapshot => answer.count = at.snapshot("").await?.items.len() as u64,
        Task::Move { new_site } => drop(at.move_to(new_site).timeout(limit).await?),
        Task::Garble => drop(at.move_to("\u{fffd}").timeout(limit).await?),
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
        Task::Work { key } => answer = timeout(limit, work(&at, key)).await??,
        Task::Sweep => answer.count = timeout(limit, at.sweep_tickets()).await?? as u64,
        Task::Retries => answer.count = client.stats().retries + client.stats().hedges,
        Task::Flood { writers, width, duration_ms } => {
            let end = Instant::now() + Duration::from_millis(duration_ms);
            let own =
                |writer| client.partition(at.keyspace(), format!("{}-{writer}", text(at.name())));
            let tasks = (0..writers).map(|it| tokio::spawn(flood(own(it), width, limit, end)));
            answer.count = join_all(tasks).await.into_iter().sum::<Result<_, _>>()?;
        }
    }
    Ok(answer)
}

async fn nearby(
    at: &Partition,
    key: String,
    (max_age_ms, least): (Option<u32>, Option<u64>),
    limit: Duration,
) -> Result<Answer> {
    fn bound<T: Reading>(read: Operation<T>, it: (Option<Duration>, Option<u64>)) -> Operation<T> {
        it.1.into_iter().fold(it.0.into_iter().fold(read, Operation::max_age), Operation::at_least)
    }
    let bounds = (max_age_ms.map(|it| Duration::from_millis(it.into())), least);
    let got = bound(at.get(key), bounds).timeout(limit).await?;
    let page = bound(at.scan(""), bounds).timeout(limit).await?;
    let count = bound(at.count(""), bounds).timeout(limit).await?.count;
    let (snapshot, age_ms) = at.snapshot_within("", bounds.0, least.unwrap_or(0)).await?;
    let version = got.version.min(page.version).min(snapshot.version);
    let age_ms = age_ms.min(got.age_ms.min(page.age_ms).unwrap_or(0)).into();
    Ok(Answer { version, results: vec![lookup(got.item)], count, age_ms, ..Answer::default() })
}

async fn work(at: &Partition, queue: String) -> Result<Answer> {
    let mut timers = at.client().timers(at.keyspace(), queue).limit(1);
    let timer = timers.next().await?.remove(0);
    timers.close().await;
    let pay = Transaction::new().acknowledge(timer.key).add("paid", 1);
    let paid = at.client().partition(at.keyspace(), timer.partition).transact(pay).await?;
    Ok(Answer { next: Some(text(&timer.payload)), ..written(paid) })
}

async fn write(mut call: Operation<api::WriteResponse>, id: Option<String>) -> Result<Answer> {
    if let Some(id) = id {
        call = call.request_id(id.parse()?);
    }
    Ok(written(call.await?))
}

async fn issue(
    at: &Partition,
    id: Option<String>,
    zone: Option<String>,
    steps: Vec<Step>,
    limit: Duration,
) -> Result<Answer> {
    let (client, hour) = (at.client(), Duration::from_secs(3600));
    let issue = client.issue(at.keyspace(), hour, transaction(None, steps)).timeout(limit);
    let mut issue = issue.prefix(at.name().clone()).birth_zone(zone.clone().unwrap_or_default());
    if let Some(id) = id {
        issue = issue.request_id(id.parse()?);
    }
    Ok(match issue.await {
        Ok(issued) => {
            let next = Some(text(issued.partition.name()));
            Answer { version: issued.written.version, next, ..Answer::default() }
        }
        Err(error) => {
            let (mut answer, birth_zone) = (failed(&error.into()), zone.or(Some(client.zone())));
            answer.failure = answer.failure.map(|it| Failure { birth_zone, ..it });
            answer
        }
    })
}

async fn flood(partition: Partition, width: usize, limit: Duration, end: Instant) -> u64 {
    let (value, mut count) = (Bytes::from(vec![b'0'; width]), 0);
    while Instant::now() < end {
        count += u64::from(partition.put("flood", value.clone()).timeout(limit).await.is_ok());
    }
    count
}

fn transaction(at_least: Option<Step>, steps: Vec<Step>) -> Transaction {
    let start = at_least.into_iter().fold(Transaction::new(), |so_far, least| {
        so_far.if_integer(least.key, Compare::GreaterOrEqual, least.number)
    });
    steps.into_iter().fold(start, |so_far, Step { kind, key, number, width }| match kind {
        StepKind::Put => {
            let digits = number.to_string();
            so_far.put(key, "0".repeat(width.saturating_sub(digits.len())) + &digits)
        }
        StepKind::Delete => so_far.delete(key),
        StepKind::Add => so_far.add(key, number),
        StepKind::Get => so_far.get(key),
        StepKind::Enqueue => so_far.enqueue(key.clone(), key, Duration::from_millis(number as u64)),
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
        failure: Some(Failure { fate, message: error.to_string(), request_id, birth_zone: None }),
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
