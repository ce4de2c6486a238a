//! What one player may use of this node.
//!
//! An allowance belongs to a signing key and a subject. A player therefore gains nothing by opening
//! more connections or by logging in again. Nodes do not share allowances.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};

use edgeward_api::{Error, MAX_REQUEST_BYTES, Reason};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A player who has been idle may spend this much of its rate at once.
const BURST_US: u64 = 2_000_000;
/// So many bytes cost as much as a request.
pub(super) const UNIT_BYTES: usize = 1024;
/// Refusing is work too. Beyond this multiple of the rate, the node stops reading.
const INTAKE_FACTOR: u64 = 10;
/// How much of the node's pools for uploads and replies one player may fill. The largest request fits.
const MAX_BUFFERED_BYTES: usize = 12 << 20;
/// An issued name takes room in a registry that all share, so this much of its lifetime costs as
/// much as a request. It is counted apart, so that a long lifetime holds up nothing but other names.
const LIFETIME_MS_PER_UNIT: u64 = 300_000;
/// At the default rate, the longest lifetime can be asked for three times at once, retries included.
const NAMES_BURST_US: u64 = 200_000_000;
const MIN_SWEEP: usize = 1024;

/// What a player can hold open.
#[derive(Clone, Copy)]
pub(super) enum Resource {
    Connection,
    /// Any gRPC or HTTP request, a watch or a batched stream included.
    Request,
    /// Fewer, since each has queues of its own.
    Stream,
}

impl Resource {
    const ALL: [Self; 3] = [Self::Connection, Self::Request, Self::Stream];

    fn limit(self) -> (usize, &'static str) {
        match self {
            Self::Connection => (16, "connections"),
            Self::Request => (64, "requests"),
            Self::Stream => (8, "batched streams"),
        }
    }
}

/// The allowances that are in use or in debt.
#[derive(Default)]
pub(super) struct Allowances(Mutex<Table>);

#[derive(Default)]
struct Table {
    accounts: HashMap<(String, String), Arc<Account>>,
    /// Idle accounts are dropped when the table reaches this size, which is then set anew.
    sweep_at: usize,
}

struct Account {
    served: Bucket,
    /// Apart, since other people's writes decide what a watch costs.
    watched: Bucket,
    /// For steps that timed out in haste. It holds up only others of their kind.
    hasty: Bucket,
    intake: Bucket,
    names: Bucket,
    open: [Arc<Semaphore>; 3],
    buffered_bytes: AtomicUsize,
}

/// A subject's account, as one request spends it at the rate of its token.
#[derive(Clone)]
pub(super) struct Allowance {
    account: Arc<Account>,
    rate: u64,
    spending: Arc<()>,
}

/// One use of a [`Resource`]. It keeps the account alive.
pub(super) struct Held {
    _permit: OwnedSemaphorePermit,
    _account: Arc<Account>,
}

/// Part of a request that is still arriving, or a reply that has not been read, until it is dropped.
pub(super) struct Buffered {
    account: Arc<Account>,
    bytes: usize,
    _spending: Arc<()>,
}

/// A token bucket, kept as the time by which all that was spent is paid for (GCRA). It can go into
/// debt, so a request that costs more than the burst still passes, and delays the next.
#[derive(Default)]
struct Bucket(AtomicU64);

impl Allowances {
    pub(super) fn get(&self, key_id: &str, subject: &str, rate: u32, now_us: u64) -> Allowance {
        assert!(rate > 0, "a rate of zero means that the token has no allowance");
        let mut table = self.0.lock().expect("no holder panics");
        if table.accounts.len() >= table.sweep_at {
            table.accounts.retain(|_, it| {
                let buckets = [&it.served, &it.watched, &it.hasty, &it.intake, &it.names];
                Arc::strong_count(it) > 1 || buckets.iter().any(|bucket| bucket.owes(now_us))
            });
            table.sweep_at = MIN_SWEEP.max(2 * table.accounts.len());
        }
        let account = table.accounts.entry((key_id.into(), subject.into())).or_insert_with(|| {
            let open = Resource::ALL.map(|it| Arc::new(Semaphore::new(it.limit().0)));
            let (served, watched, hasty, intake, names, buffered_bytes) = Default::default();
            Arc::new(Account { served, watched, hasty, intake, names, open, buffered_bytes })
        });
        Allowance { account: account.clone(), rate: rate.into(), spending: Arc::default() }
    }
}

impl Allowance {
    /// Charges for a request of this size, or refuses it at no charge.
    pub(super) fn take(&self, bytes: usize, now_us: u64) -> Result<(), Error> {
        self.refuse_for(self.account.served.wait_us(now_us))?;
        self.take_more(bytes, now_us);
        Ok(())
    }

    /// Charges as much for a further part of a request that has been taken.
    pub(super) fn take_more(&self, bytes: usize, now_us: u64) {
        self.charge_bytes(UNIT_BYTES + bytes, now_us);
    }

    /// Like [`Self::take`], for a step of a watch.
    pub(super) fn take_step(&self, bytes: usize, now_us: u64) -> Result<(), Error> {
        self.refuse_for(self.account.watched.wait_us(now_us))?;
        self.account.watched.charge(UNIT_BYTES + bytes, self.rate, now_us);
        Ok(())
    }

    /// Charges for a step's reply. Returns whether another may follow at once.
    pub(super) fn charge_push(&self, bytes: usize, now_us: u64) -> bool {
        self.account.watched.charge(bytes, self.rate, now_us);
        self.account.watched.wait_us(now_us) == 0
    }

    pub(super) fn check_hasty_step(&self, now_us: u64) -> Result<(), Error> {
        self.refuse_for(self.account.hasty.wait_us(now_us))
    }

    pub(super) fn charge_hasty_step(&self, bytes: usize, now_us: u64) {
        self.account.hasty.charge(bytes, self.rate, now_us);
    }

    /// Charges for the lifetime of a name that is to be issued, or refuses it at no charge.
    pub(super) fn take_name(&self, lifetime_ms: u64, now_us: u64) -> Result<(), Error> {
        self.refuse_for(self.account.names.wait_us(now_us).saturating_sub(NAMES_BURST_US))?;
        let units = (lifetime_ms / LIFETIME_MS_PER_UNIT) as usize;
        self.account.names.charge(units * UNIT_BYTES, self.rate, now_us);
        Ok(())
    }

    fn refuse_for(&self, wait_us: u64) -> Result<(), Error> {
        let retry_after_ms = wait_us.div_ceil(1000).try_into().unwrap_or(u32::MAX);
        if wait_us == 0 { Ok(()) } else { Err(Error { retry_after_ms, ..self.refusal() }) }
    }

    /// Charges for work whose size is known only once it is done.
    pub(super) fn charge_bytes(&self, bytes: usize, now_us: u64) {
        self.account.served.charge(bytes / UNIT_BYTES * UNIT_BYTES, self.rate, now_us);
    }

    /// Charges for input, whether or not it is then served.
    pub(super) fn charge_intake(&self, messages: usize, bytes: usize, now_us: u64) {
        self.account.intake.charge(
            messages * UNIT_BYTES + bytes,
            INTAKE_FACTOR * self.rate,
            now_us,
        );
    }

    /// How long the node should wait before it reads more of this player's input.
    pub(super) fn intake_wait_us(&self, now_us: u64) -> u64 {
        self.account.intake.wait_us(now_us)
    }

    /// Likewise within a message. One of the largest size passes without a wait, but not several.
    pub(super) fn overdraft_wait_us(&self, now_us: u64) -> u64 {
        let overdraft_us = cost_us(MAX_REQUEST_BYTES, INTAKE_FACTOR * self.rate);
        self.intake_wait_us(now_us).saturating_sub(overdraft_us)
    }

    pub(super) fn hold(&self, resource: Resource) -> Result<Held, Error> {
        let permit = self.account.open[resource as usize].clone().try_acquire_owned();
        permit.map(|_permit| Held { _permit, _account: self.account.clone() }).map_err(|_| {
            let (most, what) = resource.limit();
            let message = format!("a player may have {most} {what} open at one node: close some");
            Error::new(Reason::Overloaded, message)
        })
    }

    /// Lives for as long as the request may hold any of the account, as its unread reply does.
    pub(super) fn spending(&self) -> Weak<()> {
        Arc::downgrade(&self.spending)
    }

    /// The same account, for a charge that may come after the request has ended.
    pub(super) fn apart(&self) -> Self {
        Self { spending: Arc::default(), ..self.clone() }
    }

    /// Whether the player has over half of its connections open.
    pub(super) fn has_many_connections(&self) -> bool {
        let free = self.account.open[Resource::Connection as usize].available_permits();
        free < Resource::Connection.limit().0 / 2
    }

    /// A rate does not bound what a player keeps the node holding, and the pools are shared by
    /// connection, of which a player has several. The last buffer may go over the limit.
    pub(super) fn buffer(&self, bytes: usize) -> Result<Buffered, Error> {
        if self.account.buffered_bytes.load(Relaxed) >= MAX_BUFFERED_BYTES {
            let message = "this player has too many unfinished requests or unread replies";
            return Err(Error::new(Reason::Overloaded, message));
        }
        // The pools round up too, so tiny parts must not be cheaper here than there.
        let bytes = (1 + bytes / UNIT_BYTES) * UNIT_BYTES;
        self.account.buffered_bytes.fetch_add(bytes, Relaxed);
        Ok(Buffered { account: self.account.clone(), bytes, _spending: self.spending.clone() })
    }

    pub(super) fn refusal(&self) -> Error {
        let message =
            format!("the token is over its rate of {} requests or KiB a second", self.rate);
        Error::new(Reason::Overloaded, message)
    }
}

impl Drop for Buffered {
    fn drop(&mut self) {
        self.account.buffered_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Bucket {
    fn charge(&self, bytes: usize, units_per_s: u64, now_us: u64) {
        self.0.fetch_max(now_us, Relaxed);
        self.0.fetch_add(cost_us(bytes, units_per_s), Relaxed);
    }

    fn wait_us(&self, now_us: u64) -> u64 {
        (self.0.load(Relaxed) + 1).saturating_sub(now_us + BURST_US)
    }

    fn owes(&self, now_us: u64) -> bool {
        self.0.load(Relaxed) > now_us
    }
}

fn cost_us(bytes: usize, units_per_s: u64) -> u64 {
    bytes as u64 * 1_000_000 / (UNIT_BYTES as u64 * units_per_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    fn drain(allowance: &Allowance, now_us: u64) -> usize {
        (0..).take_while(|_| allowance.take(100, now_us).is_ok()).count()
    }

    #[test]
    fn a_subject_gets_its_burst_and_then_its_rate() {
        let all = Allowances::default();
        let ada = all.get("login", "ada", 50, 0);
        assert_eq!([0, 0, SECOND, 100 * SECOND].map(|now| drain(&ada, now)), [100, 0, 50, 100]);
        assert_eq!(drain(&all.get("login", "ada", 50, 0), 100 * SECOND), 0);
        assert_eq!(drain(&all.get("login", "bob", 50, 0), 100 * SECOND), 100);
        assert_eq!(drain(&all.get("other", "ada", 50, 0), 100 * SECOND), 100);
    }

    #[test]
    fn a_debt_survives_a_sweep_and_an_idle_account_does_not() {
        let all = Allowances::default();
        all.get("login", "ada", 1, 0).take(1000 * UNIT_BYTES, 0).unwrap();
        for player in 0..10 * MIN_SWEEP {
            all.get("login", &player.to_string(), 1, SECOND);
        }
        assert!(all.0.lock().unwrap().accounts.len() <= MIN_SWEEP);
        let ada = all.get("login", "ada", 1, 0);
        assert_eq!([999, 1000].map(|seconds| drain(&ada, seconds * SECOND)), [0, 1]);
    }
}
