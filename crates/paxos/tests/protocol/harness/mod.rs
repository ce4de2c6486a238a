//! Real replicas, outboxes and disks for one partition. The network is the test's: a step says
//! what was sent, and the test decides whether, when and how often it arrives.

mod holding;
mod ledger;
mod node;
mod packet;
mod restarts;

use std::collections::BTreeMap;
use std::sync::Arc;

use edgeward_paxos::Value;
use edgeward_paxos::{
    Ballot, Blob, Configuration, Floor, Form, Member, Mistake, Notice, Origin, PartitionId, Slot,
};
use edgeward_topology::NodeId;

use holding::Holding;
pub(crate) use ledger::{Ledger, Violation};
pub(crate) use node::Node;
pub(crate) use packet::Packet;
use restarts::{Page, Runs};

const PARTITION: PartitionId = PartitionId(1, 1);

/// Something that happens at one node.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Action {
    Receive(Packet),
    /// Campaigns above this rival.
    Campaign(Ballot, Configuration, Form),
    /// Proposes and flushes.
    Propose(Value),
    /// Proposes, and leaves the value waiting for a flush.
    Queue(Value),
    Read,
    CatchUp(Vec<Member>),
    Declare(Member, Configuration),
    DeclareEarly(Member, Configuration),
    Flush,
    Resend,
    /// Resends while this member seems to be gone.
    ResendWithout(Member),
    /// Resends what has made no progress since the last time.
    Remind,
    Resign,
    StopCollecting,
    Discard,
    /// Learns what another node knows, as from a pre-vote.
    Ask(Member),
    /// Hears from the directory that the name starts again in this configuration.
    Recreate(Configuration),
    /// From now on the first floor has a ballot of this node's, as an issued name's has.
    Issue,
    /// Leads that ballot, if it has no record.
    LeadFirst,
    /// Syncs up to this many records.
    Sync(usize),
    /// Syncs everything, forgets applied slots, and saves the acceptor in place of the records.
    Checkpoint,
    /// The same, with the values of a follower's unapplied slots saved apart, until it needs them.
    Offload,
    /// A follower can no longer read its state. It goes on voting.
    Damage,
    /// Replaces such a state with this member's, unless that has slots which it lacks.
    Reinstall(Member),
    /// Loses its memory and its unsynced records, and starts again.
    Crash,
    /// From now on any other disks may go back, and this node must keep the state that it has.
    HoldTrueCopy,
    ReleaseFork,
    /// An old disk heals, if every neighbour has reported as current.
    Heal,
    /// Keeps a copy of its disk.
    BackUp,
    /// Crashes, and starts on that copy. It does not know.
    RollBack,
    /// Its keepers note that it has come further than its copy. Every run after it goes back is then old.
    List,
    /// Hears of this member's present run, and sends it a report.
    Tell(Member),
    /// Takes the last report that this member sent to this run.
    Hear(Member),
    /// Both at once: it takes what this member holds now.
    Consult(Member),
    /// The same with each of these, in one step.
    ConsultEach(Vec<Member>),
    /// The same with each whose report is stale, of those that it would ask again.
    Refresh,
    /// Its disk is lost, and it answers no more. The test must give it nothing more to do.
    LoseDisk,
    /// Hears that this member's disk is lost, from the empty one that its node now has.
    HearReplaced(Member),
    /// Hears that the node has given that empty disk up, and has this one again.
    HearReturned(Member),
    /// Hears that this member's node has been removed from the cluster.
    HearRemoved(Member),
    /// An operator says that its disk is the latest.
    Adopt,
    /// Does without those that have not reported, as such a disk does after a time.
    StopWaiting,
    /// Knows that this run made its disk. It must be the first.
    BeNew,
    /// Tells this leader what it holds, if it is in debt.
    AskForSlots(Member),
}

/// What could be seen of a step from outside.
#[derive(Clone, Debug)]
pub(crate) enum Event {
    Sent(Packet),
    Notice(Notice),
    Led(Ballot, Configuration, Origin),
    Applied(Slot, Value),
    Answered(Vec<Value>),
}

/// Every node, and the ledger against which they are checked.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    /// Shared, so that the model checker copies only the node that moves.
    nodes: Vec<Arc<Node>>,
    /// The directory's entry, from which a node with no record can campaign.
    origin: Arc<Floor>,
    /// The reports on their way, by sender and receiver.
    testimonies: BTreeMap<(Member, Member), Page>,
    pub(crate) ledger: Ledger,
}

impl World {
    /// Nodes `n1` to `n{count}`, none of which has a record yet.
    pub(crate) fn new(count: u16, first: Configuration, mistake: Option<Mistake>) -> Self {
        let nodes = (1..=count).map(|id| Arc::new(Node::new(member(id), mistake))).collect();
        Self {
            nodes,
            origin: origin(0, first),
            testimonies: BTreeMap::new(),
            ledger: Ledger::default(),
        }
    }

    /// From now on a disk may go back, so every start is treated as if it had. All have reported.
    /// The first `zone_size` nodes are one zone, and so on.
    pub(crate) fn allow_old_disks(&mut self, zone_size: usize) {
        let all: Vec<_> = self.nodes().map(|node| node.me).collect();
        for (at, node) in self.nodes.iter_mut().enumerate() {
            let zone = all.chunks(zone_size).nth(at / zone_size).unwrap();
            Arc::make_mut(node).begin_first_run(zone, &all);
        }
        for (at, other) in all.iter().flat_map(|at| all.iter().map(move |other| (*at, *other))) {
            self.step(at, Action::Consult(other));
        }
        all.iter().for_each(|at| drop(self.step(*at, Action::Refresh)));
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().map(Arc::as_ref)
    }

    pub(crate) fn node(&self, member: Member) -> &Node {
        &self.nodes[member.node.index() - 1]
    }

    /// A slow disk syncs only on [`Action::Sync`]; the others do so within each step.
    pub(crate) fn set_slow_disk(&mut self, member: Member, is_slow: bool) {
        Arc::make_mut(&mut self.nodes[member.node.index() - 1]).has_slow_disk = is_slow;
    }

    /// Takes one step and checks every property. An action that the node's role does not allow
    /// does nothing.
    pub(crate) fn step(&mut self, at: Member, action: Action) -> Vec<Event> {
        if let Action::ConsultEach(others) = action {
            return others.into_iter().flat_map(|it| self.step(at, Action::Consult(it))).collect();
        }
        if action == Action::Refresh {
            return self.step(at, Action::ConsultEach(self.node(at).stale()));
        }
        if let Action::Recreate(configuration) = &action {
            let floors = self.nodes().filter_map(|it| Some(it.acceptor()?.intents().floor()));
            let last = floors.max_by_key(|it| it.ballot).map(|it| it.ancestry.clone());
            self.origin = origin(self.origin.ballot.generation + 1, configuration.clone());
            let ancestry = last.unwrap_or_default().bequest(self.origin.ballot);
            Arc::make_mut(&mut self.origin).ancestry = ancestry;
        }
        if action == Action::Issue {
            let run = self.node(at).run();
            Arc::make_mut(&mut self.origin).ballot =
                Ballot { round: 1, candidate: at, run, ..self.origin.ballot };
        }
        match action {
            Action::Tell(other) => self.tell(at, other),
            Action::Consult(other) => self.tell(other, at),
            _ => {}
        }
        let told = match &action {
            Action::Ask(other) => self.node(*other).acceptor().map(|its| its.intents().clone()),
            _ => None,
        };
        let snapshot = match &action {
            Action::Reinstall(other) => self.node(*other).snapshot(),
            _ => None,
        };
        let hears =
            matches!(action, Action::Hear(_) | Action::Consult(_) | Action::HearReplaced(_));
        let living = self.nodes().filter(|it| hears && !it.is_lost);
        let living = Vec::from_iter(living.map(|it| (it.me, it.run())));
        let node = Arc::make_mut(&mut self.nodes[at.node.index() - 1]);
        let mut events = Vec::new();
        snapshot.inspect(|it| node.reinstall(it));
        if let Some(intents) = told {
            node.learn(&intents);
        }
        if let Action::Hear(from) | Action::Consult(from) = action
            && let Some(testimony) = self.testimonies.remove(&(from, at))
        {
            node.hear(from, testimony, matches!(action, Action::Consult(_)));
        }
        node.act(action, &self.origin, &mut self.ledger);
        if hears {
            node.confirm(&living);
        }
        node.settle(&mut self.ledger, &mut events);
        self.ledger.check(&self.nodes, self.origin.ballot.generation);
        events
    }

    fn tell(&mut self, from: Member, to: Member) {
        if from != to {
            let (run, era) = (self.node(to).run(), self.node(to).neighbours().era());
            let reporter = Arc::make_mut(&mut self.nodes[from.node.index() - 1]);
            let testimony = reporter.testify(to, run, era);
            self.testimonies.insert((from, to), testimony);
        }
    }
}

pub(crate) fn member(id: u16) -> Member {
    Member::founding(NodeId(id))
}

/// Parses `n1,n2,n3`.
pub(crate) fn members(text: &str) -> Vec<Member> {
    let parse = |name: &str| name.strip_prefix('n').and_then(|id| id.parse().ok());
    text.split(',').map(|name| member(parse(name).expect("a name such as n1"))).collect()
}

/// Parses groups of members, such as `n1,n2,n3` or `n1/n2/n3`.
pub(crate) fn configuration(text: &str) -> Configuration {
    Configuration::new(text.split('/').map(members).collect())
}

fn origin(generation: u32, configuration: Configuration) -> Arc<Floor> {
    let ballot = Ballot::origin(generation);
    Arc::new(Floor {
        ballot,
        configuration,
        leftovers: [].into(),
        descriptor: Blob::default(),
        ancestry: Default::default(),
    })
}
