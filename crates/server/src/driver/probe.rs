//! PROBE
#![allow(missing_docs)]
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub(super) fn env(name: &str, or: u64) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(or)
}
macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| $crate::driver::probe::env($n, $d)); *V }} }
pub(super) use knob;
/// waves, wall, own jobs, all jobs
pub(super) static W: [AtomicU64; 4] = [const { AtomicU64::new(0) }; 4];
pub(super) fn cpu_us() -> u64 {
    let t = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    t.tv_sec as u64 * 1_000_000 + t.tv_nsec as u64 / 1000
}
#[derive(Default)]
pub(super) struct Probe { file: Option<std::fs::File>, odd: Option<std::fs::File>, turns: Vec<[u64; 12]>, next: u64, pub(super) busy: u64 }
impl Probe {
    /// start, taken, first stopwatch, last stopwatch, flushed, drained
    pub(super) fn turn(&mut self, me: u16, t: [u64; 6], cpu: u64, inputs: u64, node: &edgeward_node::Node, apart: bool) {
        let w = [0, 1, 2, 3].map(|i| W[i].swap(0, Relaxed));
        if knob!("PROBE", 0) == 0 { return }
        let d = |i: usize| t[i + 1].saturating_sub(t[i]);
        self.turns.push([t[5] - t[0], cpu, d(0), d(1), d(2), d(3), d(4), w[0], w[1], w[1].saturating_sub(w[2]), w[3], inputs]);
        if t[5] - t[0] > 1500 + 5 * inputs && let Some(f) = &mut self.odd {
            let m = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
            writeln!(f, "{}.{:09} {:?}", m.tv_sec, m.tv_nsec, self.turns.last().unwrap()).ok();
        }
        if t[5] < self.next { return }
        self.odd.get_or_insert_with(|| std::fs::File::create(format!("/dev/shm/odd-{me}")).unwrap());
        self.next = t[5] + 1_000_000;
        let file = self.file.get_or_insert_with(|| std::fs::File::create(format!("/dev/shm/probe-{me}")).unwrap());
        self.turns.sort();
        let n = self.turns.len();
        let sum = |ts: &[[u64; 12]]| (0..12).map(|i| ts.iter().map(|t| t[i]).sum::<u64>()).collect::<Vec<_>>();
        let slow = self.turns.partition_point(|t| t[0] < 2500);
        let st = node.status();
        let unix = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64();
        writeln!(file, "{{\"t\":{unix},\"n\":{n},\"all\":{:?},\"nslow\":{},\"slow\":{:?},\"max\":{:?},\"busy\":{},\"apart\":{},\"lead\":{},\"writes\":{},\"reads\":{},\"win\":{},\"saved\":{},\"pr\":{}}}", sum(&self.turns), n - slow, sum(&self.turns[slow..]), self.turns[n - 1], self.busy, u8::from(apart), st.stats.leading, st.totals.writes, st.totals.reads, node.window().0, st.totals.saved_bytes, st.totals.page_reads).ok();
        self.turns.clear();
    }
}
