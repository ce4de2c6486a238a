//! Writes and syncs an append without waiting for it, by io_uring. See `journal/own-appends.md`.
//!
//! **An append comes back only when the kernel has finished with both of its copies.** Whatever would
//! block, such as a frozen file system or a full journal, the kernel leaves to a thread of its own.

#![allow(unsafe_code, missing_docs)]
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

use io_uring::{IoUring, opcode, types};

use super::copies;
use crate::{Append, Error};

const COPIES: usize = crate::log::COPIES as usize;

/// Takes one append at a time. Dropping it waits for that one.
pub struct Ring {
    ring: IoUring,
    append: Option<Append>,
    mode: u64,
    aio: (libc::c_ulong, i32, usize),
}

/// An append that the kernel has finished with.
pub enum Reaped {
    /// Both copies are synced, or else one has failed.
    Ended(Append, Result<(), Error>),
    /// Nothing failed, but the kernel stopped short, as it may when the thread that submitted has ended.
    /// [`Append::write_synced`] does it again.
    Unfinished(Append),
}

impl Append {
    /// Writes and syncs both copies, and waits for that.
    pub fn write_synced(&mut self) -> Result<(), Error> {
        copies::write_synced(&self.file.clone(), &self.offsets.clone(), self.blocks())
    }
}

impl Ring {
    /// Fails before Linux 5.19, and where io_uring is forbidden.
    pub fn new() -> io::Result<Self> {
        // A completion need not interrupt a thread that runs, since that looks only between turns.
        let ring = IoUring::builder().setup_coop_taskrun().build(4)?;
        // A filter may allow the one system call and forbid the other.
        ring.submit()?;
        let mut id: libc::c_ulong = 0;
        unsafe { libc::syscall(libc::SYS_io_setup, 2, &raw mut id) };
        Ok(Self { ring, append: None, mode: 0, aio: (id, unsafe { libc::eventfd(0, libc::EFD_NONBLOCK) }, 0) })
    }

    pub fn aio_bell(&self) -> OwnedFd { unsafe { std::os::fd::FromRawFd::from_raw_fd(self.aio.1) } }

    /// A descriptor that becomes readable whenever [`Ring::reap`] may have news.
    #[allow(unsafe_code, reason = "the crate lends only a raw descriptor")]
    pub fn bell(&self) -> io::Result<OwnedFd> {
        // SAFETY: the ring keeps it open.
        unsafe { BorrowedFd::borrow_raw(self.ring.as_raw_fd()) }.try_clone_to_owned()
    }

    /// Hands both copies to the kernel. After an error nobody knows what will be written.
    ///
    /// # Panics
    /// If the last append has not been reaped.
    #[allow(unsafe_code, reason = "the kernel borrows the blocks")]
    pub fn submit(&mut self, append: Append) -> Result<(), Error> {
        assert!(self.append.is_none(), "an append is under way");
        let append = self.append.insert(append);
        let (file, offsets) = (types::Fd(append.file.as_raw_fd()), append.offsets);
        let blocks = append.blocks();
        self.mode = crate::knob::knob(19);
        if self.mode >= 6 {
            let mut requests = offsets.map(|offset| {
                let mut it: libc::iocb = unsafe { std::mem::zeroed() };
                (it.aio_lio_opcode, it.aio_fildes) = (1, file.0 as u32);
                (it.aio_buf, it.aio_nbytes, it.aio_offset) = (blocks.as_ptr() as u64, blocks.len() as u64, offset.cast_signed());
                (it.aio_rw_flags, it.aio_flags, it.aio_resfd) = (libc::RWF_DSYNC, 1, self.aio.1 as u32);
                it
            });
            if self.mode >= 7 {
                static HELPER: std::sync::LazyLock<std::sync::mpsc::Sender<(libc::c_ulong, [libc::iocb; 2])>> = std::sync::LazyLock::new(|| {
                    let (jobs, queue) = std::sync::mpsc::channel::<(libc::c_ulong, [libc::iocb; 2])>();
                    std::thread::Builder::new().name("log".into()).spawn(move || for (id, mut requests) in queue {
                        let list = requests.each_mut().map(std::ptr::from_mut);
                        assert_eq!(unsafe { libc::syscall(libc::SYS_io_submit, id, 2, list.as_ptr()) }, 2);
                    }).unwrap();
                    jobs
                });
                self.aio.2 = 2;
                HELPER.send((self.aio.0, requests)).unwrap();
                return Ok(());
            }
            let list = requests.each_mut().map(std::ptr::from_mut);
            assert_eq!(unsafe { libc::syscall(libc::SYS_io_submit, self.aio.0, 2, list.as_ptr()) }, 2);
            self.aio.2 = 2;
            return Ok(());
        }
        if self.mode == 2 {
            let [a, b] = offsets.map(|offset| opcode::Write::new(file, blocks.as_ptr(), blocks.len() as u32).offset(offset).build());
            let sync = opcode::Fsync::new(file).flags(types::FsyncFlags::DATASYNC).build().flags(io_uring::squeue::Flags::IO_DRAIN).user_data(1);
            unsafe { self.ring.submission().push_multiple(&[a, b, sync]) }.unwrap();
            assert_eq!(self.ring.submit().unwrap(), 3);
            return Ok(());
        }
        let flags = if self.mode == 3 { io_uring::squeue::Flags::ASYNC } else { io_uring::squeue::Flags::empty() };
        let writes = offsets.map(|offset| {
            let write = opcode::Write::new(file, blocks.as_ptr(), blocks.len() as u32);
            write.offset(offset).rw_flags(libc::RWF_DSYNC).build().flags(flags)
        });
        // SAFETY: `self.append` keeps the file and the blocks until both writes have ended, even in `drop`.
        unsafe { self.ring.submission().push_multiple(&writes) }.expect("the queue is empty");
        match self.ring.submit() {
            Ok(COPIES) => Ok(()),
            Ok(_) => Err(copies::failed(&io::ErrorKind::OutOfMemory.into())),
            Err(error) => Err(copies::failed(&error)),
        }
    }

    /// Makes no system call.
    pub fn reap(&mut self) -> Option<Reaped> {
        if self.aio.2 > 0 {
            let head = self.aio.0 as *const std::sync::atomic::AtomicU32;
            if unsafe { (*head.add(2)).load(std::sync::atomic::Ordering::Acquire) == (*head.add(3)).load(std::sync::atomic::Ordering::Acquire) } { return None; }
            let (mut events, at_once) = ([[0i64; 4]; 2], [0u64; 2]);
            self.aio.2 -= unsafe { libc::syscall(libc::SYS_io_getevents, self.aio.0, 0, 2, events.as_mut_ptr(), &at_once) }.max(0) as usize;
            return self.append.take_if(|_| self.aio.2 == 0).map(|it| Reaped::Ended(it, Ok(())));
        }
        let completions = self.ring.completion();
        let mut append = self.append.take_if(|_| completions.len() == COPIES + usize::from(self.mode == 2))?;
        let completions = completions.filter(|it| it.user_data() == 0);
        let (size, mut is_whole, mut failure) = (append.blocks().len(), true, None);
        for result in completions.map(|it| it.result()) {
            is_whole &= usize::try_from(result) == Ok(size);
            if result < 0 && ![libc::ECANCELED, libc::EINTR, libc::EAGAIN].contains(&-result) {
                failure = Some(copies::failed(&io::Error::from_raw_os_error(-result)));
            }
        }
        Some(match failure {
            Some(error) => Reaped::Ended(append, Err(error)),
            None if is_whole => Reaped::Ended(append, Ok(())),
            None => Reaped::Unfinished(append),
        })
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while self.append.is_some() && self.reap().is_none() {
            let waited = self.ring.submit_and_wait(COPIES);
            if waited.is_err_and(|error| error.kind() != io::ErrorKind::Interrupted) {
                // The kernel may still be writing, so neither the memory nor the disk may be used again.
                eprintln!("cannot wait for the log's writes");
                std::process::abort();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::path::Path;
    use std::sync::{Arc, mpsc};
    use std::time::Duration;

    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    use tempfile::TempDir;

    use super::*;
    use crate::folder::{self, Options};
    use crate::{Batch, Disk, LastSeal, Log, Lsn};

    fn ring() -> Option<Ring> {
        // The harness hides what `eprintln!` prints.
        Ring::new()
            .inspect_err(|why| _ = writeln!(io::stderr(), "SKIPPED a ring's test: {why}"))
            .ok()
    }

    fn open(path: &Path) -> Disk {
        folder::open(path, 1, 0, 1, Options::default()).unwrap()
    }

    fn batch(after: u64, size: usize) -> Batch {
        let mut batch = Batch::after(Lsn(after));
        batch.push(|out| out.resize(out.len() + size, after as u8));
        batch
    }

    /// The second append of a new log, since the first opens its segment.
    fn begin(log: &mut Log) -> Append {
        log.append(batch(0, 1)).unwrap();
        log.begin_append(batch(1, 1)).unwrap()
    }

    fn write(ring: &mut Ring, append: Append) -> Reaped {
        ring.submit(append).unwrap();
        std::iter::repeat_with(|| {
            std::thread::yield_now();
            ring.reap()
        })
        .flatten()
        .next()
        .unwrap()
    }

    #[test]
    fn appends_of_both_kinds_make_one_log_with_two_whole_copies() {
        let (Some(mut ring), home) = (ring(), TempDir::new().unwrap()) else { return };
        let (mut log, mut in_ring) = (open(home.path()).log, 0);
        for after in 0..300 {
            let last = match log.begin_append(batch(after, 1 + after as usize * 97)) {
                Ok(append) => {
                    let Reaped::Ended(append, written) = write(&mut ring, append) else { panic!() };
                    in_ring += 1;
                    log.end_append(append, written)
                }
                Err(batch) => log.append(batch),
            };
            assert_eq!(last, Ok(Lsn(after + 1)));
        }
        assert!((200..299).contains(&in_ring), "{in_ring}");
        drop(log);
        let recovered = open(home.path()).recovered;
        assert_eq!((recovered.records.count(), recovered.mended.len()), (300, 0));
    }

    #[test]
    fn the_seal_does_not_cover_an_append_that_has_only_begun() {
        let home = TempDir::new().unwrap();
        let mut log = open(home.path()).log;
        let (seal, _) = folder::seal(home.path(), &mut log, 0).unwrap().unwrap();
        seal.bequeath(b"legacy").unwrap();
        drop((begin(&mut log), log, seal));
        let (_, found) = folder::seal(home.path(), &mut open(home.path()).log, 0).unwrap().unwrap();
        folder::forget_seal(home.path()).unwrap();
        assert_eq!(found, LastSeal::Matching(b"legacy".into()));
    }

    #[test]
    fn the_failure_of_either_copy_ends_the_log() {
        let Some(mut ring) = ring() else { return };
        let file =
            Arc::new(std::fs::File::from(memfd_create("log", MemfdFlags::ALLOW_SEALING).unwrap()));
        file.set_len(1 << 20).unwrap();
        fcntl_add_seals(&file, SealFlags::GROW).unwrap();
        for offsets in [[0, 1 << 20], [1 << 20, 0]] {
            let home = TempDir::new().unwrap();
            let mut log = open(home.path()).log;
            let mut append = begin(&mut log);
            (append.file, append.offsets) = (file.clone(), offsets);
            let Reaped::Ended(append, written) = write(&mut ring, append) else { panic!() };
            let error = log.end_append(append, written).unwrap_err();
            let again = log.begin_append(batch(1, 1)).err().unwrap();
            assert_eq!(log.append(again), Err(error));
        }
    }

    #[test]
    fn a_folder_opens_only_once_the_last_write_of_its_previous_run_has_ended() {
        let home = TempDir::new().unwrap();
        let mut append = begin(&mut open(home.path()).log);
        let (opened, count) = mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(|| opened.send(open(home.path()).recovered.records.count()));
            assert!(count.recv_timeout(Duration::from_millis(500)).is_err());
            append.write_synced().unwrap();
            drop(append);
        });
        assert_eq!(count.recv(), Ok(2));
    }
}
