//! Whether a write, creation, move or pin that failed may have been applied.
//!
//! **The rule: a client is told that its change was not applied only if every attempt at it is known to
//! have come to nothing.** Otherwise it is told that the outcome is unknown.
//!
//! An attempt is a proposal or a handoff on this node, or a forward to another.
//! Each one adds a doubt, and only a
//! reply that rules that attempt out takes its doubt away. A timeout, a lost peer or a change of leader
//! never does. Two other rules make one reply speak for one attempt: a frame that may have been seen
//! before is not served again (see `links/ledger`), and a change that was meant for an
//! earlier run of a process is not served by a later one.

use edgeward_schema::{Failure, Fate, Operation, Outcome, Response};

/// The attempts at one request that are not known to have come to nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Doubts(u32);

impl Doubts {
    /// A node that hands a request back must say this, since its sender counts it as one attempt.
    pub(crate) fn may_have_applied(self) -> bool {
        self.0 > 0
    }

    /// A proposal is never ruled out, since a later leader may find it and commit it.
    pub(crate) fn on_proposed(&mut self) {
        self.0 += 1;
    }

    /// The handoff that it had joined was called off before it was declared, or its creation refused for good.
    pub(crate) fn on_withdrawn(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }

    /// If the forward names no run of its receiver, any number of runs would serve it. So the refusal
    /// of one run settles nothing.
    pub(crate) fn on_forwarded(&mut self, names_run: bool) {
        self.0 += if names_run { 1 } else { 2 };
    }

    pub(crate) fn on_reply(&mut self, outcome: &Outcome) {
        let is_settled = match outcome {
            Outcome::Done(Response { result, .. }) => {
                !matches!(result, Err(Failure::TimedOut | Failure::InDoubt(_)))
            }
            Outcome::Redirect { proposed, .. } => !proposed,
        };
        self.0 = self.0.saturating_sub(u32::from(is_settled));
    }

    /// What the client may be told of an operation that ended in `failure`.
    pub(crate) fn qualify(self, operation: &Operation, failure: Failure) -> Failure {
        // Only the partition's own rejection holds for every attempt. Any other failure says nothing
        // about an attempt that is still on its way.
        let holds_for_all =
            matches!(failure, Failure::Rejected(_)) || failure.fate() == Fate::Unknown;
        match failure {
            _ if !self.may_have_applied() || holds_for_all || !operation.is_change() => failure,
            Failure::NotServing => Failure::TimedOut,
            // Its caller still needs to hear that it lost to trades or was overtaken, or that the partition is pinned.
            Failure::Contended => Failure::InDoubt(Box::new(failure)),
            _ if operation.is_placement() => Failure::InDoubt(Box::new(failure)),
            _ => Failure::TimedOut,
        }
    }
}

/// The reply to a forwarded change that names another run than `this_run`. That run may have had this
/// very frame, and refused the change or proposed it. So this one neither serves it nor rules it out.
pub(crate) fn meant_for_other_run(
    operation: &Operation,
    named_run: Option<u32>,
    this_run: u32,
) -> Option<Outcome> {
    (operation.is_change() && named_run.is_some_and(|it| it != this_run))
        .then_some(Outcome::Redirect { hint: None, proposed: true })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(failure: Failure) -> Outcome {
        Outcome::Done(Response::of(Err(failure)))
    }

    fn is_certain(doubts: Doubts) -> bool {
        doubts.qualify(&Operation::Pin { site: None, id: None }, Failure::Overloaded)
            == Failure::Overloaded
    }

    #[test]
    fn a_refusal_rules_out_only_its_own_attempt() {
        let mut doubts = Doubts::default();
        doubts.on_forwarded(true);
        doubts.on_forwarded(true);
        doubts.on_reply(&refusal(Failure::Overloaded));
        assert!(!is_certain(doubts));
        doubts.on_reply(&Outcome::Redirect { hint: None, proposed: false });
        assert!(is_certain(doubts));
    }

    #[test]
    fn these_replies_rule_nothing_out() {
        let redirect = Outcome::Redirect { hint: None, proposed: true };
        let cases = [
            (true, refusal(Failure::TimedOut)),
            (true, redirect),
            (false, refusal(Failure::NotServing)),
        ];
        for (names_run, reply) in cases {
            let mut doubts = Doubts::default();
            doubts.on_forwarded(names_run);
            doubts.on_reply(&reply);
            assert!(!is_certain(doubts), "{reply:?}");
        }
    }
}
