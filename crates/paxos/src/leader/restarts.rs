//! The leader's part in the Restart rule: a member that has restarted may have forgotten its votes.

use edgeward_topology::Tolerance;

use super::{Follower, Leader};
use crate::outbox::Port;
use crate::{Acceptor, Ballot, Member, Mistake, ReadRound, Slot, is_majority};

impl Leader {
    /// Takes back the votes that have decided nothing yet, of the members that have restarted since the
    /// last call. Those that have are safe: the rest of that quorum had voted before it reported.
    #[inline]
    pub(crate) fn forget_restarted(&mut self, port: &Port<'_>) {
        let neighbours = port.neighbours();
        let since = std::mem::replace(&mut self.epoch, neighbours.epoch());
        if since == self.epoch {
            return;
        }
        for at in 0..self.followers.len() {
            if neighbours.has_restarted_since(self.followers[at].member, since) {
                self.forget_votes(at, !self.has_raised_floor());
            }
        }
        if let Some(declaration) = &mut self.declaration {
            declaration.synced_by.retain(|member| !neighbours.has_restarted_since(*member, since));
        }
    }

    /// Introduces the ballot again to a member that holds less than it once said.
    pub(crate) fn handle_behind(
        &mut self,
        from: Member,
        (stamp, matched): (Ballot, Slot),
        acceptor: &Acceptor,
        port: &mut Port<'_>,
    ) {
        let Some(at) = self.followers.iter().position(|it| it.member == from) else { return };
        let follower = &self.followers[at];
        if follower.knows_intents && stamp != self.ballot
            || follower.joined && (stamp != self.ballot || matched < follower.matched)
        {
            self.forget_votes(at, true);
            self.send_unvoted(at, acceptor, port);
        }
    }

    /// Whether a majority of its own group knows that it has led, and of f_z other groups. Until then, its
    /// old disk could say that the ballot never led, and nobody would contradict that.
    pub(super) fn is_witnessed(&self, port: &Port<'_>) -> bool {
        let me = port.me();
        let own = self.configuration.mates_of(me).filter(|_| self.configuration.holds_data(me));
        // With groups of one, or several groups, a member that syncs a declaration takes over the leader's part.
        let Tolerance { f_d, f_z } = self.configuration.tolerance();
        let declared = self.declaration.iter().filter(|_| f_d == 0 || f_z > 0);
        let knows = |it| {
            it == me
                || self.holds(it, Slot(0))
                || declared.clone().any(|hop| hop.synced_by.contains(&it))
        };
        !port.neighbours().may_be_old()
            || port.makes(Mistake::HandingOffUnwitnessed)
            || self.has_raised_floor()
            || own.is_some_and(|own| is_majority(own, knows))
                && (self.configuration.is_election_quorum(knows)
                    || port.makes(Mistake::HandingOffWithinZone))
    }

    fn forget_votes(&mut self, at: usize, starts_afresh: bool) {
        let bit = 1u64.checked_shl(at as u32).unwrap_or(0);
        self.votes.iter_mut().for_each(|bits| *bits &= !bit);
        let follower = &mut self.followers[at];
        if starts_afresh {
            *follower = Follower::new(follower.member);
        }
        (follower.matched, follower.confirmed) = (follower.matched.min(self.commit), ReadRound(0));
    }
}
