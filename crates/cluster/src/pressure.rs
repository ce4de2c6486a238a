//! How hard a node is pressed. Its shard measures that at each tick, and all work that can wait goes by it.

use std::time::Duration;

/// The one account of how busy this node is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pressure {
    spare: f32,
    is_recovering: bool,
    ration: Option<Duration>,
}

impl Pressure {
    /// Each argument is what the method of its name gives.
    pub fn new(spare: f32, is_recovering: bool, ration: Option<Duration>) -> Self {
        Self { spare, is_recovering, ration }
    }

    /// The part of its full pace that is left to routine work. It falls as the node's delay grows, but never to 0.
    pub fn spare(self) -> f32 {
        self.spare
    }

    /// Whether it has many requests, and its delay has lately been over 20 ms.
    pub fn holds_clients_back(self) -> bool {
        self.spare < 0.25
    }

    /// Whether others' failures or returns explain the delay, so that neither a client nor a neighbour is to blame.
    pub fn is_recovering(self) -> bool {
        self.is_recovering
    }

    /// Set while it is short of CPU, and so is a node that must replace a lost disk before the next is lost.
    /// Clients and routine work then each get one costly operation in this time, and endangered data the rest.
    #[inline]
    pub fn ration(self) -> Option<Duration> {
        self.ration
    }
}

impl Default for Pressure {
    fn default() -> Self {
        Self::new(1.0, false, None)
    }
}
