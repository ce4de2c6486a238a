//! What can go wrong with a disk.

use std::fmt::Display;
use std::io;

/// A failure of the disk. A [`Log`](crate::Log) or [`Saver`](crate::Saver) that has returned one
/// returns it ever after, because nobody knows what reached the disk until it is opened again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Stored bytes are missing or wrong. The disk must be set aside.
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
    /// The disk is another node's or another cluster's.
    #[error("the disk belongs to {0}; check the data folder's path")]
    Foreign(String),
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

    /// Classifies the failure to read something that was stored.
    ///
    /// A lack of permissions, memory or descriptors says nothing about the bytes, and must not
    /// cost a node its disk.
    pub(crate) fn unreadable(what: impl Display, error: &io::Error) -> Self {
        use rustix::io::Errno;
        const LOST: [Errno; 7] = [
            Errno::IO,
            Errno::NOENT,
            Errno::BADMSG,
            Errno::UCLEAN,
            Errno::INVAL,
            Errno::ISDIR,
            Errno::NOTDIR,
        ];
        match Errno::from_io_error(error) {
            Some(errno) if !LOST.contains(&errno) => Self::io(format_args!("read {what}"), error),
            _ => Self::Damaged(format!("cannot read {what}: {error}")),
        }
    }
}
