//! Questions for a report or a sign of life, which wait until the asker's other runs are superseded on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use edgeward_schema::{Header, PeerMessage};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

/// For each peer: both kinds, from two runs. An asker repeats one that was dropped.
const HELD: usize = 4;

#[derive(Default)]
pub(super) struct Questions {
    held: BTreeMap<NodeId, Vec<(Header, PeerMessage)>>,
    /// The peers whose runs are not as the log has them.
    changed: BTreeSet<NodeId>,
    /// The last record about each peer, until that is synced.
    unsynced: BTreeMap<NodeId, Lsn>,
}

impl Questions {
    pub(super) fn hold(&mut self, header: &Header, question: PeerMessage) {
        let held = self.held.entry(header.from.node).or_default();
        held.retain(|(by, it)| {
            by.run_id != header.run_id || discriminant(it) != discriminant(&question)
        });
        held.drain(..held.len().saturating_sub(HELD - 1));
        held.push((*header, question));
    }

    pub(super) fn note_change(&mut self, node: NodeId) {
        self.changed.insert(node);
    }

    /// The peers whose runs must now be logged, as this `record`. Even a first run waits for that, since
    /// no later one could supersede a run that its reporters had forgotten.
    pub(super) fn take_changes(&mut self, record: Lsn) -> BTreeSet<NodeId> {
        self.unsynced.extend(self.changed.iter().map(|node| (*node, record)));
        std::mem::take(&mut self.changed)
    }

    /// Once one run of a peer `is_admitted`, the questions of its others are dropped.
    pub(super) fn take_due(
        &mut self,
        synced: Lsn,
        is_admitted: impl Fn(&Header) -> bool,
    ) -> Vec<(Header, PeerMessage)> {
        self.unsynced.retain(|_, record| *record > synced);
        let due = self.held.extract_if(.., |node, held| {
            !self.unsynced.contains_key(node) && held.iter().any(|(by, _)| is_admitted(by))
        });
        due.flat_map(|(_, held)| held).filter(|(by, _)| is_admitted(by)).collect()
    }
}
