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
pub fn note(who: u16, line: std::fmt::Arguments) {
    use std::io::Write;
    static FILE: std::sync::OnceLock<Option<std::fs::File>> = std::sync::OnceLock::new();
    let open = || std::fs::File::options().append(true).create(true).open(format!("{}/n{who}", std::env::var("PROBE_DIR").ok()?)).ok();
    if let Some(mut file) = FILE.get_or_init(open).as_ref() {
        let ms = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_millis();
        _ = file.write_all(format!("{ms} {line}\n").as_bytes());
    }
}
pub static COUNTS: [std::sync::atomic::AtomicU64; 12] = [const { std::sync::atomic::AtomicU64::new(0) }; 12];
pub fn add(at: usize, n: u64) { COUNTS[at].fetch_add(n, std::sync::atomic::Ordering::Relaxed); }
pub fn take() -> [u64; 12] { std::array::from_fn(|at| COUNTS[at].swap(0, std::sync::atomic::Ordering::Relaxed)) }
