//! Publishes the hidden editions that a whole restore has filled, in place of its keyspaces' present ones.
//!
//! **The rule: nothing is sealed until every partition has answered, and nothing is published until all are sealed.**
//!
//! Each listing that counts is made behind a marker, which keeps new names out of the directory or the registry.

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::Reason;
use edgeward_client::api::advance_editions_request::Step;
pub use edgeward_client::api::editions::Stage;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{
    self, AdvanceEditionsRequest, BeginEditionsRequest, Keyspace, SealPartitionsRequest,
};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::Admin;
use crate::survey::list;

const PER_CALL: usize = 250;
const CALLS_AT_ONCE: usize = 8;

/// The editions of one whole restore.
#[derive(Debug)]
pub struct Editions {
    /// Each is named after its keyspace and this.
    pub number: u64,
    /// As far as this run knows. It is `Sealing` as soon as that may be so.
    pub stage: Stage,
    /// Their partitions begin at this version or above.
    pub first_version: u64,
    /// Lets the nodes finish it if this run stops while clients are refused, and says whether they may do so although
    /// other keyspaces have had partitions.
    pub despite_others: Option<bool>,
    replaced: Vec<String>,
    request: BeginEditionsRequest,
}

/// What came of [`Editions::publish`].
#[derive(Debug, PartialEq, Eq)]
pub enum Publication {
    /// Clients are served by the new editions.
    Done,
    /// This edition has had a partition, so the restore has been abandoned.
    Used(String),
    /// The old editions' versions have caught up with the new ones', so fresh editions await their load.
    Outgrown,
}

/// Whether the keyspace is absent, or has never had a partition.
pub async fn is_unused(admin: &Admin, keyspace: &str) -> Result<bool> {
    let Some(it) = admin.newest_keyspace(keyspace).await? else { return Ok(true) };
    let edition = if it.edition.is_empty() { it.name } else { it.edition };
    Ok(list(admin, &edition, Bytes::new()).await?.highest_version.is_none())
}

impl Editions {
    /// Adds them, unless an earlier run with this `mark` has. The settings are for keyspaces that do not exist.
    pub async fn begin(admin: &Admin, mark: u64, keyspaces: &[Keyspace]) -> Result<Self> {
        let keyspaces = keyspaces.to_vec();
        Self::ask(admin, BeginEditionsRequest { mark, keyspaces, ..Default::default() }).await
    }

    /// Those that an earlier run has begun, unless they have been abandoned. It changes nothing.
    /// If they were published, and have been dropped since, their number is zero.
    pub async fn find(admin: &Admin, mark: u64, keyspaces: &[Keyspace]) -> Result<Option<Self>> {
        let (keyspaces, only_find) = (keyspaces.to_vec(), true);
        let request = BeginEditionsRequest { mark, keyspaces, only_find, above_version: 0 };
        Ok(Some(Self::ask(admin, request).await?)
            .filter(|it| it.number > 0 || it.stage == Stage::Published))
    }

    /// The edition into which a keyspace is loaded.
    pub fn name(&self, keyspace: &str) -> String {
        format!("{keyspace}@{}", self.number)
    }

    /// The old editions, which keep their data until they are dropped.
    pub fn replaced(&self) -> Vec<String> {
        self.replaced.clone()
    }

    /// Seals the old editions and publishes these, which must be loaded whole. With `only_unused`, it does so
    /// only if the old ones have never had a partition. `check` may stop it before the first seal, or after the last.
    pub async fn publish(
        &mut self,
        admin: &Admin,
        only_unused: bool,
        check: impl AsyncFn(Stage) -> Result<()>,
    ) -> Result<Publication> {
        if self.stage == Stage::Published {
            return Ok(Publication::Done);
        }
        let own = Vec::from_iter(self.request.keyspaces.iter().map(|it| self.name(&it.name)));
        let silent = "not every partition answers. If a zone is gone, see `edgeward lost --help`";
        visit_all(admin, &own, Errand::CheckLoaded).await.context(silent)?;
        if self.stage == Stage::Loading {
            let highest = visit_all(admin, &self.replaced, Errand::Probe).await.context(silent)?;
            // If that has happened before, only a seal is sure to stop it.
            if highest >= self.first_version && self.request.above_version == 0 {
                return self.begin_afresh(admin, highest).await;
            }
            check(self.stage).await?;
            if only_unused && let Some(used) = self.find_used(admin).await? {
                self.abandon(admin).await?;
                return Ok(Publication::Used(used));
            }
        }
        self.stage = Stage::Sealing;
        self.advance(admin, Step::Seal, 0).await?;
        if self.stage != Stage::Published {
            let highest = visit_all(admin, &self.replaced, Errand::Seal).await?;
            if highest >= self.first_version {
                return self.begin_afresh(admin, highest).await;
            }
            check(self.stage).await?;
            self.advance(admin, Step::Publish, highest).await?;
        }
        Ok(Publication::Done)
    }

    /// Leaves them hidden for good. It is refused once sealing has begun.
    pub async fn abandon(&mut self, admin: &Admin) -> Result<()> {
        self.advance(admin, Step::Abandon, 0).await
    }

    /// An old edition that has had a partition. If there is none, none can have one from now on.
    async fn find_used(&mut self, admin: &Admin) -> Result<Option<String>> {
        self.advance(admin, Step::Mark, 0).await?;
        // Another run has got further, and so has found none.
        for old in self.replaced.iter().filter(|_| self.stage == Stage::Loading) {
            if list(admin, old, Bytes::new()).await?.highest_version.is_some() {
                return Ok(Some(old.clone()));
            }
        }
        Ok(None)
    }

    async fn begin_afresh(&mut self, admin: &Admin, above_version: u64) -> Result<Publication> {
        let request =
            BeginEditionsRequest { above_version, only_find: false, ..self.request.clone() };
        *self = Self { despite_others: self.despite_others, ..Self::ask(admin, request).await? };
        Ok(if self.stage == Stage::Published { Publication::Done } else { Publication::Outgrown })
    }

    async fn ask(admin: &Admin, request: BeginEditionsRequest) -> Result<Self> {
        let begin =
            async |mut it: edgeward_client::ClusterClient| it.begin_editions(request.clone()).await;
        let answer = match request.only_find {
            true => admin.call(begin).await,
            false => admin.change(begin).await,
        };
        let it = answer.map_err(|error| {
            let advice = match error.reason() {
                Reason::CannotPlace => {
                    "; create the keyspace by hand, with settings that suit this cluster"
                }
                _ => "",
            };
            anyhow!("cannot begin the restore: {error}{advice}")
        })?;
        let stage = it.stage();
        let api::Editions { number, first_version, replaced, .. } = it;
        Ok(Self { number, stage, first_version, despite_others: None, replaced, request })
    }

    async fn advance(&mut self, admin: &Admin, step: Step, highest_version: u64) -> Result<()> {
        let request = AdvanceEditionsRequest {
            number: self.number,
            step: step.into(),
            highest_version,
            despite_others: self.despite_others,
        };
        let editions = admin.change(async |mut it| it.advance_editions(request).await).await;
        if editions.as_ref().is_err_and(|it| it.reason() == Reason::Overtaken) {
            self.stage = Stage::Abandoned;
        }
        let editions = editions?;
        (self.stage, self.replaced) = (editions.stage(), editions.replaced);
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Errand {
    /// Like `Probe`, and none may have been written off.
    CheckLoaded,
    Probe,
    Seal,
}

/// Goes to every registry and partition of these editions. Returns the highest version that any has had.
async fn visit_all(admin: &Admin, editions: &[String], errand: Errand) -> Result<u64> {
    let visit = async |edition: &String| {
        let listing = list(admin, edition, Bytes::new()).await?;
        if let Some(lost) = listing.registries.iter().find(|it| it.zones.is_empty()) {
            let name = lost.partition.escape_ascii();
            bail!("{edition}/{name} has been written off: finish `edgeward lost restore` first");
        }
        visit(admin, edition, &listing.registries, errand).await?;
        let (mut highest, mut entries) = (listing.highest_version, listing.entries);
        let issued = listing.registries.iter().map(|it| list(admin, edition, it.partition.clone()));
        for issued in try_join_all(issued).await? {
            highest = highest.max(issued.highest_version);
            entries.extend(issued.entries);
        }
        for lost in entries.extract_if(.., |it| it.zones.is_empty()) {
            ensure!(
                errand != Errand::CheckLoaded,
                "{edition}/{} has been lost since it was loaded: restore again under another label",
                lost.partition.escape_ascii()
            );
        }
        Ok(visit(admin, edition, &entries, errand).await?.max(highest.unwrap_or(0)))
    };
    Ok(try_join_all(editions.iter().map(visit)).await?.into_iter().max().unwrap_or(0))
}

async fn visit(admin: &Admin, edition: &str, entries: &[Entry], errand: Errand) -> Result<u64> {
    let call = async |entries: &[Entry]| {
        let request = SealPartitionsRequest {
            keyspace: edition.into(),
            partitions: entries.iter().map(|it| it.partition.clone()).collect(),
            probe: errand != Errand::Seal,
        };
        admin.call(async |mut it| it.seal_partitions(request.clone()).await).await
    };
    let answers = stream::iter(entries.chunks(PER_CALL)).map(call).buffer_unordered(CALLS_AT_ONCE);
    Ok(answers.try_fold(0, async |highest, it| Ok(it.highest_version.max(highest))).await?)
}
