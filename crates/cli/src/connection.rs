//! How commands find a cluster, and what they tell people when it says no.

use std::fs;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use edgeward_client::{Client, Error, Fate, Footprint, Reason, Trace};
use edgeward_local::Demo;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct Options {
    /// One or more nodes [default: those of the running `dev` or `demo`]
    #[arg(
        long,
        env = "EDGEWARD_ADDRESS",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        global = true
    )]
    address: Vec<String>,
    /// The cluster's CA certificate
    #[arg(long, env = "EDGEWARD_CA", value_name = "FILE", global = true)]
    ca: Option<PathBuf>,
    /// The token. The variable keeps it out of the list of processes
    #[arg(long, env = "EDGEWARD_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// Use no TLS, for nodes that were started with --plaintext
    #[arg(long, global = true)]
    plaintext: bool,
    /// Act as a client at this site. Without it, reads draw no partition, and writes come from the
    /// first node's site
    #[arg(long, env = "EDGEWARD_SITE", global = true)]
    site: Option<String>,
    /// How long to keep trying
    #[arg(long, env = "EDGEWARD_TIMEOUT", value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration, global = true)]
    timeout: Duration,
    /// Print JSON, as the HTTP API would
    #[arg(long, global = true)]
    pub(crate) json: bool,
    /// Say on standard error where the time of each read, write or move went
    #[arg(long, global = true)]
    trace: bool,
    /// What the command has changed so far, through any of its connections.
    #[arg(skip)]
    pub(crate) footprint: Footprint,
    /// What a repeat of the command must be given besides its request ID.
    #[arg(skip)]
    pub(crate) repeat_flags: OnceLock<String>,
}

impl Options {
    pub(crate) async fn connect(&self) -> Result<Client> {
        self.connect_with(self.token.clone()).await
    }

    /// Connects only to a cluster whose certificates this authority has signed.
    pub(crate) async fn connect_trusting(&self, ca: PathBuf) -> Result<Client> {
        Self { ca: Some(ca), ..self.clone() }.connect().await
    }

    /// Likewise, with a token from `sign` if the command was given none.
    pub(crate) async fn connect_signing(
        &self,
        ca: PathBuf,
        sign: impl FnOnce() -> Result<String>,
    ) -> Result<Client> {
        let token = Some(self.token.clone().map_or_else(sign, Ok)?);
        Self { token, ..self.clone() }.connect_trusting(ca).await
    }

    /// The authorities by which it knows its cluster, unless it uses no TLS.
    pub(crate) fn authorities(&self) -> Option<PathBuf> {
        self.ca.clone().or_else(|| Some(self.demo()?.ca)).filter(|_| !self.plaintext)
    }

    /// The running demo, unless the command was pointed at a cluster.
    pub(crate) fn demo(&self) -> Option<Demo> {
        Demo::find().filter(|_| self.address.is_empty())
    }

    pub(crate) async fn connect_with(&self, mut token: Option<String>) -> Result<Client> {
        let (mut addresses, mut ca) = (self.address.clone(), self.ca.clone());
        // The demo's token must never go to an address that is not the demo's.
        if addresses.is_empty() {
            let demo = Demo::find().context(
                "no cluster is known: run `edgeward dev` or `edgeward demo`, or give --address",
            )?;
            (addresses, ca, token) =
                (demo.addresses, ca.or(Some(demo.ca)), token.or(Some(demo.token)));
        }
        let token =
            token.context("a token is needed: set EDGEWARD_TOKEN (see `edgeward token create`)")?;
        let mut builder = Client::builder(addresses).token(token).timeout(self.timeout);
        builder = match ca {
            _ if self.plaintext => builder.plaintext(),
            Some(ca) => builder
                .ca_pem(fs::read(&ca).with_context(|| format!("cannot read {}", ca.display()))?),
            None => bail!("give the cluster's ca.pem with --ca, or use --plaintext"),
        };
        builder = match &self.site {
            Some(site) => builder.site(site),
            None => builder.observer(),
        };
        // Nothing has been asked for yet, so nothing is in doubt.
        let harmless = |error| Error { fate: Fate::Refused.into(), ..error };
        let client =
            builder.connect().await.map_err(harmless)?.with_footprint(self.footprint.clone());
        Ok(if self.trace { client.traced(|trace| eprint!("{}", explain(&trace))) } else { client })
    }
}

/// A heading that names the longest stage, and then a line for each.
fn explain(Trace { node, spans }: &Trace) -> String {
    let total_us: f64 = spans.iter().map(|span| f64::from(span.micros)).sum();
    let Some(longest) = spans.iter().max_by_key(|span| span.micros) else { return String::new() };
    let (total_ms, longest) = (total_us / 1e3, longest.stage().name());
    let mut text =
        format!("trace: {total_ms:.1} ms through n{node}; the longest stage was {longest}\n");
    for span in spans {
        let (stage, micros) = (span.stage(), f64::from(span.micros));
        let (name, ms, percent) = (stage.name(), micros / 1e3, 100.0 * micros / total_us);
        text += &format!("  {name:12}{ms:8.2} ms {percent:3.0}%  {}\n", stage.meaning());
    }
    text
}

pub(crate) const EXPIRED_CERTIFICATE: &str = "the node's own certificate has expired, by this \
    machine's clock. Run `edgeward certs issue`, and copy the node's .pem to it.";

/// Only the words of rustls come through the layers between.
pub(crate) fn met_expired_certificate(error: &Error) -> bool {
    error.message.contains("certificate expired")
}

/// What to do about an error, beyond what its message says.
pub(crate) fn advice(error: &Error, options: &Options) -> Option<String> {
    let advice = match error.reason() {
        Reason::RequestIdExpired => "read the keys to see whether it was applied",
        _ if !error.request_id.is_empty() => {
            let (id, rest) =
                (&error.request_id, options.repeat_flags.get().map_or("", String::as_str));
            return Some(format!(
                "it may have been applied; to be sure, repeat it with --request-id {id}{rest}"
            ));
        }
        Reason::Unreachable if met_expired_certificate(error) => EXPIRED_CERTIFICATE,
        Reason::Unreachable => {
            "check that the cluster runs, and that --address and --ca are its own"
        }
        Reason::Unavailable | Reason::NotPlaced | Reason::NotServing | Reason::TimedOut => {
            "try again; `edgeward status` shows what is down"
        }
        Reason::Contended => "try again; trades queue least at a partition that decides them",
        Reason::NoSuchKeyspace => "`edgeward keyspace list` shows those that exist",
        Reason::NoSuchSite | Reason::CannotPlace => "`edgeward status` shows the zones and sites",
        Reason::Pinned => "`edgeward unpin` lets it move again",
        Reason::ChangesGone => "watch with --snapshot to begin from the present keys",
        _ => return None,
    };
    Some(advice.to_owned())
}
