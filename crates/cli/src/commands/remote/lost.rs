//! `edgeward lost`: what to do when a zone, or too many of its disks, are gone for good.

use std::cell::OnceCell;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail};
use bytes::Bytes;
use edgeward_backup::{
    Backup, Cause, Copies, Fragment, Holdings, Place, Recovery, Replacement, Risks, Rolled, Saved,
    Survey,
};
use edgeward_client::api::{is_registry, registry_of};
use futures_util::future::try_join_all;
use serde_json::{Value as Json, json};

use super::Run;
use super::backup::{open, show};
use super::output::{Output, printable, relative_time};
use super::pacing::Pacing;
use crate::connection::Options;

const MOST_NAMED: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the partitions that went with a zone, or with its disks. It changes nothing
    List(Subject),
    /// Back up the copies that are left of them, sound or damaged. It changes nothing
    Salvage {
        #[command(flatten)]
        subject: Subject,
        /// A folder, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "LOCATION")]
        to: String,
    },
    /// Give the partitions up, and restore them from a backup
    Restore {
        #[command(flatten)]
        subject: Subject,
        /// The zone's name again, to confirm that what the backups lack is given up
        #[arg(long, value_name = "ZONE")]
        confirm: Option<String>,
        /// Start again with no keys those partitions that the backup lacks, or that only a lost directory listed
        #[arg(long)]
        empty_if_missing: bool,
        /// Go on although a partition was saved in the middle of a transfer that an older SDK began, or the directory
        /// must be rebuilt without the backup of some keyspace
        #[arg(long)]
        accept_loss: bool,
        /// Where to restore them [default: where they were, or the nearest zone if that one is gone]
        #[arg(long, value_name = "SITE", value_delimiter = ',')]
        at: Vec<String>,
    },
}

#[derive(clap::Args)]
struct Subject {
    zone: String,
    /// If the whole zone is gone, one whose partitions live in a single zone
    #[arg(long, default_value = "local")]
    keyspace: String,
    /// A backup of the keyspace, as `edgeward backup list` shows it. Of several, each partition
    /// comes from the one that has it newest. What `backup follow` and later salvages have put in the same folder is used too
    #[arg(long, value_name = "BACKUP")]
    from: Vec<String>,
    #[command(flatten)]
    pacing: Pacing,
}

impl Run for Args {
    const CAN_BE_PARTLY_DONE: bool = true;

    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (Action::List(subject)
        | Action::Salvage { subject, .. }
        | Action::Restore { subject, .. }) = &self.action;
        let Subject { zone, keyspace, from, pacing } = subject;
        let mut backups = try_join_all(from.iter().map(|location| open(location))).await?;
        for salvage in Backup::salvages_beside(&backups, zone).await? {
            eprintln!("note: {} was salvaged from zone {zone}, and is used too.", salvage.place);
            backups.push(salvage);
        }
        let admin = pacing.connect(options).await?;
        let edition = &admin.last_known_edition(keyspace).await?;
        let (with_rolled, mut holdings) =
            (OnceCell::new(), Holdings::read(&admin, edition, &backups).await?);
        let mut survey = edgeward_backup::survey(&admin, edition, zone, &holdings).await?;
        let is_confirmed =
            matches!(&self.action, Action::Restore { confirm: Some(it), .. } if it == zone);
        let rolled = edgeward_backup::roll(&admin, &holdings, &survey, is_confirmed).await?;
        tell_of_trails(&rolled);
        if !rolled.salvages.is_empty() {
            let all = with_rolled.get_or_init(|| [&backups[..], &rolled.salvages].concat());
            holdings = holdings.with(all).await?;
            survey = edgeward_backup::survey_again(&admin, &survey, &holdings).await?;
        }
        let holdings = &holdings;
        warn_of_directory(&survey);
        let mut is_whole = survey.unread.is_empty();
        match &self.action {
            Action::List(_) => list(&survey, holdings, output)?,
            Action::Salvage { to, .. } => {
                let backup = edgeward_backup::salvage(&admin, &survey, &Place::open(to)?).await?;
                options.footprint.add();
                show(&backup, "complete", output)?;
                backup.manifest.fragments.iter().for_each(|it| warn_of_fragment(&backup, it));
                warn_of_unread(keyspace, &names(&survey.unread));
            }
            Action::Restore { .. } if !is_confirmed => {
                list(&survey, holdings, output)?;
                warn_of_risks(&edgeward_backup::foresee(&admin, holdings, &survey).await?, &rolled);
                bail!(
                    "this gives up, for good, every write to the lost partitions that the backups \
                     lack. Items that those writes finished trading with other partitions are then lost or \
                     doubled. To go on, add --confirm {zone}"
                );
            }
            Action::Restore { empty_if_missing, accept_loss, at, .. } => {
                let (empty_if_missing, sites) = (*empty_if_missing, at.clone());
                let recovery =
                    Recovery { holdings, empty_if_missing, accept_loss: *accept_loss, sites };
                let mut before = Before::of(&survey, holdings);
                let (replaced, risks, unpinned) =
                    edgeward_backup::replace(&admin, &recovery, survey).await?;
                warn_of_risks(&risks, &rolled);
                // The zone's own registries could not be read until its fence was settled.
                if before.cause == Cause::Returned && !is_whole {
                    let now = edgeward_backup::survey(&admin, edition, zone, holdings).await?;
                    if now.awaiting.is_empty() {
                        (is_whole, before.unread) = (now.unread.is_empty(), names(&now.unread));
                    }
                }
                is_whole &= unpinned.is_empty() && risks.unasked.is_empty();
                is_whole &= risks.untold.failures.is_empty();
                report(subject, &replaced, before, output)?;
                let fragments = replaced.iter().flat_map(|it| holdings.fragments(&it.partition));
                fragments.for_each(|(backup, it)| warn_of_fragment(backup, it));
                is_whole &= tell_of_old_editions(&admin, edition, zone).await;
            }
        }
        Ok(is_whole)
    }
}

/// Returns whether that is done.
async fn tell_of_old_editions(admin: &edgeward_backup::Admin, edition: &str, zone: &str) -> bool {
    let told = edgeward_backup::tell_of_old_editions(admin, edition, zone).await;
    told.inspect_err(|error| eprintln!("warning: {error:#}. Run this again.")).is_ok()
}

fn tell_of_trails(Rolled { trails, risks, .. }: &Rolled) {
    for (place, end_ms) in trails {
        let last = end_ms.map_or("never".into(), relative_time);
        eprintln!("note: {place} is used too. It was last written {last}.");
    }
    risks.iter().for_each(|risk| eprintln!("warning: {risk}."));
}

/// What a report needs of the survey that came before the recovery.
struct Before {
    cause: Cause,
    /// A node of the zone that answers, if nothing more is given up.
    returned: Option<u32>,
    replaced: Vec<Replacement>,
    abandoned: Vec<String>,
    unread: Vec<String>,
}

impl Before {
    fn of(survey: &Survey, holdings: &Holdings) -> Self {
        let replacement =
            |it: &Bytes| Replacement { partition: it.clone(), saved: holdings.get(it) };
        Self {
            cause: survey.cause(),
            returned: survey
                .answering
                .first()
                .copied()
                .filter(|_| survey.lost.is_empty() && survey.lost_system_partitions() == 0),
            replaced: survey.replaced.iter().map(replacement).collect(),
            abandoned: names(&survey.abandoned),
            unread: names(&survey.unread),
        }
    }
}

fn list(survey: &Survey, holdings: &Holdings, output: &mut Output) -> Result<()> {
    let (keyspace, zone) = (survey.keyspace(), survey.zone());
    let lost = survey.lost.iter().map(|loss| (&loss.partition, "lost", &loss.copies));
    let nothing = Copies::default();
    let awaiting = survey.awaiting.iter().map(|name| (name, "written off", &nothing));
    let mut table = "PARTITION\tSTATE\tIN THE BACKUPS\tON OTHER NODES\n".to_owned();
    let mut objects = Vec::new();
    for (name, state, Copies { remnant, damaged, .. }) in lost.chain(awaiting) {
        let (saved, name) = (holdings.get(name), printable(name));
        let copy = remnant.map(|it| json!({ "node": it.node, "version": it.version }));
        let mut row =
            json!({ "partition": name, "state": state, "saved": object(saved), "copy": copy });
        if !damaged.is_empty() {
            row["damaged"] = damaged.iter().map(|it| it.node).collect();
        }
        objects.push(row);
        let saved = saved.map_or("-".into(), describe);
        let sound = remnant.map(|it| format!("version {} on n{}", it.version, it.node));
        let damaged = damaged.iter().map(|it| format!("damaged on n{}", it.node));
        let copy = Vec::from_iter(sound.into_iter().chain(damaged)).join(", ");
        let copy = if copy.is_empty() { "-" } else { &copy };
        table += &format!("{keyspace}/{name}\t{state}\t{saved}\t{copy}\n");
    }
    let escaped = names(&survey.escaped);
    warn_of_unread(keyspace, &names(&survey.unread));
    if output.is_json {
        let answering = &survey.answering;
        return output.line(json!({ "lost": objects, "escaped": escaped, "answering": answering }));
    }
    if !objects.is_empty() {
        output.table(&table)?;
    }
    if survey.lost.iter().any(|loss| is_registry(&loss.partition)) {
        output.line("A match that a lost registry listed is not shown if neither a backup nor a node has it.")?;
    }
    for name in escaped {
        output.line(format!("{keyspace}/{name} was last listed there, but is alive."))?;
    }
    let count = objects.len();
    output.line(match survey.cause() {
        Cause::Zone => format!("{count} partitions of {keyspace} went with zone {zone}."),
        Cause::Disks if !survey.lost.is_empty() => {
            format!("{count} partitions of {keyspace} have lost too many disks, or every sound copy, in zone {zone}.")
        }
        Cause::Disks | Cause::Returned => format!("{}.", survey.why_nothing_is_lost()),
    })
}

fn report(
    subject: &Subject,
    replaced: &[Replacement],
    before: Before,
    output: &mut Output,
) -> Result<()> {
    let Subject { zone, keyspace, .. } = subject;
    let restored = replaced.iter().filter(|it| !has_finished(it)).count();
    if output.is_json {
        let object = |it: &Replacement| {
            let (name, saved) = (printable(&it.partition), object(it.saved));
            json!({ "partition": name, "saved": saved, "finished": has_finished(it) })
        };
        let earlier = Vec::from_iter(before.replaced.iter().map(|it| printable(&it.partition)));
        let mut all = json!({ "restored": Vec::from_iter(replaced.iter().map(object)), "restored_earlier": earlier });
        if !before.replaced.is_empty() {
            all["lost_earlier"] = before.replaced.iter().map(object).collect();
        }
        if !before.abandoned.is_empty() {
            all["finished_earlier"] = json!(before.abandoned);
        }
        output.line(all)?;
    } else {
        let row =
            |it: &Replacement| format!("{keyspace}/{}\t{}\n", printable(&it.partition), loss(it));
        if !replaced.is_empty() {
            output.table(&format!(
                "PARTITION\tWHAT MAY BE LOST\n{}",
                String::from_iter(replaced.iter().map(row))
            ))?;
        }
        let how = if before.cause == Cause::Disks { "were lost in" } else { "went with" };
        output.line(format!("Restored {restored} partitions that {how} zone {zone}."))?;
        for it in &before.replaced {
            let (name, loss) = (printable(&it.partition), loss(it));
            output.line(format!(
                "{keyspace}/{name} was given up and restored by an earlier run. By these backups, it lost {loss}."
            ))?;
        }
        for name in before.abandoned {
            output.line(format!(
                "{keyspace}/{name} was given up by an earlier run, and has finished."
            ))?;
        }
    }
    warn_of_unread(keyspace, &before.unread);
    if let Some(node) = before.returned {
        eprintln!(
            "note: n{node} of zone {zone} answers, so this only completed an earlier run, and gave \
             nothing more up."
        );
    } else if before.cause == Cause::Zone && !replaced.is_empty() {
        eprintln!(
            "warning: if zone {zone} comes back, it stops serving the old partitions as soon as it \
             reaches another zone. Until then it may serve them to clients that can reach it, and \
             whatever they write there is only in the old copies, which `edgeward forks release` saves."
        );
    }
    Ok(())
}

fn has_finished(Replacement { partition, saved }: &Replacement) -> bool {
    saved.is_none() && registry_of(partition).is_some()
}

fn loss(replacement @ Replacement { partition, saved }: &Replacement) -> String {
    match saved {
        _ if is_registry(partition) => {
            "its matches that neither a backup nor a node has: they have finished".into()
        }
        Some(saved) if registry_of(partition).is_some() => {
            format!("writes after {}, and so its end, if it had finished", describe(*saved))
        }
        Some(saved) => format!("writes after {}", describe(*saved)),
        None if has_finished(replacement) => "everything: it has finished".into(),
        None => "everything: it starts again empty".into(),
    }
}

/// Leaves out what the trails have shown already.
fn warn_of_risks(Risks { named, unasked, forgetful, untold }: &Risks, rolled: &Rolled) {
    let (count, left) = (untold.failures.len(), untold.left);
    if let Some(first) = untold.failures.first() {
        eprintln!(
            "warning: the feed could not be told of the ends of {count} matches, such as {first}. Run this again."
        );
    }
    if left > 0 {
        eprintln!(
            "warning: the feed is not told of {left} lost matches that are over, until this is run again after \
             `edgeward cluster finalize`."
        );
    }
    named.difference(&rolled.risks).for_each(|risk| eprintln!("warning: {risk}."));
    let is_unshown =
        |it: &&String| it.split_once('/').is_none_or(|it| !rolled.followed.contains(it.0));
    let forgetful = &Vec::from_iter(forgetful.iter().filter(is_unshown).cloned());
    for (names, why) in
        [(unasked, "could not be asked"), (forgetful, "remember too few partners to say")]
    {
        if !names.is_empty() {
            let (count, some) = (names.len(), names[..names.len().min(MOST_NAMED)].join(", "));
            eprintln!(
                "warning: {count} partitions {why} whether they have traded with the lost ones, such as {some}."
            );
        }
    }
}

fn warn_of_directory(survey: &Survey) {
    let (count, zone) = (survey.lost_system_partitions(), survey.zone());
    if count == 0 {
        return;
    }
    eprintln!(
        "warning: {count} of the partitions that make up the directory are lost too, and `lost restore` \
         rebuilds them. A lost partition of any keyspace that they listed, and that neither a backup \
         nor a node has, cannot be named: it starts again empty. One that was deleted since its backup \
         comes back, if the disks that saw the deletion, and those of the directory that had heard of it, \
         were all lost too."
    );
    if survey.cause() == Cause::Zone {
        eprintln!(
            "warning: that also removes the nodes of zone {zone} from the cluster, for good."
        );
    }
}

fn warn_of_fragment(Backup { place, manifest }: &Backup, fragment: &Fragment) {
    let Fragment { partition, replica, keys, gaps, unapplied, files: [(file, _), _], .. } =
        fragment;
    eprintln!(
        "warning: the copy of {}/{partition} on n{} is damaged, so no restore uses it. {place}/{file} \
         has the {keys} keys that could be read, which may be newer than any backup. They lack {} \
         ranges of keys, which the manifest names, and the last {unapplied} slots.",
        manifest.keyspace,
        replica.node,
        gaps.len()
    );
}

fn warn_of_unread(keyspace: &str, registries: &[String]) {
    for name in registries {
        eprintln!(
            "warning: {keyspace}/{name} cannot be read, so the names that it lists were not judged. \
             Run this again once it can."
        );
    }
}

fn names(partitions: &[Bytes]) -> Vec<String> {
    partitions.iter().map(|name| printable(name)).collect()
}

fn object(saved: Option<Saved>) -> Option<Json> {
    saved.map(|it| json!({ "version": it.version, "complete_ms": it.complete_ms }))
}

fn describe(Saved { committed, version, complete_ms, .. }: Saved) -> String {
    let time = |ms| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms));
    let until = complete_ms.map(|ms| format!(" (all until {})", time(ms)));
    let unsure = (committed < version)
        .then(|| format!("; it keeps some after {committed} that may not have been acknowledged"));
    format!("version {version}{}{}", until.unwrap_or_default(), unsure.unwrap_or_default())
}
