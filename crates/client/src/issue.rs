//! Partitions whose names the cluster chooses.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::call::Request;
use edgeward_api::{
    Error, Fate, IssuePartitionRequest, IssuePartitionResponse, Reason, RequestId, WriteResponse,
};
use futures_util::future::BoxFuture;

use crate::transaction::millis;
use crate::{Client, Operation, Partition, Transaction};

/// A call to [`Client::issue`], which is sent when it is awaited.
#[must_use = "nothing is sent until it is awaited"]
pub struct Issue {
    client: Client,
    request: IssuePartitionRequest,
    has_conditions: bool,
    is_first: bool,
    timeout: Duration,
}

/// A new partition.
#[derive(Clone, Debug)]
pub struct Issued {
    /// The partition, under the name that it was given.
    pub partition: Partition,
    /// When it finishes unless it is deleted sooner, in milliseconds since 1970.
    pub ends_at_ms: u64,
    /// What its first transaction did.
    pub written: WriteResponse,
}

impl Client {
    /// Creates a partition near this client, and applies `first` to it, which can have no conditions.
    /// That takes no round trip out of this zone beyond those of any write.
    ///
    /// The partition finishes when it is deleted or its `lifetime` is over. Every request for it then
    /// fails with [`Reason::Finished`], and the cluster keeps nothing of it.
    pub fn issue(
        &self,
        keyspace: impl Into<String>,
        lifetime: Duration,
        first: Transaction,
    ) -> Issue {
        let request = IssuePartitionRequest {
            keyspace: keyspace.into(),
            lifetime_ms: millis(lifetime),
            actions: first.actions,
            ..IssuePartitionRequest::default()
        };
        let has_conditions = !first.conditions.is_empty();
        Issue {
            client: self.clone(),
            request,
            has_conditions,
            is_first: false,
            timeout: self.timeout(),
        }
    }
}

impl Issue {
    /// Has the name begin with this, such as for tokens that cover a prefix.
    pub fn prefix(mut self, prefix: impl Into<Bytes>) -> Self {
        self.request.prefix = prefix.into();
        self
    }

    /// Uses this ID instead of a fresh one, such as to repeat a call whose outcome is unknown. It
    /// needs [`Self::birth_zone`] too, since the same ID makes another partition in another zone.
    pub fn request_id(mut self, id: RequestId) -> Self {
        self.request.request_id = id.to_bytes();
        self
    }

    /// Uses an ID that is certain never to have been sent, as [`Client::start_first`] does.
    #[doc(hidden)]
    pub fn first_request_id(self, id: RequestId) -> Self {
        Self { is_first: true, ..self.request_id(id) }
    }

    /// The [`Client::zone`] of the client that first made the call. Record it with the request ID.
    pub fn birth_zone(mut self, zone: impl Into<String>) -> Self {
        self.request.zone = zone.into();
        self
    }

    /// How long it may take, retries included.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }
}

impl IntoFuture for Issue {
    type Output = Result<Issued, Error>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Self { client, mut request, has_conditions, is_first, timeout } = self;
        Box::pin(async move {
            if has_conditions {
                return Err(Error::new(Reason::Malformed, "a new partition has no keys to test"));
            }
            if request.zone.is_empty() {
                if !request.request_id.is_empty() && !is_first {
                    let message = "with a request ID, give the birth zone of its first attempt";
                    return Err(Error::new(Reason::Malformed, message));
                }
                request.zone = client.zone();
            }
            let (keyspace, zone) = (request.keyspace.clone(), request.zone.clone());
            let call = Operation::new(&client, Request::IssuePartition(request)).first(is_first);
            let name_zone = |mut error: Error| {
                if error.fate() == Fate::Unknown {
                    error.message += &format!("; its birth zone is {zone}");
                }
                error
            };
            let IssuePartitionResponse { partition, ends_at_ms, write } =
                call.timeout(timeout).await.map_err(name_zone)?;
            let partition = client.partition(keyspace, partition);
            Ok(Issued { partition, ends_at_ms, written: write.unwrap_or_default() })
        })
    }
}
