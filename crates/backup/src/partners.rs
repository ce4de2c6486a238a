//! Names the trades that a recovery may undo half of: those which survivors remember, and the lost partitions' images lack.
//! It names every transfer too that has a ticket, and one end in a lost partition.
//!
//! It goes by the partitions' times and their last few partners, so it is advice to an operator, and no guard.
//! It says whom it could not ask.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::Error;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{Keyspace, is_registry};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::admin::ATTEMPT;
use crate::cut::Name;
use crate::dealings::cut_between;
use crate::evidence::{Errand, Inquiry, rank};
use crate::image::{Image, Partner, Trades, public_name};
use crate::source::{Source, has_ended};
use crate::transfers::{End, Records};
use crate::{Admin, Cause, Holdings, Survey, own_copy};

/// A backup's clock and a partition's may be this far apart.
const SKEW_MS: u64 = 1000;
const LISTINGS_AT_ONCE: usize = 16;

/// The partitions of one keyspace that go back, as their images have them.
pub(crate) struct Partners<'a> {
    keyspace: &'a str,
    /// Each with the time until which its image is complete.
    saved: BTreeMap<Bytes, (u64, Trades)>,
    /// Those that an earlier run restored, each with the time since which its own trades may not be in `saved`.
    resumed_ms: BTreeMap<Bytes, u64>,
    /// Those that were rolled along a trail. They make no cut with each other.
    rolled: Vec<Name>,
    risks: BTreeSet<String>,
    /// The earliest of the times until which the images are complete.
    complete_ms: u64,
    forgetful: Vec<String>,
}

/// What a recovery may cost partitions that are not lost.
#[derive(Debug, Default)]
pub struct Risks {
    /// A line for each trade or transfer.
    pub named: BTreeSet<String>,
    /// What could not be asked, and so may have any.
    pub unasked: Vec<String>,
    /// The partitions that have had more partners since the images than they remember.
    pub forgetful: Vec<String>,
    /// What a feed's consumers may go on keeping.
    pub untold: crate::Untold,
}

impl<'a> Partners<'a> {
    /// One that has no image has made no trade.
    pub(crate) fn new(edition: &'a str, lost: &BTreeSet<Bytes>) -> Self {
        let saved = lost.iter().map(|name| (name.clone(), <_>::default())).collect();
        let (resumed_ms, rolled, risks, forgetful) = Default::default();
        Self {
            keyspace: public_name(edition),
            saved,
            resumed_ms,
            rolled,
            risks,
            complete_ms: u64::MAX,
            forgetful,
        }
    }

    pub(crate) fn note(&mut self, image: &Image, is_salvaged: bool) {
        let trades = image.moment.trades.clone().unwrap_or_default();
        self.saved.insert(image.name.clone(), (image.read_at_ms, trades));
        self.complete_ms =
            Some(image.read_at_ms).filter(|it| *it > 0).unwrap_or(u64::MAX).min(self.complete_ms);
        let name = Name { keyspace: self.keyspace.into(), partition: image.name.clone() };
        let mut records = Records::default();
        records.note(&name, &image.keys);
        self.risks.extend(records.of(&name).map(|it| in_doubt(&it)));
        self.rolled.extend((is_salvaged && image.read_at_ms > 0).then_some(name));
    }

    /// Adds those that an earlier run restored, since it may have been killed before it named their trades.
    /// They have served since, so what they remember now takes the place of their images.
    pub(crate) async fn resume(&mut self, admin: &Admin, survey: &Survey, holdings: &Holdings<'_>) {
        let keyspace = self.keyspace;
        let until_ms = survey.agreed_ms.map_or(u64::MAX, |it| it.saturating_sub(SKEW_MS));
        let read = async |name: Bytes| {
            admin.pay(0).await;
            let page = timeout(ATTEMPT, Source::new(admin, keyspace, &name).end()).await;
            let trades = page.ok()?.ok()?.summary.and_then(|it| it.trades).unwrap_or_default();
            Some((name, Trades::from(trades)))
        };
        // One that seemed to await its restore may only have been slow to answer.
        let names = survey.replaced.iter().chain(&survey.awaiting).filter(|it| !is_registry(it));
        let names = Vec::from_iter(names.cloned());
        let mut reads = stream::iter(names).map(&read).buffer_unordered(admin.pace.reads);
        while let Some(read) = reads.next().await {
            let Some((name, mut trades)) = read else { continue };
            let complete_ms = holdings.get(&name).and_then(|it| it.complete_ms).unwrap_or_default();
            // Each side dates a trade by when it applied its own part.
            let later = trades.partners.iter_mut().filter(|it| it.at_ms > complete_ms);
            later.for_each(|it| it.at_ms += SKEW_MS);
            self.resumed_ms.insert(name.clone(), until_ms);
            if let Some((_, saved)) = self.saved.get_mut(&name) {
                saved.partners.extend(trades.partners);
                continue;
            }
            let forgotten_ms = trades.forgotten_until_ms + SKEW_MS + 1;
            self.saved.insert(name, (complete_ms.max(forgotten_ms), trades));
        }
    }

    /// Asks every partition that is not lost.
    pub(crate) async fn ask(mut self, admin: &Admin, survey: &Survey) -> Risks {
        for name in std::mem::take(&mut self.rolled) {
            self.compare(&name, &self.saved[&name.partition].1.clone());
        }
        let keyspaces =
            if self.saved.is_empty() { Ok(Vec::new()) } else { admin.client.keyspaces().await };
        let mut unasked =
            Vec::from_iter(keyspaces.as_ref().err().map(|it| format!("any keyspace ({it})")));
        let inquiry = |it: Keyspace| Inquiry { keyspace: it.name, ..survey.inquiry.clone() };
        let inquiries = Vec::from_iter(keyspaces.unwrap_or_default().into_iter().map(inquiry));
        // Each listing may wait for a registry in the lost zone.
        for some in inquiries.chunks(LISTINGS_AT_ONCE) {
            let listings = join_all(some.iter().map(|it| list_alive(admin, it))).await;
            for (inquiry, listing) in some.iter().zip(listings) {
                match listing {
                    Ok(entries) => {
                        let names = self.ask_in(admin, inquiry, entries).await;
                        unasked.extend(names.iter().map(Name::to_string));
                    }
                    Err(error) => unasked.push(format!("{} ({error:#})", inquiry.keyspace)),
                }
            }
        }
        Risks { named: self.risks, unasked, forgetful: self.forgetful, ..Risks::default() }
    }

    /// Returns those that may be alive, and have not answered.
    async fn ask_in(
        &mut self,
        admin: &Admin,
        inquiry: &Inquiry,
        mut entries: Vec<Entry>,
    ) -> Vec<Name> {
        let keyspace = &*inquiry.keyspace;
        entries.retain(|it| !(keyspace == self.keyspace && self.saved.contains_key(&it.partition)));
        let name_of =
            |it: &Entry| Name { keyspace: keyspace.into(), partition: it.partition.clone() };
        let read = async |entry: Entry| {
            admin.pay(0).await;
            (timeout(ATTEMPT, traces(admin, &name_of(&entry))).await, entry)
        };
        let (mut reads, mut silent) =
            (stream::iter(entries).map(&read).buffer_unordered(admin.pace.reads), Vec::new());
        while let Some((traces, entry)) = reads.next().await {
            match traces {
                Ok(Ok((trades, ends))) => {
                    self.compare(&name_of(&entry), &trades);
                    let is_lost = |it: &&End| {
                        it.record.keyspace == self.keyspace
                            && self.saved.contains_key(&it.record.partition)
                    };
                    let risks = Vec::from_iter(ends.iter().filter(is_lost).map(in_doubt));
                    self.risks.extend(risks);
                }
                Ok(Err(error)) if has_ended(&error) => {}
                _ => silent.push(entry),
            }
        }
        let mut unasked = Vec::new();
        // One that holds keys for a decider which is lost too gives no page, but its nodes do.
        for (entry, node) in survivors(admin, inquiry, silent).await {
            let partition = &entry.partition;
            let read = async {
                own_copy::Source { admin, keyspace, partition, node: node? }.end().await.ok()
            };
            match read.await.and_then(|it| it.summary?.trades) {
                Some(trades) => self.compare(&name_of(&entry), &trades.into()),
                None => unasked.push(name_of(&entry)),
            }
        }
        unasked
    }

    fn compare(&mut self, survivor: &Name, its: &Trades) {
        for lost in its.partners.iter().filter(|it| public_name(&it.keyspace) == self.keyspace) {
            let Some((complete_ms, saved)) = self.saved.get(&lost.partition) else { continue };
            let (keyspace, partition) = (survivor.keyspace.to_string(), survivor.partition.clone());
            let trade = Partner { keyspace, partition, at_ms: lost.at_ms };
            if lost.at_ms + SKEW_MS >= *complete_ms
                && self.resumed_ms.get(&lost.partition).is_none_or(|it| lost.at_ms < *it)
                && !saved.partners.iter().any(|it| it.is_as_late_as(&trade))
            {
                self.risks.insert(cut_between(lost, survivor));
            }
        }
        if its.forgotten_until_ms > self.complete_ms {
            self.forgetful.push(survivor.to_string());
        }
    }
}

/// The partitions of a keyspace that may not be lost.
async fn list_alive(admin: &Admin, inquiry: &Inquiry) -> Result<Vec<Entry>> {
    let (keyspace, gone) =
        (&*inquiry.keyspace, (inquiry.cause == Cause::Zone).then_some(&inquiry.zone));
    let (mut entries, unread) = admin.partitions_heard(keyspace, Bytes::new()).await?.into_parts();
    entries.retain(|it| it.zones.iter().any(|zone| Some(zone) != gone));
    // The matches of a registry that is lost too may have moved out.
    let mut heard = Vec::new();
    for registry in &unread {
        let names = inquiry.names(admin, registry).await?.into_iter();
        heard.extend(names.map(|partition| Entry { partition, ..Entry::default() }));
    }
    entries.extend(survivors(admin, inquiry, heard).await.into_iter().map(|it| it.0));
    Ok(entries)
}

/// Leaves out those that the nodes know to be lost, or to have ended. Each comes with the node that has its best copy.
async fn survivors(
    admin: &Admin,
    inquiry: &Inquiry,
    entries: Vec<Entry>,
) -> Vec<(Entry, Option<u32>)> {
    let names = Vec::from_iter(entries.iter().map(|it| it.partition.clone()));
    let findings = inquiry.inspect(admin, &names, Errand::None).await;
    let judge = |entry: Entry| {
        let (name, listed) = (&entry.partition, Some(&entry).filter(|it| !it.members.is_empty()));
        let newest = findings.partitions.get(name).and_then(|it| it.newest.as_ref());
        let is_over =
            newest.is_some_and(|it| it.members.is_empty() && rank(it.floor) >= rank(entry.floor));
        let node = inquiry.copies(&findings, (name, 0), listed).remnant.map(|it| it.node);
        (!is_over && !inquiry.is_lost(&findings, name, listed)).then_some((entry, node))
    };
    entries.into_iter().filter_map(judge).collect()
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
