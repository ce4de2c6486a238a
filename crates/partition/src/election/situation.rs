//! What a replica that does not lead can conclude from its own records and the view of the cluster.

use std::time::Duration;

use edgeward_cluster::{View, successors};
use edgeward_paxos::{Configuration, Member};
use edgeward_schema::Pace;

use crate::core::Core;
use crate::env::Env;

/// Why a replica cannot simply follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    None,
    /// There is more than one live intent, or this node has data that no floor accounts for.
    Unfinished,
    Leaderless,
    /// This replica is a candidate.
    Campaigning,
}

impl Trouble {
    pub(crate) fn of(core: &Core, view: View) -> Self {
        let has_leftover_data = || {
            !core.log().is_empty() && !core.intents().floor().configuration.holds_data(view.me())
        };
        if core.replica().is_candidate() {
            Self::Campaigning
        } else if core.holds_data(view.me()) && core.live_leader(view).is_none() {
            Self::Leaderless
        } else if !core.intents().above().is_empty() || has_leftover_data() {
            Self::Unfinished
        } else {
            Self::None
        }
    }

    pub(crate) fn needs_leader(self) -> bool {
        matches!(self, Self::Leaderless | Self::Campaigning)
    }
}

/// Whether enough members of every live intent are up to elect a leader.
pub(crate) fn has_reachable_quorums(core: &Core, view: View) -> bool {
    core.intents().live().all(|live| live.is_election_quorum(|member| view.is_up(member)))
}

/// Whether the leader is down, and another node of this zone is first in line to succeed it.
pub(crate) fn has_nearby_successor(core: &Core, view: View) -> bool {
    let lost = core.known_leader().map(|known| known.member).filter(|it| !view.is_up(*it));
    let floor = &core.intents().floor().configuration;
    let first = || successors(floor, core.id(), lost).find(|it| view.is_up(*it));
    lost.is_some()
        && !core.replica().is_candidate()
        && first().is_some_and(|first| first != view.me() && view.is_near(first.node))
}

/// A data member monitors the leader's group closely, since that holds the first successors. Once a
/// pre-vote `has_failed`, it monitors every member closely.
pub(crate) fn monitor_leader(has_failed: bool, core: &Core, env: &mut Env) {
    let me = env.view().me();
    for live in core.intents().live().filter(|live| live.holds_data(me)) {
        let closely = if has_failed { live.members().len() } else { live.tolerance().group_size() };
        for member in live.members().iter().take(closely) {
            env.monitor(member.node, Pace::Fast);
        }
        for member in live.data_members().iter().skip(closely) {
            env.monitor(member.node, Pace::Slow);
        }
    }
}

/// To the furthest member, allowing for a slow machine.
pub(super) fn round_trip(core: &Core, view: View) -> Duration {
    let each = core.intents().live().map(Configuration::members);
    each.map(|it| view.peers().furthest(it) + view.margin(it) / 2).max().unwrap_or_default()
}

/// The newest live configuration in which `me` holds data.
pub(super) fn own_configuration(core: &Core, me: Member) -> Option<&Configuration> {
    let above = core.intents().above().iter().filter(|it| it.configuration.holds_data(me));
    let newest = above.max_by_key(|intent| intent.highest).map(|intent| &intent.configuration);
    newest.or(Some(&core.intents().floor().configuration).filter(|it| it.holds_data(me)))
}

/// This node's own group, if that is all that a first pre-vote need ask.
///
/// The leader's group hears the leader best. So it is enough if this is that group, or if that group
/// has gone as a whole. Asking other zones would then only cost a long round trip.
pub(super) fn local_quorum<'a>(core: &'a Core, view: View) -> Option<&'a [Member]> {
    let (me, is_up) = (view.me(), |member| view.is_up(member));
    let own = own_configuration(core, me).filter(|_| core.intents().above().is_empty())?;
    let leaders = own.groups().next()?;
    let is_enough = match leaders.contains(&me) {
        true => own.is_replication_quorum(is_up),
        false => own.is_election_quorum(is_up) && !leaders.iter().copied().any(is_up),
    };
    let is_usual = core.known_leader().is_none_or(|known| leaders.contains(&known.member));
    own.groups().find(|group| group.contains(&me)).filter(|_| is_enough && is_usual)
}
