//! Starves nodes of CPU, as a noisy neighbour on their machine would.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io, thread};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::pin_thread;

/// Processes that share one core with busy loops. Dropping it gives them their cores back.
pub(super) struct Starvation {
    /// Each process, and the cores that it had.
    processes: Vec<(u32, CpuSet)>,
    is_over: Arc<AtomicBool>,
}

impl Starvation {
    pub(super) fn begin(pids: &[u32], core: usize, loops: usize) -> io::Result<Self> {
        let mut starvation = Self { processes: Vec::new(), is_over: Arc::default() };
        let mut only = CpuSet::new();
        only.set(core);
        for &pid in pids {
            starvation.processes.push((pid, sched_getaffinity(Pid::from_raw(pid as i32))?));
            confine(pid, &only)?;
        }
        for _ in 0..loops {
            let is_over = Arc::clone(&starvation.is_over);
            thread::Builder::new().name("busy-loop".into()).spawn(move || {
                pin_thread(&[core]).expect("the nodes were just confined to this core");
                while !is_over.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            })?;
        }
        Ok(starvation)
    }
}

impl Drop for Starvation {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
        for (pid, cores) in &self.processes {
            // If the node has crashed, the injector reports that.
            confine(*pid, cores).ok();
        }
    }
}

/// Linux sets the cores of one thread at a time.
fn confine(pid: u32, cores: &CpuSet) -> io::Result<()> {
    for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = entry?.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        match thread.map(|thread| sched_setaffinity(Some(thread), cores)) {
            // A thread may end between the listing and this call.
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => {}
            Some(Err(error)) => return Err(error.into()),
        }
    }
    Ok(())
}
