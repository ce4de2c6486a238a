//! Decides when a leader reconfigures: to follow its requests, to repair or rescue its configuration,
//! or because the shard asks it to.

use std::time::Duration;

use edgeward_cluster::{Demand, Instant, View, is_full, ms, regroup};
use edgeward_paxos::{Ballot, Configuration};
use edgeward_schema::Reason;
use edgeward_topology::{NodeId, SiteId};

use super::controls::Controls;
use super::placer;
use super::reconfiguration::{Goal, Reconfigurer, has_abandoned_hop};
use crate::core::Core;
use crate::describe;
use crate::effect::Effect;
use crate::env::Env;
use crate::input::Rebalance;
use crate::priority::Priority;

/// A leader that cannot commit for this long makes way, in case another node can.
const RESIGN_AFTER: Duration = ms(1000);
/// A larger partition keeps its followers after a move. There are few, and each snapshot is costly.
const MAX_COPYSET_SNAPSHOT_BYTES: u64 = 1 << 20;

/// How a leader has decided to end its leadership.
#[derive(Clone, Copy, Debug)]
#[must_use]
pub(crate) enum StepDown {
    /// It cannot reach a quorum.
    Resign,
    /// Somebody has promised this higher ballot, but nobody leads it.
    CampaignAbove(Ballot),
}

pub(super) struct Placement {
    led_since: Instant,
    demand: Demand,
    reconfigurer: Reconfigurer,
    /// Since when the leader has had no way to commit.
    stuck_since: Option<Instant>,
}

impl Placement {
    pub(super) fn new(now: Instant) -> Self {
        let (demand, reconfigurer) = (Demand::new(now), Reconfigurer::default());
        Self { led_since: now, demand, reconfigurer, stuck_since: None }
    }

    pub(super) fn led_since(&self) -> Instant {
        self.led_since
    }

    pub(super) fn stuck_since(&self) -> Option<Instant> {
        self.stuck_since
    }

    pub(super) fn reconfigurer(&self) -> &Reconfigurer {
        &self.reconfigurer
    }

    pub(super) fn reconfigurer_mut(&mut self) -> &mut Reconfigurer {
        &mut self.reconfigurer
    }

    /// Recent requests a second.
    pub(super) fn rate(&self, now: Instant) -> f32 {
        self.demand.rate(now)
    }

    /// Another node has handed off to this one.
    pub(super) fn on_moved_here(&mut self, from: NodeId, reason: Reason, env: &mut Env) {
        if matches!(reason, Reason::Asked | Reason::Followed | Reason::Balanced) {
            env.push(Effect::MovedHere);
        }
        self.demand.set_drawn_from(env.view().site_of(from).filter(|_| reason == Reason::Followed));
    }

    /// Counts a request. If the requests have gone elsewhere and the partition `may_follow`, it does.
    #[inline]
    pub(super) fn on_request(
        &mut self,
        origin: NodeId,
        may_follow: bool,
        core: &mut Core,
        env: &mut Env,
    ) {
        let view = env.view();
        let Some(site) = view.site_of(origin).filter(|_| view.settings().follow) else { return };
        if let Some(better) = self.demand.record(site, view)
            && may_follow
            && self.reconfigurer.is_idle()
            && let Ok(transferee) = placer(core, view).and_then(|it| it.transferee_at(better))
            // A node that lost its partitions for being slow would only lose them again.
            && !is_full(transferee, view)
            && !view.is_overloaded(transferee)
        {
            self.reconfigurer.start_move(transferee, Reason::Followed, core, env);
        }
    }

    /// Checks that the configuration can still commit, and rescues it if it cannot.
    pub(super) fn review(
        &mut self,
        controls: &mut Controls,
        core: &mut Core,
        env: &mut Env,
    ) -> Option<StepDown> {
        let (view, now) = (env.view(), env.now());
        let (own, (newest, _)) = (core.leader().ballot(), core.intents().newest());
        if newest > own && !newest.same_round(own) {
            // Somebody's candidacy left an intent that only a higher ballot can collect.
            return Some(StepDown::CampaignAbove(newest));
        }
        let (configuration, is_up) = (core.leader().configuration(), |member| view.is_up(member));
        if configuration.is_replication_quorum(is_up) {
            self.stuck_since = None;
            self.ask_for_repair(controls.pinned(), core, env);
        } else if core.intents().below(own.next_hop()).all(|it| it.is_election_quorum(is_up))
            && regroup(configuration, is_up, view).is_some()
        {
            self.stuck_since = None;
            if !self.reconfigurer.is_rescuing(core, view) {
                env.push(Effect::NeedsFailover);
                self.reconfigurer.rescue(controls, core, env);
            }
        } else {
            let resign_at = *self.stuck_since.get_or_insert(now) + RESIGN_AFTER;
            if now >= resign_at {
                return Some(StepDown::Resign);
            }
            env.wake(resign_at);
        }
        None
    }

    /// Asks for a turn at being repaired, if a quick test finds anything to improve.
    pub(super) fn ask_for_repair(&self, pinned: Option<SiteId>, core: &Core, env: &mut Env) {
        let view = env.view();
        if self.reconfigurer.is_idle()
            && (pinned.is_some_and(|site| site != view.site())
                || has_abandoned_hop(core)
                || placer(core, view).is_ok_and(|placer| placer.may_improve()))
        {
            env.push(Effect::WantsRepairTurn(Priority::of(core.intents(), view)));
        }
    }

    pub(super) fn on_repair_turn(
        &mut self,
        pinned: Option<SiteId>,
        core: &mut Core,
        env: &mut Env,
    ) {
        if self.reconfigurer.is_idle()
            && self.stuck_since.is_none()
            && let Some((transferee, reason)) = choose_repair(pinned, core, env.view())
        {
            self.reconfigurer.start_move(transferee, reason, core, env);
        }
    }

    pub(super) fn rebalance(&mut self, change: Rebalance, core: &mut Core, env: &mut Env) {
        match change {
            Rebalance::Leader(node) => {
                self.reconfigurer.start_move(node, Reason::Balanced, core, env);
            }
            Rebalance::Follower(swap) => {
                self.reconfigurer.start(Goal::Swap(swap), Reason::Balanced, core, env);
            }
            Rebalance::Copyset(since) => {
                if self.led_since <= since && self.should_join_copyset(core, env) {
                    self.reconfigurer.start(Goal::Copyset, Reason::Balanced, core, env);
                }
            }
        }
    }

    fn should_join_copyset(&self, core: &mut Core, env: &mut Env) -> bool {
        let (view, present) = (env.view(), core.leader().configuration().members());
        let has_new_members =
            |it: Configuration| !it.members().iter().all(|it| present.contains(it));
        self.reconfigurer.is_idle()
            && describe::is_fully_replicated(core, view)
            && Goal::Copyset.configure(core, view).is_some_and(has_new_members)
            && core
                .with_state(env, |state, _| Ok(state.snapshot_bytes()))
                .is_some_and(|bytes| bytes <= MAX_COPYSET_SNAPSHOT_BYTES)
    }
}

/// The transferee of the most pressing change, and the reason for it.
fn choose_repair(pinned: Option<SiteId>, core: &Core, view: View) -> Option<(NodeId, Reason)> {
    let (placer, me) = (placer(core, view).ok()?, view.me().node);
    let pinned = pinned.filter(|site| *site != view.site());
    if placer.must_leave() {
        placer.successor().map(|transferee| (transferee, Reason::Drained))
    } else if let Some(transferee) = pinned.and_then(|site| placer.transferee_at(site).ok()) {
        Some((transferee, Reason::Asked))
    } else {
        let better = placer.mend().or_else(|| placer.configure(me));
        let is_better = better.is_some_and(|it| it != *core.leader().configuration());
        (is_better || has_abandoned_hop(core)).then_some((me, Reason::Repaired))
    }
}
