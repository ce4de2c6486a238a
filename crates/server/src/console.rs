//! The console's files, which are compiled in. They are the same for everyone and need no token:
//! all that the page shows, it gets from the API.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;

/// The routes that the page may call on any node. None of them changes anything, or shows a key or a
/// value: the page reads those only from the node that served it.
const QUESTIONS: [&str; 4] =
    ["/v1/get-node-report", "/v1/get-overview", "/v1/get-topology", "/v1/locate"];

/// Partitions' names come from clients, so nothing but these files may run. The page may connect
/// anywhere, because it turns to the other nodes when its own dies.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src *; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),*) => {
        [$(($name, include_bytes!(concat!("../console/", $name)))),*]
    };
}

const FILES: &[(&str, &[u8])] = &files![
    "index.html",
    "style.css",
    "icon.svg",
    "land.png",
    "api.js",
    "chart.js",
    "cluster.js",
    "data.js",
    "dom.js",
    "home.js",
    "keys.js",
    "layout.js",
    "main.js",
    "map.js",
    "node.js",
    "numbers.js",
    "pages.js",
    "paint.js",
    "partition.js",
    "players.js",
    "zone.js"
];

/// `/console/`, and a way there from `/`.
pub fn pages() -> Router {
    let redirect = get(async || Redirect::temporary("/console/"));
    let start = Router::new().route("/", redirect.clone()).route("/console", redirect);
    FILES.iter().fold(start, |router, &(name, bytes)| {
        let headers = [
            (header::CONTENT_TYPE, content_type(name)),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/console/{}", name.trim_start_matches("index.html"));
        router.route(&path, get(async move || (headers, bytes)))
    })
}

/// Lets a page that came from one node put its `QUESTIONS` to another. Any origin may, and gains
/// nothing by it: a token is never a cookie, so a page can send only one that it was given.
pub(crate) fn is_open_to_any_origin(path: &str) -> bool {
    QUESTIONS.contains(&path)
}

fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        Some("png") => "image/png",
        _ => unreachable!("{name} is of no known type"),
    }
}
