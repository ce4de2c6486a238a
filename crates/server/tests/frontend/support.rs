//! A frontend whose node keeps real partition state in memory, and replicates nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use edgeward_api::{Access, ERROR_TRAILER, Error, Grant};
use edgeward_client::Client;
use edgeward_flow::Lateness;
use edgeward_node::{
    Address, Answer, CATALOG_KEY, Catalog, Failure, Member, Operation, PartitionId, Phase, Request,
    Response, Status,
};
use edgeward_server::frontend::Frontend;
use edgeward_server::unauthenticated::Pool;
use edgeward_server::{NodeHandle, NodePort, ReplySink, Trace};
use edgeward_store::limits::MAX_ID_LEAD_MS;
use edgeward_store::{
    Changes, Clock, Command, Finding, MemoryPages, Read, Retention, State, Version,
};
use edgeward_token::{ALL_KEYSPACES, Signer, Token, whole_keyspaces};
use edgeward_topology::{NodeId, Topology, TopologyFile};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::DuplexStream;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub(crate) static KEY: LazyLock<Signer> = LazyLock::new(Signer::generate);
pub(crate) const HOUR: Duration = Duration::from_secs(3600);
pub(crate) const LISTED_ORIGIN: &str = "https://game.test";

pub(crate) struct Server {
    pub(crate) address: String,
    pub(crate) token: String,
    /// While this is set, the node leaves its requests waiting.
    pub(crate) stalled: watch::Sender<bool>,
    /// How far the agreed time is ahead of this machine's, from the node's next request on.
    pub(crate) clock_lead: watch::Sender<Duration>,
    /// Whether the node is keeping a request waiting because it is `stalled`.
    pub(crate) holding: watch::Sender<bool>,
    /// How many steps of watches the node has answered.
    pub(crate) steps: watch::Sender<usize>,
    /// `None` if the test has started the frontend itself.
    pub(crate) parts: Option<(NodeHandle, Frontend)>,
}

impl Server {
    /// One zone of three nodes, all of them this one.
    pub(crate) async fn start() -> Self {
        Self::start_with(false, Lateness::default()).await
    }

    /// A node that has only just started. Its stand-in would serve whatever reached it.
    pub(crate) async fn start_without_catalog() -> Self {
        Self::start_with(true, Lateness::default()).await
    }

    /// A node whose last turn was a day late, and which counts as starved for as long again.
    pub(crate) async fn start_starved() -> Self {
        let mut lateness = Lateness::default();
        lateness.on_turn(0, edgeward_link::now_us() + 24 * HOUR.as_micros() as u64);
        Self::start_with(false, lateness).await
    }

    async fn start_with(lacks_catalog: bool, lateness: Lateness) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let file = TopologyFile::grid([1, 1, 3], |_, _| 0, |_| (String::new(), address.clone()));
        let catalog = Arc::new(Catalog::founding(Topology::new(file).unwrap()));
        let (handle, port) = NodeHandle::new(NodeId(0), catalog);
        port.publish_lateness(lateness, u64::MAX);
        port.publish_status(Some(Status {
            member: Member::founding(NodeId(0)),
            phase: Phase::Serving,
            standing: edgeward_node::Standing::Current,
            awaited_keepers: Vec::new(),
            disk_stalled: false,
            outliers: edgeward_node::Outliers::default(),
            lacks_catalog,
            may_have_old_catalog: false,
            is_unfounded: false,
            peers: Vec::new(),
            stats: Default::default(),
            totals: Default::default(),
        }));
        port.publish_time(handle.unix_ms(), edgeward_link::now_us());
        let (frontend, stalled) =
            (Frontend::new(handle.clone(), &KEY.public_key(), 10_000), watch::Sender::new(false));
        let frontend = frontend.with_origins(&[LISTED_ORIGIN.parse().unwrap()]);
        let (pool, parts) = (Pool::new(&handle), Some((handle.clone(), frontend.clone())));
        let (states, waiting, holding) = (BTreeMap::new(), Vec::new(), watch::Sender::new(false));
        let steps = watch::Sender::default();
        let node = StandIn {
            handle,
            port,
            states,
            waiting,
            holding: holding.clone(),
            steps: steps.clone(),
        };
        let clock_lead = watch::Sender::default();
        tokio::spawn(node.run(stalled.subscribe(), clock_lead.subscribe()));
        tokio::spawn(async move {
            while let Ok((stream, remote)) = listener.accept().await {
                stream.set_nodelay(true).unwrap();
                pool.spawn(remote, |permit| frontend.clone().serve(stream, permit));
            }
        });
        Self { address, token: KEY.admin_token(), stalled, clock_lead, holding, steps, parts }
    }

    /// A connection in memory, whose bytes wait for no timer of the kernel's.
    pub(crate) fn pipe(&self) -> DuplexStream {
        let (handle, frontend) = self.parts.clone().unwrap();
        let ((near, far), remote) = (tokio::io::duplex(1 << 20), ([127, 0, 0, 1], 1).into());
        Pool::new(&handle).spawn(remote, |permit| frontend.serve(far, permit));
        near
    }

    /// Plays a node whose turns are long, as after a freeze, and returns once they have taken a
    /// second. The clock stands still between them, so the machine's speed does not count.
    pub(crate) async fn take_long_turns_for_a_second(&self) {
        const TURN: Duration = Duration::from_millis(150);
        let intermission = self.parts.as_ref().unwrap().0.intermission().clone();
        tokio::time::pause();
        let turns = async move {
            for _ in 0..1000 / TURN.as_millis() {
                std::thread::sleep(TURN);
                // This also gives the other tasks as many rounds as any turn does.
                tokio::time::advance(TURN).await;
                intermission.take(TURN).await;
            }
        };
        tokio::spawn(turns).await.unwrap();
    }

    pub(crate) async fn until_submitted(&self) {
        self.holding.subscribe().wait_for(|it| *it).await.unwrap();
    }

    pub(crate) async fn set_clock_ahead(&self, lead: Duration) {
        self.clock_lead.send_replace(lead);
        assert_eq!(self.http("GET", "/v1/kv/local/clock", "").await.0, 200);
    }

    pub(crate) async fn client(&self) -> Client {
        self.client_with(&self.token).await
    }

    pub(crate) async fn client_with(&self, token: &str) -> Client {
        let builder = Client::builder([&self.address]).plaintext().token(token);
        builder.timeout(Duration::from_secs(60)).connect().await.unwrap()
    }

    pub(crate) async fn connect<B>(&self) -> hyper::client::conn::http2::SendRequest<B>
    where
        B: hyper::body::Body<Data = Bytes, Error = std::convert::Infallible>
            + Send
            + Unpin
            + 'static,
    {
        let stream = TokioIo::new(TcpStream::connect(&self.address).await.unwrap());
        let handshake = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream);
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        sender
    }

    /// One request over HTTP/2, as gRPC if its path is a gRPC method's.
    pub(crate) async fn send(
        &self,
        verb: &str,
        path: &str,
        token: &str,
        body: impl Into<Bytes>,
    ) -> hyper::Response<Incoming> {
        let mut request = hyper::Request::builder().method(verb).uri(format!("http://node{path}"));
        if !path.starts_with("/v1") {
            request = request.header("content-type", "application/grpc");
        }
        if !token.is_empty() {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        self.connect()
            .await
            .send_request(request.body(Full::new(body.into())).unwrap())
            .await
            .unwrap()
    }

    /// As [`Self::http`], with more headers. It also returns the `ETag`, or an empty string.
    pub(crate) async fn http_with(
        &self,
        verb: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> (u16, serde_json::Value, String) {
        let request = hyper::Request::builder().method(verb).uri(format!("http://node{path}"));
        let request = request.header("authorization", format!("Bearer {}", self.token));
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        let request = request.body(Full::new(body.into())).unwrap();
        let (head, body) = self.connect().await.send_request(request).await.unwrap().into_parts();
        let etag = head.headers.get("etag").map_or("", |etag| etag.to_str().unwrap());
        let body = body.collect().await.unwrap().to_bytes();
        (head.status.as_u16(), serde_json::from_slice(&body).unwrap(), etag.to_owned())
    }

    /// The status code and the body, with the admin's token.
    pub(crate) async fn http(
        &self,
        verb: &str,
        path: &str,
        body: impl Into<Bytes>,
    ) -> (u16, serde_json::Value) {
        let response = self.send(verb, path, &self.token, body).await;
        let status = response.status().as_u16();
        let body = response.collect().await.unwrap().to_bytes();
        (status, serde_json::from_slice(&body).unwrap())
    }
}

/// For whole keyspaces, or for all if none is named.
pub(crate) fn grant(access: Access, keyspaces: &[&str]) -> Grant {
    let keyspaces = if keyspaces.is_empty() { &[ALL_KEYSPACES] } else { keyspaces };
    Grant { rules: vec![whole_keyspaces(access, keyspaces)], ..Grant::default() }
}

pub(crate) fn token(access: Access, keyspaces: &[&str]) -> Token {
    KEY.sign("test", &grant(access, keyspaces), SystemTime::now() + HOUR).unwrap()
}

/// Signs an `edgeward` claim that is given as JSON.
pub(crate) fn sign(signer: &Signer, subject: &str, claim: &serde_json::Value) -> String {
    let grant = edgeward_api::json::from_json(claim).unwrap();
    signer.sign(subject, &grant, SystemTime::now() + HOUR).unwrap().secret
}

/// A message in gRPC's framing.
pub(crate) fn frame(message: &[u8]) -> Vec<u8> {
    [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat()
}

/// The structured error that a response of either protocol ends with, if any.
pub(crate) async fn error_of(response: hyper::Response<Incoming>) -> Option<Error> {
    let (head, body) = response.into_parts();
    let body = body.collect().await.unwrap();
    if let Some(status) = tonic::Status::from_header_map(body.trailers().unwrap_or(&head.headers)) {
        assert_eq!(
            status.code() != tonic::Code::Ok,
            status.metadata().contains_key(ERROR_TRAILER),
            "{status}"
        );
        return (status.code() != tonic::Code::Ok).then(|| status.into());
    }
    let json: serde_json::Value = serde_json::from_slice(&body.to_bytes()).ok()?;
    Some(edgeward_api::json::from_json(json.get("error")?).unwrap())
}

struct StandIn {
    handle: NodeHandle,
    port: NodePort,
    states: BTreeMap<PartitionId, State>,
    waiting: Vec<(u64, Request, ReplySink)>,
    holding: watch::Sender<bool>,
    steps: watch::Sender<usize>,
}

impl StandIn {
    async fn run(mut self, mut stalled: watch::Receiver<bool>, lead: watch::Receiver<Duration>) {
        while let Some(submission) = self.port.submissions.recv().await {
            self.holding.send_replace(*stalled.borrow());
            // A test that has dropped the switch has no use for it.
            drop(stalled.wait_for(|stalled| !stalled).await);
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap() + *lead.borrow();
            self.port.publish_time(now.as_millis() as u64, edgeward_link::now_us());
            let new =
                submission.requests.into_iter().map(|(tag, it)| (tag, it, submission.sink.clone()));
            for (tag, request, sink) in new.chain(std::mem::take(&mut self.waiting)) {
                match self.answer(&request) {
                    Some(result) => {
                        let is_step = matches!(request.operation, Operation::Changes { .. });
                        self.steps.send_modify(|it| *it += usize::from(is_step));
                        let response = Response {
                            leader: Some(NodeId(0)),
                            successor: Some(NodeId(2)),
                            result,
                        };
                        drop(sink.send(vec![(tag, response, Trace::default())]));
                    }
                    None => self.waiting.push((tag, request, sink)),
                }
            }
        }
    }

    fn answer(&mut self, request: &Request) -> Option<Result<Answer, Failure>> {
        if request.address.name() == "unreachable" {
            return Some(Err(Failure::Unavailable("it is cut off".into())));
        }
        // Its leader answers after 300 ms.
        if request.address.name() == "far" && request.timeout_ms < 300 {
            return Some(Err(Failure::TimedOut));
        }
        let keyspace = &**request.address.keyspace();
        if !keyspace.starts_with('_') && !self.handle.catalog().keyspaces.contains_key(keyspace) {
            return Some(Err(Failure::NoSuchKeyspace(keyspace.into())));
        }
        // A trade's answer has the form of a write's, so its first part stands for it.
        if let Operation::Trade(trade) = &request.operation {
            let operation = Operation::Write { id: trade.id, body: trade.parts[0].body.clone() };
            return self.answer(&Request { operation, ..request.clone() });
        }
        let state = self
            .states
            .entry(request.address.id())
            .or_insert_with(|| State::new(Version(0), Retention::default()));
        let pages = &mut MemoryPages::default();
        let answer = match request.operation.clone() {
            Operation::Write { id, .. }
                if id.issued_ms() > self.handle.unix_ms() + MAX_ID_LEAD_MS =>
            {
                return Some(Err(Failure::RequestIdFromFuture));
            }
            Operation::Write { id, body } => {
                let clock = Clock::agreed(self.handle.unix_ms(), u64::MAX);
                let written = state.apply(&Command::Write { id, body, clock }.encode(), pages);
                let catalog = state.read(&Read::Get { key: CATALOG_KEY.into() }, pages);
                if let Finding::Item(Some(item)) = catalog.unwrap().unwrap().finding
                    && request.address == Address::root()
                {
                    self.port.publish_catalog(&Arc::new(Catalog::decode(&item.value).unwrap()));
                }
                written.unwrap().unwrap().map(Answer::Written)
            }
            Operation::Read(read) => state.read(&read, pages).unwrap().map(Answer::Found),
            Operation::Changes { after, prefix } => {
                state.apply(&Command::KeepChanges { until_ms: u64::MAX }.encode(), pages).unwrap();
                match state.version() {
                    present if after == present => return None,
                    through if after > through => {
                        Ok(Answer::Changes(Changes { changes: vec![], through }))
                    }
                    _ => state.changes(after, &prefix, pages).unwrap().map(Answer::Changes),
                }
            }
            _ => return Some(Err(Failure::NoSuchPartition)),
        };
        Some(answer.map_err(Failure::Rejected))
    }
}
