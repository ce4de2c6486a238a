//! What the clients saw from the start of the trouble on, and the limits that it is held to.

use std::fmt;

use edgeward_client::api::Reason;
use edgeward_client::{Error, went_unanswered};

use crate::agenda::{MS, Micros, SECOND};

/// A request that takes longer than this is late. A healthy zone takes a few milliseconds.
const LATE: Micros = 50 * MS;
/// The zone is normal in a period of this length if at most one in 100 of its requests is late or fails.
const PERIOD: Micros = 100 * MS;
const SILENT_CALLS_LISTED: usize = 5;

/// What came of an [`crate::Overload`]. Times count from the start of the trouble.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The requests that ended in each second.
    pub seconds: Vec<Second>,
    /// The requests that failed with no word from any node, or never ended.
    pub unanswered: u64,
    /// When the first few of those ended, and where they had been sent.
    pub silent_calls: Vec<String>,
    /// The calls that nodes read, and the requests that they forwarded.
    pub attempts: u64,
    /// The most that any node held at once in its sockets, in unanswered requests and for its disk.
    pub bytes_held: usize,
    /// Those that a candidate won. Handoffs do not count.
    pub elections: u64,
    /// How often a node found a peer to be down.
    pub silences: u64,
    /// The longest time by which a node's answer left after the timeout of its call.
    pub latest_answer_ms: u64,
    /// When the last of the [`crate::Overload::visits`] ended.
    pub visits_ms: u64,
    /// The longest that any other request took.
    pub slowest_ms: u64,
    /// How many requests started in each [`PERIOD`], and how many of them were late or failed.
    periods: Vec<(u64, u64)>,
}

/// The requests that ended in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Second {
    pub succeeded: u64,
    pub failed: u64,
    /// Those of the failed whose reason was `overloaded`.
    pub overloaded: u64,
}

/// What an [`Outcome`] must meet. Whatever they are, no request may go unanswered.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most requests that may fail.
    pub failed: u64,
    /// The fewest requests that must succeed in each of the first so many seconds.
    pub goodput: (u64, usize),
    /// See [`Outcome::normal_after_ms`].
    pub normal_after_ms: u64,
    /// See [`Outcome::attempts_per_success`].
    pub attempts_per_success: f64,
    /// See [`Outcome::bytes_held`].
    pub bytes_held: usize,
    /// See [`Outcome::elections`].
    pub elections: u64,
}

impl Outcome {
    pub(super) fn record(
        &mut self,
        started: Option<Micros>,
        ended: Micros,
        result: &Result<(), Error>,
    ) {
        let second = grow_to(&mut self.seconds, ended / SECOND);
        second.succeeded += u64::from(result.is_ok());
        second.failed += u64::from(result.is_err());
        let is_overloaded = |error: &Error| error.reason() == Reason::Overloaded;
        second.overloaded += u64::from(result.as_ref().is_err_and(is_overloaded));
        if let Some(error) = result.as_ref().err().filter(|it| went_unanswered(it)) {
            self.unanswered += 1;
            let trace = || format!("at {} ms: {}", ended / MS, error.message);
            self.silent_calls.extend((self.silent_calls.len() < SILENT_CALLS_LISTED).then(trace));
        }
        let Some(started) = started else {
            self.visits_ms = ended / MS;
            return;
        };
        self.slowest_ms = self.slowest_ms.max((ended - started) / MS);
        let (all, bad) = grow_to(&mut self.periods, started / PERIOD);
        *all += 1;
        *bad += u64::from(result.is_err() || ended - started > LATE);
    }

    /// How many requests failed.
    pub fn failed(&self) -> u64 {
        self.seconds.iter().map(|second| second.failed).sum()
    }

    /// The fewest requests that succeeded in any of the first `seconds`.
    pub fn least_goodput(&self, seconds: usize) -> u64 {
        let goodput = |at| self.seconds.get(at).map_or(0, |second: &Second| second.succeeded);
        (0..seconds).map(goodput).min().unwrap_or(u64::MAX)
    }

    /// The share of the requests that started from this second on which were late or failed.
    pub fn late_share_from(&self, second: usize) -> f64 {
        let periods = self.periods.iter().skip(second * (SECOND / PERIOD) as usize);
        let (all, bad) = periods.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        bad as f64 / all as f64
    }

    /// From when on 99% of the requests that started in each tenth of a second succeeded within 50 ms.
    pub fn normal_after_ms(&self) -> u64 {
        let last_bad = self.periods.iter().rposition(|(all, bad)| bad * 100 > *all);
        last_bad.map_or(0, |period| (period as u64 + 1) * PERIOD / MS)
    }

    /// It is one if no work is wasted. A request that fails in its client costs no attempt.
    pub fn attempts_per_success(&self) -> f64 {
        let succeeded: u64 = self.seconds.iter().map(|second| second.succeeded).sum();
        self.attempts as f64 / succeeded.max(1) as f64
    }

    /// The names of the limits that it does not meet.
    pub fn broken(&self, limits: &Limits) -> Vec<&'static str> {
        let checks = [
            ("unanswered", self.unanswered == 0),
            ("failed", self.failed() <= limits.failed),
            ("goodput", self.least_goodput(limits.goodput.1) >= limits.goodput.0),
            ("normal_after_ms", self.normal_after_ms() <= limits.normal_after_ms),
            ("attempts_per_success", self.attempts_per_success() <= limits.attempts_per_success),
            ("bytes_held", self.bytes_held <= limits.bytes_held),
            ("elections", self.elections <= limits.elections),
        ];
        checks.iter().filter(|(_, is_met)| !is_met).map(|it| it.0).collect()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { unanswered, bytes_held, elections, silences, latest_answer_ms, .. } = self;
        let (failed, normal_after_ms) = (self.failed(), self.normal_after_ms());
        let goodput: Vec<_> = self.seconds.iter().map(|second| second.succeeded).collect();
        let in_second = |periods: &[(u64, u64)]| periods.iter().map(|it| it.1).sum::<u64>();
        let bad: Vec<_> = self.periods.chunks((SECOND / PERIOD) as usize).map(in_second).collect();
        write!(
            f,
            "failed {failed}, unanswered {unanswered}, normal_after_ms {normal_after_ms}, \
             attempts_per_success {:.2}, bytes_held {bytes_held}, elections {elections}, \
             silences {silences}, latest_answer_ms {latest_answer_ms}, goodput {goodput:?}, late or failed {bad:?}",
            self.attempts_per_success()
        )?;
        self.silent_calls.iter().try_for_each(|it| write!(f, "\n  unanswered {it}"))
    }
}

fn grow_to<T: Default>(list: &mut Vec<T>, index: u64) -> &mut T {
    list.resize_with(list.len().max(index as usize + 1), T::default);
    &mut list[index as usize]
}
