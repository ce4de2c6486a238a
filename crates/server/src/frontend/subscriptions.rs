//! A node's subscriptions: one watch of its own for each partition and prefix that its clients watch.
//!
//! A subscription takes ordinary steps, one at a time, and only when one of its watchers has had all
//! that it holds. Each change is encoded once, as it arrives. The node and the leader see nothing of
//! the watchers, however many they are. [`Recent`] says why they are given the right changes.
//! A failure is told only to those who had joined before its step began. The others take another step.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::WatchResponse;
use edgeward_flow::{Recent, Stretch};
use edgeward_link::now_us;
use edgeward_node::{Answer, Client, Operation, PartitionId, Request, Response};
use edgeward_store::{Date, Version};
use edgeward_topology::NodeId;
use prost::Message;
use slab::Slab;
use tokio::sync::mpsc;

use super::answers;
use super::arrival::{Arrival, date_now};
use crate::{NodeHandle, ReplySink, Trace};

/// A leader holds a step for 5 s if it has this long.
const STEP_TIMEOUT_MS: u32 = 6700;
/// A subscription that has had no answer for this long may be cut off, and gives no progress mark.
const CURRENT_US: u64 = 8_000_000;
/// How long it waits for a watcher to come back with its next step.
const IDLE_US: u64 = 2_000_000;
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// What a change takes besides its bytes.
const OVERHEAD_BYTES: usize = 96;

/// The partition, the prefix, and whether the watchers have no say in where it is led.
type Key = (PartitionId, Bytes, bool);

/// Their answers are taken in on the runtime of the first watcher.
pub(super) struct Subscriptions {
    handle: NodeHandle,
    most_bytes: usize,
    /// How many steps have begun, which numbers the next.
    steps: AtomicU64,
    table: Mutex<Table>,
}

/// It is locked before a subscription is.
#[derive(Default)]
struct Table {
    by_key: HashMap<Key, Arc<Subscription>>,
    /// Those that have a step under way, by its tag, and when that began.
    stepping: Slab<(Arc<Subscription>, Date)>,
    /// What those of `by_key` keep.
    bytes: usize,
    sink: Option<ReplySink>,
}

/// One watcher's place in a subscription.
pub(super) struct Seat {
    subscription: Arc<Subscription>,
    /// The steps from this number on began after it had arrived.
    first_later: u64,
}

struct Subscription {
    key: Key,
    state: Mutex<State>,
}

struct State {
    recent: Recent<Encoded>,
    /// As of the last answer, of which there may be none.
    answered_us: Option<u64>,
    leaders: Leaders,
    is_stepping: bool,
    /// The number of its last step.
    step: u64,
    waiting: Vec<Waker>,
    /// Why it has left the table. With no failure, its watchers only need to step again.
    end: Option<Option<Box<Response>>>,
}

/// One change, as a field of a `WatchResponse`.
#[derive(Clone)]
pub(super) struct Encoded {
    pub(super) bytes: Bytes,
    /// When it was erased, or else when its step began, since an answer can be taken however late. For a newer
    /// token only the leader can tell.
    stood: Date,
}

/// The partition's leader and its successor.
pub(super) type Leaders = (Option<NodeId>, Option<NodeId>);

/// What a subscription has for one watcher.
pub(super) enum News {
    /// There are none in a progress mark.
    Changes(Stretch<Encoded>, Leaders),
    /// What the watcher's own step would have failed with.
    Failed(Response),
    /// It cannot serve this watcher any more.
    Over,
}

impl Subscriptions {
    pub(super) fn new(handle: NodeHandle, most_bytes: usize) -> Arc<Self> {
        Arc::new(Self { handle, most_bytes, steps: AtomicU64::new(0), table: Mutex::default() })
    }

    /// A seat in the one that can serve a step, and the step's version. With `None` the step must go to the node.
    pub(super) fn join(&self, request: &Request, arrival: Arrival) -> Option<(Seat, u64)> {
        let Operation::Changes { after, prefix } = &request.operation else { return None };
        if *after == Operation::FROM_NOW {
            return None;
        }
        let key = (request.address.id(), prefix.clone(), request.origin == NodeId::NOBODY);
        let first_later = self.steps.load(Ordering::SeqCst);
        Some((Seat { subscription: self.covering(key, after.0, arrival)?, first_later }, after.0))
    }

    fn covering(&self, key: Key, after: u64, arrival: Arrival) -> Option<Arc<Subscription>> {
        let mut table = self.table();
        if table.bytes > self.most_bytes {
            return None;
        }
        let new = |key: &Key| Subscription::new(key.clone(), after);
        let subscription = table.by_key.entry(key).or_insert_with_key(new);
        let is_covered = subscription.state().after(after, arrival, usize::MAX).is_some();
        is_covered.then(|| subscription.clone())
    }

    /// What follows `after`. With `wants_mark` it waits for no change, if the subscription is current.
    /// A watcher that must wait lends its request for the subscription's next step.
    pub(super) fn poll(
        self: &Arc<Self>,
        seat: &mut Seat,
        wanted @ (after, arrival, most_bytes, wants_mark): (u64, Arrival, usize, bool),
        (client, request): (Client, &Request),
        cx: &Context<'_>,
    ) -> Poll<News> {
        let subscription = &seat.subscription;
        let mut state = subscription.state();
        let Some(stretch) = state.after(after, arrival, most_bytes) else {
            return Poll::Ready(News::Over);
        };
        let is_current = || state.answered_us.is_some_and(|it| now_us() < it + CURRENT_US);
        match &state.end {
            _ if !stretch.changes.is_empty() => {}
            Some(Some(_)) if state.step < seat.first_later => {
                drop(state);
                let Some(next) = self.covering(subscription.key.clone(), after, arrival) else {
                    return Poll::Ready(News::Over);
                };
                seat.subscription = next;
                return self.poll(seat, wanted, (client, request), cx);
            }
            Some(Some(failure)) => return Poll::Ready(News::Failed((**failure).clone())),
            Some(None) => return Poll::Ready(News::Over),
            None if wants_mark && is_current() => {}
            None => {
                state.waiting.push(cx.waker().clone());
                if !std::mem::replace(&mut state.is_stepping, true) {
                    state.step = self.steps.fetch_add(1, Ordering::SeqCst);
                    // The first watcher's mark waits for the first answer.
                    let timeout_ms =
                        state.answered_us.map_or(request.timeout_ms, |_| STEP_TIMEOUT_MS);
                    drop(state);
                    let (after, prefix) = (Version(stretch.through), subscription.key.1.clone());
                    let operation = Operation::Changes { after, prefix };
                    self.step(
                        subscription,
                        client,
                        Request { timeout_ms, operation, ..request.clone() },
                    );
                }
                return Poll::Pending;
            }
        }
        Poll::Ready(News::Changes(stretch, state.leaders))
    }

    fn step(self: &Arc<Self>, subscription: &Arc<Subscription>, client: Client, request: Request) {
        let mut table = self.table();
        let tag = table.stepping.insert((subscription.clone(), date_now(&self.handle))) as u64;
        let sink = table.sink.get_or_insert_with(|| {
            let (sink, answers) = mpsc::unbounded_channel();
            tokio::spawn(take_answers(Arc::downgrade(self), answers));
            sink
        });
        self.handle.submit(client, vec![(tag, request)], sink);
    }

    fn on_answer(&self, tag: u64, response: Response) {
        let Response { leader, successor, result } = response;
        let (subscription, began) = self.table().stepping.remove(tag as usize);
        let told = match result {
            Ok(Answer::Changes(mut told)) => {
                let stood = told.take_erasure().unwrap_or(began);
                let changes = told.changes.into_iter().map(|it| encode(it, stood));
                Ok((Vec::from_iter(changes), told.through))
            }
            result => Err(Box::new(Response { leader, successor, result })),
        };
        let (mut table, now_us) = (self.table(), now_us());
        let mut state = subscription.state();
        let is_full = table.bytes > self.most_bytes;
        table.bytes -= state.recent.bytes();
        match told {
            Ok((changes, through)) if !is_full => {
                state.recent.extend(changes, through.0, now_us);
                table.bytes += state.recent.bytes();
                (state.answered_us, state.leaders) = (Some(now_us), (leader, successor));
            }
            told => {
                table.by_key.remove(&subscription.key);
                // Only those who have had all of it would have met this failure.
                (state.recent, state.end) = (Recent::new(state.recent.through()), Some(told.err()));
            }
        }
        state.is_stepping = false;
        let waiting = std::mem::take(&mut state.waiting);
        drop((state, table));
        waiting.into_iter().for_each(Waker::wake);
    }

    /// Ends those for whose next step nobody has asked. No watcher waits on them.
    fn sweep(&self) {
        let (table, now_us) = (&mut *self.table(), now_us());
        table.by_key.retain(|_, subscription| {
            let mut state = subscription.state();
            let is_idle = !state.is_stepping
                && match state.answered_us {
                    Some(answered_us) => answered_us + IDLE_US < now_us,
                    None => Arc::strong_count(subscription) == 1,
                };
            if is_idle {
                // A watcher whose client reads nothing must not keep the changes.
                table.bytes -= std::mem::replace(&mut state.recent, Recent::new(u64::MAX)).bytes();
            }
            !is_idle
        });
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no holder panics")
    }
}

impl Seat {
    /// The size of the changes that wait for it.
    pub(super) fn waiting_bytes(&self, after: u64) -> usize {
        self.subscription.state().recent.after(after, usize::MAX).map_or(0, |it| it.bytes)
    }
}

impl Subscription {
    fn new(key: Key, after: u64) -> Arc<Self> {
        let (recent, waiting) = (Recent::new(after), Vec::new());
        let (answered_us, leaders, is_stepping, step, end) = Default::default();
        let state =
            Mutex::new(State { recent, answered_us, leaders, is_stepping, step, waiting, end });
        Arc::new(Self { key, state })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    fn after(&self, after: u64, arrival: Arrival, most_bytes: usize) -> Option<Stretch<Encoded>> {
        let stretch = self.recent.after(after, most_bytes)?;
        stretch.changes.iter().all(|it| !arrival.is_after(it.stood)).then_some(stretch)
    }
}

fn encode(change: edgeward_store::Change, stood: Date) -> (u64, usize, Encoded) {
    let version = change.version.0;
    let alone = WatchResponse { changes: vec![answers::change(change)], ..Default::default() };
    let encoded = alone.encode_to_vec();
    (version, encoded.len() + OVERHEAD_BYTES, Encoded { bytes: encoded.into(), stood })
}

async fn take_answers(
    all: Weak<Subscriptions>,
    mut answers: mpsc::UnboundedReceiver<Vec<(u64, Response, Trace)>>,
) {
    let mut sweeps = tokio::time::interval(SWEEP_PERIOD);
    sweeps.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let answered = tokio::select! {
            Some(answered) = answers.recv() => Some(answered),
            _ = sweeps.tick() => None,
        };
        let Some(all) = all.upgrade() else { return };
        match answered {
            Some(answered) => answered.into_iter().for_each(|(tag, it, _)| all.on_answer(tag, it)),
            None => all.sweep(),
        }
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::{Address, Catalog, Failure};
    use edgeward_store::{Change, Changes};
    use edgeward_topology::{Topology, TopologyFile};

    use super::*;
    use crate::NodePort;

    struct Bench(Arc<Subscriptions>, NodePort);

    fn step(after: u64) -> Request {
        let operation = Operation::Changes { after: Version(after), prefix: Bytes::new() };
        let address = Address::new("local".into(), "raid".into());
        Request { address, origin: NodeId(0), player: None, timeout_ms: 6000, operation }
    }

    impl Bench {
        fn new(most_bytes: usize) -> Self {
            let file = TopologyFile::grid([1, 1, 3], |_, _| 0, |_| Default::default());
            let catalog = Arc::new(Catalog::founding(Topology::new(file).unwrap()));
            let (handle, port) = NodeHandle::new(NodeId(0), catalog);
            Self(Subscriptions::new(handle, most_bytes), port)
        }

        fn told(&self, seat: &mut Seat, after: u64, wants_mark: bool) -> String {
            let (cx, wanted) = (
                Context::from_waker(Waker::noop()),
                (after, Arrival::default(), usize::MAX, wants_mark),
            );
            match self.0.poll(seat, wanted, (Client::LOCAL, &step(after)), &cx) {
                Poll::Ready(News::Changes(it, _)) => {
                    format!("{} to {}", it.changes.len(), it.through)
                }
                Poll::Ready(News::Failed(_)) => "failed".into(),
                Poll::Ready(News::Over) => "over".into(),
                Poll::Pending => "nothing".into(),
            }
        }

        /// Answers the only step that the node has been asked for, with the next version or a failure.
        fn answer(&mut self, after: u64, fails: bool) {
            let requests = self.1.submissions.try_recv().unwrap().requests;
            assert!(
                self.1.submissions.is_empty() && requests[0].1.operation == step(after).operation
            );
            let through = Version(after + 1);
            let changes = vec![Change { version: through, edits: Vec::new() }];
            let result = if fails {
                Err(Failure::TimedOut)
            } else {
                Ok(Answer::Changes(Changes { changes, through }))
            };
            self.0.on_answer(requests[0].0, Response::of(result));
        }
    }

    #[tokio::test]
    async fn a_crowd_shares_one_step_and_gets_no_mark_from_a_node_that_hears_nothing() {
        let mut bench = Bench::new(1 << 20);
        let mut crowd =
            Vec::from_iter((0..100).map(|_| bench.0.join(&step(7), Arrival::default()).unwrap().0));
        assert!(crowd.iter_mut().all(|it| bench.told(it, 7, true) == "nothing"));
        bench.answer(7, false);
        assert!(crowd.iter_mut().all(|it| bench.told(it, 7, false) == "1 to 8"));
        assert_eq!(
            [6, 7, 8, 9].map(|it| bench.0.join(&step(it), Arrival::default()).is_some()),
            [false, true, true, false]
        );
        assert_eq!([true, false].map(|it| bench.told(&mut crowd[0], 8, it)), ["0 to 8", "nothing"]);
        bench.answer(8, true);
        assert_eq!([7, 8].map(|it| bench.told(&mut crowd[0], it, true)), ["over", "failed"]);
        assert!(bench.0.join(&step(6), Arrival::default()).is_some() && bench.0.table().bytes == 0);
    }

    #[tokio::test]
    async fn a_failure_is_not_told_to_those_who_joined_after_its_step_began() {
        for (fails_again, told) in [(false, "1 to 8"), (true, "failed")] {
            let mut bench = Bench::new(1 << 20);
            let join = |bench: &Bench| bench.0.join(&step(7), Arrival::default()).unwrap().0;
            let mut early = join(&bench);
            assert_eq!(bench.told(&mut early, 7, false), "nothing");
            let mut late = [join(&bench), join(&bench)];
            bench.answer(7, true);
            assert_eq!(bench.told(&mut early, 7, false), "failed");
            assert!(late.iter_mut().all(|it| bench.told(it, 7, false) == "nothing"));
            bench.answer(7, fails_again);
            assert!(late.iter_mut().all(|it| bench.told(it, 7, false) == told));
        }
    }

    #[tokio::test]
    async fn a_change_is_as_old_as_its_step_however_late_the_answer_is_taken() {
        let mut bench = Bench::new(1 << 20);
        let mut seat = bench.0.join(&step(7), Arrival::default()).unwrap().0;
        bench.1.publish_time(1_000_000, now_us());
        assert_eq!(bench.told(&mut seat, 7, false), "nothing");
        bench.1.publish_time(9_000_000, now_us());
        bench.answer(7, false);
        let token = |issued_ms| Arrival::now(&bench.0.handle).with_token(issued_ms);
        let is_served = |issued_ms| bench.0.join(&step(7), token(issued_ms)).is_some();
        assert_eq!([1_000_000, 5_000_000].map(is_served), [true, false]);
    }

    #[tokio::test]
    async fn beyond_its_memory_it_sends_watchers_to_the_leader() {
        let mut bench = Bench::new(1);
        let mut seat = bench.0.join(&step(7), Arrival::default()).unwrap().0;
        for after in [7, 8] {
            assert_eq!(bench.told(&mut seat, after, false), "nothing");
            bench.answer(after, false);
            assert_eq!(bench.0.join(&step(8), Arrival::default()).is_some(), after == 8);
        }
        assert_eq!(bench.told(&mut seat, 8, false), "over");
    }
}
