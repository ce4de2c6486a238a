//! Restores a cut into hidden editions of its keyspaces, and then publishes them all.
//!
//! **The rule: every keyspace that has ever had a partition goes back at that one moment,** or else the operator
//! must accept the loss. Until then clients see nothing of it, and the old editions keep their data afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use edgeward_client::api::Keyspace;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_store::limits::MAX_ID_LEAD_MS;
use futures_util::TryStreamExt;
use futures_util::future::ready;
use tokio::time::sleep;

use crate::clock::{SKEW_MS, timestamp};
use crate::contents::Contents;
use crate::cut::Name;
use crate::editions::{Editions, Publication, Stage, is_unused};
use crate::image::Image;
use crate::loader::{Loader, Tally, check_sites, hash};
use crate::supply::{Cut, Supply};
use crate::target::refuse_losses;
use crate::transfers::{Delivery, Ends, Records};
use crate::{Admin, Restored, Target, room};

/// No partition with an agreed time takes an ID that is further ahead.
const LONGEST_WAIT_MS: u64 = MAX_ID_LEAD_MS + SKEW_MS;

/// A restore that takes whole keyspaces' places.
pub(crate) struct Whole<'a, S> {
    admin: &'a Admin,
    target: &'a Target,
    /// In the order of their keyspaces, whichever of them the operator has named.
    supplies: Vec<&'a S>,
    absent: &'a [String],
    /// Those that an earlier run has begun.
    begun: Option<Editions>,
}

impl<'a, S: Supply> Whole<'a, S> {
    /// `None` if the named keyspace is in use, and the operator wants to keep what the backup lacks.
    /// If only other keyspaces of the cut are in use, the named one goes back alone.
    pub(crate) async fn choose(
        admin: &'a Admin,
        cut: &Cut<'a, S>,
        target: &'a Target,
    ) -> Result<Option<Self>> {
        let mut all = Vec::from_iter(cut.rest.iter().chain([cut.named]));
        all.sort_by_key(|it| it.about().keyspace.name);
        let alone = (all.len() > 1 && !target.delete_others).then(|| vec![cut.named]);
        let whole = |supplies| Self { admin, target, supplies, absent: cut.absent, begun: None };
        let mut choices = Vec::from_iter([all].into_iter().chain(alone).map(whole));
        for at in 0..choices.len() {
            let begun = Editions::find(admin, choices[at].mark(), &choices[at].keyspaces()).await?;
            // What has been dropped may be loaded again, where no client has written since.
            if let Some(it) = &begun
                && (it.number > 0 || !choices[at].is_unused().await?)
            {
                return Ok(Some(Self { begun, ..choices.swap_remove(at) }));
            }
        }
        for choice in choices {
            if target.delete_others || choice.is_unused().await? {
                return Ok(Some(choice));
            }
        }
        Ok(None)
    }

    pub(crate) async fn restore(mut self) -> Result<Restored> {
        let (admin, target, mut all) = (self.admin, self.target, Vec::new());
        check_sites(admin, &target.sites)?;
        for supply in &self.supplies {
            let about = supply.about();
            ensure!(
                about.is_whole || !target.delete_others,
                "{} is not of a whole keyspace, so --delete-others would delete partitions that were never saved",
                about.name
            );
            all.push(Contents::read(*supply, target).await?);
        }
        let earlier = self.begun.take();
        if earlier.as_ref().is_none_or(|it| it.stage == Stage::Published) {
            self.check_not_overtaken(earlier.as_ref()).await?;
        }
        if let Some(editions) = earlier.as_ref().filter(|it| it.stage == Stage::Published) {
            let done_before = all.iter().map(|it| it.names.len() as u64).sum();
            return Ok(self.report(editions, Tally { done_before, ..Tally::default() }));
        }
        let delivery = self.deliver(&all).await?;
        if all.iter().any(|it| it.about.ids_until_ms > 0)
            && let Some(it) = admin.client.keyspaces().await?.first()
        {
            admin.now(&it.name).await?;
        }
        let state = match &earlier {
            Some(editions) => state_at(editions.stage),
            None => "nothing was changed",
        };
        target.weigh(state, &[self.risks(&all, &delivery), self.outsiders().await?].concat())?;
        if earlier.is_none() {
            for keyspace in self.keyspaces() {
                if admin.keyspace(&keyspace.name).await?.is_some() {
                    admin.time_to_restore(&keyspace.name).await?;
                }
            }
            let sizes = all.iter().map(|it| &it.sizes);
            room::check(admin, &Vec::from_iter(self.keyspaces().into_iter().zip(sizes))).await?;
        }
        if target.is_dry_run {
            let loaded = all.iter().map(|it| it.names.len() as u64).sum();
            let keyspaces = self.keyspaces().into_iter().map(|it| it.name).collect();
            let tally = Tally { loaded, ..Tally::default() };
            return Ok(Restored { keyspaces, tally, ..Restored::default() });
        }
        let mut editions = match earlier {
            Some(editions) => editions,
            None => Editions::begin(admin, self.mark(), &self.keyspaces()).await?,
        };
        editions.despite_others = Some(target.accept_loss.is_some() || self.is_new_copy().await?);
        match self.load_and_publish(&mut editions, &all, &delivery).await {
            Ok(tally) => Ok(self.report(&editions, tally)),
            Err(error) if editions.stage == Stage::Sealing => {
                Err(error.context("the keyspaces refuse their clients until this is run again, or the nodes can finish it"))
            }
            Err(error) => Err(error),
        }
    }

    /// Once it is published, a repeat must neither load it again, nor report success unless it all still serves.
    async fn check_not_overtaken(&self, published: Option<&Editions>) -> Result<()> {
        let (all, mut serving) = (self.keyspaces(), Vec::new());
        for keyspace in &all {
            let is_own = |it: &Keyspace| {
                it.state() == State::Published
                    && it.source == keyspace.source
                    && published
                        .is_none_or(|own| own.number == 0 || own.name(&it.name) == it.edition)
            };
            if self.admin.newest_keyspace(&keyspace.name).await?.as_ref().is_some_and(is_own) {
                serving.push(keyspace.clone());
            }
        }
        // The catalog knows a restore by the editions that are left of it.
        let was_published = published.is_some()
            || !serving.is_empty()
                && Editions::find(self.admin, self.mark(), &serving).await?.is_some();
        let is_dropped = published.is_some_and(|it| it.number == 0);
        match all.iter().find(|it| !serving.contains(it)).or(all.first().filter(|_| is_dropped)) {
            Some(Keyspace { name, .. }) if was_published => bail!(
                "an earlier run has done this, but {name} has been dropped or taken over by another restore \
                 since, so nothing was changed. To load the backup afresh, give a new --label"
            ),
            _ => Ok(()),
        }
    }

    async fn load_and_publish(
        &self,
        editions: &mut Editions,
        all: &[Contents<'_, S>],
        delivery: &Delivery,
    ) -> Result<Tally> {
        // A keyspace outside may get its first partition at any time until the last seal, and trade at once.
        let check = async |stage| match self.target.accept_loss {
            Some(_) => Ok(()),
            None => refuse_losses(state_at(stage), &self.outsiders().await?),
        };
        loop {
            let mut tally = Tally::default();
            for contents in all {
                tally.add(self.load(editions, contents, delivery).await?);
            }
            self.outlast_ids(editions, all).await?;
            match editions.publish(self.admin, !self.target.delete_others, &check).await? {
                Publication::Done => return Ok(tally),
                Publication::Outgrown => {}
                Publication::Used(edition) => bail!(
                    "clients have begun to use {edition} meanwhile, so they were left with it. \
                     --overwrite --delete-others replaces it"
                ),
            }
        }
    }

    /// An edition refuses the IDs from before it is published. Each image refuses its own later ones, which clocks that are
    /// ahead have given. So it is published only once no partition that has no image can have had one.
    async fn outlast_ids(&self, editions: &Editions, all: &[Contents<'_, S>]) -> Result<()> {
        for Contents { about, .. } in all.iter().filter(|it| it.about.ids_until_ms > 0) {
            let now_ms = self.admin.now_ms(&editions.name(self.target.keyspace_for(about))).await?;
            if let wait_ms @ 1..=LONGEST_WAIT_MS = about.ids_until_ms.saturating_sub(now_ms) {
                sleep(Duration::from_millis(wait_ms + SKEW_MS)).await;
            }
        }
        Ok(())
    }

    async fn load(
        &self,
        editions: &Editions,
        contents: &Contents<'_, S>,
        delivery: &Delivery,
    ) -> Result<Tally> {
        let (admin, target) = (self.admin, self.target);
        let edition = editions.name(target.keyspace_for(&contents.about));
        admin.time_to_restore(&edition).await?;
        let (sites, total) = (target.sites.clone(), contents.names.len() as u64);
        let mut loader = Loader::new(admin, &edition, Replaces::Empty, sites, total)?;
        loader.mark = target.mark(&contents.about);
        let prepare = |mut image: Image| {
            // They name partitions of other editions.
            image.moment.unsettled.clear();
            delivery.apply(&contents.name_of(&image), image)
        };
        // Any later erasure finds this edition.
        let erasures = contents.supply.erasures().await?;
        let images = contents.images().try_filter(|it| ready(!erasures.took(&it.name, it.version)));
        loader.load_stream(images.map_ok(prepare)).await?;
        Ok(Tally { erased: contents.erased, ..loader.finish() })
    }

    /// Reads the images again if any item is travelling, to see which destinations can take theirs.
    async fn deliver(&self, all: &[Contents<'_, S>]) -> Result<Delivery> {
        let records = Records::from_iter(all.iter().map(|it| it.records.clone()));
        let ends = Ends::from_iter(all.iter().flat_map(|it| it.ends.clone()));
        let (arrivals, mut takers) = (records.arrivals(), BTreeSet::new());
        for contents in all.iter().filter(|_| !arrivals.is_empty()) {
            let note = |image: Image| {
                takers.extend(arrivals.taken_by(&contents.name_of(&image), &image, &ends));
                ready(Ok(()))
            };
            contents.images().try_for_each(note).await?;
        }
        let cuts =
            BTreeMap::from_iter(all.iter().map(|it| (&*it.about.keyspace.name, it.about.is_cut)));
        let is_in_cut = |name: &Name| {
            cuts.get(&*name.keyspace) == Some(&true) && self.target.wants(&name.partition)
        };
        Ok(records.deliver(&takers, is_in_cut))
    }

    fn risks(&self, all: &[Contents<'_, S>], delivery: &Delivery) -> Vec<String> {
        let now_ms = self.admin.clock.now().ms;
        let absent = self.absent.iter().map(|why| format!("part of the cut cannot be had: {why}"));
        let unsettled = BTreeSet::from_iter(all.iter().flat_map(|it| &it.about.unsettled));
        let unsettled = unsettled
            .into_iter()
            .map(|name| format!("the backup could not follow the trades and transfers of {name}"));
        let lone = delivery.lone.iter().map(ToString::to_string);
        let uncut = all.iter().filter(|it| it.about.predates_cuts).map(|it| {
            let name = &it.about.name;
            format!("{name} is too old to be a cut, so an item that moved while it was taken may be in it twice, or not at all")
        });
        let ahead = all.iter().filter(|it| it.about.ids_until_ms > now_ms + LONGEST_WAIT_MS).map(|it| {
            let (name, time) = (&it.about.name, timestamp(it.about.ids_until_ms));
            format!("{name} has the effects of requests whose IDs are from up to {time}, which could apply again")
        });
        let own = all.iter().flat_map(Contents::risks);
        absent.chain(uncut).chain(unsettled).chain(lone).chain(ahead).chain(own).collect()
    }

    /// The other keyspaces that may have traded with these. None has with a copy that is new.
    async fn outsiders(&self) -> Result<Vec<String>> {
        if self.is_new_copy().await? {
            return Ok(Vec::new());
        }
        let (inside, mut used) = (self.keyspaces(), self.admin.used_keyspaces().await?);
        used.retain(|name| inside.iter().all(|it| it.name != *name));
        let risk = |name: String| {
            let name = if name.is_empty() { "that your token may not read" } else { &name };
            format!("the keyspace {name} does not go back, and may have traded since the backup")
        };
        Ok(used.into_iter().map(risk).collect())
    }

    async fn is_new_copy(&self) -> Result<bool> {
        let is_copy = self.supplies.iter().any(|it| self.target.is_copy_of(&it.about()));
        Ok(is_copy && (!self.target.delete_others || self.is_unused().await?))
    }

    async fn is_unused(&self) -> Result<bool> {
        for keyspace in self.keyspaces() {
            if !is_unused(self.admin, &keyspace.name).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// With the settings for those that do not exist.
    fn keyspaces(&self) -> Vec<Keyspace> {
        let keyspace = |supply: &&S| {
            let about = supply.about();
            let name = self.target.keyspace_for(&about).into();
            Keyspace { name, source: about.name, ..about.keyspace }
        };
        self.supplies.iter().map(keyspace).collect()
    }

    /// What the catalog remembers of this restore.
    fn mark(&self) -> u64 {
        let marks = Vec::from_iter(self.supplies.iter().map(|it| self.target.mark(&it.about())));
        let all = postcard::to_stdvec(&(marks, &self.target.partitions));
        hash(&all.expect("writing to memory cannot fail"))
    }

    fn report(&self, editions: &Editions, tally: Tally) -> Restored {
        let keyspaces = Vec::from_iter(self.keyspaces().into_iter().map(|it| it.name));
        let published = keyspaces.iter().map(|it| editions.name(it)).collect();
        Restored { keyspaces, tally, published, replaced: editions.replaced(), others: Vec::new() }
    }
}

fn state_at(stage: Stage) -> &'static str {
    match stage {
        Stage::Sealing => "the restore was not published",
        _ => "nothing was changed for clients",
    }
}
