//! Counts what a connection makes the node hold below all routes: the heads of its requests, input
//! that no handler has read, and the responses to requests without a token.
//!
//! HTTP/2 has read and decoded these before anything could refuse them. So they go into backlogs,
//! and when too much is held, the connection that has held the most for the longest is closed.
//! Whatever comes without a valid token has a pool apart, and cannot cost a client its connection.

use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use edgeward_node::MemoryBudget;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use hyper::body::{Frame, Incoming, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::backlog::{Backlog, Backlogs, Charge};
use super::splitter::{Split, Splitter};

/// Input that has waited this long counts in full, and newer input for less. A client that sends
/// much and quickly is then not closed for those that have stalled.
const STALE_AFTER_MS: u64 = 1000;
/// After this much input a connection lets others run. Compressed headers grow a hundredfold, and
/// are counted only then.
const BYTES_PER_TURN: usize = 64 << 10;
const PLAYERS_BYTES_PER_TURN: usize = 16 << 10;
const STRANGERS_BYTES_PER_TURN: usize = 1 << 10;
/// A connection whose turn brought more headers than this waits in line before it reads on.
const HEADERS_PER_TURN: usize = 1024;
const STRANGERS_HEADERS_PER_TURN: usize = 256;
/// How long the line takes for each header, which is more than decoding it does.
const LINE_US_PER_HEADER: u64 = 2;
/// A stranger's request counts as this many headers more. It has cost a task before it can be refused.
const HEADERS_PER_STRANGERS_REQUEST: usize = 64;
/// HTTP/2 takes less for a request, or for a frame that waits. Its tables grow by doubling.
const TABLE_ENTRY_BYTES: usize = 512;
/// These are part of every connection's own buffers.
const FREE_TABLE_ENTRIES: usize = 16;
/// How long a connection leaves its socket alone while closed ones have yet to free their memory.
const PAUSE: Duration = Duration::from_millis(2);
/// A connection that holds no more than this without a token, which is one request, is not what has
/// filled that pool. It never waits for it, but is read one request at a time.
const FEW_TOKENLESS_BYTES: usize = 32 << 10;

/// What all of a node's connections hold.
pub(super) struct Intakes {
    tokenless: Arc<Backlogs>,
    arriving: Arc<Backlogs>,
    lines: Arc<Lines>,
}

/// Where connections wait that have sent many headers. Nobody waits behind those who are trusted less.
#[derive(Default)]
struct Lines {
    strangers: tokio::sync::Mutex<()>,
    players: tokio::sync::Mutex<()>,
    servers: tokio::sync::Mutex<()>,
}

/// What one connection holds.
pub(super) struct Intake {
    /// For requests that have not shown a valid token, and for their responses.
    pub(super) tokenless: Arc<Backlog>,
    /// For the input of those that have.
    pub(super) arriving: Arc<Backlog>,
    /// Once the connection has authenticated, whether it is a server's or a node's.
    is_trusted: OnceLock<AtomicBool>,
    authenticated: Notify,
    /// Of the requests that have begun since the socket was last read.
    new_headers: AtomicUsize,
    /// The requests that are open, and the parts of responses that wait for the socket.
    entries: AtomicUsize,
    lines: Arc<Lines>,
    unread: Mutex<Unread>,
}

/// HTTP/2 does not say how much it has buffered. It is at most what the socket has given, and the
/// handlers have not taken, since the last moment at which every body was empty.
#[derive(Default)]
struct Unread {
    bodies_with_input: usize,
    charge: Option<Charge>,
    frames: usize,
    /// Its tables never shrink, so this is for the most entries and frames that they ever had.
    tables: Option<Charge>,
    /// Nor does its buffer, so this is for the largest frame that could not be cut.
    buffer: Option<Charge>,
}

/// See [`Intake::enter`].
pub(super) struct Entry(Arc<Intake>);

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.entries.fetch_sub(1, Relaxed);
    }
}

impl Intakes {
    pub(super) fn new(memory: MemoryBudget) -> Self {
        let backlogs = |bytes| Arc::new(Backlogs::weighing_age(bytes, STALE_AFTER_MS));
        let (tokenless, arriving) = (backlogs(memory.tokenless()), backlogs(memory.unread_input()));
        Self { tokenless, arriving, lines: Arc::default() }
    }
}

impl Intake {
    pub(super) fn new(all: &Intakes) -> Arc<Self> {
        let (tokenless, arriving) = (Backlog::new(&all.tokenless), Backlog::new(&all.arriving));
        let (is_trusted, authenticated, new_headers, entries, unread) = Default::default();
        Arc::new(Self {
            tokenless,
            arriving,
            is_trusted,
            authenticated,
            new_headers,
            entries,
            lines: all.lines.clone(),
            unread,
        })
    }

    pub(super) fn authenticate(&self, is_trusted: bool) {
        self.is_trusted.get_or_init(|| is_trusted.into());
        self.authenticated.notify_one();
        // What it holds so far must no longer expose it to a flood of strangers.
        let unread = &mut *self.unread();
        for charge in unread.charge.iter_mut().chain(&mut unread.tables).chain(&mut unread.buffer) {
            *charge = self.arriving.charge(charge.bytes());
        }
    }

    pub(super) fn is_authenticated(&self) -> bool {
        self.is_trusted.get().is_some()
    }

    pub(super) fn is_trusted(&self) -> bool {
        self.trust() == Some(true)
    }

    /// For a connection that has authenticated, and passes to another kind of token.
    pub(super) fn set_trusted(&self, is_trusted: bool) {
        self.is_trusted.get().inspect(|it| it.store(is_trusted, Relaxed));
    }

    fn trust(&self) -> Option<bool> {
        self.is_trusted.get().map(|it| it.load(Relaxed))
    }

    pub(super) fn on_request(&self, headers: usize) {
        let more = self.is_trusted.get().map_or(HEADERS_PER_STRANGERS_REQUEST, |_| 0);
        self.new_headers.fetch_add(headers + more, Relaxed);
    }

    /// Counts a request, or a part of a response, until the result is dropped.
    pub(super) fn enter(self: &Arc<Self>) -> Entry {
        if self.entries.fetch_add(1, Relaxed) >= FREE_TABLE_ENTRIES {
            self.grow_tables(&mut self.unread());
        }
        Entry(self.clone())
    }

    /// The backlog for a request whose token has not been looked at.
    pub(super) fn unjudged(&self) -> &Arc<Backlog> {
        if self.is_trusted() { &self.arriving } else { &self.tokenless }
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.tokenless.is_evicted() || self.arriving.is_evicted()
    }

    /// Resolves when the connection must be closed.
    pub(super) async fn evicted(&self) {
        tokio::select! {
            () = self.tokenless.evicted() => {}
            () = self.arriving.evicted() => {}
        }
    }

    /// The socket has closed, and the tasks of its requests are about to end.
    pub(super) fn close(&self) {
        self.tokenless.close();
        self.arriving.close();
    }

    /// Follows whether HTTP/2 has input for the body.
    pub(super) fn watch(self: &Arc<Self>, body: Incoming) -> Body {
        if hyper::body::Body::is_end_stream(&body) {
            return Body::empty();
        }
        let (has_input, reader) = (Mutex::new(Some(false)), AtomicWaker::new());
        let state = Arc::new(BodyState { intake: self.clone(), has_input, reader });
        state.set_has_input(Some(true));
        Body::new(Watched { body, waker: state.clone().into(), state })
    }

    /// The backlog for what belongs to the connection, and to none of its requests.
    fn own(&self) -> &Arc<Backlog> {
        if self.is_trusted.get().is_some() { &self.arriving } else { &self.tokenless }
    }

    fn unread(&self) -> MutexGuard<'_, Unread> {
        self.unread.lock().expect("no holder panics")
    }

    /// Whether its next request would go into a pool that strangers have overfilled.
    fn is_crowded(&self) -> bool {
        !self.is_trusted() && self.tokenless.is_pool_overfull()
    }

    /// What to wait for before the socket is read again, if anything.
    fn take_pause(self: &Arc<Self>) -> Option<BoxFuture<'static, ()>> {
        let headers = self.new_headers.swap(0, Relaxed);
        if headers <= self.is_trusted.get().map_or(STRANGERS_HEADERS_PER_TURN, |_| HEADERS_PER_TURN)
        {
            let is_overfull = self.is_trusted.get().is_some() && self.arriving.is_pool_overfull()
                || self.is_crowded() && self.tokenless.bytes() > FEW_TOKENLESS_BYTES;
            return (self.is_evicted() || is_overfull).then(|| sleep(PAUSE).boxed());
        }
        let (this, is_trusted) = (self.clone(), self.trust());
        let pause = async move {
            let Lines { strangers, players, servers } = &*this.lines;
            let line = is_trusted.map_or(strangers, |it| if it { servers } else { players });
            let wait = async {
                let _front = line.lock().await;
                sleep(Duration::from_micros(headers as u64 * LINE_US_PER_HEADER)).await;
            };
            tokio::select! {
                () = wait => {}
                () = this.authenticated.notified(), if is_trusted.is_none() => {}
            }
        };
        // HTTP may stop polling its socket, and the line must move on all the same.
        let task = tokio::spawn(pause);
        let abort = scopeguard::guard(task.abort_handle(), |it| it.abort());
        Some(task.map(move |_| drop(abort)).boxed())
    }

    /// Within a turn, frames pile up even for bodies that no handler has seen yet.
    fn on_read(&self, bytes: usize, split: &Split, begins_turn: bool) {
        let mut unread = self.unread();
        if unread.bodies_with_input > 0 {
            unread.charge.get_or_insert_with(|| self.own().charge(0)).add(bytes);
        } else if begins_turn {
            unread.frames = 0;
        }
        unread.frames += split.frames;
        if split.uncut_bytes > 0 {
            // A buffer grows by doubling.
            let buffer = unread.buffer.get_or_insert_with(|| self.own().charge(0));
            buffer.add((2 * split.uncut_bytes).saturating_sub(buffer.bytes()));
        }
        self.grow_tables(&mut unread);
    }

    fn grow_tables(&self, unread: &mut Unread) {
        let entries = self.entries.load(Relaxed) + unread.frames;
        if let entries @ 1.. = entries.saturating_sub(FREE_TABLE_ENTRIES) {
            let tables = unread.tables.get_or_insert_with(|| self.own().charge(0));
            tables.add((entries * TABLE_ENTRY_BYTES).saturating_sub(tables.bytes()));
        }
    }
}

/// A connection's plain text. It is read in turns, and only while there is room for it.
pub(super) struct Socket<S> {
    stream: S,
    intake: Arc<Intake>,
    bytes_this_turn: usize,
    splitter: Splitter,
    /// Input that has passed the splitter, and did not fit the reader's buffer.
    split: Vec<u8>,
    pause: Option<BoxFuture<'static, ()>>,
}

impl<S> Socket<S> {
    pub(super) fn new(stream: S, intake: Arc<Intake>) -> Self {
        let (splitter, split) = Default::default();
        Self { stream, intake, bytes_this_turn: 0, splitter, split, pause: None }
    }

    fn poll_may_read(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
                self.pause = None;
            }
            let Some(pause) = self.intake.take_pause() else { break };
            self.pause = Some(pause);
        }
        let most = match self.intake.trust() {
            Some(true) => BYTES_PER_TURN,
            Some(false) => PLAYERS_BYTES_PER_TURN,
            None => STRANGERS_BYTES_PER_TURN,
        };
        if self.bytes_this_turn >= most {
            self.bytes_this_turn = 0;
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }
}

impl<S: AsyncRead + Unpin> Socket<S> {
    fn poll_read_in_turn(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_may_read(cx));
        let mut most =
            self.intake.is_trusted.get().map_or(STRANGERS_BYTES_PER_TURN, |_| usize::MAX);
        if self.intake.is_crowded() {
            most = most.min(self.splitter.bytes_to_next_frame());
        }
        let read = if most >= buffer.remaining() {
            Pin::new(&mut self.stream).poll_read(cx, buffer)
        } else {
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
            let read = Pin::new(&mut self.stream).poll_read(cx, &mut part);
            let bytes = part.filled().len();
            buffer.advance(bytes);
            read
        };
        if read.is_pending() {
            self.bytes_this_turn = 0;
        }
        read
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), buffer.filled().len());
        while this.split.is_empty() {
            ready!(this.poll_read_in_turn(cx, buffer))?;
            let (bytes, begins_turn) = (&buffer.filled()[before..], this.bytes_this_turn == 0);
            this.bytes_this_turn += bytes.len();
            if bytes.is_empty() || this.splitter.is_unused() {
                this.intake.on_read(bytes.len(), &Split::default(), begins_turn);
                return Poll::Ready(Ok(()));
            }
            let split = this.splitter.split(bytes)?;
            this.intake.on_read(bytes.len(), &split, begins_turn);
            if split.has_headers && this.intake.is_crowded() {
                // The turn ends, so that the last request is counted before this one is read.
                this.bytes_this_turn = BYTES_PER_TURN;
            }
            this.split = split.bytes;
            buffer.set_filled(before);
        }
        let count = this.split.len().min(buffer.remaining());
        buffer.put_slice(&this.split[..count]);
        this.split = this.split[count..].to_vec();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

/// A request's body. It has input from when HTTP/2 wakes its reader until that finds no more.
struct Watched {
    body: Incoming,
    state: Arc<BodyState>,
    waker: Waker,
}

struct BodyState {
    intake: Arc<Intake>,
    /// `None` once the body has been dropped.
    has_input: Mutex<Option<bool>>,
    reader: AtomicWaker,
}

impl BodyState {
    fn set_has_input(&self, new: Option<bool>) {
        let mut has_input = self.has_input.lock().expect("no holder panics");
        let Some(had) = *has_input else { return };
        *has_input = new;
        let mut unread = self.intake.unread();
        unread.bodies_with_input += usize::from(new == Some(true));
        unread.bodies_with_input -= usize::from(had);
        if unread.bodies_with_input == 0 {
            (unread.charge, unread.frames) = (None, 0);
        }
    }
}

impl Wake for BodyState {
    fn wake(self: Arc<Self>) {
        self.set_has_input(Some(true));
        self.reader.wake();
    }
}

impl hyper::body::Body for Watched {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Self { body, state, waker } = self.get_mut();
        state.reader.register(cx.waker());
        let polled = Pin::new(body).poll_frame(&mut Context::from_waker(waker));
        match &polled {
            Poll::Ready(Some(Ok(frame))) => {
                state.set_has_input(Some(true));
                let mut unread = state.intake.unread();
                unread.frames = unread.frames.saturating_sub(1);
                if let Some(charge) = &mut unread.charge {
                    charge.subtract(frame.data_ref().map_or(0, Bytes::len));
                }
            }
            _ => state.set_has_input(Some(false)),
        }
        polled
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.state.set_has_input(None);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn strangers_wait_for_their_requests_and_hold_up_nobody_who_has_a_token() {
        let all = Intakes::new(MemoryBudget::USUAL);
        let burst = |intake: &Arc<Intake>, headers| {
            (0..300).for_each(|_| intake.on_request(headers));
            intake.take_pause().expect("it has sent enough to wait")
        };
        let started = Instant::now();
        let strangers: Vec<_> =
            (0..1000).map(|_| tokio::spawn(burst(&Intake::new(&all), 4))).collect();
        tokio::task::yield_now().await;
        for is_trusted in [false, true] {
            let intake = Intake::new(&all);
            let early = burst(&intake, 10);
            intake.authenticate(is_trusted);
            early.await;
            burst(&intake, 10).await;
        }
        assert!(started.elapsed() < Duration::from_millis(50));
        sleep(Duration::from_secs(1)).await;
        assert!(strangers.iter().filter(|it| it.is_finished()).count() < 50);

        // Connections that have closed leave no debt behind.
        strangers.iter().for_each(tokio::task::JoinHandle::abort);
        burst(&Intake::new(&all), 4).await;
        assert!(started.elapsed() < Duration::from_secs(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pool_that_strangers_have_overfilled_lets_others_in_one_request_at_a_time() {
        const REQUEST: [u8; 13] = [0, 0, 4, 1, 5, 0, 0, 0, 1, 0x82, 0x87, 0xbf, 0xbe];
        let all = Intakes::new(MemoryBudget::USUAL);
        let _flood = Intake::new(&all).tokenless.charge(2 * MemoryBudget::USUAL.tokenless());
        for is_player in [false, true] {
            let intake = Intake::new(&all);
            if is_player {
                intake.authenticate(false);
            }
            let input = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &REQUEST.repeat(50)].concat();
            let mut socket = Socket::new(&input[..], intake.clone());
            let mut read_turn = || {
                let read = || socket.read(&mut [0; 4096]).now_or_never().map(Result::unwrap);
                std::iter::from_fn(read).take_while(|bytes| *bytes > 0).sum::<usize>()
            };
            assert_eq!([(); 3].map(|()| read_turn()), [24 + 9, REQUEST.len(), REQUEST.len()]);
            let _unanswered = intake.tokenless.charge(FEW_TOKENLESS_BYTES + 1);
            assert_eq!(read_turn(), 0, "it has a part in the flood now");
        }
    }

    /// HTTP leaves its socket alone while it cannot write, or while a handler does not take its body.
    #[tokio::test(start_paused = true)]
    async fn a_connection_that_stops_reading_does_not_hold_the_line() {
        let all = Intakes::new(MemoryBudget::USUAL);
        let [mut stalled, other] = [(); 2].map(|()| {
            let intake = Intake::new(&all);
            intake.authenticate(false);
            intake.on_request(2 * HEADERS_PER_TURN);
            intake.take_pause().expect("it has sent enough to wait")
        });
        assert!((&mut stalled).now_or_never().is_none());
        tokio::time::timeout(Duration::from_secs(1), other).await.expect("the line moves on");
    }
}
