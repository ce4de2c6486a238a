//! Finds the core that takes a disk's interrupts.
//!
//! Dozens of logs on a disk with one queue keep that core busy with completions. A thread that the
//! kernel happens to put there stands still for milliseconds, and holds up every sync in turn.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};

/// The core that has taken most of the interrupts of the disk under `folder`, if one has.
pub(crate) fn disk_core(folder: &Path) -> Option<usize> {
    let device = folder.ancestors().find_map(|path| fs::metadata(path).ok())?.dev();
    let device = fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device)));
    let lines = device.ok()?.ancestors().find_map(|it| fs::read_dir(it.join("msi_irqs")).ok())?;
    let counts = lines.flatten().filter_map(|line| {
        let entry = Path::new("/sys/kernel/irq").join(line.file_name());
        fs::read_to_string(entry.join("per_cpu_count")).ok()
    });
    core_with_most(counts)
}

/// Each item is one interrupt line's count on every core, with commas between.
fn core_with_most(lines: impl Iterator<Item = String>) -> Option<usize> {
    let mut totals = Vec::<u64>::new();
    for line in lines {
        for (core, count) in line.trim().split(',').enumerate() {
            totals.resize(totals.len().max(core + 1), 0);
            totals[core] += count.parse::<u64>().ok()?;
        }
    }
    let all: u64 = totals.iter().sum();
    totals.iter().position(|count| 2 * count > all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_whose_interrupts_go_to_one_core_has_such_a_core() {
        let find = |lines: &[&str]| core_with_most(lines.iter().map(|line| line.to_string()));
        assert_eq!(find(&["1,0,0\n", "0,0,900\n"]), Some(2));
        assert_eq!(find(&["300,0,0", "0,400,0", "0,0,500"]), None);
        assert_eq!(find(&[]), None);
    }
}
