//! Names the trades that a recovery may undo half of: those which survivors remember, and the lost partitions' images lack.
//! It names every transfer too that has a ticket, and one end in a lost partition.
//!
//! It goes by the partitions' times and their last few partners, so it is advice to an operator, and no guard.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::Error;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::Admin;
use crate::admin::ATTEMPT;
use crate::cut::Name;
use crate::image::{Image, Partner, Trades, public_name};
use crate::source::{Source, has_ended};
use crate::transfers::{End, Records};

/// A backup's clock and a partition's may be this far apart.
const SKEW_MS: u64 = 1000;

/// The partitions of one keyspace that go back, as their images have them.
pub(crate) struct Partners<'a> {
    keyspace: &'a str,
    /// Each with the time until which its image is complete.
    saved: BTreeMap<Bytes, (u64, Trades)>,
    /// Those that were rolled along a trail. They make no cut with each other.
    rolled: Vec<Name>,
    risks: BTreeSet<String>,
}

impl<'a> Partners<'a> {
    /// One that has no image has made no trade.
    pub(crate) fn new(edition: &'a str, lost: &BTreeSet<Bytes>) -> Self {
        let saved = lost.iter().map(|name| (name.clone(), <_>::default())).collect();
        Self { keyspace: public_name(edition), saved, rolled: Vec::new(), risks: BTreeSet::new() }
    }

    pub(crate) fn note(&mut self, image: &Image, is_salvaged: bool) {
        let trades = image.moment.trades.clone().unwrap_or_default();
        self.saved.insert(image.name.clone(), (image.read_at_ms, trades));
        let name = Name { keyspace: self.keyspace.into(), partition: image.name.clone() };
        let mut records = Records::default();
        records.note(&name, &image.keys);
        self.risks.extend(records.of(&name).map(|it| in_doubt(&it)));
        self.rolled.extend((is_salvaged && image.read_at_ms > 0).then_some(name));
    }

    /// Asks every partition that is not lost, and has a member outside a zone that is `gone`.
    pub(crate) async fn ask(mut self, admin: &Admin, gone: Option<&str>) -> Vec<String> {
        for name in std::mem::take(&mut self.rolled) {
            self.compare(&name, &self.saved[&name.partition].1.clone());
        }
        let keyspaces =
            if self.saved.is_empty() { Ok(Vec::new()) } else { admin.client.keyspaces().await };
        let mut is_whole = keyspaces.is_ok();
        for keyspace in keyspaces.unwrap_or_default() {
            is_whole &= self.ask_in(admin, &keyspace.name, gone).await.unwrap_or(false);
        }
        let unasked =
            "some partitions could not be asked whether they have traded with the lost ones";
        self.risks.into_iter().chain((!is_whole).then(|| unasked.into())).collect()
    }

    /// Returns whether all have answered.
    async fn ask_in(&mut self, admin: &Admin, keyspace: &str, gone: Option<&str>) -> Result<bool> {
        let (mut entries, _) = admin.partitions_heard(keyspace, Bytes::new()).await?.into_parts();
        entries.retain(|it| {
            it.zones.iter().any(|zone| Some(zone.as_str()) != gone)
                && !(keyspace == self.keyspace && self.saved.contains_key(&it.partition))
        });
        let names = entries
            .into_iter()
            .map(|it| Name { keyspace: keyspace.into(), partition: it.partition });
        let read = async |name: Name| {
            admin.pay(0).await;
            let traces = timeout(ATTEMPT, traces(admin, &name)).await;
            (name, traces)
        };
        let (mut reads, mut is_whole) =
            (stream::iter(names).map(&read).buffer_unordered(admin.pace.reads), true);
        while let Some((name, traces)) = reads.next().await {
            match traces {
                Ok(Ok((trades, ends))) => {
                    self.compare(&name, &trades);
                    let is_lost = |it: &&End| {
                        it.record.keyspace == self.keyspace
                            && self.saved.contains_key(&it.record.partition)
                    };
                    let risks = Vec::from_iter(ends.iter().filter(is_lost).map(in_doubt));
                    self.risks.extend(risks);
                }
                Ok(Err(error)) => is_whole &= has_ended(&error),
                Err(_) => is_whole = false,
            }
        }
        Ok(is_whole)
    }

    fn compare(&mut self, survivor: &Name, its: &Trades) {
        for lost in its.partners.iter().filter(|it| public_name(&it.keyspace) == self.keyspace) {
            let Some((complete_ms, saved)) = self.saved.get(&lost.partition) else { continue };
            let (keyspace, partition) = (survivor.keyspace.to_string(), survivor.partition.clone());
            let trade = Partner { keyspace, partition, at_ms: lost.at_ms };
            if lost.at_ms + SKEW_MS >= *complete_ms
                && !saved.partners.iter().any(|it| it.is_as_late_as(&trade))
            {
                self.risks
                    .insert(format!("{lost} may go back to before its last trade with {survivor}"));
            }
        }
    }
}

/// What a live partition remembers of its trades, and its tickets and their parcels.
async fn traces(admin: &Admin, name: &Name) -> Result<(Trades, Vec<End>), Error> {
    let (keyspace, partition) = (&*name.keyspace, &name.partition);
    let page = Source::new(admin, keyspace, partition).end().await?;
    let records = admin.client.partition(keyspace, partition.clone()).transfer_records().await?;
    let ends = records.into_iter().map(|(key, record)| End { at: name.clone(), key, record });
    Ok((page.summary.and_then(|it| it.trades).unwrap_or_default().into(), ends.collect()))
}

fn in_doubt(end: &End) -> String {
    format!("{end}. Its item may be lost or doubled")
}
