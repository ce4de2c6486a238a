//! An operator's word for this node's disk, or for the time.

use std::sync::Arc;

use edgeward_api::{self as api, Error, Reason};
use tokio::sync::oneshot;

use crate::frontend::answers::number;
use crate::frontend::caller::Caller;
use crate::word::Word;

pub(super) async fn vouch(
    caller: Arc<Caller>,
    request: api::VouchRequest,
) -> Result<api::VouchResponse, Error> {
    caller.admin(None, "vouch for the disk")?;
    let (handle, me) = (caller.handle.clone(), caller.handle.me());
    if request.node != Some(number(me)) {
        let message =
            format!("this is {me}: ask the node that is meant, and give its number as `node`");
        return Err(Error::new(Reason::Malformed, message));
    }
    let (answer, verdict) = oneshot::channel();
    handle.vouch(Word {
        accepts_loss: request.accept_loss,
        check_token: Box::new(move |catalog| caller.check_not_ended(catalog)),
        answer,
    });
    let message = format!("{me} is still opening its disk, or took a later call instead");
    verdict.await.map_err(|_| Error::new(Reason::NotServing, message))??;
    Ok(api::VouchResponse {})
}

pub(super) fn accept_time(
    caller: &Caller,
    request: api::AcceptTimeRequest,
) -> Result<api::AcceptTimeResponse, Error> {
    caller.admin(None, "accept a jump of the clocks")?;
    let Ok(unix_ms @ 1..) = i64::try_from(request.unix_ms) else {
        return Err(Error::new(Reason::Malformed, "give the present time as `unix_ms`"));
    };
    caller.handle.accept_time(unix_ms);
    Ok(api::AcceptTimeResponse {})
}
