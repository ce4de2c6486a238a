//! `edgeward get`, `put`, `del`, `scan`, `count`, `watch` and `expire`.

use std::ffi::OsString;
use std::fmt::Write;
use std::io::{IsTerminal, Read};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::action::DeleteRange;
use edgeward_client::api::action_result::Kind;
use edgeward_client::api::{Change, Edit, Item, WriteResponse, edit};
use edgeward_client::{Error, Fate, Operation, Partition, RequestId, Transaction};

use super::long_scan::LongScan;
use super::nearby::Nearby;
use super::output::{Output, printable, relative_time};
use super::{Run, Target, bytes};
use crate::connection::Options;

#[derive(clap::Args)]
pub(super) struct Once {
    /// Repeat an earlier write safely: a UUIDv7, or MILLISECONDS-TEXT
    #[arg(long, value_name = "ID")]
    request_id: Option<RequestId>,
}

impl Once {
    /// If no node can be reached, the write that this one repeats may still have applied.
    pub(super) async fn connect<T>(&self, connect: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(id) = self.request_id else { return connect.await };
        connect.await.map_err(|error| match error.downcast::<Error>() {
            Ok(error) => {
                Error { fate: Fate::Unknown.into(), request_id: id.to_string(), ..error }.into()
            }
            Err(other) => other,
        })
    }

    pub(super) async fn write(&self, write: Operation<WriteResponse>) -> Result<WriteResponse> {
        Ok(self.request_id.into_iter().fold(write, Operation::request_id).await?)
    }

    pub(super) fn id(&self) -> Option<RequestId> {
        self.request_id
    }
}

#[derive(clap::Args)]
pub(crate) struct Get {
    #[command(flatten)]
    target: Target,
    key: OsString,
    /// Print the value's bytes as they are, with no newline
    #[arg(long, conflicts_with = "json")]
    raw: bool,
    #[command(flatten)]
    nearby: Nearby,
}

impl Run for Get {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (partition, key) = (self.target.open(options).await?, bytes(self.key));
        let found = self.nearby.allow(partition.get(key.clone())).await?;
        match &found.item {
            _ if output.is_json => output.show(&found, "")?,
            Some(item) if self.raw => output.raw(&item.value)?,
            Some(item) if std::io::stdout().is_terminal() => output.line(printable(&item.value))?,
            Some(item) => output.raw(&[&item.value[..], b"\n"].concat())?,
            None => eprintln!("{partition:?} has no key {}", printable(&key)),
        }
        Ok(found.item.is_some())
    }
}

#[derive(clap::Args)]
pub(crate) struct Put {
    #[command(flatten)]
    target: Target,
    key: OsString,
    /// The value, or - to read it from standard input
    #[arg(allow_negative_numbers = true)]
    value: OsString,
    /// Remove the key after this long, such as 90s
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    ttl: Option<Duration>,
    #[command(flatten)]
    once: Once,
}

impl Run for Put {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (key, mut value) = (bytes(self.key), bytes(self.value));
        if value == "-" {
            let mut input = Vec::new();
            std::io::stdin().read_to_end(&mut input)?;
            value = input.into();
        }
        let partition = self.once.connect(self.target.open(options)).await?;
        let put = match self.ttl {
            Some(ttl) => partition.put_for(key, value, ttl),
            None => partition.put(key, value),
        };
        let written = self.once.write(put).await?;
        output.show(&written, &format!("Saved, at version {}.", written.version))?;
        Ok(true)
    }
}

#[derive(clap::Args)]
pub(crate) struct Del {
    #[command(flatten)]
    target: Target,
    #[arg(required_unless_present_any = ["all", "prefix", "start", "end"], conflicts_with_all = ["all", "prefix", "start", "end"])]
    key: Option<OsString>,
    /// Delete the whole partition
    #[arg(long, conflicts_with_all = ["prefix", "start", "end"])]
    all: bool,
    /// Delete it although items are travelling from or to it
    #[arg(long, requires = "all")]
    accept_loss: bool,
    /// Delete the keys that begin with this, in one write for every 1,000
    #[arg(long)]
    prefix: Option<OsString>,
    #[command(flatten)]
    bounds: Bounds,
    #[command(flatten)]
    once: Once,
}

impl Run for Del {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let partition = self.once.connect(self.target.open(options)).await?;
        let delete = match self.key {
            Some(key) => partition.delete(bytes(key)),
            None if self.all => {
                if !self.accept_loss {
                    super::transfers::refuse_if_travelling(&partition).await?;
                }
                partition.delete_partition()
            }
            None => {
                let (start, end) = self.bounds.into_bytes();
                let prefix = bytes(self.prefix.unwrap_or_default());
                let range = DeleteRange { start, end, prefix, limit: 0 };
                return delete_range(&partition, range, self.once, output).await;
            }
        };
        let written = self.once.write(delete).await?;
        let text = match written.results.first().and_then(|result| result.kind.as_ref()) {
            Some(Kind::Existed(false)) => "There was no such key.".to_owned(),
            _ => format!("Deleted, at version {}.", written.version),
        };
        output.show(&written, &text)?;
        Ok(true)
    }
}

/// With a request ID, every write has one that follows from it. A repeat then meets all their results.
async fn delete_range(
    partition: &Partition,
    range: DeleteRange,
    mut once: Once,
    output: &mut Output,
) -> Result<bool> {
    let mut total = 0;
    loop {
        let delete = Transaction::new().delete_range(range.clone());
        let mut written = once.write(partition.transact(delete)).await?;
        let Some(Kind::DeletedRange(deleted)) = &mut written.results[0].kind else {
            unreachable!("a range delete says what it deleted");
        };
        total += deleted.count;
        if !deleted.more {
            deleted.count = total;
            output.show(
                &written,
                &format!("Deleted {total} keys, at version {}.", written.version),
            )?;
            return Ok(true);
        }
        once.request_id = once.request_id.map(RequestId::successor);
    }
}

#[derive(clap::Args)]
pub(crate) struct Expire {
    #[command(flatten)]
    target: Target,
    /// When to delete it, such as 10m
    #[arg(value_name = "DURATION", value_parser = humantime::parse_duration, required_unless_present = "never")]
    after: Option<Duration>,
    /// Cancel an earlier expiry
    #[arg(long, conflicts_with = "after")]
    never: bool,
    #[command(flatten)]
    once: Once,
}

impl Run for Expire {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let partition = self.once.connect(self.target.open(options)).await?;
        let written = self.once.write(partition.expire(self.after)).await?;
        let when = |after| format!("It will be deleted in {}.", humantime::format_duration(after));
        output.show(&written, &self.after.map_or("It will not expire.".into(), when))?;
        Ok(true)
    }
}

/// A part of the keys that have a prefix.
#[derive(clap::Args)]
struct Bounds {
    /// The lowest key
    #[arg(long, value_name = "KEY")]
    start: Option<OsString>,
    /// Only keys below this one
    #[arg(long, value_name = "KEY")]
    end: Option<OsString>,
}

impl Bounds {
    fn into_bytes(self) -> (Bytes, Option<Bytes>) {
        (bytes(self.start.unwrap_or_default()), self.end.map(bytes))
    }
}

#[derive(clap::Args)]
pub(crate) struct Count {
    #[command(flatten)]
    target: Target,
    /// Only keys that begin with this
    prefix: Option<OsString>,
    #[command(flatten)]
    bounds: Bounds,
    #[command(flatten)]
    nearby: Nearby,
}

impl Run for Count {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (partition, (start, end)) =
            (self.target.open(options).await?, self.bounds.into_bytes());
        let count = partition.count(bytes(self.prefix.unwrap_or_default())).start(start);
        let count = self.nearby.allow(count);
        let counted = end.into_iter().fold(count, |count, end| count.end(end)).await?;
        output.show(&counted, &counted.count.to_string())?;
        Ok(true)
    }
}

#[derive(clap::Args)]
pub(crate) struct Scan {
    #[command(flatten)]
    target: Target,
    /// Only keys that begin with this
    prefix: Option<OsString>,
    #[command(flatten)]
    bounds: Bounds,
    /// Begin with the highest key
    #[arg(long)]
    reverse: bool,
    /// The most keys to list
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    nearby: Nearby,
}

impl Run for Scan {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let partition = self.target.open(options).await?;
        let prefix = bytes(self.prefix.unwrap_or_default());
        let ((start, end), reverse, limit) = (self.bounds.into_bytes(), self.reverse, self.limit);
        let all =
            LongScan { prefix, start, end, reverse, limit }.read(&partition, &self.nearby).await?;
        let mut text = "KEY\tVERSION\tEXPIRES\tVALUE\n".to_owned();
        for item in &all.items {
            let (key, value) = (printable(&item.key), printable(&item.value));
            let expires = item.expires_at_ms.map_or("never".into(), relative_time);
            writeln!(text, "{key}\t{}\t{expires}\t{value}", item.version)?;
        }
        if let Some(next) = &all.next {
            let flag = if self.reverse { "--end" } else { "--start" };
            writeln!(text, "There is more, from {flag} {}", printable(next))?;
        }
        output.show(&all, &text)?;
        Ok(true)
    }
}

#[derive(clap::Args)]
pub(crate) struct Watch {
    #[command(flatten)]
    target: Target,
    /// Only keys that begin with this
    prefix: Option<OsString>,
    /// Begin just after this version [default: now]
    #[arg(long, value_name = "VERSION")]
    after: Option<u64>,
    /// Begin with the keys that are there now
    #[arg(long, conflicts_with = "after")]
    snapshot: bool,
    /// Stop after this many changes
    #[arg(long)]
    count: Option<usize>,
}

impl Run for Watch {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let partition = self.target.open(options).await?;
        let prefix = bytes(self.prefix.unwrap_or_default());
        let mut watch = partition.watch(prefix.clone());
        if let Some(version) = self.after {
            watch = watch.after(version);
        } else if self.snapshot {
            let all = LongScan {
                prefix,
                start: Bytes::new(),
                end: None,
                reverse: false,
                limit: u32::MAX,
            };
            let snapshot = all.read_watched(&partition).await?;
            watch = watch.after(snapshot.version);
            let put = |Item { key, value, expires_at_ms, .. }| Edit {
                key,
                value,
                expires_at_ms,
                ..Edit::default()
            };
            let edits = snapshot.items.into_iter().map(put).collect();
            show_change(&Change { version: snapshot.version, edits }, output)?;
        } else {
            eprintln!("Watching {partition:?} after version {}.", watch.next().await?.through);
        }
        let mut left = self.count.unwrap_or(usize::MAX);
        while left > 0 {
            output.check_open()?;
            for change in watch.next().await?.changes.iter().take(left) {
                show_change(change, output)?;
                left -= 1;
            }
        }
        Ok(true)
    }
}

fn show_change(change: &Change, output: &mut Output) -> Result<()> {
    let line = |edit: &Edit| {
        let (key, gone) = (printable(&edit.key), if edit.expired { "expired" } else { "deleted" });
        let what = match edit.kind() {
            edit::Kind::Put => format!("{key} = {}", printable(&edit.value)),
            edit::Kind::Deleted => format!("{key} {gone}"),
            edit::Kind::PartitionDeleted => format!("(the partition {gone})"),
        };
        format!("{}\t{what}\n", change.version)
    };
    output.show(change, &change.edits.iter().map(line).collect::<String>())
}
