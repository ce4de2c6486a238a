//! The runs of one peer: those that may be the present one, and those that never will be again.

use edgeward_schema::{Header, Health, PeerRuns};
use edgeward_topology::NodeId;

/// One that was forgotten costs another question when it is heard of again.
const POSSIBLE_KEPT: usize = 8;
/// One that was forgotten is left to its [watermark](crate::watermarks).
const ENDED_KEPT: usize = 32;
const ENDED_PASSED_ON: usize = 4;

/// Invariant: a run that has ended never counts.
#[derive(Default)]
pub(super) struct Known {
    possible: Vec<u32>,
    /// The only possible one, unless it has ended.
    counting: Option<u32>,
    /// The one that may have been sent a report, even by an earlier run of this node.
    admitted: Option<u32>,
    /// The boot at which that one was seen serving. No run before it has come so far, unless its disk had gone back.
    serving_boot: Option<u32>,
    /// Oldest first.
    ended: Vec<u32>,
    /// By a third node's word. Passing these on could keep a forgotten run going round for ever.
    said_to_have_ended: Vec<u32>,
    /// Raised whenever `possible` grows, so that only a later answer settles it.
    question: u32,
}

impl Known {
    pub(super) fn restored(saved: &PeerRuns) -> Self {
        Self { admitted: saved.admitted, ended: saved.ended.clone(), ..Self::default() }
    }

    pub(super) fn record(&self, node: NodeId) -> PeerRuns {
        PeerRuns { node, admitted: self.admitted, ended: self.ended.clone() }
    }

    #[inline]
    pub(super) fn counts(&self, run: u32) -> bool {
        self.counting == Some(run)
    }

    /// Whether every other run that has been heard of has ended.
    pub(super) fn is_settled_on(&self, run: u32) -> bool {
        self.counts(run) && self.admitted == Some(run)
    }

    /// Whether it may be sent a report, although its votes may not count yet.
    pub(super) fn has_superseded_all(&self, run: u32) -> bool {
        self.admitted == Some(run)
            && self.possible.iter().all(|it| (*it == run) != self.has_ended(*it))
    }

    #[inline]
    pub(super) fn has_ended(&self, run: u32) -> bool {
        !self.counts(run) && (self.ended.contains(&run) || self.said_to_have_ended.contains(&run))
    }

    pub(super) fn possible(&self) -> &[u32] {
        &self.possible
    }

    pub(super) fn last_ended(&self) -> impl Iterator<Item = u32> {
        self.ended.iter().rev().take(ENDED_PASSED_ON).copied()
    }

    pub(super) fn question(&self) -> u32 {
        self.question
    }

    /// Returns whether that is news.
    pub(super) fn hear_of(&mut self, run: u32) -> bool {
        let is_news = !self.possible.contains(&run) && !self.has_ended(run);
        if is_news {
            self.counting = self.possible.is_empty().then_some(run);
            keep(&mut self.possible, run, POSSIBLE_KEPT);
            self.question += 1;
        }
        is_news
    }

    /// Admits the sender with no question, if it has no rival, or has started since its only rival served. Returns
    /// whether that is news. To err here ends a live run on an old disk, and lets no vote count.
    pub(super) fn admit(&mut self, header: &Header) -> bool {
        let (run, boot) = (header.run_id, header.position.boot);
        let is_news = match self.admitted {
            Some(rival) if rival != run => {
                self.serving_boot.is_some_and(|it| it <= boot) && self.possible == [rival, run]
            }
            admitted => admitted.is_none() && self.counts(run),
        };
        if is_news {
            self.admitted.replace(run).map(|rival| self.end(rival));
            self.serving_boot = None;
        }
        if self.admitted == Some(run) && header.health != Health::Unwell {
            self.serving_boot = Some(boot);
        }
        is_news
    }

    /// `run` has answered `question`. If that is the latest, it supersedes the others.
    pub(super) fn settle_on(&mut self, run: u32, question: u32) {
        let is_news = question == self.question
            && self.possible.contains(&run)
            && !self.has_ended(run)
            && !self.is_settled_on(run);
        if is_news {
            let others = std::mem::replace(&mut self.possible, vec![run]);
            for other in others.into_iter().chain(self.admitted).filter(|it| *it != run) {
                self.end(other);
            }
            (self.counting, self.admitted, self.serving_boot) = (Some(run), Some(run), None);
        }
    }

    /// Returns whether that is news.
    pub(super) fn end(&mut self, run: u32) -> bool {
        self.counting.take_if(|it| *it == run);
        keep(&mut self.ended, run, ENDED_KEPT)
    }

    pub(super) fn hear_of_end(&mut self, run: u32) {
        self.counting.take_if(|it| *it == run);
        if !self.ended.contains(&run) {
            keep(&mut self.said_to_have_ended, run, ENDED_KEPT);
        }
    }
}

/// Returns whether it was new.
fn keep(runs: &mut Vec<u32>, run: u32, most: usize) -> bool {
    let is_new = !runs.contains(&run);
    if is_new {
        runs.drain(..runs.len().saturating_sub(most - 1));
        runs.push(run);
    }
    is_new
}
