//! Sends delayed frames on time while the node's thread is in a turn.
//!
//! A network does not wait for a turn to end. A node that has parted from its connections is nearly always in
//! one, so its own timer would lengthen each injected delay by the rest of that turn.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use edgeward_link::{Alarm, now_us};
use edgeward_node::{Frame, Lane};
use edgeward_topology::NodeId;
use tokio::sync::mpsc;

use crate::handle::Shared;
use crate::peers::Outlet;

/// It is given the frames that fall due within this time, which bounds what it holds.
pub(super) const HORIZON_US: u64 = 5000;

type Frames = Vec<(NodeId, Lane, Frame)>;

/// A task on the connections' thread.
pub(super) struct Courier(mpsc::UnboundedSender<(u64, Frames)>);

impl Courier {
    pub(super) fn spawn(mut outlet: Outlet<Frame>, shared: Arc<Shared>) -> io::Result<Self> {
        let ((sender, mut given), mut alarm) = (mpsc::unbounded_channel(), Alarm::new()?);
        let mut held = BTreeMap::<u64, Frames>::new();
        tokio::spawn(async move {
            loop {
                let next_us = held.keys().next().copied();
                let ring = poll_fn(|cx| alarm.poll_until(cx, next_us.unwrap_or_default()));
                tokio::select! {
                    biased;
                    more = given.recv() => {
                        let Some((due_us, frames)): Option<(u64, Frames)> = more else { return };
                        held.entry(due_us).or_default().extend(frames);
                    }
                    () = ring, if next_us.is_some() => {
                        let (due_us, frames) = held.pop_first().expect("it has rung for these");
                        shared.metrics.delay_lateness.observe_us(now_us() - due_us);
                        frames.into_iter().for_each(|(to, lane, it)| outlet.send(to, lane, it));
                    }
                }
            }
        });
        Ok(Self(sender))
    }

    pub(super) fn send_at(&self, due_us: u64, frames: Frames) {
        // It ends only with the process.
        self.0.send((due_us, frames)).ok();
    }
}
