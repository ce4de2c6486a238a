//! Drives [`Nearby`] in a task of its own, so that a read which it can answer takes no turn of the node.

use std::time::Duration;

use edgeward_link::now_us;
use edgeward_nearby::{Nearby, Output, Setting};
use edgeward_node::{Catalog, Operation, Response};
use tokio::sync::mpsc;

use crate::handle::Submission;
use crate::{NodeHandle, ReplySink, Trace};

type Replies = Vec<(u64, Response, Trace)>;

/// Serves every [`Operation::Recent`] that is submitted, and keeps answers that take up to `most_bytes`.
pub(crate) async fn serve(handle: NodeHandle, most_bytes: usize) {
    let mut submissions = handle.take_recent_reads();
    let mut nearby = Nearby::<(u64, ReplySink)>::new(most_bytes);
    let (own_sink, mut responses) = mpsc::unbounded_channel::<Replies>();
    loop {
        let wait_us = nearby.next_due_us().map(|it| it.saturating_sub(now_us()));
        let due = tokio::time::sleep(Duration::from_micros(wait_us.unwrap_or(0)));
        tokio::select! {
            Some(Submission { requests, sink, client, .. }) = submissions.recv() => {
                let catalog = handle.catalog();
                let at = setting(&handle, &catalog);
                for (tag, request) in requests {
                    let Operation::Recent(it) = request.operation else { unreachable!("it was sorted out") };
                    nearby.on_read((tag, sink.clone()), client, request.address, *it, at);
                }
            }
            Some(responses) = responses.recv() => {
                let catalog = handle.catalog();
                let at = setting(&handle, &catalog);
                responses.into_iter().for_each(|(number, it, _)| nearby.on_response(number, &it, at));
            }
            () = due, if wait_us.is_some() => nearby.on_time(setting(&handle, &handle.catalog())),
        }
        let mut batches: Vec<(ReplySink, Replies)> = Vec::new();
        while let Some(output) = nearby.poll() {
            match output {
                Output::Ask(number, client, request) => {
                    handle.submit_to_node(client, vec![(number, request)], &own_sink);
                }
                Output::Answer((tag, sink), response) => {
                    let reply = (tag, response, Trace::default());
                    match batches.last_mut().filter(|it| it.0.same_channel(&sink)) {
                        Some((_, replies)) => replies.push(reply),
                        None => batches.push((sink, vec![reply])),
                    }
                }
            }
        }
        // A client that has hung up needs no answer.
        batches.into_iter().for_each(|(sink, replies)| drop(sink.send(replies)));
    }
}

fn setting<'a>(handle: &NodeHandle, catalog: &'a Catalog) -> Setting<'a> {
    Setting { now_us: now_us(), me: handle.me(), catalog, is_serving: handle.takes_requests() }
}
