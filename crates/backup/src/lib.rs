//! Backups, restores, and the recovery from a lost zone. It knows only the public API.
//!
//! `take` reads keyspaces into a [`Place`], each partition from its `source` at the version that `cut` chooses, under a `lease`.
//! `format` describes the files, which hold an `image` of each partition and any `amendment` to it. A `loader` sends
//! images back. `restore` reads the `contents` of any `supply` of them, and takes it to its `target` either `in_place`, or `whole`: if there
//! is `room`, into hidden `editions`, with the `transfers` that have tickets ended. `lost` restores the partitions that `survey` finds to have gone with a zone
//! or its disks, by the `evidence` of the nodes and their `damage`, once `salvage` has saved what is left of them. `saved`
//! says what the backups have of each, and `registry` and `directory` rebuild what listed them, with the `ends` that the old directory knew of.
//! `untold` gives a feed the ends of the matches that are not restored, and `old_editions` those of replaced editions.
//! `follow` appends a feed to a `trail`, whose records `replay` lays over images: for `roll`, to take lost partitions forward, and for a `rewind` to any moment.
//! `chain` judges whether they lead there, and the recorder's `progress` vouches for a moment before a loss.
//! `reach` says which times a trail has, `dating` where its reading begins, and `upkeep` gives it backups and prunes it. `scrub` takes erased values out of what that keeps. A `partial` answer says what it lacks.
//! A `last_copy` may be later than a trail. `dealings` finishes the trades of what is rolled, and `partners` names those that stay cut.
//! `schedule` keeps a series of backups, `lines` exports JSON lines, and `import` loads them. `sites` places what is loaded. `dropping` removes a keyspace.
//! `erase` removes a partition, and notes that among the `erasures` that restores heed.
//! `vanished` finds a partition that has no replica at all, `unserved` one that has no leader, and `forks` the replicas whose writes their partitions have lost.
//! Nodes keep no state for any of this, so every command can be stopped and run again.

mod admin;
mod amendment;
mod chain;
mod clock;
mod contents;
mod cut;
mod damage;
mod dating;
mod dealings;
mod directory;
mod dropping;
mod editions;
mod ends;
mod epitaphs;
mod erase;
mod erasures;
mod evidence;
mod follow;
mod forks;
mod format;
mod image;
mod import;
mod in_place;
mod last_copy;
mod lease;
mod lines;
mod listed;
mod loader;
mod lost;
mod old_editions;
mod own_copy;
mod partial;
mod partners;
mod place;
mod progress;
mod reach;
mod registry;
mod replay;
mod restore;
mod rewind;
mod roll;
mod room;
mod salvage;
mod saved;
mod schedule;
mod scrub;
mod sites;
mod source;
mod supply;
mod survey;
mod take;
mod target;
mod trail;
mod transfers;
mod unerased;
mod unsaved;
mod unserved;
mod untold;
mod upkeep;
mod vanished;
mod whole;

pub use admin::{Admin, Pace};
pub use clock::{timestamp, unix_ms};
pub use damage::Damaged;
pub use dropping::drop_keyspace;
pub use editions::{Editions, Publication, Stage, is_unused};
pub use erase::{Erased, erase};
pub use erasures::Erasures;
pub use evidence::{Cause, Copies, Remnant};
pub use follow::{Recorder, TRAIL_GROUP};
pub use forks::{Forks, FoundForks};
pub use format::{Backup, Crossing, Fragment, Manifest};
pub use import::{check_import, import};
pub use lines::{Copied, Names, export};
pub use loader::Tally;
pub use lost::{Recovery, Replacement, foresee, replace};
pub use old_editions::tell_of_old_editions;
pub use partial::Partial;
pub use partners::Risks;
pub use place::Place;
pub use restore::restore;
pub use rewind::{Rewind, Undone};
pub use roll::{Rolled, roll};
pub use salvage::salvage;
pub use saved::{Holdings, Saved};
pub use schedule::{Series, Terms};
pub use sites::Unpinned;
pub use survey::{Loss, Survey, survey, survey_again};
pub use take::take;
pub use target::{Restored, Target};
pub use trail::Trail;
pub use unserved::find_unserved;
pub use untold::Untold;
pub use upkeep::Kept;
pub use vanished::find_vanished;
