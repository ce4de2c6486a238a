//! `edgeward token`.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use edgeward_client::api::{Grant, RevokeTokenRequest, json};
use edgeward_token::Claims;
use serde_json::json;

use super::Run;
use super::grant::{RuleArgs, SignerArgs, describe};
use super::output::{Output, printable, relative_time};
use crate::connection::Options;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign a new token, and print it. This needs a signing key, and no cluster
    Create(Box<Create>),
    /// Print the ID and the claims of the token on standard input, without checking its signature
    Show,
    /// End a token on every node, open streams included
    Revoke {
        /// The ID that `create` and `show` print, and that the nodes log
        id: String,
    },
}

#[derive(clap::Args)]
struct Create {
    /// Who it is for
    subject: String,
    /// How long it lasts
    #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// The requests a second that each node takes [default: 100 with narrow rules, else no limit]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// For a server with narrow rules or a rate, so that it can repeat other servers' requests
    #[arg(long)]
    shares_request_ids: bool,
    /// Let it consume in these feed groups, in the keyspaces that it may read as a whole
    #[arg(long = "feed", value_name = "GROUP", value_delimiter = ',')]
    feed_groups: Vec<String>,
    #[command(flatten)]
    rules: RuleArgs,
    #[command(flatten)]
    signer: SignerArgs,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        match self.action {
            Action::Create(args) => create(*args, options, output)?,
            Action::Show => show(
                std::io::read_to_string(edgeward_client::text::reader(std::io::stdin()))?.trim(),
                output,
            )?,
            Action::Revoke { id } => {
                let (client, request) = (options.connect().await?, RevokeTokenRequest { id });
                let revoke = client.ask(request, async |mut node, it| node.revoke_token(it).await);
                output.show(&client.change(revoke).await?, "Revoked.")?;
            }
        }
        Ok(true)
    }
}

fn create(args: Create, options: &Options, output: &mut Output) -> Result<()> {
    let (rules, rate) = (args.rules.into_rules(), args.rate.unwrap_or(0));
    let expires_at = SystemTime::now().checked_add(args.ttl).context("--ttl is too long")?;
    let grant = Grant {
        rules,
        rate,
        shares_request_ids: args.shares_request_ids,
        feed_groups: args.feed_groups,
        ..Grant::default()
    };
    let token = args.signer.read(options)?.sign(&args.subject, &grant, expires_at)?;
    eprintln!("Token {} expires {}.", token.id, relative_time(token.expires_at_ms));
    match output.is_json {
        true => output.line(
            json!({ "id": token.id, "secret": token.secret, "expires_at_ms": token.expires_at_ms }),
        ),
        false => output.line(token.secret),
    }
}

fn show(token: &str, output: &mut Output) -> Result<()> {
    let (key, claims) = (edgeward_token::key_id(token)?, Claims::read_unverified(token)?);
    let (id, subject, grant) = (claims.id(), claims.subject(), claims.grant());
    if output.is_json {
        return output.line(json!({
            "id": id,
            "subject": subject,
            "key": key,
            "expires_at_ms": claims.expires_at_ms(),
            "grant": json::to_json(grant),
        }));
    }
    let (key, expiry) = (printable(key.as_bytes()), relative_time(claims.expires_at_ms()));
    let mut text = format!("id\t{id}\nsubject\t{subject}\nkey\t{key}\nexpires\t{expiry}\n");
    text.extend((grant.rate > 0).then(|| format!("rate\t{}\n", grant.rate)));
    text.extend(grant.rules.iter().map(|rule| format!("rule\t{}\n", describe(rule))));
    output.table(&text)
}
