//! Editions: how a keyspace is replaced as a whole.
//!
//! **The rule: the catalog binds a keyspace's public name to one edition. Another takes its place only once the
//! old one is sealed in its own logs, and an edition's name is never used again.**
//!
//! To the core an edition is an ordinary keyspace, named like `local@17` after the catalog version that added it.
//! The first edition of a name has the number 0, and is stored under the name alone.
//!
//! ```text
//!        begin            seal             publish
//! ─────────────▶ Loading ───────▶ Sealing ─────────▶ Published
//!                   │                │ only for a later restore, which goes on sealing
//!                   └──▶ Abandoned ◀─┘
//! ```
//!
//! A node may go by any old catalog, so no flag in the catalog could keep it from an old edition. While a restore is
//! `Sealing`, it first puts a [`marker`] in every partition of the directory, and then in every registry that those list.
//! No name begins there any more, and none is said to be absent. Then it seals every partition that is listed.
//!
//! `tests/editions` checks this against every order of those steps.

pub mod marker;

use std::ops::Bound;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::creation::version_after_loss;
use crate::{Catalog, Keyspace, decode, encode};

/// With a public name after it, the extra which has its [`Binding`]. Without one, edition 0 is published.
const PUBLISHED: &str = "published/";
/// With an edition's name after it, the extra which has the [`Restore`] that added it.
const RESTORED: &str = "restored/";
/// With an edition's name after it, the extra which names the backup that it was filled from.
const SOURCE: &str = "source/";
/// With a public name after it, the extra which has the [`Legacy`] of its dropped editions.
const DROPPED: &str = "dropped/";
/// How far two nodes' agreed times may differ.
const SKEW_MS: u64 = 1000;

/// The name by which clients, tokens and deciders know an edition.
#[inline]
pub fn public_name(edition: &str) -> &str {
    edition.split_once('@').map_or(edition, |(name, _)| name)
}

/// The catalog version that added an edition, or zero for a name's first.
pub fn number(edition: &str) -> u64 {
    edition.split_once('@').and_then(|(_, number)| number.parse().ok()).unwrap_or(0)
}

/// The name under which an edition is stored.
pub fn stored_name(name: &str, number: u64) -> String {
    if number == 0 { name.to_owned() } else { format!("{name}@{number}") }
}

/// The name that means this edition and no other, whichever is published.
pub fn full_name(edition: &str) -> String {
    format!("{}@{}", public_name(edition), number(edition))
}

/// How far a whole restore has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    Loading,
    /// The editions that it replaces may be sealed in part, so they will never serve again.
    Sealing,
    /// A later restore may have replaced its editions since.
    Published,
    Abandoned,
}

/// A whole restore. Each of its editions has a copy of this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The same for every run of it.
    pub mark: u64,
    pub stage: Stage,
}

impl Restore {
    /// Whether its editions may yet be published.
    pub fn is_under_way(self) -> bool {
        matches!(self.stage, Stage::Loading | Stage::Sealing)
    }
}

/// Why a step of a restore is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("keyspace {0} is being dropped: finish `edgeward keyspace drop` first")]
    Dropping(String),
    #[error(
        "a restore has begun to seal {0}, which serves nobody until it is replaced: run that restore \
         again, or another of all the same keyspaces"
    )]
    Sealing(String),
    #[error("this restore has been abandoned, or a later one has taken its place")]
    Abandoned,
    #[error("the editions that this restore replaces have yet to be sealed")]
    Unsealed,
    #[error("the old editions have versions that the new ones would use again")]
    Outgrown,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Binding {
    number: u64,
    /// A request ID from before this time may have applied in another edition.
    since_ms: u64,
}

/// What a later edition must not repeat.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Legacy {
    next_version: u64,
    until_ms: u64,
}

impl Catalog {
    /// The stored name of the edition that a caller means: by a [`full_name`], or else by a public one.
    pub fn resolve(&self, given: &str) -> String {
        let name = public_name(given);
        stored_name(name, if name == given { self.binding(name).number } else { number(given) })
    }

    /// Whether clients reach this edition by its public name.
    pub fn is_published(&self, edition: &str) -> bool {
        self.keyspaces.contains_key(edition)
            && self.binding(public_name(edition)).number == number(edition)
    }

    /// What people are to call an edition. It [resolves](Self::resolve) to that again.
    pub fn label(&self, edition: &str) -> String {
        match self.binding(public_name(edition)).number == number(edition) {
            true => public_name(edition).to_owned(),
            false => full_name(edition),
        }
    }

    /// Whether the edition has been dropped, and its name will never be used again.
    pub fn is_gone(&self, edition: &str) -> bool {
        !self.keyspaces.contains_key(edition)
            && number(edition) <= self.version
            && self.legacy(public_name(edition)).is_some()
    }

    /// The edition refuses the request IDs from before this time, since an earlier one may have applied them.
    pub fn published_ms(&self, edition: &str) -> u64 {
        let binding = self.binding(public_name(edition));
        if binding.number == number(edition) { binding.since_ms } else { 0 }
    }

    /// The restore that added an edition, if one did.
    pub fn restore_of(&self, edition: &str) -> Option<Restore> {
        self.extra(RESTORED, edition)
    }

    /// The backup that an edition was filled from. Nodes make no use of it.
    pub fn source(&self, edition: &str) -> String {
        self.extra(SOURCE, edition).unwrap_or_default()
    }

    pub fn set_source(&mut self, edition: &str, source: &str) {
        self.set_extra(SOURCE, edition, &source);
    }

    /// The editions that restores have added, each with its restore.
    pub fn restored(&self) -> impl Iterator<Item = (&str, Restore)> {
        let extras = self.extras.range::<str, _>((Bound::Included(RESTORED), Bound::Unbounded));
        extras.map_while(|(key, value)| Some((key.strip_prefix(RESTORED)?, decode(value).ok()?)))
    }

    /// The editions of one restore, which all have the same number.
    pub fn editions_numbered(&self, wanted: u64) -> Vec<String> {
        self.restored().filter(|(it, _)| number(it) == wanted).map(|(it, _)| it.into()).collect()
    }

    /// The hidden edition that is to be published under this name. There is at most one.
    pub fn successor(&self, name: &str) -> Option<(&str, Restore)> {
        self.restored().find(|(it, restore)| public_name(it) == name && restore.is_under_way())
    }

    /// Whether the edition will never serve again, because a restore has begun to seal it.
    pub fn is_sealed(&self, edition: &str) -> bool {
        match self.is_published(edition) {
            true => {
                self.successor(public_name(edition)).is_some_and(|it| it.1.stage == Stage::Sealing)
            }
            false => {
                self.keyspaces.contains_key(edition)
                    && self.restore_of(edition).is_none_or(|it| it.stage == Stage::Published)
            }
        }
    }

    /// The number of the latest restore of just these keyspaces with this mark, unless that was abandoned.
    pub fn find_restore(&self, mark: u64, names: &[&str]) -> Option<u64> {
        let has_all = |number: &u64| {
            let editions = self.editions_numbered(*number);
            editions.len() == names.len()
                && editions.iter().all(|it| names.contains(&public_name(it)) && !self.is_closed(it))
        };
        let own = self.restored().filter(|(_, it)| it.mark == mark && it.stage != Stage::Abandoned);
        own.map(|(edition, _)| number(edition)).filter(has_all).max()
    }

    /// Adds hidden editions as part of the next version, which is their number. Their versions begin at
    /// `first_version` or above. It abandons any other restore of these names, and takes over its sealing.
    pub fn begin_restore(
        &mut self,
        mark: u64,
        keyspaces: &[(&str, Keyspace)],
        mut first_version: u64,
    ) -> Result<u64, Refusal> {
        let (next, mut stage) = (self.version + 1, Stage::Loading);
        for (name, _) in keyspaces {
            let old = self.resolve(name);
            if self.is_closed(&old) {
                return Err(Refusal::Dropping((*name).into()));
            }
            let legacy = self.legacy(name).unwrap_or_default();
            first_version =
                first_version.max(self.first_version(&old) + 1).max(legacy.next_version);
            let Some((rival, restore)) = self.successor(name) else { continue };
            let rival = number(rival);
            if restore.stage == Stage::Sealing {
                let is_left_out = |it: &&str| keyspaces.iter().all(|(name, _)| name != it);
                let editions = self.editions_numbered(rival);
                if let Some(left) = editions.iter().map(|it| public_name(it)).find(is_left_out) {
                    return Err(Refusal::Sealing(left.into()));
                }
                stage = Stage::Sealing;
            }
            self.set_stage(rival, Stage::Abandoned);
        }
        for (name, settings) in keyspaces {
            let edition = stored_name(name, next);
            self.insert_keyspace(&edition, settings.clone(), first_version);
            self.set_extra(RESTORED, &edition, &Restore { mark, stage });
        }
        Ok(next)
    }

    /// How far the restore with this number has come.
    pub fn stage(&self, number: u64) -> Stage {
        let first = self.editions_numbered(number).pop().and_then(|it| self.restore_of(&it));
        first.map_or(Stage::Abandoned, |it| it.stage)
    }

    /// From now on the editions that the restore replaces may be sealed.
    pub fn begin_sealing(&mut self, number: u64) -> Result<(), Refusal> {
        match self.stage(number) {
            Stage::Loading => self.set_stage(number, Stage::Sealing),
            Stage::Sealing | Stage::Published => {}
            Stage::Abandoned => return Err(Refusal::Abandoned),
        }
        Ok(())
    }

    /// Binds the names to the restore's editions. The old ones must be sealed, with no version above `highest_version`.
    pub fn publish(
        &mut self,
        number: u64,
        highest_version: u64,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let editions = self.editions_numbered(number);
        match self.stage(number) {
            Stage::Loading => return Err(Refusal::Unsealed),
            Stage::Abandoned => return Err(Refusal::Abandoned),
            Stage::Published => return Ok(()),
            Stage::Sealing
                if editions.iter().any(|it| self.first_version(it) <= highest_version) =>
            {
                return Err(Refusal::Outgrown);
            }
            Stage::Sealing => self.set_stage(number, Stage::Published),
        }
        for name in editions.iter().map(|it| public_name(it)) {
            let since_ms = match self.keyspaces.contains_key(&self.resolve(name)) {
                true => now_ms,
                false => self.legacy(name).unwrap_or_default().until_ms,
            };
            self.set_extra(PUBLISHED, name, &Binding { number, since_ms });
        }
        Ok(())
    }

    /// Leaves the restore's editions hidden for good. Its markers may be lifted after this.
    pub fn abandon(&mut self, number: u64) -> Result<(), Refusal> {
        match self.stage(number) {
            Stage::Loading => self.set_stage(number, Stage::Abandoned),
            Stage::Abandoned | Stage::Published => {}
            Stage::Sealing => {
                let editions = self.editions_numbered(number);
                return Err(Refusal::Sealing(public_name(&editions[0]).into()));
            }
        }
        Ok(())
    }

    /// Adds a keyspace, as part of the next version. If its name has had an edition, this is a later one.
    pub fn add_keyspace(&mut self, name: &str, keyspace: Keyspace) {
        let Some(Legacy { next_version, until_ms }) = self.legacy(name) else {
            return self.insert_keyspace(name, keyspace, 0);
        };
        let binding = Binding { number: self.version + 1, since_ms: until_ms };
        self.insert_keyspace(&stored_name(name, binding.number), keyspace, next_version);
        self.set_extra(PUBLISHED, name, &binding);
    }

    /// Has later editions of this one's name begin above `version`, and refuse the request IDs from before now.
    /// That lets its tombstones go.
    pub fn bequeath(&mut self, edition: &str, version: u64, now_ms: u64) {
        let (name, last) = (public_name(edition), version.max(self.first_version(edition)));
        let known = self.legacy(name).unwrap_or_default();
        let next_version = known.next_version.max(last + 1).max(version_after_loss(now_ms).0);
        self.set_extra(DROPPED, name, &Legacy { next_version, until_ms: now_ms });
    }

    /// Its name stays bound to it, or edition 0 would seem to be published again.
    pub(crate) fn forget_edition(&mut self, edition: &str) {
        for kind in [RESTORED, SOURCE] {
            self.extras.remove(&format!("{kind}{edition}"));
        }
    }

    fn set_stage(&mut self, number: u64, stage: Stage) {
        for edition in self.editions_numbered(number) {
            let restore = self.restore_of(&edition).expect("it was found by its restore");
            self.set_extra(RESTORED, &edition, &Restore { stage, ..restore });
        }
    }

    fn binding(&self, name: &str) -> Binding {
        self.extra(PUBLISHED, name).unwrap_or_default()
    }

    fn legacy(&self, name: &str) -> Option<Legacy> {
        self.extra(DROPPED, name)
    }

    fn extra<T: DeserializeOwned>(&self, kind: &str, name: &str) -> Option<T> {
        decode(self.extras.get(&format!("{kind}{name}"))?).ok()
    }

    fn set_extra(&mut self, kind: &str, name: &str, value: &impl Serialize) {
        self.extras.insert(format!("{kind}{name}"), encode(value));
    }
}

/// The time of a new request ID, for an edition that was [published](Catalog::published_ms) then. If this is earlier
/// than that, the clocks have been set back since, and the edition must refuse no ID for its age.
pub fn time_for_id(published_ms: u64, now_ms: u64) -> u64 {
    if published_ms <= now_ms.saturating_add(SKEW_MS) { now_ms.max(published_ms) } else { now_ms }
}
