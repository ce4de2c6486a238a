//! Which result is a request's own, when its sender's token may have changed between attempts.
//!
//! One ID of a client's has a *shared* form, which all servers use, and a *private* form for each
//! subject, which it uses as a player. A request bears one, and its [`Sender`] names the other.
//!
//! 1. A result under the request's ID is its own. So is one under the other ID, if it has the same subject.
//! 2. A server that finds another server's result copies it to its private ID, to find it again as a
//!    player. A result that is found under the other ID is copied to the request's, so that all servers
//!    find what one of them began as a player.
//! 3. If another subject has made the very same write under the other ID, it is not made again. Its
//!    sender may be a server whose attempts were lost until it became a player. It may as well be a
//!    stranger, so it is not given the result.
//!    A player's write is found by [its receipt](crate::deeds) instead.

use crate::result_run::{Marks, Outcome};
use crate::{Rejection, RequestId, Sender};

/// What a partition knows of one request.
pub(crate) enum Remembered {
    Nothing,
    /// The request has a result. `vacant` is an ID of its two to which that must be copied.
    Result {
        fingerprint: u64,
        outcome: Outcome,
        vacant: Option<RequestId>,
    },
    /// Only another subject's result under the other ID.
    Foreign {
        fingerprint: u64,
    },
}

impl Remembered {
    /// From what is stored under `id`, and under the other ID of `sender`.
    #[inline]
    pub(crate) fn new(
        (id, under_id): (RequestId, Option<(Marks, Outcome)>),
        sender: Option<Sender>,
        under_other: Option<(Marks, Outcome)>,
    ) -> Self {
        let is_senders =
            |it: &(Marks, Outcome)| sender.is_some_and(|by| by.subject == it.0.subject);
        let ((Marks { fingerprint, .. }, outcome), vacant) = match (under_id, under_other) {
            (None, None) => return Self::Nothing,
            (None, Some(other)) if is_senders(&other) => (other, Some(id)),
            (None, Some((Marks { fingerprint, .. }, _))) => return Self::Foreign { fingerprint },
            // Only a server finds another subject's result under its ID. A player's plain retry must
            // leave the shared ID alone.
            (Some(own), None) if !is_senders(&own) => (own, sender.map(|it| it.other_id)),
            (Some(own), Some(other)) if is_senders(&other) && !is_senders(&own) => (other, None),
            (Some(own), _) => (own, None),
        };
        Self::Result { fingerprint, outcome, vacant }
    }

    /// What a lookup may be told.
    pub(crate) fn into_outcome(self) -> Result<Option<Outcome>, Rejection> {
        match self {
            // It stands in for a result that there was no room to copy.
            Self::Result { outcome: Err(why @ Rejection::MadeByAnother), .. } => Err(why),
            Self::Result { outcome: Err(Rejection::OtherDecider), .. } => Ok(None),
            Self::Result { outcome, .. } => Ok(Some(outcome)),
            Self::Nothing | Self::Foreign { .. } => Ok(None),
        }
    }
}
