//! The open loop's plain reads and writes that have yet to be answered.
//!
//! They have no task each, which would cost the lab more than the SDK does. Each travels with its
//! callback, and comes back with its answer through one queue.

use std::rc::Rc;
use std::time::Duration;

use edgeward_api::{Error, call::Request, reply::Response};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use super::generator::{Generator, PendingWrite};
use super::meter::Sent;
use super::workload::Query;
use super::{watch, wire};

/// How long a write with an unknown outcome is sent again. Its result is kept for twice as long.
const RESOLVE_PATIENCE: Duration = Duration::from_secs(60);

pub(super) enum Asked {
    Write(PendingWrite),
    Read(Query),
}

pub(super) struct Answer {
    sent: Sent,
    asked: Asked,
    invoked_us: u64,
    result: Result<Response, Error>,
}

pub(super) struct InFlight {
    generator: Rc<Generator>,
    /// The open loop bounds this, and so the queue.
    count: usize,
    done: UnboundedSender<Answer>,
    answers: UnboundedReceiver<Answer>,
}

impl InFlight {
    pub(super) fn new(generator: &Rc<Generator>) -> Self {
        let (done, answers) = unbounded_channel();
        Self { generator: Rc::clone(generator), count: 0, done, answers }
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn send(&mut self, sent: Sent, asked: Asked) {
        let generator = &self.generator;
        generator.meter_sending(&sent);
        let request: Request = match &asked {
            Asked::Write(pending) => pending.request(&generator.plan),
            Asked::Read(query) => query.request(wire::address(&generator.plan, sent.number)),
        };
        let traced = sent.traced_client(&generator.client);
        let (done, invoked_us) = (self.done.clone(), generator.desk.clock.now_us());
        let answer = move |result| _ = done.send(Answer { sent, asked, invoked_us, result });
        self.count += 1;
        traced.as_ref().unwrap_or(&generator.client).start_first(
            request,
            generator.deadline(),
            answer,
        );
    }

    /// Waits for an answer, and takes it with all others that have come. Writes that are left in
    /// doubt go on in `tasks`.
    pub(super) async fn take_answers(&mut self, tasks: &mut JoinSet<()>) {
        let mut next = self.answers.recv().await;
        while let Some(answer) = next {
            self.count -= 1;
            self.settle(answer, tasks);
            next = self.answers.try_recv().ok();
        }
    }

    fn settle(&self, Answer { sent, asked, invoked_us, result }: Answer, tasks: &mut JoinSet<()>) {
        let generator = &self.generator;
        generator.note_result(sent.number, invoked_us, generator.deadline(), &result);
        match asked {
            Asked::Read(query) => {
                let found = generator.end_read(sent.number, &query, invoked_us, result);
                generator.meter(&sent, found.is_some());
            }
            Asked::Write(mut pending) => {
                let response = generator.end_write(&mut pending, invoked_us, result);
                generator.meter(&sent, response.is_some());
                match response {
                    Some(response) => watch::expect(generator, &sent, &response),
                    // It has failed, but learning its outcome makes the history's check exact.
                    None if pending.in_doubt => {
                        let generator = Rc::clone(generator);
                        tasks.spawn_local(async move {
                            generator.insist(&mut pending, RESOLVE_PATIENCE).await;
                        });
                    }
                    None => {}
                }
            }
        }
    }
}
