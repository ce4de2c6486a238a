//! Reads from the files in `deploy/` how each of them starts a node.

use serde_json::Value;

const NODE_ENV: &str = include_str!("../../../../../deploy/node.env");

/// The arguments and variables of `edgeward`. `$(EDGEWARD_ADVERTISE)` stands for the host's address.
pub(super) struct Launch {
    pub(super) args: Vec<String>,
    pub(super) variables: Vec<(String, String)>,
}

impl Launch {
    pub(super) fn systemd() -> Self {
        let unit = include_str!("../../../../../deploy/edgeward.service");
        let hooks = ["ExecStartPre", "ExecStartPost", "ExecCondition", "ExecStop"];
        assert!(!hooks.iter().any(|hook| unit.contains(hook)), "this test must run that too");
        assert!(unit.contains("EDGEWARD_HOST_DATA="), "PrivateTmp would take the counterfoil");
        let start = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        Self { args: start.split(' ').skip(1).map(String::from).collect(), variables: node_env() }
    }

    pub(super) fn compose() -> Self {
        let file = yaml(include_str!("../../../../../deploy/compose.yaml"));
        assert_eq!(file["services"].as_object().unwrap().len(), 1, "this test must run them all");
        let service = &file["services"]["node"];
        check_image(service);
        assert_eq!(service["env_file"], "node.env");
        let volumes = strings(&service["volumes"]);
        let mounts = volumes.iter().map(|volume| volume.split_once(':').unwrap().1);
        Self { args: strings(&service["command"]), variables: node_env() }.keeping_state_in(mounts)
    }

    pub(super) fn kubernetes() -> Self {
        let text = include_str!("../../../../../deploy/kubernetes.yaml");
        let [file, budget] = <[_; 2]>::from(text.split_once("\n---\n").unwrap()).map(yaml);
        assert_eq!(budget["spec"]["selector"], file["spec"]["selector"]);
        let pod = &file["spec"]["template"]["spec"];
        assert_eq!(pod["dnsPolicy"], "ClusterFirstWithHostNet");
        let [container] = &pod["containers"].as_array().unwrap()[..] else { panic!("{pod}") };
        assert!(pod["initContainers"].is_null(), "this test must run them too");
        check_image(container);
        let variable =
            |it: &Value| Some((it["name"].as_str()?.into(), it["value"].as_str()?.into()));
        let variables = container["env"].as_array().unwrap().iter().filter_map(variable).collect();
        let mounts = container["volumeMounts"].as_array().unwrap().iter();
        Self { args: strings(&container["args"]), variables }
            .keeping_state_in(mounts.map(|mount| mount["mountPath"].as_str().unwrap()))
    }

    fn keeping_state_in<'a>(self, mounts: impl Iterator<Item = &'a str>) -> Self {
        let mounts: Vec<_> = mounts.collect();
        assert!(mounts.contains(&"/dev/shm"), "a seal would end with its container");
        assert!(mounts.contains(&"/var/tmp"), "so would a counterfoil");
        for (name, path) in self.variables.iter().filter(|(_, value)| value.starts_with('/')) {
            assert!(mounts.contains(&path.as_str()), "{name} is on no volume");
        }
        self
    }
}

/// The container runs this version's binary, and nothing before it.
fn check_image(container: &Value) {
    assert_eq!(container["image"], concat!("edgeward:", env!("CARGO_PKG_VERSION")));
    let is_pod = container["args"].is_array();
    assert!(container[if is_pod { "command" } else { "entrypoint" }].is_null());
}

fn node_env() -> Vec<(String, String)> {
    let lines = NODE_ENV.lines().filter(|line| !line.starts_with('#'));
    lines
        .filter_map(|line| line.split_once('='))
        .map(|(name, value)| (name.into(), value.into()))
        .collect()
}

fn yaml(text: &str) -> Value {
    serde_norway::from_str(text).unwrap()
}

fn strings(list: &Value) -> Vec<String> {
    serde_json::from_value(list.clone()).unwrap()
}
