//! Keys and certificates for a cluster whose nodes or clients are on several machines.

use std::ffi::OsStr;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use edgeward_server::Secrets;
use edgeward_topology::Topology;

pub(crate) const CERTIFICATE_DAYS: u32 = 365;

/// Makes a folder for [`crate::Spec::secrets`], with a certificate for every node.
pub fn make_secrets(topology: &Topology, folder: &Path) -> Result<()> {
    let secrets = Secrets::new(folder);
    secrets.create(&topology.file().cluster)?;
    // Without that, the nodes would take the cluster for an earlier release's, and stay at the first level.
    secrets.draw_founding()?;
    Ok(topology.nodes().try_for_each(|node| secrets.issue(topology, node.id, CERTIFICATE_DAYS))?)
}

/// What a client needs from such a folder: a token that may do anything, and the PEM to trust.
/// The nodes' own `binary` signs the token, so that the lab can measure any release.
pub fn credentials(binary: &Path, folder: &Path) -> Result<(String, Vec<u8>)> {
    let context = || format!("cannot read the secrets in {}", folder.display());
    let arguments = ["token", "create", "admin", "--access", "admin", "--ttl", "365d"];
    let token = run(binary, &arguments.map(OsStr::new), folder).with_context(context)?;
    Ok((token, fs::read(Secrets::new(folder).ca_path()).with_context(context)?))
}

/// Runs a command that takes a secrets folder, and returns what it prints.
pub(crate) fn run(binary: &Path, arguments: &[&OsStr], folder: &Path) -> Result<String> {
    let mut command = Command::new(binary);
    command.args(arguments).arg("--secrets").arg(folder).env_remove("EDGEWARD_SIGNING_KEY_ID");
    let output = command.output().with_context(|| format!("cannot run {}", binary.display()))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use edgeward_topology::TopologyFile;

    use super::*;

    #[test]
    fn the_secrets_of_several_machines_name_a_founding() -> Result<()> {
        let file = TopologyFile::grid([1, 3, 1], |_, _| 2, crate::loopback_addresses());
        let folder = tempfile::tempdir()?;
        let secrets = folder.path().join("secrets");
        make_secrets(&Topology::new(file)?, &secrets)?;
        assert!(Secrets::new(&secrets).tie()?.founding.is_some());
        Ok(())
    }
}
