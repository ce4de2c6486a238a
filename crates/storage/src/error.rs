//! What can go wrong with a disk.

use std::fmt::Display;
use std::io;

/// Ends the text of damage that was inferred from failed reads, and not from wrong bytes.
const LASTING: &str = ", in run after run";

/// A failure of the disk. A [`Log`](crate::Log) or [`Saver`](crate::Saver) that has returned one
/// returns it ever after, because nobody knows what reached the disk until it is opened again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Bytes were read and are wrong, or a file is missing. No other failure is damage.
    #[error("the disk is damaged: {0}")]
    Damaged(String),
    /// There is no space left. Nothing confirmed is lost.
    #[error("the disk is full; free some space")]
    Full,
    /// Another process has the folder open.
    #[error("{0} is in use by another process; stop that one first")]
    Locked(String),
    /// The disk is in a format that this program cannot read.
    #[error(
        "the disk has format {found}, but this program reads format {supported}; run the release that wrote it"
    )]
    Format {
        /// The disk's format.
        found: u32,
        /// This program's format.
        supported: u32,
    },
    /// The cluster has moved on to forms that this program may not know.
    #[error(
        "the cluster is at level {found}, but this release goes only up to level {supported}; upgrade this node"
    )]
    Level {
        /// The cluster's level.
        found: u32,
        /// This program's level.
        supported: u32,
    },
    /// Stored bytes pass their checksum, and this program cannot make sense of them. That is a bug
    /// or the wrong release, which would strike every replica alike.
    #[error(
        "the disk is sound, but this release cannot decode {0}; run the release that wrote it, or report a bug"
    )]
    Undecodable(String),
    /// The disk is another node's or another cluster's.
    #[error("the disk belongs to {0}; check the data folder's path")]
    Foreign(String),
    /// Nothing shows that the disk is this cluster's.
    #[error(
        "an older release wrote the disk, which does not say whether it is this cluster's or an earlier \
         one's of this topology. If it is this cluster's, run `edgeward disk tie` on it. If it is \
         another's, start the node on its own volume or a new one"
    )]
    Untied,
    /// A peer has met a later run of this node, while this one was frozen or cut off.
    #[error(
        "{0} has met a later process of this node, so this one may never vote again. If the node runs \
         elsewhere, leave it stopped here. Otherwise start it again, and it will catch up"
    )]
    Superseded(String),
    /// A founding disk was asked for where there is or was a disk already.
    #[error(
        "{0} holds or once held a disk, so it cannot found or join a cluster; start its node on it as it is"
    )]
    Used(String),
    /// There is no disk to look at.
    #[error("{0} holds no disk")]
    Missing(String),
    /// The operating system refused or failed an operation.
    #[error("{0}")]
    Io(String),
}

impl Error {
    /// Classifies the failure of an operation, such as "sync the log".
    pub(crate) fn io(action: impl Display, error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(format!("cannot {action}: {error}")),
        }
    }

    /// Takes a read that has failed for good for damage.
    pub(crate) fn into_lasting(self) -> Self {
        Self::Damaged(format!("{self}{LASTING}"))
    }

    /// Undoes that, where damage would cost the disk without any peer being asked.
    pub(crate) fn insist_on_wrong_bytes(self) -> Self {
        match self {
            Self::Damaged(why) if why.ends_with(LASTING) => Self::Io(why),
            other => other,
        }
    }

    /// What it means that both copies of something have failed. It is damage only if both are wrong.
    pub(crate) fn of_both(first: Self, second: Self) -> Self {
        match first.insist_on_wrong_bytes() {
            Self::Damaged(_) => second.insist_on_wrong_bytes(),
            other => other,
        }
    }

    /// Classifies the failure to read something that was stored.
    pub(crate) fn unreadable(what: impl Display, error: &io::Error) -> Self {
        match shows_damage(error) {
            true => Self::Damaged(format!("cannot read {what}: {error}")),
            false => Self::io(format_args!("read {what}"), error),
        }
    }
}

/// For writes that only add redundancy. A full disk must open without them, or it could free no room.
pub(crate) fn unless_full(written: Result<(), Error>) -> Result<(), Error> {
    written.or_else(|error| if error == Error::Full { Ok(()) } else { Err(error) })
}

/// Whether a file is missing, or was read and is too short or malformed. A read that fails says
/// nothing about the bytes: the storage may be back in a moment, and a whole zone may share it.
///
/// It goes by the kind, because libraries wrap the kernel's errors and drop their numbers.
pub(crate) fn shows_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound, UnexpectedEof};
    matches!(error.kind(), NotFound | IsADirectory | NotADirectory | UnexpectedEof | InvalidData)
}
