//! What the kernel knows of a process, and what it lets this one have.

use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub(crate) struct Usage {
    /// Of all its threads, in the kernel too.
    pub(crate) cpu_us: u64,
    pub(crate) rss_bytes: u64,
    /// What it has written to disks, if the kernel keeps count.
    pub(crate) written_bytes: Option<u64>,
}

/// `None` if the process has gone.
pub(crate) fn usage(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The fields are numbered as in proc(5). The second, the name, may contain anything.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_us = (field(14)? + field(15)?) * 1_000_000 / rustix::param::clock_ticks_per_second();
    let rss_bytes = field(24)? * rustix::param::page_size() as u64;
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let written_bytes =
        io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    Some(Usage { cpu_us, rss_bytes, written_bytes })
}

/// The time of some cores since the machine started.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct CoreTime {
    pub(super) all_us: u64,
    pub(super) busy_us: u64,
    /// Time in which the hypervisor ran something else on a core that had work to do.
    pub(super) stolen_us: u64,
    pub(super) disk_wait_us: u64,
}

/// `stat` is the text of `/proc/stat`.
pub(super) fn core_time(stat: &str, cores: &[usize]) -> CoreTime {
    let mut time = CoreTime::default();
    let tick_us = 1_000_000 / rustix::param::clock_ticks_per_second();
    for line in stat.lines().filter_map(|line| line.strip_prefix("cpu")) {
        let Some((core, ticks)) = line.split_once(' ') else { continue };
        let ticks: Vec<u64> = ticks.split(' ').filter_map(|it| it.parse().ok()).collect();
        if let [user, nice, system, idle, iowait, irq, softirq, steal, ..] = ticks[..]
            && core.parse().is_ok_and(|core| cores.contains(&core))
        {
            let busy = user + nice + system + irq + softirq;
            time.all_us += (busy + idle + iowait + steal) * tick_us;
            time.busy_us += busy * tick_us;
            time.stolen_us += steal * tick_us;
            time.disk_wait_us += iowait * tick_us;
        }
    }
    time
}

/// The city's clients hold thousands of descriptors.
pub(crate) fn raise_file_limit() -> io::Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_runs_own_cores_are_counted() {
        let stat =
            "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 5 5 5 5 5 5 5 5 0 0\ncpu1 1 0 2 90 3 0 0 4 0 0\n";
        let CoreTime { all_us, busy_us, stolen_us, .. } = core_time(stat, &[1]);
        assert_eq!((100 * busy_us / all_us, 100 * stolen_us / all_us), (3, 4));
    }
}
