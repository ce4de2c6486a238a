//! Watchers that share a node's subscription, and are pushed its changes as the server's streams push them.
//!
//! The subscription's steps are ordinary calls at that node. Each push goes into the history as the
//! answer to a step from the watcher's own version. Watchers dawdle, fall behind and change nodes.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_flow::Recent;
use edgeward_node::{Answer, Failure, Operation};
use edgeward_store::{Change, Changes, Rejection, Version};
use edgeward_topology::{NodeId, SiteId};

use super::Call;
use crate::agenda::{Event, MS};
use crate::{Cluster, Harm, Rare, Violation};

const WATCHERS: usize = 3;

#[derive(Default)]
pub(super) struct Audiences {
    watchers: Vec<Watcher>,
    subscriptions: BTreeMap<Key, Subscription>,
    /// What each step that is under way is for, by the number of its call.
    steps: BTreeMap<usize, Asker>,
}

/// The node, the partition and the prefix.
type Key = (NodeId, usize, Bytes);

struct Watcher {
    key: Key,
    site: SiteId,
    after: Version,
}

struct Subscription {
    recent: Recent<Change>,
    /// It has a step under way while any watcher waits.
    waiting: Vec<usize>,
}

enum Asker {
    Watcher(usize),
    Subscription(Key),
}

impl Cluster {
    pub(super) fn gather_audience(&mut self, partition: usize, site: SiteId, prefix: &Bytes) {
        for _ in 0..WATCHERS {
            let key = (self.topology.site(site).nodes[0], partition, prefix.clone());
            let watchers = &mut self.clients.audiences.watchers;
            watchers.push(Watcher { key, site, after: Operation::FROM_NOW });
            self.agenda.after(0, Event::Push(watchers.len() - 1));
        }
    }

    /// A watcher has room for more.
    pub(crate) fn push(&mut self, number: usize) -> Result<(), Violation> {
        let Watcher { key, site, after } = &self.clients.audiences.watchers[number];
        let (key, site, after) = (key.clone(), *site, *after);
        if !self.clients.workload.is_active() {
            return Ok(());
        } else if self.faults.has(key.0, Harm::Pause) {
            self.dawdle(number);
            return Ok(());
        }
        let most_bytes = self.dice.pick(&[0, usize::MAX]);
        let subscriptions = &mut self.clients.audiences.subscriptions;
        let new = || Subscription { recent: Recent::new(after.0), waiting: Vec::new() };
        let joined = (after != Operation::FROM_NOW)
            .then(|| subscriptions.entry(key.clone()).or_insert_with(new));
        match joined.and_then(|it| Some((it.recent.after(after.0, most_bytes)?, it))) {
            None => self.step(Asker::Watcher(number), (key, site, after)),
            Some((stretch, subscription)) if stretch.through == after.0 => {
                subscription.waiting.push(number);
                if subscription.waiting.len() == 1 {
                    self.step(Asker::Subscription(key.clone()), (key, site, after));
                }
            }
            Some((stretch, _)) => {
                let (through, now) = (Version(stretch.through), self.agenda.now());
                if !stretch.changes.is_empty() {
                    self.tally.note(Rare::Pushed);
                }
                let told = Ok(Answer::Changes(Changes { changes: stretch.changes, through }));
                let step = Operation::Changes { after, prefix: key.2 };
                self.checks.history.note(key.1, now..now, &step, &told)?;
                self.clients.audiences.watchers[number].after = through;
                self.dawdle(number);
            }
        }
        Ok(())
    }

    /// Returns whether the call was a step of an audience's.
    pub(super) fn end_step(&mut self, call: usize, result: &Result<Answer, Failure>) -> bool {
        let (audiences, now) = (&mut self.clients.audiences, self.agenda.now());
        let watchers = match (audiences.steps.remove(&call), result) {
            (None, _) => return false,
            (Some(Asker::Watcher(number)), Ok(Answer::Changes(told))) => {
                audiences.watchers[number].after = told.through;
                vec![number]
            }
            (Some(Asker::Watcher(number)), _) => vec![number],
            (Some(Asker::Subscription(key)), Ok(Answer::Changes(told))) => {
                let subscription = audiences.subscriptions.get_mut(&key).expect("it is stepping");
                let changes = told.changes.iter().map(|it| (it.version.0, 1, it.clone()));
                subscription.recent.extend(changes, told.through.0, now);
                std::mem::take(&mut subscription.waiting)
            }
            (Some(Asker::Subscription(key)), _) => {
                audiences.subscriptions.remove(&key).expect("it is stepping").waiting
            }
        };
        for number in watchers {
            let watcher = &mut self.clients.audiences.watchers[number];
            match result {
                Ok(_) => {}
                Err(Failure::Rejected(Rejection::ChangesGone { .. })) => {
                    watcher.after = Operation::FROM_NOW;
                }
                Err(failure) if failure.fate() == edgeward_node::Fate::Refused => continue,
                Err(_) => watcher.key.0 = self.dice.pick(&self.topology.site(watcher.site).nodes),
            }
            self.dawdle(number);
        }
        true
    }

    fn step(
        &mut self,
        asker: Asker,
        ((node, partition, prefix), site, after): (Key, SiteId, Version),
    ) {
        let call = Call::new(Some(partition), Operation::Changes { after, prefix }, site);
        let call = self.begin_call(Call { via: Some(node), ..call }, 0);
        self.clients.audiences.steps.insert(call, asker);
    }

    fn dawdle(&mut self, number: usize) {
        self.agenda.after(self.dice.scale(20 * MS..=4000 * MS), Event::Push(number));
    }
}
