//! Which of a partition's memory a request or a message is about to need.

use edgeward_paxos::Message;
use edgeward_prefetch::{self as prefetch, Step};

use super::Partition;
use super::content::MOST_PUT_OFF;

impl Partition {
    /// For a request or a timer, which do not touch the state.
    #[inline]
    pub(crate) fn prefetch(&self, step: Step) {
        self.replica.prefetch(step);
        match (step, &self.leading) {
            (Step::Parts, Some(leading)) => prefetch::value(&**leading),
            (Step::Lists, Some(leading)) => prefetch::queue(&leading.writes),
            _ => {}
        }
    }

    /// For a message, which may let slots be applied.
    #[inline]
    pub(crate) fn prefetch_for(&self, message: &Message, step: Step) {
        self.prefetch(step);
        if let (Step::Lists, Message::Accept(accept)) = (step, message) {
            for value in accept.values.iter().take(4) {
                value.prefetch_count();
                prefetch::slice(value);
            }
        }
        let log = self.replica.acceptor().log();
        let will_apply = log.matched() > log.applied() && !self.may_put_off();
        let Some(state) = self.cached_state().filter(|_| will_apply) else { return };
        let most = if self.is_leading() { 1 } else { MOST_PUT_OFF + 1 };
        let commands = || log.from(log.applied().next()).take(most).map(|entry| &entry.value);
        match step {
            Step::Record => {}
            Step::Parts => prefetch::value(state),
            Step::Lists => {
                state.prefetch();
                commands().for_each(|command| {
                    command.prefetch_count();
                    prefetch::slice(command);
                });
            }
            Step::Key => commands().for_each(|command| state.prefetch_key(command)),
        }
    }
}
