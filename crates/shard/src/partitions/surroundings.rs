//! What a partition may read of its shard.

use std::time::Duration;

use edgeward_cluster::{Instant, Quota, View};
use edgeward_partition::{RequestKey, ShardView};
use edgeward_paxos::Ballot;
use edgeward_schema::Request;

use super::room::{Work, WriteBacklog};
use super::usage::Usage;
use crate::requests::{PendingRequest, Requests};

pub(super) struct Surroundings<'a> {
    requests: &'a Requests,
    usage: &'a Usage,
    backlog: WriteBacklog,
    view: View<'a>,
}

impl<'a> Surroundings<'a> {
    #[inline]
    pub(super) fn new(
        requests: &'a Requests,
        usage: &'a Usage,
        backlog: WriteBacklog,
        view: View<'a>,
    ) -> Self {
        Self { requests, usage, backlog, view }
    }
}

impl ShardView for Surroundings<'_> {
    fn request(&self, key: RequestKey) -> Option<&Request> {
        self.requests.get(key).map(PendingRequest::request)
    }

    fn arrived_at(&self, key: RequestKey) -> Option<Instant> {
        self.requests.get(key).map(PendingRequest::arrived_at)
    }

    fn deadline(&self, key: RequestKey) -> Option<Instant> {
        self.requests.get(key).map(PendingRequest::deadline)
    }

    fn ballot_heard_of(&self, key: RequestKey) -> Option<Ballot> {
        self.requests.get(key).map(PendingRequest::heard_of)
    }

    fn is_untried(&self, key: RequestKey) -> bool {
        self.requests
            .get(key)
            .is_some_and(|it| it.may_forward() && it.misses() == 0 && it.searches() <= 1)
    }

    fn quota(&self) -> &Quota {
        self.usage.quota()
    }

    fn endangered(&self) -> u32 {
        self.usage.endangered()
    }

    fn has_room_to_load(&self) -> bool {
        self.backlog.has_room_for(Work::Load, self.view.settings().memory)
    }

    #[inline]
    fn is_cache_crowded(&self) -> bool {
        self.backlog.is_cache_crowded(self.view.settings().memory)
    }

    fn has_room_to_reload(&self) -> bool {
        !self.usage.must_offload(self.view)
            && self.backlog.has_room_for(Work::Reload, self.view.settings().memory)
    }

    fn may_begin_large_election(&self) -> bool {
        self.usage.may_begin_large_election(self.view.now())
    }

    fn free_result_bytes(&self) -> usize {
        let share = self.view.settings().memory.pending_results();
        share.saturating_sub(self.usage.reserved_result_bytes())
    }

    fn is_out_of_answer_time(&self, more: Duration) -> bool {
        self.usage.is_out_of_answer_time(more, self.view.now())
    }
}
