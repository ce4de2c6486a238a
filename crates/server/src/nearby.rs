//! Drives [`Nearby`] in a task of its own, so that a read which it can answer takes no turn of the node.

use std::time::Duration;

use edgeward_link::now_us;
use edgeward_nearby::{Nearby, Output, Setting};
use edgeward_node::{Catalog, Operation, Response};
use tokio::sync::mpsc;

use crate::handle::Submission;
use crate::{NodeHandle, ReplySink, Trace};

/// The other clocks count whole milliseconds.
const ROUNDING_US: i64 = 2000;

type Replies = Vec<(u64, Response, Trace)>;

/// Serves every [`Operation::Recent`] that is submitted, and keeps answers that take up to `most_bytes`.
pub(crate) async fn serve(handle: NodeHandle, most_bytes: usize) {
    let mut submissions = handle.take_recent_reads();
    let mut nearby = Nearby::<(u64, ReplySink)>::new(most_bytes);
    let (own_sink, mut responses) = mpsc::unbounded_channel::<Replies>();
    let mut clock = AgeClock::default();
    loop {
        let wait_us = nearby.next_due_us().map(|it| it.saturating_sub(now_us() + clock.hidden_us));
        let due = tokio::time::sleep(Duration::from_micros(wait_us.unwrap_or(0)));
        tokio::select! {
            Some(Submission { requests, sink, client, .. }) = submissions.recv() => {
                let catalog = handle.catalog();
                let at = setting(&handle, &mut clock, &catalog);
                for (tag, request) in requests {
                    let Operation::Recent(it) = request.operation else { unreachable!("it was sorted out") };
                    nearby.on_read((tag, sink.clone()), client, request.address, *it, at);
                }
            }
            Some(responses) = responses.recv() => {
                let catalog = handle.catalog();
                let at = setting(&handle, &mut clock, &catalog);
                responses.into_iter().for_each(|(number, it, _)| nearby.on_response(number, &it, at));
            }
            () = due, if wait_us.is_some() => nearby.on_time(setting(&handle, &mut clock, &handle.catalog())),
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

fn setting<'a>(handle: &NodeHandle, clock: &mut AgeClock, catalog: &'a Catalog) -> Setting<'a> {
    let monotonic_us = now_us();
    let agreed_ms = handle.has_agreed_time().then(|| handle.unix_ms());
    let now_us = clock.read(monotonic_us, [Some(handle.wall_ms()), agreed_ms]);
    Setting { now_us, me: handle.me(), catalog, is_serving: handle.takes_requests() }
}

/// Counts all the time that any clock shows to have passed, since a hypervisor can hide a pause from the monotonic one.
/// A clock that jumps makes answers seem older than they are, which costs a read at their leaders.
#[derive(Default)]
struct AgeClock {
    hidden_us: u64,
    /// How far the wall clock and the agreed time were ahead of the monotonic clock.
    leads_us: [Option<i64>; 2],
}

impl AgeClock {
    fn read(&mut self, monotonic_us: u64, others_ms: [Option<u64>; 2]) -> u64 {
        for (before_us, other_ms) in self.leads_us.iter_mut().zip(others_ms) {
            let Some(other_ms) = other_ms else { continue };
            let lead_us = other_ms as i64 * 1000 - monotonic_us as i64;
            let step_us = lead_us - *before_us.get_or_insert(lead_us);
            if step_us.abs() > ROUNDING_US {
                *before_us = Some(lead_us);
                self.hidden_us += step_us.max(0) as u64;
            }
        }
        monotonic_us + self.hidden_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_that_only_the_wall_clock_or_the_peers_show_counts_and_no_step_back_undoes_it() {
        let mut clock = AgeClock::default();
        let readings = [
            (0, [Some(50_000), Some(70_000)], 0),
            (900, [Some(50_000), Some(70_001)], 900),
            (1000, [Some(60_001), None], 10_001_000),
            (2000, [Some(40_002), Some(70_002)], 10_002_000),
            (3000, [Some(40_003), Some(75_003)], 15_003_000),
            (4000, [Some(41_004), Some(75_004)], 16_004_000),
        ];
        for (monotonic_us, others_ms, now_us) in readings {
            assert_eq!(clock.read(monotonic_us, others_ms), now_us);
        }
    }
}
