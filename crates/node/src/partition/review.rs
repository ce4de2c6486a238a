//! A leader's look at its configuration: whether it needs a rescue now, or a turn at being repaired.

use std::time::Duration;

use super::Partition;
use crate::context::{Context, Priority};
use crate::placement::{is_lost, regroup};
use crate::time::ms;
use crate::{Instant, Reason};

/// A leader that cannot commit for this long makes way, in case another node can.
const RESIGN_AFTER: Duration = ms(1000);

impl Partition {
    /// Checks that the configuration still works, and that it is still the right one.
    pub(super) fn review(&mut self, cx: &mut Context) {
        let is_up = |member| cx.peers.is_up(member);
        let own = self.leader().ballot();
        let (newest, _) = self.intents().newest();
        if newest > own && !newest.same_round(own) {
            // Somebody's candidacy left an intent that only a higher ballot can collect.
            return self.campaign_again(newest, cx);
        }
        if self.leader().configuration().is_replication_quorum(is_up) {
            self.leading().stuck_since = Instant::NEVER;
            return self.review_soon(cx);
        }
        let can_rescue =
            self.intents().below(own.next_hop()).all(|it| it.is_election_quorum(is_up))
                && regroup(self.leader().configuration(), is_up, cx).is_some();
        if can_rescue {
            self.leading().stuck_since = Instant::NEVER;
            if !self.is_rescuing(cx) {
                cx.storm.add_replica(cx.now());
                self.rescue(cx);
            }
            return;
        }
        let since = self.leading().stuck_since.min(cx.now());
        self.leading().stuck_since = since;
        match cx.now() - since >= RESIGN_AFTER {
            true => self.resign(cx),
            false => self.wake(since + RESIGN_AFTER, cx),
        }
    }

    /// Queues it for a closer look, if a glance finds anything to improve.
    pub(super) fn review_soon(&mut self, cx: &mut Context) {
        let Some(leading) = &self.leading else { return };
        let is_due = leading.reconfiguration.is_none()
            && (leading.pinned.is_some_and(|site| site != cx.site)
                || self.has_abandoned_hop()
                || self.placer(cx).is_ok_and(|placer| placer.may_improve()));
        if is_due {
            let (line, index, now) = (self.priority(cx), self.index, cx.now());
            cx.to_repair.join(line, index, &mut self.in_repair_lines, now);
        }
    }

    /// How much the disks that it has lost endanger it. Until it is collected, an old
    /// configuration is needed for elections as much as the new one.
    pub(super) fn priority(&self, cx: &Context) -> Priority {
        let is_lost = |member| is_lost(member, cx);
        let each = self.intents().live().map(|live| Priority::of_losses(live, is_lost));
        each.max().expect("the floor is live")
    }

    /// Its turn in the node's queue of repairs.
    pub(crate) fn start_repair(&mut self, line: Priority, cx: &mut Context) {
        self.in_repair_lines.leave(line);
        let Some(leading) = &mut self.leading else { return };
        if leading.reconfiguration.is_some() || leading.stuck_since != Instant::NEVER {
            return;
        }
        let (pinned, Ok(placer)) = (leading.pinned, self.placer(cx)) else { return };
        let pinned = pinned.filter(|site| *site != cx.site);
        let reconfiguration = if placer.must_leave() {
            placer.successor().map(|transferee| (transferee, Reason::Drained))
        } else if let Some(transferee) = pinned.and_then(|site| placer.transferee_at(site).ok()) {
            Some((transferee, Reason::Asked))
        } else {
            let better = placer.mend().or_else(|| placer.configure(cx.me.node));
            let is_better = better.is_some_and(|it| it != *self.leader().configuration());
            // An abandoned hop is collected only by a later one.
            (is_better || self.has_abandoned_hop()).then_some((cx.me.node, Reason::Repaired))
        };
        if let Some((transferee, reason)) = reconfiguration {
            self.start_reconfiguration(transferee, reason, cx);
        }
    }
}
