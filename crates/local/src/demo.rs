//! How commands find a running demo with no flags.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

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
    /// Makes this the demo that commands use, until the result is dropped.
    pub fn announce(self) -> Result<impl Drop> {
        let path = Self::path().context("there is no home folder")?;
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().expect("it has one"))?;
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
        file.write_all(&serde_json::to_vec(&self)?)?;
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
