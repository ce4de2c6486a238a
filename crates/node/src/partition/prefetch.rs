//! Which of a partition's memory a request or a message is about to need.

use edgeward_paxos::Message;
use edgeward_prefetch::{self as prefetch, Step};

use super::Partition;

impl Partition {
    /// For a request or a timer, which do not touch the state.
    #[inline]
    pub(crate) fn prefetch(&self, step: Step) {
        self.replica.prefetch(step);
        match (step, &self.term) {
            (Step::Parts, Some(term)) => prefetch::value(&**term),
            (Step::Lists, Some(term)) => prefetch::queue(&term.writes),
            _ => {}
        }
    }

    /// For a message, which will most likely let the next slot be applied, if there is one.
    #[inline]
    pub(crate) fn prefetch_for(&self, message: &Message, step: Step) {
        self.prefetch(step);
        if let (Step::Lists, Message::Accept(accept)) = (step, message) {
            accept.values.iter().take(4).for_each(|value| prefetch::slice(value));
        }
        let log = self.replica.acceptor().log();
        let Some(state) = self.cached_state().filter(|_| log.whole() > log.applied()) else {
            return;
        };
        match step {
            Step::Record => {}
            Step::Parts => prefetch::value(state),
            Step::Lists | Step::Key => {
                if let Some(entry) = log.get(log.applied().next()) {
                    state.prefetch(&entry.value, step);
                }
            }
        }
    }
}
