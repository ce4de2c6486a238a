//! The trades that trails have of lost partitions.
//!
//! **The rule: a trade of which a rolled image has a part is finished in its other partitions, or else it is named.**
//! A feed has no decisions. So the image is given one for each partner that may still hold its keys, which would
//! otherwise ask, find none, and drop its part.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::FeedRecord;
use edgeward_client::api::feed_record::Event;
use edgeward_store::{Party, RequestId, Restore};
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::Admin;
use crate::cut::Name;
use crate::ends::stored_name;
use crate::replay::copy;
use crate::source::{Source, has_ended};
use crate::survey::{ANSWER_WITHIN, PARTITIONS_AT_ONCE};

/// A partition takes no more, if each trade is as large as can be.
const MOST_DECISIONS: usize = 128;

/// By their IDs.
#[derive(Default)]
pub(crate) struct Dealings(BTreeMap<String, Deal>);

#[derive(Default)]
struct Deal {
    /// Of its latest part.
    time_ms: u64,
    /// Each with the version that its part has made, or has read, if the trail has that.
    partitions: BTreeMap<Name, Option<Part>>,
}

#[derive(Clone, Copy)]
struct Part {
    version: u64,
    is_change: bool,
}

/// What is left to do about the trades of rolled images.
#[derive(Default)]
pub(crate) struct Unfinished {
    /// For an image's `unsettled`.
    pub(crate) decisions: BTreeMap<Name, Bytes>,
    pub(crate) risks: BTreeSet<String>,
}

impl Dealings {
    pub(crate) fn note(
        &mut self,
        own: &Name,
        record: &FeedRecord,
        is_wanted: impl Fn(&Name) -> bool,
    ) {
        let name =
            |keyspace: &str, it: &[u8]| Name { keyspace: keyspace.into(), partition: copy(it) };
        let partners =
            Vec::from_iter(record.partners.iter().map(|it| name(&it.keyspace, &it.partition)));
        if partners.iter().chain(partners.first().map(|_| own)).any(is_wanted) {
            let deal = self.0.entry(record.trade_id.clone()).or_default();
            deal.time_ms = deal.time_ms.max(record.time_ms);
            partners.into_iter().for_each(|it| _ = deal.partitions.entry(it).or_default());
            let part = Part { version: record.version, is_change: record.event() == Event::Change };
            deal.partitions.insert(name(&own.keyspace, &own.partition), Some(part));
        }
    }

    /// The time of each one's latest part. Partners are compared by their times, so all parts are given that.
    pub(crate) fn times(&self) -> BTreeMap<String, u64> {
        self.0.iter().map(|(id, it)| (id.clone(), it.time_ms)).collect()
    }

    /// Names each that stands somewhere, and that a partition lacks which goes back to one of these versions.
    /// The backups have those from before `since_ms` whole.
    pub(crate) fn halves(&self, since_ms: u64, versions: &BTreeMap<Name, u64>) -> BTreeSet<String> {
        let mut risks = BTreeSet::new();
        for Deal { partitions, .. } in self.0.values().filter(|it| it.time_ms >= since_ms) {
            let is_undone = |(name, part): &(&Name, &Option<Part>)| {
                versions
                    .get(name)
                    .is_some_and(|last| part.is_none_or(|it| it.is_change && it.version > *last))
            };
            let (undone, rest): (Vec<_>, Vec<_>) = partitions.iter().partition(is_undone);
            for (keeper, _) in rest.iter().filter(|it| it.1.is_some_and(|it| it.is_change)) {
                risks.extend(undone.iter().map(|(lost, _)| cut_between(lost, keeper)));
            }
        }
        risks
    }

    /// For images that have the versions after the first of each pair, up to the second. `may_hold` says whether a
    /// partition that is lost is restored with holds, and is `None` for one that must be asked.
    pub(crate) async fn unfinished(
        &self,
        admin: &Admin,
        rolled: &BTreeMap<Name, (u64, u64)>,
        may_hold: impl Fn(&Name) -> Option<bool>,
    ) -> Result<Unfinished> {
        let (mut open, mut this) = (Vec::new(), Unfinished::default());
        for (id, Deal { time_ms, partitions }) in &self.0 {
            let unseen = partitions
                .iter()
                .filter(|(name, part)| part.is_none() || may_hold(name) == Some(true));
            let unseen =
                Vec::from_iter(unseen.map(|it| it.0).filter(|it| may_hold(it) != Some(false)));
            for (name, part) in partitions.iter().filter(|_| !unseen.is_empty()) {
                let is_in_image = |(it, (base, last)): (Part, &(u64, u64))| {
                    (base + u64::from(it.is_change)..=*last).contains(&it.version)
                };
                if part.zip(rolled.get(name)).is_some_and(is_in_image) {
                    open.push((*time_ms, id, name, unseen.clone()));
                }
            }
        }
        let partners = BTreeSet::from_iter(open.iter().flat_map(|it| it.3.iter().copied()));
        let holders = holders_among(admin, partners, may_hold).await?;
        open.sort_by_key(|it| std::cmp::Reverse(it.0));
        let mut decisions = BTreeMap::<&Name, Vec<_>>::new();
        for (_, id, name, unseen) in open {
            if unseen.iter().any(|it| it.keyspace.is_empty()) {
                let whom = "a partition that the recorder may not read, which may lack its own";
                this.risks.insert(format!("{name} keeps its part of a trade with {whom}"));
            }
            let held = Vec::from_iter(
                unseen.into_iter().filter(|it| *it != name && holders.contains_key(it)),
            );
            let own = decisions.entry(name).or_default();
            match u128::from_str_radix(&id.replace('-', ""), 16) {
                _ if held.is_empty() => {}
                Ok(id) if own.len() < MOST_DECISIONS => {
                    own.push((RequestId(id), held.iter().map(|it| holders[it].clone()).collect()));
                }
                _ => this.risks.extend(
                    held.iter().map(|it| format!("{it} may lack its part of a trade with {name}")),
                ),
            }
        }
        decisions.retain(|_, it| !it.is_empty());
        this.decisions.extend(
            decisions.into_iter().map(|(name, it)| (name.clone(), Restore::unsettled_of(it))),
        );
        Ok(this)
    }
}

pub(crate) fn cut_between(lost: &impl std::fmt::Display, keeper: &Name) -> String {
    format!("{lost} may go back to before its last trade with {keeper}")
}

/// Those that may hold keys for a trade. One that gives a page holds none that it would change.
async fn holders_among<'a>(
    admin: &Admin,
    partners: BTreeSet<&'a Name>,
    may_hold: impl Fn(&Name) -> Option<bool>,
) -> Result<BTreeMap<&'a Name, Party>> {
    let keyspaces = if partners.is_empty() { Vec::new() } else { admin.client.keyspaces().await? };
    let ask = async |name: &'a Name| {
        let found = keyspaces.iter().find(|it| it.name == *name.keyspace)?;
        if may_hold(name).is_none() {
            let page =
                timeout(ANSWER_WITHIN, Source::new(admin, &found.edition, &name.partition).end())
                    .await;
            page.map_or(true, |it| it.is_err_and(|it| !has_ended(&it))).then_some(())?;
        }
        Some((
            name,
            Party { keyspace: stored_name(&found.edition).into(), name: name.partition.clone() },
        ))
    };
    let answers = stream::iter(partners).map(&ask).buffer_unordered(PARTITIONS_AT_ONCE);
    Ok(answers.filter_map(async |it| it).collect().await)
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::feed_record::Partner;

    use super::*;

    #[test]
    fn a_trade_is_named_if_a_part_stands_and_another_is_missing_or_undone() {
        let name = |it: &'static str| Name { keyspace: "local".into(), partition: it.into() };
        let mut dealings = Dealings::default();
        for (id, time_ms, own, version, other) in [
            ("whole", 10, "ada", 5, "shop"),
            ("whole", 10, "shop", 1, "ada"),
            ("beyond", 10, "bob", 6, "shop"),
            ("beyond", 10, "shop", 2, "bob"),
            ("missing", 10, "shop", 3, "cy"),
            ("undone", 10, "bob", 7, "cy"),
            ("saved", 9, "shop", 0, "ada"),
        ] {
            let partners = vec![Partner { keyspace: "local".into(), partition: other.into() }];
            let record = FeedRecord {
                trade_id: id.into(),
                time_ms,
                version,
                partners,
                ..Default::default()
            };
            dealings.note(&name(own), &record, |_| true);
        }
        let versions = ["ada", "bob", "cy"].map(|it| (name(it), 5)).into();
        let expected = ["bob", "cy"].map(|it| cut_between(&name(it), &name("shop")));
        assert_eq!(dealings.halves(10, &versions), expected.into());
    }
}
