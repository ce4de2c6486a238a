//! `edgeward txn` and `issue`, and their little language.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::action_result::Kind;
use edgeward_client::api::{IssuePartitionResponse, WriteResponse};
use edgeward_client::{Compare, Transaction};

use super::keys::Once;
use super::output::{Output, printable};
use super::{Run, Target, parse_address};
use crate::connection::Options;

const CONDITIONS: &str = "'exists KEY', 'absent KEY', 'KEY >= INTEGER', 'value KEY = TEXT' or \
                          'version KEY = NUMBER', with any of = != < <= > >=";
const ACTIONS: &str = "'put KEY VALUE', 'del KEY', 'del-prefix PREFIX', 'add KEY INTEGER', \
                       'max KEY INTEGER', 'get KEY', 'enqueue QUEUE DELAY PAYLOAD' or 'ack KEY'";

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  edgeward txn local/alice --if 'gold >= 30' 'add gold -30' 'put lantern lit'"
)]
pub(crate) struct Txn {
    #[command(flatten)]
    target: Target,
    #[arg(long = "if", value_name = "CONDITION", value_parser = condition, help = CONDITIONS)]
    conditions: Vec<Step>,
    #[arg(value_name = "ACTION", value_parser = action, required = true, help = ACTIONS)]
    actions: Vec<Step>,
    #[command(flatten)]
    once: Once,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  match=$(edgeward issue local --prefix match --lifetime 1h 'put round 1')\n  edgeward get $match round",
    mut_arg("request_id", |it| it.requires("birth_zone"))
)]
pub(crate) struct Issue {
    keyspace: String,
    #[arg(value_name = "ACTION", value_parser = action, help = ACTIONS)]
    actions: Vec<Step>,
    /// The partition finishes after this long, such as 1h, unless it is deleted sooner
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lifetime: Duration,
    /// Begin the name with this
    #[arg(long, default_value = "")]
    prefix: String,
    /// With --request-id: the zone in which the call is first made. A repeat must name the same
    #[arg(long, value_name = "ZONE", requires = "request_id")]
    birth_zone: Option<String>,
    #[command(flatten)]
    once: Once,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  edgeward trade --if 'local/alice: gold >= 30' 'local/alice: add gold -30' 'local/bob: add gold 30'"
)]
pub(crate) struct Trade {
    /// 'KEYSPACE/PARTITION: ' and then a condition, as in txn
    #[arg(long = "if", value_name = "CONDITION", value_parser = |it: &str| placed(it, condition))]
    conditions: Vec<PlacedStep>,
    /// 'KEYSPACE/PARTITION: ' and then an action, as in txn
    #[arg(value_name = "ACTION", value_parser = |it: &str| placed(it, action), required = true)]
    actions: Vec<PlacedStep>,
    /// Have this partition of the trade decide it. A busy one serves most trades so
    #[arg(long, value_name = "KEYSPACE/PARTITION", value_parser = parse_address)]
    decider: Option<(String, String)>,
    #[command(flatten)]
    once: Once,
}

/// With its keyspace and its partition.
type PlacedStep = ((String, String), Step);

/// One condition or action, as it was typed and as a transaction of its own.
#[derive(Clone)]
struct Step(String, Transaction);

impl Step {
    /// An acknowledgement is a condition as well as an action.
    fn take_condition(&mut self) -> Option<Self> {
        let (conditions, actions) = (std::mem::take(&mut self.1.conditions), Vec::new());
        (!conditions.is_empty()).then(|| Self(self.0.clone(), Transaction { conditions, actions }))
    }
}

impl Run for Txn {
    async fn run(mut self, options: &Options, output: &mut Output) -> Result<bool> {
        self.conditions.extend(self.actions.iter_mut().filter_map(Step::take_condition));
        let transaction = Transaction {
            conditions: self.conditions.iter().flat_map(|step| step.1.conditions.clone()).collect(),
            actions: self.actions.iter().flat_map(|step| step.1.actions.clone()).collect(),
        };
        let partition = self.once.connect(self.target.open(options)).await?;
        let written = self.once.write(partition.transact(transaction)).await?;
        let done = format!("Done, at version {}", written.version);
        show(&written, &done, (&self.conditions, &self.actions), output)
    }
}

impl Run for Trade {
    async fn run(mut self, options: &Options, output: &mut Output) -> Result<bool> {
        let placed = |(at, step): &mut PlacedStep| Some((at.clone(), step.take_condition()?));
        self.conditions.extend(self.actions.iter_mut().filter_map(placed));
        let client = self.once.connect(options.connect()).await?;
        // The parts are in the order in which the actions first name them, and then the conditions.
        let mut addresses = Vec::new();
        for (address, _) in self.actions.iter().chain(&self.conditions) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        let parts = Vec::from_iter(addresses.iter().map(|&address| {
            let own = || self.conditions.iter().chain(&self.actions).filter(|it| it.0 == *address);
            let transaction = Transaction {
                conditions: own().flat_map(|(_, step)| step.1.conditions.clone()).collect(),
                actions: own().flat_map(|(_, step)| step.1.actions.clone()).collect(),
            };
            (client.partition(address.0.clone(), address.1.clone()), transaction)
        }));
        let mut trade = client.trade(parts.iter().map(|it| (&it.0, it.1.clone())));
        if let Some((keyspace, name)) = self.decider {
            trade = trade.decided_by(&client.partition(keyspace, name));
        }
        let mut written = self.once.write(trade).await?;
        let places = typed_places(&self.conditions, &addresses);
        written.failed_condition = written.failed_condition.map(|sent| places[sent as usize]);
        let results = typed_places(&self.actions, &addresses).into_iter().zip(written.results);
        written.results = BTreeMap::from_iter(results).into_values().collect();
        let [conditions, actions] = [self.conditions, self.actions]
            .map(|steps| Vec::from_iter(steps.into_iter().map(|(_, step)| step)));
        show(&written, "Done", (&conditions, &actions), output)
    }
}

/// Where each step was typed, in the order of the parts, which is that of the answer.
fn typed_places(steps: &[PlacedStep], addresses: &[&(String, String)]) -> Vec<u32> {
    let own = |address| (0..).zip(steps).filter(move |(_, step)| &step.0 == address);
    addresses.iter().copied().flat_map(own).map(|(place, _)| place).collect()
}

fn show(
    written: &WriteResponse,
    done: &str,
    (conditions, actions): (&[Step], &[Step]),
    output: &mut Output,
) -> Result<bool> {
    let failed = written.failed_condition.and_then(|index| conditions.get(index as usize));
    let mut text = match failed {
        Some(Step(condition, _)) => {
            format!("Nothing was changed: '{condition}' does not hold.\n")
        }
        None => format!("{done}.\n"),
    };
    for (Step(action, _), result) in actions.iter().zip(&written.results) {
        let result = match &result.kind {
            None => "saved".to_owned(),
            Some(Kind::Existed(existed)) => if *existed { "deleted" } else { "(absent)" }.into(),
            Some(Kind::Sum(sum)) => sum.to_string(),
            Some(Kind::Max(max)) if max.raised => format!("{} (raised)", max.value),
            Some(Kind::Max(max)) => format!("{} (unchanged)", max.value),
            Some(Kind::DeletedRange(it)) if it.more => {
                format!("{} deleted, and more remain", it.count)
            }
            Some(Kind::DeletedRange(it)) => format!("{} deleted", it.count),
            Some(Kind::Got(got)) => {
                got.item.as_ref().map_or("(absent)".into(), |it| printable(&it.value))
            }
        };
        writeln!(text, "  {action}\t{result}")?;
    }
    output.show(written, &text)?;
    Ok(written.failed_condition.is_none())
}

/// Reads `KEYSPACE/PARTITION: STEP`.
fn placed(text: &str, parse: fn(&str) -> Result<Step, String>) -> Result<PlacedStep, String> {
    let (address, step) =
        text.split_once(": ").ok_or("begin with its partition, as in 'local/alice: get gold'")?;
    Ok((parse_address(address)?, Step(text.into(), parse(step)?.1)))
}

impl Run for Issue {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let hint = |zone: &str| _ = options.repeat_flags.set(format!(" --birth-zone {zone}"));
        self.birth_zone.as_deref().inspect(|zone| hint(zone));
        let client = self.once.connect(options.connect()).await?;
        let zone = self.birth_zone.unwrap_or_else(|| client.zone());
        hint(&zone);
        let mut first = Transaction::new();
        for Step(_, step) in self.actions {
            first.conditions.extend(step.conditions);
            first.actions.extend(step.actions);
        }
        let issue = client.issue(self.keyspace, self.lifetime, first);
        let issue = issue.prefix(self.prefix).birth_zone(zone);
        let issued = self.once.id().into_iter().fold(issue, |it, id| it.request_id(id)).await?;
        let (keyspace, partition) = (issued.partition.keyspace(), issued.partition.name().clone());
        let text = format!("{keyspace}/{}", printable(&partition));
        let (ends_at_ms, write) = (issued.ends_at_ms, Some(issued.written));
        output.show(&IssuePartitionResponse { partition, ends_at_ms, write }, &text)?;
        Ok(true)
    }
}

fn condition(text: &str) -> Result<Step, String> {
    let parse = || {
        let (empty, words) = (Transaction::new(), text.splitn(4, ' ').collect::<Vec<_>>());
        Some(match words[..] {
            ["exists", key] => empty.if_exists(key.to_owned()),
            ["absent", key] => empty.if_absent(key.to_owned()),
            ["value", key, sign, value] => {
                empty.if_value(key.to_owned(), compare(sign)?, value.to_owned())
            }
            ["version", key, sign, number] => {
                empty.if_version(key.to_owned(), compare(sign)?, number.parse().ok()?)
            }
            [key, sign, number] => {
                empty.if_integer(key.to_owned(), compare(sign)?, number.parse().ok()?)
            }
            _ => return None,
        })
    };
    parse().map(|step| Step(text.into(), step)).ok_or_else(|| format!("expected {CONDITIONS}"))
}

fn action(text: &str) -> Result<Step, String> {
    let parse = || {
        let (empty, words) = (Transaction::new(), text.splitn(3, ' ').collect::<Vec<_>>());
        Some(match words[..] {
            ["put", key, value] => empty.put(key.to_owned(), value.to_owned()),
            ["del", key] => empty.delete(key.to_owned()),
            ["add", key, delta] => empty.add(key.to_owned(), delta.parse().ok()?),
            ["max", key, value] => empty.max(key.to_owned(), value.parse().ok()?),
            ["del-prefix", prefix] => empty.delete_prefix(prefix.to_owned()),
            ["enqueue", queue, rest] => {
                let (delay, payload) = rest.split_once(' ').unwrap_or((rest, ""));
                empty.enqueue(queue, payload.to_owned(), humantime::parse_duration(delay).ok()?)
            }
            ["ack", key] => empty.acknowledge(key.to_owned()),
            ["get", key] => empty.get(key.to_owned()),
            _ => return None,
        })
    };
    parse().map(|step| Step(text.into(), step)).ok_or_else(|| format!("expected {ACTIONS}"))
}

fn compare(sign: &str) -> Option<Compare> {
    Some(match sign {
        "=" | "==" => Compare::Equal,
        "!=" => Compare::NotEqual,
        "<" => Compare::Less,
        "<=" => Compare::LessOrEqual,
        ">" => Compare::Greater,
        ">=" => Compare::GreaterOrEqual,
        _ => return None,
    })
}
