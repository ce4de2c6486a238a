//! Keeps a disk that is known to be old out of the partitions whose data may all be as old.
//!
//! An old disk is kept if it has voted anywhere. But where it has yet to vote it counts as failed anyway, and it
//! must not catch up there from disks that have forgotten the same. So such a replica is on *probation*: it abstains
//! until a majority of one data group have said that they do not. Within the tolerance some group can say that,
//! since no member's reports or votes wait for a probation. Beyond it the partition refuses, for the rest of this run.
//!
//! Only partitions that span zones are held so. A zone may go back as a whole, and must then still find its registry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, View, timeouts};
use edgeward_paxos::{
    Ballot, Configuration, Intents, Member, Neighbours, PartitionId, Replica, is_majority,
};
use edgeward_schema::{Header, PeerMessage, SurveyAnswer};

use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// The number of a question is this and its batch's place. No survey or omission has so many rounds.
const FIRST_ROUND: u32 = 3 << 30;
const BATCH_PARTITIONS: usize = 4096;
/// The longest time between two questions.
const SLOWEST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Probation {
    has_begun: bool,
    batches: Vec<Batch>,
    /// Whether an answer has come since the last tick.
    has_news: bool,
    ask_at: Instant,
    patience: Duration,
}

struct Batch {
    /// Every question is about all of these, so that a late answer is as good as any.
    /// Each has the ballot that its floor had when the probation began.
    floors: BTreeMap<PartitionId, Ballot>,
    /// Those in which each disk abstained, by its last answer.
    abstentions: BTreeMap<Member, BTreeSet<PartitionId>>,
}

impl Probation {
    pub(crate) fn has_round(round: u32) -> bool {
        round >= FIRST_ROUND
    }

    /// The disk has gone back since it last voted in an earlier run.
    pub(crate) fn begin(&mut self, partitions: &mut Partitions) {
        if std::mem::replace(&mut self.has_begun, true) {
            return;
        }
        let replicas = partitions.table().iter().map(|it| it.replica());
        let due = replicas.filter(|it| is_behind(it, partitions.neighbours()));
        let floors =
            Vec::from_iter(due.map(|it| (it.id(), it.acceptor().intents().floor().ballot)));
        for (id, _) in &floors {
            partitions.outbox_mut().neighbours_mut().begin_probation(*id);
        }
        let batch = |floors: &[_]| Batch {
            floors: floors.iter().copied().collect(),
            abstentions: BTreeMap::new(),
        };
        self.batches = floors.chunks(BATCH_PARTITIONS).map(batch).collect();
    }

    /// Ends the probations that can end, and asks about the rest. Returns whether some replica may vote now.
    pub(crate) fn advance(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let is_due = view.now() >= self.ask_at;
        if self.batches.is_empty() || !std::mem::take(&mut self.has_news) && !is_due {
            return false;
        }
        let (mut has_ended_some, mut asked) = (false, BTreeSet::new());
        for (round, batch) in (FIRST_ROUND..).zip(&self.batches) {
            let mut members = BTreeSet::new();
            for (id, began) in &batch.floors {
                if !partitions.neighbours().is_on_probation(*id) {
                    continue;
                }
                let votes = |it| batch.abstentions.get(&it).is_some_and(|ids| !ids.contains(id));
                let replica = partitions.table().get(*id).map(|it| it.replica());
                // A later generation, such as an operator restores, has lost nothing with this disk.
                let replica = replica.filter(|it| {
                    it.acceptor().intents().floor().ballot.generation == began.generation
                });
                let floor = replica.and_then(|it| floor_across_zones(it, partitions.neighbours()));
                match floor.filter(|it| !it.data_groups().any(|group| is_majority(group, votes))) {
                    Some(floor) => members.extend(floor.data_members().iter().copied()),
                    None => {
                        partitions.outbox_mut().neighbours_mut().end_probation(*id);
                        has_ended_some = true;
                    }
                }
            }
            members.retain(|it: &Member| {
                it.node != view.me().node && !partitions.neighbours().is_lost(*it)
            });
            for member in members.iter().filter(|_| is_due) {
                let question = PeerMessage::SurveyWanted {
                    round,
                    ids: batch.floors.keys().copied().collect(),
                };
                traffic.send(member.node, question, view);
            }
            asked.append(&mut members);
        }
        if is_due {
            self.patience = (self.patience * 3 / 2).clamp(timeouts::ASK_AGAIN, SLOWEST);
            self.ask_at = view.now() + self.patience + view.margin(&Vec::from_iter(asked));
        }
        let mut ids = self.batches.iter().flat_map(|it| it.floors.keys());
        if !ids.any(|id| partitions.neighbours().is_on_probation(*id)) {
            self.batches.clear();
        }
        has_ended_some
    }

    pub(crate) fn on_answer(&mut self, header: &Header, answer: &SurveyAnswer, view: View) {
        let batch = self.batches.get_mut((answer.round - FIRST_ROUND) as usize);
        if let Some(batch) = batch.filter(|_| answer.run_id == view.runs().own()) {
            batch.abstentions.insert(header.from, answer.reports.iter().map(|it| it.0).collect());
            self.has_news = true;
        }
    }
}

/// What this node says when it is asked about the partition. With no record it has never voted there.
pub(crate) fn abstains(id: PartitionId, partitions: &Partitions) -> bool {
    let neighbours = partitions.neighbours();
    neighbours.is_on_probation(id)
        || partitions.table().get(id).is_some_and(|it| is_behind(it.replica(), neighbours))
}

/// An intent above the floor does not count, since a member that has long voted may have to wait in that.
fn is_behind(replica: &Replica, neighbours: &Neighbours) -> bool {
    let acceptor = replica.acceptor();
    floor_across_zones(replica, neighbours).is_some()
        && (!neighbours.may_vote(&Intents::new(acceptor.intents().floor().clone()))
            || acceptor.needs_survey(neighbours))
}

/// The floor's configuration, if that spans zones and this disk is in it.
fn floor_across_zones<'a>(
    replica: &'a Replica,
    neighbours: &Neighbours,
) -> Option<&'a Configuration> {
    let floor = &replica.acceptor().intents().floor().configuration;
    (floor.tolerance().f_z > 0 && floor.members().contains(&neighbours.me())).then_some(floor)
}
