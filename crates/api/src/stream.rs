//! What the requests of a stream have in common, and what its responses have.

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Access, call, reply};

impl call::Request {
    /// The keyspace and the partition, or the prefix of a name that is yet to be issued. A trade has those of its first part.
    pub fn address(&self) -> (&str, &Bytes) {
        static NOWHERE: Bytes = Bytes::new();
        match self {
            Self::Trade(request) => {
                request.parts.first().map_or(("", &NOWHERE), |it| (&it.keyspace, &it.partition))
            }
            Self::Feed(request) => (&request.keyspace, &NOWHERE),
            Self::Get(request) => (&request.keyspace, &request.partition),
            Self::Put(request) => (&request.keyspace, &request.partition),
            Self::Delete(request) => (&request.keyspace, &request.partition),
            Self::Scan(request) => (&request.keyspace, &request.partition),
            Self::Count(request) => (&request.keyspace, &request.partition),
            Self::Transact(request) => (&request.keyspace, &request.partition),
            Self::Outcome(request) => (&request.keyspace, &request.partition),
            Self::Watch(request) => (&request.keyspace, &request.partition),
            Self::CreatePartition(request) => (&request.keyspace, &request.partition),
            Self::DeletePartition(request) => (&request.keyspace, &request.partition),
            Self::ExpirePartition(request) => (&request.keyspace, &request.partition),
            Self::IssuePartition(request) => (&request.keyspace, &request.prefix),
            Self::Locate(request) => (&request.keyspace, &request.partition),
            Self::Move(request) => (&request.keyspace, &request.partition),
            Self::Pin(request) => (&request.keyspace, &request.partition),
        }
    }

    /// A hash of the address, by which queues and caches tell partitions apart.
    pub fn partition_hash(&self) -> u64 {
        match self {
            Self::IssuePartition(request) => hash(&request.keyspace, &request.request_id),
            Self::Feed(request) => hash("", &request.node.to_be_bytes()),
            _ => hash(self.address().0, self.address().1),
        }
    }

    /// Equal for the requests to one keyspace.
    pub fn keyspace_hash(&self) -> u64 {
        xxh3_64(self.address().0.as_bytes())
    }

    /// What [`Self::partition_hash`] gives for later requests to the partition that has answered.
    pub fn answered_hash(&self, response: &reply::Response) -> Option<u64> {
        let reply::Response::Issued(issued) = response else { return None };
        Some(hash(self.address().0, &issued.partition))
    }

    /// The request ID, if this is a write.
    pub fn request_id_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Put(request) => Some(&mut request.request_id),
            Self::Delete(request) => Some(&mut request.request_id),
            Self::Transact(request) => Some(&mut request.request_id),
            Self::Trade(request) => Some(&mut request.request_id),
            Self::DeletePartition(request) => Some(&mut request.request_id),
            Self::IssuePartition(request) => Some(&mut request.request_id),
            Self::ExpirePartition(request) => Some(&mut request.request_id),
            _ => None,
        }
    }

    /// What a token must allow.
    pub fn access(&self) -> Access {
        match self {
            Self::Get(_)
            | Self::Scan(_)
            | Self::Count(_)
            | Self::Outcome(_)
            | Self::Watch(_)
            | Self::Feed(_)
            | Self::Locate(_) => Access::Read,
            Self::Put(_) | Self::Delete(_) | Self::Transact(_) | Self::Trade(_) => Access::Edit,
            Self::CreatePartition(_)
            | Self::IssuePartition(_)
            | Self::DeletePartition(_)
            | Self::ExpirePartition(_)
            | Self::Move(_)
            | Self::Pin(_) => Access::Write,
        }
    }
}

impl reply::Response {
    /// The node that leads the partition, if the answering node knew.
    pub fn leader(&self) -> Option<u32> {
        match self {
            Self::Error(response) => response.leader,
            Self::Get(response) => response.leader,
            Self::Write(response) => response.leader,
            Self::Scan(response) => response.leader,
            Self::Count(response) => response.leader,
            Self::Outcome(response) => response.leader,
            Self::Watch(response) => response.leader,
            Self::Feed(response) => response.leader,
            Self::Location(response) => Some(response.leader),
            Self::Issued(response) => response.write.as_ref()?.leader,
        }
    }
}

fn hash(keyspace: &str, partition: &[u8]) -> u64 {
    xxh3_64_with_seed(partition, xxh3_64(keyspace.as_bytes()))
}

/// Lets generic code ask for the response that its request must give.
macro_rules! response {
    ($($variant:ident => $message:ident),*) => {$(
        impl TryFrom<reply::Response> for crate::$message {
            type Error = crate::Error;

            fn try_from(response: reply::Response) -> Result<Self, crate::Error> {
                match response {
                    reply::Response::$variant(message) => Ok(message.into()),
                    reply::Response::Error(error) => Err(error),
                    _ => Err(crate::Error::new(
                        crate::Reason::Unspecified,
                        concat!("the answer is not a ", stringify!($message)),
                    )),
                }
            }
        }
    )*};
}

response!(
    Get => GetResponse, Write => WriteResponse, Scan => ScanResponse, Outcome => OutcomeResponse,
    Watch => WatchResponse, Location => Location, Count => CountResponse,
    Issued => IssuePartitionResponse, Feed => FeedResponse
);

impl From<Box<crate::IssuePartitionResponse>> for crate::IssuePartitionResponse {
    fn from(boxed: Box<Self>) -> Self {
        *boxed
    }
}

impl From<Box<crate::Location>> for crate::Location {
    fn from(boxed: Box<Self>) -> Self {
        *boxed
    }
}
