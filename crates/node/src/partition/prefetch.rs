//! Which of a partition's memory a request or a message is about to need.

use edgeward_paxos::Message;
use edgeward_prefetch::{Basket, Step};

use super::Partition;
use super::content::MOST_PUT_OFF;

impl Partition {
    /// For a request or a timer, which do not touch the state.
    #[inline]
    pub(crate) fn prefetch(&self, step: Step, basket: &mut Basket) {
        self.replica.prefetch(step, basket);
        match (step, &self.term) {
            (Step::Parts, Some(term)) => basket.value(&**term),
            (Step::Lists, Some(term)) => basket.queue(&term.writes),
            _ => {}
        }
    }

    /// For a message, which may let slots be applied.
    #[inline]
    pub(crate) fn prefetch_for(&self, message: &Message, step: Step, basket: &mut Basket) {
        self.prefetch(step, basket);
        if let (Step::Parts, Message::Accept(accept)) = (step, message) {
            accept.values.iter().take(4).for_each(|value| value.prefetch(basket));
        }
        let log = self.replica.acceptor().log();
        let will_apply = log.whole() > log.applied() && !self.may_put_off();
        let Some(state) = self.cached_state().filter(|_| will_apply) else { return };
        let most = if self.is_leading() { 1 } else { MOST_PUT_OFF + 1 };
        let count = log.whole().since(log.applied()).min(most);
        let commands = || log.from(log.applied().next()).take(count).map(|entry| &entry.value);
        match step {
            Step::Record => {}
            Step::Parts => basket.value(state),
            Step::Lists => {
                state.prefetch(count, basket);
                commands().for_each(|command| command.prefetch(basket));
            }
            Step::Key => commands().for_each(|command| state.prefetch_key(command, basket)),
        }
    }
}
