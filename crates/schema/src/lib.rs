//! The data that crosses a node's boundaries: clients' requests, peers' frames, and the disk's records.
//!
//! These types have an encoding and no behaviour. Encodings are positional: `stored` says how one may
//! change, and a new form is written only once the catalog has its [`Level`].
//!
//! The exceptions are [`creation`], [`edition`], [`homes`], [`issued`] and [`shares`], the rules that routers and leaders must both keep.
//! They live with the directory's entries, because their conditions compare those encodings.

#![allow(missing_docs, reason = "most fields and variants are named for what they hold")]

pub mod birth_record;
mod catalog;
pub mod creation;
mod descriptor;
pub mod edition;
pub mod feed;
mod frame;
pub mod homes;
pub mod issued;
mod keyspace;
pub mod marker;
mod marks;
pub mod name_index;
mod player;
pub mod read_editions;
mod record;
mod request;
pub mod setback;
pub mod shares;
mod stored;
mod timing;
pub mod trade;

pub use catalog::{CATALOG_KEY, Catalog, SYSTEM_KEYSPACE};
pub use descriptor::{Descriptor, is_directory_tombstone};
pub use edgeward_store::Level;
pub use edgeward_store::limits::percent_full;
pub use frame::{
    Announcement, Bookmark, Delays, Delivery, Forward, Frame, FrameError, Gain, Gains, GroupMask,
    Handover, Header, Health, Hearing, Hindrance, Hint, IncarnationRecord, KnownLeader, Lane,
    LinkReport, Load, Loss, MAX_FRAME_BYTES, NodeMask, Outcome, Pace, Pauses, PeerMessage,
    Position, PreVote, PreVoteReply, Relayed, Reply, ReportPage, ReportQuestion, Scrub,
    SnapshotStep, StreamMark, Stretch, TimeReply, TransferReason, WIRE_VERSION,
};
pub use keyspace::{Fence, Keyspace, best_tolerance};
pub use marks::{Keeping, Mark};
pub use record::{Facts, Judgement, LogRecord, Note, PeerRuns, PeerWatermark, Row};
pub use request::{
    Address, Answer, Basis, Client, Exported, ExportedChanges, Failure, Fate, Fragment,
    HashedEntry, Inspection, IntentView, Location, MoveRecord, Operation, Reached, Reason, Recent,
    Remnant, Request, Response, Soundness, Ticket, Trade, TradePart,
};
pub use stored::{added, decode, encode};
pub use timing::{Stage, SyncWait, Timing};
