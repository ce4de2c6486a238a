//! Counts frames and turns by kind, for a probe.
use edgeward_node::Frame;
use edgeward_node::PeerMessage;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::{LazyLock, Mutex};
static COUNTS: Mutex<(u64, BTreeMap<String, u64>)> = Mutex::new((0, BTreeMap::new()));
pub(super) static ON: LazyLock<bool> = LazyLock::new(|| std::env::var("KINDS").is_ok());
pub(super) fn count(what: impl FnOnce() -> String) {
    if !*ON {
        return;
    }
    let (mut all, now) = (COUNTS.lock().unwrap(), edgeward_link::now_us());
    *all.1.entry(what()).or_default() += 1;
    if now - all.0 > 6_000_000 {
        let s = (now - all.0) as f64 / 1e6;
        let text: String = all.1.iter().map(|(k, v)| format!("{k} {}\n", *v as f64 / s)).collect();
        std::fs::write(format!("/dev/shm/kinds/{}", std::process::id()), text).ok();
        *all = (now, BTreeMap::new());
    }
}
struct Short(String);
impl Write for Short {
    fn write_str(&mut self, s: &str) -> std::fmt::Result {
        for c in s.chars() {
            if !c.is_alphabetic() {
                return Err(std::fmt::Error);
            }
            self.0.push(c);
        }
        Ok(())
    }
}
fn word(it: &dyn std::fmt::Debug) -> String {
    let mut s = Short(String::new());
    write!(s, "{it:?}").ok();
    s.0
}
pub(super) fn name(frame: &Frame) -> String {
    let first = frame
        .messages
        .iter()
        .find(|it| !matches!(it, PeerMessage::Announce(_) | PeerMessage::Runs { .. }));
    match first {
        None if frame.delivery.is_probe => "probe".into(),
        None => format!("hb{:?}", frame.header.link.wants),
        Some(PeerMessage::Paxos(_, it)) => word(it),
        Some(PeerMessage::Relay(it)) => {
            format!("R.{}", Frame::decode(&it.frame).map(|it| name(&it)).unwrap_or_default())
        }
        Some(it) => word(it),
    }
}
