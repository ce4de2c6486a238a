//! Spares a task the polling of its parts that have not been woken.
//!
//! A connection waits for a dozen things at once. In a crowd their memory is cold, so that looking
//! at all of them for each message would cost more than sending it.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Release};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::Stream;
use futures_util::task::AtomicWaker;

/// A future or a stream that is polled only if it has been woken since it was last pending.
pub(super) struct WhenWoken<T> {
    inner: T,
    bell: Arc<Bell>,
}

struct Bell {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Release);
        self.task.wake();
    }
}

impl<T: Unpin> WhenWoken<T> {
    pub(super) fn new(inner: T) -> Self {
        Self { inner, bell: Arc::new(Bell { has_rung: true.into(), task: AtomicWaker::new() }) }
    }

    fn poll_with<R>(
        &mut self,
        cx: &Context<'_>,
        poll: impl FnOnce(Pin<&mut T>, &mut Context<'_>) -> Poll<R>,
    ) -> Poll<R> {
        self.bell.task.register(cx.waker());
        if !self.bell.has_rung.swap(false, AcqRel) {
            return Poll::Pending;
        }
        let waker = Waker::from(self.bell.clone());
        let polled = poll(Pin::new(&mut self.inner), &mut Context::from_waker(&waker));
        if polled.is_ready() {
            self.bell.has_rung.store(true, Release);
        }
        polled
    }
}

impl<T: Future + Unpin> Future for WhenWoken<T> {
    type Output = T::Output;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T::Output> {
        self.poll_with(cx, T::poll)
    }
}

impl<T: Stream + Unpin> Stream for WhenWoken<T> {
    type Item = T::Item;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<T::Item>> {
        self.poll_with(cx, T::poll_next)
    }
}
