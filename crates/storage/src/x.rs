//! Probes: switches and counters in a file that all nodes map.
#![allow(unsafe_code, missing_docs)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static CELLS: LazyLock<&'static [AtomicU64; 512]> = LazyLock::new(|| {
    match std::fs::OpenOptions::new().read(true).write(true).open("/dev/shm/x-switches") {
        Ok(f) => unsafe { &*libc::mmap(std::ptr::null_mut(), 4096, 3, libc::MAP_SHARED, f.as_raw_fd(), 0).cast() },
        Err(_) => Box::leak(Box::new([const { AtomicU64::new(0) }; 512])),
    }
});
pub fn get(i: usize) -> u64 { CELLS[i].load(Relaxed) }
pub fn add(i: usize, n: u64) { CELLS[i].fetch_add(n, Relaxed); }
