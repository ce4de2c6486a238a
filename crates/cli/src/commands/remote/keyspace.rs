//! `edgeward keyspace` and `edgeward ls`.

use std::cell::Cell;
use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Result, bail};
use edgeward_backup::{Admin, Pace};
use edgeward_client::api::keyspace::{Home, State};
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{
    AlterKeyspaceRequest, Keyspace, ListKeyspacesResponse, ListPartitionsRequest,
    ListPartitionsResponse,
};

use super::output::{Output, printable};
use super::{Run, bytes};
use crate::connection::Options;

const HEADING: &str = "NAME\tF_D\tF_Z\tRESULTS KEPT\tZONES";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the keyspaces, and the editions that restores have replaced or are filling
    List,
    /// Add a keyspace. These settings cannot be changed later
    Create {
        name: String,
        /// The node failures that its partitions survive in each zone
        #[arg(long, value_name = "COUNT", default_value_t = 1)]
        f_d: u8,
        /// The whole-zone failures that they survive. Above 0, each write waits for another zone
        #[arg(long, value_name = "COUNT", default_value_t = 0)]
        f_z: u8,
        /// How long a write can be retried under its request ID
        #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
        result_ttl: Duration,
        /// Keep its partitions in these zones [default: any]
        #[arg(long, value_name = "ZONE", value_delimiter = ',')]
        zones: Vec<String>,
        /// Decide in this zone whether the names with this prefix exist. Repeat it for more prefixes
        #[arg(long = "home", value_name = "PREFIX=ZONE", value_parser = parse_home)]
        homes: Vec<Home>,
    },
    /// Switch a keyspace's feed of changes on or off, or change it
    Alter(Alter),
    /// Delete a keyspace and all its partitions, for good. Without --confirm it only says what would go
    Drop {
        /// A keyspace, or one edition, such as local@0
        name: String,
        /// The keyspace's name again
        #[arg(long, value_name = "NAME")]
        confirm: Option<String>,
    },
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
struct Alter {
    name: String,
    /// Keep every change from now on for these groups of consumers
    #[arg(long, value_name = "GROUP", value_delimiter = ',', group = "change")]
    feed: Vec<String>,
    /// Remove these groups, and what they have yet to acknowledge. The feed ends with its last
    #[arg(long, value_name = "GROUP", value_delimiter = ',', group = "change")]
    no_feed: Vec<String>,
    /// From now on, give each edit the value that it replaced
    #[arg(long, group = "change")]
    old_values: bool,
    /// Stop doing so
    #[arg(long, group = "change", conflicts_with = "old_values")]
    no_old_values: bool,
    /// The most that the partitions which one node leads keep for the feed [at first: 1024]
    #[arg(long, value_name = "MIB", group = "change")]
    feed_budget_mb: Option<u32>,
}

impl From<Alter> for AlterKeyspaceRequest {
    fn from(it: Alter) -> Self {
        Self {
            keyspace: it.name,
            add_feed_groups: it.feed,
            remove_feed_groups: it.no_feed,
            old_values: (it.old_values || it.no_old_values).then_some(it.old_values),
            feed_budget_bytes: it.feed_budget_mb.map(|mb| u64::from(mb) << 20),
        }
    }
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let client = options.connect().await?;
        if let Some(Action::Create { name, f_d, f_z, result_ttl, zones, homes }) = self.action {
            let result_ttl_ms = result_ttl.as_millis().try_into()?;
            let keyspace = Keyspace {
                name,
                f_d: f_d.into(),
                f_z: f_z.into(),
                result_ttl_ms,
                zones,
                homes,
                ..Keyspace::default()
            };
            let keyspace = client.create_keyspace(keyspace).await?;
            output.show(&keyspace, &table(std::slice::from_ref(&keyspace)))?;
        } else if let Some(Action::Alter(change)) = self.action {
            let keyspace = client.alter_keyspace(change.into()).await?;
            output.show(&keyspace, &table(std::slice::from_ref(&keyspace)))?;
        } else if let Some(Action::Drop { name, confirm }) = self.action {
            let admin = Admin::new(client, Pace::default(), |_, _| {});
            drop_keyspace(&admin, &name, confirm.as_ref() == Some(&name)).await?;
            let text = format!("Dropped keyspace {name}.\n");
            output.show(&Keyspace { name, ..Keyspace::default() }, &text)?;
        } else {
            let keyspaces = client.editions().await?;
            let text = table(&keyspaces);
            output.show(&ListKeyspacesResponse { keyspaces }, &text)?;
        }
        Ok(true)
    }
}

fn parse_home(text: &str) -> Result<Home, &'static str> {
    let parts =
        text.rsplit_once('=').filter(|(prefix, zone)| !prefix.is_empty() && !zone.is_empty());
    let (prefix, zone) =
        parts.ok_or("give a prefix of names and a zone, such as cell/u09=greater-paris")?;
    Ok(Home { prefix: prefix.to_owned().into(), zone: zone.into() })
}

async fn drop_keyspace(admin: &Admin, name: &str, is_confirmed: bool) -> Result<()> {
    if !is_confirmed {
        let count = admin.partitions_heard(name, Default::default()).await?.into_parts().0.len();
        bail!(
            "this deletes keyspace {name} and its {count} partitions, for good. To go on, add --confirm {name}"
        );
    }
    let said = Cell::new(None);
    let progress = |left| {
        if said.replace(Some(left)) != Some(left) {
            eprintln!("{left} partitions have yet to retire. If this stops, run it again.");
        }
    };
    edgeward_backup::drop_keyspace(admin, name, progress).await
}

#[derive(clap::Args)]
pub(crate) struct Ls {
    keyspace: String,
    /// Only partitions whose names begin with this
    #[arg(long)]
    prefix: Option<OsString>,
    /// Show the zones of each partition's replicas too
    #[arg(short, long)]
    long: bool,
}

impl Run for Ls {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let admin = Admin::new(options.connect().await?, Pace::default(), |_, _| {});
        let prefix = bytes(self.prefix.unwrap_or_default());
        let request = ListPartitionsRequest {
            keyspace: self.keyspace,
            prefix,
            without_unwritten: true,
            ..Default::default()
        };
        let (entries, unread) = admin.partitions_with(request).await?.into_parts();
        for name in &unread {
            eprintln!(
                "warning: {} cannot be read, so the names that it lists are left out",
                printable(name)
            );
        }
        let line = |entry: &Entry| {
            let place = match &entry.lost_with {
                _ if !self.long => String::new(),
                Some(zone) if entry.zones.is_empty() => format!("lost with {zone}"),
                _ => entry.zones.join(", "),
            };
            format!("{}\t{place}\n", printable(&entry.partition))
        };
        let heading = if self.long { "PARTITION\tZONES\n" } else { "" };
        let text = heading.to_owned() + &entries.iter().map(line).collect::<String>();
        output.show(&ListPartitionsResponse { entries, ..Default::default() }, &text)?;
        Ok(unread.is_empty())
    }
}

/// It tells of editions only if there is one besides those that serve, and of feeds only if there is one.
fn table(keyspaces: &[Keyspace]) -> String {
    let has_editions = keyspaces.iter().any(|it| it.state() != State::Published || it.dropping);
    let last = |column: &str| if has_editions { format!("\t{column}\n") } else { "\n".into() };
    let has_feeds = keyspaces.iter().any(|it| it.feed.is_some());
    let feed = |column: &str| if has_feeds { format!("\t{column}") } else { String::new() };
    let row = |it: &Keyspace| {
        let groups = it.feed.as_ref().map_or("none".into(), |feed| {
            let old_values = if feed.old_values { ", old values" } else { "" };
            format!("{} ({} MiB{old_values})", feed.groups.join(", "), feed.budget_bytes >> 20)
        });
        let Keyspace { name, f_d, f_z, result_ttl_ms, zones, edition, .. } = it;
        let kept = humantime::format_duration(Duration::from_millis(*result_ttl_ms));
        let zones = if zones.is_empty() { "any".into() } else { zones.join(", ") };
        let state = match it.state() {
            _ if it.dropping => "being dropped".into(),
            State::Published => format!("serving, as {edition}"),
            State::Sealing => format!("{edition} is being sealed: finish its restore"),
            State::Replaced => "replaced, and kept until it is dropped".into(),
            State::Hidden => "being restored".into(),
            State::Abandoned => "abandoned, and kept until it is dropped".into(),
        };
        let home = |it: &Home| format!("; {} at home in {}", printable(&it.prefix), it.zone);
        let zones = zones + &String::from_iter(it.homes.iter().map(home));
        format!("{name}\t{f_d}\t{f_z}\t{kept}\t{zones}{}{}", feed(&groups), last(&state))
    };
    format!(
        "{HEADING}{}{}{}",
        feed("FEED"),
        last("EDITION"),
        String::from_iter(keyspaces.iter().map(row))
    )
}
