//! This machine's nodes, seen from outside: their processes, their disks and their metrics.

mod cores;
mod disk;
mod injector;
mod interrupts;
mod leaders;
mod process;
mod sampler;
mod starver;
mod upgrade;

pub(crate) use cores::{
    allowed_cores, leave_the_disk_its_core, load_cores, pin_thread, reserve_core, share_out,
};
pub(crate) use injector::Injector;
pub(crate) use leaders::Leaders;
pub(crate) use process::{raise_file_limit, usage};
pub(crate) use sampler::{count_leaderless, count_leaders, sample};
pub(crate) use upgrade::OLD_RELEASE;
