//! `edgeward signing-key`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use edgeward_client::api::{
    Access, Grant, ListSigningKeysRequest, RetireSigningKeyRequest, SigningKey,
};
use edgeward_server::Secrets;
use edgeward_token::{ALL_KEYSPACES, PublicKey, whole_keyspaces};
use serde_json::json;

use super::Run;
use super::grant::{RuleArgs, SignerArgs, describe};
use super::output::{Output, relative_time};
use crate::connection::Options;

/// How long the token lasts that `add` signs for its own request.
const ADDING_TTL: Duration = Duration::from_secs(10 * 60);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an Ed25519 key, with its public half beside it as NAME.pub. This needs no cluster
    Generate {
        /// Such as login.key
        file: PathBuf,
    },
    /// Accept a key's tokens, within limits. This needs a signing key that has none, not a token
    Add(Box<Add>),
    /// Show the keys, and what each may grant
    List,
    /// End all the tokens of a key, open streams included. This cannot be undone
    Retire {
        /// As `list` shows it
        #[arg(allow_hyphen_values = true)]
        id: String,
        /// Go on accepting them for this long
        #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
        overlap: Duration,
    },
}

#[derive(clap::Args)]
struct Add {
    /// The public key in PEM: Ed25519, P-256 or RSA
    file: PathBuf,
    /// The `kid` of its tokens [default: its fingerprint]
    #[arg(long)]
    id: Option<String>,
    /// The longest that its tokens may last [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_ttl: Option<Duration>,
    /// The highest rate that its tokens may have. They are then all player tokens
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    max_rate: Option<u32>,
    #[command(flatten)]
    rules: RuleArgs,
    #[command(flatten)]
    signer: SignerArgs,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        match self.action {
            Action::Generate { file } => {
                let fingerprint = Secrets::create_signer(&file)?.public_key().fingerprint();
                options.footprint.add();
                eprintln!("Wrote {} and {}.", file.display(), file.with_extension("pub").display());
                match output.is_json {
                    true => output.line(json!({ "fingerprint": fingerprint }))?,
                    false => output.line(fingerprint)?,
                }
            }
            Action::Add(args) => {
                let key = add(*args, options).await?;
                output.show(&key, &summary(&key))?;
            }
            Action::List => {
                let (client, request) = (options.connect().await?, ListSigningKeysRequest {});
                let list =
                    client.ask(request, async |mut node, it| node.list_signing_keys(it).await);
                let list = list.await?;
                output.show(&list, &list.keys.iter().map(summary).collect::<String>())?;
            }
            Action::Retire { id, overlap } => {
                let request =
                    RetireSigningKeyRequest { id, overlap_ms: overlap.as_millis().try_into()? };
                let client = options.connect().await?;
                let retire =
                    client.ask(request, async |mut node, it| node.retire_signing_key(it).await);
                let key = client.change(retire).await?;
                output.show(&key, &summary(&key))?;
            }
        }
        Ok(true)
    }
}

async fn add(args: Add, options: &Options) -> Result<SigningKey> {
    // It is parsed here first, so that a private key which is given by mistake is never sent.
    let read = || anyhow::Ok(PublicKey::from_pem(&edgeward_client::text::read(&args.file)?)?);
    let public_key = read().with_context(|| format!("cannot use {}", args.file.display()))?;
    let key = SigningKey {
        id: args.id.unwrap_or_default(),
        public_key: public_key.to_pem(),
        rules: args.rules.into_rules(),
        // To the cluster, zero would mean no limit.
        max_ttl_ms: args.max_ttl.map_or(0, |ttl| ttl.as_millis().max(1)).try_into()?,
        max_rate: args.max_rate.unwrap_or(0),
        ..SigningKey::default()
    };
    let rules = vec![whole_keyspaces(Access::Admin, &[ALL_KEYSPACES])];
    let grant = Grant { rules, adds_key: public_key.fingerprint(), ..Grant::default() };
    let signer = args.signer.read(options)?;
    let token = signer.sign("signing-key add", &grant, SystemTime::now() + ADDING_TTL)?;
    let client = options.connect_with(Some(token.secret)).await?;
    Ok(client.change(client.ask(key, async |mut node, it| node.add_signing_key(it).await)).await?)
}

fn summary(key: &SigningKey) -> String {
    let state = match key.retires_at_ms {
        None => "active".into(),
        Some(0) => "retired".into(),
        Some(at_ms) => format!("retirement {}", relative_time(at_ms)),
    };
    let source = if key.from_file { " (this node's signing.pub)" } else { "" };
    let mut text = format!("{}{source}: {state}\n", key.id);
    text.extend(key.rules.iter().map(|rule| format!("  {}\n", describe(rule))));
    if key.max_ttl_ms > 0 {
        let ttl = humantime::format_duration(Duration::from_millis(key.max_ttl_ms));
        text += &format!("  for at most {ttl}\n");
    }
    text.extend(
        (key.max_rate > 0).then(|| format!("  at most {} requests a second\n", key.max_rate)),
    );
    text
}
