//! How commands find a running `edgeward demo` or `edgeward dev` with no flags.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::Cluster;

/// What a running demo leaves for the other commands. It holds a token, so its file is private.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Demo {
    /// The nodes' client addresses.
    pub addresses: Vec<String>,
    /// The certificate to trust.
    pub ca: PathBuf,
    /// Allows everything.
    pub token: String,
    /// The private key that signs its tokens.
    pub signing_key: PathBuf,
}

impl Demo {
    /// What a client of this cluster needs.
    pub fn of(cluster: &Cluster) -> Result<Self> {
        let addresses = cluster.topology().nodes().map(|node| node.client_address.clone());
        Ok(Self {
            addresses: addresses.collect(),
            ca: cluster.ca_path(),
            token: cluster.token()?,
            signing_key: cluster.secrets().signing_key_path(),
        })
    }

    /// The same as the variables that the command line and the SDKs read.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        vec![
            ("EDGEWARD_ADDRESS", self.addresses.join(",")),
            ("EDGEWARD_CA", self.ca.display().to_string()),
            ("EDGEWARD_TOKEN", self.token.clone()),
            ("EDGEWARD_SIGNING_KEY", self.signing_key.display().to_string()),
        ]
    }

    /// Writes a private shell script that exports the variables, and returns its path.
    pub fn write_script(&self, folder: &Path) -> Result<PathBuf> {
        let path = folder.join("env.sh");
        let mut file = create_private(&path)?;
        for (name, value) in self.variables() {
            writeln!(file, "export {name}='{}'", value.replace('\'', r"'\''"))?;
        }
        Ok(path)
    }

    /// Makes this the demo that commands use, until the result is dropped.
    pub fn announce(self) -> Result<impl Drop> {
        let path = Self::path().context("there is no home folder")?;
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().expect("it has one"))?;
        create_private(&path)?.write_all(&serde_json::to_vec(&self)?)?;
        Ok(scopeguard::guard(self, move |demo| {
            // A later demo may have taken over.
            if Self::find() == Some(demo) {
                fs::remove_file(path).ok();
            }
        }))
    }

    /// The demo that was announced last, unless it has stopped.
    pub fn find() -> Option<Self> {
        serde_json::from_slice(&fs::read(Self::path()?).ok()?).ok()
    }

    fn path() -> Option<PathBuf> {
        let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
        let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        Some(state.join("edgeward/demo.json"))
    }
}

fn create_private(path: &Path) -> std::io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}
