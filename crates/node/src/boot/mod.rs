//! A node's start: it replays its disk, and then checks with its peers that the disk is not old.

mod check;
mod copied;
mod founding;
mod replay;

pub(crate) use check::BootCheck;
pub(crate) use copied::Copied;
pub(crate) use founding::Founding;
pub(crate) use replay::recover;
