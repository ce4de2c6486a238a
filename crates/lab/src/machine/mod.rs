//! This machine's nodes, seen from outside: their processes, their disks and their metrics.

mod cores;
mod disk;
mod injector;
mod interrupts;
mod process;
mod sampler;

pub(crate) use cores::{allowed_cores, leave_the_disk_its_core, load_cores, pin_thread, share_out};
pub(crate) use injector::Injector;
pub(crate) use process::{raise_file_limit, usage};
pub(crate) use sampler::sample;
