//! A queue in which clients take turns, and so do the partitions of each client.
//!
//! Many clients that flood one partition would have nearly all the turns. So a partition with many
//! items waiting is *hot*, and the hot partitions together have one turn, as if they were one client.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::FairQueue;

/// A partition is hot from when more items than this wait, until none does.
const HOT_ITEMS: u32 = 256;

/// A [`FairQueue`] for each client that has something waiting. Its owner bounds it.
///
/// Invariant: no client's queue is empty, and `ring` holds each client once.
#[derive(Debug)]
pub struct ClientQueue<T> {
    /// `None` stands for the hot partitions. Each item has its partition beside it.
    clients: FxHashMap<Option<u64>, FairQueue<(u64, T)>>,
    ring: VecDeque<Option<u64>>,
    partitions: Counts,
}

/// How many items wait for each partition, and whether it is hot.
#[derive(Debug, Default)]
struct Counts(FxHashMap<u64, (u32, bool)>);

impl<T> Default for ClientQueue<T> {
    fn default() -> Self {
        Self { clients: FxHashMap::default(), ring: VecDeque::new(), partitions: Counts::default() }
    }
}

impl<T> ClientQueue<T> {
    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.ring.is_empty()
    }

    /// Adds an item behind those of the same client and partition.
    pub fn push(&mut self, client: u64, partition: u64, item: T) {
        let (count, is_hot) = self.partitions.0.entry(partition).or_default();
        *count += 1;
        if *count <= HOT_ITEMS && !*is_hot {
            return self.queue_of(Some(client)).push(partition, (partition, item));
        }
        if !std::mem::replace(is_hot, true) {
            self.gather(partition);
        }
        self.push_hot(client, (partition, item));
    }

    /// Takes the next item of the client whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let client = self.ring.pop_front()?;
        let queue = self.clients.get_mut(&client).expect("each client of the ring has a queue");
        let item = queue.pop();
        if queue.is_empty() {
            self.clients.remove(&client);
        } else {
            self.ring.push_back(client);
        }
        item.map(|item| self.partitions.leave(item))
    }

    /// Does [`FairQueue::expire`] for every client.
    pub fn expire(&mut self, is_expired: impl Fn(&T) -> bool) -> Vec<T> {
        let mut expired = Vec::new();
        self.edit_all(|_, queue| queue.expire(|(_, item)| is_expired(item), &mut expired));
        expired.into_iter().map(|item| self.partitions.leave(item)).collect()
    }

    /// Moves a partition's items from its clients' queues to the hot one.
    fn gather(&mut self, partition: u64) {
        let mut lines = Vec::new();
        self.edit_all(|client, queue| {
            lines.extend(client.map(|it| (it, queue.take_line(partition))));
        });
        for (client, line) in lines {
            line.into_iter().for_each(|item| self.push_hot(client, item));
        }
    }

    fn push_hot(&mut self, client: u64, item: (u64, T)) {
        self.queue_of(None).push(client ^ item.0, item);
    }

    /// The caller must push an item.
    fn queue_of(&mut self, client: Option<u64>) -> &mut FairQueue<(u64, T)> {
        let queue = self.clients.entry(client).or_default();
        if queue.is_empty() {
            self.ring.push_back(client);
        }
        queue
    }

    fn edit_all(&mut self, mut edit: impl FnMut(Option<u64>, &mut FairQueue<(u64, T)>)) {
        self.ring.retain(|client| {
            let queue = self.clients.get_mut(client).expect("each client of the ring has a queue");
            edit(*client, queue);
            !queue.is_empty() || self.clients.remove(client).is_none()
        });
    }
}

impl Counts {
    fn leave<T>(&mut self, (partition, item): (u64, T)) -> T {
        let (count, _) = self.0.get_mut(&partition).expect("each item is counted");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&partition);
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_gains_no_turns_by_using_more_partitions() {
        let mut queue = ClientQueue::default();
        let items = [(1, 7, 'a'), (1, 7, 'b'), (1, 8, 'c'), (2, 7, 'x'), (2, 7, 'y'), (3, 7, '!')];
        items.into_iter().for_each(|(client, partition, item)| queue.push(client, partition, item));
        assert_eq!(queue.expire(char::is_ascii_punctuation), ['!']);
        assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<String>(), "axcyb");
        assert!(queue.clients.is_empty() && queue.partitions.0.is_empty());
    }

    #[test]
    fn a_hot_partition_gains_no_turns_by_having_more_clients_and_keeps_each_ones_order() {
        let mut queue = ClientQueue::default();
        (0..1000).for_each(|number| queue.push(number % 100, 7, number));
        (1000..1050).for_each(|number| queue.push(100, number, number));
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(order[..100].iter().filter(|number| **number >= 1000).count(), 50);
        assert!(order.into_iter().filter(|number| *number < 1000 && number % 100 == 3).is_sorted());
        assert!(queue.clients.is_empty() && queue.partitions.0.is_empty());
    }
}
