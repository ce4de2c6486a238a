//! A trade is one transaction, at one moment between its call and its answer.
//!
//! **For a trade that applies, that moment is the commit of its decision.** One transaction on what all its
//! partitions hold just then must apply too. From then on they owe its parts: each must write exactly
//! that, once, before anybody is told so. Any other answer must be that
//! of one transaction at some moment since the call, with the parts that were owed by then.
//!
//! **If one part has joined a line, the moment is that of joining.** All other parts must hold their keys from then until
//! the decision. That part must apply in its turn, with its conditions holding, and give what it gives then.
//!
//! **A request ID changes each partition at most once,** whatever writes and trades it is sent with.
//!
//! Each part also goes into its partition's history, which holds reads, writes and watchers to it.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_history::{Effect, Items};
use edgeward_node::{Answer, Failure, Fate, Ticket, Trade};
use edgeward_paxos::PartitionId;
use edgeward_store::{Body, Clock, Command, Level, Rejection, RequestId, State, TradeStep, Write};

use super::history::{Made, written};
use super::shadow::{Shadow, Sight};
use super::steps::{Steps, UNKNOWN_VERSION, Verdict, verdict};
use super::{Violation, expiry};
use crate::agenda::Micros;
use crate::{Rare, Tally};

/// Counts the slots of all partitions, in the order in which they were first applied.
type Moment = u64;

static EMPTY: Items = Items::new();

#[derive(Default)]
pub(crate) struct Trades {
    now: Moment,
    shadows: BTreeMap<PartitionId, Shadow>,
    /// What each partition has held since each moment, with the parts that it owed.
    pasts: BTreeMap<PartitionId, Vec<(Moment, Items)>>,
    /// By [`deal_key`].
    deals: BTreeMap<RequestId, Deal>,
    asked_at: BTreeMap<Ticket, Moment>,
    owed: Vec<Debt>,
    /// By their attempts.
    places: BTreeMap<RequestId, Place>,
    /// The writes that have had a result, which a later slot only repeats.
    taken: BTreeSet<(PartitionId, RequestId)>,
    /// The requests that have made a version in each partition.
    spent: BTreeSet<(PartitionId, RequestId)>,
}

struct Deal {
    id: RequestId,
    parts: Vec<Part>,
    first_asked: (Moment, Micros),
    /// How many of its attempts have not been refused.
    doubts: u32,
    /// When each attempt was asked that has not been told that it left nothing.
    unrefused: BTreeMap<Ticket, Moment>,
    /// Whether a decider has logged its result at a level that keeps those of views.
    is_kept: bool,
    /// The level at which it was decided, if it has applied.
    applied: Option<Level>,
    /// Whether a caller has been told that it never will.
    is_denied: bool,
}

struct Part {
    partition: PartitionId,
    body: Body,
    steps: Steps,
    effects: Vec<Effect>,
    /// The version that it made, and when.
    made: Option<(u64, Micros)>,
}

/// A part that has joined a line.
struct Place {
    partition: PartitionId,
    steps: Steps,
    /// The partitions that held keys for its attempt just then.
    holders: BTreeSet<PartitionId>,
}

struct Debt {
    partition: PartitionId,
    attempt: RequestId,
    trade: RequestId,
    part: usize,
}

impl Trades {
    /// A generation of a partition begins with this state.
    pub(crate) fn begin(&mut self, id: PartitionId, state: State, ends_ms: Option<u64>) {
        self.shadows.insert(id, Shadow::new(state, ends_ms));
    }

    pub(crate) fn asked(&mut self, ticket: Ticket, trade: &Trade, now: Micros) {
        let parts = trade.parts.iter().map(|it| Part {
            partition: it.address.id(),
            body: it.body.clone(),
            steps: Steps::of_part(&it.body),
            effects: Vec::new(),
            made: None,
        });
        let first_asked = (self.now, now);
        let new = || Deal {
            id: trade.id,
            parts: parts.collect(),
            first_asked,
            doubts: 0,
            unrefused: BTreeMap::new(),
            is_kept: false,
            applied: None,
            is_denied: false,
        };
        let deal = self.deals.entry(key_of(trade)).or_insert_with(new);
        deal.doubts += 1;
        deal.unrefused.insert(ticket, self.now);
        self.asked_at.insert(ticket, self.now);
    }

    pub(super) fn committed(
        &mut self,
        id: PartitionId,
        command: &Command,
        (now, tally): (Micros, &mut Tally),
    ) -> Result<(), Violation> {
        if !self.shadows.contains_key(&id) {
            return Ok(());
        }
        let wrong = |why| Violation::WrongAnswer(format!("in {id}, {why}: {command:?}"));
        if let Command::Write { clock, .. } | Command::Tick(clock) | Command::Retire(clock) =
            command
        {
            self.tick(id, *clock, tally).map_err(wrong)?;
            self.note_moment([id]);
        }
        if let Command::Lapse(clock) = command {
            let shadow = self.shadows.get_mut(&id).expect("it has begun");
            let (before, _) = shadow.apply(command);
            expiry::check_lapse(before, &shadow.sight, *clock).map_err(wrong)?;
            self.note_moment([id]);
            return Ok(());
        }
        self.apply(id, command, now, tally).map_err(wrong)
    }

    /// Takes the expiry with which a command begins.
    fn tick(&mut self, id: PartitionId, clock: Clock, tally: &mut Tally) -> Result<(), String> {
        let shadow = self.shadows.get_mut(&id).expect("it has begun");
        let ((before, _), after) = (shadow.apply(&Command::Tick(clock)), &shadow.sight);
        if !before.holds.is_empty() && first_expiry_ms(&before).is_some_and(|it| it <= clock.now_ms)
        {
            tally.note(Rare::DueBesideHold);
        }
        expiry::check_tick(&before, after, clock)
    }

    fn apply(
        &mut self,
        id: PartitionId,
        command: &Command,
        now: Micros,
        tally: &mut Tally,
    ) -> Result<(), String> {
        let shadow = self.shadows.get_mut(&id).expect("it has begun");
        let ((before, result), after) = (shadow.apply(command), shadow.sight.clone());
        let (Command::Write { id: request, body, clock }, Some(Ok(_))) = (command, result) else {
            return Ok(());
        };
        let (level, write) = (shadow.state().level(), body.decode().expect("it had a result"));
        let steps = match &write {
            Write::Transaction(it) => Some(Steps::new(it)),
            Write::Trade { part, .. } if !part.is_empty() => {
                Some(Steps::of_part(&Body::try_from(part.clone()).expect("it had a result")))
            }
            _ => None,
        };
        if let Some(steps) = steps.clone().filter(|_| after.line.len() > before.line.len()) {
            let holders = self.shadows.iter().filter(|it| it.1.sight.holds.contains(request));
            let holders = holders.map(|it| *it.0).collect();
            self.places.insert(*request, Place { partition: id, steps, holders });
        }
        // Below that level only leaders guard against it, by what they have applied so far.
        if let Some(steps) = steps
            && (self.taken.insert((id, *request)) || *request == RequestId::REPEATABLE)
            && level >= Level::THIRD
        {
            expiry::check_use(&steps, (&before, &after), *clock)?;
        }
        if !body.is_trade() && after.version > before.version {
            self.spend(id, *request)?;
        }
        if let Write::Trade { step, .. } = &write
            && let TradeStep::Decide(decision) = &**step
            && let Some(deal) = self.deals.get_mut(&deal_key(*request, decision.fingerprint))
        {
            deal.is_kept |= level.keeps_views();
        }
        let mut changed = vec![id];
        if let Write::Trade { step, .. } = write
            && let TradeStep::Decide(decision) = *step
            && after.decisions.difference(&before.decisions).next().is_some()
            // A view that finds partitions busy makes a trade of its own, which writes nothing.
            && let trade = deal_key(*request, decision.fingerprint)
            && self.deals.contains_key(&trade)
        {
            if self.places.contains_key(&decision.attempt)
                && !before.holds.contains(&decision.attempt)
            {
                return Err(
                    "a trade in a line was decided after its decider's hold had ended".into()
                );
            }
            changed = self.decide(trade, decision.attempt, level)?;
            tally.note(Rare::Traded);
        }
        let is_over = |it: &mut Debt| it.partition == id && !after.holds.contains(&it.attempt);
        for debt in Vec::from_iter(self.owed.extract_if(.., is_over)) {
            if before.line.contains(&debt.attempt) {
                self.take_turn(&debt, &before)?;
                if !after.line.is_empty() {
                    tally.note(Rare::TradedInLine);
                }
            }
            self.pay(&debt, &before, &after, now)?;
            if after.version > before.version {
                self.spend(id, self.deals[&debt.trade].id)?;
            }
        }
        self.note_moment(changed);
        Ok(())
    }

    fn spend(&mut self, partition: PartitionId, id: RequestId) -> Result<(), String> {
        let is_new = id == RequestId::REPEATABLE || self.spent.insert((partition, id));
        is_new.then_some(()).ok_or_else(|| format!("{id:?} has changed it twice"))
    }

    /// Returns the trade's partitions.
    fn decide(
        &mut self,
        trade: RequestId,
        attempt: RequestId,
        level: Level,
    ) -> Result<Vec<PartitionId>, String> {
        let (deal, place) = (&self.deals[&trade], self.places.get(&attempt));
        if place
            .is_some_and(|it| deal.parts.iter().any(|part| !it.holders.contains(&part.partition)))
        {
            return Err("a part joined a line before all others held their keys".into());
        }
        // What is owed behind it in its line does not count. What is owed ahead counts in its turn.
        let items = |id| match place.filter(|it| it.partition == id) {
            Some(_) => &self.shadows[&id].sight.items,
            None => self.held_at(id, self.now),
        };
        let verdict =
            verdict(&Vec::from_iter(deal.parts.iter().map(|it| (&it.steps, items(it.partition)))));
        let deal = self.deals.get_mut(&trade).expect("it was asked for");
        if deal.applied.replace(level).is_some() || deal.is_denied || deal.doubts == 0 {
            return Err("a trade applied again, or after it was refused".into());
        }
        let Verdict::Applies(effects) = verdict else {
            return Err(format!("a trade applied where one transaction {verdict:?}"));
        };
        for (number, (part, effects)) in deal.parts.iter_mut().zip(effects).enumerate() {
            part.effects = effects;
            let partition = part.partition;
            self.owed.push(Debt { partition, attempt, trade, part: number });
        }
        Ok(deal.parts.iter().map(|it| it.partition).collect())
    }

    /// Only now are the sums of a part in a line known. Nobody who is still ahead of it may alter them.
    fn take_turn(&mut self, debt: &Debt, before: &Sight) -> Result<(), String> {
        let part = &mut self.deals.get_mut(&debt.trade).expect("it has applied").parts[debt.part];
        let now = verdict(&[(&part.steps, &before.items)]);
        for ahead in before.line.iter().take_while(|it| **it != debt.attempt) {
            let mut items = before.items.clone();
            self.places[ahead].steps.apply(&mut items, UNKNOWN_VERSION);
            if verdict(&[(&part.steps, &items)]) != now {
                return Err(format!(
                    "{:?} applied before {ahead:?}, which is ahead of it",
                    debt.attempt
                ));
            }
        }
        let Verdict::Applies(effects) = now else {
            return Err(format!("in its turn, one transaction {now:?}"));
        };
        let sums = part.effects.iter_mut().zip(effects.concat());
        sums.filter(|it| matches!(it.1, Effect::Added { .. })).for_each(|(due, sum)| *due = sum);
        Ok(())
    }

    /// The command that ends a hold must write its part, as it would have at the decision.
    fn pay(
        &mut self,
        debt: &Debt,
        before: &Sight,
        after: &Sight,
        now: Micros,
    ) -> Result<(), String> {
        let part = &mut self.deals.get_mut(&debt.trade).expect("it has applied").parts[debt.part];
        let mut due = before.items.clone();
        if part.steps.apply(&mut due.clone(), UNKNOWN_VERSION) != part.effects {
            return Err(format!("the keys of {:?} changed after its decision", debt.trade));
        }
        part.steps.apply(&mut due, after.version);
        part.made = (after.version > before.version).then_some((after.version, now));
        if due == after.items {
            return Ok(());
        }
        Err(format!("{:?} applied, but not its part {:?}", debt.trade, part.steps))
    }

    fn note_moment(&mut self, changed: impl IntoIterator<Item = PartitionId>) {
        self.now += 1;
        for id in changed {
            let mut items = self.shadows.get(&id).map_or(&EMPTY, |it| &it.sight.items).clone();
            for debt in self.owed.iter().filter(|it| it.partition == id) {
                self.deals[&debt.trade].parts[debt.part].steps.apply(&mut items, UNKNOWN_VERSION);
            }
            if *self.held_at(id, self.now) != items {
                self.pasts.entry(id).or_default().push((self.now, items));
            }
        }
    }

    fn past(&self, id: PartitionId) -> &[(Moment, Items)] {
        self.pasts.get(&id).map_or(&[], Vec::as_slice)
    }

    fn held_at(&self, id: PartitionId, moment: Moment) -> &Items {
        let past = self.past(id);
        past[..past.partition_point(|it| it.0 <= moment)].last().map_or(&EMPTY, |it| &it.1)
    }

    fn verdict_at(&self, deal: &Deal, moment: Moment) -> Verdict {
        let parts = deal.parts.iter().map(|it| (&it.steps, self.held_at(it.partition, moment)));
        verdict(&Vec::from_iter(parts))
    }

    /// What one transaction would have given at each moment from `since` on.
    fn verdicts(&self, deal: &Deal, since: Moment) -> impl Iterator<Item = Verdict> {
        let changes = deal.parts.iter().flat_map(|it| self.past(it.partition)).map(|it| it.0);
        let moments = std::iter::once(since).chain(changes.filter(move |it| *it > since));
        moments.map(|it| self.verdict_at(deal, it))
    }

    /// Takes the end of one attempt. `level` is one that every node has known of since the run began.
    pub(crate) fn answered(
        &mut self,
        (ticket, trade): (Ticket, &Trade),
        result: &Result<Answer, Failure>,
        level: Level,
    ) -> Result<(), Violation> {
        let key = key_of(trade);
        let (asked_at, deal) = (self.asked_at.remove(&ticket), &self.deals[&key]);
        // A view reads anew, unless a log has kept the result of an attempt that was not refused.
        let is_view = trade.only_reads();
        let kept_since =
            deal.unrefused.values().copied().filter(|_| deal.is_kept && trade.has_own_id);
        let since =
            kept_since.chain(asked_at).min().filter(|_| is_view).unwrap_or(deal.first_asked.0);
        let was_ever = |test: &dyn Fn(Verdict) -> bool| self.verdicts(deal, since).any(test);
        let (is_right, is_denial) = match result {
            Ok(Answer::Written(it)) if let Some(failed) = it.failed_condition => {
                (was_ever(&|it| matches!(it, Verdict::Fails(all) if all.contains(&failed))), true)
            }
            Ok(Answer::Written(it)) if is_view => {
                let told = written(it).effects;
                (was_ever(&|it| matches!(it, Verdict::Applies(all) if all.concat() == told)), false)
            }
            Ok(Answer::Written(it)) => (self.is_whole(key, &written(it).effects), false),
            Ok(_) => (false, false),
            Err(Failure::Rejected(Rejection::NotAnInteger { action })) => {
                // Below that level a holder's error does not wait for the other parts' conditions.
                (level < Level::THIRD || was_ever(&|it| it == Verdict::Stops(*action)), true)
            }
            Err(_) => (true, false),
        };
        let deal = self.deals.get_mut(&key).expect("it was asked for");
        deal.is_denied |= is_denial;
        if result.as_ref().is_err_and(|it| it.fate() != Fate::Unknown) {
            deal.doubts -= 1;
            deal.unrefused.remove(&ticket);
        }
        if is_right && (deal.applied.is_none() || !deal.is_denied && deal.doubts > 0) {
            return Ok(());
        }
        let parts = Vec::from_iter(
            deal.parts.iter().map(|it| (it.partition, &it.steps, &it.effects, it.made)),
        );
        let kind = if is_view { "view" } else { "trade" };
        Err(Violation::WrongAnswer(format!(
            "no moment explains the {kind} of request {}: {result:?}, for {parts:?}",
            ticket.0
        )))
    }

    /// Whether every part has been written, and gave what the caller is told.
    fn is_whole(&self, trade: RequestId, told: &[Effect]) -> bool {
        let deal = &self.deals[&trade];
        let Some(level) = deal.applied else { return false };
        let is_owed = |it: &Debt| it.trade == trade && !deal.parts[it.part].body.only_reads();
        let due = deal.parts.iter().flat_map(|part| part.effects.iter().map(move |it| (part, *it)));
        let is_told = |((part, due), told): ((&Part, Effect), &Effect)| match (part.made, told) {
            (Some((version, _)), _) if level >= Level::THIRD => at_version(due, version) == *told,
            (_, Effect::Got(Some(item))) => at_version(due, item.version) == *told,
            _ => due == *told,
        };
        !self.owed.iter().any(is_owed)
            && due.clone().count() == told.len()
            && due.zip(told).all(is_told)
    }

    /// A partition that still has a hold, or owes a part.
    pub(crate) fn unsettled(&self) -> Option<PartitionId> {
        let held = self.shadows.iter().find(|it| !it.1.sight.holds.is_empty());
        held.map(|it| *it.0).or(self.owed.first().map(|it| it.partition))
    }

    /// Whether a partition still has something that was to expire by this time.
    pub(crate) fn is_overdue(&self, id: PartitionId, by_ms: u64) -> bool {
        self.shadows
            .get(&id)
            .and_then(|it| first_expiry_ms(&it.sight))
            .is_some_and(|it| it <= by_ms)
    }

    pub(super) fn made(&self) -> impl Iterator<Item = Made<'_>> {
        self.deals.iter().flat_map(|(id, deal)| {
            (1..).zip(&deal.parts).filter_map(move |(number, part): (u128, _)| {
                let (version, at) = part.made?;
                let effects = part.effects.iter().map(|it| at_version(*it, version)).collect();
                Some(Made {
                    partition: part.partition,
                    // Far above the serial numbers of the clients' own.
                    id: RequestId(id.0 ^ number << 48),
                    body: &part.body,
                    span: deal.first_asked.1..at,
                    written: edgeward_history::Written { version, failed_condition: None, effects },
                })
            })
        })
    }
}

/// Tells apart the trades that have one request ID.
fn deal_key(id: RequestId, fingerprint: u64) -> RequestId {
    RequestId(id.0 ^ u128::from(fingerprint))
}

fn key_of(trade: &Trade) -> RequestId {
    deal_key(trade.id, edgeward_schema::trade::fingerprint(trade))
}

fn first_expiry_ms(sight: &Sight) -> Option<u64> {
    sight.expiries_ms.iter().map(|it| it.1).chain(sight.end_ms).min()
}

/// The effect of a part that turned out to make `version`.
fn at_version(mut effect: Effect, version: u64) -> Effect {
    if let Effect::Got(Some(item)) = &mut effect
        && item.version == UNKNOWN_VERSION
    {
        item.version = version;
    }
    effect
}
