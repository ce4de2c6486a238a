//! The flags that `edgeward token` and `edgeward signing-key` share: what is allowed, and who signs.

use std::path::PathBuf;

use anyhow::{Context, Result};
use edgeward_client::api::{self, Rule, json};
use edgeward_server::Secrets;
use edgeward_token::{ALL_KEYSPACES, Signer};

use crate::connection::Options;

#[derive(clap::Args)]
#[command(next_help_heading = "Rules")]
pub(super) struct RuleArgs {
    /// What is allowed. Each level includes those before it
    #[arg(long, value_enum, required_unless_present = "rules")]
    access: Option<Access>,
    /// Only in these keyspaces [default: all]
    #[arg(long = "keyspace", value_name = "NAME", value_delimiter = ',', requires = "access")]
    keyspaces: Vec<String>,
    /// Only the partition with this name. Repeat it for more [default: all]
    #[arg(long = "partition", value_name = "NAME", requires = "access")]
    partitions: Vec<String>,
    /// Only the partitions whose names begin with this. Repeat it for more
    #[arg(long = "partition-prefix", value_name = "PREFIX", requires = "access")]
    partition_prefixes: Vec<String>,
    /// Only the keys that begin with this. Repeat it for more [default: all]
    #[arg(long = "key-prefix", value_name = "PREFIX", requires = "access")]
    key_prefixes: Vec<String>,
    /// A further rule, as it is written in a token. Repeat it for more
    #[arg(long = "rule", value_name = "JSON", value_parser = parse_rule)]
    rules: Vec<Rule>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Access {
    /// Read, scan and watch
    Read,
    /// Change keys
    Edit,
    /// Also create, move, pin, expire and delete partitions
    Write,
    /// Also change the cluster, and back it up
    Admin,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Signing")]
pub(super) struct SignerArgs {
    /// The private key to sign with [default: the running demo's]
    #[arg(long, env = "EDGEWARD_SIGNING_KEY", value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// Sign with this folder's signing.key instead
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// The ID under which that key was added [default: its fingerprint]
    #[arg(long, env = "EDGEWARD_SIGNING_KEY_ID", value_name = "ID")]
    signing_key_id: Option<String>,
}

impl RuleArgs {
    pub(super) fn into_rules(self) -> Vec<Rule> {
        let or =
            |list: Vec<String>, all: &str| if list.is_empty() { vec![all.into()] } else { list };
        let first = self.access.map(|access| Rule {
            access: match access {
                Access::Read => api::Access::Read,
                Access::Edit => api::Access::Edit,
                Access::Write => api::Access::Write,
                Access::Admin => api::Access::Admin,
            }
            .into(),
            keyspaces: or(self.keyspaces, ALL_KEYSPACES),
            partition_prefixes: match self.partitions.is_empty() {
                true => or(self.partition_prefixes, ""),
                false => self.partition_prefixes,
            },
            partitions: self.partitions,
            key_prefixes: or(self.key_prefixes, ""),
        });
        first.into_iter().chain(self.rules).collect()
    }
}

impl SignerArgs {
    pub(super) fn read(self, options: &Options) -> Result<Signer> {
        let in_folder = self.secrets.map(|folder| Secrets::new(folder).signing_key_path());
        let path = in_folder.or(self.signing_key).or_else(|| Some(options.demo()?.signing_key));
        let path =
            path.context("no node can sign tokens: give --signing-key FILE or --secrets DIR")?;
        let signer = Secrets::read_signer(&path)?;
        Ok(match self.signing_key_id {
            Some(id) => signer.with_id(id),
            None => signer,
        })
    }
}

fn parse_rule(text: &str) -> Result<Rule> {
    Ok(json::from_json(&json::parse(text.as_bytes())?)?)
}

/// Such as `edit in ["local"]: partitions ["ada"], keys with prefixes ["settings/"]`.
pub(super) fn describe(rule: &Rule) -> String {
    let is_all = |prefixes: &[String]| prefixes.iter().any(String::is_empty);
    let partitions = match (&rule.partitions[..], &rule.partition_prefixes[..]) {
        (_, prefixes) if is_all(prefixes) => "all partitions".into(),
        (names, []) => format!("partitions {names:?}"),
        ([], prefixes) => format!("partitions with prefixes {prefixes:?}"),
        (names, prefixes) => format!("partitions {names:?} and those with prefixes {prefixes:?}"),
    };
    let keys = match is_all(&rule.key_prefixes) {
        true => "all keys".into(),
        false => format!("keys with prefixes {:?}", rule.key_prefixes),
    };
    let access = format!("{:?}", rule.access()).to_lowercase();
    format!("{access} in {:?}: {partitions}, {keys}", rule.keyspaces)
}
