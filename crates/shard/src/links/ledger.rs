//! Numbers and acknowledges the frames between this node and one peer, whichever path they take.
//!
//! No frame is kept to be sent again. The receiver finds a loss as a gap in the numbers, and tells the
//! sender with [`PeerMessage::Lost`]. Since either a question or its answer may have been in the frame,
//! both ends then repeat whatever they still await from the other. If the notice is lost too, it leaves
//! a gap of its own.
//!
//! An acknowledgement says only that the receiver knows of a frame, so that the sender may stop
//! probing for it. It is never a vote, and nothing outside this module sees it.
//!
//! On a link with few heartbeats, the frame that first acknowledges an awaited one is not awaited itself.
//! If it is lost the peer probes, and the answer shows the gap. A question and its answer then cost two frames, not four.
//!
//! [`PeerMessage::Lost`]: edgeward_schema::PeerMessage::Lost

use std::time::Duration;

use edgeward_cluster::Instant;
use edgeward_paxos::Member;
use edgeward_schema::{Delivery, Header, Lane, Loss};

use super::window::Window;

/// Frames of this many runs of the peer may still be on their way.
const RUNS_KEPT: usize = 8;
/// The wait before a probe doubles this many times at most.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(super) struct Ledger {
    /// One for each lane, since the lanes overtake each other.
    outgoing: [Outgoing; 2],
    /// The peer's runs, the one that spoke last first.
    runs: Vec<(u32, [Window; 2])>,
    /// The highest sequence in a header of the run that spoke last.
    sequence: u64,
    /// Whether that run awaits an acknowledgement that no frame has carried yet.
    owes_acknowledgement: bool,
    /// What was lost, and has yet to be reported.
    loss: Option<Loss>,
    /// Whether a message was dropped on purpose. That counts as lost only once there is room for it.
    has_dropped: bool,
    /// The frame in the commit lane that carries the last report.
    report: u64,
    /// The last frame in that lane when congestion was last checked.
    checked: u64,
    /// The peer with the disk that it was last known to have.
    member: Option<Member>,
}

#[derive(Default)]
struct Outgoing {
    sent: u64,
    /// The last frame that is probed for.
    awaited: u64,
    acknowledged: u64,
    /// While a frame is unacknowledged: when it left, or when the last acknowledgement or probe did.
    waiting_since: Instant,
    /// Probes since the last acknowledgement.
    probes: u32,
    is_probe_due: bool,
}

impl Ledger {
    /// What the next frame in `lane` says about the link, which `is_quiet` if no heartbeat will come soon.
    pub(super) fn stamp(
        &mut self,
        lane: Lane,
        is_numbered: bool,
        is_quiet: bool,
        now: Instant,
    ) -> Delivery {
        let outgoing = &mut self.outgoing[lane as usize];
        outgoing.sent += u64::from(is_numbered);
        let is_answer = std::mem::take(&mut self.owes_acknowledgement)
            && lane == Lane::Commit
            && outgoing.sent != self.report;
        let is_awaited = is_numbered && !(is_answer && is_quiet);
        if is_awaited {
            if !outgoing.is_waiting() {
                outgoing.waiting_since = now;
            }
            outgoing.awaited = outgoing.sent;
        }
        let highest =
            |(run_id, lanes): &(u32, [Window; 2])| (*run_id, lanes.each_ref().map(Window::highest));
        let (known_run_id, known) = self.runs.first().map(highest).unwrap_or_default();
        let is_probe = std::mem::take(&mut outgoing.is_probe_due);
        Delivery {
            lane,
            number: outgoing.sent,
            is_probe,
            is_awaited,
            known_run_id,
            known,
            known_sequence: self.sequence,
        }
    }

    /// Takes the acknowledgement in a frame, unless it is for an earlier run of this node.
    pub(super) fn acknowledge(&mut self, delivery: &Delivery, own_run_id: u32, now: Instant) {
        let known = if delivery.known_run_id == own_run_id { delivery.known } else { [0; 2] };
        for (outgoing, known) in self.outgoing.iter_mut().zip(known) {
            if known > outgoing.acknowledged && known <= outgoing.sent {
                (outgoing.acknowledged, outgoing.waiting_since, outgoing.probes) = (known, now, 0);
            }
        }
    }

    /// Notes a frame from the peer's run `run_id`, and returns whether it is numbered and new.
    #[inline]
    pub(super) fn admit(&mut self, run_id: u32, delivery: &Delivery, is_numbered: bool) -> bool {
        let place = self.runs.iter().position(|(known, _)| *known == run_id);
        self.owes_acknowledgement &= place == Some(0);
        match place {
            Some(at) => self.runs[..=at].rotate_right(1),
            None => {
                self.runs.truncate(RUNS_KEPT - 1);
                self.runs.insert(0, (run_id, Default::default()));
            }
        }
        let window = &mut self.runs[0].1[delivery.lane as usize];
        self.owes_acknowledgement |= delivery.is_awaited && delivery.number > window.highest();
        if !is_numbered {
            window.expect(delivery.number);
        }
        is_numbered && window.admit(delivery.number)
    }

    /// Notes the sequence of a frame that is about to be admitted.
    #[inline]
    pub(super) fn note_sequence(&mut self, header: &Header) {
        let is_same_run = self.runs.first().is_some_and(|(run, _)| *run == header.run_id);
        self.sequence = header.sequence.max(if is_same_run { self.sequence } else { 0 });
    }

    /// The same for a frame that is not read.
    pub(super) fn note_unread(&mut self, header: &Header) {
        if self.runs.first().is_some_and(|(run, _)| *run == header.run_id) {
            self.note_sequence(header);
        }
    }

    /// What a frame says that has no number, and acknowledges none.
    pub(super) fn only_sequence(&self) -> Delivery {
        let known_run_id = self.runs.first().map_or(0, |(run, _)| *run);
        Delivery { known_run_id, known_sequence: self.sequence, ..Delivery::default() }
    }

    /// A message to or from the peer was dropped on purpose.
    pub(super) fn note_dropped(&mut self) {
        self.has_dropped = true;
    }

    /// Nothing is sent to a disk that seems to be gone. So when the peer turns out to have another
    /// disk than was thought, messages for that disk may have been dropped.
    pub(super) fn note_disk(&mut self, member: Member) {
        if self.member.replace(member).is_some_and(|before| before != member) {
            self.loss = Some(Loss::Frames);
        }
    }

    /// Returns the loss that must be reported now, in the next frame of the commit lane.
    ///
    /// A report waits until the last one has been acknowledged. So if a full queue causes the losses,
    /// the resends come no faster than that queue drains.
    pub(super) fn take_loss(&mut self, may_report: bool, has_room: bool) -> Option<Loss> {
        if has_room && std::mem::take(&mut self.has_dropped) {
            self.loss.get_or_insert(Loss::Dropped);
        }
        for window in self.runs.first_mut().into_iter().flat_map(|(_, lanes)| lanes) {
            self.loss = self.loss.max(window.check_for_loss().then_some(Loss::Frames));
        }
        let commit = &self.outgoing[Lane::Commit as usize];
        let loss = self.loss.take_if(|_| may_report && commit.acknowledged >= self.report)?;
        self.report = commit.sent + 1;
        Some(loss)
    }

    /// Returns whether the peer must be asked for an acknowledgement, as in QUIC (RFC 9002, 6.2).
    /// The loss of a lane's last frame would otherwise leave no gap.
    pub(super) fn begin_probes(&mut self, wait: impl Fn() -> Duration, now: Instant) -> bool {
        for outgoing in self.outgoing.iter_mut().filter(|it| it.is_waiting()) {
            if now - outgoing.waiting_since >= wait() * (1 << outgoing.probes.min(MOST_DOUBLINGS)) {
                (outgoing.waiting_since, outgoing.is_probe_due) = (now, true);
                outgoing.probes = outgoing.probes.saturating_add(1);
            }
        }
        self.outgoing.iter().any(|outgoing| outgoing.is_probe_due)
    }

    /// Returns whether a frame that left before the last call is still unacknowledged.
    pub(super) fn check_congestion(&mut self) -> bool {
        let commit = &self.outgoing[Lane::Commit as usize];
        commit.acknowledged < std::mem::replace(&mut self.checked, commit.awaited)
    }

    /// Whether ticks have nothing to do here until the next frame.
    pub(super) fn is_settled(&self) -> bool {
        !self.outgoing.iter().any(Outgoing::is_waiting)
            && self.runs.first().is_none_or(|(_, lanes)| lanes.iter().all(Window::is_checked))
            && self.loss.is_none()
            && !self.has_dropped
            && self.member.is_some()
    }

    /// Has the next frame ask for an answer.
    pub(super) fn probe_now(&mut self) {
        self.outgoing[Lane::Commit as usize].is_probe_due = true;
    }

    pub(super) fn is_probe_due(&self, lane: Lane) -> bool {
        self.outgoing[lane as usize].is_probe_due
    }
}

impl Outgoing {
    fn is_waiting(&self) -> bool {
        self.acknowledged < self.awaited
    }
}

#[cfg(test)]
mod tests {
    use edgeward_cluster::ms;

    use super::*;

    const RUN_ID: u32 = 7;
    const WAIT: Duration = ms(40);

    /// Passes one frame from `from` to `to`, and returns whether it is served.
    fn pass(from: &mut Ledger, to: &mut Ledger, lane: Lane, is_numbered: bool) -> bool {
        let delivery = from.stamp(lane, is_numbered, true, Instant(0));
        to.acknowledge(&delivery, RUN_ID, Instant(0));
        to.admit(RUN_ID, &delivery, is_numbered)
    }

    /// Lets three ticks pass, and returns how many losses were reported in them.
    fn reports(ledger: &mut Ledger, has_room: bool) -> usize {
        (0..3).filter_map(|_| ledger.take_loss(true, has_room)).count()
    }

    #[test]
    fn a_probe_reveals_the_loss_of_a_lanes_last_frame_and_an_acknowledgement_ends_the_probes() {
        let (mut sender, mut receiver) = <(Ledger, Ledger)>::default();
        sender.stamp(Lane::Bulk, true, true, Instant(0));
        assert!(pass(&mut sender, &mut receiver, Lane::Commit, true));
        pass(&mut receiver, &mut sender, Lane::Commit, false);
        assert_eq!(reports(&mut receiver, true), 0, "one lane may overtake the other");

        assert!(!sender.begin_probes(|| WAIT, Instant(0) + WAIT / 2));
        assert!(sender.begin_probes(|| WAIT, Instant(0) + WAIT));
        assert!(sender.is_probe_due(Lane::Bulk) && !sender.is_probe_due(Lane::Commit));
        pass(&mut sender, &mut receiver, Lane::Bulk, false);
        assert_eq!(reports(&mut receiver, true), 1);
        pass(&mut receiver, &mut sender, Lane::Commit, true);
        assert!(!sender.begin_probes(|| WAIT, Instant(0) + WAIT * 100));
    }

    #[test]
    fn of_a_question_and_its_answer_only_the_question_is_probed_for_and_that_reveals_either_loss() {
        let (mut asker, mut asked) = <(Ledger, Ledger)>::default();
        let probes = |it: &mut Ledger| it.begin_probes(|| WAIT, Instant(0) + WAIT);
        pass(&mut asker, &mut asked, Lane::Commit, true);
        pass(&mut asked, &mut asker, Lane::Commit, true);
        assert_eq!([&mut asker, &mut asked].map(probes), [false, false]);

        pass(&mut asker, &mut asked, Lane::Commit, true);
        asked.stamp(Lane::Commit, true, true, Instant(0));
        assert_eq!([&mut asker, &mut asked].map(probes), [true, false]);
        pass(&mut asker, &mut asked, Lane::Commit, false);
        pass(&mut asked, &mut asker, Lane::Commit, false);
        assert_eq!(reports(&mut asker, true), 1);
    }

    #[test]
    fn a_drop_is_reported_once_there_is_room_and_the_last_report_has_been_acknowledged() {
        let (mut sender, mut receiver) = <(Ledger, Ledger)>::default();
        receiver.note_dropped();
        assert_eq!([false, true].map(|has_room| reports(&mut receiver, has_room)), [0, 1]);
        pass(&mut receiver, &mut sender, Lane::Commit, true);
        receiver.note_dropped();
        assert_eq!(reports(&mut receiver, true), 0);
        pass(&mut sender, &mut receiver, Lane::Commit, false);
        assert_eq!(reports(&mut receiver, true), 1);
    }

    #[test]
    fn a_receiver_that_has_restarted_reports_all_that_it_was_sent_as_lost() {
        let (mut sender, mut receiver) = <(Ledger, Ledger)>::default();
        pass(&mut sender, &mut receiver, Lane::Commit, true);
        let mut restarted = Ledger::default();
        pass(&mut sender, &mut restarted, Lane::Commit, false);
        assert_eq!(reports(&mut restarted, true), 1);
    }

    #[test]
    fn no_frame_is_served_twice_when_two_runs_of_its_sender_take_turns() {
        let (mut ledger, first) =
            (Ledger::default(), Delivery { number: 1, ..Delivery::default() });
        let served = [7, 8, 7, 8].map(|run_id| ledger.admit(run_id, &first, true));
        assert_eq!(served, [true, true, false, false]);
    }
}
