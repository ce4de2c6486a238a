//! The commands that talk to a running cluster.

mod accept_time;
mod backup;
mod batches;
mod cluster;
mod erase;
mod feed;
mod feed_lags;
mod follow;
mod forks;
mod grant;
mod history;
mod host_notes;
mod invite;
mod keys;
mod keyspace;
mod lines;
mod long_scan;
mod lost;
mod nearby;
mod outage;
mod output;
mod pacing;
mod placement;
mod progress;
mod renew;
mod schedule;
mod signing_key;
mod status;
mod timers;
mod token;
mod top;
mod topology;
mod transfers;
mod txn;
mod upgrade;
mod vouch;
mod waits;
mod weak_directory;

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::process::ExitCode;

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::{Error, Fate, Partition};
use serde_json::json;

pub(crate) use self::cluster::reliance;
pub(super) use self::output::Output;
pub(crate) use self::topology::topology_file;
use super::EXIT_UNKNOWN;
use crate::connection::{Options, advice};

/// The key is absent, a condition failed, or `status --check` found a problem.
const EXIT_NO: u8 = 3;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Read a key. Exits with 3 if it is absent
    Get(Remote<keys::Get>),
    /// Set a key
    Put(Remote<keys::Put>),
    /// Delete a key, a range of keys, or a whole partition
    Del(Remote<keys::Del>),
    /// Delete partitions for good: from results, watches, feeds, old editions, later restores and the disks
    Erase(Remote<erase::Args>),
    /// List a partition's keys in order
    Scan(Remote<keys::Scan>),
    /// Count a partition's keys, or those of a range
    Count(Remote<keys::Count>),
    /// Change several keys at once, if conditions hold. Exits with 3 if one does not
    Txn(Remote<txn::Txn>),
    /// Like txn, in several partitions at once
    Trade(Remote<txn::Trade>),
    /// Create a partition for a match, and print the name that the cluster gives it
    Issue(Remote<txn::Issue>),
    /// Print a partition's changes as they happen
    Watch(Remote<keys::Watch>),
    /// Print every change in a keyspace as JSON lines, as one of a group of consumers
    Feed(Remote<feed::Args>),
    /// Print a queue's timers as JSON lines when they are due, as one of its workers
    Timers(Remote<timers::Args>),
    /// Show who changed what in a partition, and with whom it traded, from a continuous backup
    History(Remote<history::Args>),
    /// Delete a partition after a while, or cancel that
    Expire(Remote<keys::Expire>),
    /// Show a partition's leader, replicas, intents and recent moves
    Where(Remote<placement::Where>),
    /// Move a partition's leader to a site
    Move(Remote<placement::Move>),
    /// Move a partition's leader to a site, and keep it there
    Pin(Remote<placement::Pin>),
    /// Let a pinned partition follow its requests again
    Unpin(Remote<placement::Unpin>),
    /// List, create, alter or drop keyspaces
    Keyspace(Remote<keyspace::Args>),
    /// List a keyspace's partitions in order
    Ls(Remote<keyspace::Ls>),
    /// Write a keyspace's partitions and keys as JSON lines
    Export(Remote<lines::Export>),
    /// Write the keys in a file of JSON lines to a keyspace
    Import(Remote<lines::Import>),
    /// Back up a keyspace once or on a schedule, or list or verify backups
    Backup(Remote<backup::Args>),
    /// Load a backup, or rewind to a moment. Exits with 4 if it left some partitions alone, or with 3 if that was all of them
    Restore(Remote<backup::Restore>),
    /// List or restore the partitions of a zone that is gone for good
    Lost(Remote<lost::Args>),
    /// List or save the copies that hold writes which their partitions lost to old disks
    Forks(Remote<forks::Args>),
    /// Add, drain or remove nodes, sites and zones, or renew their certificates
    Cluster(Remote<cluster::Args>),
    /// Create, show or revoke tokens
    Token(Remote<token::Args>),
    /// Make, add, list or retire the keys that sign tokens
    SigningKey(Remote<signing_key::Args>),
    /// Show every node, what is wrong, and what to do about it
    Status(Remote<status::Args>),
    /// Show the busiest and the largest partitions, or the most written keys of one
    Top(Remote<top::Top>),
}

/// A command's own arguments, and those that say where the cluster is.
#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Remote<T: clap::Args> {
    #[command(flatten)]
    args: T,
    #[command(flatten)]
    options: Options,
}

/// What a command does once its arguments are read.
trait Run: clap::Args {
    /// Whether a no means that some of its work was left undone, while the rest may have been done.
    const CAN_BE_PARTLY_DONE: bool = false;

    /// Returns whether the answer was yes.
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool>;
}

pub(crate) fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Get(remote) => execute(remote),
        Command::Put(remote) => execute(remote),
        Command::Del(remote) => execute(remote),
        Command::Erase(remote) => execute(remote),
        Command::Scan(remote) => execute(remote),
        Command::Count(remote) => execute(remote),
        Command::Txn(remote) => execute(remote),
        Command::Trade(remote) => execute(remote),
        Command::Issue(remote) => execute(remote),
        Command::Watch(remote) => execute(remote),
        Command::Feed(remote) => execute(remote),
        Command::Timers(remote) => execute(remote),
        Command::History(remote) => execute(remote),
        Command::Expire(remote) => execute(remote),
        Command::Where(remote) => execute(remote),
        Command::Move(remote) => execute(remote),
        Command::Pin(remote) => execute(remote),
        Command::Unpin(remote) => execute(remote),
        Command::Keyspace(remote) => execute(remote),
        Command::Ls(remote) => execute(remote),
        Command::Export(remote) => execute(remote),
        Command::Import(remote) => execute(remote),
        Command::Backup(remote) => execute(remote),
        Command::Restore(remote) => execute(remote),
        Command::Forks(remote) => execute(remote),
        Command::Lost(remote) => execute(remote),
        Command::Cluster(remote) => execute(remote),
        Command::Token(remote) => execute(remote),
        Command::SigningKey(remote) => execute(remote),
        Command::Status(remote) => execute(remote),
        Command::Top(remote) => execute(remote),
    }
}

fn execute<T: Run>(Remote { args, options }: Remote<T>) -> Result<ExitCode> {
    let runtime = crate::commands::runtime()?;
    let mut output = Output::new(options.json);
    let error = match runtime.block_on(args.run(&options, &mut output)) {
        Ok(true) => return Ok(ExitCode::SUCCESS),
        Ok(false) if T::CAN_BE_PARTLY_DONE && !options.footprint.is_empty() => {
            return Ok(EXIT_UNKNOWN.into());
        }
        Ok(false) => return Ok(EXIT_NO.into()),
        // Whoever was reading, such as `head`, has seen enough.
        Err(error) if error.is::<output::Closed>() => return Ok(ExitCode::SUCCESS),
        Err(error) => error,
    };
    let refusal = error.downcast_ref::<Error>();
    if let Some(refusal) = refusal.filter(|_| options.json) {
        // The exit code says more than a failure to print would.
        output.line(json!({ "error": edgeward_client::api::json::to_json(refusal) })).ok();
    }
    eprintln!("error: {error:#}");
    refusal.and_then(|it| advice(it, &options)).inspect(|advice| eprintln!("hint: {advice}"));
    if refusal.is_none_or(|it| it.fate() != Fate::Unknown) {
        if options.footprint.is_empty() {
            return Ok(ExitCode::FAILURE);
        }
        eprintln!("note: some or all of the changes were made before that, or may have been");
    }
    Ok(EXIT_UNKNOWN.into())
}

/// The partition that a command is about.
#[derive(clap::Args)]
pub(crate) struct Target {
    /// Such as local/alice
    #[arg(value_name = "KEYSPACE/PARTITION", value_parser = parse_address)]
    partition: (String, String),
}

impl Target {
    async fn open(self, options: &Options) -> Result<Partition> {
        Ok(options.connect().await?.partition(self.partition.0, self.partition.1))
    }
}

fn parse_address(text: &str) -> Result<(String, String), String> {
    let (keyspace, name) =
        text.split_once('/').ok_or(format!("name its keyspace too, as in local/{text}"))?;
    Ok((keyspace.into(), name.into()))
}

fn bytes(argument: OsString) -> Bytes {
    argument.into_vec().into()
}
