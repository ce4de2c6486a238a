//! Which cores the nodes, the load and the disk's interrupts get.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use anyhow::{Result, ensure};
use edgeward_topology::NodeId;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::interrupts::disk_core;
use crate::scenario::Load;

/// A machine with fewer cores has too few nodes to keep one busy with interrupts.
const CORES_TO_SPARE_ONE: usize = 24;

pub(crate) fn allowed_cores() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

/// With no cores, leaves the thread free.
pub(crate) fn pin_thread(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if cores.is_empty() { Ok(()) } else { Ok(sched_setaffinity(None, &set)?) }
}

/// Gives each set of nodes so many cores of its own. Zero pins nothing.
pub(crate) fn share_out<'a>(
    sets: impl Iterator<Item = (&'a [NodeId], usize)>,
) -> Result<BTreeMap<NodeId, Vec<usize>>> {
    let sets = Vec::from_iter(sets.filter(|(_, count)| *count > 0));
    let wanted: usize = sets.iter().map(|(_, count)| count).sum();
    let allowed = allowed_cores()?;
    ensure!(
        allowed.len() > wanted,
        "{wanted} cores for nodes leave none of this machine's {} for the load: \
         lower cluster.cores_per_node, cores_per_site or cores_per_zone",
        allowed.len()
    );
    let (mut free, mut shares) = (allowed.into_iter(), BTreeMap::new());
    for (nodes, count) in sets {
        let cores = Vec::from_iter(free.by_ref().take(count));
        shares.extend(nodes.iter().map(|node| (*node, cores.clone())));
    }
    Ok(shares)
}

/// Keeps this thread, and so every thread and node that it starts, off the disk's core.
pub(crate) fn leave_the_disk_its_core(scratch: &Path) -> Result<()> {
    let mut cores = allowed_cores()?;
    let core = disk_core(scratch).filter(|core| cores.contains(core));
    if let Some(core) = core.filter(|_| cores.len() >= CORES_TO_SPARE_ONE) {
        eprintln!("leaving core {core} to the disk's interrupts");
        cores.retain(|other| *other != core);
        pin_thread(&cores)?;
    }
    Ok(())
}

/// Takes a core from this thread, and so from every thread and node that it starts. Nodes are
/// starved on that core, where the busy loops slow nothing else.
pub(crate) fn reserve_core() -> Result<usize> {
    let mut cores = allowed_cores()?;
    ensure!(cores.len() > 1, "starving a node takes a core of its own, and there is only one");
    let core = cores.remove(cores.len() - 1);
    pin_thread(&cores)?;
    Ok(core)
}

/// The cores that the load is pinned to, if the nodes are pinned, and how many threads it has.
/// Its busiest site has work for `needed`.
pub(crate) fn load_cores(
    load: &Load,
    node_cores: &[Vec<usize>],
    needed: usize,
) -> Result<(Vec<usize>, usize)> {
    let mut cores = allowed_cores()?;
    let mut threads = cores.len().div_ceil(5).max(needed).min(cores.len());
    if node_cores.is_empty() {
        cores.clear();
    } else {
        cores.retain(|core| !node_cores.iter().any(|taken| taken.contains(core)));
        threads = cores.len();
    }
    Ok((cores, if load.threads > 0 { load.threads } else { threads }))
}
