//! The routes that monitoring reads. They need no token, and name no partition, nor any keyspace that was created.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use bytes::Bytes;
use edgeward_node::Phase;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::listener::accept;
use crate::metrics::Names;
use crate::unauthenticated::Pool;
use crate::{NodeHandle, rebinding};

pub(crate) const METRICS_PATH: &str = "/metrics";
/// The same page with all keyspaces' names, which only the client port has, behind its gate.
pub(crate) const NAMED_METRICS_PATH: &str = "/metrics/named";
const MAX_HEAD_BYTES: usize = 16 << 10;
/// Anybody may ask for a page, and it is rendered on the node's thread.
const REST_BETWEEN_PAGES: Duration = Duration::from_millis(20);

/// Shares a page of metrics among all the scrapes that were waiting when it was begun.
#[derive(Default)]
struct Pages {
    begun: AtomicU64,
    /// With the time at which it was finished.
    last: Mutex<Option<(Bytes, Instant)>>,
}

impl Pages {
    async fn next(&self, render: impl FnOnce() -> String) -> Bytes {
        let begun = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        match &*last {
            Some((page, _)) if self.begun.load(SeqCst) > begun => return page.clone(),
            Some((_, at)) if at.elapsed() < REST_BETWEEN_PAGES => {
                sleep_until(*at + REST_BETWEEN_PAGES).await;
            }
            _ => {}
        }
        self.begun.fetch_add(1, SeqCst);
        last.insert((render().into(), Instant::now())).0.clone()
    }
}

/// Serves the routes in plain HTTP for ever. No connection here authenticates, so each carries one
/// request, and a scraper never reuses one that is about to be closed.
pub(crate) async fn listen(handle: NodeHandle, listener: TcpListener, pool: Pool) {
    let routes = routes(handle);
    let mut settings = http1::Builder::new();
    settings.keep_alive(false).max_buf_size(MAX_HEAD_BYTES);
    loop {
        let (stream, remote) = accept(&listener).await;
        let (stream, service) = (TokioIo::new(stream), TowerToHyperService::new(routes.clone()));
        let serving = settings.serve_connection(stream, service);
        pool.spawn(remote, async move |_| {
            serving
                .await
                .unwrap_or_else(|error| tracing::debug!(%remote, %error, "lost a scraper"));
        });
    }
}

/// `/metrics`, `/livez` and `/readyz`.
pub fn routes(handle: NodeHandle) -> Router {
    Router::new()
        .route(METRICS_PATH, scrapes(Names::Hidden).layer(from_fn(rebinding::refuse)))
        .route("/livez", get(async || "alive\n"))
        .route("/readyz", get(readiness))
        .with_state(handle)
}

/// Serves the page of metrics to whoever gets here.
pub(crate) fn scrapes(names: Names) -> MethodRouter<NodeHandle> {
    let pages = Arc::new(Pages::default());
    get(move |handle| metrics(handle, pages.clone(), names))
}

async fn metrics(
    State(handle): State<NodeHandle>,
    pages: Arc<Pages>,
    names: Names,
) -> impl IntoResponse {
    let format = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let render =
        || handle.metrics().render(handle.status().as_deref(), handle.is_fit_for_clients(), names);
    ([(header::CONTENT_TYPE, format)], pages.next(render).await)
}

async fn readiness(State(handle): State<NodeHandle>) -> (StatusCode, &'static str) {
    let why_not = match handle.status().as_deref() {
        _ if handle.has_expired() => "its certificate, or its authority's, has expired\n",
        _ if handle.metrics().disk_low.get() != 0 => "waiting for room on the disk\n",
        None => "opening the disk\n",
        Some(status) => match status.phase {
            Phase::Serving if status.disk_stalled => "the disk has stalled\n",
            Phase::Serving if status.is_unfounded => {
                "the cluster was never founded, or its nodes have lost their disks\n"
            }
            Phase::Serving if status.lacks_catalog => "waiting for the newest catalog\n",
            Phase::Serving if status.is_isolated() => "cut off from all other hosts\n",
            Phase::Serving if status.is_cut_off() => "cut off from most of its zone\n",
            Phase::Serving => return (StatusCode::OK, "ready\n"),
            Phase::Checking => "asking peers whether the disk is up to date\n",
            Phase::Leaving | Phase::Left => "stopping\n",
            Phase::Untrusted(_) => "setting an old or damaged disk aside\n",
        },
    };
    (StatusCode::SERVICE_UNAVAILABLE, why_not)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_scrapes_shares_a_few_pages_and_none_gets_an_old_one() {
        let (pages, rendered, started) = (Pages::default(), Cell::new(0), Instant::now());
        let render = || {
            rendered.set(rendered.get() + 1);
            rendered.get().to_string()
        };
        futures_util::future::join_all((0..1000).map(|_| pages.next(render))).await;
        assert_eq!(rendered.get(), 2);
        assert_eq!(pages.next(render).await, "3");
        assert!(started.elapsed() >= 2 * REST_BETWEEN_PAGES);
    }
}
