//! Lets web pages on this machine use the nodes of `edgeward demo` and `edgeward dev`.
//!
//! No browser trusts those clusters' authority, so the pages connect without TLS.

use std::net::IpAddr;

use edgeward_server::AllowedOrigin;
use edgeward_topology::TopologyFile;

#[derive(clap::Args)]
pub(crate) struct LocalPages {
    /// Let the web pages of these origins connect, besides the pages served on this machine
    #[arg(long, value_name = "ORIGIN,...", value_delimiter = ',')]
    #[arg(value_parser = |text: &str| text.parse::<AllowedOrigin>().map(|_| text.to_owned()))]
    allow_origin: Vec<String>,
}

impl LocalPages {
    /// Gives the nodes, which are all at `host`, their public URLs, and returns their flags.
    pub(crate) fn set_up(&self, file: &mut TopologyFile, host: &str) -> Vec<String> {
        let mut hosts = vec!["localhost", "127.0.0.1", "[::1]"];
        if hosts.contains(&host) || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()) {
            hosts.push(host);
            let sites = file.zones.iter_mut().flat_map(|zone| &mut zone.sites);
            for node in sites.flat_map(|site| &mut site.nodes) {
                node.public_url = Some(format!("http://{}", node.client_address));
            }
        }
        let local = hosts.iter().map(|host| format!("http://{host}:*"));
        let origins: Vec<_> = local.chain(self.allow_origin.iter().cloned()).collect();
        vec!["--loopback-plaintext".into(), format!("--allow-origin={}", origins.join(","))]
    }
}
