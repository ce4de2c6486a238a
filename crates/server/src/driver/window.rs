//! The flush window: a busy node naps between turns, so that several inputs share one wake-up.
//!
//! Merely putting the flush off would save little, since each packet would still wake the thread.
//! So the whole thread sleeps, deaf to its sockets, once it has nothing left to do.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edgeward_link::{Alarm, TICK_US, now_us};

pub(crate) struct Window {
    length_us: u64,
    last_turn_us: u64,
    opened_us: u64,
    mean_gap_us: u64,
    nap_until_us: Arc<AtomicU64>,
}

impl Window {
    pub(crate) fn new(length: Duration) -> Self {
        let length_us = length.as_micros() as u64;
        Self {
            length_us,
            last_turn_us: 0,
            opened_us: 0,
            mean_gap_us: 4 * length_us,
            nap_until_us: Arc::default(),
        }
    }

    /// What the node's thread must call before it waits for input.
    pub(crate) fn nap(&self) -> impl Fn() + Send + Sync + use<> {
        // By default the kernel may add 50 µs to a sleep. If it refuses, naps are that much longer.
        rustix::thread::set_current_timer_slack(std::num::NonZero::new(1000)).ok();
        let until_us = self.nap_until_us.clone();
        move || {
            let until_us = until_us.swap(0, Relaxed);
            if until_us > 0 {
                std::thread::sleep(Duration::from_micros(until_us.saturating_sub(now_us())));
            }
        }
    }

    pub(super) fn note_turn(&mut self, now_us: u64) {
        let gap_us = (now_us - self.last_turn_us).min(4 * self.length_us);
        self.mean_gap_us = (7 * self.mean_gap_us + gap_us) / 8;
        (self.last_turn_us, self.opened_us) = (now_us, now_us);
    }

    /// The window counts from the end of a turn, unless that was long and so is a window itself.
    pub(super) fn note_turn_ended(&mut self, now_us: u64) {
        self.opened_us = now_us.min(self.last_turn_us + self.length_us / 2);
    }

    /// When the next turn may come, if that is still ahead. A quiet node has no window, because it
    /// would wake at the end to find nothing.
    pub(super) fn end_us(&self, now_us: u64) -> Option<u64> {
        // Ending on a tick lines turns up with the ticks on which delayed frames leave.
        let end_us = || (self.opened_us + self.length_us + TICK_US / 2) / TICK_US * TICK_US;
        (self.mean_gap_us < 2 * self.length_us).then(end_us).filter(|end_us| now_us < *end_us)
    }

    /// Makes the thread sleep until then, as soon as it has nothing left to do. The sockets have
    /// been polled when this returns.
    pub(super) async fn nap_until(&self, alarm: &mut Alarm, until_us: u64) {
        self.nap_until_us.store(until_us, Relaxed);
        poll_fn(|cx| alarm.poll_until(cx, until_us)).await;
        // If another thread woke this task during the nap, tokio has skipped its poll of the
        // sockets, and their input would wait through a second nap. A yield forces that poll.
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::OnceLock;
    use std::task::Waker;

    use super::*;

    fn wait_after_turns(length_us: u64, gap_us: u64) -> Option<u64> {
        let mut window = Window::new(Duration::from_micros(length_us));
        (1..=40).for_each(|turn| window.note_turn(turn * gap_us));
        window.end_us(40 * gap_us).map(|end_us| end_us - 40 * gap_us)
    }

    #[test]
    fn only_a_busy_node_with_a_window_waits() {
        assert_eq!(wait_after_turns(500, 100), Some(500));
        assert_eq!(wait_after_turns(500, 5000), None);
        assert_eq!(wait_after_turns(0, 1), None);
    }

    #[test]
    fn input_from_during_a_nap_is_seen_after_it_even_if_the_disk_woke_the_task() {
        let window = Window::new(Duration::from_millis(1));
        let (far, near) = std::os::unix::net::UnixStream::pair().unwrap();
        let task = Arc::new(OnceLock::<Waker>::new());
        let (nap, until_us, napper) = (window.nap(), window.nap_until_us.clone(), task.clone());
        let eventful_nap = move || {
            if until_us.load(Relaxed) > 0 {
                (&far).write_all(b"request").unwrap();
                let waker = napper.get().unwrap().clone();
                std::thread::spawn(|| waker.wake()).join().unwrap();
            }
            nap();
        };
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).enable_all().on_thread_park(eventful_nap).build();
        let runtime = runtime.unwrap();
        let driver = runtime.spawn(async move {
            near.set_nonblocking(true).unwrap();
            let socket = tokio::net::UnixStream::from_std(near).unwrap();
            task.set(poll_fn(|cx| cx.waker().clone().into()).await).unwrap();
            let mut alarm = Alarm::new().unwrap();
            // On a busy host a nap may be over before it begins, and then nothing was sent.
            loop {
                window.nap_until(&mut alarm, now_us() + 1000).await;
                if window.nap_until_us.load(Relaxed) == 0 {
                    // This reads only if the runtime has seen that the socket is ready.
                    return socket.try_read(&mut [0; 16]).is_ok();
                }
            }
        });
        assert!(runtime.block_on(driver).unwrap());
    }
}
