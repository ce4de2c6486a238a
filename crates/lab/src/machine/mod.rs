//! This machine's nodes, seen from outside: their processes, their disks and their metrics.

mod disk;
mod injector;
mod interrupts;
mod process;
mod sampler;

pub(crate) use injector::Injector;
pub(crate) use interrupts::disk_core;
pub(crate) use process::{allowed_cores, pin_thread, raise_file_limit, usage};
pub(crate) use sampler::sample;
