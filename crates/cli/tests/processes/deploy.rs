//! The files in `deploy/` agree with the program.

use std::process::Command;

use edgeward_topology::{NodeId, Tolerance, Topology};

use crate::support::{BINARY, TestCluster};

pub(crate) fn words_starting<'a>(text: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_')
        .filter(move |word| word.starts_with(prefix))
}

#[test]
fn alerts_and_the_dashboard_use_only_metrics_that_exist() {
    let metrics = TestCluster::running(1, &[]).metrics(NodeId(0)).unwrap();
    let dashboard = include_str!("../../../../deploy/dashboard.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    let known: Vec<_> = words_starting(&metrics, "edgeward_").collect();
    for text in [dashboard, include_str!("../../../../deploy/alerts.yml")] {
        // The tests of the schedule and of the recorder look for theirs.
        let names = words_starting(text, "edgeward_")
            .filter(|it| !it.starts_with("edgeward_backup_") && !it.starts_with("edgeward_trail_"));
        names.for_each(|name| assert!(known.contains(&name), "{name}"));
    }
}

#[test]
fn the_sample_configuration_is_one_that_a_node_takes() {
    let topology = Topology::parse(include_str!("../../../../deploy/topology.toml")).unwrap();
    topology.check_holds(Tolerance::REGIONAL, |_| true).unwrap();
    let help = Command::new(BINARY).args(["node", "--help"]).output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    for name in words_starting(include_str!("../../../../deploy/node.env"), "EDGEWARD_") {
        // The help hides the value of a secret.
        assert!(["=", "]"].iter().any(|end| help.contains(&format!("{name}{end}"))), "{name}");
    }
}
