//! A bank whose accounts trade with each other through a seed's faults, while they are read and moved.
//!
//! Every change to a purse also counts itself there, so each answer shows its place in that purse's order.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use edgeward_node::{Address, Answer, Failure, Fate, Operation};
use edgeward_store::{
    Action, ActionResult, Compare, Condition, Finding, Found, Item, Read, RequestId, Test,
    Transaction, Write,
};

use crate::agenda::{MS, Micros};
use crate::clients::Call;
use crate::plan::keyspace;
use crate::{Cluster, Plan, Sink, Violation};

const ACCOUNTS: usize = 21;
/// Trades that use different purses of an account do not wait for each other.
const PURSES: usize = 3;
const FIRST_GOLD: i64 = 30;
const CALLS: usize = 160;
/// Calls begin during this time, which is about that of the faults.
const BUSY_MS: u64 = 8000;

const CROWD_CALLS: usize = 40;
const CROWD_MS: u64 = 300;

/// Further calls, which all use one purse at about one time, so that they stand in line for it.
struct Crowd {
    purse: usize,
    account: usize,
    at_ms: u64,
}

/// An account's keys at the end.
type Book = BTreeMap<Bytes, Item>;

/// One call that was made.
struct Deal {
    call: usize,
    purse: usize,
    accounts: Vec<usize>,
    /// The key that it adds one to in each account, unless it only reads.
    receipt: Option<Bytes>,
}

/// A call that was answered, and its place in the order of each purse, by account and purse.
struct Placed(Range<Micros>, BTreeMap<(usize, usize), i64>);

/// Runs the bank in the plan's cluster, and returns how many trades applied.
pub fn run_bank(plan: Plan, sink: Option<Sink>) -> Result<usize, Violation> {
    let mut cluster = Cluster::new(plan, sink);
    cluster.create_keyspaces()?;
    let accounts =
        (0..ACCOUNTS).map(|it| cluster.open_account(it)).collect::<Result<Vec<_>, _>>()?;
    let mut deals: Vec<_> = (0..CALLS).filter_map(|_| cluster.plan_deal(&accounts, None)).collect();
    let crowd = Crowd {
        purse: cluster.dice.index(PURSES),
        account: cluster.dice.index(ACCOUNTS),
        at_ms: cluster.dice.within(0..=BUSY_MS - CROWD_MS),
    };
    deals.extend((0..CROWD_CALLS).filter_map(|_| cluster.plan_deal(&accounts, Some(&crowd))));
    cluster.run_with_faults()?;
    cluster.wait(BUSY_MS)?;
    cluster.recover()?;
    cluster.wait_until(|it| deals.iter().all(|deal| it.answer_to(deal.call).is_some()))?;
    let books =
        accounts.iter().map(|it| cluster.read_account(it)).collect::<Result<Vec<_>, _>>()?;
    for gold in (0..PURSES).map(gold) {
        check_total(books.iter().map(|it| number(Some(&it[&gold]))).sum())?;
    }
    let (mut applied, mut placed) = (0, Vec::new());
    for deal in &deals {
        let call = &cluster.clients.calls[deal.call];
        applied += usize::from(deal.check_receipts(call, &books)? && deal.accounts.len() > 1);
        placed.extend(deal.place(call)?);
    }
    check_order(placed)?;
    books.iter().try_for_each(|it| check_versions(it, &deals, &cluster))?;
    cluster.finish().map(|()| applied)
}

impl Cluster {
    fn open_account(&mut self, number: usize) -> Result<Address, Violation> {
        let tolerance = self.dice.pick(&self.plan.partitions).tolerance;
        let address = Address::new(keyspace(tolerance).into(), format!("account-{number}").into());
        let fill = |it| Action::Max { key: gold(it), value: FIRST_GOLD };
        let conditions = vec![Condition { key: gold(0), test: Test::Absent }];
        let open = Write::Transaction(Transaction {
            conditions,
            actions: (0..PURSES).map(fill).collect(),
        });
        self.insist_on(&address, |it| it.identify(&open)).map(|_| address)
    }

    /// A scan waits for every hold, so this also shows that none is left.
    fn read_account(&mut self, address: &Address) -> Result<Book, Violation> {
        let scan = Operation::Read(Read::Scan { start: Bytes::new(), end: None, limit: 0 });
        match self.insist_on(address, |_| scan.clone())? {
            Answer::Found(Found { finding: Finding::Items { items, .. }, .. }) => {
                Ok(items.into_iter().map(|it| (it.key.clone(), it)).collect())
            }
            other => Err(Violation::WrongAnswer(format!("a scan gave {other:?}"))),
        }
    }

    pub(crate) fn insist_on(
        &mut self,
        address: &Address,
        operation: impl Fn(&mut Self) -> Operation,
    ) -> Result<Answer, Violation> {
        let usual = std::mem::replace(&mut self.clients.unrecorded, address.clone());
        let answer = self.insist(None, operation);
        self.clients.unrecorded = usual;
        answer
    }

    /// Has a call made some time soon. `None` if it is a move.
    fn plan_deal(&mut self, addresses: &[Address], crowd: Option<&Crowd>) -> Option<Deal> {
        let (purse, first) =
            (self.dice.index(PURSES), self.dice.scale(1..=ACCOUNTS as u64) as usize);
        let count = self.dice.weighted(&[(1, 30), (2, 55), (3, 5), (ACCOUNTS, 10)]);
        let stride = self.dice.pick(&[1, 2, ACCOUNTS - 1]);
        let mut accounts = Vec::from_iter((0..count).map(|it| (first + it * stride) % ACCOUNTS));
        if let Some(crowd) = crowd.filter(|it| !accounts.contains(&it.account)) {
            accounts[self.dice.index(count)] = crowd.account;
        }
        let purse = crowd.map_or(purse, |it| it.purse);
        let is_change = self.dice.percent(if count == 2 { 85 } else { 40 });
        let receipt =
            is_change.then(|| Bytes::from(format!("receipt/{}", self.clients.calls.len())));
        let amount = self.dice.within(1..=30 / count as u64) as i64;
        let part = |(at, account): (usize, &usize)| {
            let delta = if at == 0 { amount * (1 - count as i64) } else { amount };
            (&addresses[*account], steps(purse, receipt.clone(), delta))
        };
        let parts = Vec::from_iter(accounts.iter().enumerate().map(part));
        let node = self.dice.pick_from(self.all().iter())?;
        let (site, is_move) = (self.site_of(node), self.dice.percent(8));
        let mut operation = match &parts[..] {
            _ if is_move => {
                Operation::Move { site: self.topology.site(site).name.clone(), id: None }
            }
            [(_, only)] if is_change => self.identify(&Write::Transaction(only.clone())),
            [_] => Operation::Read(Read::Get { key: counter(purse) }),
            _ => self.draw_trade(node, &parts),
        };
        let delay_ms =
            self.dice.within(crowd.map_or(0..=BUSY_MS, |it| it.at_ms..=it.at_ms + CROWD_MS));
        let later = |id: &mut RequestId| *id = RequestId::new(id.issued_ms() + delay_ms, id.0);
        match &mut operation {
            Operation::Write { id, .. } => later(id),
            Operation::Trade(trade) => later(&mut trade.id),
            _ => {}
        }
        let (address, timeout_ms) = (Some(parts[0].0.clone()), self.dice.pick(&[150, 2000, 4000]));
        let call = Call { address, timeout_ms, tries_left: 4, ..Call::new(None, operation, site) };
        let call = self.begin_call(call, delay_ms * MS);
        if self.dice.percent(20) {
            let hedge_ms = delay_ms + self.dice.scale(1..=200);
            self.agenda.after(hedge_ms * MS, crate::agenda::Event::Attempt(call));
        }
        (!is_move).then_some(Deal { call, purse, accounts, receipt })
    }
}

impl Deal {
    /// Returns whether it applied. It must have done so once in all its accounts or in none, as its caller was told.
    fn check_receipts(&self, call: &Call, books: &[Book]) -> Result<bool, Violation> {
        let Some(receipt) = &self.receipt else { return Ok(false) };
        let times = |account: &usize| books[*account].get(receipt).map(|it| number(Some(it)));
        let times = Vec::from_iter(self.accounts.iter().map(times));
        let has_applied = times[0].is_some();
        let is_as_told = match &call.result {
            Some(Ok(Answer::Written(it))) => has_applied == it.failed_condition.is_none(),
            Some(Err(failure)) if failure.fate() != Fate::Refused => {
                !has_applied || call.doubts > 0
            }
            _ => false,
        };
        match is_as_told && times.iter().all(|it| *it == has_applied.then_some(1)) {
            true => Ok(has_applied),
            false => Err(Violation::WrongAnswer(format!(
                "{receipt:?} applied {times:?}, and gave {:?}",
                call.result
            ))),
        }
    }

    fn place(&self, call: &Call) -> Result<Option<Placed>, Violation> {
        let value = |result: &ActionResult| match result {
            ActionResult::Added { sum } => *sum,
            ActionResult::Got(item) => number(item.as_ref()),
            other => unreachable!("no step gives {other:?}"),
        };
        let counts = match &call.result {
            Some(Ok(Answer::Found(Found { finding: Finding::Item(it), .. }))) => {
                vec![number(it.as_ref())]
            }
            Some(Ok(Answer::Written(it))) if it.failed_condition.is_none() => {
                // The frontend takes that mark out.
                let ([results @ .., ActionResult::Keyspaces(_)] | results) = &it.results[..];
                let parts = results.chunks(results.len() / self.accounts.len());
                if self.accounts.len() == ACCOUNTS {
                    check_total(parts.clone().map(|it| value(&it[1])).sum())?;
                }
                parts.map(|it| value(&it[0])).collect()
            }
            Some(Err(failure @ Failure::Rejected(_))) if failure.fate() == Fate::Refused => {
                return Err(Violation::WrongAnswer(format!("the bank was told: {failure}")));
            }
            _ => return Ok(None),
        };
        // A read comes just after the change that it saw.
        let places = counts.into_iter().map(|it| 2 * it + i64::from(self.receipt.is_none()));
        let purses = self.accounts.iter().map(|it| (*it, self.purse));
        Ok(Some(Placed(call.due..call.answered_at, purses.zip(places).collect())))
    }
}

/// There must be one order of all calls that agrees with every purse's, and with real time.
fn check_order(mut placed: Vec<Placed>) -> Result<(), Violation> {
    let precedes = |one: &Placed, other: &Placed| {
        one.0.end < other.0.start
            || one.1.iter().any(|(purse, place)| other.1.get(purse).is_some_and(|it| place < it))
    };
    placed.sort_by_key(|it| it.0.start);
    while let Some(first) =
        placed.iter().position(|it| !placed.iter().any(|other| precedes(other, it)))
    {
        placed.remove(first);
    }
    placed.first().map_or(Ok(()), |Placed(span, _)| {
        Err(Violation::WrongAnswer(format!("the bank's calls from {span:?} on have no order")))
    })
}

/// A change that began after another's answer has a later version, whichever purses they used.
fn check_versions(book: &Book, deals: &[Deal], cluster: &Cluster) -> Result<(), Violation> {
    let change =
        |it: &Deal| Some((book.get(it.receipt.as_ref()?)?, &cluster.clients.calls[it.call]));
    let mut changes = Vec::from_iter(deals.iter().filter_map(change));
    changes.sort_by_key(|(receipt, _)| receipt.version);
    let mut last_begun = 0;
    for (Item { key, .. }, call) in changes {
        if matches!(call.result, Some(Ok(_))) && call.answered_at < last_begun {
            return Err(Violation::WrongAnswer(format!(
                "{key:?} got its version after its answer"
            )));
        }
        last_begun = last_begun.max(call.due);
    }
    Ok(())
}

fn check_total(total: i64) -> Result<(), Violation> {
    let is_whole = total == FIRST_GOLD * ACCOUNTS as i64;
    is_whole.then_some(()).ok_or(Violation::WrongAnswer(format!("the bank had {total} gold")))
}

/// Each begins with the counter and the gold.
fn steps(purse: usize, receipt: Option<Bytes>, delta: i64) -> Transaction {
    let Some(receipt) = receipt else {
        let actions = [counter(purse), gold(purse)].map(|key| Action::Get { key }).into();
        return Transaction { conditions: Vec::new(), actions };
    };
    let test = Test::Integer(Compare::GreaterOrEqual, -delta);
    let changes = [(counter(purse), 1), (gold(purse), delta), (receipt, 1)];
    let actions = changes.map(|(key, delta)| Action::Add { key, delta }).into();
    Transaction { conditions: vec![Condition { key: gold(purse), test }], actions }
}

fn gold(purse: usize) -> Bytes {
    format!("gold/{purse}").into()
}

fn counter(purse: usize) -> Bytes {
    format!("changes/{purse}").into()
}

fn number(item: Option<&Item>) -> i64 {
    item.map_or(0, |it| {
        String::from_utf8_lossy(&it.value).parse().expect("the bank has only numbers")
    })
}
