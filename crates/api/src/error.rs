//! How an [`Error`] travels as a gRPC status, and what each [`Reason`] implies.

use std::fmt;

use prost::Message;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::{ERROR_TRAILER, Error, Fate, Reason};

impl Error {
    /// An error with the fate that its reason usually has.
    pub fn new(reason: Reason, message: impl fmt::Display) -> Self {
        let (fate, message) = (reason.fate().into(), message.to_string());
        Self { reason: reason.into(), fate, message, ..Self::default() }
    }
}

impl Reason {
    /// What an attempt that failed for this reason may conclude.
    pub fn fate(self) -> Fate {
        match (self, self.code()) {
            (Self::Unspecified | Self::TimedOut | Self::RequestIdExpired, _) => Fate::Unknown,
            (Self::RequestIdFromFuture | Self::Contended, _)
            | (_, Code::Unavailable | Code::ResourceExhausted) => Fate::Retry,
            _ => Fate::Refused,
        }
    }

    /// The gRPC status code.
    pub fn code(self) -> Code {
        match self {
            Self::Unspecified => Code::Unknown,
            Self::Overloaded | Self::TooManyWatches | Self::TooManyConnections => {
                Code::ResourceExhausted
            }
            Self::NotServing | Self::Unavailable | Self::NotPlaced | Self::Unreachable => {
                Code::Unavailable
            }
            Self::TimedOut => Code::DeadlineExceeded,
            Self::BadToken | Self::TokenExpired | Self::TokenRevoked => Code::Unauthenticated,
            Self::Forbidden => Code::PermissionDenied,
            Self::NoSuchKeyspace
            | Self::NoSuchPartition
            | Self::NoSuchSite
            | Self::NoSuchGroup
            | Self::Finished => Code::NotFound,
            Self::KeyspaceExists | Self::RequestIdReused => Code::AlreadyExists,
            Self::CannotPlace
            | Self::Pinned
            | Self::CatalogFull
            | Self::UnsafeChange
            | Self::PartitionFull
            | Self::ResultsFull
            | Self::NotAnInteger => Code::FailedPrecondition,
            Self::NoSuchRoute => Code::Unimplemented,
            Self::Overtaken | Self::Contended => Code::Aborted,
            Self::Malformed
            | Self::BadName
            | Self::EmptyKey
            | Self::KeyTooLarge
            | Self::ValueTooLarge
            | Self::TooManySteps
            | Self::TransactionTooLarge
            | Self::RequestTooLarge
            | Self::BadRequestId
            | Self::RequestIdFromFuture => Code::InvalidArgument,
            Self::Overflow | Self::RequestIdExpired | Self::ChangesGone => Code::OutOfRange,
        }
    }
}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let trailer = MetadataValue::from_bytes(&error.encode_to_vec());
        let mut status = Self::new(error.reason().code(), error.message);
        status.metadata_mut().insert_bin(ERROR_TRAILER, trailer);
        status
    }
}

impl From<Status> for Error {
    /// A status that no node wrote, such as a lost connection's, has an unknown outcome.
    fn from(status: Status) -> Self {
        let trailer = status.metadata().get_bin(ERROR_TRAILER);
        let decoded = trailer.and_then(|trailer| Self::decode(trailer.to_bytes().ok()?).ok());
        decoded.unwrap_or_else(|| {
            let mut error = Self::new(Reason::Unreachable, status.message());
            error.set_fate(Fate::Unknown);
            error
        })
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_survives_as_a_status() {
        let error = Error { leader: Some(7), ..Error::new(Reason::Pinned, "unpin it first") };
        let status = Status::from(error.clone());
        assert_eq!(status.code(), Code::FailedPrecondition);
        assert_eq!(Error::from(status), error);
    }

    #[test]
    fn a_bare_status_has_an_unknown_outcome() {
        assert_eq!(Error::from(Status::unavailable("reset")).fate(), Fate::Unknown);
    }
}
