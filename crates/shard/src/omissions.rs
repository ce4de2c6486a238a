//! The nodes that surveys did without, which are asked again if the disk turns out to have been old.
//!
//! An old disk that has voted is kept, since its groups count on it. But if a survey missed the nodes to which a
//! partition had moved, the disk has revived a former group, and every write that it takes there is lost. So it is
//! set aside after all if such a node is a member of a newer floor than the replica had then, in a configuration that
//! it did not know then and does not now. A move that is under way looks the same, so the node must say so twice.
//! So does one that the replica has missed, so most members must be up both times, and able to tell it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, View, timeouts};
use edgeward_paxos::{Floor, Intents, Member, PartitionId, is_majority};
use edgeward_schema::{Header, PeerMessage, SurveyAnswer};
use edgeward_topology::NodeId;

use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// The number of a question is this and its omission's place. No survey has so many rounds.
const FIRST_ROUND: u32 = 1 << 31;
/// By then a member has heard of a move of its own partition.
const NEWS_ARRIVES: Duration = Duration::from_secs(5);

/// One for each round that did without a node. A replica makes at most one survey of each kind.
#[derive(Default)]
pub(crate) struct Omissions {
    rounds: Vec<Omission>,
    ask_at: Instant,
}

struct Omission {
    /// What each replica knew when the round ended.
    known: BTreeMap<PartitionId, Intents>,
    /// Those that have yet to show that they have none of them elsewhere.
    nodes: BTreeMap<NodeId, Doubt>,
}

/// The partitions that a node seemed to have elsewhere, and when it is to be asked again.
#[derive(Default)]
struct Doubt {
    ids: BTreeSet<PartitionId>,
    until: Instant,
}

impl Omissions {
    pub(crate) fn has_round(round: u32) -> bool {
        round >= FIRST_ROUND
    }

    /// A round about `ids` has ended without the `silent`.
    pub(crate) fn note(
        &mut self,
        silent: impl Iterator<Item = NodeId>,
        ids: &BTreeSet<PartitionId>,
        partitions: &Partitions,
    ) {
        let nodes = BTreeMap::from_iter(silent.map(|node| (node, Doubt::default())));
        if !nodes.is_empty() {
            let known = ids.iter().filter_map(|id| Some((*id, intents(*id, partitions)?.clone())));
            self.rounds.push(Omission { known: known.collect(), nodes });
        }
    }

    /// Asks each node about one round at a time.
    pub(crate) fn ask(&mut self, traffic: &mut Traffic, view: View) {
        if view.now() < self.ask_at {
            return;
        }
        self.ask_at = view.now() + timeouts::STALL;
        let mut asked = BTreeSet::new();
        for (round, omission) in (FIRST_ROUND..).zip(&mut self.rounds) {
            omission.nodes.retain(|node, _| !view.topology().is_removed(*node));
            for (node, doubt) in &omission.nodes {
                if view.now() >= doubt.until && asked.insert(*node) {
                    let ids = omission.known.keys().copied().collect();
                    traffic.send(*node, PeerMessage::SurveyWanted { round, ids }, view);
                }
            }
        }
    }

    /// Takes up nothing of the answer: nothing says which of two histories is to go on.
    pub(crate) fn on_answer(
        &mut self,
        header: &Header,
        answer: &SurveyAnswer,
        partitions: &mut Partitions,
        view: View,
    ) {
        let node = header.from.node;
        let counts = answer.run_id == view.runs().own()
            && !view.catalog().has_fenced_since(header.catalog_version, node);
        let omission = self.rounds.get_mut((answer.round - FIRST_ROUND) as usize);
        let Some(Omission { known, nodes }) = omission.filter(|_| counts) else { return };
        let Some(doubt) = nodes.get_mut(&node).filter(|it| view.now() >= it.until) else { return };
        let elsewhere = answer.reports.iter().filter(|(id, report)| {
            known.get(id).zip(intents(*id, partitions)).is_some_and(|(then, now)| {
                now.live().any(|it| it.members().contains(&view.me()))
                    && is_elsewhere(header.from, report.intents().floor(), [then, now])
            })
        });
        let (ids, unconfirmed): (BTreeSet<_>, _) = elsewhere
            .map(|(id, _)| *id)
            .partition(|id| intents(*id, partitions).is_some_and(|it| would_hear_news(it, view)));
        if let Some(id) = ids.intersection(&doubt.ids).next() {
            partitions.disk_mut().distrust(format!(
                "this disk is an old copy, and has revived a former group of partition {id}, \
                 which {node} has in another"
            ));
        } else if ids.is_empty() && unconfirmed.is_empty() {
            nodes.remove(&node);
        } else {
            *doubt = Doubt { ids, until: view.now() + NEWS_ARRIVES + view.margin(&[header.from]) };
        }
    }
}

fn intents(id: PartitionId, partitions: &Partitions) -> Option<&Intents> {
    Some(partitions.table().get(id)?.replica().acceptor().intents())
}

/// Any move was known to a majority. Without one, a former group can do no harm either.
fn would_hear_news(own: &Intents, view: View) -> bool {
    let is_up = |it: Member| it == view.me() || view.peers().is_node_up(it.node);
    own.live().any(|it| is_majority(it.members(), is_up))
}

/// An intent above the peer's floor may have been withdrawn, and a node that is no member need hear no news.
fn is_elsewhere(peer: Member, floor: &Floor, [then, now]: [&Intents; 2]) -> bool {
    floor.ballot > then.floor().ballot
        && floor.configuration.members().contains(&peer)
        && then.live().chain(now.live()).all(|it| *it != floor.configuration)
}
