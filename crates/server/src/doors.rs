//! The threads that serve strangers and players, so that no crowd delays the node's own.
//!
//! Every client's connection begins there, with its handshake. One that shows a server's token or a
//! node's certificate then moves to the node's runtime, where a call reaches the node without
//! waking a thread. While the node has a thread to itself, such connections are in the *annex*, and leave
//! that runtime to the peers. A connection's socket and its tasks each move when they are next polled.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};

use futures_util::future::BoxFuture;
use prometheus_client::metrics::gauge::Gauge;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

const MOST_THREADS: usize = 4;
const LEAST_CORES_FOR_ANNEX: usize = 4;
/// On a core that it shares with the node's thread, one of these gets a quarter of the time.
const NICENESS: i32 = 5;
const READING: usize = 0;
const WRITING: usize = 1;

/// It leaves the node a core, if there are two.
pub(crate) fn runtime() -> io::Result<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores - 1).clamp(1, MOST_THREADS);
    let mut runtime = Builder::new_multi_thread();
    runtime.worker_threads(threads).thread_name("doors").enable_all();
    // On Linux this holds for the one thread.
    runtime.on_thread_start(|| _ = rustix::process::nice(NICENESS)).build()
}

/// The thread for servers' connections while the node is apart. `None` if the node could not spare it a core.
pub(crate) fn annex() -> io::Result<Option<Runtime>> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut runtime = Builder::new_multi_thread();
    runtime.worker_threads(1).thread_name("servers").enable_all();
    (cores >= LEAST_CORES_FOR_ANNEX).then(|| runtime.build()).transpose()
}

/// The runtimes to which servers' connections move.
pub(crate) struct Inside {
    pub(crate) node: Handle,
    pub(crate) annex: Option<Handle>,
    /// Whether the node has a thread to itself.
    pub(crate) is_apart: Gauge,
}

impl Inside {
    pub(crate) fn of_this_runtime(annex: Option<&Handle>, is_apart: &Gauge) -> Arc<Self> {
        Arc::new(Self {
            node: Handle::current(),
            annex: annex.cloned(),
            is_apart: is_apart.clone(),
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Room {
    Doors,
    Node,
    Annex,
}

/// Where one connection runs. By default it has nowhere to move to.
#[derive(Clone, Default)]
pub(crate) struct Home(Option<Arc<(Arc<Inside>, AtomicBool)>>);

/// A socket that follows its connection.
pub(crate) struct Movable {
    /// `None` if a move has failed.
    stream: Option<TcpStream>,
    room: Room,
    home: Home,
    /// Who last waited to read, and to write. A runtime forgets them when the socket leaves it.
    waiting: [Waker; 2],
}

impl Home {
    pub(crate) fn at_the_doors_of(inside: Arc<Inside>) -> Self {
        Self(Some(Arc::new((inside, AtomicBool::new(false)))))
    }

    pub(crate) fn move_in(&self) {
        self.0.iter().for_each(|it| it.1.store(true, Relaxed));
    }

    /// Runs one of the connection's tasks.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.clone().spawn_pinned(Box::pin(task));
    }

    /// Runs a task that began at the doors until it ends, or has been handed to another runtime.
    pub(crate) async fn follow(self, task: Pin<Box<impl Future<Output = ()> + Send + 'static>>) {
        self.run_in(Room::Doors, task).await;
    }

    pub(crate) fn keep(&self, stream: TcpStream) -> Movable {
        let waiting = [Waker::noop().clone(), Waker::noop().clone()];
        Movable { stream: Some(stream), room: Room::Doors, home: self.clone(), waiting }
    }

    fn spawn_pinned(self, task: BoxFuture<'static, ()>) {
        let (room, runtime) = self.place();
        runtime.map_or_else(Handle::current, Handle::clone).spawn(self.run_in(room, task));
    }

    async fn run_in(self, room: Room, mut task: BoxFuture<'static, ()>) {
        let must_move = poll_fn(|cx| match task.as_mut().poll(cx) {
            Poll::Ready(()) => Poll::Ready(false),
            Poll::Pending if self.place().0 == room => Poll::Pending,
            Poll::Pending => Poll::Ready(true),
        });
        if must_move.await {
            self.spawn_pinned(task);
        }
    }

    /// Where the connection belongs at present. Nothing moves to the doors, so they need no handle.
    fn place(&self) -> (Room, Option<&Handle>) {
        match self.0.as_deref().filter(|(_, is_server)| is_server.load(Relaxed)) {
            None => (Room::Doors, None),
            Some((inside, _)) => match inside.annex.as_ref() {
                Some(annex) if inside.is_apart.get() > 0 => (Room::Annex, Some(annex)),
                _ => (Room::Node, Some(&inside.node)),
            },
        }
    }
}

impl Movable {
    fn stream(&mut self, side: usize, cx: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        self.waiting[side].clone_from(cx.waker());
        if let (room, Some(runtime)) = self.home.place()
            && room != self.room
        {
            let _inside = runtime.enter();
            let stream = self.stream.take().map(|it| TcpStream::from_std(it.into_std()?));
            (self.room, self.stream) = (room, stream.transpose()?);
            self.waiting.iter().for_each(Waker::wake_by_ref);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Movable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream(READING, cx)?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Movable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream(WRITING, cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream(WRITING, cx)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream(WRITING, cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream(WRITING, cx)?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_write_that_moves_the_socket_wakes_its_reader() {
        struct Bell(AtomicBool);
        impl std::task::Wake for Bell {
            fn wake(self: Arc<Self>) {
                self.0.store(true, Relaxed);
            }
        }
        let is_apart = Gauge::default();
        let home =
            Home::at_the_doors_of(Inside::of_this_runtime(Some(&Handle::current()), &is_apart));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut stream = home.keep(listener.accept().await.unwrap().0);
        home.move_in();
        stream.write_u8(0).await.unwrap();

        let bell = Arc::new(Bell(false.into()));
        let (waker, mut byte) = (Waker::from(bell.clone()), [0]);
        let (mut reader, mut buffer) = (Context::from_waker(&waker), ReadBuf::new(&mut byte));
        assert!(Pin::new(&mut stream).poll_read(&mut reader, &mut buffer).is_pending());
        assert!(!bell.0.load(Relaxed));
        is_apart.set(1);
        stream.write_u8(0).await.unwrap();
        assert!(bell.0.load(Relaxed));
    }

    #[tokio::test]
    async fn a_servers_connection_follows_the_node_and_needs_no_runtime_that_it_has_left() {
        let mut annex = Builder::new_multi_thread();
        let annex = annex.worker_threads(1).thread_name("annex").enable_all().build().unwrap();
        let (doors, node, is_apart) = (runtime().unwrap(), Handle::current(), Gauge::default());
        let inside =
            Inside { node, annex: Some(annex.handle().clone()), is_apart: is_apart.clone() };
        let home = Home::at_the_doors_of(Arc::new(inside));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let stream = listener.accept().await.unwrap().0.into_std().unwrap();
        let inside = doors.enter();
        let (mut stream, own) = (home.keep(TcpStream::from_std(stream).unwrap()), home.clone());
        home.spawn(async move {
            while let Ok(is_server) = stream.read_u8().await {
                let room = match std::thread::current().name() {
                    Some("doors") => Room::Doors,
                    Some("annex") => Room::Annex,
                    _ => Room::Node,
                };
                (is_server == 1).then(|| own.move_in());
                stream.write_u8(room as u8).await.unwrap();
            }
        });
        drop(inside);
        let mut is_in = async |room: Room, is_server| {
            client.write_u8(is_server).await.unwrap();
            client.read_u8().await.unwrap() == room as u8
        };
        is_apart.set(1);
        assert!(is_in(Room::Doors, 0).await && is_in(Room::Doors, 0).await);
        is_apart.set(0);
        assert!(is_in(Room::Doors, 1).await);
        while !is_in(Room::Node, 0).await {}
        tokio::task::spawn_blocking(|| drop(doors)).await.unwrap();
        for (apart, room) in [(1, Room::Annex), (0, Room::Node)].repeat(3) {
            is_apart.set(apart);
            while !is_in(room, 0).await {}
        }
        tokio::task::spawn_blocking(|| drop(annex)).await.unwrap();
        assert!(is_in(Room::Node, 0).await);
    }
}
