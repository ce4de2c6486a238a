//! A timer that is good to tens of microseconds. Tokio's own rounds up to whole milliseconds.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Microseconds since this process first asked. It never goes back, and counts while the machine is suspended.
pub fn now_us() -> u64 {
    static ORIGIN: LazyLock<u64> = LazyLock::new(since_boot_us);
    let origin_us = *ORIGIN;
    since_boot_us() - origin_us
}

fn since_boot_us() -> u64 {
    let Timespec { tv_sec, tv_nsec } = rustix::time::clock_gettime(ClockId::Boottime);
    tv_sec as u64 * 1_000_000 + tv_nsec as u64 / 1000
}

/// Wakes a task at a time given by [`now_us`].
#[derive(Debug)]
pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    armed_us: Option<u64>,
}

impl Alarm {
    /// Must be called inside a runtime.
    #[allow(unsafe_code, reason = "tokio has no safe way to register a descriptor")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: an `OwnedFd` stays open, and the same, for as long as it lives.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, armed_us: None })
    }

    /// Ready once `due_us` has come.
    ///
    /// A deadline that moves later leaves the timer as it is, and costs one needless wake-up. That
    /// is cheaper than a system call each time, since deadlines move far more often than they come.
    pub fn poll_until(&mut self, cx: &mut Context<'_>, due_us: u64) -> Poll<()> {
        loop {
            let now = now_us();
            if due_us <= now {
                return Poll::Ready(());
            }
            if self.armed_us.is_none_or(|armed| armed <= now || due_us < armed) {
                self.arm(Duration::from_micros(due_us - now));
                self.armed_us = Some(due_us);
            }
            // Each expiry is a new edge, and arming resets the count, so the timer is never read.
            ready!(self.timer.poll_read_ready(cx)).expect("the runtime is running").clear_ready();
        }
    }

    fn arm(&self, after: Duration) {
        let it_value = Timespec::try_from(after).expect("64 bits of microseconds fit");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and the time are valid");
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn rings_on_or_after_a_deadline_that_moved_either_way() {
        let mut alarm = Alarm::new().unwrap();
        for (first_us, then_us) in [(3_600_000_000, 1000), (500, 3000), (1, 1)] {
            let start = now_us();
            poll_fn(|cx| Poll::Ready(alarm.poll_until(cx, start + first_us).is_ready())).await;
            poll_fn(|cx| alarm.poll_until(cx, start + then_us)).await;
            assert!(now_us() >= start + then_us);
        }
    }
}
