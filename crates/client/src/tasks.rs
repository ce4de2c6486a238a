//! Runs the dispatcher on real time and real connections, and keeps its topology fresh.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use edgeward_api::{Error, Reason, random_number};
use tokio::sync::{Notify, watch};
use tokio::task::{AbortHandle, JoinSet};

use crate::dial::Dialer;
use crate::dispatch::{Dispatcher, Order};
use crate::link;
use crate::seeds::{Detour, Seeds};
use crate::shared::{Shared, find};

/// How long `connect` waits for the zone's streams, so that first calls go the shortest way.
const WARM_UP: Duration = Duration::from_millis(250);
const TOPOLOGY_CHECK: Duration = Duration::from_millis(500);
/// With no node in reach, the seeds are asked once in this many checks where the nodes have gone.
const CHECKS_PER_SEARCH: u32 = 10;
/// And the nodes that cannot serve are dialled afresh once in this many.
const CHECKS_PER_REDIAL: u32 = 3;

/// Owns a client's tasks. Dropping it ends them, and fails the calls under way.
pub(crate) struct Tasks {
    pub(crate) shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

impl Tasks {
    pub(crate) async fn start(
        dialer: Dialer,
        seeds: Vec<String>,
        site: Option<String>,
        max_pending: usize,
    ) -> Result<Self, Error> {
        let seeds: Vec<_> = seeds.into_iter().map(|address| (None, address)).collect();
        let asked = Instant::now();
        let (mut topology, mut seed) = dialer.topology(&seeds).await?;
        if let Some(site) = &site
            && !topology.zones.iter().flat_map(|it| &it.sites).any(|it| it.name == *site)
        {
            (topology, seed) = dialer.insisting_on(site).topology(&seeds).await?;
        }
        let seed_site = || find(&topology, topology.node).map(|(site, _)| site.name.clone());
        let site = site.or_else(seed_site).unwrap_or_default();
        let detour =
            Detour::find(&dialer, &topology, &site, (&seed, &seeds), asked.elapsed()).await;
        // Only one node can be reached then, and there is no time to search for it.
        topology.one_socket &= detour.is_none();
        let started = Instant::now();
        let dispatcher = Dispatcher::new(started, &topology, &site, max_pending, random_number())?;
        let dispatcher = Mutex::new(dispatcher);
        let topology = watch::Sender::new(Arc::new(topology));
        let shared = Arc::new(Shared {
            dialer,
            detour,
            site,
            topology,
            dispatcher,
            tick_now: Notify::new(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(run_dispatcher(shared.clone()));
        tasks.spawn(follow_topology(shared.clone(), seeds));
        while !shared.lock().is_settled() && started.elapsed() < WARM_UP {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(Self { shared, _tasks: tasks })
    }
}

impl Drop for Tasks {
    fn drop(&mut self) {
        let error = Error::new(Reason::Unreachable, "the client was dropped");
        self.shared.with(|dispatcher| dispatcher.fail_all(&error));
    }
}

async fn run_dispatcher(shared: Arc<Shared>) {
    let (mut tasks, mut links) = (JoinSet::new(), BTreeMap::<u32, AbortHandle>::new());
    loop {
        let (next, orders) = shared.with(|it| (it.tick(Instant::now()), it.take_orders()));
        for order in orders {
            let replaced = match order {
                Order::Close(node) => links.remove(&node),
                Order::Open(id, address) => {
                    let shared = shared.clone();
                    let task = tasks.spawn(async move {
                        let error = link::run(&shared, id, &address).await;
                        tracing::debug!(node = id.node, %error, "a stream ended");
                        shared.with(|it| it.handle_closed(Instant::now(), id, error));
                    });
                    links.insert(id.node, task)
                }
            };
            replaced.inspect(AbortHandle::abort);
        }
        while tasks.try_join_next().is_some() {}
        tokio::select! {
            () = tokio::time::sleep_until(next.into()) => {}
            () = shared.tick_now.notified() => {}
        }
    }
}

async fn follow_topology(shared: Arc<Shared>, seeds: Vec<(Option<u32>, String)>) {
    let mut seeds = Seeds::new(seeds.into_iter().map(|it| it.1));
    let mut checks_disconnected = 0;
    loop {
        tokio::time::sleep(TOPOLOGY_CHECK).await;
        let known = shared.topology.borrow().catalog_version;
        let ((newest, holder), nearest, is_adrift) =
            shared.with(|it| (it.newest_catalog_version(), it.nearest(None), it.is_adrift()));
        checks_disconnected = if is_adrift { checks_disconnected + 1 } else { 0 };
        if checks_disconnected % CHECKS_PER_REDIAL == CHECKS_PER_REDIAL - 1 {
            shared.with(|it| it.redial_avoided(Instant::now(), shared.detour.is_some()));
        }
        if newest <= known && checks_disconnected % CHECKS_PER_SEARCH != CHECKS_PER_SEARCH - 1 {
            continue;
        }
        let near = [Some(holder), nearest].into_iter().flatten();
        let near = near.filter_map(|node| Some((Some(node), shared.address(node)?)));
        let usable = seeds.usable(&shared.topology.borrow());
        let sources: Vec<_> = near.chain(usable.into_iter().map(|it| (None, it))).collect();
        let answer = shared.dialer.topology(&sources).await;
        if let (Some(detour), Ok((_, address))) = (&shared.detour, &answer) {
            detour.on_answer(address);
        }
        match answer {
            Ok((mut topology, _)) if topology.catalog_version > known => {
                topology.one_socket &= shared.detour.is_none();
                shared.detour.iter().for_each(|it| it.follow(&topology, &shared.site));
                let set =
                    shared.with(|it| it.set_topology(Instant::now(), &topology, &shared.site));
                if let Err(error) = set {
                    tracing::warn!(%error, "keeping the old routes");
                }
                shared.topology.send_replace(Arc::new(topology));
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "cannot refresh the topology"),
        }
    }
}
