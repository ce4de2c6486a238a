//! `edgeward token`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::{self, CreateTokenRequest, RevokeTokenRequest};
use edgeward_server::Secrets;
use edgeward_server::frontend::TokenKey;

use super::Run;
use super::output::{Output, relative_time};
use crate::connection::Options;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a new token. The cluster does not keep it
    Create(Create),
    /// End a token on every node, open streams included
    Revoke {
        /// The ID that was printed with the token, and that the nodes log
        id: String,
    },
}

#[derive(clap::Args)]
struct Create {
    /// Who it is for
    subject: String,
    /// What it allows. Each level includes those before it
    #[arg(long, value_enum)]
    access: Access,
    /// The keyspaces that it covers [default: all]
    #[arg(long = "keyspace", value_name = "NAME", value_delimiter = ',')]
    keyspaces: Vec<String>,
    /// How long it lasts
    #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// Sign it with this folder's token.key, as a cluster's first token must be
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Access {
    Read,
    Write,
    Admin,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        match self.action {
            Action::Create(create) => {
                let token = create.issue(options).await?;
                eprintln!("Token {} expires {}.", token.id, relative_time(token.expires_at_ms));
                output.show(&token, &token.secret)?;
            }
            Action::Revoke { id } => {
                let (client, request) = (options.connect().await?, RevokeTokenRequest { id });
                let revoke = async { Ok(client.cluster(None).await?.revoke_token(request).await?) };
                output.show(&client.in_time(revoke).await?, "Revoked.")?;
            }
        }
        Ok(true)
    }
}

impl Create {
    async fn issue(self, options: &Options) -> Result<api::Token> {
        let access = match self.access {
            Access::Read => api::Access::Read,
            Access::Write => api::Access::Write,
            Access::Admin => api::Access::Admin,
        };
        let request = CreateTokenRequest {
            subject: self.subject,
            access: access.into(),
            keyspaces: self.keyspaces,
            // To the cluster, zero would mean its default.
            ttl_ms: self.ttl.as_millis().max(1).try_into()?,
        };
        if let Some(folder) = self.secrets {
            return Ok(TokenKey::new(Secrets::new(folder).token_key()?).issue(request)?);
        }
        let client = options.connect().await?;
        Ok(client
            .in_time(async { Ok(client.cluster(None).await?.create_token(request).await?) })
            .await?)
    }
}
