//! How many clients each site has, and which of them acts for a partition.
//!
//! A client runs on one thread of the lab. None is planned more than a part of what a thread can send, or a busy
//! site's figures would be those of its generator.

use edgeward_topology::SiteId;

use super::Plan;

/// A thread is full at about three times this.
const REQUESTS_PER_S_MAX: f64 = 30_000.0;

/// For each site, how many threads its requests need, as the load begins or as it ends.
pub(super) fn needed(plan: &Plan) -> Vec<usize> {
    let requests_per_write = 1.0 + plan.scenario.load.reads_per_write;
    let [first, last] = [0, u64::MAX].map(|at_us| {
        let mut rates = vec![0.0; plan.topology.sites().len()];
        for it in &plan.partitions {
            rates[it.home_at(at_us).index()] += it.writes_per_s * requests_per_write;
        }
        rates
    });
    let threads = |(a, b): (f64, f64)| (a.max(b) / REQUESTS_PER_S_MAX).ceil() as usize;
    first.into_iter().zip(last).map(threads).collect()
}

impl Plan {
    pub(crate) fn threads_needed_at(&self, site: SiteId) -> usize {
        self.threads_needed[site.index()]
    }

    pub(crate) fn clients_at(&self, site: SiteId) -> usize {
        self.threads_needed_at(site).max(self.scenario.load.clients_per_site)
    }

    /// The part of what all sites send alike, such as visits, that falls to each client of `site`.
    pub(crate) fn client_share(&self, site: SiteId) -> f64 {
        1.0 / (self.topology.sites().len() * self.clients_at(site)) as f64
    }

    /// Neighbouring numbers go to different sites, so the index is taken from what is left over.
    pub(crate) fn client_index_of(&self, number: u32, site: SiteId) -> usize {
        number as usize / self.topology.sites().len() % self.clients_at(site)
    }
}
