//! One file for each subcommand, with its `Args` and its `run`.

pub(crate) mod certs;
pub(crate) mod completions;
pub(crate) mod demo;
pub(crate) mod dev;
pub(crate) mod disk;
pub(crate) mod init;
#[cfg(feature = "lab")]
pub(crate) mod lab;
mod local_pages;
pub(crate) mod node;
pub(crate) mod remote;
#[cfg(feature = "lab")]
pub(crate) mod sim;

/// The command failed, and has changed something or may have.
pub(crate) const EXIT_UNKNOWN: u8 = 4;

/// The context of an error that came after a command had begun to change files.
#[derive(Debug, thiserror::Error)]
#[error("it is partly done")]
pub(crate) struct PartlyDone;

/// For the commands that mostly wait, which need no thread but their own.
fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
