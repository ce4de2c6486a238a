//! What a partition keeps of trades from their decision until every part has ended. It needs level 3.
//!
//! **The rule: while any part of a trade is held, each holder that has written its own keeps the record of that.**
//! So the holders can agree among themselves if the decider is lost, and the decider can learn their versions.

use serde::{Deserialize, Serialize};

use crate::{CommitRecord, Party, RequestId};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Endings {
    /// The attempts whose held parts have applied here, each with the trade's other partitions, its decider first.
    commits: Vec<(RequestId, Vec<Party>, CommitRecord)>,
    /// The attempts whose holds have been polled.
    polled: Vec<RequestId>,
    /// The attempts that have decisions, once for each request ID under which their result is remembered.
    requests: Vec<(RequestId, RequestId)>,
}

impl Endings {
    pub(crate) fn is_empty(&self) -> bool {
        self.commits.is_empty() && self.polled.is_empty() && self.requests.is_empty()
    }

    pub(crate) fn add_commit(&mut self, attempt: RequestId, others: Vec<Party>, it: CommitRecord) {
        self.commits.push((attempt, others, it));
    }

    pub(crate) fn commits(&self) -> impl Iterator<Item = (RequestId, &[Party], &CommitRecord)> {
        self.commits.iter().map(|(attempt, others, record)| (*attempt, &others[..], record))
    }

    pub(crate) fn set_polled(&mut self, attempt: RequestId) {
        self.polled.extend((!self.is_polled(attempt)).then_some(attempt));
    }

    pub(crate) fn is_polled(&self, attempt: RequestId) -> bool {
        self.polled.contains(&attempt)
    }

    pub(crate) fn add_request(&mut self, attempt: RequestId, id: RequestId) {
        self.requests.push((attempt, id));
    }

    /// The result under one of `ids` has been copied to `copy`.
    pub(crate) fn on_copied(&mut self, ids: [RequestId; 2], copy: RequestId) {
        let original = self.requests.iter().find(|(_, id)| ids.contains(id));
        self.requests.extend(original.map(|(attempt, _)| (*attempt, copy)));
    }

    pub(crate) fn requests_of(&self, attempt: RequestId) -> Vec<RequestId> {
        self.requests.iter().filter(|it| it.0 == attempt).map(|(_, id)| *id).collect()
    }

    pub(crate) fn forget_poll(&mut self, attempt: RequestId) {
        self.polled.retain(|it| *it != attempt);
    }

    pub(crate) fn clear(&mut self, attempt: RequestId) {
        self.commits.retain(|it| it.0 != attempt);
        self.requests.retain(|it| it.0 != attempt);
    }

    /// Replicas must agree on it, so it goes by no type's size.
    pub(crate) fn memory(&self) -> usize {
        let commits = self.commits().map(|(_, others, record)| {
            80 + others.iter().map(Party::size).sum::<usize>() + 16 * record.late.len()
        });
        commits.sum::<usize>() + 16 * self.polled.len() + 32 * self.requests.len()
    }
}
