//! `edgeward history`.

use anyhow::{Context, Result};
use edgeward_backup::{Admin, Pace, Place, Trail, timestamp, unix_ms};
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::{Event, Partner};
use edgeward_client::api::{Edit, FeedRecord, json};

use super::output::{Output, printable};
use super::{Run, Target, progress};
use crate::connection::Options;

/// A longer value is cut short, except in JSON.
const SHOWN_CHARACTERS: usize = 40;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// The location that `edgeward backup follow` writes to
    #[arg(long, value_name = "LOCATION")]
    from: String,
    /// Such as 2027-01-01T04:05:00Z, or 15m for that long ago [default: all that is kept]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Likewise [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let ((keyspace, name), root) = (self.target.partition, Place::open(&self.from)?);
        let identify = async |_: &str| {
            let admin = Admin::new(options.connect().await?, Pace::default(), |_, _| {});
            Ok(admin.cluster_id(&keyspace).await?)
        };
        let mut trails = Trail::all_in(&root, identify).await?.into_iter();
        let trail = trails.find(|it| it.keyspace() == keyspace);
        let trail =
            trail.with_context(|| format!("{root} has no continuous backup of {keyspace}"))?;
        let times_ms = self.since.unwrap_or(0)..self.until.map_or(u64::MAX, |it| it + 1);
        let records = trail.history(name.as_bytes(), times_ms, progress::of_files()).await?;
        warnings(&records).iter().for_each(|it| eprintln!("warning: {it}"));
        if output.is_json {
            records.iter().try_for_each(|it| output.line(json::to_json(it)))?;
        } else if records.is_empty() {
            eprintln!("{root} has no change of {keyspace}/{name} in that time.");
        } else {
            let rows = String::from_iter(records.iter().map(row));
            output.table(&format!("TIME\tVERSION\tBY\tWHAT\n{rows}"))?;
        }
        Ok(!records.is_empty())
    }
}

/// Of the versions that are missing, and of those that a zone made after it had been given up.
fn warnings(records: &[FeedRecord]) -> Vec<String> {
    let mut all = Vec::new();
    for (at, (before, it)) in records.iter().zip(records.iter().skip(1)).enumerate() {
        let previous = match it.event() {
            Event::Change if !it.was_empty => it.version.saturating_sub(1),
            Event::Restored => it.after,
            _ => 0,
        };
        if previous > before.version {
            let first = before.version + 1;
            all.push(format!("the continuous backup lacks versions {first} to {previous}"));
        }
        if it.event() == Event::Restored && it.after == 0 && !it.was_empty {
            let later = records[..=at].iter().filter(|old| old.time_ms > it.time_ms);
            all.extend(later.map(|old| {
                format!("version {} is of a copy that had been given up, and is lost", old.version)
            }));
        }
    }
    all.dedup();
    all
}

/// Gives milliseconds since 1970.
pub(super) fn parse_time(text: &str) -> Result<u64, String> {
    let ago = humantime::parse_duration(text.strip_suffix(" ago").unwrap_or(text)).ok();
    let ago = ago.and_then(|it| unix_ms().checked_sub(it.as_millis().try_into().ok()?));
    let time =
        || chrono::DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis().try_into().ok();
    ago.or_else(time).ok_or_else(|| {
        "give a time with its zone, such as 2027-01-01T04:05:00Z or 2027-01-01T05:05:00+01:00, or 15m for that long ago".into()
    })
}

fn row(it: &FeedRecord) -> String {
    let what = match it.event() {
        Event::Change => {
            let edits = Vec::from_iter(it.edits.iter().map(edit)).join(", ");
            match Vec::from_iter(it.partners.iter().map(partner)).join(", ") {
                partners if partners.is_empty() => edits,
                partners => format!("trade {} with {partners}: {edits}", it.trade_id),
            }
        }
        Event::Settings if !it.partners.is_empty() => {
            let partners = Vec::from_iter(it.partners.iter().map(partner)).join(", ");
            format!("trade {} with {partners}: no change", it.trade_id)
        }
        Event::Settings => {
            let expiry = it.expires_at_ms.map_or("never".into(), timestamp);
            let pin = it.pinned.as_ref().map_or("no site".into(), |it| printable(it.as_bytes()));
            format!("the partition expires {expiry}, and is pinned to {pin}")
        }
        Event::Gap => format!("the recorder fell behind, and lost the changes after {}", it.after),
        Event::Restored => "restored".into(),
        Event::Replaced => "replaced by a whole restore".into(),
        Event::State => format!("has {} keys from {:?} on", it.items.len(), printable(&it.start)),
    };
    let time = if it.time_ms == 0 { String::new() } else { timestamp(it.time_ms) };
    format!("{time}\t{}\t{}\t{what}\n", it.version, printable(it.subject.as_bytes()))
}

fn edit(it: &Edit) -> String {
    let (key, verb) = (printable(&it.key), if it.expired { "expired" } else { "deleted" });
    let old = it.old_value.as_ref().map_or(String::new(), |it| format!(" (was {})", shown(it)));
    match it.kind() {
        Kind::Put => format!("{key} = {}{old}", shown(&it.value)),
        Kind::Deleted => format!("{key} {verb}{old}"),
        Kind::PartitionDeleted => format!("the partition {verb}"),
    }
}

fn shown(value: &[u8]) -> String {
    let text = printable(value);
    match text.char_indices().nth(SHOWN_CHARACTERS) {
        Some((end, _)) => format!("{}… ({} bytes)", &text[..end], value.len()),
        None => text,
    }
}

fn partner(it: &Partner) -> String {
    match &*it.keyspace {
        "" => "a partition that the recorder may not read".into(),
        keyspace => format!("{keyspace}/{}", printable(&it.partition)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_warns_of_what_is_missing_before_a_restore_and_of_what_was_given_up() {
        let record = |event: Event, version, time_ms, after| FeedRecord {
            event: event.into(),
            version,
            time_ms,
            after,
            ..FeedRecord::default()
        };
        let warned = |time_ms, after| {
            warnings(&[
                record(Event::Change, 2, time_ms, 0),
                record(Event::Restored, 90, 20, after),
            ])
        };
        assert_eq!([warned(10, 2), warned(10, 0)].concat(), [""; 0]);
        assert_eq!(warned(10, 4), ["the continuous backup lacks versions 3 to 4"]);
        assert_eq!(warned(30, 0), ["version 2 is of a copy that had been given up, and is lost"]);
    }
}
