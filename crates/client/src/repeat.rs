//! A write whose request ID came from the caller may be a repeat, whose first attempt has applied.

use edgeward_api::call::Request;
use edgeward_api::{Error, Fate, Reason, RequestId};

/// Turns the error of this call's own attempts into what may be said of the request.
pub(crate) fn qualifier(request: &mut Request) -> impl FnOnce(Error) -> Error + use<> {
    let given = request.request_id_mut().filter(|id| !id.is_empty());
    let given = given.and_then(|id| RequestId::parse(id).ok());
    move |error| given.into_iter().fold(error, qualify)
}

fn qualify(mut error: Error, id: RequestId) -> Error {
    if error.fate() != Fate::Unknown && !holds_for_every_attempt(error.reason()) {
        error.message += "; an earlier call with this request ID may have applied";
        error.request_id = id.to_string();
        error.set_fate(Fate::Unknown);
    }
    error
}

/// These are the ID's remembered result, or faults of the request itself.
fn holds_for_every_attempt(reason: Reason) -> bool {
    (Reason::UnsafeChange as i32..=Reason::RequestIdReused as i32).contains(&(reason as i32))
}
