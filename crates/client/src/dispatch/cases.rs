//! Runs the table of cases that every SDK must pass. `docs/reference/sdk-behaviour.md` explains its steps.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use edgeward_api::{Error, Fate, Reason, Reply, ReplyBatch, Topology, reply, topology};
use serde::Deserialize;

use super::world::{World, success};

/// Pauses are drawn at random, so each case runs this many times.
const SEEDS: u64 = 3;

static TABLE: LazyLock<Table> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../../sdk/cases.json")).unwrap());

#[derive(Deserialize)]
struct Table {
    site: String,
    zones: Vec<Zone>,
    cases: Vec<Case>,
}

#[derive(Deserialize)]
struct Zone {
    name: String,
    round_trips_ms: Vec<u32>,
    sites: Vec<Site>,
}

#[derive(Deserialize)]
struct Site {
    name: String,
    nodes: Vec<u32>,
}

#[derive(Deserialize)]
struct Case {
    name: String,
    #[serde(default)]
    player: bool,
    steps: Vec<Step>,
}

#[derive(Debug, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
enum Step {
    Start {
        call: String,
        op: Option<String>,
        partition: Option<String>,
        count: Option<usize>,
        timeout_ms: Option<u64>,
    },
    Learn {
        partition: Option<String>,
        leader: u32,
        successor: Option<u32>,
    },
    Wait {
        ms: u32,
    },
    Expect(Expectation),
    Reply {
        call: String,
        attempt: Option<usize>,
        leader: Option<u32>,
        error: Option<Failure>,
        #[serde(default)]
        more: bool,
    },
    Set(Settings),
    Close {
        nodes: Vec<u32>,
        count: Option<usize>,
        error: Option<Failure>,
    },
    Outcome {
        call: String,
        state: String,
        error: Option<Failure>,
        #[serde(default)]
        placement: bool,
    },
    Streams {
        nodes: Vec<u32>,
        count: Option<usize>,
    },
    Demand {
        nodes: Vec<u32>,
        calls: u64,
    },
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Expectation {
    ms: u32,
    call: String,
    attempts: [usize; 2],
    at: Option<Vec<u32>>,
    timeout_ms: Option<[u32; 2]>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    nodes: Vec<u32>,
    silent: Option<bool>,
    avoid: Option<bool>,
    slow: Option<bool>,
    cut_off: Option<bool>,
    deaf: Option<bool>,
    room: Option<u64>,
    destination_limit: Option<u32>,
    max_wait_ms: Option<u32>,
    min_time_ms: Option<u32>,
    receiving: Option<bool>,
    #[serde(default)]
    down: Vec<u32>,
    refuse: Option<Failure>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Failure {
    reason: String,
    fate: String,
    leader: Option<u32>,
    retry_after_ms: u32,
}

impl Failure {
    fn error(&self) -> Option<Error> {
        let mut error = Error::new(Reason::from_str_name(&self.reason)?, "scripted");
        error.set_fate(Fate::from_str_name(&self.fate)?);
        Some(Error { leader: self.leader, retry_after_ms: self.retry_after_ms, ..error })
    }
}

/// The table's topology.
pub(super) fn topology() -> Topology {
    let node =
        |id: u32| topology::Node { id, client_address: format!("n{id}"), ..Default::default() };
    let site = |it: &Site| topology::Site {
        name: it.name.clone(),
        nodes: it.nodes.iter().copied().map(node).collect(),
    };
    let zone = |it: &Zone| topology::Zone {
        name: it.name.clone(),
        sites: it.sites.iter().map(site).collect(),
        round_trips_ms: it.round_trips_ms.clone(),
        ..Default::default()
    };
    Topology { zones: TABLE.zones.iter().map(zone).collect(), ..Default::default() }
}

#[test]
fn every_case_passes() {
    let run = |case: &Case| {
        let error = (0..SEEDS).try_for_each(|seed| run_case(case, seed)).err()?;
        Some(format!("{}: {error:#}\n", case.name))
    };
    let failures: String = TABLE.cases.iter().filter_map(run).collect();
    assert!(failures.is_empty(), "{failures}");
}

fn run_case(case: &Case, seed: u64) -> Result<()> {
    let topology = Topology { one_socket: case.player, ..topology() };
    let mut world = World::new(&topology, &TABLE.site, seed);
    for (step, number) in case.steps.iter().zip(1..) {
        run_step(&mut world, step).with_context(|| format!("seed {seed}, step {number}"))?;
    }
    ensure!(world.unexpected.is_empty(), "no step expected {:?}", world.unexpected[0]);
    Ok(())
}

fn run_step(world: &mut World, step: &Step) -> Result<()> {
    match step {
        Step::Start { call, op, partition, count, timeout_ms } => {
            let (op, partition) = (op.as_deref().unwrap_or("put"), partition.as_deref());
            for _ in 0..count.unwrap_or(1) {
                world.start(call, op, partition.unwrap_or("p"), timeout_ms.unwrap_or(3000));
            }
        }
        Step::Learn { partition, leader, successor } => {
            world.learn(partition.as_deref().unwrap_or("p"), *leader, *successor);
        }
        Step::Wait { ms } => world.run(*ms),
        Step::Expect(expectation) => expect(world, expectation)?,
        Step::Reply { call, attempt, leader, error, more } => {
            let error = error.as_ref().map(|it| reply::Response::Error(it.error().unwrap()));
            let response = error.or(Some(success(*leader)));
            world.reply_with(call, *attempt, &Reply { response, more: *more, ..Reply::default() });
        }
        Step::Set(settings) => set(world, settings),
        Step::Close { nodes, count, error } => {
            let why = error.as_ref().and_then(Failure::error);
            let why = why.unwrap_or_else(|| Error::new(Reason::Unreachable, "reset"));
            let open = Vec::from_iter(nodes.iter().filter_map(|it| world.node(*it).stream.take()));
            ensure!(open.len() == count.unwrap_or(nodes.len()), "{} had a stream", open.len());
            for id in open {
                world.dispatcher.handle_closed(world.now, id, why.clone());
            }
        }
        Step::Outcome { call, state, error, placement } => {
            world.run(1);
            let expected = error.as_ref().and_then(Failure::error);
            check_outcome(world, call, state, expected.as_ref(), *placement)?;
        }
        Step::Streams { nodes, count } => {
            let open = world.nodes.iter().filter(|(_, it)| it.stream.is_some() && it.has_opened);
            let open: Vec<_> = open.map(|(node, _)| *node).collect();
            let is_right = open.len() == count.unwrap_or(nodes.len());
            ensure!(
                is_right && open.iter().all(|it| nodes.contains(it)),
                "these are open: {open:?}"
            );
        }
        Step::Demand { nodes, calls } => {
            let demand: u64 = nodes.iter().map(|node| world.node(*node).demand).sum();
            ensure!(demand == *calls, "the demand is {demand}");
        }
    }
    Ok(())
}

fn expect(world: &mut World, expected: &Expectation) -> Result<()> {
    world.run(expected.ms);
    let attempts: Vec<_> = world.unexpected.extract_if(.., |it| it.0 == expected.call).collect();
    let [least, most] = expected.attempts;
    ensure!((least..=most).contains(&attempts.len()), "there were {} attempts", attempts.len());
    for (_, node, timeout_ms) in attempts {
        ensure!(expected.at.as_ref().is_none_or(|at| at.contains(&node)), "one went to n{node}");
        let [least, most] = expected.timeout_ms.unwrap_or([1, u32::MAX]);
        ensure!((least..=most).contains(&timeout_ms), "one had {timeout_ms} ms");
    }
    Ok(())
}

fn set(world: &mut World, settings: &Settings) {
    for id in &settings.nodes {
        let node = world.node(*id);
        let pong = node.silent;
        node.silent = settings.silent.unwrap_or(node.silent);
        node.avoid = settings.avoid.unwrap_or(node.avoid);
        node.slow = settings.slow.unwrap_or(node.slow);
        node.cut_off = settings.cut_off.unwrap_or(node.cut_off);
        node.deaf = settings.deaf.unwrap_or(node.deaf);
        node.call_limit = settings.room.map(|room| node.received + room).or(node.call_limit);
        node.destination_limit = settings.destination_limit.unwrap_or(node.destination_limit);
        node.max_wait_ms = settings.max_wait_ms.unwrap_or(node.max_wait_ms);
        node.min_time_ms = settings.min_time_ms.unwrap_or(node.min_time_ms);
        node.receiving = settings.receiving.unwrap_or(node.receiving);
        if let Some(refusal) = &settings.refuse {
            node.refuses_with = refusal.error();
        }
        world.say(*id, ReplyBatch { pong, down: settings.down.clone(), ..Default::default() });
    }
}

fn check_outcome(
    world: &World,
    name: &str,
    state: &str,
    expected: Option<&Error>,
    is_placement: bool,
) -> Result<()> {
    for call in &world.calls[name] {
        match (state, &*call.outcome.lock().unwrap(), expected) {
            ("pending", None, _) | ("succeeded", Some(Ok(_)), _) => {}
            ("failed", Some(Err(error)), Some(expected))
                if (error.reason, error.fate) == (expected.reason, expected.fate) =>
            {
                ensure!(
                    error.request_id.is_empty() == (error.fate() != Fate::Unknown || is_placement),
                    "{error:?}"
                );
            }
            (_, other, _) => bail!("the outcome is {other:?}"),
        }
    }
    Ok(())
}
