//! What a run does after it has stood still, since it may have been resumed from an image of its memory.
//!
//! The run that went on from that image may have voted, and its peers have then had frames that this one never sent.
//! **So it stays as good as paused, until all its mates or most of its keepers have answered a new question.** It takes no
//! request, reads nothing else, and counts none of the frames that it sends. Only a peer that has not restarted can tell.
//!
//! Half of its keepers will do if they are in other zones, and it stood still too briefly for an operator's word to take effect
//! on a copy of its volume. Only such a copy lists with just half of them. An image's run speaks to them all.
//!
//! If too few answer, the run ends, and leaves a seal that has lapsed. The rule for any start then decides.
//! But a step of the wall clock alone may only hold it up briefly: it then goes on, and heeds no step until its clock has settled.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_cluster::{Cluster, Instant, View, has_far_keepers, is_shut_out, timeouts};
use edgeward_paxos::SEAL_LAPSES_AFTER;
use edgeward_schema::{Frame, Header, PeerMessage};
use edgeward_shard::Shard;
use edgeward_topology::NodeId;

/// Its connections may all have to be made again.
const PATIENCE: Duration = Duration::from_secs(5);
/// A client's call outlasts this.
const PATIENCE_AFTER_STEP: Duration = Duration::from_secs(2);
const CLOCK_SETTLES_AFTER: Duration = Duration::from_secs(60);
/// Other questions about runs are counted from 0.
const FIRST_QUESTION: u32 = 1 << 31;

/// A time in which no thread of the process ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standstill {
    /// A signal stopped it, and its host kept count meanwhile. That is as good as a seal of this age.
    Signalled(Duration),
    /// Only the wall clock shows it, which may just have been set.
    Suspected,
    /// The whole machine may have stood still for so long.
    Unexplained(Duration),
}

/// The questions after a run's standstills.
pub(crate) struct Inquiry {
    question: u32,
    open: Option<Round>,
    /// It has gone on unanswered after a step of the wall clock, and that has yet to settle.
    ignores_steps_until: Instant,
}

struct Round {
    /// Whether the run goes on if too few answer.
    is_lenient: bool,
    /// Of all the standstills since the run last went on.
    length: Duration,
    ends_at: Instant,
    ask_at: Instant,
    answered: BTreeSet<NodeId>,
    has_failed: bool,
}

impl Inquiry {
    pub(crate) fn new() -> Self {
        Self { question: FIRST_QUESTION, open: None, ignores_steps_until: Instant(0) }
    }

    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Whether a run that ended now must leave a seal that has lapsed. One that would go on unanswered need not.
    #[inline]
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.open.as_ref().is_some_and(|it| !it.is_lenient)
    }

    /// Whether the run must end.
    pub(crate) fn has_failed(&self) -> bool {
        self.open.as_ref().is_some_and(|it| it.has_failed)
    }

    #[inline]
    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.open.as_ref().map(|it| it.ask_at)
    }

    /// No answer to an earlier question counts any more.
    pub(crate) fn on_standstill(&mut self, standstill: Standstill, now: Instant) {
        if matches!(standstill, Standstill::Signalled(length) if length < SEAL_LAPSES_AFTER) {
            return;
        }
        let is_lenient = standstill == Standstill::Suspected && !self.is_in_doubt();
        if is_lenient && now < self.ignores_steps_until {
            self.ignores_steps_until = now + CLOCK_SETTLES_AFTER;
            return;
        }
        let own = match standstill {
            Standstill::Signalled(length) | Standstill::Unexplained(length) => length,
            Standstill::Suspected => Duration::ZERO,
        };
        let length = own + self.open.as_ref().map_or(Duration::ZERO, |it| it.length);
        let ends_at = match is_lenient {
            true => self.open.as_ref().map_or(now + PATIENCE_AFTER_STEP, |it| it.ends_at),
            false => now + PATIENCE,
        };
        let answered = BTreeSet::new();
        self.question = self.question.wrapping_add(1) | FIRST_QUESTION;
        self.open =
            Some(Round { is_lenient, length, ends_at, ask_at: now, answered, has_failed: false });
    }

    /// Takes what a frame says of this run, and ends the inquiry if that is enough. The rest counts as lost.
    pub(crate) fn on_frame(&mut self, frame: Frame, cluster: &mut Cluster, shard: &mut Shard) {
        let Frame { header, delivery, messages } = frame;
        let (from, view) = (header.from.node, cluster.view());
        let (me, own_run) = (view.me().node, view.runs().own());
        if is_shut_out(from, view)
            || !view.peers().is_peer(from)
            || shard.has_been_resumed(from, &delivery)
        {
            return;
        }
        shard.traffic_mut().links_mut().note_unread(&header);
        for message in messages {
            match message {
                PeerMessage::Relay(relayed) if relayed.to == me => {
                    let inner = Frame::decode(&relayed.frame).ok().map(without_relays);
                    inner.into_iter().for_each(|it| self.on_frame(it, cluster, shard));
                }
                PeerMessage::Superseded { .. } | PeerMessage::Watermark { .. } => {
                    cluster.on_message(&header, message);
                }
                PeerMessage::RunWanted { run_id, question }
                    if question >= FIRST_QUESTION && may_answer(from, cluster.view()) =>
                {
                    send(from, PeerMessage::Run { run_id, question }, cluster, shard);
                }
                PeerMessage::Run { run_id, question }
                    if (run_id, question) == (own_run, self.question)
                        && delivery.known_run_id == own_run
                        && has_kept_count(&header, cluster.view()) =>
                {
                    self.open.iter_mut().for_each(|it| _ = it.answered.insert(from));
                }
                _ => {}
            }
        }
        self.open.take_if(|it| it.has_heard_enough(cluster.view()));
    }

    /// Asks those that have yet to answer, if that is due.
    pub(crate) fn advance(&mut self, cluster: &mut Cluster, shard: &mut Shard) {
        let (view, question) = (cluster.view(), self.question);
        let (now, run_id) = (view.now(), view.runs().own());
        self.open.take_if(|it| it.has_heard_enough(view));
        if self.open.take_if(|it| it.is_lenient && it.ends_at <= now).is_some() {
            self.ignores_steps_until = now + CLOCK_SETTLES_AFTER;
        }
        let Some(round) = self.open.as_mut().filter(|it| it.ask_at <= now) else { return };
        (round.ask_at, round.has_failed) = (now + timeouts::ASK_AGAIN, round.ends_at <= now);
        let asked = BTreeSet::from_iter(mates(view).chain(view.marks().keepers()));
        for node in asked.difference(&round.answered) {
            send(*node, PeerMessage::RunWanted { run_id, question }, cluster, shard);
        }
    }
}

impl Round {
    fn has_heard_enough(&self, view: View) -> bool {
        let has_answered = |node| self.answered.contains(&node);
        let takes_half = has_far_keepers(view) && self.length < SEAL_LAPSES_AFTER;
        !self.has_failed
            && (mates(view).next().is_some() && mates(view).all(has_answered)
                || view.marks().has_quorum(takes_half, has_answered))
    }
}

fn mates(view: View<'_>) -> impl Iterator<Item = NodeId> {
    let zone = view.topology().zone(view.zone()).nodes.iter().copied();
    zone.filter(move |it| *it != view.me().node && !view.topology().is_removed(*it))
}

/// Mates that were resumed together would agree, so each must hear its keepers, if those are elsewhere.
fn may_answer(asker: NodeId, view: View) -> bool {
    !view.is_near(asker) || !has_far_keepers(view)
}

/// Whether the sender's run had begun before the standstill.
fn has_kept_count(header: &Header, view: View) -> bool {
    view.peers().run_id(header.from.node) == Some(header.run_id)
}

fn without_relays(mut frame: Frame) -> Frame {
    frame.messages.retain(|it| !matches!(it, PeerMessage::Relay(_)));
    frame
}

fn send(to: NodeId, message: PeerMessage, cluster: &mut Cluster, shard: &mut Shard) {
    let header = cluster.header(shard.load(cluster.view()));
    shard.traffic_mut().links_mut().send_uncounted(to, header, message, cluster.view());
}
