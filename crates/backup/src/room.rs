//! Whether the disks can hold a whole restore beside the editions that it replaces.
//!
//! A full node refuses the clients' writes too, so a load that cannot fit must not begin.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use edgeward_client::api::topology::Zone;
use edgeward_client::api::{GetStatusRequest, Keyspace};
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::Admin;

/// Nodes store more than keys and values, and keep a reserve.
const MARGIN: f64 = 1.25;
const ANSWER_TIME: Duration = Duration::from_secs(2);

/// The bytes of keys and values, by the zones that led their partitions.
pub(crate) type Sizes = BTreeMap<String, u64>;

/// Each keyspace has the settings that apply if it does not exist.
pub(crate) async fn check(admin: &Admin, loads: &[(Keyspace, &Sizes)]) -> Result<()> {
    let (topology, mut needs) = (admin.client.topology(), BTreeMap::<String, f64>::new());
    for (given, sizes) in loads {
        let keyspace = admin.keyspace(&given.name).await?.unwrap_or_else(|| given.clone());
        let zones = topology.zones.iter().map(|it| it.name.as_str());
        let zones = zones
            .filter(|it| keyspace.zones.is_empty() || keyspace.zones.iter().any(|zone| zone == it));
        for (zone, bytes) in spread(&keyspace, sizes, &Vec::from_iter(zones)) {
            *needs.entry(zone.into()).or_default() += bytes;
        }
    }
    let check = async |zone: &Zone| {
        let Some(need) = needs.get(&zone.name).map(|it| it * MARGIN) else { return Ok(()) };
        let Some(free) = free_in(admin, zone).await.filter(|free| *free < need) else {
            return Ok(());
        };
        let [need_mib, free_mib] = [need, free].map(|it| (it / 1048576.0).ceil());
        bail!(
            "zone {} needs {need_mib} MiB for this, beside the data that it replaces, and has {free_mib} free. \
             Nothing was changed: add room, or drop the old editions that `edgeward keyspace list` shows",
            zone.name
        )
    };
    join_all(topology.zones.iter().map(check)).await.into_iter().collect()
}

/// A silent node is taken to be like the rest. `None` if all are silent.
async fn free_in(admin: &Admin, zone: &Zone) -> Option<f64> {
    let ask = async |node| {
        let mut cluster = admin.client.cluster(Some(node)).await.ok()?;
        Some(
            cluster.get_status(GetStatusRequest::default()).await.ok()?.get_ref().disk_free_bytes
                as f64,
        )
    };
    let nodes = zone.sites.iter().flat_map(|it| &it.nodes).filter(|it| !it.draining);
    let asked = join_all(nodes.map(|it| timeout(ANSWER_TIME, ask(it.id)))).await;
    let answers = Vec::from_iter(asked.iter().flatten().flatten());
    let mean = answers.iter().copied().sum::<f64>() / answers.len() as f64;
    (!answers.is_empty()).then_some(mean * asked.len() as f64)
}

/// What each of the `zones` would store. A partition stays in its zone if it can, and other copies may go anywhere.
fn spread<'a>(keyspace: &Keyspace, sizes: &Sizes, zones: &[&'a str]) -> Vec<(&'a str, f64)> {
    let (members, all) = (f64::from(2 * keyspace.f_d + 1), sizes.values().sum::<u64>() as f64);
    let own = |zone: &str| sizes.get(zone).copied().unwrap_or(0) as f64;
    let roaming = all * f64::from(keyspace.f_z + 1) - zones.iter().map(|it| own(it)).sum::<f64>();
    let share = |zone| members * (own(zone) + roaming / zones.len() as f64).min(all);
    zones.iter().map(|zone| (*zone, share(zone))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_member_counts_and_no_zone_holds_more_than_all() {
        let sizes = Sizes::from([("oslo".into(), 90), ("gone".into(), 10)]);
        let needs = |f_z| {
            spread(&Keyspace { f_d: 1, f_z, ..Keyspace::default() }, &sizes, &["oslo", "rome"])
        };
        assert_eq!(needs(0), [("oslo", 285.0), ("rome", 15.0)]);
        assert_eq!(needs(1), [("oslo", 300.0), ("rome", 165.0)]);
    }
}
