//! Keys and certificates for a cluster whose nodes or clients are on several machines.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use edgeward_server::Secrets;
use edgeward_server::frontend::TokenKey;
use edgeward_topology::Topology;

pub(crate) const CERTIFICATE_DAYS: u32 = 365;

/// Makes a folder for [`crate::Spec::secrets`], with a certificate for every node.
pub fn make_secrets(topology: &Topology, folder: &Path) -> Result<()> {
    let secrets = Secrets::new(folder);
    secrets.create(&topology.file().cluster)?;
    Ok(topology.nodes().try_for_each(|node| secrets.issue(topology, node.id, CERTIFICATE_DAYS))?)
}

/// What a client needs from such a folder: a token that may do anything, and the PEM to trust.
pub fn credentials(folder: &Path) -> Result<(String, Vec<u8>)> {
    let secrets = Secrets::new(folder);
    let context = || format!("cannot read the secrets in {}", folder.display());
    let token = TokenKey::new(secrets.token_key().with_context(context)?).admin_token();
    Ok((token, fs::read(secrets.ca_path()).with_context(context)?))
}
