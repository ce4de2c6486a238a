//! Unshipped probes.
#![allow(clippy::all, missing_docs)]
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{LazyLock, Mutex};
static SW: LazyLock<BTreeMap<String, u32>> = LazyLock::new(|| {
    let all = std::env::var("PROBE").unwrap_or_default();
    all.split(',').map(|it| it.split_once('=').map_or((it.into(), 1), |(k, v)| (k.into(), v.parse().unwrap()))).collect()
});
pub(crate) fn sw(name: &str, default: u32) -> u32 { SW.get(name).copied().unwrap_or(default) }
#[derive(Default)]
struct P { sums: BTreeMap<&'static str, u64>, at: u64, file: Option<std::fs::File> }
static PR: LazyLock<Mutex<P>> = LazyLock::new(Default::default);
static DIR: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("PROBE_DIR").ok());
pub(crate) fn add(name: &'static str, n: u64) { if DIR.is_some() { *PR.lock().unwrap().sums.entry(name).or_default() += n; } }
pub(crate) fn max(name: &'static str, n: u64) { if DIR.is_some() { let mut p = PR.lock().unwrap(); let e = p.sums.entry(name).or_default(); *e = n.max(*e); } }
pub(crate) fn dump(node: u16, gauges: impl FnOnce() -> String) {
    let Some(dir) = &*DIR else { return };
    let now = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64 / 100;
    let mut p = PR.lock().unwrap();
    if now == p.at { return; }
    let at = std::mem::replace(&mut p.at, now);
    let sums: String = std::mem::take(&mut p.sums).into_iter().filter(|it| it.1 > 0).map(|(k, v)| format!(" {k}={v}")).collect();
    let file = p.file.get_or_insert_with(|| std::fs::OpenOptions::new().create(true).append(true).open(format!("{dir}/n{node}")).unwrap());
    file.write_all(format!("{at}{sums} {}\n", gauges()).as_bytes()).ok();
    let _ = RefCell::new(0);
}
pub(crate) fn is_on() -> bool { DIR.is_some() }
pub(crate) fn at(l: &'static std::panic::Location) {
    static NAMES: Mutex<BTreeMap<u32, &'static str>> = Mutex::new(BTreeMap::new());
    let name = *NAMES.lock().unwrap().entry(l.line()).or_insert_with(|| format!("drop{}", l.line()).leak());
    add(name, 1);
}
