//! A replica with its owner's state, in memory or as a restart would find it.

use edgeward_paxos::{Entry, Notice, Replica, Slot, Value};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Holding {
    pub(super) replica: Replica,
    /// The values that it has applied.
    pub(super) state: Vec<Value>,
    /// What was taken out of its log.
    pub(super) offloaded: Vec<Entry>,
    /// Whether its owner cannot read that state, and so applies nothing and sends no snapshot.
    pub(super) is_damaged: bool,
}

impl Holding {
    pub(super) fn new(replica: Replica) -> Self {
        Self { replica, state: Vec::new(), offloaded: Vec::new(), is_damaged: false }
    }

    pub(super) fn take(&mut self, notice: &Notice) {
        match notice {
            Notice::Installed(image) => self.state = postcard::from_bytes(image).unwrap(),
            Notice::Dropped => {
                self.state.clear();
                self.offloaded.clear();
                self.reload();
            }
            _ => return,
        }
        self.is_damaged = false;
    }

    /// Applies the next committed value, for which it needs those that were offloaded.
    pub(super) fn apply_next(&mut self) -> Option<(Slot, Value)> {
        let log = self.replica.acceptor().log();
        if self.is_damaged || log.applied() == log.commit() {
            return None;
        }
        self.reload();
        let (slot, value) = self.replica.next_committed()?;
        self.state.push(value.clone());
        assert_eq!(slot.0, self.state.len() as u64, "slots are applied in order");
        Some((slot, value.clone()))
    }

    pub(super) fn reload(&mut self) {
        if self.replica.acceptor().log().offloaded_bytes() > 0 {
            self.replica.reload(std::mem::take(&mut self.offloaded));
        }
    }

    pub(super) fn value(&self, slot: Slot) -> Option<&Value> {
        let accepted = || {
            let entry = self.replica.acceptor().log().get(slot)?;
            let mut taken = self.offloaded.iter();
            Some(
                &taken
                    .find(|it| (it.slot, it.ballot) == (slot, entry.ballot))
                    .unwrap_or(entry)
                    .value,
            )
        };
        self.state.get(slot.0 as usize - 1).or_else(accepted)
    }

    pub(super) fn is_follower(&self) -> bool {
        self.replica.leader().is_none() && !self.replica.is_candidate()
    }
}
