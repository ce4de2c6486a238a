//! One step of a watch that has credit: it is given a subscription's changes as they come, each in a
//! reply of its own, until its time or its credit runs out.
//!
//! It is polled only while its stream has room, and holds nothing but a version. So a slow watcher
//! queues nothing, and one that falls behind the subscription takes its next step to the leader.
//! A step ends in time whether or not its client reads, so a player's rate bounds the steps that it has open.

use std::cell::OnceCell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Error, Reply, ReplyBatch, WatchRequest, WatchResponse, call};
use edgeward_flow::Stretch;
use edgeward_link::now_us;
use edgeward_node::Request;
use futures_util::stream::SelectAll;
use futures_util::{Stream, StreamExt};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint};
use smallvec::SmallVec;
use tokio::time::{Instant, Sleep, sleep_until};

use super::{LargeReply, room_for_reply};
use crate::frontend::caller::{Admitted, Caller};
use crate::frontend::subscriptions::{Encoded, Leaders, News, Seat};
use crate::handle::RESPONSE_GRACE;

/// As long as a leader holds a step.
const LONGEST: Duration = Duration::from_secs(5);
/// A step ends once it has been given this much, since the client's other replies wait behind it.
const MOST_BYTES: usize = 256 << 10;
/// How often a stream that has no room looks for steps to end.
const WEEDING_PERIOD: Duration = Duration::from_secs(1);
/// How often a step looks for room for a large reply, until its time is up.
const ROOM_PERIOD: Duration = Duration::from_millis(50);
/// A player's ends after this much, or after one reply that is larger. Its link may be slow, and it
/// can tell that from one large reply, but not from many small ones.
const MOST_PLAYER_BYTES: usize = 16 << 10;
/// The numbers of `ReplyBatch.replies` and `Reply.watch`.
const REPLIES_FIELD: u32 = 1;
const WATCH_FIELD: u32 = 7;

/// The open steps of one stream.
pub(super) struct Steps {
    all: SelectAll<Box<Pushed>>,
    next_weeding: Instant,
}

/// What some steps have to say, by their tags.
type Said = SmallVec<[(u64, Result<Push, Error>); 1]>;

impl Steps {
    pub(super) fn new() -> Self {
        Self { all: SelectAll::new(), next_weeding: Instant::now() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub(super) fn add(&mut self, step: Pushed) {
        self.all.push(Box::new(step));
    }

    /// Unless the stream `has_room`, they only end, in a few bytes each. It may be cancelled.
    pub(super) async fn next(&mut self, has_room: bool) -> Said {
        if has_room {
            return Said::from_iter(self.all.next().await);
        }
        // It is boxed, since a crowd's streams seldom need it.
        Box::pin(sleep_until(self.next_weeding)).await;
        self.next_weeding = Instant::now() + WEEDING_PERIOD;
        let ended = Said::from_iter(self.all.iter_mut().filter_map(|it| it.end_if_stuck()));
        if self.all.iter().any(|it| it.replies == 0) {
            self.all =
                std::mem::take(&mut self.all).into_iter().filter(|it| it.replies > 0).collect();
        }
        ended
    }
}

pub(super) struct Pushed {
    caller: Arc<Caller>,
    tag: u64,
    admitted: Admitted,
    request: Request,
    seat: Seat,
    after: u64,
    /// What it may still send. With no replies left it has ended.
    replies: u32,
    bytes: usize,
    /// It rings when a progress mark is due, and then at the deadline.
    alarm: Pin<Box<Sleep>>,
    deadline: Instant,
    wants_mark: bool,
    /// Whether changes have waited for it since the last weeding.
    is_stuck: bool,
    /// While the node has no room for its changes.
    pause: Option<Pin<Box<Sleep>>>,
}

/// A reply, encoded as a field of a `ReplyBatch`.
pub(super) type Push = (Vec<u8>, Option<LargeReply>);

impl Pushed {
    pub(super) fn new(
        caller: &Arc<Caller>,
        (tag, credit): (u64, u32),
        (admitted, request): (Admitted, Request),
        (mut seat, after): (Seat, u64),
    ) -> Self {
        // A first step must reach the node before the writes that follow it, or their changes are not kept.
        let (wanted, step) = ((after, admitted.arrival, 0, false), (caller.client(), &request));
        _ = caller.subscriptions().poll(
            &mut seat,
            wanted,
            step,
            &Context::from_waker(Waker::noop()),
        );
        let (now, timeout) = (Instant::now(), Duration::from_millis(request.timeout_ms.into()));
        Self {
            caller: caller.clone(),
            tag,
            admitted,
            request,
            seat,
            after,
            replies: credit,
            bytes: MOST_BYTES,
            alarm: Box::pin(sleep_until(now + LONGEST.min(timeout * 3 / 4))),
            deadline: now + timeout + RESPONSE_GRACE,
            wants_mark: false,
            is_stuck: false,
            pause: None,
        }
    }

    /// Ends it with no changes, if its time is up or its changes are not taken. Those have been read, and so are charged for.
    fn end_if_stuck(&mut self) -> Option<(u64, Result<Push, Error>)> {
        let waiting_bytes = self.seat.waiting_bytes(self.after);
        let was_stuck = std::mem::replace(&mut self.is_stuck, waiting_bytes > 0);
        let is_due = self.wants_mark || self.alarm.deadline() <= Instant::now();
        if self.replies == 0 || !(was_stuck || is_due) {
            return None;
        }
        self.caller.allowance().map(|it| it.charge_push(waiting_bytes, now_us()));
        Some((self.tag, self.give_nothing()))
    }

    /// Ends it.
    fn give_nothing(&mut self) -> Result<Push, Error> {
        self.replies = 0;
        self.caller.check_token(&self.caller.handle.catalog())?;
        self.give(
            &Stretch { changes: Vec::new(), bytes: 0, through: self.after },
            (None, None),
            Ok(None),
        )
    }

    fn poll_push(&mut self, cx: &mut Context<'_>) -> Poll<Result<Push, Error>> {
        if !self.wants_mark && self.alarm.as_mut().poll(cx).is_ready() {
            self.wants_mark = true;
            self.alarm.as_mut().reset(self.deadline);
        }
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(cx));
            self.pause = None;
        }
        let (wanted, all) = (
            (self.after, self.admitted.arrival, self.bytes, self.wants_mark),
            self.caller.subscriptions(),
        );
        let step = (self.caller.client(), &self.request);
        let Poll::Ready(news) = all.poll(&mut self.seat, wanted, step, cx) else {
            ready!(self.alarm.as_mut().poll(cx));
            if !self.wants_mark {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            return Poll::Ready(Err(self.admitted.time_out()));
        };
        let catalog = self.caller.handle.catalog();
        Poll::Ready(match news {
            News::Changes(stretch, leaders) => {
                self.caller.check_token(&catalog)?;
                match room_for_reply(&self.caller, stretch.bytes) {
                    Err(_) if !self.wants_mark => {
                        self.pause = Some(Box::pin(sleep_until(Instant::now() + ROOM_PERIOD)));
                        cx.waker().wake_by_ref();
                        return Poll::Pending;
                    }
                    room => self.give(&stretch, leaders, room),
                }
            }
            News::Over => self.give_nothing(),
            News::Failed(response) => {
                let reply = self.caller.reply(&self.admitted, response, &OnceCell::new(), &catalog);
                Err(WatchResponse::try_from(reply).expect_err("the step has failed"))
            }
        })
    }

    fn give(
        &mut self,
        stretch: &Stretch<Encoded>,
        leaders: Leaders,
        room: Result<Option<LargeReply>, Error>,
    ) -> Result<Push, Error> {
        let allowance = self.caller.allowance();
        let is_within_rate = allowance.is_none_or(|it| it.charge_push(stretch.bytes, now_us()));
        let room = room?;
        self.is_stuck = false;
        (self.after, self.bytes) = (stretch.through, self.bytes.saturating_sub(stretch.bytes));
        let most = if allowance.is_some() { MOST_PLAYER_BYTES } else { MOST_BYTES };
        let has_room = MOST_BYTES - self.bytes < most;
        let goes_on = is_within_rate && has_room && !self.wants_mark && !stretch.changes.is_empty();
        self.replies = if goes_on { self.replies - 1 } else { 0 };
        let [leader, successor] = [leaders.0, leaders.1].map(|it| it.map(|node| node.0.into()));
        let reply = Reply { tag: self.tag, successor, more: self.replies > 0, ..Reply::default() };
        let watch = WatchResponse { through: stretch.through, leader, changes: Vec::new() };
        Ok((encode(&reply, &watch, &stretch.changes), room))
    }
}

impl Stream for Pushed {
    type Item = (u64, Result<Push, Error>);

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.replies == 0 {
            return Poll::Ready(None);
        }
        let push = ready!(self.poll_push(cx));
        if push.is_err() {
            self.replies = 0;
        }
        Poll::Ready(Some((self.tag, push)))
    }
}

impl Drop for Pushed {
    fn drop(&mut self) {
        self.caller.forget(&self.admitted);
    }
}

/// Takes one step for a watch that has no batched stream. It shares the subscriptions too, so that a crowd of
/// such watchers costs the leader no more than one.
pub(in crate::frontend) async fn step_alone(
    caller: &Arc<Caller>,
    watch: WatchRequest,
    timeout: Duration,
) -> Result<WatchResponse, Error> {
    let arrived_us = now_us();
    let (admitted, request) = caller.admit_alone(call::Request::Watch(watch), timeout).await?;
    let Some(joined) = caller.subscriptions().join(&request, admitted.arrival) else {
        return caller.serve_alone((admitted, request), arrived_us).await;
    };
    let mut step = Pushed::new(caller, (0, 1), (admitted, request), joined);
    let (encoded, room) = step.next().await.expect("it has credit for a reply").1?;
    // The response's body takes room of its own.
    room.into_iter().for_each(|(room, _)| caller.connection.quota.give_back(room));
    let batch = ReplyBatch::decode(Bytes::from(encoded)).ok();
    let response = batch.and_then(|mut it| it.replies.pop()?.response);
    response.expect("it was encoded here").try_into()
}

/// Protobuf's fields may come in any order, so the changes are appended as they are.
fn encode(reply: &Reply, watch: &WatchResponse, changes: &[Encoded]) -> Vec<u8> {
    let watch_bytes = watch.encoded_len() + changes.iter().map(|it| it.bytes.len()).sum::<usize>();
    let reply_bytes =
        reply.encoded_len() + 1 + encoded_len_varint(watch_bytes as u64) + watch_bytes;
    let mut encoded = Vec::with_capacity(reply_bytes + 8);
    let begin = |field, bytes: usize, encoded: &mut Vec<u8>| {
        encode_key(field, WireType::LengthDelimited, encoded);
        encode_varint(bytes as u64, encoded);
    };
    begin(REPLIES_FIELD, reply_bytes, &mut encoded);
    reply.encode(&mut encoded).expect("a vector has room");
    begin(WATCH_FIELD, watch_bytes, &mut encoded);
    watch.encode(&mut encoded).expect("a vector has room");
    changes.iter().for_each(|change| encoded.extend_from_slice(&change.bytes));
    encoded
}
