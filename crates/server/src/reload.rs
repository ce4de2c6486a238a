//! Follows the files that may change while a node runs: certificates, and fault rules.

use std::sync::Arc;
use std::time::Duration;

use edgeward_link::Rules;
use edgeward_topology::Topology;
use time::OffsetDateTime;
use tokio::signal::unix::Signal;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use crate::driver::Control;
use crate::tasks::{block, rethrow};
use crate::tls::Tls;
use crate::{Config, NodeHandle, ServerError};

/// How often certificates are looked at unasked, for tools that renew them and send no signal.
const PERIOD: Duration = Duration::from_secs(30);
/// How often the log repeats that a certificate is ending.
const REMINDER: Duration = Duration::from_secs(3600);

pub(crate) struct Reloader {
    pub(crate) config: Arc<Config>,
    pub(crate) handle: NodeHandle,
    pub(crate) tls: Option<Tls>,
    pub(crate) control: mpsc::Sender<Control>,
}

impl Reloader {
    /// A file that cannot be used is reported, and changes nothing.
    pub(crate) async fn run(self, mut hangup: Signal) {
        let mut warned = (Vec::new(), Instant::now());
        loop {
            if let Some(tls) = &self.tls {
                self.handle.publish_terms(|| tls.terms());
                let catalog = self.handle.catalog();
                let mut ending = tls.terms().report(&catalog.topology, OffsetDateTime::now_utc());
                ending.retain(|it| !it.warning.is_empty());
                if ending != warned.0 || warned.1.elapsed() >= REMINDER {
                    for it in &ending {
                        tracing::warn!(expires_at_ms = it.expires_at_ms, "{}", it.warning);
                    }
                    warned = (ending, Instant::now());
                }
            }
            if timeout(PERIOD, hangup.recv()).await.is_ok() {
                self.reload_rules().await;
            }
            let Some(tls) = self.tls.clone() else { continue };
            rethrow(spawn_blocking(move || reload_certificates(&tls)).await);
        }
    }

    async fn reload_rules(&self) {
        let catalog = self.handle.catalog();
        match block(|| read_rules(&self.config, &catalog.topology)) {
            Ok(Some(rules)) => _ = self.control.send(Control::Rules(rules)).await,
            Ok(None) => {}
            Err(error) => tracing::error!(%error, "keeping the old fault rules"),
        }
    }
}

fn reload_certificates(tls: &Tls) {
    let report = |what, reloaded| match reloaded {
        Ok(true) => tracing::info!("reloaded the {what}"),
        Ok(false) => {}
        Err(error) => tracing::error!(%error, "keeping the old {what}"),
    };
    report("certificates", tls.reload());
    if let Some(public) = tls.public() {
        report("public certificate", public.reload());
    }
}

/// `None` unless the node was started with fault injection.
pub(crate) fn read_rules(
    config: &Config,
    topology: &Topology,
) -> Result<Option<Rules>, ServerError> {
    let Some(path) = &config.faults else { return Ok(None) };
    let read = || -> Result<Rules, Box<dyn std::error::Error>> {
        let rules: Rules = serde_json::from_str(&edgeward_api::text::read(path)?)?;
        // The file may know nodes that the catalog does not have yet, and the other way round.
        rules.check(topology).or_else(|_| rules.check(&config.topology))?;
        Ok(rules)
    };
    read().map(Some).map_err(|why| ServerError::Rules { path: path.clone(), why: why.to_string() })
}
