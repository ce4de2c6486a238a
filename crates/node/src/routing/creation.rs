//! Chooses a new partition's first leader and members, or the node that should choose them.

use edgeward_paxos::Floor;
use edgeward_topology::NodeId;

use super::directory::{self, Entry};
use crate::context::{Context, ReplyTo, RequestKey};
use crate::descriptor::Descriptor;
use crate::frame::Pace;
use crate::partition::KEEP_CHANGES_MS;
use crate::placement::{Placer, too_few_nodes};
use crate::{Failure, Operation};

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
    cx: &mut Context,
) -> Result<Creation, Failure> {
    let pending = cx.requests.get(key).expect("the caller has just seen it");
    let (address, topology) = (&pending.request.address, &cx.catalog.topology);
    let placer = Placer::new(cx, address.id(), address.keyspace(), None)?;
    let leader = match &pending.request.operation {
        Operation::Create { site } => {
            let found =
                topology.site_named(site).ok_or_else(|| Failure::NoSuchSite(site.clone()))?;
            placer.transferee_at(found.id)?
        }
        _ => placer.transferee_near(cx.site_of(pending.request.origin).unwrap_or(cx.site))?,
    };
    if cx.zone_of(leader) != Some(cx.zone) && !matches!(pending.reply_to, ReplyTo::Peer { .. }) {
        return Ok(Creation::At(leader));
    }
    let configuration = placer.configure(leader).ok_or_else(too_few_nodes)?;
    let mut floor = match tombstone {
        Some(tombstone) => directory::next_floor(tombstone, configuration.clone()),
        None => directory::first_floor(address, configuration.clone()),
    };
    let keep_changes_until_ms = if is_watched { cx.agreed_ms() + KEEP_CHANGES_MS } else { 0 };
    floor.descriptor = Descriptor { keep_changes_until_ms, ..Descriptor::of(&floor) }.encode();
    // If it named disks that are gone, nobody could be elected, and the name would have to wait.
    let mut undecided = configuration.members().to_vec();
    undecided.retain(|member| cx.peers.is_undecided(member.node));
    undecided.iter().for_each(|member| cx.peers.watch(member.node, Pace::Fast, cx.clock.instant));
    Ok(if undecided.is_empty() && cx.peers.knows_disks(&configuration, &[]) {
        Creation::Here(Box::new(Entry { floor, leader, created_ms: Some(cx.agreed_ms()) }))
    } else {
        Creation::Later
    })
}
