//! The batched stream over WebSocket, as docs/reference/websocket.md specifies it.
//!
//! A socket becomes one gRPC call of `Data/Stream` inside the process, as an HTTP request becomes a
//! unary call. It therefore passes the same gate and reaches the same code, and nothing here knows
//! about tokens, calls or their limits. `handshake` answers the HTTP request, `socket` reads and
//! writes messages, `frames` joins those that come in, `meter` counts their bytes, and `grpc` makes the call.

mod frames;
mod grpc;
mod handshake;
mod meter;
mod socket;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use bytes::Bytes;
use edgeward_api::{CallBatch, Error, Fate, Reason, StreamHello};
use futures_channel::mpsc;
use futures_util::StreamExt;
use hyper_util::rt::TokioIo;

use self::grpc::{Calls, Replies};
pub(super) use self::handshake::{PATH, Upgrade, answer};
use self::socket::{Ending, Input, Reader, Writer};
use super::allowance::Allowance;
use super::connection::Connection;
use super::stream::wait_out_debt;
use super::when_woken::WhenWoken;
use crate::NodeHandle;
use crate::unauthenticated::Permit;

/// Serves a connection once its handshake has been answered. The future owns the socket, so the
/// pool of unauthenticated connections and the backlog close it as they close any other.
pub(super) async fn serve(
    upgrade: Upgrade,
    router: Router,
    connection: &Arc<Connection>,
    permit: &Permit,
    handle: &NodeHandle,
) {
    let Ok((io, encoding)) = upgrade.finish().await else { return };
    let (mut reader, mut writer) = socket::split(TokioIo::new(io), encoding, &connection.intake);
    connection.become_websocket();
    let converse = async {
        // Boxed, so that a socket does not keep room for its hello.
        let opening = Box::pin(async {
            let hello = tokio::select! {
                biased;
                hello = read_hello(&mut reader, &mut writer) => hello?,
                () = permit.overdue() => return Err(no_hello().into()),
                () = handle.stopping() => return Err(Ending::NodeStopping),
            };
            let (calls, replies) = grpc::open(router, connection.clone(), &hello).await?;
            writer.set_in_parts(hello.in_parts);
            reader.authenticate(&connection.intake, replies.allowance().cloned());
            Ok::<_, Ending>((calls, replies))
        });
        let (calls, replies) = opening.await?;
        Ok(relay(&mut reader, &mut writer, calls, replies, connection).await)
    };
    let (Ok(ending) | Err(ending)) = converse.await;
    Box::pin(socket::close(reader, writer, ending)).await;
}

async fn read_hello(reader: &mut Reader, writer: &mut Writer) -> Result<StreamHello, Ending> {
    loop {
        match reader.next().await? {
            Input::Ping(payload) => writer.pong(payload).await?,
            Input::Pong => {}
            Input::Message(message) => return Ok(reader.decode_hello(message)?),
        }
    }
}

fn no_hello() -> Error {
    let mut error = Error::new(Reason::TimedOut, "no StreamHello came in time");
    error.set_fate(Fate::Retry);
    error
}

/// Carries both directions until the stream or the socket ends.
async fn relay(
    reader: &mut Reader,
    writer: &mut Writer,
    calls: Calls,
    replies: Replies,
    connection: &Connection,
) -> Ending {
    let allowance = replies.allowance().cloned();
    let (pings, pending_pings) = mpsc::channel(0);
    let mut writing = pin!(write_replies(replies, pending_pings, writer, connection));
    let read = tokio::select! {
        ending = &mut writing => return ending,
        read = WhenWoken::new(Box::pin(read_calls(reader, calls, pings, allowance.as_ref()))) => read,
    };
    match read {
        // As over gRPC, the calls that came before a bad message get their replies first.
        Err(failure @ Ending::Failed(_)) => match writing.await {
            Ending::NodeStopping => failure,
            ending => ending,
        },
        Err(ending) => ending,
        Ok(()) => writing.await,
    }
}

/// Reads a message only when the stream has taken the last, so that a stream which stops reading
/// stops the client through TCP. Returns `Ok` once the stream takes no more.
async fn read_calls(
    reader: &mut Reader,
    mut calls: Calls,
    mut pings: mpsc::Sender<Bytes>,
    allowance: Option<&Allowance>,
) -> Result<(), Ending> {
    // The meter charges a player for bytes, and the stream for calls.
    let charge_frame =
        || _ = allowance.inspect(|it| it.charge_intake(1, 0, edgeward_link::now_us()));
    while poll_fn(|cx| calls.poll_ready(cx)).await.is_ok() {
        wait_out_debt(allowance).await;
        match reader.next().await? {
            Input::Message(message) => {
                _ = calls.start_send(reader.to_protobuf::<CallBatch>(message)?);
            }
            Input::Ping(payload) => {
                charge_frame();
                let room = poll_fn(|cx| pings.poll_ready(cx)).await;
                room.and_then(|()| pings.start_send(payload)).map_err(|_| Ending::ClientLeft)?;
            }
            Input::Pong => charge_frame(),
        }
    }
    Ok(())
}

/// Takes a batch only when the socket has taken the last, so that replies gather in the stream.
async fn write_replies(
    mut replies: Replies,
    mut pings: mpsc::Receiver<Bytes>,
    writer: &mut Writer,
    connection: &Connection,
) -> Ending {
    loop {
        let written = tokio::select! {
            Some(payload) = pings.next() => writer.pong(payload).await,
            batch = replies.batches.next() => match batch {
                Ok(Some(batch)) => writer.send(batch, &connection.backlog).await,
                Ok(None) => Err(Ending::NodeStopping),
                Err(error) => Err(error.into()),
            },
        };
        if let Err(ending) = written {
            return ending;
        }
    }
}
