//! Turns the API's messages into the classes of `edgeward.messages` and back, by their descriptors.

use bytes::Bytes;
use edgeward_client::api::json::{descriptor, short_name};
use edgeward_client::api::{Call, Reply, call, reply};
use edgeward_client::{Error, Reason};
use prost::{Message, Name};
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor};
use prost_reflect::{ReflectMessage, Value};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyList, PyTuple};

pub(crate) type Object<'py> = Bound<'py, PyAny>;

const FITS: &str = "a message fits its own descriptor";

pub(crate) fn give<'py, M: Message + Name>(py: Python<'py>, message: &M) -> PyResult<Object<'py>> {
    give_message(py, &dynamic(message))
}

pub(crate) fn give_all<'py, M: Message + Name>(
    py: Python<'py>,
    messages: &[M],
) -> PyResult<Vec<Object<'py>>> {
    messages.iter().map(|it| give(py, it)).collect()
}

pub(crate) fn give_response(py: Python<'_>, response: reply::Response) -> PyResult<Object<'_>> {
    let reply = dynamic(&Reply { response: Some(response), ..Reply::default() });
    let (field, value) = reply.fields().next().expect("only the response is set");
    give_value(py, &field.kind(), value)
}

pub(crate) fn take<M: Message + Name + Default>(object: &Object<'_>) -> PyResult<M> {
    Ok(take_message(&descriptor::<M>(), object)?.transcode_to().expect(FITS))
}

/// Any of the requests that a `Call` can carry, which the name of its class tells apart.
pub(crate) fn take_request(object: &Object<'_>) -> PyResult<call::Request> {
    let (name, calls) = (object.get_type().name()?, descriptor::<Call>());
    let is_it = |it: &FieldDescriptor| it.kind().as_message().is_some_and(|it| name == it.name());
    let field =
        calls.fields().find(is_it).ok_or_else(|| malformed(format!("{name} is no request")))?;
    let mut call = DynamicMessage::new(calls);
    call.set_field(&field, take_value(&field.kind(), object)?);
    Ok(call.transcode_to::<Call>().expect(FITS).request.expect("it was set"))
}

/// The `EdgewardError` for an error.
#[allow(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
pub(crate) fn raise(error: Error) -> PyErr {
    raise_as("EdgewardError", &error)
}

pub(crate) fn raise_as(class: &str, error: &Error) -> PyErr {
    Python::attach(|py| {
        let class = |it| py.import("edgeward.errors")?.getattr(class)?.call1((it,));
        give(py, error).and_then(class).map_or_else(|failure| failure, PyErr::from_value)
    })
}

pub(crate) fn malformed(message: impl std::fmt::Display) -> PyErr {
    raise(Error::new(Reason::Malformed, message))
}

fn dynamic<M: Message + Name>(message: &M) -> DynamicMessage {
    let mut dynamic = DynamicMessage::new(descriptor::<M>());
    dynamic.transcode_from(message).expect(FITS);
    dynamic
}

/// A class takes its fields in the order of their numbers.
fn give_message<'py>(py: Python<'py>, message: &DynamicMessage) -> PyResult<Object<'py>> {
    static CLASSES: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    let classes =
        CLASSES.get_or_try_init(py, || py.import("edgeward.messages").map(Bound::unbind))?;
    let descriptor = message.descriptor();
    let value = |it: FieldDescriptor| match it.supports_presence() && !message.has_field(&it) {
        true => Ok(py.None().into_bound(py)),
        false => give_value(py, &it.kind(), &message.get_field(&it)),
    };
    let values = descriptor.fields().map(value).collect::<PyResult<Vec<_>>>()?;
    classes.bind(py).getattr(class_name(&descriptor))?.call1(PyTuple::new(py, values)?)
}

fn class_name(descriptor: &MessageDescriptor) -> String {
    descriptor.full_name().split('.').skip(2).collect()
}

fn give_value<'py>(py: Python<'py>, kind: &Kind, value: &Value) -> PyResult<Object<'py>> {
    match (value, kind) {
        (Value::Bool(it), _) => it.into_bound_py_any(py),
        (Value::I64(it), _) => it.into_bound_py_any(py),
        (Value::U32(it), _) => it.into_bound_py_any(py),
        (Value::U64(it), _) => it.into_bound_py_any(py),
        (Value::String(it), _) => it.into_bound_py_any(py),
        (Value::Bytes(it), _) => Ok(PyBytes::new(py, it).into_any()),
        (Value::Message(it), _) => give_message(py, it),
        // A newer node may know more values.
        (Value::EnumNumber(number), Kind::Enum(all)) => {
            let name = all.get_value(*number).map(|it| short_name(&it));
            name.as_deref().unwrap_or("unspecified").into_bound_py_any(py)
        }
        (Value::List(all), _) => {
            let all = all.iter().map(|it| give_value(py, kind, it));
            Ok(PyList::new(py, all.collect::<PyResult<Vec<_>>>()?)?.into_any())
        }
        _ => unreachable!("the generator refuses a field of {kind:?}"),
    }
}

fn take_message(descriptor: &MessageDescriptor, object: &Object<'_>) -> PyResult<DynamicMessage> {
    let (wanted, given) = (class_name(descriptor), object.get_type().name()?);
    if given != *wanted {
        return Err(PyTypeError::new_err(format!("expected {wanted}, not {given}")));
    }
    let mut message = DynamicMessage::new(descriptor.clone());
    for field in descriptor.fields() {
        let (given, kind) = (object.getattr(field.name())?, field.kind());
        if field.is_list() {
            let all = given.try_iter()?.map(|it| take_value(&kind, &it?));
            message.set_field(&field, Value::List(all.collect::<PyResult<_>>()?));
        } else if !(given.is_none() && field.supports_presence()) {
            message.set_field(&field, take_value(&kind, &given)?);
        }
    }
    Ok(message)
}

fn take_value(kind: &Kind, given: &Object<'_>) -> PyResult<Value> {
    Ok(match kind {
        Kind::Bool => Value::Bool(given.extract()?),
        Kind::Sint64 => Value::I64(given.extract()?),
        Kind::Uint32 => Value::U32(given.extract()?),
        Kind::Uint64 => Value::U64(given.extract()?),
        Kind::String => Value::String(given.extract()?),
        Kind::Bytes => Value::Bytes(Bytes::copy_from_slice(given.extract()?)),
        Kind::Message(it) => Value::Message(take_message(it, given)?),
        Kind::Enum(all) => {
            let name: String = given.extract()?;
            let value = all.values().find(|it| short_name(it) == name);
            let unknown = || malformed(format!("{name:?} is no {}", all.name()));
            Value::EnumNumber(value.ok_or_else(unknown)?.number())
        }
        _ => unreachable!("the generator refuses a field of {kind:?}"),
    })
}
