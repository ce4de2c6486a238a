//! Counts a WebSocket's input as it leaves the socket.
//!
//! Much input never becomes a call: empty fragments, a message that is never finished, whitespace,
//! or JSON that does not parse. Counting below the frames covers all of it.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use edgeward_link::now_us;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Sleep, sleep};

use crate::frontend::allowance::Allowance;

/// Room for the largest hello in small fragments, and for some pings.
pub(super) const MAX_BYTES_BEFORE_HELLO: usize = 64 << 10;

/// Fails with `QuotaExceeded` if a stranger sends too much, and waits while a player is in debt.
pub(super) struct Meter<R> {
    input: R,
    payer: Payer,
    pause: Option<Pin<Box<Sleep>>>,
}

enum Payer {
    Stranger { read_bytes: usize },
    Player(Allowance),
    Server,
}

impl<R> Meter<R> {
    pub(super) fn new(input: R) -> Self {
        Self { input, payer: Payer::Stranger { read_bytes: 0 }, pause: None }
    }

    /// A player pays for what has been read so far too, since calls may follow the hello at once.
    pub(super) fn authenticate(&mut self, player: Option<Allowance>) {
        if let (Payer::Stranger { read_bytes }, Some(player)) = (&self.payer, &player) {
            player.charge_intake(0, *read_bytes, now_us());
        }
        self.payer = player.map_or(Payer::Server, Payer::Player);
    }

    pub(super) fn into_inner(self) -> R {
        self.input
    }

    fn poll_may_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
                self.pause = None;
            }
            let wait_us = match &self.payer {
                Payer::Stranger { read_bytes: MAX_BYTES_BEFORE_HELLO.. } => {
                    return Poll::Ready(Err(io::ErrorKind::QuotaExceeded.into()));
                }
                Payer::Player(player) => player.intake_wait_us(now_us()),
                Payer::Stranger { .. } | Payer::Server => 0,
            };
            if wait_us == 0 {
                return Poll::Ready(Ok(()));
            }
            self.pause = Some(Box::pin(sleep(Duration::from_micros(wait_us))));
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Meter<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_may_read(cx))?;
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.input).poll_read(cx, buffer))?;
        let bytes = buffer.filled().len() - before;
        match &mut self.payer {
            Payer::Stranger { read_bytes } => *read_bytes += bytes,
            Payer::Player(player) => player.charge_intake(0, bytes, now_us()),
            Payer::Server => {}
        }
        Poll::Ready(Ok(()))
    }
}
