//! When a node rids its files of all that has been deleted.
//!
//! **The rule: a purge begins within a period of the beginning of the last one that ended.** It waits for no
//! erasure, since a node cannot tell which of its dead bytes were of a partition that has moved away.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::{Duration, Instant};

/// It has the time at which the last whole purge began. If it is lost, the next only comes sooner.
const RECORD: &str = "purged";
/// Nothing on the disk is older than this file.
const FIRST_USE: &str = "used";
/// The log and the engine.
const PARTS: usize = 2;
/// An idle node logs records about itself, such as the time, and makes no checkpoint for them unless it is asked.
const ASK_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Purges {
    record: PathBuf,
    period: Duration,
    purged_ms: u64,
    due_at: Instant,
    running: Option<Purge>,
}

struct Purge {
    began: (Instant, u64),
    ends: Receiver<()>,
    parts_done: usize,
    asked_at: Instant,
}

impl Purges {
    pub(super) fn new(folder: &Path, period: Duration, now_ms: u64) -> Self {
        let record = folder.join(RECORD);
        let recorded = fs::read_to_string(&record).ok().and_then(|it| it.parse().ok());
        let first_use = || {
            let time = fs::metadata(folder.join(FIRST_USE)).and_then(|it| it.modified()).ok()?;
            Some(time.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64)
        };
        let purged_ms = recorded.or_else(first_use).filter(|it| *it <= now_ms).unwrap_or(0);
        let left = usual_wait(period).saturating_sub(Duration::from_millis(now_ms - purged_ms));
        let due_at = Instant::now() + left.max(short_wait(period));
        Self { record, period, purged_ms, due_at, running: None }
    }

    /// Whatever had left the node's saved state by this time is in none of its files.
    pub(super) fn purged_ms(&self) -> u64 {
        self.purged_ms
    }

    /// If a purge is to begin, gives what each of its parts must tell of its end.
    pub(super) fn poll(&mut self, now_ms: u64) -> Option<[Sender<()>; PARTS]> {
        let Some(purge) = &mut self.running else { return self.begin_if_due(now_ms) };
        match purge.ends.try_recv() {
            Ok(()) => purge.parts_done += 1,
            Err(TryRecvError::Empty) => return None,
            Err(TryRecvError::Disconnected) => {
                tracing::warn!(
                    "the disk has damage or lacks room, so it keeps deleted data for now"
                );
                (self.running, self.due_at) = (None, Instant::now() + self.period / 24);
                return None;
            }
        }
        if let Some(Purge { began, .. }) = self.running.take_if(|it| it.parts_done == PARTS) {
            (self.due_at, self.purged_ms) = (began.0 + usual_wait(self.period), began.1);
            fs::write(&self.record, self.purged_ms.to_string()).ok();
        }
        None
    }

    pub(super) fn wants_checkpoint(&mut self) -> bool {
        let due = self.running.as_mut().filter(|it| it.asked_at.elapsed() >= ASK_EVERY);
        due.map(|it| it.asked_at = Instant::now()).is_some()
    }

    fn begin_if_due(&mut self, now_ms: u64) -> Option<[Sender<()>; PARTS]> {
        (self.due_at <= Instant::now()).then(|| {
            let (done, ends) = mpsc::channel();
            let now = Instant::now();
            self.running = Some(Purge { began: (now, now_ms), ends, parts_done: 0, asked_at: now });
            [done.clone(), done]
        })
    }
}

/// A group's members should not all purge at once.
fn usual_wait(period: Duration) -> Duration {
    period.mul_f64(rand::random_range(0.8..1.0))
}

/// For one that is overdue when the node starts, and has enough to do.
fn short_wait(period: Duration) -> Duration {
    period.mul_f64(rand::random_range(0.01..0.04))
}
