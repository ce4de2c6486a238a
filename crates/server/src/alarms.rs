//! The neighbours that this node has just found down, of which its streams tell their clients.
//!
//! A client cannot tell a dead node from a late answer as soon as that node's neighbours can. Until it
//! leaves the node, its calls start no election.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use edgeward_topology::NodeId;

/// By then a client has found out for itself.
const LASTS_US: u64 = 500_000;

#[derive(Default)]
pub(crate) struct Alarms {
    /// Each node once at most, with the end of its alarm.
    raised: Mutex<Vec<(NodeId, u64)>>,
    /// The last of those ends, so that a calm node's streams take no lock.
    until_us: AtomicU64,
}

impl Alarms {
    pub(crate) fn on_changed(&self, neighbour: NodeId, is_up: bool, now_us: u64) {
        let mut raised = self.raised.lock().expect("no holder panics");
        raised.retain(|(node, until_us)| *node != neighbour && now_us < *until_us);
        if !is_up {
            raised.push((neighbour, now_us + LASTS_US));
            self.until_us.store(now_us + LASTS_US, Relaxed);
        }
    }

    /// The value of `ReplyBatch.down`.
    pub(crate) fn down(&self, now_us: u64) -> Vec<u32> {
        if now_us >= self.until_us.load(Relaxed) {
            return Vec::new();
        }
        let raised = self.raised.lock().expect("no holder panics");
        let lasting = raised.iter().filter(|(_, until_us)| now_us < *until_us);
        lasting.map(|(node, _)| node.0.into()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_ends_when_its_node_is_back_or_its_time_is_over() {
        let alarms = Alarms::default();
        for (node, at_us) in [(1, 0), (2, 10), (3, 20), (3, 30)] {
            alarms.on_changed(NodeId(node), false, at_us);
        }
        assert_eq!(alarms.down(40), [1, 2, 3]);
        alarms.on_changed(NodeId(2), true, 50);
        assert_eq!(
            [60, LASTS_US, 2 * LASTS_US].map(|it| alarms.down(it)),
            [&[1, 3][..], &[3], &[]]
        );
    }
}
