//! The way of a batch to the log. The node's thread submits it to a ring, and reaps it in a later turn.
//!
//! **The node's thread never waits for the disk.** Whatever might is left to the log's thread, as is every
//! batch where there is no ring. That thread holds the log for long only during an append, and the node
//! gives out one batch at a time, so the node's thread never waits for the lock either.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::task::{Context, Poll};

use edgeward_link::now_us;
use edgeward_storage::folder::{Reaped, Ring};
use edgeward_storage::{Append, Batch, Checkpoint, Error, Log, Lsn};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::surroundings::Surroundings;

/// The room is measured after this much log, since the saver may be busy while the log fills the disk.
const ROOM_PERIOD_BYTES: usize = 256 << 10;

/// Work for the log's thread.
pub(super) enum LogJob {
    Append(Batch),
    Finish(Append),
    /// Plays the injected faults, and gives the batch back.
    Hold(Batch),
    MeasureRoom,
    Cut(Checkpoint),
    DropSpares,
}

/// What the log's thread has done with a batch.
pub(super) enum Done {
    Synced(Lsn),
    Held(Batch),
}

#[derive(Clone)]
pub(super) struct SharedLog(Arc<Mutex<Log>>);

impl SharedLog {
    pub(super) fn new(log: Log) -> Self {
        Self(Arc::new(Mutex::new(log)))
    }

    fn lock(&self) -> Result<MutexGuard<'_, Log>, Error> {
        self.0.lock().map_err(|_| Error::Io("the log thread panicked".into()))
    }

    /// Runs on the log's thread.
    pub(super) fn work(&self, job: LogJob, around: &Surroundings) -> Result<Option<Done>, Error> {
        match job {
            LogJob::Append(batch) => return Ok(Some(Done::Synced(self.lock()?.append(batch)?))),
            LogJob::Finish(mut append) => {
                let written = append.write_synced();
                return Ok(Some(Done::Synced(self.lock()?.end_append(append, written)?)));
            }
            LogJob::Hold(batch) => {
                return around.inject_disk_fault().map(|()| Some(Done::Held(batch)));
            }
            LogJob::MeasureRoom => _ = around.measure_room(),
            LogJob::Cut(checkpoint) => self.lock()?.cut(checkpoint)?,
            LogJob::DropSpares => self.lock()?.drop_spares(),
        }
        Ok(None)
    }
}

/// The node's end. Dropping it waits for an append that is in the ring, and only then lets go of the log.
pub(super) struct Appends {
    ring: Option<(Ring, AsyncFd<OwnedFd>)>,
    aio_bell: Option<AsyncFd<OwnedFd>>,
    log: SharedLog,
    jobs: mpsc::Sender<LogJob>,
    around: Surroundings,
    /// When the last batch was given out, and its size.
    newest: (u64, usize),
    unmeasured_bytes: usize,
}

impl Appends {
    /// Must be called inside the node's runtime.
    pub(super) fn new(log: SharedLog, jobs: mpsc::Sender<LogJob>, around: Surroundings) -> Self {
        let ring = open_ring()
            .inspect_err(|error| tracing::info!(%error, "no io_uring, so a thread writes the log"));
        #[allow(unsafe_code)]
        let aio_bell = ring.as_ref().ok().map(|it| unsafe { AsyncFd::register_with_interest(it.0.aio_bell(), Interest::READABLE) }.unwrap());
        Self { aio_bell, ring: ring.ok(), log, jobs, around, newest: (0, 0), unmeasured_bytes: 0 }
    }

    pub(super) fn append(&mut self, batch: Batch) -> Result<(), Error> {
        self.newest = (now_us(), batch.size());
        self.unmeasured_bytes += batch.size_on_disk();
        if self.around.has_disk_fault() {
            self.leave_to_thread(LogJob::Hold(batch));
            return Ok(());
        }
        self.submit(batch)
    }

    /// Returns the last record that is synced, if that is news.
    pub(super) fn on_done(&mut self, done: Done) -> Result<Option<Lsn>, Error> {
        let last = match done {
            Done::Held(batch) => return self.submit(batch).map(|()| None),
            Done::Synced(last) => last,
        };
        let ((since_us, size), metrics) = (self.newest, &self.around.shared.metrics);
        metrics.sync.observe_us(now_us() - since_us);
        let me = self.around.shared.me.index();
        for (i, v) in [(12, 1), (13, now_us() - since_us), (14, size as u64)] { edgeward_link::knob::add(me, i, v); }
        edgeward_link::knob::time(3, now_us() - since_us, 1);
        metrics.log_bytes.inc_by(size as u64);
        if self.unmeasured_bytes >= ROOM_PERIOD_BYTES {
            self.unmeasured_bytes = 0;
            self.leave_to_thread(LogJob::MeasureRoom);
        }
        Ok(Some(last))
    }

    /// Like [`Self::reap`], but the task is woken when there may be more.
    pub(super) fn poll_reap(&mut self, cx: &mut Context<'_>) -> Option<Result<Lsn, Error>> {
        let (_, bell) = self.ring.as_ref()?;
        while let Poll::Ready(Ok(mut rung)) = bell.poll_read_ready(cx) {
            rung.clear_ready();
        }
        while let Poll::Ready(Ok(mut rung)) = self.aio_bell.as_ref().unwrap().poll_read_ready(cx) { rung.clear_ready(); }
        self.reap()
    }

    /// Ends the append that is in the ring, if the kernel has.
    pub(super) fn reap(&mut self) -> Option<Result<Lsn, Error>> {
        match self.ring.as_mut()?.0.reap()? {
            Reaped::Ended(append, written) => {
                Some(self.log.lock().and_then(|mut log| log.end_append(append, written)))
            }
            Reaped::Unfinished(append) => {
                self.leave_to_thread(LogJob::Finish(append));
                None
            }
        }
    }

    fn submit(&mut self, mut batch: Batch) -> Result<(), Error> {
        if let Some((ring, _)) = &mut self.ring && edgeward_link::knob::knob(19) > 0 {
            match self.log.lock()?.begin_append(batch) {
                Ok(append) => return ring.submit(append),
                Err(unusual) => batch = unusual,
            }
        }
        self.leave_to_thread(LogJob::Append(batch));
        Ok(())
    }

    fn leave_to_thread(&self, job: LogJob) {
        // A thread that takes no more jobs has reported why.
        self.jobs.send(job).ok();
    }
}

#[allow(unsafe_code, reason = "tokio has no safe way to register a descriptor")]
fn open_ring() -> io::Result<(Ring, AsyncFd<OwnedFd>)> {
    let ring = Ring::new()?;
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it lives.
    let bell = unsafe { AsyncFd::register_with_interest(ring.bell()?, Interest::READABLE) }?;
    Ok((ring, bell))
}
