//! Reads from the latest headers how long disks take at present.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_paxos::Member;
use edgeward_schema::Load;
use edgeward_topology::ZoneId;

use crate::time::ms;
use crate::timeouts::{NOTABLE_DISK_WAIT, STALL};
use crate::view::{View, zone_disks};

/// How long most of `members` take to sync a vote. It is zero unless that is notable.
pub fn vote_wait(members: &[Member], view: View) -> Duration {
    if zone_disks(view).sync_wait().is_zero() {
        return Duration::ZERO;
    }
    let voters = members.iter().filter(|member| view.is_up(**member));
    let mut waits = Vec::from_iter(voters.map(|member| wait_of(view.load(member.node))));
    waits.sort_unstable();
    waits.get(members.len() / 2).copied().filter(|it| *it > NOTABLE_DISK_WAIT).unwrap_or_default()
}

/// Whether an idle node must sync, since it would otherwise go on reporting a late sync for ever.
pub(crate) fn is_sync_due(own: Load) -> bool {
    wait_of(own) > NOTABLE_DISK_WAIT && ms(own.since_sync_ms.into()) >= STALL
}

fn wait_of(load: Load) -> Duration {
    Duration::from_micros(load.sync_wait.longest_us.into()).max(ms(load.disk_wait_ms.into()))
}

/// The wait that most of a zone's nodes report, where that is notable. An outlier says nothing of its zone.
pub(crate) fn late_zones(view: View) -> BTreeMap<ZoneId, Duration> {
    let waits = || {
        let peers = view.peers().monitored().filter(|it| it.is_up).map(|it| it.node);
        let nodes = peers.chain([view.me().node]).filter(|node| !view.is_slow(*node));
        nodes.filter_map(|node| Some((view.zone_of(node)?, wait_of(view.load(node)))))
    };
    if waits().all(|(_, wait)| wait <= NOTABLE_DISK_WAIT) {
        return BTreeMap::new();
    }
    let mut waits = Vec::from_iter(waits());
    waits.sort_unstable();
    let medians = waits.chunk_by(|a, b| a.0 == b.0).map(|zone| zone[(zone.len() - 1) / 2]);
    medians.filter(|(_, wait)| *wait > NOTABLE_DISK_WAIT).collect()
}
