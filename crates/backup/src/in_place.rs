//! Restores partitions one by one, beside others that stay in use.
//!
//! **The rule: a partition goes back only if it has made the same trades as its image,** or else the operator must
//! accept the loss. The partition checks that in its own log. The probes before only spare the operator half a restore.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::restore_partition_request::{Guard, Replaces};
use edgeward_client::api::restore_partition_response::Outcome;
use futures_util::TryStreamExt;

use crate::contents::Contents;
use crate::image::{Image, Partner, Trades};
use crate::loader::{Loader, Tally};
use crate::supply::Supply;
use crate::{Admin, Restored, Target};

pub(crate) async fn restore_in_place<S: Supply>(
    admin: &Admin,
    supply: &S,
    target: &Target,
) -> Result<Restored> {
    let contents = Contents::read(supply, target).await?;
    let (about, total) = (&contents.about, contents.names.len() as u64);
    let keyspace = target.keyspace_for(about);
    let found = admin.newest_keyspace(keyspace).await?.context("the keyspace has been dropped")?;
    ensure!(!found.edition.is_empty(), "a restore needs level 4: finalize the upgrade");
    ensure!(
        found.state() == State::Published,
        "a whole restore of {keyspace} has yet to finish: run that again"
    );
    let replaces = if target.overwrite { Replaces::Anything } else { Replaces::Empty };
    let mut loader = Loader::new(admin, &found.edition, replaces, target.sites.clone(), total)?;
    loader.least_version = admin.time_to_restore(&found.edition).await? * 1000;
    let is_at_home =
        !target.is_copy_of(about) && about.cluster_id == Some(admin.cluster_id(keyspace).await?);
    loader.is_at_home = is_at_home;
    (loader.mark, loader.guard) = (target.mark(about), Guard::SameTrades);

    let (traded, has_begun) =
        probe(admin, &loader, &contents, (keyspace, target.partitions.len())).await?;
    // What an earlier run has half loaded must not stay closed for the sake of partitions that have traded since.
    let traded = if has_begun && target.accept_loss.is_none() { Vec::new() } else { traded };
    target.weigh("nothing was changed", &[contents.risks(), traded].concat())?;
    if target.accept_loss.is_some() {
        loader.guard = Guard::AcceptLoss;
    }
    let mut others = Vec::new();
    if target.partitions.is_empty() && about.is_whole {
        let (entries, unread) =
            admin.partitions_heard(&found.edition, Bytes::new()).await?.into_parts();
        // A registry that cannot be read stands for its matches.
        others.extend(entries.into_iter().map(|it| it.partition).chain(unread));
        others.retain(|name| !contents.names.contains(name));
    }
    if target.is_dry_run {
        let (keyspaces, tally) =
            (vec![keyspace.into()], Tally { loaded: total, ..Tally::default() });
        return Ok(Restored { keyspaces, tally, others, ..Restored::default() });
    }
    // Trades under way name partitions of their own edition.
    loader.closes_first =
        contents.has_trades && is_at_home && about.keyspace.edition == found.edition;
    load(admin, &loader, &contents).await?;
    let (keyspaces, tally) =
        (vec![keyspace.into()], Tally { erased: contents.erased, ..loader.finish() });
    Ok(Restored { keyspaces, tally, others, ..Restored::default() })
}

/// A salvage's trades end as they would have only if none of its partitions opens before all are closed.
async fn load<S: Supply>(
    admin: &Admin,
    loader: &Loader<'_>,
    contents: &Contents<'_, S>,
) -> Result<()> {
    if loader.closes_first {
        // One that holds keys for a closed decider can only follow that.
        let close = async |image: Image| {
            loader.close(&image).await.ok();
            Ok(())
        };
        contents.images().try_for_each_concurrent(admin.pace.reads, &close).await?;
    }
    let prepare = |mut image: Image| {
        if !loader.closes_first {
            image.moment.unsettled.clear();
        }
        image
    };
    loader.load_stream(contents.images().map_ok(prepare)).await
}

/// Changes nothing. Returns what is at risk in the partitions that have traded, and whether an earlier run has loaded any.
async fn probe<S: Supply>(
    admin: &Admin,
    loader: &Loader<'_>,
    contents: &Contents<'_, S>,
    (keyspace, named): (&str, usize),
) -> Result<(Vec<String>, bool)> {
    let (risks, has_begun) = (RefCell::new(BTreeSet::new()), Cell::new(false));
    let (done, undone) = (Cell::new(0), Cell::new(None));
    let ask = async |image: Image| {
        let name = format!("{keyspace}/{}", image.name.escape_ascii());
        let answer = loader.probe(&image).await;
        let answer = answer.map_err(|error| anyhow!("cannot reach {name}: {error}"))?;
        done.set(
            done.get() + usize::from(matches!(answer.outcome(), Outcome::Done | Outcome::Undone)),
        );
        if answer.outcome() == Outcome::Undone {
            undone.set(Some(name.clone()));
        }
        match answer.outcome() {
            Outcome::Done | Outcome::Undone | Outcome::Loaded => has_begun.set(true),
            Outcome::Traded => {
                let live = Trades::from(answer.trades.unwrap_or_default());
                let mut risks = risks.borrow_mut();
                risks.insert(format!("{name} {}", difference(&live, &image)));
                risks.extend(contents.supply.later_trades(&image.name).iter().cloned());
                risks.extend(
                    contents.records.of(&contents.name_of(&image)).map(|it| it.to_string()),
                );
            }
            Outcome::Occupied | Outcome::Overtaken | Outcome::Finished => {}
        }
        Ok(())
    };
    contents.images().try_for_each_concurrent(admin.pace.reads, &ask).await?;
    // It would load nothing, and the partitions that were named would not be as it says.
    if let Some(name) = undone.take().filter(|_| done.get() == named) {
        bail!(
            "an earlier run has done this, but another restore has replaced {name} since, so nothing was \
             changed. To load it afresh, give a new --label"
        );
    }
    Ok((Vec::from_iter(risks.take()), has_begun.get()))
}

/// Names the partners of the trades that only one of the two has made, as far as they remember.
fn difference(live: &Trades, image: &Image) -> String {
    let saved = image.moment.trades.clone().unwrap_or_default();
    let only = |one: &'_ Trades, other: &'_ Trades| {
        let is_lacking = |it: &&Partner| {
            it.at_ms > other.forgotten_until_ms
                && !other.partners.iter().any(|known| known.is_as_late_as(it))
        };
        Vec::from_iter(one.partners.iter().filter(is_lacking).map(Partner::to_string))
    };
    let partners = BTreeSet::from_iter([only(live, &saved), only(&saved, live)].concat());
    let partners = Vec::from_iter(partners).join(", ");
    match (partners.is_empty(), live.forgotten_until_ms >= image.read_at_ms.max(1)) {
        (true, _) => "may not have made the same trades as its backup".into(),
        (false, false) => format!("differs from its backup by trades with {partners}"),
        (false, true) => {
            format!("differs from its backup by trades with {partners}, and maybe others")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::image::Moment;

    #[test]
    fn only_the_partners_of_trades_that_one_side_lacks_are_named() {
        let trades = |forgotten_until_ms, partners: &[(&'static str, u64)]| {
            let partner = |(name, at_ms): &(&'static str, u64)| Partner {
                keyspace: "local@3".into(),
                partition: (*name).into(),
                at_ms: *at_ms,
            };
            Trades { sum: 0, partners: partners.iter().map(partner).collect(), forgotten_until_ms }
        };
        let moment =
            Moment { trades: Some(trades(0, &[("bob", 5), ("cy", 4)])), ..Moment::default() };
        let image = Image { read_at_ms: 6, moment, ..Image::default() };
        for (live, end) in [
            (trades(0, &[("eve", 8), ("bob", 5), ("cy", 4)]), "with local/eve"),
            (trades(4, &[("bob", 7)]), "with local/bob"),
            (trades(0, &[("cy", 4)]), "with local/bob"),
            (trades(7, &[("eve", 8)]), "with local/eve, and maybe others"),
            (trades(9, &[]), "as its backup"),
        ] {
            let said = difference(&live, &image);
            assert!(said.ends_with(end), "{said}");
        }
    }
}
