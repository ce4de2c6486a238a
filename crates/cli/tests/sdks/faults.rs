//! What goes wrong while the clients work. Each round has one fault of every kind.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use edgeward_link::{Cut, Rules};
use edgeward_local::Cluster;
use edgeward_topology::NodeId;
use rand::prelude::*;

use crate::relay::{Mood, Relays};

const FAULT: Duration = Duration::from_millis(800);
const RESPITE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    /// From its peers only, so that its clients still hear from it.
    CutNode,
    CutZone,
    LoseNodesReplies,
    LoseZonesReplies,
    HoldNodesRequests,
    HoldZonesRequests,
}

pub(crate) fn inflict(cluster: &Cluster, relays: &Relays, rounds: u64, seed: u64) -> Result<()> {
    use Fault::*;
    let (mut rng, all) = (StdRng::seed_from_u64(seed), cluster.nodes());
    for _ in 0..rounds {
        let mut faults = [
            Kill,
            Pause,
            CutNode,
            CutZone,
            LoseNodesReplies,
            LoseZonesReplies,
            HoldNodesRequests,
            HoldZonesRequests,
        ];
        faults.shuffle(&mut rng);
        for fault in faults {
            relays.set(all, Mood::Fickle);
            sleep(RESPITE);
            // The last zone has no clients, and so the fewest leaders.
            let zone = rng.random_range(0..crate::CLIENT_SITES.len());
            let nodes = &all[zone * 3..][..3];
            let node = *nodes.choose(&mut rng).expect("there are three");
            begin(cluster, relays, fault, node, nodes)?;
            sleep(FAULT);
            match fault {
                Kill => cluster.start(node)?,
                Pause => cluster.resume(node)?,
                CutNode | CutZone => cluster.set_rules(&Rules::default())?,
                _ => {}
            }
        }
    }
    relays.set(all, Mood::Faithful);
    Ok(())
}

fn begin(
    cluster: &Cluster,
    relays: &Relays,
    fault: Fault,
    node: NodeId,
    zone: &[NodeId],
) -> Result<()> {
    let cut_off = |inside: &[NodeId]| {
        let cuts = Cut::around_nodes(inside, cluster.topology()).into();
        cluster.set_rules(&Rules { cuts, ..Rules::default() })
    };
    match fault {
        Fault::Kill => cluster.kill(node)?,
        Fault::Pause => cluster.pause(node)?,
        Fault::CutNode => cut_off(&[node])?,
        Fault::CutZone => cut_off(zone)?,
        Fault::LoseNodesReplies => relays.set(&[node], Mood::LosingReplies),
        Fault::LoseZonesReplies => relays.set(zone, Mood::LosingReplies),
        Fault::HoldNodesRequests => relays.set(&[node], Mood::HoldingRequests),
        Fault::HoldZonesRequests => relays.set(zone, Mood::HoldingRequests),
    }
    Ok(())
}
