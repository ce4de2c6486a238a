//! The data service. Each unary call is the stream's request of the same kind, served by itself.

use std::sync::Arc;
use std::time::Duration;

use edgeward_api::call::Request as Call;
use edgeward_api::create_partitions_response::Creation;
use edgeward_api::data_server::Data;
use edgeward_api::{self as api, Access, Error, Fate, Location, Reason, WriteResponse, reply};
use tonic::{Request, Response, Status, Streaming};

use super::caller::{Caller, DEFAULT_TIMEOUT, MAX_TIMEOUT};
use super::denials::qualify;
use super::framing::{Unused, frame, streamed};
use super::upload::StreamInput;
use super::{answers, requests, stream};

const MAX_CREATIONS: usize = 1000;
/// The node's error says more than the client's own timeout would, so it must arrive first.
const RESPONSE_SLACK: Duration = Duration::from_millis(200);
const WATCH_PAUSE: Duration = Duration::from_millis(100);
/// An open watch that has had no change or mark for this long ends with a retryable error.
const WATCH_PATIENCE: Duration = Duration::from_secs(15);

pub(super) struct Service;

type Answer<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Data for Service {
    async fn get(&self, request: Request<api::GetRequest>) -> Answer<api::GetResponse> {
        unary(request, Call::Get).await
    }

    async fn scan(&self, request: Request<api::ScanRequest>) -> Answer<api::ScanResponse> {
        unary(request, Call::Scan).await
    }

    async fn count(&self, request: Request<api::CountRequest>) -> Answer<api::CountResponse> {
        unary(request, Call::Count).await
    }

    async fn outcome(&self, request: Request<api::OutcomeRequest>) -> Answer<api::OutcomeResponse> {
        unary(request, Call::Outcome).await
    }

    async fn locate(&self, request: Request<api::LocateRequest>) -> Answer<Location> {
        unary(request, Call::Locate).await
    }

    async fn feed(&self, request: Request<api::FeedRequest>) -> Answer<api::FeedResponse> {
        unary(request, Call::Feed).await
    }

    async fn put(&self, request: Request<api::PutRequest>) -> Answer<WriteResponse> {
        unary(request, Call::Put).await
    }

    async fn delete(&self, request: Request<api::DeleteRequest>) -> Answer<WriteResponse> {
        unary(request, Call::Delete).await
    }

    async fn transact(&self, request: Request<api::TransactRequest>) -> Answer<WriteResponse> {
        unary(request, Call::Transact).await
    }

    async fn issue_partition(
        &self,
        request: Request<api::IssuePartitionRequest>,
    ) -> Answer<api::IssuePartitionResponse> {
        unary(request, Call::IssuePartition).await
    }

    async fn delete_partition(
        &self,
        request: Request<api::DeletePartitionRequest>,
    ) -> Answer<WriteResponse> {
        unary(request, Call::DeletePartition).await
    }

    async fn trade(&self, request: Request<api::TradeRequest>) -> Answer<WriteResponse> {
        unary(request, Call::Trade).await
    }

    async fn expire_partition(
        &self,
        request: Request<api::ExpirePartitionRequest>,
    ) -> Answer<WriteResponse> {
        unary(request, Call::ExpirePartition).await
    }

    async fn r#move(&self, request: Request<api::MoveRequest>) -> Answer<Location> {
        unary(request, Call::Move).await
    }

    async fn pin(&self, request: Request<api::PinRequest>) -> Answer<Location> {
        unary(request, Call::Pin).await
    }

    async fn create_partitions(
        &self,
        request: Request<api::CreatePartitionsRequest>,
    ) -> Answer<api::CreatePartitionsResponse> {
        let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
        let api::CreatePartitionsRequest { keyspace, partitions, site } = request.into_inner();
        caller.check_keyspace(Access::Write, Some(&keyspace))?;
        requests::check_edition_name(&keyspace)?;
        let site = requests::site(site)?;
        if partitions.len() > MAX_CREATIONS {
            let message = format!("one request creates at most {MAX_CREATIONS} partitions");
            return Err(Error::new(Reason::RequestTooLarge, message).into());
        }
        let create = async |partition: bytes::Bytes| {
            let (keyspace, site) = (keyspace.clone(), site.clone());
            let one = api::CreatePartitionRequest { keyspace, partition: partition.clone(), site };
            let result = caller.call::<Location>(Call::CreatePartition(one), timeout).await;
            let leader = result.as_ref().ok().map(|location| location.leader);
            Creation { partition, leader, error: result.err() }
        };
        let creations = futures_util::future::join_all(partitions.into_iter().map(create)).await;
        Ok(Response::new(api::CreatePartitionsResponse { creations }))
    }

    type WatchStream = Unused<api::WatchResponse>;

    async fn watch(&self, request: Request<api::WatchRequest>) -> Answer<Self::WatchStream> {
        // A step is taken only when the client has room for it, so a slow watcher queues nothing.
        let start = (Caller::of(&request)?, timeout(&request), request.into_inner());
        let steps =
            futures_util::stream::try_unfold(start, async |(caller, patience, mut watch)| {
                let response = watch_step(&caller, &watch, patience).await?;
                watch.after = Some(response.through);
                Ok(Some((frame(&response), (caller, WATCH_PATIENCE, watch))))
            });
        Ok(streamed(steps))
    }

    type StreamStream = Unused<api::ReplyBatch>;

    async fn stream(
        &self,
        request: Request<Streaming<api::CallBatch>>,
    ) -> Answer<Self::StreamStream> {
        let (caller, input) = (Caller::provisional(&request)?, StreamInput::take_from(&request));
        Ok(streamed(stream::open(caller, input)))
    }
}

async fn unary<M, T>(request: Request<M>, kind: fn(M) -> Call) -> Answer<T>
where
    T: TryFrom<reply::Response, Error = Error>,
{
    let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
    let mut call = kind(request.into_inner());
    let may_be_repeat = call.request_id_mut().is_some_and(|id| !id.is_empty());
    let answer = caller.call(call, timeout).await;
    Ok(Response::new(answer.map_err(|error| qualify(error, may_be_repeat))?))
}

/// Waits out elections and overload, for as long as `patience`. After that another node may do better.
async fn watch_step(
    caller: &Arc<Caller>,
    watch: &api::WatchRequest,
    patience: Duration,
) -> Result<api::WatchResponse, Error> {
    let began = tokio::time::Instant::now();
    let left = || patience.saturating_sub(began.elapsed());
    let step = async {
        loop {
            caller.check_token(&caller.handle.catalog())?;
            match stream::step_alone(caller, watch.clone(), DEFAULT_TIMEOUT.min(left())).await {
                Err(error) if is_passing(&error) && left() > 2 * WATCH_PAUSE => {
                    tokio::time::sleep(WATCH_PAUSE).await;
                }
                result => return result,
            }
        }
    };
    tokio::select! {
        result = step => result,
        () = caller.handle.stopping() => Err(answers::failure(&edgeward_node::Failure::NotServing)),
    }
}

fn is_passing(error: &Error) -> bool {
    error.fate() == Fate::Retry
        && !matches!(error.reason(), Reason::NotServing | Reason::TooManyWatches)
}

/// How long the node may try, given the call's gRPC deadline.
pub(super) fn timeout<T>(request: &Request<T>) -> Duration {
    let header = request.metadata().get("grpc-timeout").and_then(|value| value.to_str().ok());
    let deadline = header.and_then(|text| {
        let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
        let unit = match unit {
            "H" => Duration::from_secs(3600),
            "M" => Duration::from_secs(60),
            "S" => Duration::from_secs(1),
            "m" => Duration::from_millis(1),
            "u" => Duration::from_micros(1),
            "n" => Duration::from_nanos(1),
            _ => return None,
        };
        unit.checked_mul(digits.parse().ok()?)
    });
    let timeout = deadline.map(|deadline| deadline - RESPONSE_SLACK.min(deadline / 10));
    timeout.unwrap_or(DEFAULT_TIMEOUT).min(MAX_TIMEOUT)
}
