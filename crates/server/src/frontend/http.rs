//! The API as HTTP and JSON. Each request becomes a gRPC call inside the process.
//!
//! `/v1/create-keyspace` is `CreateKeyspace`, and so on for every method but the batched stream.
//! Fields come from the JSON body and the query string, each once. `/v1/kv/...` is a shorthand for keys.

use std::convert::Infallible;
use std::error::Error as _;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Extension, Router};
use bytes::Bytes;
use edgeward_api::{
    Error, GetResponse, MAX_REQUEST_BYTES, MAX_REQUEST_ENTRIES, Reason, WriteResponse, json,
};
use futures_util::{StreamExt, stream};
use heck::ToKebabCase;
use percent_encoding::percent_decode_str;
use prost::Message;
use prost_reflect::{DynamicMessage, MessageDescriptor, MethodDescriptor};
use serde::Serialize;
use serde_json::{Map, Value as Json, json};
use tonic::Status;

use super::body_quota::{self, HasRoom};
use super::caller::Caller;
use super::framing::{Messages, frame};
use super::http_headers::{self, Preconditions};
use super::json_line::JsonLine;
use super::refusal::{error_json, failure, json_response, no_such_route, too_large};

/// The fields of a put or delete that belong to the whole call when it becomes a transaction.
const TRANSACTION_FIELDS: [&str; 4] = ["keyspace", "partition", "request_id", "timeout_ms"];

type Fields = Map<String, Json>;

pub(super) fn routes(grpc: Router) -> Router {
    Router::new()
        .route("/v1", get(index))
        .route("/v1/{method}", any(by_method))
        .route("/v1/kv/{keyspace}/{partition}", any(by_key))
        .route("/v1/kv/{keyspace}/{partition}/{*key}", any(by_key))
        .layer(map_response(forbid_storing))
        .with_state(grpc)
}

/// A browser would give a stored answer again after "Back", however old, and whoever asks.
async fn forbid_storing(mut response: Response) -> Response {
    response
        .headers_mut()
        .entry(header::CACHE_CONTROL)
        .or_insert(HeaderValue::from_static("no-store"));
    response
}

async fn index() -> Response {
    let route = |method: MethodDescriptor| {
        let fields: Vec<_> = method.input().fields().map(|field| field.name().to_owned()).collect();
        let verb = if is_question(&method) { "GET or POST" } else { "POST" };
        (format!("{verb} /v1/{}", method.name().to_kebab_case()), json!(fields))
    };
    let mut routes: Fields = methods().map(route).collect();
    routes.insert("GET, PUT or DELETE /v1/kv/{keyspace}/{partition}/{key}".into(), json!([]));
    routes.insert("GET /v1/kv/{keyspace}/{partition}".into(), json!([]));
    routes.insert("WebSocket /v1/stream".into(), json!([]));
    json_response(StatusCode::OK, &Json::from(routes))
}

async fn by_method(State(grpc): State<Router>, request: Request) -> Response {
    let name = request.uri().path().trim_start_matches("/v1/");
    let takes_verb = |method: &MethodDescriptor| {
        request.method() == Method::POST
            || matches!(*request.method(), Method::GET | Method::HEAD) && is_question(method)
    };
    let Some(method) = method_named(name).filter(takes_verb) else {
        return no_such_route(request).await;
    };
    let serve = async {
        let (mut call, body) = Call::read(request).await?;
        Preconditions::read(&call.headers, !is_question(&method))?.require_none()?;
        call.add(parse(&body)?)?;
        drop(body);
        let (caller, mut messages) = (call.caller.clone(), call.make(grpc, &method).await?);
        // An error that comes before the first message can still have its status code.
        let first = line(json::form_of(&first(&mut messages).await?), &caller)?;
        Ok(if method.is_server_streaming() {
            lines(first, messages, caller)
        } else {
            reply(StatusCode::OK, first)
        })
    };
    serve.await.unwrap_or_else(|error| failure(&error))
}

async fn by_key(State(grpc): State<Router>, request: Request) -> Response {
    let path = request.uri().path().splitn(6, '/').skip(3);
    let named =
        ["keyspace", "partition", "key"].into_iter().map(String::from).zip(path.map(unescape));
    let named: Fields = named.collect();
    let name = match (request.method(), named.contains_key("key")) {
        (&Method::GET | &Method::HEAD, false) => "scan",
        (&Method::GET | &Method::HEAD, true) => "get",
        (&Method::PUT, true) => "put",
        (&Method::DELETE, true) => "delete",
        _ => return no_such_route(request).await,
    };
    let serve = async {
        let (mut call, body) = Call::read(request).await?;
        call.add(named)?;
        if name != "put" && !parse(&body).is_ok_and(|it| it.is_empty()) {
            let message = "this route takes no body: give its fields in the query string";
            return Err(Error::new(Reason::Malformed, message));
        }
        match name {
            "scan" => scan_keys(call, grpc).await,
            "get" => get_key(call, grpc).await,
            "put" => {
                call.add([("value".into(), json::write_bytes(&body))])?;
                write_key(call, grpc, name).await
            }
            _ => write_key(call, grpc, name).await,
        }
    };
    serve.await.unwrap_or_else(|error| failure(&error))
}

async fn scan_keys(call: Call, grpc: Router) -> Result<Response, Error> {
    Preconditions::read(&call.headers, false)?.require_none()?;
    let method = method_named("scan").expect("the API has that method");
    let (caller, page) = (call.caller.clone(), first(&mut call.make(grpc, &method).await?).await?);
    Ok(reply(StatusCode::OK, line(json::form_of(&page), &caller)?))
}

async fn get_key(mut call: Call, grpc: Router) -> Result<Response, Error> {
    let preconditions = Preconditions::read(&call.headers, false)?;
    let is_raw = match call.fields.remove("raw").as_ref().map(Json::as_str) {
        None | Some(Some("false" | "0")) => false,
        Some(Some("" | "true" | "1")) => true,
        Some(_) => return Err(Error::new(Reason::Malformed, "raw: expected true or false")),
    };
    let caller = call.caller.clone();
    let got: GetResponse = call.make_unary(grpc, "get").await?;
    let Some(item) = &got.item else {
        return Ok(json_response(StatusCode::NOT_FOUND, &json::to_json(&got)));
    };
    let response = if !preconditions.allow_reading(item.version) {
        reply(StatusCode::PRECONDITION_FAILED, line(json::to_json(&got), &caller)?)
    } else if is_raw {
        ([(axum::http::header::CONTENT_LENGTH, item.value.len())], item.value.clone())
            .into_response()
    } else {
        reply(StatusCode::OK, line(json::to_json(&got), &caller)?)
    };
    Ok((http_headers::etag(item.version), response).into_response())
}

/// `action` is `put` or `delete`, which names both a method and a transaction's action.
async fn write_key(mut call: Call, grpc: Router, action: &str) -> Result<Response, Error> {
    let conditions = Preconditions::read(&call.headers, true)?.conditions(&call.fields["key"]);
    let method = if conditions.is_empty() {
        action
    } else {
        let is_shared = |name: &str| TRANSACTION_FIELDS.contains(&name);
        let (shared, own): (Fields, Fields) =
            call.fields.into_iter().partition(|(name, _)| is_shared(name));
        call.fields = shared;
        call.fields.insert("conditions".into(), conditions.into());
        call.fields.insert("actions".into(), json!([{ action: own }]));
        "transact"
    };
    let written: WriteResponse = call.make_unary(grpc, method).await?;
    let status = if written.applied { StatusCode::OK } else { StatusCode::PRECONDITION_FAILED };
    let etag = (written.applied && action == "put").then(|| http_headers::etag(written.version));
    Ok((etag, json_response(status, &json::to_json(&written))).into_response())
}

/// A gRPC call in the making.
struct Call {
    caller: Arc<Caller>,
    headers: HeaderMap,
    fields: Fields,
}

impl Call {
    /// Takes the query string's fields, and returns the body beside them.
    async fn read(request: Request) -> Result<(Self, Bytes), Error> {
        let (mut head, body) = request.into_parts();
        let caller = head.extensions.remove().expect("every route is behind the gate");
        let query = head.uri.query().unwrap_or_default().replace('+', " ");
        let pairs = query.split('&').filter(|pair| !pair.is_empty());
        let pairs = pairs.map(|pair| pair.split_once('=').unwrap_or((pair, "")));
        let body = axum::body::to_bytes(body, MAX_REQUEST_BYTES).await.map_err(|error| {
            let mut causes = std::iter::successors(error.source(), |cause| (*cause).source());
            let known = causes.find_map(|cause| match cause.downcast_ref::<Status>() {
                Some(refusal) => Some(refusal.clone().into()),
                None => cause.is::<http_body_util::LengthLimitError>().then(too_large),
            });
            known.unwrap_or_else(|| Error::new(Reason::Malformed, "the body was cut short"))
        })?;
        http_headers::require_plain_body(&head.headers)?;
        let mut call = Self { caller, headers: head.headers, fields: Fields::new() };
        call.add(pairs.map(|(name, value)| (name.to_owned(), unescape(value))))?;
        Ok((call, body))
    }

    /// The path, the query string and the body may repeat each other, but must not disagree.
    fn add(&mut self, fields: impl IntoIterator<Item = (String, Json)>) -> Result<(), Error> {
        for (name, value) in fields {
            if self.fields.get(&name).is_some_and(|earlier| *earlier != value) {
                return Err(Error::new(Reason::Malformed, format!("{name:.40} comes twice")));
            }
            self.fields.insert(name, value);
        }
        Ok(())
    }

    async fn make_unary<T: Message + Default>(self, grpc: Router, name: &str) -> Result<T, Error> {
        let method = method_named(name).expect("the caller names one of the API's methods");
        let message = first(&mut self.make(grpc, &method).await?).await?;
        Ok(message.transcode_to().expect("the caller names the method's response type"))
    }

    async fn make(mut self, grpc: Router, method: &MethodDescriptor) -> Result<Answers, Error> {
        let timeout = self.fields.remove("timeout_ms");
        let mut message = json::read_message(&method.input(), &self.fields.into())?;
        if !is_question(method) {
            http_headers::apply_idempotency_key(&self.headers, &mut message)?;
        }
        let path = format!("/{}/{}", method.parent_service().full_name(), method.name());
        let mut request = Request::post(path).header(header::CONTENT_TYPE, "application/grpc");
        if let Some(timeout) = timeout {
            let millis = timeout.as_str().map_or(timeout.to_string().parse(), str::parse::<u32>);
            let malformed =
                |_| Error::new(Reason::Malformed, "timeout_ms: expected a 32-bit count");
            if let millis @ 1.. = millis.map_err(malformed)? {
                request = request.header("grpc-timeout", format!("{millis}m"));
            }
        }
        let request = request.extension(self.caller).body(frame(&message).into());
        drop(message);
        let (messages, _) = Messages::call(grpc, request.expect("its parts are valid")).await?;
        Ok(Answers { messages, kind: method.output() })
    }
}

pub(super) fn methods() -> impl Iterator<Item = MethodDescriptor> {
    let all = json::descriptors().services().flat_map(|it| it.methods().collect::<Vec<_>>());
    all.filter(|method| !method.is_client_streaming())
}

pub(super) fn method_named(name: &str) -> Option<MethodDescriptor> {
    methods().find(|method| method.name().to_kebab_case() == name)
}

pub(super) fn is_question(method: &MethodDescriptor) -> bool {
    http_headers::QUESTIONS.iter().any(|start| method.name().starts_with(start))
}

fn unescape(text: &str) -> Json {
    json::write_bytes(&percent_decode_str(text).collect::<Vec<_>>())
}

pub(super) fn parse(body: &[u8]) -> Result<Fields, Error> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    if body.trim_ascii().is_empty() {
        return Ok(Fields::new());
    }
    if count_entries(body) > MAX_REQUEST_ENTRIES {
        let message = format!("the JSON has over {MAX_REQUEST_ENTRIES} fields and list entries");
        return Err(Error::new(Reason::RequestTooLarge, message));
    }
    let problem = match json::parse(body) {
        Ok(Json::Object(fields)) => return Ok(fields),
        Ok(_) => "it is another kind of value".into(),
        Err(error) => error.to_string(),
    };
    Err(Error::new(Reason::Malformed, format!("expected a JSON object: {problem:.200}")))
}

/// Bounds what parsing would allocate, by counting the punctuation outside strings.
fn count_entries(json: &[u8]) -> usize {
    let (mut entries, mut is_quoted, mut is_escaped) = (0, false, false);
    for byte in json {
        is_quoted ^= *byte == b'"' && !is_escaped;
        is_escaped = *byte == b'\\' && !is_escaped;
        entries += usize::from(!is_quoted && matches!(byte, b',' | b'[' | b'{'));
    }
    entries
}

/// The messages of a response, whose type is known only at run time.
struct Answers {
    messages: Messages,
    kind: MessageDescriptor,
}

impl Answers {
    async fn next(&mut self) -> Result<Option<DynamicMessage>, Error> {
        let decode = |bytes| DynamicMessage::decode(self.kind.clone(), bytes);
        let decoded = self.messages.next().await?.map(decode).transpose();
        Ok(decoded.expect("this process has just encoded it"))
    }
}

async fn first(answers: &mut Answers) -> Result<DynamicMessage, Error> {
    answers.next().await?.ok_or_else(|| Error::new(Reason::Unspecified, "there was no answer"))
}

/// Writes an answer, once there is room for it.
fn line(answer: impl Serialize, caller: &Caller) -> Result<Bytes, Error> {
    let line = JsonLine::measure(answer);
    let write = || (line.write() + "\n").into();
    let written = body_quota::in_room(line.size(), write, &caller.connection, caller.allowance());
    written.map_err(|error| caller.withheld(error))
}

fn reply(status: StatusCode, line: Bytes) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], Extension(HasRoom), line).into_response()
}

/// One line for each message, and a last one for the error that ends them.
fn lines(first: Bytes, rest: Answers, caller: Arc<Caller>) -> Response {
    let rest = stream::unfold(Some((rest, caller)), async |rest| {
        let (mut rest, caller) = rest?;
        let message = rest.next().await.transpose()?;
        Some(match message.and_then(|it| line(json::form_of(&it), &caller)) {
            Ok(line) => (line, Some((rest, caller))),
            Err(error) => (format!("{}\n", error_json(&error)).into(), None),
        })
    });
    let lines = stream::iter([first]).chain(rest.fuse());
    let lines = lines.map(Ok::<_, Infallible>);
    // Proxies would otherwise hold the lines back, to buffer or to compress them.
    let headers = [
        ("content-type", "application/x-ndjson"),
        ("x-accel-buffering", "no"),
        ("cache-control", "no-store, no-transform"),
    ];
    (headers, Extension(HasRoom), Body::from_stream(lines)).into_response()
}
