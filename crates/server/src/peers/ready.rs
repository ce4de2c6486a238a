//! The set of links that have something to do, so that the node's task polls only those.

use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use futures_util::task::AtomicWaker;

#[derive(Default)]
pub(super) struct ReadyLinks {
    /// Each appears once at most.
    indexes: Mutex<Vec<usize>>,
    task: AtomicWaker,
}

struct LinkWaker {
    index: usize,
    ready: Arc<ReadyLinks>,
}

impl ReadyLinks {
    /// A waker that adds a link to the set, and wakes the registered task.
    pub(super) fn waker(self: &Arc<Self>, index: usize) -> Waker {
        Arc::new(LinkWaker { index, ready: self.clone() }).into()
    }

    pub(super) fn register(&self, task: &Waker) {
        self.task.register(task);
    }

    /// Moves the set into `taken`, which must be empty.
    pub(super) fn take(&self, taken: &mut Vec<usize>) {
        std::mem::swap(&mut *self.indexes.lock().expect("no holder panics"), taken);
    }
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut indexes = self.ready.indexes.lock().expect("no holder panics");
        if !indexes.contains(&self.index) {
            indexes.push(self.index);
        }
        drop(indexes);
        self.ready.task.wake();
    }
}
