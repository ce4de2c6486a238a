//! Chooses a new partition's first leader and members, or the node that should choose them.

use edgeward_cluster::{Placer, View, first_floor, too_few_nodes};
use edgeward_partition::{KEEP_CHANGES_MS, RequestKey};
use edgeward_paxos::Floor;
use edgeward_schema::{Descriptor, Failure, Operation, Pace};
use edgeward_topology::NodeId;

use super::directory::{self, Entry};
use crate::traffic::Traffic;

pub(super) enum Creation {
    Here(Box<Entry>),
    /// A node of the zone where it belongs knows better who is up there.
    At(NodeId),
    /// Some of the members have yet to be heard from, or heard of.
    Later,
}

pub(super) fn plan_creation(
    key: RequestKey,
    tombstone: Option<&Floor>,
    is_watched: bool,
    traffic: &mut Traffic,
    view: View,
) -> Result<Creation, Failure> {
    let pending = traffic.requests().get(key).expect("the caller has just seen it");
    let (address, topology) = (&pending.request().address, view.topology());
    let placer = Placer::new(view, address.id(), address.keyspace(), None)?;
    let leader = match pending.operation() {
        Operation::Create { site } => {
            let found =
                topology.site_named(site).ok_or_else(|| Failure::NoSuchSite(site.clone()))?;
            placer.transferee_at(found.id)?
        }
        _ => {
            placer.transferee_near(view.site_of(pending.request().origin).unwrap_or(view.site()))?
        }
    };
    if view.zone_of(leader) != Some(view.zone()) && pending.forwarder().is_none() {
        return Ok(Creation::At(leader));
    }
    let configuration = placer.configure(leader).ok_or_else(too_few_nodes)?;
    let mut floor = match tombstone {
        Some(tombstone) => directory::next_floor(tombstone, configuration.clone()),
        None => first_floor(address, configuration.clone()),
    };
    let keep_changes_until_ms = if is_watched { view.agreed_ms() + KEEP_CHANGES_MS } else { 0 };
    floor.descriptor = Descriptor { keep_changes_until_ms, ..Descriptor::of(&floor) }.encode();
    // If it named disks that are gone, nobody could be elected, and the name would have to wait.
    let mut undecided = configuration.members().to_vec();
    undecided.retain(|member| view.peers().is_undecided(member.node));
    undecided.iter().for_each(|member| traffic.watch(member.node, Pace::Fast, view));
    Ok(if undecided.is_empty() && view.peers().knows_disks(&configuration, &[]) {
        Creation::Here(Box::new(Entry { floor, leader, created_ms: Some(view.agreed_ms()) }))
    } else {
        Creation::Later
    })
}
