//! Prints a feed's records or a queue's timers, until Ctrl-C or until none come.
//!
//! **A time without batches proves idleness only if every partition has a leader, and no leader has anything.** Each node
//! says both, at its start and its end. If one cannot vouch for the first, the partitions are asked themselves.
//! Beside a node that was away it takes a longer time, throughout which the same nodes are silent.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use edgeward_backup::{Admin, Pace, find_unserved};
use edgeward_client::api::topology::Zone;
use edgeward_client::api::{FeedResponse, Keyspace, json};
use edgeward_client::{BoxFuture, Client, Error};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::output::{Output, printable};

/// A node that takes longer to answer may have been away.
const PROMPT: Duration = Duration::from_secs(1);
/// A busy consumer has its next batch by then, and so asks nobody.
const BETWEEN_BATCHES: Duration = Duration::from_millis(200);
/// Enough for an election, and for the lease of a batch that a returning node gave to an abandoned poll.
const SETTLING: Duration = Duration::from_secs(12);

/// Asks a consumer's nodes, and gives each with its backlog.
pub(super) type RollCall =
    Box<dyn Fn() -> BoxFuture<'static, Vec<(u32, FeedResponse)>> + Send + Sync>;

pub(super) struct Printer {
    client: Client,
    keyspace: String,
    /// If any were named, it may not get what others lead in place of a dead one.
    zones: Vec<String>,
    roll_call: RollCall,
    until_idle: Duration,
    ctrl_c: BoxFuture<'static, io::Result<()>>,
}

impl Printer {
    pub(super) fn new(
        client: &Client,
        (keyspace, zones): (String, &[String]),
        roll_call: RollCall,
        until_idle: Option<Duration>,
    ) -> Self {
        let (client, until_idle) = (client.clone(), until_idle.unwrap_or(Duration::MAX));
        let ctrl_c = Box::pin(tokio::signal::ctrl_c());
        Self { client, keyspace, zones: zones.into(), roll_call, until_idle, ctrl_c }
    }

    /// Gives how many there were once all are printed, or `None` if the command should end.
    pub(super) async fn print<M: prost::Message + prost::Name>(
        &mut self,
        next: impl Future<Output = Result<Vec<M>, Error>>,
    ) -> Result<Option<usize>> {
        let print = async {
            let scope = (&self.keyspace[..], &self.zones[..]);
            let idle = until_idle(&self.client, scope, &self.roll_call, self.until_idle);
            let batch = tokio::select! {
                biased;
                batch = next => batch,
                idle = idle => return idle.map(|()| None),
            };
            let lines = Vec::from_iter(batch?.iter().map(|it| format!("{}\n", json::to_json(it))));
            write(lines.concat()).await?;
            Ok(Some(lines.len()))
        };
        tokio::select! {
            printed = print => printed,
            _ = &mut self.ctrl_c => Ok(None),
        }
    }
}

/// What a consumer's nodes said at one time.
struct Roll {
    silent: Vec<u32>,
    /// Whether a node may have come back while it was asked, or may have yet to be succeeded.
    was_away: bool,
    /// Whether a partition may have no leader. With nothing waiting, a lag is that of one which has just left.
    has_doubts: bool,
    /// The nodes that may have something.
    waiting: BTreeSet<u32>,
    /// How many partitions of all nodes may. That falls while a new queue looks through them.
    count: u64,
}

impl Roll {
    async fn take(call: &RollCall, client: &Client) -> Self {
        let (asked, answers) = (Instant::now(), call().await);
        let (mut heard, silent): (BTreeMap<_, _>, BTreeMap<_, _>) =
            answers.into_iter().partition(|it| it.1.waiting_partitions.is_some());
        for node in
            Vec::from_iter(client.topology().zones.iter().flat_map(|it| left_out(it, &heard)))
        {
            heard.remove(&node);
        }
        Self {
            was_away: !silent.is_empty() || asked.elapsed() > PROMPT,
            silent: silent.into_keys().collect(),
            has_doubts: heard.iter().any(|(node, it)| !it.covers.contains(node) || it.lag_ms > 0),
            waiting: heard
                .iter()
                .filter(|it| it.1.waiting_partitions > Some(0))
                .map(|it| *it.0)
                .collect(),
            count: heard.values().filter_map(|it| it.waiting_partitions).map(u64::from).sum(),
        }
    }
}

/// The nodes that have yet to say that they have nothing. Not all need say so at once, since each new timer of any
/// queue takes a look. But they must if a partition may have gone from one to another.
#[derive(Default)]
struct Unclear(Option<BTreeSet<u32>>);

impl Unclear {
    /// Gives one of them, after the last two rolls.
    fn after(&mut self, before: &Roll, after: &Roll) -> Option<u32> {
        let nodes = match self.0.take().filter(|_| !before.has_doubts && !after.has_doubts) {
            Some(nodes) => &nodes & &after.waiting,
            None => &before.waiting | &after.waiting,
        };
        self.0.insert(nodes).first().copied()
    }
}

/// The nodes that answer, but in whose place most of the zone leads. What they think they have is out of date.
fn left_out(zone: &Zone, heard: &BTreeMap<u32, FeedResponse>) -> Vec<u32> {
    let nodes = zone.sites.iter().flat_map(|it| &it.nodes).map(|it| it.id);
    let (sure, unsure): (Vec<_>, Vec<_>) =
        nodes.filter(|it| heard.contains_key(it)).partition(|it| heard[it].covers.contains(it));
    let is_covered = |node| sure.iter().all(|it| heard[it].covers.contains(node));
    if sure.len() > unsure.len() && unsure.iter().all(is_covered) { unsure } else { Vec::new() }
}

/// Ends after a `period` in which a consumer would have got whatever there is.
async fn until_idle(
    client: &Client,
    scope: (&str, &[String]),
    call: &RollCall,
    period: Duration,
) -> Result<()> {
    let first = async {
        sleep(BETWEEN_BATCHES).await;
        Roll::take(call, client).await
    };
    let ((), mut before) = tokio::join!(sleep(period), first);
    // `unserved` is what the partitions said, if they were asked just before.
    let (mut has_settled, mut unserved, mut since) = (false, None, None::<(u64, Instant)>);
    let mut unclear = Unclear::default();
    loop {
        client.until_served().await?;
        let mut after = Roll::take(call, client).await;
        if since.is_none() {
            check_zones(client, scope, &after.silent).await?;
        }
        let mut is_steady = after.silent == before.silent;
        if !after.silent.is_empty() {
            after = Roll::take(call, client).await;
            is_steady &= after.silent == before.silent;
        }
        if !is_steady || !has_settled && (before.was_away || after.was_away) {
            sleep(SETTLING).await;
            (before, has_settled, unserved, since) = (after, true, None, None);
            unclear = Unclear::default();
            continue;
        }
        // It waits on while fewer wait than ever.
        let now = (after.count, Instant::now());
        let (_, since) = *since.insert(since.map_or(now, |it| now.min(it)));
        let why = match (unclear.after(&before, &after), unserved.take()) {
            (Some(node), _) => Some(format!("n{node} cannot give it, or another consumer has it")),
            (None, Some(None)) => return Ok(()),
            _ if !before.has_doubts && !after.has_doubts => return Ok(()),
            (None, Some(why)) => why,
            (None, None) if after.has_doubts => {
                unserved = Some(why_unserved(client, scope).await);
                None
            }
            (None, None) => None,
        };
        if let Some(why) = why.filter(|_| since.elapsed() > SETTLING) {
            bail!("nothing has come, but more may wait: {why}");
        }
        sleep(BETWEEN_BATCHES).await;
        before = after;
    }
}

/// Asks each partition. `None` if all serve.
async fn why_unserved(client: &Client, (keyspace, zones): (&str, &[String])) -> Option<String> {
    match find_unserved(&hurried(client), keyspace, zones).await {
        Ok(name) => Some(format!("{keyspace}/{} does not serve", printable(&name?))),
        Err(error) => Some(error.to_string()),
    }
}

fn hurried(client: &Client) -> Admin {
    Admin::new(client.clone(), Pace::default(), |_, _| {}).in_a_hurry()
}

/// Fails if a partition does not serve. They are asked only if more is `silent` than the keyspace survives.
async fn check_zones(
    client: &Client,
    (keyspace, named): (&str, &[String]),
    silent: &[u32],
) -> Result<()> {
    if silent.is_empty() {
        return Ok(());
    }
    let settings = client.keyspaces().await?.into_iter().find(|it| it.name == keyspace);
    let Keyspace { zones: allowed, f_d, f_z, .. } = settings.unwrap_or_default();
    let (given_up, topology) = (hurried(client).given_up_zones(keyspace).await?, client.topology());
    let counts = |it| (allowed.is_empty() || allowed.contains(it)) && !given_up.contains(it);
    let zones = topology.zones.iter().filter(|it| has_failed(it, silent, f_d) && counts(&it.name));
    let zones = Vec::from_iter(zones);
    if zones.len() <= if named.is_empty() { f_z as usize } else { 0 } {
        return Ok(());
    }
    let lacks_quorum = |zone: &&Zone| {
        let nodes = zone.sites.iter().flat_map(|it| &it.nodes);
        nodes.filter(|it| !silent.contains(&it.id)).count() <= f_d as usize
    };
    let why = if !named.is_empty() && f_z > 0 && zones.iter().any(lacks_quorum) {
        "other zones lead its partitions now".to_owned()
    } else {
        let Some(why) = why_unserved(client, (keyspace, named)).await else { return Ok(()) };
        why
    };
    let zones = Vec::from_iter(zones.iter().map(|it| it.name.as_str())).join(" or ");
    bail!("no node of zone {zones} answers, or too few do, so more may wait there: {why}")
}

/// Whether the `silent` nodes may be all of the zone, or most of some group in it.
fn has_failed(zone: &Zone, silent: &[u32], f_d: u32) -> bool {
    let nodes = || zone.sites.iter().flat_map(|site| site.nodes.iter().map(move |it| (site, it)));
    // Nodes of one site whose hosts are not known hold no majority of a group, if the zone has sites enough.
    let hosts =
        BTreeSet::from_iter(nodes().filter(|(_, it)| silent.contains(&it.id)).map(|(site, it)| {
            (&site.name, &it.host, (it.host.is_empty() && zone.assumes_hosts).then_some(it.id))
        }));
    hosts.len() > f_d as usize
        || !hosts.is_empty() && nodes().all(|(_, it)| silent.contains(&it.id))
}

/// A full pipe blocks, so this takes a thread that the command's end does not wait for.
async fn write(text: String) -> Result<()> {
    let (sender, written) = oneshot::channel();
    std::thread::spawn(move || {
        let mut output = Output::new(true);
        sender.send(output.raw(text.as_bytes()).and_then(|()| Ok(output.check_open()?)))
    });
    written.await?
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After each roll but the first.
    fn unclear(rolls: &[&[u32]], has_doubts: bool) -> Vec<Option<u32>> {
        let roll = |nodes: &&[u32]| {
            let waiting = nodes.iter().copied().collect();
            Roll { silent: Vec::new(), was_away: false, has_doubts, waiting, count: 0 }
        };
        let (rolls, mut unclear) = (Vec::from_iter(rolls.iter().map(roll)), Unclear::default());
        rolls.windows(2).map(|it| unclear.after(&it[0], &it[1])).collect()
    }

    #[test]
    fn nodes_that_look_at_new_timers_by_turns_are_idle_unless_partitions_move() {
        let by_turns: [&[u32]; 4] = [&[0], &[1], &[0, 2], &[1]];
        assert_eq!(unclear(&by_turns, false), [Some(0), Some(0), None]);
        assert_eq!(unclear(&by_turns, true), [Some(0); 3]);
        assert_eq!(unclear(&[&[], &[1], &[0, 1], &[1]], false), [Some(1); 3]);
    }
}
