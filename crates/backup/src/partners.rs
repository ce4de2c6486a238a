//! Names the trades that a recovery may undo half of: those which survivors remember, and the lost partitions' images lack.
//!
//! It goes by the partitions' times and their last few partners, so it is advice to an operator, and no guard.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::ExportPartitionRequest;
use futures_util::{StreamExt, stream};

use crate::Admin;
use crate::cut::Name;
use crate::image::{Image, Partner, Trades, public_name};
use crate::source::has_ended;
use crate::transfers::Records;

/// A backup's clock and a partition's may be this far apart.
const SKEW_MS: u64 = 1000;

/// The partitions of one keyspace that go back, as their images have them.
pub(crate) struct Partners<'a> {
    keyspace: &'a str,
    /// Each with the time until which its image is complete.
    saved: BTreeMap<Bytes, (u64, Trades)>,
    risks: BTreeSet<String>,
}

impl<'a> Partners<'a> {
    /// One that has no image has made no trade.
    pub(crate) fn new(edition: &'a str, lost: &BTreeSet<Bytes>) -> Self {
        let saved = lost.iter().map(|name| (name.clone(), <_>::default())).collect();
        Self { keyspace: public_name(edition), saved, risks: BTreeSet::new() }
    }

    pub(crate) fn note(&mut self, image: &Image) {
        let trades = image.moment.trades.clone().unwrap_or_default();
        self.saved.insert(image.name.clone(), (image.read_at_ms, trades));
        let name = Name { keyspace: self.keyspace.into(), partition: image.name.clone() };
        let mut records = Records::default();
        records.note(&name, &image.keys);
        self.risks
            .extend(records.of(&name).map(|it| format!("{it}. Its item may be lost or doubled")));
    }

    /// Asks every partition that is not lost, and has a member outside a zone that is `gone`.
    pub(crate) async fn ask(mut self, admin: &Admin, gone: Option<&str>) -> Vec<String> {
        let keyspaces =
            if self.saved.is_empty() { Ok(Vec::new()) } else { admin.client.keyspaces().await };
        let mut is_whole = keyspaces.is_ok();
        // Below level 4 no partition remembers its partners.
        for keyspace in keyspaces.unwrap_or_default().iter().filter(|it| !it.edition.is_empty()) {
            is_whole &= self.ask_in(admin, &keyspace.name, gone).await.unwrap_or(false);
        }
        let unasked =
            "some partitions could not be asked whether they have traded with the lost ones";
        self.risks.into_iter().chain((!is_whole).then(|| unasked.into())).collect()
    }

    /// Returns whether all have answered.
    async fn ask_in(&mut self, admin: &Admin, keyspace: &str, gone: Option<&str>) -> Result<bool> {
        let (mut entries, _) = admin.partitions(keyspace, Bytes::new()).await?;
        entries.retain(|it| {
            it.zones.iter().any(|zone| Some(zone.as_str()) != gone)
                && !(keyspace == self.keyspace && self.saved.contains_key(&it.partition))
        });
        let read = async |partition: Bytes| {
            let start = Bytes::from_static(&[u8::MAX; 16]);
            let request = ExportPartitionRequest {
                keyspace: keyspace.into(),
                partition,
                start,
                ..Default::default()
            };
            admin.pay(0).await;
            let page =
                admin.attempt(async |mut it| it.export_partition(request.clone()).await).await;
            (Name { keyspace: keyspace.into(), partition: request.partition }, page)
        };
        let reads = stream::iter(entries).map(|it| it.partition).map(&read);
        let (mut reads, mut is_whole) = (reads.buffer_unordered(admin.pace.reads), true);
        while let Some((name, page)) = reads.next().await {
            match page {
                Ok(page) => {
                    let trades = page.summary.and_then(|it| it.trades).unwrap_or_default();
                    self.compare(&name, &trades.into());
                }
                Err(error) => is_whole &= has_ended(&error),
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
