//! The Restart rule's test of a quorum: its votes count together only if their runs overlapped.
//!
//! A voter that goes back asks the others what they hold. If one of them votes only afterwards, it must bring
//! the news of that restart. But a later run of it need not have the news, and nobody may be left to give it any.
//! So no run of a quorum may have begun after another had ended.
//!
//! Runs that were heard of before a question was put, and that answered it, were all alive when it was put.
//! That is nearly always so, and costs nothing. Otherwise the voters are asked whether they are still there.

use std::collections::BTreeMap;

use crate::outbox::Port;
use crate::{Ballot, Epoch, Member, Message, Mistake};

/// When the runs that answer the open questions of a candidate or a leader were alive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Overlap {
    /// None of those questions is older.
    put_at: Epoch,
    rechecks: BTreeMap<Member, Recheck>,
}

/// When the last recheck of one voter was sent, and the last that it has answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Recheck {
    sent: Epoch,
    answered: Epoch,
}

/// Whose votes may be counted together.
pub(crate) type Counts<'a> = &'a dyn Fn(Member) -> bool;

impl Overlap {
    pub(crate) fn new(put_at: Epoch) -> Self {
        Self { put_at, rechecks: BTreeMap::new() }
    }

    /// Whether all of `voters` count together with no recheck.
    pub(crate) fn is_plain(&self, voters: &[Member], port: &Port<'_>) -> bool {
        port.neighbours().epoch() == self.put_at
            || voters.iter().all(|it| port.neighbours().met_at(*it) <= self.put_at)
            || Mistake::IGNORING_OVERLAP.into_iter().any(|it| port.makes(it))
    }

    /// Whether `test` holds for some of `voters` whose runs overlapped. It may be told of others too.
    pub(crate) fn any(
        &self,
        voters: &[Member],
        port: &Port<'_>,
        mut test: impl FnMut(Counts<'_>) -> bool,
    ) -> bool {
        if self.is_plain(voters, port) {
            return test(&|_| true);
        }
        let (me, neighbours) = (port.me(), port.neighbours());
        let was_alive = |voter, at| {
            let answered = self.rechecks.get(&voter).map(|it| it.answered).unwrap_or_default();
            voter == me || (neighbours.met_at(voter)..=answered.max(self.put_at)).contains(&at)
        };
        // This run put the question and is still alive, so it overlaps any one other.
        voters.iter().any(|last| {
            let at = neighbours.met_at(*last).max(self.put_at);
            test(&|it| was_alive(it, at)) || test(&|it| it == me || it == *last)
        })
    }

    /// Asks each of `voters` that has not been asked since the last of their runs was heard of.
    pub(crate) fn recheck(&mut self, voters: &[Member], ballot: Ballot, port: &mut Port<'_>) {
        if self.is_plain(voters, port) {
            return;
        }
        let (me, epoch) = (port.me(), port.neighbours().epoch());
        let last = voters.iter().map(|it| port.neighbours().met_at(*it)).max().unwrap_or_default();
        for voter in voters.iter().filter(|it| **it != me) {
            let recheck = self.rechecks.entry(*voter).or_default();
            if recheck.sent < last {
                recheck.sent = epoch;
                port.send(*voter, Message::Recheck { ballot, epoch });
            }
        }
    }

    pub(crate) fn handle_rechecked(&mut self, from: Member, epoch: Epoch) {
        if let Some(recheck) = self.rechecks.get_mut(&from) {
            recheck.answered = recheck.answered.max(epoch);
        }
    }

    /// Whether some recheck is unanswered.
    pub(crate) fn is_waiting(&self) -> bool {
        self.rechecks.values().any(|it| it.answered < it.sent)
    }

    pub(crate) fn resend(
        &self,
        ballot: Ballot,
        is_due: impl Fn(Member) -> bool,
        port: &mut Port<'_>,
    ) {
        for (voter, recheck) in &self.rechecks {
            if recheck.answered < recheck.sent && is_due(*voter) {
                port.send(*voter, Message::Recheck { ballot, epoch: recheck.sent });
            }
        }
    }
}
