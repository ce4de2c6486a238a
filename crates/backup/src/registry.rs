//! Rebuilds a registry of issued names that has been lost.
//!
//! A name that its registry lacks has finished, so a backup of the registry will not do: it lacks names
//! that live on, and lists some that have ended. The registry is made anew from the records of the
//! surviving nodes and the directory's epitaphs, and from the backups for the names that neither has.
//! If the keyspace has a feed, other zones have copied its names too. One of those that cannot go on is written off even
//! if it has ended or is over, since [its end](crate::untold) may never have reached the feed.
//!
//! **The rule: a name whose members can go on keeps its entry,** whether or not it is led, has ended, or is over.
//! They retire it themselves, once its results and changes have been kept for long enough.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::{RebuiltEntry, ends_at_ms, registry_of};

use crate::epitaphs::Epitaphs;
use crate::evidence::{Copies, Errand, Evidence, Findings, Inquiry, rank};
use crate::listed::Listed;
use crate::{Admin, Holdings};

/// What one registry is to hold.
#[derive(Default)]
pub(crate) struct Plan {
    pub(crate) entries: Vec<RebuiltEntry>,
    /// Those of the names that it writes off, each with what is left of it.
    pub(crate) lost: Vec<(Bytes, Copies)>,
}

/// Changes nothing. Names whose lifetime is over by `agreed_ms` are left out, unless they can go on.
pub(crate) async fn plan(
    admin: &Admin,
    inquiry: &Inquiry,
    registry: &Bytes,
    (holdings, epitaphs): (&Holdings<'_>, &Epitaphs),
    agreed_ms: Option<u64>,
) -> Result<Plan> {
    let is_its = |name: &Bytes| registry_of(name).is_some_and(|it| it == *registry);
    let copied = Listed::copied(admin, inquiry, &inquiry.keyspace, vec![registry.clone()]).await?;
    let known = (holdings, copied.of(&inquiry.keyspace));
    let (names, findings) = gather(admin, inquiry, registry, known, is_its).await?;
    let mut names = BTreeSet::from_iter(names);
    names.extend(epitaphs.lasting_names().filter(|it| is_its(it)).cloned());
    let (mut plan, none) = (Plan::default(), Evidence::default());
    for partition in names {
        let evidence = findings.partitions.get(&partition).unwrap_or(&none);
        let saved = holdings.get(&partition).map_or(0, |saved| saved.generation);
        let generation = evidence.generation().max(saved);
        // A directory tombstone counts too. It shows that the match finished after its backup.
        let record = evidence.newest.as_ref().filter(|record| {
            evidence.generation() == generation
                && !record.written_off
                && !inquiry.is_lost(&findings, &partition, None)
        });
        let copies = inquiry.copies(&findings, (&partition, generation), None);
        let goes_on = record.is_some_and(|it| !it.members.is_empty())
            && !inquiry.is_lost_anywhere(&findings, &partition);
        let is_spent = is_over(&partition, agreed_ms) && !evidence.is_led && !goes_on;
        let epitaph = epitaphs.last_word((&partition, generation), &copies, holdings);
        let epitaph = epitaph.filter(|it| !goes_on || rank(it.floor).0 > generation + 1);
        let is_untold = (is_spent || epitaph.is_some() && !evidence.is_led && !goes_on)
            && copied.generation(&inquiry.keyspace, &partition).is_some()
            && !evidence.has_ended();
        let entry = match epitaph.or(record) {
            _ if is_untold => RebuiltEntry {
                lost_with: inquiry.zone.clone(),
                generation: generation.max(rank(epitaph.and_then(|it| it.floor)).0),
                abandoned: true,
                ..Default::default()
            },
            _ if is_spent => continue,
            Some(record) if record.encoded_floor.is_empty() => continue,
            Some(record) => {
                RebuiltEntry { encoded_floor: record.encoded_floor.clone(), ..Default::default() }
            }
            None => {
                plan.lost.push((partition.clone(), copies));
                let (lost_with, abandoned) = (inquiry.zone.clone(), holdings.abandons(&partition));
                let expects_trades = holdings.has_trades(&partition);
                RebuiltEntry {
                    lost_with,
                    generation,
                    abandoned,
                    expects_trades,
                    ..Default::default()
                }
            }
        };
        plan.entries.push(RebuiltEntry { keyspace: inquiry.keyspace.clone(), partition, ..entry });
    }
    Ok(plan)
}

/// The wanted names that the nodes or the backups have, or that are `listed`, and what the nodes know of them.
pub(crate) async fn gather(
    admin: &Admin,
    inquiry: &Inquiry,
    registry: &Bytes,
    (holdings, listed): (&Holdings<'_>, Vec<Bytes>),
    is_wanted: impl Fn(&Bytes) -> bool,
) -> Result<(Vec<Bytes>, Findings)> {
    let mut names = inquiry.names(admin, registry).await?;
    names.extend(holdings.partitions.keys().cloned().chain(listed));
    let names: Vec<_> = names.into_iter().filter(is_wanted).collect();
    let findings = inquiry.inspect(admin, &names, Errand::None).await;
    inquiry.check(admin, &findings)?;
    Ok((names, findings))
}

/// Whether it is an issued name whose lifetime is known to be over.
pub(crate) fn is_over(name: &[u8], agreed_ms: Option<u64>) -> bool {
    ends_at_ms(name).zip(agreed_ms).is_some_and(|(ends_ms, now_ms)| ends_ms <= now_ms)
}
