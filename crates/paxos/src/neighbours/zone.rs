//! What the reports of a node's zone show of groups that it may never have heard of.

use std::collections::BTreeSet;

use edgeward_topology::NodeId;

use super::{Heard, Neighbours, Statement};
use crate::{Gaps, Member, Testimony};

/// What a node has heard, node by node.
#[derive(Clone, Copy)]
pub(super) struct Zone<'a> {
    pub(super) heard: &'a Neighbours,
}

impl Zone<'_> {
    /// The best that it now knows of where it is sound, where it is current, and where it is sound by the word of all.
    pub(super) fn stock(self) -> (Gaps, Option<Gaps>, Gaps) {
        let heard = self.heard;
        let (mut gaps, mut current, mut gaps_by_all) =
            (heard.gaps.clone(), heard.current_by_zone.clone(), heard.gaps_by_all.clone());
        let is_costly = |node| heard.near.contains(&node) && heard.has_reported(node);
        let is_twin = |node| heard.twins.are(heard.me.node, node);
        let improve = |it: &mut Gaps, other| it.keep_cheaper(other, is_costly, is_twin);
        improve(&mut gaps, self.gaps());
        current.iter_mut().for_each(|it| improve(it, self.gaps_by(heard.clearance().word())));
        if heard.asks_everybody {
            let silent = self.silent();
            let by_all = Gaps::of(heard.freshness().stale(&silent).into_iter().chain(silent));
            improve(&mut gaps, by_all.clone());
            gaps_by_all.keep_better(by_all, |_| false);
        }
        (gaps, current, gaps_by_all)
    }

    /// The nodes that have not reported, or not shown that they are alive.
    pub(super) fn silent(self) -> BTreeSet<NodeId> {
        self.heard.unheard().chain(self.heard.outdated()).chain(self.changed()).collect()
    }

    /// The nodes that have reported only from disks which they no longer have.
    pub(super) fn changed(self) -> impl Iterator<Item = NodeId> {
        let heard = self.heard;
        let has_present =
            move |node| heard.reporters.keys().any(|it| it.node == node && !heard.is_lost(*it));
        let reported = heard.lost.iter().filter(|it| heard.reporters.contains_key(it));
        let nodes = reported.map(|it| it.node).filter(move |node| !has_present(*node));
        nodes.filter(|node| heard.asked.get(node) != Some(&Heard::Removed))
    }

    /// Whether a group in it may have five members.
    pub(super) fn is_large(self) -> bool {
        self.heard.near.len() >= 4
    }

    /// Where it is sound by its zone's word.
    pub(super) fn gaps(self) -> Gaps {
        self.gaps_by(|it| &it.gaps)
    }

    /// A `claim` holds for this node wherever it does for the rest of its group. If that may have five
    /// members, they must count together.
    pub(super) fn gaps_by(self, claim: fn(&Testimony) -> &Gaps) -> Gaps {
        let heard = self.heard;
        let changed = self.changed().filter(|it| heard.near.contains(it));
        let mut gaps = Gaps::of(heard.awaited().chain(changed));
        let is_mate = |disk: &Member| heard.near.contains(&disk.node) && !heard.is_lost(*disk);
        let mates = heard.reporters.iter().filter(|(disk, _)| is_mate(disk));
        let latest =
            mates.clone().flat_map(|(_, it)| it).map(|it| it.heard_at).max().unwrap_or_default();
        let vouches = |it: &&Statement| {
            (!self.is_large() || it.is_alive_at(latest))
                && !claim(&it.testimony).contains(heard.me.node)
        };
        for (disk, statements) in mates {
            let is_aware = !heard.predecessors.is_unaware(*disk, |_| true);
            match statements.iter().rfind(vouches).filter(|_| is_aware) {
                Some(statement) => gaps.add(claim(&statement.testimony)),
                None => gaps.add(&Gaps::of([disk.node])),
            }
        }
        gaps
    }
}
