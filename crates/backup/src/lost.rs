//! Replaces lost partitions: write them off, rebuild the registries among them, restore the rest.
//!
//! If their zone is gone, a fence comes first and is settled after the last write-off, so that a zone
//! which returns in the middle cannot find a partition still in the directory, and go on serving it.
//! If only their disks are gone the zone goes on serving, so its fence is settled from the start. It follows the
//! write-offs, and comes before any restore, since those disks may come back too. In either case, every node that answers drops what
//! it has of them before anything is restored, so that the old members can elect nobody later. One that is lost
//! only by damage could come back by itself, so its damaged replicas first give their states up for good.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::Reason;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::{FenceZoneRequest, WriteOffPartitionRequest, is_registry, registry_of};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::clock::check_time;
use crate::evidence::{Errand, Inquiry};
use crate::image::{Expiry, Image, public_name};
use crate::loader::{Loader, hash, usable_sites};
use crate::own_copy::Source;
use crate::partners::{Partners, Risks};
use crate::sites::Unpinned;
use crate::survey::{judge, list};
use crate::target::refuse_losses;
use crate::{Admin, Cause, Copies, Holdings, Loss, Remnant, Saved, Survey, ends, untold};

const RESUME: &str = "Run the same command again to resume";
const PAUSE: Duration = Duration::from_millis(200);

/// What lost partitions are to be replaced with.
pub struct Recovery<'a> {
    /// Each partition comes from the backup that has its highest version.
    pub holdings: &'a Holdings<'a>,
    /// Whether a chosen name that the backups lack starts again empty. Otherwise nothing is done.
    pub empty_if_missing: bool,
    /// Whether an image may be loaded with one end of a transfer that has a ticket, and the directory be rebuilt
    /// without the backup of a keyspace that has had one. Otherwise nothing is done.
    pub accept_loss: bool,
    /// Where the partitions go. If empty, where they were if their zone answers, and otherwise to the
    /// nearest zone that the keyspace allows.
    pub sites: Vec<String>,
}

/// One partition that was given up.
#[derive(Debug)]
pub struct Replacement {
    /// Its name.
    pub partition: Bytes,
    /// What it was restored to. With `None` it starts again empty, or has finished if its name was issued.
    pub saved: Option<Saved>,
}

/// Gives up what `survey` found lost, and restores it. It changes nothing if the backups will not do.
/// It also returns warnings of the items that may be lost or doubled, and the pins that it could not set.
pub async fn replace(
    admin: &Admin,
    recovery: &Recovery<'_>,
    mut survey: Survey,
) -> Result<(Vec<Replacement>, Risks, Unpinned)> {
    let check_time = |survey: &Survey| {
        check_time(survey.agreed_ms).map_err(|error| anyhow!("cannot restore: {error}"))
    };
    check_time(&survey)?;
    if !survey.ruins.is_empty() {
        let Recovery { holdings, empty_if_missing, accept_loss, .. } = *recovery;
        survey.ruins.check(admin, survey.zone(), holdings, (empty_if_missing, accept_loss)).await?;
        recovery.check(admin, &survey).await?;
        recovery.sites(admin, &survey).await?;
        survey.ruins.rebuild(admin, &survey.inquiry, holdings).await?;
        survey = crate::survey(admin, survey.keyspace(), survey.zone(), holdings).await?;
        check_time(&survey)?;
        ensure!(
            survey.ruins.is_empty() && survey.unread.is_empty(),
            "the directory is not yet whole. {RESUME}"
        );
        if (survey.lost.is_empty() && survey.over.is_empty())
            && (survey.awaiting.is_empty() && survey.abandoned.is_empty())
        {
            return Ok(Default::default());
        }
    }
    let has_work =
        !(survey.lost.is_empty() && survey.over.is_empty() && survey.awaiting.is_empty());
    // A zone that answers is not given up. But a run that was begun before it came back is
    // finished, and one that had finished is repeated, since it may never have said what it did.
    let is_repeat =
        survey.cause() == Cause::Disks && survey.lost.is_empty() && survey.over.is_empty();
    if is_repeat && !has_work && survey.replaced.is_empty() && survey.abandoned.is_empty() {
        // A run that the zone's return cut short may have given nothing up, and so left no mark.
        let is_whole_again = survey.is_fence_settled && survey.inquiry.silent.is_empty();
        return if is_whole_again { Ok(Default::default()) } else { Err(not_gone(&survey)) };
    }
    recovery.check(admin, &survey).await?;
    let (keyspace, sites) = (survey.keyspace().to_owned(), recovery.sites(admin, &survey).await?);
    let total = (survey.lost.len() + survey.awaiting.len()) as u64;
    let mut loader = Loader::new(admin, &keyspace, Replaces::Unfinished, sites, total)?;
    let sources = recovery.holdings.backups.iter().map(|backup| backup.manifest.name.as_str());
    loader.mark = hash(sources.collect::<String>().as_bytes());

    let is_fenced = survey.is_fence_open || survey.cause() == Cause::Zone && has_work;
    let mut names = recovery.give_up(admin, &mut survey, &loader, is_fenced).await?;
    let has_rebuilt = names.iter().any(|name| is_registry(name));
    let mut partners = mend(recovery.holdings, &survey, &names, Some(&loader)).await?;
    let untold = untold::tell(admin, &survey, &loader).await;
    let marked: Vec<_> =
        survey.replaced.iter().filter(|name| !is_registry(name)).cloned().collect();
    if is_repeat
        && !has_rebuilt
        && !marked.is_empty()
        && !loader.has_found_its_own()
        && !loader.has_loaded_any(&marked).await?
    {
        return Err(not_gone(&survey));
    }
    let tally = loader.finish();
    partners.resume(admin, &survey, recovery.holdings).await;
    let mut risks = Risks { untold, ..partners.ask(admin, &survey).await };
    risks.named.extend(tally.dropped_trades.iter().map(|it| it.escape_ascii()).map(|name| {
        format!("{name} had trades under way, which below level 3 may be left half applied")
    }));
    tally.occupied.iter().for_each(|name| _ = names.remove(name));
    let replacement = |partition: Bytes| {
        let saved =
            recovery.holdings.get(&partition).filter(|_| !recovery.holdings.abandons(&partition));
        Replacement { partition, saved }
    };
    Ok((names.into_iter().map(replacement).collect(), risks, tally.unpinned))
}

/// It names what was given up before, lest it read as if nothing ever had been.
fn not_gone(survey: &Survey) -> anyhow::Error {
    let earlier = survey.replaced.first().map(|first| {
        let (count, first) = (survey.replaced.len(), first.escape_ascii());
        format!(
            ". An earlier recovery gave up {count} partitions, such as {first}, but they were last \
             restored from other backups than these, so this is no repeat of it"
        )
    });
    anyhow!("{}. Nothing was changed{}", survey.why_nothing_is_lost(), earlier.unwrap_or_default())
}

fn unsaved(node: u32, partition: &Bytes) -> anyhow::Error {
    anyhow!(
        "n{node} has a newer copy of {} than any backup. Save it with `edgeward lost salvage`, and \
         give that backup too, with another --from",
        partition.escape_ascii()
    )
}

impl Recovery<'_> {
    async fn check(&self, admin: &Admin, survey: &Survey) -> Result<()> {
        self.check_salvaged(survey.lost.iter().map(|loss| (&loss.partition, &loss.copies)))?;
        let check = |loss| self.check_same_version(admin, survey.keyspace(), loss);
        stream::iter(&survey.lost)
            .map(Ok)
            .try_for_each_concurrent(admin.pace.parallel, check)
            .await?;
        // A lost match that no backup has can only finish. But one that awaits a restore was in some backup.
        let lost =
            survey.lost.iter().map(|it| &it.partition).filter(|it| registry_of(it).is_none());
        let mut lacking =
            lost.chain(&survey.awaiting).filter(|name| self.holdings.get(name).is_none());
        if let Some(first) = lacking.next().filter(|_| !self.empty_if_missing) {
            let (first, count) = (first.escape_ascii(), lacking.count() + 1);
            bail!(
                "the backup lacks {count} of the partitions, such as {first}, as it does any that \
                 were created since. Nothing was changed: add --empty-if-missing to start them again \
                 with no keys, unless you have a newer backup"
            );
        }
        // Its other end may have gone on, and nothing here can finish it. Those that an earlier run gave up were accepted then.
        let lost = survey.lost.iter().map(|it| &it.partition);
        let risks = lost.filter(|it| !self.accept_loss && self.holdings.has_transfers(it)).map(|it| {
            let (keyspace, name) = (public_name(survey.keyspace()), it.escape_ascii());
            format!("{keyspace}/{name} would go back to the middle of a transfer that an older SDK began")
        });
        refuse_losses("nothing was changed", &Vec::from_iter(risks))
    }

    /// A copy may have a later expiry, pin or hold than a backup of its version.
    async fn check_same_version(&self, admin: &Admin, keyspace: &str, loss: &Loss) -> Result<()> {
        let (partition, saved) = (&loss.partition, self.holdings.get(&loss.partition));
        if let Some(Remnant { node, version, committed, .. }) = loss.copies.remnant
            && (version == saved.map_or(0, |it| it.version) && !is_registry(partition))
        {
            let page = Source { admin, keyspace, partition, node }.end().await?;
            let copy = Image {
                unsure: version.saturating_sub(committed),
                ..Image::of(partition.clone(), 0, page)
            };
            let is_newer = saved.is_some_and(|it| it.is_earlier_than(&copy))
                || copy.has_trades() && saved.is_none_or(|it| it.is_uncompared_with(version));
            ensure!(!is_newer, unsaved(node, partition));
        }
        Ok(())
    }

    /// Writing a partition off deletes its copies, so none may have anything that is not saved.
    fn check_salvaged<'b>(
        &self,
        lost: impl Iterator<Item = (&'b Bytes, &'b Copies)>,
    ) -> Result<()> {
        for (partition, Copies { remnant, damaged, .. }) in
            lost.filter(|(name, _)| !is_registry(name))
        {
            let saved = self.holdings.get(partition).unwrap_or_default();
            if let Some(Remnant { node, .. }) = remnant.filter(|it| saved.is_older_than(*it)) {
                return Err(unsaved(node, partition));
            }
            if let Some(it) = damaged.iter().find(|it| !self.holdings.has_fragment(partition, **it))
            {
                bail!(
                    "n{} has a damaged copy of {}, whose sound pages may hold writes that no backup \
                     has. Save it with `edgeward lost salvage`, and give that backup too, with \
                     another --from",
                    it.node,
                    partition.escape_ascii()
                );
            }
        }
        Ok(())
    }

    /// Whether these may be written off now. If one could have a leader again, once its damaged replicas
    /// try their states, it has them stop, and the caller must judge them all again.
    async fn make_final(
        &self,
        admin: &Admin,
        survey: &Survey,
        lost: Vec<(&Bytes, &Copies)>,
        deadline: &mut Option<Instant>,
    ) -> Result<bool> {
        let is_live = |(name, _): &(&Bytes, _)| !survey.is_over(name);
        self.check_salvaged(lost.iter().copied().filter(is_live))?;
        let those = |is_meant: &dyn Fn(&Copies) -> bool| -> Vec<Bytes> {
            lost.iter().filter(|it| is_meant(it.1)).map(|it| it.0.clone()).collect()
        };
        let names = those(&|it| it.may_return);
        let Some(name) = names.first().map(|name| name.escape_ascii()) else {
            // A copy that does not hear this is kept as a fork.
            let saved = those(&|it| survey.cause() == Cause::Disks || it.remnant.is_some());
            survey.inquiry.inspect(admin, &saved, Errand::StopRetrying).await;
            return Ok(true);
        };
        let deadline = *deadline.get_or_insert(Instant::now() + admin.client.timeout());
        ensure!(
            Instant::now() < deadline,
            "a node has yet to give up its damaged {name}. {RESUME}"
        );
        let stop = async { Ok(survey.inquiry.inspect(admin, &names, Errand::StopRetrying).await) };
        admin.client.change_if(stop, |_| true).await?;
        sleep(PAUSE).await;
        Ok(false)
    }

    async fn sites(&self, admin: &Admin, survey: &Survey) -> Result<Vec<String>> {
        let (topology, zone) = (admin.client.topology(), survey.zone());
        let was_given_up =
            survey.lost.is_empty() && (survey.is_fence_open || survey.is_fence_settled);
        if survey.cause() == Cause::Disks && !was_given_up {
            return Ok(self.sites.clone());
        }
        let gone = topology.zones.iter().find(|it| it.name == zone);
        let gone = gone.context("the zone has left the topology")?;
        if !self.sites.is_empty() {
            let is_gone = gone.sites.iter().any(|site| self.sites.contains(&site.name));
            ensure!(!is_gone, "the partitions cannot be restored in the zone that is gone");
            return Ok(self.sites.clone());
        }
        let allowed = admin.keyspace(survey.keyspace()).await?.unwrap_or_default().zones;
        let mut zones: Vec<_> = topology.zones.iter().zip(&gone.round_trips_ms).collect();
        zones.retain(|(it, _)| it.name != zone);
        zones.retain(|(it, _)| allowed.is_empty() || allowed.contains(&it.name));
        zones.sort_by_key(|(_, round_trip_ms)| **round_trip_ms);
        let mut sites = zones.into_iter().map(|(zone, _)| usable_sites([zone]));
        sites.find(|sites| !sites.is_empty()).context("no other zone can hold the keyspace")
    }

    /// Ends every lost generation. Returns their names, with those that earlier runs left unrestored.
    async fn give_up(
        &self,
        admin: &Admin,
        survey: &mut Survey,
        loader: &Loader<'_>,
        is_fenced: bool,
    ) -> Result<BTreeSet<Bytes>> {
        let needs_fence = !(survey.lost.is_empty() && survey.over.is_empty())
            || survey.awaiting.iter().any(|name| is_registry(name));
        if is_fenced && needs_fence {
            survey.inquiry.catalog_version = fence(admin, &survey.inquiry, false).await?;
        }
        let inquiry = &survey.inquiry;
        for Loss { partition, copies, .. } in &survey.lost {
            if is_registry(partition) && *copies != Copies::default() {
                let (keyspace, last) = (&inquiry.keyspace, (partition, copies));
                let ends = ends::read_registry(admin, keyspace, last, self.holdings).await?;
                ends::hand_on(admin, inquiry, self.holdings, ends).await?;
            }
        }
        let lost = survey.lost.iter().filter_map(|loss| loss.entry.clone());
        let ended =
            self.write_off(admin, survey, lost.chain(survey.over.clone()).collect()).await?;
        announce_end(admin, inquiry, [&ended[..], &survey.ended].concat()).await?;
        let mut names: Vec<_> = ended.into_iter().map(|(name, _)| name).collect();
        names.retain(|name| !survey.is_over(name));
        names.extend_from_slice(&survey.awaiting);
        let registries: Vec<_> = names.iter().filter(|name| is_registry(name)).cloned().collect();
        let are_disks_gone = !(is_fenced || names.is_empty() && survey.over.is_empty());
        if are_disks_gone && !registries.is_empty() {
            fence(admin, inquiry, true).await?;
        }
        for name in registries {
            // Planned again, now that nothing more can move out of the zone, or be born.
            let mut deadline = None;
            let mut plan = loop {
                let plan = survey.plan(admin, &name, self.holdings).await?;
                let lost = plan.lost.iter().map(|(name, copies)| (name, copies)).collect();
                if self.make_final(admin, survey, lost, &mut deadline).await? {
                    break plan;
                }
            };
            plan.entries.extend(untold::stand_in(admin, survey, &name).await?);
            let registry = Image { name, zone: inquiry.zone.clone(), ..Image::default() };
            let rebuilt = loader.rebuild(&registry, &plan.entries).await;
            rebuilt.map_err(|error| {
                anyhow!("cannot rebuild {}: {error}. {RESUME}", registry.name.escape_ascii())
            })?;
            let lost = plan.entries.into_iter().filter(|entry| entry.encoded_floor.is_empty());
            announce_end(admin, inquiry, lost.map(|it| (it.partition, it.generation)).collect())
                .await?;
            names.extend(plan.lost.into_iter().map(|(name, _)| name));
        }
        if survey.is_fence_open || is_fenced && needs_fence || are_disks_gone {
            fence(admin, inquiry, true).await?;
        }
        Ok(names.into_iter().collect())
    }

    /// Returns those that were written off, each with its generation.
    async fn write_off(
        &self,
        admin: &Admin,
        survey: &Survey,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<(Bytes, u32)>> {
        let (inquiry, mut written_off, mut deadline) = (&survey.inquiry, Vec::new(), None);
        // Only an entry that changes keeps this going, and a partition that is lost sends few more.
        while !entries.is_empty() {
            // Judged again, now that nothing more can move out of the zone.
            let lost = judge(admin, inquiry, entries).await?;
            let lost: Vec<_> = lost.into_iter().map(|(loss, _)| loss).collect();
            let copies = lost.iter().map(|loss| (&loss.partition, &loss.copies)).collect();
            if !self.make_final(admin, survey, copies, &mut deadline).await? {
                entries = lost.into_iter().filter_map(|loss| loss.entry).collect();
                continue;
            }
            let calls = lost.into_iter().filter_map(|loss| loss.entry).map(|entry| {
                let abandoned =
                    survey.is_over(&entry.partition) || self.holdings.abandons(&entry.partition);
                let expects_trades = self.holdings.has_trades(&entry.partition);
                write_off_one(admin, inquiry, entry, abandoned, expects_trades)
            });
            let results: Vec<_> =
                stream::iter(calls).buffered(admin.pace.reads).try_collect().await?;
            let mut changed = BTreeSet::new();
            for (name, ended) in results {
                match ended {
                    Some(generation) => written_off.push((name, generation)),
                    None => changed.extend([name]),
                }
            }
            entries = Vec::new();
            for home in
                BTreeSet::from_iter(changed.iter().map(|it| registry_of(it).unwrap_or_default()))
            {
                let listing = list(admin, &inquiry.keyspace, home.into()).await?;
                entries.extend(listing.entries.into_iter().chain(listing.registries));
            }
            entries.retain(|entry| changed.contains(&entry.partition));
        }
        Ok(written_off)
    }
}

/// The items that [`replace`] may lose or double. It changes nothing.
pub async fn foresee(admin: &Admin, holdings: &Holdings<'_>, survey: &Survey) -> Result<Risks> {
    let names =
        survey.lost.iter().map(|it| &it.partition).chain(&survey.awaiting).cloned().collect();
    let partners = mend(holdings, survey, &names, None).await?;
    Ok(partners.ask(admin, survey).await)
}

/// Has the `loader` load all of `names` but the registries, and the issued names that have just finished.
async fn mend<'a>(
    holdings: &Holdings<'_>,
    survey: &'a Survey,
    names: &BTreeSet<Bytes>,
    loader: Option<&Loader<'_>>,
) -> Result<Partners<'a>> {
    let mut partners = Partners::new(survey.keyspace(), names);
    let names = names.iter().filter(|name| !is_registry(name));
    let (lacking, held): (BTreeSet<_>, BTreeSet<_>) =
        names.partition(|name| holdings.get(name).is_none() || holdings.abandons(name));
    let backups = holdings.backups.iter().enumerate().filter(|_| !held.is_empty());
    let segments = backups
        .flat_map(|(at, it)| (0..it.manifest.segments.len()).map(move |number| (at, number)));
    let read = async |(at, number): (usize, usize)| {
        let mut images = holdings.backups[at].segment(number).await?;
        images.retain(|it| held.contains(&it.name) && holdings.partitions[&it.name].backup == at);
        anyhow::Ok(stream::iter(images).map(move |it| anyhow::Ok((at, it))))
    };
    let note = |(at, image): (usize, Image)| {
        partners.note(&image, holdings.backups[at].manifest.salvaged.is_some());
        image
    };
    let images = stream::iter(segments).then(read).try_flatten().map_ok(note);
    let blank = |name: &Bytes| {
        // An earlier run left this match to a backup that is not given now, so it ends at once.
        let expiry = Expiry::new(holdings.abandons(name).then_some(1), None);
        Image { name: name.clone(), zone: survey.zone().into(), expiry, ..Image::default() }
    };
    let is_wanted =
        |name: &&Bytes| !holdings.abandons(name) || survey.awaiting.binary_search(name).is_ok();
    let blanks = lacking.into_iter().filter(is_wanted).map(blank);
    // As one stream, or each segment would wait for the slowest partition of the last.
    let images = images.chain(stream::iter(blanks).map(Ok));
    match loader {
        Some(loader) => {
            let erasures = crate::Erasures::beside(&holdings.backups).await?;
            loader.load_stream(images.map_ok(|it| erasures.after_loss(it))).await?;
        }
        None => images.try_for_each(async |_| Ok(())).await?,
    }
    Ok(partners)
}

/// Returns the generation that it ended: none if the directory's entry has changed since the partition was judged.
async fn write_off_one(
    admin: &Admin,
    inquiry: &Inquiry,
    entry: Entry,
    abandoned: bool,
    expects_trades: bool,
) -> Result<(Bytes, Option<u32>)> {
    let request = WriteOffPartitionRequest {
        keyspace: inquiry.keyspace.clone(),
        partition: entry.partition,
        zone: inquiry.zone.clone(),
        entry_version: entry.entry_version,
        disks_gone: inquiry.cause == Cause::Disks,
        abandoned,
        expects_trades,
    };
    let call = admin.change_if(
        async |mut it| it.write_off_partition(request.clone()).await,
        |it| it.written_off,
    );
    let name = request.partition.escape_ascii();
    let response =
        call.await.map_err(|error| anyhow!("cannot write off {name}: {error}. {RESUME}"))?;
    Ok((
        request.partition,
        response.written_off.then(|| entry.floor.unwrap_or_default().generation),
    ))
}

/// Waits until no node that answers takes part in these generations, which have been written off.
pub(crate) async fn announce_end(
    admin: &Admin,
    inquiry: &Inquiry,
    mut ended: Vec<(Bytes, u32)>,
) -> Result<()> {
    let mut deadline = None;
    while !ended.is_empty() {
        let names: Vec<_> = ended.iter().map(|(name, _)| name.clone()).collect();
        let findings = inquiry.inspect(admin, &names, Errand::Inquire).await;
        ended.retain(|(name, last)| {
            findings.partitions.get(name).is_some_and(|it| it.held.range(..=last).next().is_some())
        });
        if let Some((name, _)) = ended.first() {
            let name = name.escape_ascii();
            // It runs from the first answers, for which a silent node may have made it wait.
            let deadline = *deadline.get_or_insert(Instant::now() + admin.client.timeout());
            ensure!(Instant::now() < deadline, "a node has yet to drop the old {name}. {RESUME}");
            sleep(PAUSE).await;
        }
    }
    Ok(())
}

async fn fence(admin: &Admin, inquiry: &Inquiry, settled: bool) -> Result<u64> {
    let (keyspace, zone) = (inquiry.keyspace.clone(), inquiry.zone.clone());
    let request = FenceZoneRequest { keyspace, zone, settled };
    match admin.change(async |mut it| it.fence_zone(request.clone()).await).await {
        Ok(fenced) => Ok(fenced.catalog_version),
        // 559070fa fences no keyspace that survives a zone.
        Err(error) if settled && error.reason() == Reason::CannotPlace => Ok(0),
        Err(error) => bail!("cannot fence the zone: {error}"),
    }
}
