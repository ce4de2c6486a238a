//! `/openapi.json`. It is made from the descriptors that the routes of `http` are made from, so it
//! follows the `.proto` without a step that somebody could forget.

use std::sync::LazyLock;

use axum::Router;
use axum::http::header;
use axum::routing::get;
use edgeward_api::{OBSERVER_HEADER, SITE_HEADER, schema};
use heck::{ToKebabCase, ToLowerCamelCase};
use prost_reflect::MethodDescriptor;
use serde_json::{Map, Value as Json, json};

use super::http::{is_question, method_named, methods};

const DESCRIPTION: &str = "Edgeward's API as HTTP and JSON, generated from its .proto files. The \
    batched stream is a WebSocket at /v1/stream, which OpenAPI cannot describe. Its messages are \
    StreamHello, CallBatch and ReplyBatch.";

static DOCUMENT: LazyLock<String> = LazyLock::new(|| document().to_string());

/// The document is the same for every cluster, so it needs no token.
pub(super) fn routes() -> Router {
    let serve = async || ([(header::CONTENT_TYPE, "application/json")], DOCUMENT.as_str());
    Router::new().route("/openapi.json", get(serve))
}

fn document() -> Json {
    let path = |method: MethodDescriptor| {
        (format!("/v1/{}", method.name().to_kebab_case()), json!({ "post": by_method(&method) }))
    };
    let mut paths: Map<_, _> = methods().map(path).collect();
    paths.insert("/v1/kv/{keyspace}/{partition}".into(), json!({ "get": by_key("scan") }));
    paths.insert(
        "/v1/kv/{keyspace}/{partition}/{key}".into(),
        json!({ "get": by_key("get"), "put": by_key("put"), "delete": by_key("delete") }),
    );
    json!({
        "openapi": "3.1.0",
        "info": { "title": "Edgeward", "version": env!("CARGO_PKG_VERSION"), "description": DESCRIPTION },
        "security": [{ "token": [] }],
        "paths": paths,
        "components": {
            "schemas": schema::components(),
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            "responses": { "Failure": {
                "description": "The request failed. The error's `fate` says whether it may have been applied.",
                "content": { "application/json": { "schema": failure_schema() } },
            } },
        },
    })
}

fn by_method(method: &MethodDescriptor) -> Json {
    let mut operation = operation(method, &method.name().to_lower_camel_case(), Vec::new());
    let body = json!({ "schema": schema::reference(method.input().full_name()) });
    operation["requestBody"] = json!({ "content": { "application/json": body } });
    operation
}

/// The shorthand for keys takes the method's fields from the path, the query string and the body.
fn by_key(name: &str) -> Json {
    let method = method_named(name).expect("the caller names one of the API's methods");
    let mut parameters = Vec::new();
    for field in method.input().fields() {
        parameters.push(match field.name() {
            "value" => continue,
            name @ ("keyspace" | "partition" | "key") => {
                json!({ "name": name, "in": "path", "required": true, "schema": { "type": "string" } })
            }
            name => {
                let text = schema::field_schema(&field)["description"].take();
                parameter(name, "query", text.as_str().unwrap_or_default())
            }
        });
    }
    if name != "scan" {
        let text = "The key must have this version, or must exist if it is `*`.";
        parameters.push(parameter("If-Match", "header", text));
    }
    if !is_question(&method) {
        let text = "The key must not have this version, or must be absent if it is `*`.";
        parameters.push(parameter("If-None-Match", "header", text));
    }
    let mut operation = operation(&method, &format!("{name}ByPath"), parameters);
    if name == "put" {
        operation["requestBody"] = json!({ "content": { "application/octet-stream": {} } });
    }
    let content = operation["responses"]["200"]["content"].clone();
    if name == "get" {
        let absent = content["application/json"]["schema"].clone();
        let schema = json!({ "anyOf": [absent, failure_schema()] });
        operation["responses"]["404"] = json!({
            "description": "The key is absent or, if there is an `error`, the keyspace is.",
            "content": { "application/json": { "schema": schema } },
        });
    }
    if name != "scan" {
        operation["responses"]["412"] =
            json!({ "description": "A precondition did not hold.", "content": content });
    }
    operation
}

fn operation(method: &MethodDescriptor, id: &str, mut parameters: Vec<Json>) -> Json {
    parameters.push(parameter("timeout_ms", "query", "How long the node may keep trying."));
    parameters.push(parameter(SITE_HEADER, "header", "The site at which the client is."));
    if is_question(method) {
        let meaning = "If `true`, the read does not draw the partition towards the client.";
        parameters.push(parameter(OBSERVER_HEADER, "header", meaning));
    }
    if !is_question(method) && method.input().get_field_by_name("request_id").is_some() {
        parameters.push(parameter("Idempotency-Key", "header", "The write's request ID."));
    }
    let (kind, description) = match method.is_server_streaming() {
        true => ("application/x-ndjson", "One line for each response. The last may be an error."),
        false => ("application/json", "The response."),
    };
    let content = json!({ kind: { "schema": schema::reference(method.output().full_name()) } });
    json!({
        "operationId": id,
        "tags": [method.parent_service().name()],
        "description": schema::describe_method(method),
        "parameters": parameters,
        "responses": {
            "200": { "description": description, "content": content },
            "default": { "$ref": "#/components/responses/Failure" },
        },
    })
}

fn parameter(name: &str, place: &str, description: &str) -> Json {
    json!({ "name": name, "in": place, "description": description, "schema": { "type": "string" } })
}

fn failure_schema() -> Json {
    let error = schema::reference("Error");
    json!({ "type": "object", "required": ["error"], "properties": { "error": error } })
}
