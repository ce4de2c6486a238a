//! This machine's nodes, seen from outside: their processes, their disks and their metrics.

mod disk;
mod interrupts;
mod process;
mod sampler;
mod warden;

pub(crate) use interrupts::disk_core;
pub(crate) use process::{allowed_cores, pin_thread, raise_file_limit, usage};
pub(crate) use sampler::sample;
pub(crate) use warden::Warden;
