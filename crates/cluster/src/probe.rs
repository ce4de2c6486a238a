//! Temporary switches.
#![allow(clippy::disallowed_methods, missing_docs)]
use std::sync::LazyLock;
static SET: LazyLock<Vec<(String, u64)>> = LazyLock::new(|| {
    let all = std::env::var("PROBE").unwrap_or_default();
    let one = |it: &str| it.split_once('=').map_or((it.into(), 1), |(k, v)| (k.into(), v.parse().unwrap()));
    all.split(',').map(one).collect()
});
pub fn num(name: &str, default: u64) -> u64 {
    SET.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}
pub fn on(name: &str) -> bool {
    num(name, num("all", 1)) != 0
}
