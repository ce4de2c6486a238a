//! Keeps copies of a changing set of partitions.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_api::{Change, Error, Fate, Reason};
use futures_util::stream::{self, AbortHandle, Abortable, BoxStream, SelectAll, StreamExt};

use crate::watch::pause;
use crate::{Client, Snapshot, Watch};

/// A mirror ends once this many snapshots in a row could not keep up with the partition's changes.
const MAX_SNAPSHOTS: u32 = 3;

/// The keys with a prefix in each of a set of partitions, such as the cells around a player.
/// It asks for more only while it is awaited.
#[must_use]
pub struct Mirrors {
    client: Client,
    keyspace: String,
    prefix: Bytes,
    members: BTreeMap<Bytes, (AbortHandle, Option<Snapshot>)>,
    news: SelectAll<Abortable<BoxStream<'static, Named>>>,
}

type Named = (Bytes, Result<News, Error>);

enum News {
    Snapshot(Snapshot),
    Changes(Vec<Change>),
}

impl Client {
    /// Mirrors the keys with a prefix, which may be empty, in the partitions that [`Mirrors::set`] names.
    pub fn mirror_many(&self, keyspace: impl Into<String>, prefix: impl Into<Bytes>) -> Mirrors {
        let (keyspace, prefix, members) = (keyspace.into(), prefix.into(), BTreeMap::new());
        Mirrors { client: self.clone(), keyspace, prefix, members, news: SelectAll::new() }
    }
}

impl Mirrors {
    /// Replaces the set. A partition that stays in it is not read again.
    pub fn set(&mut self, partitions: impl IntoIterator<Item: Into<Bytes>>) {
        let wanted = BTreeSet::from_iter(partitions.into_iter().map(Into::into));
        let left = self.members.extract_if(.., |name, _| !wanted.contains(name));
        left.for_each(|(_, (following, _))| following.abort());
        for name in wanted {
            self.members.entry(name).or_insert_with_key(|name| {
                let (name, partition) =
                    (name.clone(), self.client.partition(&self.keyspace, name.clone()));
                let news = stream::try_unfold(partition.watch(self.prefix.clone()), next_news);
                let (news, following) =
                    stream::abortable(news.map(move |it| (name.clone(), it)).boxed());
                self.news.push(news);
                (following, None)
            });
        }
    }

    /// A partition's copy, once it has come.
    pub fn get(&self, partition: &[u8]) -> Option<&Snapshot> {
        self.members.get(partition)?.1.as_ref()
    }

    /// Waits until a partition's copy has come or changed, and gives its name and that copy. It is safe
    /// to cancel. A partition that is refused comes with the error, and has then left the set.
    pub async fn next(&mut self) -> (Bytes, Result<&Snapshot, Error>) {
        let Some((name, news)) = self.news.next().await else {
            return std::future::pending().await;
        };
        let news = match news {
            Ok(news) => news,
            Err(error) => {
                self.members.remove(&name);
                return (name, Err(error));
            }
        };
        let copy =
            self.members.get_mut(&name).expect("others are aborted").1.get_or_insert_default();
        match news {
            News::Snapshot(snapshot) => *copy = snapshot,
            News::Changes(changes) => changes.iter().for_each(|change| copy.apply(change)),
        }
        (name, Ok(copy))
    }
}

async fn next_news(mut watch: Watch) -> Result<Option<(News, Watch)>, Error> {
    let mut snapshots = 0;
    while watch.through().is_some() {
        match watch.next().await {
            Ok(update) if update.changes.is_empty() => {}
            Ok(update) => return Ok(Some((News::Changes(update.changes), watch))),
            Err(error) if error.reason() == Reason::ChangesGone => break,
            Err(error) => return Err(error),
        }
    }
    loop {
        match watch.restart().await {
            Ok(snapshot) => return Ok(Some((News::Snapshot(snapshot), watch))),
            Err(error) if error.fate() != Fate::Refused => pause().await,
            Err(error)
                if error.reason() == Reason::ChangesGone && snapshots + 1 < MAX_SNAPSHOTS =>
            {
                snapshots += 1;
            }
            Err(error) => return Err(error),
        }
    }
}
