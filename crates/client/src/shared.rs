//! The dispatcher behind its lock, with what it takes to reach a node.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use edgeward_api::{Topology, topology};
use tokio::sync::{Notify, watch};

use crate::dial::Dialer;
use crate::dispatch::{Dispatcher, Pending};
use crate::seeds::Detour;

/// What callers and tasks all touch.
pub(crate) struct Shared {
    pub(crate) dialer: Dialer,
    pub(crate) detour: Option<Detour>,
    pub(crate) site: String,
    pub(crate) topology: watch::Sender<Arc<Topology>>,
    pub(crate) dispatcher: Mutex<Dispatcher>,
    pub(crate) tick_now: Notify,
}

impl Shared {
    pub(crate) fn start(&self, now: Instant, call: Pending) {
        if self.with(|dispatcher| dispatcher.start(now, call)) {
            self.tick_now.notify_one();
        }
    }

    /// Hands out the results that `action` settled, once the lock is free for their next calls.
    pub(crate) fn with<T>(&self, action: impl FnOnce(&mut Dispatcher) -> T) -> T {
        let mut dispatcher = self.lock();
        let value = action(&mut dispatcher);
        let finished = dispatcher.take_finished();
        drop(dispatcher);
        for (done, result) in finished {
            done(result);
        }
        value
    }

    pub(crate) fn address(&self, node: u32) -> Option<String> {
        find(&self.topology.borrow(), node).map(|(_, node)| node.client_address.clone())
    }

    /// What to dial for a node, when any other would do as well.
    pub(crate) fn way_to<'a>(&'a self, node: u32, address: &'a str) -> (Option<u32>, &'a str) {
        match &self.detour {
            Some(detour) if detour.carries(node) => (None, detour.seed()),
            _ => (Some(node), address),
        }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Dispatcher> {
        // After a panic in a task, callers must still get their errors.
        self.dispatcher.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) fn find(topology: &Topology, id: u32) -> Option<(&topology::Site, &topology::Node)> {
    let mut sites = topology.zones.iter().flat_map(|zone| &zone.sites);
    sites.find_map(|site| Some((site, site.nodes.iter().find(|node| node.id == id)?)))
}
