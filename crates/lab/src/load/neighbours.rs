//! The clients of all the sites that this machine plays, so that one match can be played from two.

use std::sync::{Arc, Mutex};

use edgeward_client::Client;
use edgeward_topology::SiteId;
use rand::prelude::*;

use crate::plan::Plan;

#[derive(Clone, Default)]
pub(crate) struct Neighbours(Arc<Mutex<Vec<(SiteId, Client)>>>);

impl Neighbours {
    pub(super) fn add(&self, site: SiteId, client: Client) {
        self.0.lock().expect("no holder panics").push((site, client));
    }

    /// `None` if this machine plays only the zone of `site`.
    pub(super) fn in_another_zone(
        &self,
        plan: &Plan,
        site: SiteId,
        rng: &mut SmallRng,
    ) -> Option<Client> {
        let all = self.0.lock().expect("no holder panics");
        let others = all.iter().filter(|(other, _)| plan.zone_of(*other) != plan.zone_of(site));
        others.choose(rng).map(|(_, client)| client.clone())
    }
}
