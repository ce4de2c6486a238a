//! The threads that serve strangers and players, so that no crowd delays the node's own.
//!
//! Every client's connection begins there, with its handshake. One that shows a server's token or a
//! node's certificate then moves to the node's runtime, where a call reaches the node without
//! waking a thread. Its socket and its tasks each move when they are next polled.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

const MOST_THREADS: usize = 4;
/// On a core that it shares with the node's thread, one of these gets a quarter of the time.
const NICENESS: i32 = 5;

/// It leaves the node a core, if there are two.
pub(crate) fn runtime() -> io::Result<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores - 1).clamp(1, MOST_THREADS);
    let mut runtime = Builder::new_multi_thread();
    runtime.worker_threads(threads).thread_name("doors").enable_all();
    // On Linux this holds for the one thread.
    runtime.on_thread_start(|| _ = rustix::process::nice(NICENESS)).build()
}

/// Where one connection runs. By default it has nowhere to move to.
#[derive(Clone, Default)]
pub(crate) struct Home(Option<Arc<(Handle, AtomicBool)>>);

/// A socket that follows its connection.
pub(crate) struct Movable {
    /// `None` if the move has failed.
    stream: Option<TcpStream>,
    home: Home,
}

impl Home {
    pub(crate) fn at_the_doors_of(node: Handle) -> Self {
        Self(Some(Arc::new((node, AtomicBool::new(false)))))
    }

    pub(crate) fn move_in(&self) {
        self.0.iter().for_each(|it| it.1.store(true, Relaxed));
    }

    /// Runs one of the connection's tasks.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        match self.inside() {
            Some(node) => drop(node.spawn(task)),
            None => drop(tokio::spawn(self.clone().follow(Box::pin(task)))),
        }
    }

    /// Runs the task until it ends, or has been handed to the node's runtime.
    pub(crate) async fn follow(
        self,
        mut task: Pin<Box<impl Future<Output = ()> + Send + 'static>>,
    ) {
        let moved = poll_fn(|cx| match task.as_mut().poll(cx) {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => self.inside().map_or(Poll::Pending, |node| Poll::Ready(Some(node))),
        });
        if let Some(node) = moved.await {
            node.spawn(task);
        }
    }

    pub(crate) fn keep(&self, stream: TcpStream) -> Movable {
        Movable { stream: Some(stream), home: self.clone() }
    }

    fn inside(&self) -> Option<&Handle> {
        self.0.as_deref().and_then(|(node, has_moved)| has_moved.load(Relaxed).then_some(node))
    }
}

impl Movable {
    fn stream(&mut self, cx: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(node) = self.home.inside().cloned() {
            let _inside = node.enter();
            let stream = self.stream.take().map(|it| TcpStream::from_std(it.into_std()?));
            (self.home, self.stream) = (Home::default(), stream.transpose()?);
            // The other direction may have been waiting for the old runtime.
            cx.waker().wake_by_ref();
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
        self.stream(cx)?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Movable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream(cx)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream(cx)?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_connection_that_has_moved_needs_its_first_runtime_no_more() {
        let (doors, home) = (runtime().unwrap(), Home::at_the_doors_of(Handle::current()));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let stream = listener.accept().await.unwrap().0.into_std().unwrap();
        let inside = doors.enter();
        let (mut stream, own) = (home.keep(TcpStream::from_std(stream).unwrap()), home.clone());
        home.spawn(async move {
            while let Ok(is_server) = stream.read_u8().await {
                let is_at_doors = std::thread::current().name() == Some("doors");
                (is_server == 1).then(|| own.move_in());
                stream.write_u8(is_at_doors.into()).await.unwrap();
            }
        });
        drop(inside);
        let mut is_at_doors = async |is_server| {
            client.write_u8(is_server).await.unwrap();
            client.read_u8().await.unwrap() == 1
        };
        assert!(is_at_doors(0).await && is_at_doors(1).await);
        while is_at_doors(0).await {}
        tokio::task::spawn_blocking(|| drop(doors)).await.unwrap();
        assert!(!is_at_doors(0).await);
    }
}
