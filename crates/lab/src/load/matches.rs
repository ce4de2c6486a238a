//! Matches: partitions with issued names, which are played for a while and then end.
//!
//! A match makes one request at a time, and each of its writes adds one to a counter. So its task knows
//! what every answer must be, and judges them itself. A million matches would not fit in the history.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytes::Bytes;
use edgeward_api::action_result::Kind;
use edgeward_api::{Error, Fate, Keyspace, Reason, RequestId, WriteResponse};
use edgeward_client::{Client, Issued, Partition, Transaction};
use edgeward_link::Alarm;
use futures_util::{StreamExt, stream};
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::generator::{Generator, HEAL_PATIENCE, RETRY_PAUSE, poisson_gap_us};
use super::played::{CLOCK_ERROR_MS, Deletion, Played};
use crate::bins::second;
use crate::plan::{Class, micros};
use crate::scenario::Matches;
use crate::tally::{Count, Measure};

const COUNTER: &str = "turns";
/// How long a request is repeated under its ID. A match that outlasts this in a fault is abandoned.
const PATIENCE: Duration = Duration::from_secs(20);
const SET_UP_PATIENCE: Duration = Duration::from_secs(90);
/// The lifetime that is asked for, beyond the time for which the match is played.
const SPARE_LIFETIME: Duration = Duration::from_secs(2);
/// One match in this many repeats its creating call from another zone.
const REPEATED_ONE_IN: u32 = 20;
const REVISITED_AT_ONCE: usize = 32;

struct Match {
    generator: Rc<Generator>,
    rng: SmallRng,
    class: Class,
    /// What the counter may be. It is a range after a write whose outcome stayed unknown.
    turns: RangeInclusive<i64>,
    deletion: Deletion,
}

/// Issues one name of each class, which creates the registries of this client's zone.
pub(crate) async fn prepare_matches(generator: Rc<Generator>) -> Result<()> {
    let (Some(matches), client) = (&generator.plan.scenario.matches, &generator.client) else {
        return Ok(());
    };
    if let Some(ttl_s) = matches.result_ttl_s {
        let (name, result_ttl_ms) = (keyspace(matches, Class::Local).into(), micros(ttl_s) / 1000);
        let keyspace = Keyspace { name, f_d: 1, f_z: 0, result_ttl_ms, ..Keyspace::default() };
        let create = || client.create_keyspace(keyspace.clone());
        insist(SET_UP_PATIENCE, create).await.context("cannot create the matches' keyspace")?;
    }
    for (class, _) in rates(matches).into_iter().filter(|(_, per_s)| *per_s > 0.0) {
        let issue =
            || client.issue(keyspace(matches, class), SPARE_LIFETIME * 10, Transaction::new());
        insist(SET_UP_PATIENCE, || issue().into_future()).await.context("cannot begin a match")?;
    }
    Ok(())
}

/// Begins this client's share of the matches when each is due, and waits until all have ended.
pub(super) async fn host(generator: Rc<Generator>) -> Result<()> {
    let (plan, clock) = (&generator.plan, generator.desk.run_clock.get());
    let Some(matches) = &plan.scenario.matches else { return Ok(()) };
    let stream = u64::from(generator.site.0) << 32 | generator.client_index as u64;
    let (mut rng, mut alarm) = (SmallRng::seed_from_u64(!plan.seed ^ stream), Alarm::new()?);
    let per_s = (matches.per_s + matches.regional_per_s) * plan.client_share(generator.site);
    let (mut tasks, mut due_us) = (JoinSet::new(), poisson_gap_us(per_s, &mut rng));
    while due_us < matches.until_us(plan.measured.end) {
        clock.wait(&mut alarm, due_us).await;
        let class = rates(matches).choose_weighted(&mut rng, |it| it.1)?.0;
        let (generator, own) = (Rc::clone(&generator), SmallRng::from_rng(&mut rng));
        let new = Match { generator, rng: own, class, turns: 0..=0, deletion: Deletion::Unasked };
        tasks.spawn_local(new.run(due_us));
        while let Some(result) = tasks.try_join_next() {
            result?;
        }
        due_us += poisson_gap_us(per_s, &mut rng);
    }
    tasks.join_all().await;
    Ok(())
}

/// Reads every match that this client began. One that has finished must say so, which takes a quorum too.
pub(crate) async fn revisit_matches(generator: Rc<Generator>) -> Result<()> {
    let generator = &*generator;
    let (played, patience) = (generator.played.take(), &Cell::new(HEAL_PATIENCE));
    let read = |played: Played| async move {
        let matches = generator.plan.scenario.matches.as_ref().expect("the scenario has matches");
        let partition =
            generator.client.partition(keyspace(matches, played.class), played.name.clone());
        let found = insist(patience.get(), || partition.get(COUNTER).into_future()).await;
        let mut tally = generator.desk.tally.borrow_mut();
        let is_right = match &found {
            Ok(found) => found.item.as_ref().is_some_and(|it| played.may_count(&it.value)),
            Err(error) if error.reason() == Reason::Finished => played.may_have_finished(unix_ms()),
            Err(error) => {
                // The others have had that time too.
                if !patience.take().is_zero() {
                    eprintln!("the match {played:?} still refuses: {error}");
                }
                tally.unavailable_after_heal += 1;
                return;
            }
        };
        if !is_right {
            tally.complain(format!("the match {played:?}: after the faults a read gave {found:?}"));
        }
    };
    stream::iter(played).for_each_concurrent(REVISITED_AT_ONCE, read).await;
    Ok(())
}

impl Match {
    async fn run(mut self, due_us: u64) {
        let generator = Rc::clone(&self.generator);
        let matches = generator.plan.scenario.matches.as_ref().expect("the scenario has matches");
        let life =
            Duration::from_secs_f64(self.rng.random_range(matches.life_s[0]..=matches.life_s[1]));
        let guest =
            generator.neighbours.in_another_zone(&generator.plan, generator.site, &mut self.rng);
        let Some(issued) = self.begin(matches, due_us, life, guest.as_ref()).await else { return };
        if let Err(error) = self.play(matches, &issued, life, guest).await
            && error.reason() == Reason::Finished
            && unix_ms() + CLOCK_ERROR_MS < issued.ends_at_ms
        {
            self.complain(&issued.partition, "it finished before its time");
        }
        let (Self { class, turns, deletion, .. }, name) = (self, issued.partition.name());
        // The name would keep the whole buffer that it was received in.
        let (name, ends_at_ms) = (Bytes::copy_from_slice(name), issued.ends_at_ms);
        generator.played.borrow_mut().push(Played { class, name, turns, deletion, ends_at_ms });
    }

    /// Asks for the name, and times that from when it was due.
    async fn begin(
        &mut self,
        matches: &Matches,
        due_us: u64,
        life: Duration,
        guest: Option<&Client>,
    ) -> Option<Issued> {
        let (generator, id) = (Rc::clone(&self.generator), RequestId::generate());
        let (keyspace, zone) = (keyspace(matches, self.class), generator.client.zone());
        let issue = |client: &Client| {
            let issue =
                client.issue(keyspace, life + SPARE_LIFETIME, Transaction::new().add(COUNTER, 1));
            issue
                .prefix("match")
                .request_id(id)
                .birth_zone(&zone)
                .timeout(generator.deadline())
                .into_future()
        };
        let first = issue(&generator.client).await;
        self.meter_birth(due_us, first.is_ok());
        let issued = match self.count_failure(first) {
            Ok(issued) => issued,
            Err(_) => insist(PATIENCE, || issue(&generator.client)).await.ok()?,
        };
        self.judge_turn(&issued.partition, &issued.written);
        if let Some(guest) = guest.filter(|_| self.rng.random_ratio(1, REPEATED_ONE_IN))
            && let Ok(again) = issue(guest).await
            && (again.partition.name(), again.written.version) != (issued.partition.name(), 1)
        {
            self.complain(&issued.partition, &format!("a retry of its creation gave {again:?}"));
        }
        Some(issued)
    }

    /// Takes turns until its time is up, and then deletes it or lets it expire.
    async fn play(
        &mut self,
        matches: &Matches,
        issued: &Issued,
        life: Duration,
        guest: Option<Client>,
    ) -> Result<(), Error> {
        let (mut home, name) = (issued.partition.clone(), issued.partition.name());
        let away = guest.map(|client| client.partition(home.keyspace(), name.clone()));
        let [is_joined, moves] =
            [matches.joined_share, matches.moved_share].map(|it| self.rng.random_bool(it));
        let began = tokio::time::Instant::now();
        for turn in 1..=matches.turns {
            let at = began + life * turn / (matches.turns + 1);
            if !self.wait_until(at).await {
                break;
            }
            if let Some(away) = away.as_ref().filter(|_| moves && turn == matches.turns.div_ceil(2))
            {
                let moved =
                    away.move_to(away.client().site()).timeout(self.generator.deadline()).await;
                self.note(if moved.is_ok() { Count::MovedMatches } else { Count::FailedMoves });
                home = away.clone();
            }
            self.take_turn(away.as_ref().filter(|_| is_joined && turn % 2 == 1).unwrap_or(&home))
                .await?;
        }
        if self.wait_until(began + life).await && self.rng.random() {
            return Ok(());
        }
        let id = RequestId::generate();
        self.deletion = Deletion::InDoubt;
        insist(PATIENCE, || home.delete_partition().request_id(id).into_future()).await?;
        self.deletion = Deletion::Confirmed;
        if let Ok(found) = away.as_ref().filter(|_| is_joined).unwrap_or(&home).get(COUNTER).await {
            self.complain(&home, &format!("after its deletion a read gave {found:?}"));
        }
        Ok(())
    }

    async fn take_turn(&mut self, partition: &Partition) -> Result<(), Error> {
        let (id, deadline) = (RequestId::generate(), self.generator.deadline());
        let turn = || {
            partition
                .transact(Transaction::new().add(COUNTER, 1))
                .request_id(id)
                .timeout(deadline)
                .into_future()
        };
        let written = match self.count_failure(turn().await) {
            Ok(written) => Ok(written),
            Err(_) => insist(PATIENCE, turn).await,
        };
        match &written {
            Ok(written) => self.judge_turn(partition, written),
            Err(_) => self.turns = *self.turns.start()..=self.turns.end() + 1,
        }
        written.map(drop)
    }

    fn judge_turn(&mut self, partition: &Partition, written: &WriteResponse) {
        let expected = self.turns.start() + 1..=self.turns.end() + 1;
        match written.results.first().and_then(|result| result.kind.as_ref()) {
            Some(&Kind::Sum(sum)) if expected.contains(&sum) && written.version == sum as u64 => {
                self.turns = sum..=*expected.end();
            }
            _ => self.complain(partition, &format!("turn {expected:?} gave {written:?}")),
        }
    }

    /// Returns false, as the load ends, if that comes first.
    async fn wait_until(&self, at: tokio::time::Instant) -> bool {
        let left_us = self.generator.plan.measured.end.saturating_sub(self.generator.now_us());
        let end = tokio::time::Instant::now() + Duration::from_micros(left_us);
        tokio::time::sleep_until(at.min(end)).await;
        at < end
    }

    fn meter_birth(&self, due_us: u64, is_answered: bool) {
        let Generator { plan, site, desk, .. } = &*self.generator;
        let (latency, tally) =
            (is_answered.then(|| self.generator.now_us() - due_us), &mut desk.tally.borrow_mut());
        tally.count(Count::Matches, second(due_us), is_answered.into());
        let zone = plan.zone_of(*site);
        match self.class {
            Class::Local if plan.is_cut_off(*site, due_us) => {
                tally.time(Measure::CutOffFirstWrite, latency);
            }
            _ if !plan.steady.contains(&due_us) => {}
            Class::Local => tally.time(Measure::FirstWrite, latency),
            Class::Regional => {
                let Some(nearest) = plan.nearest_live_zone(zone, due_us) else { return };
                let round_trip_us = plan.round_trip_us(zone, nearest);
                tally.time(
                    Measure::RegionalFirstWriteRtts,
                    latency.map(|it| it * 1000 / round_trip_us),
                );
            }
        }
    }

    fn count_failure<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        result.inspect_err(|error| {
            self.generator.note_error(error);
            self.note(Count::FailedRequests);
        })
    }

    fn note(&self, count: Count) {
        self.generator.desk.tally.borrow_mut().count(count, second(self.generator.now_us()), 1);
    }

    fn complain(&self, partition: &Partition, what: &str) {
        self.generator.desk.tally.borrow_mut().complain(format!("the match {partition:?}: {what}"));
    }
}

/// Repeats a call for as long as that can help.
async fn insist<T, F>(patience: Duration, call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let give_up = Instant::now() + patience;
    let is_passing = |error: &Error| {
        error.fate() != Fate::Refused
            && !matches!(error.reason(), Reason::Finished | Reason::RequestIdExpired)
    };
    loop {
        match call().await {
            Err(error) if is_passing(&error) && Instant::now() < give_up => {
                sleep(RETRY_PAUSE).await;
            }
            result => return result,
        }
    }
}

fn rates(matches: &Matches) -> [(Class, f64); 2] {
    [(Class::Local, matches.per_s), (Class::Regional, matches.regional_per_s)]
}

fn keyspace(matches: &Matches, class: Class) -> &'static str {
    if class == Class::Local && matches.result_ttl_s.is_some() {
        "matches"
    } else {
        class.keyspace()
    }
}

fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
