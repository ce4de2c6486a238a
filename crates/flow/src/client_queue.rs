//! A queue in which clients take turns, and so do the partitions of each client.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::FairQueue;

/// A [`FairQueue`] for each client that has something waiting. Its owner bounds it.
///
/// Invariant: no client's queue is empty, and `ring` holds each client once.
#[derive(Debug)]
pub struct ClientQueue<T> {
    clients: FxHashMap<u64, FairQueue<T>>,
    ring: VecDeque<u64>,
}

impl<T> Default for ClientQueue<T> {
    fn default() -> Self {
        Self { clients: FxHashMap::default(), ring: VecDeque::new() }
    }
}

impl<T> ClientQueue<T> {
    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.ring.is_empty()
    }

    /// Adds an item behind those of the same client and partition.
    pub fn push(&mut self, client: u64, partition: u64, item: T) {
        let queue = self.clients.entry(client).or_default();
        if queue.is_empty() {
            self.ring.push_back(client);
        }
        queue.push(partition, item);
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
        item
    }

    /// Does [`FairQueue::expire`] for every client.
    pub fn expire(&mut self, is_expired: impl Fn(&T) -> bool) -> Vec<T> {
        let mut expired = Vec::new();
        self.ring.retain(|client| {
            let queue = self.clients.get_mut(client).expect("each client of the ring has a queue");
            queue.expire(&is_expired, &mut expired);
            !queue.is_empty() || self.clients.remove(client).is_none()
        });
        expired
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
        assert!(queue.clients.is_empty());
    }
}
