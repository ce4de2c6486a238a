//! Finds the times in which the whole process stood still, and tells a stop by a signal from a stop of the machine.
//!
//! A long turn is neither, so a thread that does nothing else looks at the clocks too. **A gap counts as signalled only if
//! SIGCONT ended it, and the kernel has counted the same looks as the process remembers.** An image of the process forgets some.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, Once};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use edgeward_node::Standstill::{self, Signalled, Unexplained};
use edgeward_storage::folder::since_boot_ms;

/// A shorter gap is no standstill. Starved machines have many, and none is resumed so soon after its image was taken.
const LEAST_MS: u64 = 2000;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The first thread to wake takes the signal, but another may overtake it.
const SIGNAL_WAIT_MS: u32 = 100;

static CONTINUATIONS: AtomicU64 = AtomicU64::new(0);

/// Watches for one run.
pub(super) struct Sentinel {
    shared: Arc<Shared>,
    last_turn: Reading,
}

struct Shared {
    /// By the boot clock. A gap in which the node took turns was only the other thread's.
    last_turn_ms: AtomicU64,
    watch: Mutex<Watch>,
}

struct Watch {
    last: Reading,
    /// The kernel's count of looks is this file's position.
    counter: File,
    looks: u64,
    found: Option<Standstill>,
}

#[derive(Clone, Copy)]
struct Reading {
    continuations: u64,
    boot_ms: u64,
    wall_ms: u64,
}

impl Sentinel {
    pub(super) fn start() -> io::Result<Self> {
        count_continuations();
        let counter = rustix::fs::memfd_create("looks", rustix::fs::MemfdFlags::CLOEXEC)?.into();
        let now = Reading::now();
        let watch = Mutex::new(Watch { last: now, counter, looks: 0, found: None });
        let shared = Arc::new(Shared { last_turn_ms: now.boot_ms.into(), watch });
        let watched = Arc::downgrade(&shared);
        thread::Builder::new().name("sentinel".into()).spawn(move || {
            while watched.upgrade().map(|it| drop(it.look())).is_some() {
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(Self { shared, last_turn: now })
    }

    /// What has happened since the last turn. The input of this one must have arrived already.
    pub(super) fn on_turn(&mut self) -> Option<Standstill> {
        let now = Reading::now();
        let (by_boot, by_wall) = now.since(std::mem::replace(&mut self.last_turn, now));
        let found = (by_boot.max(by_wall) >= LEAST_MS).then(|| self.shared.look().found.take());
        self.shared.last_turn_ms.store(now.boot_ms, SeqCst);
        found.flatten()
    }

    /// The host's boot clock as the turn began.
    pub(super) fn turn_ms(&self) -> u64 {
        self.last_turn.boot_ms
    }
}

impl Shared {
    fn look(&self) -> std::sync::MutexGuard<'_, Watch> {
        let mut watch = self.watch.lock().expect("nothing panics under this lock");
        let last = watch.last;
        let last = Reading { boot_ms: last.boot_ms.max(self.last_turn_ms.load(SeqCst)), ..last };
        let mut now = Reading::now();
        let by_boot = now.since(last).0;
        // Both clocks must be read over the same time.
        let (in_all, by_wall) = now.since(watch.last);
        for _ in (0..SIGNAL_WAIT_MS).filter(|_| by_boot >= LEAST_MS) {
            now.continuations = CONTINUATIONS.load(SeqCst);
            if now.continuations == last.continuations {
                thread::sleep(Duration::from_millis(1));
            }
        }
        let counted = watch.counter.seek(SeekFrom::Current(1)).ok();
        let is_remembered = counted == Some(watch.looks + 1);
        let is_signalled = is_remembered && now.continuations != last.continuations;
        let found = judge(by_boot, by_wall.saturating_sub(in_all), is_signalled);
        (watch.last, watch.looks) = (now, counted.unwrap_or(0));
        watch.found = match (watch.found, found) {
            (Some(Signalled(a)), Some(Signalled(b))) => Some(Signalled(a + b)),
            (Some(Signalled(a) | Unexplained(a)), Some(Signalled(b) | Unexplained(b))) => {
                Some(Unexplained(a + b))
            }
            (earlier, found) => earlier.max(found),
        };
        watch
    }
}

/// `wall_lead_ms` is how much further the wall clock has gone than the boot clock.
fn judge(gap_ms: u64, wall_lead_ms: u64, is_signalled: bool) -> Option<Standstill> {
    let stood_still = (gap_ms >= LEAST_MS).then(|| match is_signalled {
        true => Signalled(Duration::from_millis(gap_ms)),
        false => Unexplained(Duration::from_millis(gap_ms)),
    });
    stood_still.or((wall_lead_ms >= LEAST_MS).then_some(Standstill::Suspected))
}

impl Reading {
    fn now() -> Self {
        // A signal that ends a gap must not be counted with the time before it.
        let continuations = CONTINUATIONS.load(SeqCst);
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { continuations, boot_ms: since_boot_ms(), wall_ms: wall.as_millis() as u64 }
    }

    fn since(self, then: Self) -> (u64, u64) {
        (self.boot_ms.saturating_sub(then.boot_ms), self.wall_ms.saturating_sub(then.wall_ms))
    }
}

/// If that fails, every stop is unexplained. A task would not do, since it may need the node's thread.
#[allow(unsafe_code, reason = "the library cannot know what a handler does")]
fn count_continuations() {
    static REGISTERED: Once = Once::new();
    let (signal, count) =
        (rustix::process::Signal::CONT, || _ = CONTINUATIONS.fetch_add(1, SeqCst));
    // SAFETY: the handler only adds to an atomic, which is async-signal-safe.
    REGISTERED.call_once(|| _ = unsafe { signal_hook_registry::register(signal.as_raw(), count) });
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a turn is told if the last look was `gap_ms` ago, and `meanwhile` has happened.
    fn after(gap_ms: u64, meanwhile: impl FnOnce(&mut Watch)) -> Option<Standstill> {
        let counter = rustix::fs::memfd_create("looks", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        let now = Reading::now();
        let last = Reading { boot_ms: now.boot_ms - gap_ms, wall_ms: now.wall_ms - gap_ms, ..now };
        let mut watch = Watch { last, counter: counter.into(), looks: 0, found: None };
        meanwhile(&mut watch);
        let last_turn = watch.last;
        let shared = Shared { last_turn_ms: last.boot_ms.into(), watch: watch.into() };
        Sentinel { shared: shared.into(), last_turn }.on_turn()
    }

    fn signal(watch: &mut Watch) {
        watch.last.continuations = watch.last.continuations.wrapping_sub(1);
    }

    #[test]
    fn a_gap_is_unexplained_unless_a_signal_ended_it() {
        assert!(matches!(after(LEAST_MS, |_| ()), Some(Unexplained(_))));
        assert!(matches!(after(LEAST_MS, signal), Some(Standstill::Signalled(_))));
    }

    #[test]
    fn a_signal_does_not_explain_looks_that_the_process_has_forgotten() {
        let resume = |watch: &mut Watch| {
            watch.counter.seek(SeekFrom::Current(12)).unwrap();
            signal(watch);
        };
        assert!(matches!(after(LEAST_MS, resume), Some(Unexplained(_))));
    }

    #[test]
    fn the_wall_clock_alone_raises_only_a_suspicion() {
        assert_eq!(judge(LEAST_MS - 1, LEAST_MS - 1, false), None);
        assert_eq!(judge(0, LEAST_MS, false), Some(Standstill::Suspected));
    }
}
