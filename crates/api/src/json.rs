//! The JSON form of every message, for HTTP and for the command line's `--json`.
//!
//! It is meant to be typed and read, so it differs from protobuf's own mapping. Bytes are plain
//! text, or `{"base64": "..."}` if they are not UTF-8. Integers are numbers, or decimal strings
//! if a double cannot hold them. Fields keep their names, and an enum's values are lower case
//! without their prefix: `"not_equal"`.
//!
//! **Nothing that a request says is skipped.** An unknown field, a name that comes twice and a null are errors.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use prost::{Message, Name};
use prost_reflect::{
    DescriptorPool, DynamicMessage, EnumValueDescriptor, FieldDescriptor, Kind, MessageDescriptor,
    ReflectMessage, Value,
};
use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::{Map, Value as Json, json};

pub use crate::json_text::{parse, unambiguous};
use crate::{DESCRIPTORS, Error, Reason};

/// JavaScript and `jq` read every number as a double, which rounds larger integers without an error.
/// Those are therefore written as strings, as RFC 7493 (I-JSON) recommends.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

static POOL: LazyLock<DescriptorPool> =
    LazyLock::new(|| DescriptorPool::decode(DESCRIPTORS).expect("the build checked them"));

/// Every service and message of the API.
pub fn descriptors() -> &'static DescriptorPool {
    &POOL
}

/// Writes a message.
pub fn to_json<M: Message + Name>(message: &M) -> Json {
    let mut dynamic = DynamicMessage::new(descriptor::<M>());
    dynamic.transcode_from(message).expect("a message fits its own descriptor");
    json!(Object(&dynamic))
}

/// Reads a message. Unknown fields are an error, so that a misspelt condition is never skipped.
pub fn from_json<M: Message + Name + Default>(json: &Json) -> Result<M, Error> {
    let dynamic = read_message(&descriptor::<M>(), json)?;
    Ok(dynamic.transcode_to().expect("a message fits its own descriptor"))
}

/// Writes a key, a value or a name.
pub fn write_bytes(bytes: &[u8]) -> Json {
    json!(Text(bytes))
}

/// The JSON form of a message whose type is known only at run time. It builds no tree, since a node's
/// other requests wait meanwhile.
pub fn form_of(message: &DynamicMessage) -> impl Serialize {
    Object(message)
}

/// Reads a message whose type is known only at run time.
pub fn read_message(descriptor: &MessageDescriptor, json: &Json) -> Result<DynamicMessage, Error> {
    read_fields(descriptor, json).map_err(|problem| Error::new(Reason::Malformed, problem))
}

/// The descriptor of one of the API's messages.
pub fn descriptor<M: Name>() -> MessageDescriptor {
    POOL.get_message_by_name(&M::full_name()).expect("only the API's messages have a JSON form")
}

struct Text<'a>(&'a [u8]);

impl Serialize for Text<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(self.0) {
            Ok(text) => to.serialize_str(text),
            Err(_) => to.collect_map([("base64", BASE64_STANDARD.encode(self.0))]),
        }
    }
}

struct Object<'a>(&'a DynamicMessage);

impl Serialize for Object<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let (message, mut object) = (self.0, to.serialize_map(None)?);
        for field in message.descriptor().fields() {
            if !field.supports_presence() || message.has_field(&field) {
                object.serialize_entry(field.name(), &Field(&field, &message.get_field(&field)))?;
            }
        }
        object.end()
    }
}

struct Field<'a>(&'a FieldDescriptor, &'a Value);

impl Serialize for Field<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self(field, value) = *self;
        match value {
            Value::Bool(value) => value.serialize(to),
            Value::I32(value) => value.serialize(to),
            Value::I64(value) if value.unsigned_abs() > MAX_SAFE_INTEGER => to.collect_str(value),
            Value::I64(value) => value.serialize(to),
            Value::U32(value) => value.serialize(to),
            Value::U64(value) if *value > MAX_SAFE_INTEGER => to.collect_str(value),
            Value::U64(value) => value.serialize(to),
            Value::F32(value) => f64::from(*value).serialize(to),
            Value::F64(value) => value.serialize(to),
            Value::String(value) => value.serialize(to),
            Value::Bytes(value) => Text(value).serialize(to),
            Value::EnumNumber(number) => {
                match field.kind().as_enum().and_then(|values| values.get_value(*number)) {
                    Some(known) => short_name(&known).serialize(to),
                    None => number.serialize(to),
                }
            }
            Value::Message(message) => Object(message).serialize(to),
            Value::List(values) => to.collect_seq(values.iter().map(|value| Field(field, value))),
            Value::Map(entries) => {
                let kind = field.kind();
                let entry = kind.as_message().expect("a map is a list of messages");
                let (values, mut object) = (entry.map_entry_value_field(), to.serialize_map(None)?);
                for (key, value) in BTreeMap::from_iter(entries) {
                    let key = key.clone().into();
                    object.serialize_entry(&Field(field, &key), &Field(&values, value))?;
                }
                object.end()
            }
        }
    }
}

/// An enum's value in lower case, without the enum's name before it.
pub fn short_name(value: &EnumValueDescriptor) -> String {
    let name = value.name();
    let words = value.parent_enum().name().matches(char::is_uppercase).count();
    name.splitn(words + 1, '_').last().unwrap_or(name).to_lowercase()
}

fn read_fields(descriptor: &MessageDescriptor, json: &Json) -> Result<DynamicMessage, String> {
    let object = json.as_object().ok_or("expected an object")?;
    let mut message = DynamicMessage::new(descriptor.clone());
    for (name, json) in object {
        let field = descriptor.get_field_by_name(name).ok_or_else(|| {
            let known: Vec<_> = descriptor.fields().map(|field| field.name().to_owned()).collect();
            format!("there is no field {name:.40}; there are: {}", known.join(", "))
        })?;
        if json.is_null() && takes_null(descriptor) {
            continue;
        } else if json.is_null() {
            return Err(format!("{name}: it is null; give a value, or leave the field out"));
        }
        let rivals = field.containing_oneof();
        let mut rivals = rivals.iter().flat_map(|oneof| oneof.fields());
        if let Some(rival) = rivals.find(|rival| message.has_field(rival)) {
            return Err(format!("give {} or {name}, not both", rival.name()));
        }
        let value = read_field(&field, json).map_err(|problem| format!("{name}: {problem}"))?;
        message.set_field(&field, value);
    }
    Ok(message)
}

/// A null is often a NaN or a variable that was never set. It does no harm in a plain read, nor in a
/// token's grant, where it allows nothing.
fn takes_null(message: &MessageDescriptor) -> bool {
    let name = message.name();
    let is_read = ["Count", "Get", "List", "Scan", "Watch"].iter().any(|it| name.starts_with(it));
    is_read && name.ends_with("Request") || matches!(name, "Grant" | "Rule")
}

fn read_field(field: &FieldDescriptor, json: &Json) -> Result<Value, String> {
    let kind = field.kind();
    if !field.is_list() {
        return read_value(&kind, json);
    }
    let items = json.as_array().ok_or("expected an array")?.iter().enumerate();
    let read = |(index, json)| read_value(&kind, json).map_err(|it| format!("[{index}]: {it}"));
    items.map(read).collect::<Result<_, _>>().map(Value::List)
}

fn read_value(kind: &Kind, json: &Json) -> Result<Value, String> {
    let (value, expected) = match kind {
        Kind::Message(descriptor) => return read_fields(descriptor, json).map(Value::Message),
        Kind::Enum(values) => {
            let found = values.values().find(|value| *json == short_name(value));
            return found.map(|value| Value::EnumNumber(value.number())).ok_or_else(|| {
                let known: Vec<_> = values.values().map(|value| short_name(&value)).collect();
                format!("expected one of: {}", known.join(", "))
            });
        }
        // A query string has only text.
        Kind::Bool => {
            let value = json.as_bool().or_else(|| json.as_str()?.parse().ok());
            (value.map(Value::Bool), "true or false")
        }
        Kind::String => (json.as_str().map(|text| Value::String(text.into())), "a string"),
        Kind::Bytes => (read_bytes(json).map(Value::Bytes), r#"a string, or {"base64": "..."}"#),
        Kind::Float => (json.as_f64().map(|number| Value::F32(number as f32)), "a number"),
        Kind::Double => (json.as_f64().map(Value::F64), "a number"),
        Kind::Uint32 | Kind::Fixed32 => (read_integer(json).map(Value::U32), "a 32-bit count"),
        Kind::Uint64 | Kind::Fixed64 => (read_integer(json).map(Value::U64), "a 64-bit count"),
        Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => {
            (read_integer(json).map(Value::I32), "a 32-bit integer")
        }
        Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 => {
            (read_integer(json).map(Value::I64), "a 64-bit integer")
        }
    };
    value.ok_or_else(|| format!("expected {expected}"))
}

/// Strings are taken too, for languages whose numbers cannot hold 64 bits.
fn read_integer<T: std::str::FromStr>(json: &Json) -> Option<T> {
    match json {
        Json::Number(number) => number.to_string().parse().ok(),
        Json::String(text) => text.parse().ok(),
        _ => None,
    }
}

/// Undoes [`write_bytes`].
pub fn read_bytes(json: &Json) -> Option<bytes::Bytes> {
    let decode = |object: &Map<String, Json>| {
        let text = object.get("base64").filter(|_| object.len() == 1)?.as_str()?;
        BASE64_STANDARD.decode(text).ok()
    };
    let bytes = match json {
        Json::String(text) => text.as_bytes().to_vec(),
        other => decode(other.as_object()?)?,
    };
    Some(bytes.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::action::Add;
    use crate::{CallBatch, Item, TransactRequest};

    fn text<M: Message + Name>(message: &M) -> String {
        let bytes = message.encode_to_vec();
        let message = DynamicMessage::decode(descriptor::<M>(), &*bytes).unwrap();
        serde_json::to_string(&form_of(&message)).unwrap()
    }

    #[test]
    fn a_transaction_reads_as_it_is_typed() {
        let typed = json!({
            "keyspace": "local", "partition": "ada", "request_id": "",
            "conditions": [{ "key": "gold", "compare": "greater_or_equal", "integer": 5 }],
            "actions": [{ "add": { "key": "gold", "delta": -5 } }],
        });
        assert_eq!(to_json(&from_json::<TransactRequest>(&typed).unwrap()), typed);
    }

    #[test]
    fn an_integer_is_a_string_only_if_a_double_could_round_it() {
        let version = |version| to_json(&Item { version, ..Default::default() })["version"].take();
        assert_eq!(version((1 << 53) - 1), json!(9_007_199_254_740_991_u64));
        assert_eq!(version(1 << 53), json!("9007199254740992"));
        let delta = |delta| to_json(&Add { delta, ..Default::default() })["delta"].take();
        assert_eq!(delta(1 - (1 << 53)), json!(-9_007_199_254_740_991_i64));
        assert_eq!(delta(i64::MIN), json!("-9223372036854775808"));
    }

    #[test]
    fn a_map_is_an_object() {
        let zones = [(7, "europe".to_owned())].into();
        let response = crate::InspectPartitionsResponse { zones, ..Default::default() };
        assert_eq!(to_json(&response)["zones"], json!({ "7": "europe" }));
        assert_eq!(text(&response), to_json(&response).to_string());
    }

    #[test]
    fn mistakes_are_named() {
        let problem = |json| from_json::<TransactRequest>(&json).unwrap_err().message;
        assert!(problem(json!({ "if": [] })).starts_with("there is no field if; there are: key"));
        assert_eq!(
            problem(json!({ "conditions": [{ "exists": true, "version": 1 }] })),
            "conditions: [0]: give exists or version, not both"
        );
        assert_eq!(
            problem(json!({ "actions": [{ "add": { "delta": 1.5 } }] })),
            "actions: [0]: add: delta: expected a 64-bit integer"
        );
    }

    fn any_json() -> impl Strategy<Value = Json> {
        let leaf = prop_oneof![
            any::<i64>().prop_map(Json::from),
            any::<f64>().prop_map(Json::from),
            any::<bool>().prop_map(Json::from),
            "less|.{0,4}".prop_map(Json::from),
        ];
        leaf.prop_recursive(7, 40, 3, |inner| {
            let name = "calls|tag|transact|put|conditions|actions|key|compare|value|base64";
            prop_oneof![
                prop::collection::vec(inner.clone(), 0..3).prop_map(Json::from),
                prop::collection::vec((name, inner), 0..3).prop_map(Json::from_iter),
            ]
        })
    }

    proptest! {
        #[test]
        fn any_bytes_survive(key: Vec<u8>, value: String, version: u64, expires_at_ms: Option<u64>) {
            let item = Item { key: key.into(), value: value.into(), version, expires_at_ms };
            prop_assert_eq!(text(&item), to_json(&item).to_string());
            prop_assert_eq!(from_json(&to_json(&item)), Ok(item));
        }

        #[test]
        fn any_json_is_read_or_refused(json in any_json()) {
            match from_json::<CallBatch>(&json!({ "calls": [{ "transact": json }] })) {
                Ok(batch) => prop_assert_eq!(from_json(&to_json(&batch)), Ok(batch)),
                Err(error) => prop_assert_eq!(error.reason(), Reason::Malformed),
            }
        }
    }
}
