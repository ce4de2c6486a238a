//! Whether a node whose room is [scarce](Room::Scarce) steps aside.
//!
//! Going on would cost it the rest of its reserve, for writes that the others can commit without it.
//! But a node that has stepped aside applies no delete and drops no replica. So it comes back when
//! the zone needs it, and when catching up would free room.

use edgeward_topology::NodeId;

use crate::lifecycle::Room;
use crate::time::Instant;
use crate::view::View;

/// A neighbour that has gained this much room holds less than it did.
const GAIN_MB: u32 = 8;
/// The size of the smallest group that can do without a member.
const GROUP_SIZE: usize = 3;

#[derive(Default)]
pub(crate) struct Scarcity {
    /// Since when room has been scarce, and how much each neighbour had then. A node that starts
    /// like this has heard of no neighbour, and does not step aside.
    began: Option<(Instant, Vec<(NodeId, u32)>)>,
    has_zone_shrunk: bool,
}

impl Scarcity {
    /// Whether the node should stand aside now, given its `room`.
    pub(crate) fn is_spared(&mut self, room: Room, view: View) -> bool {
        if room < Room::Scarce {
            *self = Self::default();
            return false;
        }
        let zone = &view.topology().zone(view.zone()).nodes;
        let neighbours = || zone.iter().copied().filter(|node| *node != view.me().node);
        let (since, before) = self.began.get_or_insert_with(|| {
            let free = neighbours().map(|node| (node, view.load(node).free_mb));
            (view.now(), free.filter(|(_, mb)| *mb > 0).collect())
        });
        let gain_mb = if self.has_zone_shrunk { 0 } else { GAIN_MB };
        self.has_zone_shrunk =
            before.iter().any(|(node, mb)| view.load(*node).free_mb > mb.saturating_add(gain_mb));
        let is_needed =
            neighbours().any(|it| view.load(it).is_low_on_room || view.peers().is_silent(it));
        let may_be_replaced = zone.len() > GROUP_SIZE
            && view.now() - *since > 3 * view.settings().placement.repair_after;
        !(before.is_empty() || is_needed || self.has_zone_shrunk || may_be_replaced)
    }
}
