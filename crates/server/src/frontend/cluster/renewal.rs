//! Renews this node's certificate: with a [successor](crate::successors) when one is due, or with what
//! `edgeward cluster renew` brings. It also opens other nodes' successors.
//!
//! **The rule: a renewal goes by the cluster's time, and one that goes by a time which is not agreed can be undone.**
//! To wait for an agreed time would let certificates run out.

use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_topology::Node;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::catalog::newest_catalog;
use crate::frontend::caller::{Caller, Identity};
use crate::frontend::other_nodes::OtherNodes;
use crate::successors::{Sealed, Successors, former, keeping_former, opening_key};
use crate::tasks::rethrow;
use crate::tls::{Tls, server_name};
use crate::{NodeHandle, SecretsError};

const MAX_PEM_BYTES: usize = 128 << 10;
const PATIENCE: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

pub(super) async fn install(
    caller: &Caller,
    tls: Option<Tls>,
    request: api::InstallCertificateRequest,
) -> Result<api::InstallCertificateResponse, Error> {
    caller.admin(None, "install a certificate")?;
    let refuse =
        |why: &str| Error::new(Reason::Malformed, format!("the certificate is refused: {why}"));
    let tls = tls.ok_or_else(|| refuse("this node runs without TLS"))?;
    if request.pem.len() > MAX_PEM_BYTES {
        return Err(refuse("it is larger than 128 KiB"));
    }
    match save(caller.handle.clone(), tls, request.pem).await {
        Ok(()) => Ok(api::InstallCertificateResponse {}),
        Err(SecretsError::Unusable { why, .. }) => Err(refuse(&why)),
        Err(error) => Err(Error::new(Reason::NotServing, format!("cannot save it: {error}"))),
    }
}

async fn save(handle: NodeHandle, tls: Tls, pem: String) -> Result<(), SecretsError> {
    tls.calendar().set(handle.unix_ms());
    let install = move || tls.install(&pem).map(|()| handle.publish_terms(|| tls.terms()));
    rethrow(spawn_blocking(install).await)
}

/// It asks openers often at first, since a node that has been down for long may have little time left.
pub(crate) async fn renew_when_due(handle: NodeHandle, tls: Tls) {
    let keep_calendar = async {
        loop {
            tls.calendar().set(handle.unix_ms());
            sleep(TICK).await;
        }
    };
    let others = OtherNodes::new(handle.clone(), Some(tls.clone()));
    let renew = async {
        let (mut pause, mut next_try) = (TICK, Instant::now());
        loop {
            sleep(TICK).await;
            if !is_wanted(&handle, &tls) {
                (pause, next_try) = (TICK, Instant::now());
            } else if next_try <= Instant::now() {
                replace_own(&handle, &others, &tls).await;
                pause = LONGEST_PAUSE.min(pause + pause / 4);
                next_try = Instant::now() + pause;
            }
        }
    };
    tokio::join!(keep_calendar, renew);
}

fn is_wanted(handle: &NodeHandle, tls: &Tls) -> bool {
    !tls.has_begun(tls.terms().own)
        || tls.successors().is_some_and(|it| due_successor(&it, handle, tls).is_some())
}

fn due_successor<'a>(all: &'a Successors, handle: &NodeHandle, tls: &Tls) -> Option<&'a Sealed> {
    let (own, now) = (tls.terms().own, (handle.unix_ms() / 1000).cast_signed());
    let next = all.sealed.iter().rfind(|it| it.due <= now);
    next.filter(|it| it.ends > own.ends.unix_timestamp() || !tls.has_begun(own))
}

async fn replace_own(handle: &NodeHandle, others: &OtherNodes, tls: &Tls) {
    let (own, present) = (tls.terms().own, tls.pem());
    if let Some(pem) = former(&present).filter(|_| !tls.has_begun(own))
        && save(handle.clone(), tls.clone(), pem).await.is_ok()
    {
        return tracing::warn!("went back to the former certificate, since the time went back");
    }
    let is_sure = handle.has_agreed_time();
    let Some(mut pem) = open_own(handle, others, tls).await else { return };
    if !is_sure {
        let has_surely_begun = handle
            .reached_ms()
            .is_some_and(|it| own.begins.unix_timestamp() <= (it / 1000).cast_signed());
        pem = keeping_former(
            &pem,
            &former(&present).filter(|_| !has_surely_begun).unwrap_or(present),
        );
    }
    match save(handle.clone(), tls.clone(), pem).await {
        Ok(()) => tracing::info!("renewed the node's own certificate"),
        Err(error) => tracing::warn!(%error, "cannot renew the node's own certificate"),
    }
}

/// The node's next file, if a successor is due and some opener opens it.
async fn open_own(handle: &NodeHandle, others: &OtherNodes, tls: &Tls) -> Option<String> {
    let successors = tls.successors()?;
    let next = due_successor(&successors, handle, tls)?;
    for opener in &successors.openers {
        let key = others.opening_key(*opener, next.due, 2 * PATIENCE).await;
        if let Some(certificate) = key.and_then(|key| next.open(&key)) {
            return Some(successors.after(&certificate));
        }
    }
    tracing::warn!(asked = ?successors.openers, "no node has opened this one's next certificate");
    None
}

pub(super) async fn open_successor(
    caller: &Caller,
    tls: Option<&Tls>,
    request: api::OpenSuccessorRequest,
) -> Result<api::OpenSuccessorResponse, Error> {
    let refuse = |why: &str| Error::new(Reason::Forbidden, why);
    let tls = tls.filter(|_| matches!(caller.identity(), Identity::Node));
    let tls = tls.ok_or_else(|| refuse("only a node may ask this"))?;
    let own = tls.successors().ok_or_else(|| refuse("this node is no opener"))?;
    let due = (request.due_at_ms / 1000).cast_signed();
    if request.due_at_ms > caller.handle.unix_ms() {
        return Err(refuse("it is not yet due"));
    }
    // This node's own catalog would not do: it may have been removed with the caller, and never have heard.
    let newest = newest_catalog(&caller.handle, Instant::now() + PATIENCE / 2).await;
    let (catalog, _) = newest.inspect_err(|error| {
        tracing::info!(%error, request.node, "cannot tell whether a node is still in the cluster");
    })?;
    let mut nodes = catalog.topology.nodes().filter(|it| !catalog.topology.is_removed(it.id));
    let node = nodes.find(|it| u32::from(it.id.0) == request.node);
    let node = node.ok_or_else(|| refuse("that node is not in the cluster"))?;
    let shown = timeout(PATIENCE, public_key(node, tls)).await.unwrap_or_else(|it| Err(it.into()));
    let shown = shown.map_err(|error| Error::new(Reason::Unavailable, error))?;
    Ok(api::OpenSuccessorResponse { key: opening_key(&own.secret, &shown, due).to_vec().into() })
}

/// The one that is shown at the node's address. A host that has lost its number to another can still dial as that node.
async fn public_key(node: &Node, tls: &Tls) -> Result<Vec<u8>, tower::BoxError> {
    let stream = edgeward_dial::connect(&node.client_address, Duration::MAX).await?;
    let connector = TlsConnector::from(tls.current().dialling_peers.clone());
    let stream = connector.connect(server_name(tls.cluster(), node.id), stream).await?;
    let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let (_, certificate) = x509_parser::parse_x509_certificate(shown.ok_or("it showed nothing")?)?;
    Ok(certificate.public_key().raw.to_vec())
}
