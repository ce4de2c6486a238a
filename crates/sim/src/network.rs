//! Carries frames between nodes, and loses, delays, repeats and reorders them.

use std::collections::BTreeMap;

use edgeward_node::{Frame, Lane, MAX_FRAME_BYTES, PeerMessage};
use edgeward_topology::NodeId;

use crate::agenda::{Event, MS, Micros, Packet, SECOND};
use crate::machine::Input;
use crate::{Blow, Cluster, Rare, Step, Violation};

/// One way, inside a zone.
pub(crate) const NEAR: Micros = 400;

/// As in the server: a link drops frames while this much is queued, and the receiver is told this
/// often that a long frame is still arriving.
const MOST_QUEUED_BYTES: u64 = 16 << 20;
const SIGN_OF_LIFE: Micros = 40 * MS;

/// When each lane of each link will have sent all that it has been given.
pub(crate) type Queues = BTreeMap<(NodeId, NodeId, usize), Micros>;

impl Cluster {
    /// From now on, each lane of each link carries only this much.
    pub fn limit_links(&mut self, bytes_per_second: u64) {
        self.plan.link_bytes_per_second = Some(bytes_per_second);
    }

    pub(crate) fn send(
        &mut self,
        from: NodeId,
        to: NodeId,
        lane: Lane,
        mut frame: Frame,
    ) -> Result<(), Violation> {
        let weather = self.plan.weather;
        self.checks.floods.sent(from, &frame.messages, self.agenda.now())?;
        self.meter_frame(from, to, &frame);
        let leaves_zone = self.zone_of(from) != self.zone_of(to);
        self.tally.note_frame(&frame, leaves_zone);
        let blow = self.watch_for_step(from, to, lane, &frame);
        if self.faults.blocks(from, to, self.agenda.now(), &mut self.dice)
            || self.dice.per_mille(weather.lost)
            || blow == Some(Blow::Lose)
        {
            self.transcript.frame(self.agenda.now(), format_args!("{from} -x {to}"), &frame);
            return Ok(());
        }
        if blow == Some(Blow::Swallow) {
            frame.messages.iter_mut().for_each(swallow);
        } else if let Some(Blow::SwallowOnly(step)) = blow {
            let takes_step =
                |it: &&mut _| matches!(it, PeerMessage::Paxos(_, it) if Step::of(it) == Some(step));
            frame.messages.iter_mut().filter(takes_step).for_each(swallow);
        }
        let Some(queued) = self.queue_frame(from, to, lane, &frame) else {
            self.transcript.frame(self.agenda.now(), format_args!("{from} -| {to}"), &frame);
            return Ok(());
        };
        if frame.has_chunk() {
            self.tally.note(Rare::ChunkedSnapshot);
            self.machines[from.index()].pages_sent_bytes +=
                frame.messages.iter().map(|it| it.size() as u64).sum::<u64>();
        }
        let frame = if self.dice.per_mille(weather.encoded) { self.recode(&frame)? } else { frame };
        let member = self.machines[from.index()].member;
        let vouches_for = self.checks.durability.last_synced(member);
        let packet = Packet { from: member, to, vouches_for, frame };
        let mut delay = queued + self.one_way(from, to) + self.dice.within(0..=weather.jitter);
        match blow {
            Some(Blow::Repeat(ms)) => {
                self.agenda.after(delay + ms * MS, Event::Arrive(packet.clone().into()));
            }
            Some(Blow::Hold) => {
                self.nemesis.held.push(packet);
                return Ok(());
            }
            Some(Blow::Delay(ms)) => delay += ms * MS,
            _ => {}
        }
        if self.dice.per_mille(weather.doubled) {
            let later = self.dice.scale(100..=3 * SECOND);
            self.agenda.after(delay + later, Event::Arrive(packet.clone().into()));
        }
        if self.dice.per_mille(weather.late) {
            delay += self.dice.scale(10 * MS..=3 * SECOND);
        }
        delay += self.faults.lag(from, to, &mut self.dice);
        self.agenda.after(delay, Event::Arrive(packet.into()));
        Ok(())
    }

    pub(crate) fn arrive(&mut self, packet: Packet) -> Result<(), Violation> {
        let Packet { from, to, vouches_for, frame } = packet;
        let Some(process) = self.process(to) else { return Ok(()) };
        let heard = process.heard.entry(from).or_default();
        *heard = vouches_for.max(*heard);
        self.transcript.frame(self.agenda.now(), format_args!("{} -> {to}", from.node), &frame);
        self.input(to, Input::Frame(frame))
    }

    /// Returns how long it takes until the frame's last byte has left, or `None` if there is no room.
    fn queue_frame(
        &mut self,
        from: NodeId,
        to: NodeId,
        lane: Lane,
        frame: &Frame,
    ) -> Option<Micros> {
        let Some(rate) = self.plan.link_bytes_per_second else { return Some(0) };
        let (now, one_way) = (self.agenda.now(), self.one_way(from, to));
        let free_at = self.queues.entry((from, to, lane as usize)).or_default();
        let start = free_at.saturating_sub(now);
        if start * rate / SECOND >= MOST_QUEUED_BYTES {
            return None;
        }
        let bytes = 100 + frame.messages.iter().map(|it| it.size() as u64).sum::<u64>();
        let end = start + bytes * SECOND / rate;
        *free_at = now + end;
        for at in
            (start..end).step_by(SIGN_OF_LIFE as usize).skip(1).filter(|_| lane == Lane::Commit)
        {
            self.agenda.after(at + one_way, Event::PartArrives(from, to));
        }
        Some(end)
    }

    pub(crate) fn arrive_in_part(&mut self, from: NodeId, to: NodeId) -> Result<(), Violation> {
        let is_cut = self.faults.blocks(from, to, self.agenda.now(), &mut self.dice);
        if is_cut || self.node(from).is_none() {
            return Ok(());
        }
        self.input(to, Input::PartOfFrame(from))
    }

    fn one_way(&self, from: NodeId, to: NodeId) -> Micros {
        match (self.zone_of(from), self.zone_of(to)) {
            (here, there) if here == there => NEAR,
            (here, there) => self.topology.round_trip(here, there).as_micros() as Micros / 2,
        }
    }

    fn recode(&mut self, frame: &Frame) -> Result<Frame, Violation> {
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        self.transcript.fold(xxhash_rust::xxh3::xxh3_64(&bytes));
        if bytes.len() > MAX_FRAME_BYTES {
            return Err(Violation::BadFrame(format!("it has {} bytes", bytes.len())));
        }
        Frame::decode(&bytes).map_err(|error| Violation::BadFrame(error.to_string()))
    }
}

/// Leaves a message that means nothing, so that the frame keeps its number.
fn swallow(message: &mut PeerMessage) {
    if let PeerMessage::Paxos(id, _) = message {
        *message = PeerMessage::Noted(*id);
    } else if matches!(
        message,
        PeerMessage::Batch(_) | PeerMessage::BatchVote(_) | PeerMessage::Rounds(_)
    ) {
        *message = PeerMessage::Noted(edgeward_node::Address::root().id());
    }
}
