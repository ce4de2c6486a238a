//! A disk from before there were ties may be that of an earlier cluster with the same topology.
//!
//! It would pass for an old disk of this one, and its partitions would replace the true ones. **So until it is known to be this
//! cluster's, its node serves nobody, stores nothing from its peers, and tells them only which marks it holds.** Nor do its
//! headers say that this cluster is founded, so a peer whose headers do is a *witness*, and two such disks are none for each other.
//!
//! The disk is known once it shares a past with a witness, or with keepers that have all answered, and none against it.
//! The second way is for a cluster whose nodes were all upgraded at once. An operator's word replaces both.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_cluster::{View, facts};
use edgeward_paxos::{Member, Standing, Succession};
use edgeward_schema::{Facts, Header, Keeping, Level, PeerMessage};
use edgeward_shard::Shard;
use edgeward_storage::Error;
use edgeward_topology::NodeId;

pub(crate) enum Probation {
    Passed,
    Pending {
        /// The runs of peers of which the disk has a record.
        met: BTreeSet<(Member, u32)>,
        /// Its last runs on this host, which a snapshot has forgotten.
        hosted: Vec<u32>,
        answers: BTreeMap<NodeId, Answer>,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    holds: Holds,
    is_witness: bool,
}

/// The mark that a keeper has under the disk's name.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Holds {
    KnownRun,
    OtherRun,
    Nothing,
}

impl Probation {
    pub(crate) fn new(is_tied: bool, host_legacy: Option<&[u8]>, view: View) -> Self {
        if is_tied {
            return Self::Passed;
        }
        let Facts { watermarks, marks, .. } = facts(0, view);
        let neighbours = watermarks.iter().map(|it| (it.member, it.run_id));
        let met = neighbours.chain(marks.iter().map(|(disk, mark)| (*disk, mark.run_id))).collect();
        let hosted = Succession::new(view.runs().own(), host_legacy).line().collect();
        Self::Pending { met, hosted, answers: BTreeMap::new() }
    }

    /// Meanwhile only an operator's word makes a disk current, or having no keepers.
    #[inline]
    pub(crate) fn is_over(&self, view: View) -> bool {
        matches!(self, Self::Passed) || view.standing() == Standing::Current
    }

    /// Whether it may act on this message of a frame that was not admitted.
    pub(crate) fn allows(message: &PeerMessage) -> bool {
        match message {
            PeerMessage::Keeping(it) => **it == Keeping::Read,
            other => matches!(other, PeerMessage::Relay(_)),
        }
    }

    /// Whether the node may read this frame. Ends the run, with the disk kept, once the witnesses are against it.
    #[inline]
    pub(crate) fn admits(
        &mut self,
        header: &Header,
        messages: &[PeerMessage],
        shard: &mut Shard,
        view: View,
    ) -> bool {
        let (false, Self::Pending { met, hosted, answers }) = (self.is_over(view), &mut *self)
        else {
            return true;
        };
        let answer = messages.iter().find_map(|it| Answer::of(it, header, hosted, view));
        answers.extend(answer.map(|it| (header.from.node, it)));
        let shares_a_past = answer.is_some_and(|it| it.holds == Holds::KnownRun)
            || met.contains(&(header.from, header.run_id));
        if header.is_founded && shares_a_past || is_undisputed(answers, header.level, view) {
            *self = Self::Passed;
            return true;
        }
        if is_refuted(answers, view) {
            shard.disk_mut().fail(&Error::Untied);
        }
        false
    }
}

impl Answer {
    fn of(message: &PeerMessage, header: &Header, hosted: &[u32], view: View) -> Option<Self> {
        let PeerMessage::Keeping(keeping) = message else { return None };
        let (Keeping::Held { mark, .. } | Keeping::HeldFirsthand { mark, .. }) = **keeping else {
            return None;
        };
        let holds = match mark {
            Some(mark) if view.marks().knows_run_of(mark) => Holds::KnownRun,
            Some(mark) if hosted.contains(&mark.run_id) => Holds::KnownRun,
            Some(_) => Holds::OtherRun,
            None => Holds::Nothing,
        };
        Some(Self { holds, is_witness: header.is_founded })
    }
}

fn is_undisputed(answers: &BTreeMap<NodeId, Answer>, level: Level, view: View) -> bool {
    let marks = view.marks();
    if answers.values().any(|it| it.holds == Holds::OtherRun) {
        return false;
    }
    // Disks of format 9 have no marks, and nor have their keepers.
    if marks.judgement().era == 0 && level < Level::THIRD {
        return marks.is_quorum(|keeper| answers.contains_key(&keeper));
    }
    marks.keepers().all(|keeper| answers.get(&keeper).is_some_and(|it| !it.is_witness))
        && answers.values().any(|it| it.holds == Holds::KnownRun)
}

/// A keeper that holds nothing may be new, so it counts only once all the others have had their say.
/// One that was down for long may hold a run that a sound disk has forgotten, but not all of a quorum can.
fn is_refuted(answers: &BTreeMap<NodeId, Answer>, view: View) -> bool {
    let marks = view.marks();
    let witness = |keeper| answers.get(&keeper).filter(|it| it.is_witness);
    marks.is_quorum(|keeper| witness(keeper).is_some_and(|it| it.holds == Holds::OtherRun))
        || !marks.may_have_forgotten_runs()
            && marks.keepers().all(|keeper| answers.contains_key(&keeper))
            && (marks.keepers().all(|keeper| witness(keeper).is_some())
                || 2 * marks
                    .keepers()
                    .filter_map(witness)
                    .filter(|it| it.holds == Holds::OtherRun)
                    .count()
                    >= marks.keepers().count())
}
