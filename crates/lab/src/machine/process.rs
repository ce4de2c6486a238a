//! What the kernel knows of a process, and what it lets this one have.

use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub(crate) struct Usage {
    /// Of all its threads, in the kernel too.
    pub(crate) cpu_us: u64,
    pub(crate) rss_bytes: u64,
}

/// `None` if the process has gone.
pub(crate) fn usage(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The fields are numbered as in proc(5). The second, the name, may contain anything.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_us = (field(14)? + field(15)?) * 1_000_000 / rustix::param::clock_ticks_per_second();
    Some(Usage { cpu_us, rss_bytes: field(24)? * rustix::param::page_size() as u64 })
}

/// The city's clients hold thousands of descriptors.
pub(crate) fn raise_file_limit() -> io::Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
