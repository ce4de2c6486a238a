//! The plainest store that could be right: no pages, and nothing ever forgotten.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_store::limits::*;
use edgeward_store::*;

use crate::replica::Outcome;

#[derive(Default)]
pub(crate) struct Model {
    pub(crate) version: Version,
    pub(crate) clock: Clock,
    pub(crate) retention: Retention,
    pub(crate) keys: BTreeMap<Bytes, Item>,
    pub(crate) deleted: bool,
    pub(crate) note: Bytes,
    /// From which version, and until when.
    pub(crate) watched: Option<(Version, u64)>,
    pub(crate) changes: Vec<Change>,
    expires_at_ms: Option<u64>,
    /// The times to live that were given without an agreed time: the partition's, and the keys'.
    provisional_ttl_ms: Option<u64>,
    provisional: BTreeMap<Bytes, u64>,
    results: BTreeMap<RequestId, (Body, Outcome)>,
    /// The IDs of the results that no horizon has passed since they were recorded.
    kept: BTreeSet<RequestId>,
    highest_horizon_ms: u64,
}

impl Model {
    pub(crate) fn apply(&mut self, command: &Command) -> Option<Outcome> {
        match command {
            Command::Retire(_) | Command::Establish(_) => {
                unreachable!("retirement is tested in `stages`")
            }
            Command::Feed(_) => unreachable!("it is tested in `feeds`"),
            Command::Lapse(_) => unreachable!("it is tested in `lapses`"),
            Command::Write { id, body, clock } => {
                self.tick(*clock);
                return Some(self.write_once(*id, body));
            }
            Command::Tick(clock) => self.tick(*clock),
            Command::Annotate { replaces, note } if *replaces == NoteHash::of(&self.note) => {
                self.note = note.clone();
            }
            Command::Annotate { .. } => {}
            Command::KeepChanges { until_ms } if *until_ms > self.clock.now_ms => {
                let (from, before_ms) = self.watched.unwrap_or((self.version, 0));
                self.watched = Some((from, before_ms.max(*until_ms)));
            }
            Command::KeepChanges { .. } => {}
        }
        None
    }

    pub(crate) fn next_expiry_ms(&self) -> Option<u64> {
        if self.provisional_ttl_ms.is_some() || !self.provisional.is_empty() {
            return Some(0);
        }
        self.keys.values().filter_map(|item| item.expires_at_ms).chain(self.expires_at_ms).min()
    }

    pub(crate) fn read(&self, read: &Read) -> Result<Found, Rejection> {
        let finding = match read {
            Read::Get { key } => Finding::Item(self.keys.get(key).cloned()),
            Read::Count { start, end } => {
                Finding::Count(within(&self.keys, start, end).len() as u64)
            }
            Read::Scan { start, end, limit } | Read::ReverseScan { start, end, limit } => {
                let is_reverse = matches!(read, Read::ReverseScan { .. });
                let mut rest = within(&self.keys, start, end);
                if is_reverse {
                    rest.reverse();
                }
                let mut rest = rest.into_iter().peekable();
                let (mut items, mut size) = (Vec::new(), 0);
                while let Some(item) = rest.next_if(|item| {
                    size += item.key.len() + item.value.len();
                    size <= MAX_SCAN_BYTES && (*limit == 0 || items.len() < *limit as usize)
                }) {
                    items.push(item.clone());
                }
                let next =
                    rest.next().map(|next| if is_reverse { &items[items.len() - 1] } else { next });
                let next = next.map(|item| item.key.clone());
                Finding::Items { items, next }
            }
            Read::GetBoth { .. } => unreachable!("only the directory is asked this"),
            Read::OutcomeFor(..) => unreachable!("senders are tested through the frontend"),
            Read::Outcome(id) if self.has_forgotten(*id) => {
                return Err(Rejection::RequestIdExpired);
            }
            Read::Outcome(id) => Finding::Outcome(self.results.get(id).map(|kept| kept.1.clone())),
        };
        Ok(Found { version: self.version, finding })
    }

    /// [`Retention`] is under test too, so it decides only where the rules allow either answer.
    fn has_forgotten(&self, id: RequestId) -> bool {
        let must_refuse = self.results.contains_key(&id) && !self.kept.contains(&id);
        let may_refuse = id.issued_ms() < self.highest_horizon_ms;
        must_refuse || (may_refuse && self.retention.has_forgotten(id))
    }

    fn tick(&mut self, mut clock: Clock) {
        if !clock.is_agreed {
            clock.now_ms = clock.now_ms.max(self.clock.now_ms);
        }
        self.clock = clock;
        self.retention.forget_before(clock.horizon_ms);
        self.kept = self.kept.split_off(&RequestId::new(clock.horizon_ms, 0));
        self.highest_horizon_ms = self.highest_horizon_ms.max(clock.horizon_ms);
        if !clock.is_agreed {
            return;
        }
        let now_ms = self.clock.now_ms;
        self.watched = self.watched.filter(|&(_, until_ms)| until_ms > now_ms);
        let is_due = |at_ms: Option<u64>| at_ms.is_some_and(|at_ms| at_ms <= now_ms);
        if let Some(ttl_ms) = self.provisional_ttl_ms.take() {
            self.expires_at_ms = self.expires_at_ms.max(Some(now_ms + ttl_ms));
        }
        if is_due(self.expires_at_ms) {
            return self.delete_partition(true);
        }
        let due = (self.keys.values())
            .filter(|item| self.provisional.contains_key(&item.key) || is_due(item.expires_at_ms));
        let due: Vec<_> = due.take(MAX_EXPIRED_PER_STEP).cloned().collect();
        let mut edits = Vec::new();
        for item in due {
            if let Some(ttl_ms) = self.provisional.remove(&item.key) {
                let expires_at_ms = item.expires_at_ms.max(Some(now_ms + ttl_ms));
                self.keys.insert(item.key.clone(), Item { expires_at_ms, ..item });
            } else {
                self.keys.remove(&item.key);
                edits.push(Edit::Deleted { key: item.key, expired: true });
            }
        }
        if !edits.is_empty() {
            self.change(edits);
        }
    }

    fn change(&mut self, edits: Vec<Edit>) {
        (self.version.0, self.deleted) = (self.version.0 + 1, false);
        self.changes.push(Change { version: self.version, edits });
    }

    fn delete_partition(&mut self, expired: bool) {
        self.keys.clear();
        self.provisional.clear();
        self.change(vec![Edit::PartitionDeleted { expired }]);
        (self.deleted, self.expires_at_ms, self.provisional_ttl_ms) = (true, None, None);
    }

    fn write_once(&mut self, id: RequestId, body: &Body) -> Outcome {
        if self.has_forgotten(id) {
            return Err(Rejection::RequestIdExpired);
        }
        if let Some((first, outcome)) = self.results.get(&id) {
            return if first == body { outcome.clone() } else { Err(Rejection::RequestIdReused) };
        }
        let outcome = self.write(body.decode().expect("the body is valid"));
        self.retention.record(id, self.clock.horizon_ms);
        self.kept.insert(id);
        self.results.insert(id, (body.clone(), outcome.clone()));
        outcome
    }

    fn write(&mut self, write: Write) -> Outcome {
        let (mut failed_condition, mut results) = (None, Vec::new());
        match write {
            Write::Trade { .. } | Write::Seal | Write::Drop | Write::Erase { .. } => {
                unreachable!("none is drawn")
            }
            Write::Restore(_) => unreachable!("restores are tested in `stages`"),
            Write::DeletePartition => self.delete_partition(false),
            Write::ExpirePartition(ttl) => {
                self.expires_at_ms = ttl.map(|ttl| self.clock.now_ms + ttl);
                self.provisional_ttl_ms = ttl.filter(|_| !self.clock.is_agreed);
            }
            Write::Transaction(Transaction { conditions, actions }) => {
                let failed = conditions.iter().position(|condition| !self.holds(condition));
                failed_condition = failed.map(|index| index as u32);
                if failed.is_none() {
                    results = self.act(&actions)?;
                }
            }
        }
        Ok(Written { version: self.version, failed_condition, results })
    }

    fn holds(&self, Condition { key, test }: &Condition) -> bool {
        let item = self.keys.get(key);
        let (compare, ordering) = match test {
            Test::Exists => return item.is_some(),
            Test::Absent => return item.is_none(),
            Test::FewerKeys(limit) => {
                return self.keys.keys().filter(|it| it.starts_with(key)).count() < *limit as usize;
            }
            Test::Room(bytes) => {
                let size = |it: &Item| (it.key.len() + it.value.len()) as u64;
                let weights = self.keys.values().map(|it| size(it) + limits::KEY_OVERHEAD_BYTES);
                return weights.sum::<u64>() + bytes <= limits::MAX_PARTITION_BYTES;
            }
            Test::RoomOrFewerKeys(bytes, limit) => {
                let holds = |test| self.holds(&Condition { key: key.clone(), test });
                return holds(Test::Room(*bytes)) || holds(Test::FewerKeys(*limit));
            }
            Test::Version(compare, given) => {
                (compare, Some(item.map_or(Version(0), |item| item.version).cmp(given)))
            }
            Test::Value(compare, given) => (compare, item.map(|item| item.value.cmp(given))),
            Test::Integer(compare, given) => (compare, integer(item).map(|n| n.cmp(given))),
        };
        ordering.is_some_and(match compare {
            Compare::Equal => Ordering::is_eq,
            Compare::NotEqual => Ordering::is_ne,
            Compare::Less => Ordering::is_lt,
            Compare::LessOrEqual => Ordering::is_le,
            Compare::Greater => Ordering::is_gt,
            Compare::GreaterOrEqual => Ordering::is_ge,
        })
    }

    /// Acts on a copy of the keys, which replaces them if all goes well.
    fn act(&mut self, actions: &[Action]) -> Result<Vec<ActionResult>, Rejection> {
        let (mut keys, mut provisional) = (self.keys.clone(), self.provisional.clone());
        let (mut edits, mut results) = (Vec::new(), Vec::new());
        for (index, action) in (0..).zip(actions) {
            let (result, new_edits) = self.plan(&keys, index, action)?;
            for edit in &new_edits {
                match edit.clone() {
                    Edit::Put { key, value, expires_at_ms } => {
                        let version = Version(self.version.0 + 1);
                        keys.insert(key.clone(), Item { key, value, version, expires_at_ms });
                    }
                    Edit::Deleted { key, .. } => {
                        keys.remove(&key);
                        provisional.remove(&key);
                    }
                    Edit::PartitionDeleted { .. }
                    | Edit::Traded { .. }
                    | Edit::ExpiryBefore { .. }
                    | Edit::SumBefore(_)
                    | Edit::ErasedAt(_)
                    | Edit::Provisional { .. } => {
                        unreachable!("no action does that")
                    }
                }
            }
            if let Action::Put { key, ttl_ms, .. } = action {
                provisional.remove(key);
                provisional
                    .extend(ttl_ms.filter(|_| !self.clock.is_agreed).map(|it| (key.clone(), it)));
            }
            edits.extend(new_edits);
            results.push(result);
        }
        (self.keys, self.provisional) = (keys, provisional);
        if !edits.is_empty() || actions.iter().any(|action| matches!(action, Action::Delete { .. }))
        {
            self.change(edits);
        }
        Ok(results)
    }

    /// What one action gives, and what it changes.
    fn plan(
        &self,
        keys: &BTreeMap<Bytes, Item>,
        index: u32,
        action: &Action,
    ) -> Result<(ActionResult, Vec<Edit>), Rejection> {
        let stored = |key| integer(keys.get(key)).ok_or(Rejection::NotAnInteger { action: index });
        let set = |key: &Bytes, value: i64| {
            let expires_at_ms = keys.get(key).and_then(|item| item.expires_at_ms);
            vec![Edit::Put { key: key.clone(), value: value.to_string().into(), expires_at_ms }]
        };
        let delete = |item: &Item| Edit::Deleted { key: item.key.clone(), expired: false };
        Ok(match action {
            Action::Put { key, value, ttl_ms } => {
                let expires_at_ms = ttl_ms.map(|ttl| self.clock.now_ms + ttl);
                (
                    ActionResult::Put,
                    vec![Edit::Put { key: key.clone(), value: value.clone(), expires_at_ms }],
                )
            }
            Action::Add { key, delta } => {
                let sum = stored(key)?
                    .checked_add(*delta)
                    .ok_or(Rejection::Overflow { action: index })?;
                (ActionResult::Added { sum }, set(key, sum))
            }
            Action::Max { key, value } if keys.contains_key(key) && stored(key)? >= *value => {
                (ActionResult::Max { value: stored(key)?, raised: false }, vec![])
            }
            Action::Max { key, value } => {
                (ActionResult::Max { value: *value, raised: true }, set(key, *value))
            }
            Action::Delete { key } => {
                let existed = keys.contains_key(key);
                (ActionResult::Deleted { existed }, keys.get(key).map(delete).into_iter().collect())
            }
            Action::DeleteRange { start, end, limit } => {
                let limit = if *limit == 0 { MAX_RANGE_DELETE_KEYS } else { *limit as usize };
                let all = within(keys, start, end);
                let edits: Vec<_> = all.iter().copied().take(limit).map(delete).collect();
                (
                    ActionResult::DeletedRange {
                        count: edits.len() as u32,
                        more: all.len() > limit,
                    },
                    edits,
                )
            }
            Action::Get { key } => (ActionResult::Got(keys.get(key).cloned()), vec![]),
        })
    }
}

fn within<'a>(
    keys: &'a BTreeMap<Bytes, Item>,
    start: &Bytes,
    end: &Option<Bytes>,
) -> Vec<&'a Item> {
    let rest = keys.range(start.clone()..).map(|(_, item)| item);
    rest.take_while(|item| end.iter().all(|end| item.key < end)).collect()
}

fn integer(item: Option<&Item>) -> Option<i64> {
    item.map_or(Some(0), |item| str::from_utf8(&item.value).ok()?.parse().ok())
}
