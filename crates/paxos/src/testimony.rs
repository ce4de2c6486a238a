//! What a reporter says of itself, beside its [`crate::Report`]s.
//!
//! The disks of a whole group can go back together, and the group then agrees with itself. So a report
//! also says where its sender is *sound*: known to have forgotten nothing. That must hold for
//! configurations which the sender has never heard of, so it is said of nodes and not of partitions.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Configuration, Era, Gaps, Member};

/// The end of one node's reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Testimony {
    /// The groups of more than three in which it had caught up.
    pub proven: BTreeSet<Vec<Member>>,
    /// Whether it had yet to catch up in some other such group.
    pub is_behind: bool,
    /// Where it was sound, before it began them.
    pub gaps: Gaps,
    /// Where it was [current](crate::Clearance).
    pub current: Gaps,
    /// The asker's, when it put the earliest of the questions that they answer.
    pub era: Era,
    /// Where its seal shows that it has forgotten nothing.
    pub sealed: Sealed,
    /// The asker's other runs that it takes to be superseded.
    pub predecessors: BTreeSet<u32>,
}

/// The claim of a reporter's sealed run. It is true in any group that has at most f_d failed disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sealed {
    pub(crate) claim: Gaps,
    /// The neighbours that have not attested it.
    pub(crate) unattested: Gaps,
}

impl Testimony {
    /// Where it is current, whatever the nodes that it has yet to hear may say.
    pub(crate) fn surely_current(&self) -> &Gaps {
        static NOWHERE: Gaps = Gaps::EVERYWHERE;
        if self.current.is_empty() { &self.current } else { &NOWHERE }
    }
}

impl Sealed {
    /// Whether it holds in `of`, where the reporter is in `group`. All but one of its mates must attest it.
    pub(crate) fn holds(&self, group: &[Member], of: &Configuration) -> bool {
        self.claim.spare(of)
            && group.iter().filter(|it| self.unattested.contains(it.node)).count() <= 1
    }
}
