//! Finds out how much memory the kernel allows this process.

use std::fs;
use std::path::Path;

use edgeward_node::MemoryBudget;
use rustix::process::{Resource, getrlimit};

/// With a smaller budget, the largest request would not fit in its share.
pub const LEAST_MEMORY_MB: u32 = 512;

/// The budget of a node that was given none: the lowest of its cgroups' limits and `RLIMIT_DATA`.
///
/// A node with no limit may share its machine, so it takes only [`MemoryBudget::USUAL`].
pub fn default_memory_budget() -> MemoryBudget {
    let machine = rustix::system::sysinfo();
    let machine = u64::from(machine.mem_unit).saturating_mul(machine.totalram as _);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = cgroup_limits(&groups, Path::new("/sys/fs/cgroup"));
    budget(limits.chain(getrlimit(Resource::Data).current), machine)
}

fn budget(limits: impl Iterator<Item = u64>, machine: u64) -> MemoryBudget {
    // Version 1 of cgroups writes "no limit" as a huge number.
    let limit = limits.filter(|limit| *limit < machine).min();
    let bytes = limit.unwrap_or(machine.min(MemoryBudget::USUAL.total() as u64));
    let least = u64::from(LEAST_MEMORY_MB) << 20;
    if bytes < least {
        tracing::warn!(bytes, "a node needs {LEAST_MEMORY_MB} MiB, and may run out of memory");
    }
    MemoryBudget::new(bytes.max(least) as usize)
}

/// The limits of the cgroups that `groups`, the text of `/proc/self/cgroup`, names, and of their
/// ancestors. A container may see only its own cgroup, which is then the root.
fn cgroup_limits(groups: &str, root: &Path) -> impl Iterator<Item = u64> {
    let places = groups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (folder, files) = match controllers {
            "" => (root.to_owned(), &["memory.max", "memory.high"][..]),
            "memory" => (root.join("memory"), &["memory.limit_in_bytes"][..]),
            _ => return None,
        };
        let folders = Path::new(path).ancestors().map(move |group| folder.join(group));
        Some(folders.flat_map(move |folder| files.iter().map(move |file| folder.join(file))))
    });
    places.flatten().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn budget_gib(groups: &str, files: &[(&str, &str)], machine: u64) -> f64 {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
            fs::write(root.path().join(name), text).unwrap();
        }
        budget(cgroup_limits(groups, root.path()), machine).total() as f64 / GIB as f64
    }

    #[test]
    fn the_lowest_limit_of_a_cgroup_and_its_ancestors_is_the_budget() {
        let files = [("pod/node/memory.max", "max\n"), ("pod/memory.max", "17179869184\n")];
        assert_eq!(budget_gib("0::/pod/node\n", &files, 64 * GIB), 16.0);
        let files = [("memory/memory.limit_in_bytes", "1073741824\n")];
        assert_eq!(budget_gib("4:memory:/docker/1f\n1:cpu:/\n0::/\n", &files, 64 * GIB), 1.0);
        assert_eq!(budget_gib("0::/\n", &[("memory.max", "1000\n")], 64 * GIB), 0.5);
    }

    #[test]
    fn a_node_with_no_limit_takes_the_usual_budget_if_the_machine_has_it() {
        let files = [("memory/memory.limit_in_bytes", "9223372036854771712\n")];
        assert_eq!(budget_gib("4:memory:/\n", &files, 64 * GIB), 4.0);
        assert_eq!(budget_gib("", &[], 2 * GIB), 2.0);
    }
}
