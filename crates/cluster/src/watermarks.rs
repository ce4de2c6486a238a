//! How far each neighbour's disk was seen to have come. An old disk looks healthy from the inside, so
//! only others can tell it that it has forgotten something.

use std::collections::BTreeMap;

use edgeward_paxos::Member;
use edgeward_schema::{Header, Health, PeerMessage, PeerWatermark};

/// For each member, the watermarks of its two furthest runs, furthest first. Two, because a node
/// asks about its past while its present run is already being seen.
#[derive(Default)]
pub(crate) struct Watermarks {
    members: BTreeMap<Member, [Option<(PeerWatermark, Saved)>; 2]>,
}

/// Whether a watermark is in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Saved {
    Yes,
    No,
}

impl Watermarks {
    pub(crate) fn check_invariants(&self) {
        for runs in self.members.values() {
            if let [first, Some((second, _))] = runs {
                let (first, _) = first.expect("the first place is filled first");
                assert!(first.position >= second.position && first.run_id != second.run_id);
            }
        }
    }

    /// Returns whether it shows a new boot, which should be logged at once.
    pub(crate) fn see(&mut self, header: &Header) -> bool {
        let Header { from: member, run_id, position, .. } = *header;
        self.insert(PeerWatermark { member, run_id, position, retired_lineage: (0, 0) }, Saved::No)
    }

    pub(crate) fn restore(&mut self, watermark: PeerWatermark) {
        self.insert(watermark, Saved::Yes);
    }

    pub(crate) fn has_unsaved(&self) -> bool {
        self.members.values().flatten().flatten().any(|(_, saved)| *saved == Saved::No)
    }

    /// Tells a member that has started the furthest that it came in any other run.
    pub(crate) fn answer(&self, asker: &Header) -> PeerMessage {
        let watermarks = self.members.get(&asker.from).into_iter().flatten().flatten();
        let earlier = watermarks.filter(|(it, _)| it.run_id != asker.run_id);
        let position = earlier.map(|(it, _)| it.position).max().unwrap_or_default();
        PeerMessage::Watermark { run_id: asker.run_id, position }
    }

    /// Whether the sender may be voting, although its disk has been seen at a later boot. Any run that has had this
    /// node's answer is past those that it told of, so this one has yet to hear it, or a copy of its disk has run since.
    #[inline]
    pub(crate) fn is_overtaken(&self, header: &Header) -> bool {
        let furthest = self.members.get(&header.from).and_then(|runs| runs[0]);
        furthest.is_some_and(|(it, _)| {
            it.position.boot > header.position.boot
                && it.run_id != header.run_id
                && header.health != Health::Unwell
        })
    }

    pub(crate) fn all(&self) -> Vec<PeerWatermark> {
        self.members.values().flatten().flatten().map(|(watermark, _)| *watermark).collect()
    }

    /// The watermarks to be logged.
    pub(crate) fn take_unsaved(&mut self) -> Vec<PeerWatermark> {
        let all = self.members.values_mut().flatten().flatten();
        let unsaved = all.filter_map(|(watermark, saved)| {
            (std::mem::replace(saved, Saved::Yes) == Saved::No).then_some(*watermark)
        });
        unsaved.collect()
    }

    fn insert(&mut self, new: PeerWatermark, saved: Saved) -> bool {
        let runs = self.members.entry(new.member).or_default();
        let position =
            |run_id: &Option<(PeerWatermark, _)>| run_id.map(|(watermark, _)| watermark.position);
        let furthest = position(&runs[0]);
        let is_same_run = runs[0].is_some_and(|(watermark, _)| watermark.run_id == new.run_id);
        let at = usize::from(!is_same_run);
        if Some(new.position) > position(&runs[at]) {
            runs[at] = Some((new, saved));
        }
        if position(&runs[1]) > position(&runs[0]) {
            runs.swap(0, 1);
        }
        furthest.is_none_or(|furthest| new.position.boot > furthest.boot)
    }
}
