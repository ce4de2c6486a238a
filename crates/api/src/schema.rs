//! JSON Schema for the [JSON form](crate::json) of the messages, with the `.proto`'s comments.

use std::collections::BTreeSet;

use prost_reflect::{
    EnumDescriptor, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor, MethodDescriptor,
};
use serde_json::{Map, Value as Json, json};

use crate::json::{descriptors, short_name};

/// The `components.schemas` of an OpenAPI 3.1 document: one for each message and enum.
pub fn components() -> Map<String, Json> {
    let mut inputs = BTreeSet::new();
    for service in descriptors().services() {
        service.methods().for_each(|method| collect_parts(&method.input(), &mut inputs));
    }
    let messages = descriptors().all_messages().filter(|it| !it.is_map_entry()).map(|it| {
        (local_name(it.full_name()), message_schema(&it, inputs.contains(it.full_name())))
    });
    let enums = descriptors().all_enums().map(|it| (local_name(it.full_name()), enum_schema(&it)));
    let bytes = json!({
        "description": "Plain text, or base64 for bytes that are not UTF-8.",
        "oneOf": [
            { "type": "string" },
            { "type": "object", "required": ["base64"], "properties": { "base64": { "type": "string" } } },
        ],
    });
    let integer = json!({
        "description": "A 64-bit integer: a number up to ±(2^53 − 1), and a decimal string beyond.",
        "oneOf": [{ "type": "integer", "format": "int64" }, { "type": "string", "pattern": "^-?[0-9]+$" }],
    });
    messages.chain(enums).chain([("Bytes".into(), bytes), ("Int64".into(), integer)]).collect()
}

/// A reference to one of the [`components`], by its name with or without the package.
pub fn reference(name: &str) -> Json {
    json!({ "$ref": format!("#/components/schemas/{}", local_name(name)) })
}

/// The comment above a method.
pub fn describe_method(method: &MethodDescriptor) -> String {
    comment(&method.parent_file(), method.path())
}

/// The schema of one field, with its comment.
pub fn field_schema(field: &FieldDescriptor) -> Json {
    let schema = match field.kind() {
        Kind::Message(entry) if field.is_map() => {
            let values = kind_schema(&entry.map_entry_value_field().kind());
            json!({ "type": "object", "additionalProperties": values })
        }
        kind if field.is_list() => json!({ "type": "array", "items": kind_schema(&kind) }),
        kind => kind_schema(&kind),
    };
    described(schema, comment(&field.parent_file(), field.path()))
}

/// A node writes every field that has no presence, and a client may leave out any.
fn message_schema(message: &MessageDescriptor, is_input: bool) -> Json {
    let properties: Map<_, _> =
        message.fields().map(|field| (field.name().to_owned(), field_schema(&field))).collect();
    let mut schema = json!({ "type": "object", "properties": properties });
    if !is_input {
        let written = message.fields().filter(|field| !field.supports_presence());
        schema["required"] = written.map(|field| field.name().to_owned()).collect();
    }
    let mut text = comment(&message.parent_file(), message.path());
    // An `optional` field is a oneof with one member.
    for oneof in message.oneofs().filter(|oneof| oneof.fields().len() > 1) {
        let names: Vec<_> = oneof.fields().map(|field| format!("`{}`", field.name())).collect();
        let remark = comment(&message.parent_file(), oneof.path());
        text += &format!("\n\nAt most one of {} is present. {remark}", names.join(", "));
    }
    described(schema, text)
}

fn enum_schema(values: &EnumDescriptor) -> Json {
    let mut text = comment(&values.parent_file(), values.path()) + "\n";
    for value in values.values() {
        let remark = comment(&values.parent_file(), value.path());
        if !remark.is_empty() {
            text += &format!("\n- `{}`: {remark}", short_name(&value));
        }
    }
    let names: Vec<_> = values.values().map(|value| short_name(&value)).collect();
    described(json!({ "type": "string", "enum": names }), text)
}

fn kind_schema(kind: &Kind) -> Json {
    match kind {
        Kind::Message(message) => reference(message.full_name()),
        Kind::Enum(values) => reference(values.full_name()),
        Kind::Bool => json!({ "type": "boolean" }),
        Kind::String => json!({ "type": "string" }),
        Kind::Bytes => reference("Bytes"),
        Kind::Float | Kind::Double => json!({ "type": "number" }),
        Kind::Uint32 | Kind::Fixed32 => {
            json!({ "type": "integer", "format": "int64", "minimum": 0, "maximum": u32::MAX })
        }
        Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => {
            json!({ "type": "integer", "format": "int32" })
        }
        Kind::Uint64 | Kind::Fixed64 | Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 => {
            reference("Int64")
        }
    }
}

fn collect_parts(message: &MessageDescriptor, names: &mut BTreeSet<String>) {
    if names.insert(message.full_name().to_owned()) {
        let parts = message.fields().filter_map(|field| field.kind().as_message().cloned());
        parts.for_each(|part| collect_parts(&part, names));
    }
}

fn described(mut schema: Json, mut text: String) -> Json {
    text.truncate(text.trim_end().len());
    if !text.is_empty() {
        schema["description"] = text.into();
    }
    schema
}

fn comment(file: &FileDescriptor, path: &[i32]) -> String {
    let source = file.file_descriptor_proto().source_code_info.iter();
    let place = source.flat_map(|source| &source.location).find(|place| place.path == path);
    let lines = place.map_or("", |place| place.leading_comments()).lines();
    lines.map(str::trim).collect::<Vec<_>>().join(" ")
}

fn local_name(name: &str) -> String {
    name.trim_start_matches("edgeward.v1.").to_owned()
}
