//! While one link is bad and its ends can reach a third party, every node serves every partition.

use edgeward_topology::ZoneId;

use crate::agenda::{MS, Micros};
use crate::{Cluster, Harm, Nodes, Violation, Way};

/// A link that fails.
#[derive(Clone, Copy, Debug)]
pub struct BadLink {
    /// Two zones or two sites.
    pub ends: (Nodes, Nodes),
    /// As seen from the first end.
    pub way: Way,
    /// How often it fails, for how many milliseconds, and for how many it then works.
    pub outages: (usize, u64, u64),
}

impl Cluster {
    /// Writes to every partition through the nodes at both ends, for as long as the link is bad.
    /// Returns how many milliseconds the slowest write took, with its retries.
    pub fn write_across(&mut self, link: BadLink) -> Result<u64, Violation> {
        let BadLink { ends: (near, far), way, outages: (count, down_ms, up_ms) } = link;
        let mut slowest: Micros = 0;
        for _ in 0..count {
            self.inflict_for(Harm::Cut(far, way).on(near), down_ms);
            let until = self.agenda.now() + (down_ms + up_ms) * MS;
            while self.agenda.now() < until {
                let (partition, began) =
                    (self.dice.index(self.plan.partitions.len()), self.agenda.now());
                let node = self.dice.pick_from((near | far).iter()).expect("a link has ends");
                self.insist_at(node.into(), Some(partition), |it| it.draw_put(partition))?;
                slowest = slowest.max(self.agenda.now() - began);
            }
        }
        Ok(slowest / MS)
    }

    /// Fails a link for longer than a partition may refuse, or on and off, if there is a way round it.
    pub(crate) fn check_a_bad_link(&mut self) -> Result<(), Violation> {
        let [zones, sites, _] = self.plan.shape;
        let places: Vec<Nodes> = match zones {
            3.. => (0..zones).map(|zone| self.zone(ZoneId(zone as _))).collect(),
            _ if sites < 3 => return Ok(()),
            _ => self.topology.sites()[..sites]
                .iter()
                .map(|it| it.nodes.iter().copied().collect())
                .collect(),
        };
        let first = self.dice.index(places.len());
        let second = (first + 1 + self.dice.index(places.len() - 1)) % places.len();
        let way = self.dice.pick(&[Way::Out, Way::Both]);
        let flapping = (4, self.dice.scale(50..=1000), self.dice.scale(50..=1000));
        let outages = self.dice.pick(&[(1, 25_000, 0), flapping]);
        self.write_across(BadLink { ends: (places[first], places[second]), way, outages }).map(drop)
    }
}
