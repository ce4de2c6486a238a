//! Notices that a client's bytes are arriving slowly, so that its stream can say so.
//!
//! A ping waits behind the batch that was sent before it. On a slow link that takes seconds, in which
//! the client could not tell this node from a dead one. Bytes are counted beneath TLS, since even
//! one of its records may take longer than the client waits.

use std::sync::{Arc, Mutex};

use edgeward_link::now_us;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio_util::io::InspectReader;

/// This many bytes are part of a message, and not just HTTP/2's own frames.
const LEAST_BYTES: usize = 512;
/// For how long a message must have been arriving before the first report, and between reports.
const FIRST_REPORT_US: u64 = 15_000;
const REPORT_GAP_US: u64 = 100_000;

/// What one connection has read since its last whole batch.
#[derive(Default)]
pub(crate) struct Inflow {
    progress: Mutex<Progress>,
    trickle: Notify,
}

#[derive(Default)]
struct Progress {
    unreported_bytes: usize,
    report_at_us: Option<u64>,
}

impl Inflow {
    /// Gives the socket back, with what follows its reads.
    pub(crate) fn of<S: AsyncRead + AsyncWrite + Unpin + Send>(
        socket: S,
    ) -> (impl AsyncRead + AsyncWrite + Unpin + Send, Arc<Self>) {
        let inflow = Arc::new(Self::default());
        let counter = inflow.clone();
        (InspectReader::new(socket, move |read: &[u8]| counter.on_read(read.len())), inflow)
    }

    pub(super) fn on_batch(&self) {
        *self.progress.lock().expect("no holder panics") = Progress::default();
    }

    /// Resolves when more has come of a message that is slow to arrive.
    pub(super) async fn trickle(&self) {
        self.trickle.notified().await;
    }

    fn on_read(&self, bytes: usize) {
        if self.progress.lock().expect("no holder panics").is_report_due(bytes, now_us()) {
            self.trickle.notify_waiters();
        }
    }
}

impl Progress {
    fn is_report_due(&mut self, bytes: usize, now_us: u64) -> bool {
        self.unreported_bytes += bytes;
        let is_due = self.unreported_bytes >= LEAST_BYTES
            && now_us >= *self.report_at_us.get_or_insert(now_us + FIRST_REPORT_US);
        if is_due {
            *self = Self { unreported_bytes: 0, report_at_us: Some(now_us + REPORT_GAP_US) };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_go_on_arriving_are_reported() {
        let mut progress = Progress::default();
        let reads = [(40, 0), (1400, 2000), (1400, 2001), (1400, 2020), (1400, 2040), (1400, 2120)];
        let reports = reads.map(|(bytes, ms)| progress.is_report_due(bytes, 1000 * ms));
        assert_eq!(reports, [false, false, false, true, false, true]);
        assert!(!progress.is_report_due(40, 9_000_000));
    }
}
