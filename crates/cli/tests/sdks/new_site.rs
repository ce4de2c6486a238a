//! Each SDK at a site of which its first seed has not heard.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edgeward_lab::sdks::Driver;
use edgeward_link::{Cut, Rules};
use edgeward_local::loopback_addresses;
use edgeward_topology::{TopologyFile, ZoneId};
use futures_util::future::join_all;

use crate::BINARY;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seed_that_is_cut_off_does_not_turn_a_new_sites_clients_away() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 3)?;
    let nodes = Vec::from_iter(cluster.topology().nodes().map(|node| node.client_address.clone()));
    let operate = |words: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args(words).current_dir(folder.path()).env("EDGEWARD_ADDRESS", &nodes[0]);
        command.env("EDGEWARD_CA", cluster.ca_path()).env("EDGEWARD_TOKEN", cluster.token()?);
        let deadline = Instant::now() + crate::PATIENCE;
        loop {
            let output = command.output()?;
            if output.status.success() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "{words:?}: {output:?}");
            std::thread::sleep(Duration::from_millis(200));
        }
    };
    operate(&["status", "--check"])?;
    let cuts = Cut::around_zone(ZoneId(2), cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::default() })?;

    let larger = TopologyFile::grid([4, 3, 1], |_, _| 20, loopback_addresses());
    let (mut file, mut site) =
        (cluster.topology().file().clone(), larger.zones[3].sites[0].clone());
    (site.name, site.nodes[0].added) = ("annex".into(), true);
    file.zones[0].sites.push(site);
    fs::write(folder.path().join("grown.toml"), file.to_toml())?;
    operate(&["cluster", "apply", "grown.toml"])?;

    let routes = BTreeMap::from_iter(nodes.iter().map(|it| (it.clone(), it.clone())));
    let refusal = async |name: String| {
        let (driver, mut command) = (crate::driver_command(&name), Command::new("env"));
        command.arg(format!("EDGEWARD_ADDRESS={},{}", nodes[7], nodes[0]));
        command.arg(driver.get_program()).args(driver.get_args());
        let started = Driver::start(&name, command, &cluster, &routes, &["annex"]).await;
        started.is_err().then_some(name)
    };
    let refused = join_all(crate::sdk_names().into_iter().map(refusal)).await;
    ensure!(refused.iter().all(Option::is_none), "these did not connect: {refused:?}");
    crate::check_no_crash(&cluster)
}
