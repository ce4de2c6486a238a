//! Backups, restores, and the recovery from a lost zone. It knows only the public API.
//!
//! `take` reads keyspaces into a [`Place`], each partition from its `source` at the version that `cut` chooses, under a `lease`.
//! `format` describes the files, which hold an `image` of each partition and any `amendment` to it. `restore` loads
//! them again by a `loader`, and `lost` does so for the partitions that `survey` finds to have gone with a zone
//! or its disks, by the `evidence` of the nodes and their `damage`, once `salvage` has saved what is left of them. `saved`
//! says what the backups have of each, and `registry` and `directory` rebuild what listed them, with the `ends` that the old directory knew of.
//! Both kinds of restore `rejoin` the transfers that are under way, from the backups' `parcels` and the live ones, or raise a `doubt`.
//! `restore` first compares the `sides` that do and do not go back, and leaves what its backup lacks to `clearing`.
//! `schedule` keeps a series of backups, `lines` exports JSON lines, and `import` loads them, with `stand_ins` for travelling items. `sites` places what is loaded. `dropping` removes a keyspace.
//! `vanished` finds a partition that has no replica at all, and `forks` the replicas whose writes their partitions have lost.
//! Nodes keep no state for any of this, so every command can be stopped and run again.

mod admin;
mod amendment;
mod clearing;
mod clock;
mod cut;
mod damage;
mod directory;
mod doubt;
mod dropping;
mod ends;
mod epitaphs;
mod evidence;
mod forks;
mod format;
mod image;
mod import;
mod lease;
mod lines;
mod listed;
mod loader;
mod lost;
mod own_copy;
mod parcels;
mod place;
mod registry;
mod rejoin;
mod restore;
mod salvage;
mod saved;
mod schedule;
mod sides;
mod sites;
mod source;
mod stand_ins;
mod survey;
mod take;
mod target;
mod transfers;
mod vanished;

pub use admin::{Admin, Pace};
pub use clock::unix_ms;
pub use damage::Damaged;
pub use doubt::{Doubt, LooseEnds};
pub use dropping::drop_keyspace;
pub use evidence::{Cause, Copies, Remnant};
pub use forks::Forks;
pub use format::{Backup, Crossing, Fragment, Manifest};
pub use import::{check_import, import};
pub use lines::{Copied, export};
pub use loader::Tally;
pub use lost::{Recovery, Replacement, foresee, replace};
pub use place::Place;
pub use restore::{Restored, restore};
pub use salvage::salvage;
pub use saved::{Holdings, Saved};
pub use schedule::Series;
pub use sites::Unpinned;
pub use survey::{Loss, Survey, survey};
pub use take::take;
pub use target::Target;
pub use transfers::StrayTransfers;
pub use vanished::find_vanished;
