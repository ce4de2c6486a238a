//! One file for each subcommand, with its `Args` and its `run`.

pub(crate) mod certs;
pub(crate) mod completions;
pub(crate) mod demo;
pub(crate) mod disk;
pub(crate) mod lab;
pub(crate) mod node;
pub(crate) mod remote;
pub(crate) mod sim;
