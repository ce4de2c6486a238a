//! A restore's first reading of its images, which finds any damage before anything is changed.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::future::ready;
use futures_util::{Stream, TryStreamExt};

use crate::cut::Name;
use crate::image::Image;
use crate::room::Sizes;
use crate::supply::{About, Supply};
use crate::transfers::{Ends, Records, end_ms};
use crate::{Erasures, Target};

/// What one supply has for a target.
pub(crate) struct Contents<'a, S> {
    pub(crate) supply: &'a S,
    target: &'a Target,
    pub(crate) about: About,
    pub(crate) names: BTreeSet<Bytes>,
    /// The partitions that have trades under way.
    trading: Vec<Bytes>,
    /// Whether any has, even one that the target does not want.
    pub(crate) has_trades: bool,
    pub(crate) records: Records,
    pub(crate) ends: Ends,
    pub(crate) sizes: Sizes,
    erasures: Erasures,
    /// How many images those have taken, which count as absent.
    pub(crate) erased: u64,
}

impl<'a, S: Supply> Contents<'a, S> {
    pub(crate) async fn read(supply: &'a S, target: &'a Target) -> Result<Self> {
        let (names, trading, has_trades, records, ends, sizes) = Default::default();
        let mut this = Self {
            supply,
            target,
            about: supply.about(),
            names,
            trading,
            has_trades,
            records,
            ends,
            sizes,
            erasures: supply.erasures().await?,
            erased: 0,
        };
        let mut absent = target.partitions.clone();
        let note = |image: Image| {
            if this.erasures.took(&image.name, image.version) {
                this.erased += u64::from(target.wants(&image.name));
                return ready(Ok(()));
            }
            absent.remove(&image.name);
            this.has_trades |= image.has_trades();
            if target.wants(&image.name) {
                let name = this.name_of(&image);
                this.records.note(&name, &image.keys);
                if this.records.of(&name).next().is_some() {
                    this.ends.insert(name, end_ms(&image));
                }
                this.trading.extend(image.has_trades().then(|| image.name.clone()));
                let bytes =
                    image.keys.iter().map(|(key, held)| (key.len() + held.value.len()) as u64);
                *this.sizes.entry(image.zone).or_default() += bytes.sum::<u64>();
                this.names.insert(image.name);
            }
            ready(Ok(()))
        };
        supply.images().try_for_each(note).await?;
        if let Some(name) = absent.first() {
            let but = if this.erased > 0 { ", or it has been erased" } else { "" };
            bail!("{} has no partition named {}{but}", this.about.name, name.escape_ascii());
        }
        Ok(this)
    }

    /// Those that the target wants.
    pub(crate) fn images(&self) -> impl Stream<Item = Result<Image>> {
        self.supply.images().try_filter(|it| {
            ready(self.target.wants(&it.name) && !self.erasures.took(&it.name, it.version))
        })
    }

    /// The one that it had when it was saved.
    pub(crate) fn name_of(&self, image: &Image) -> Name {
        Name { keyspace: self.about.keyspace.name.as_str().into(), partition: image.name.clone() }
    }

    /// What is at risk however it is restored.
    pub(crate) fn risks(&self) -> Vec<String> {
        let keyspace = &self.about.keyspace.name;
        let trading = self.trading.iter().map(|it| it.escape_ascii()).map(|name| {
            format!("{keyspace}/{name} had trades under way, which may be left half applied")
        });
        let mut lasting = BTreeSet::from_iter(self.about.without_expiry.iter().cloned());
        let lasting = self.names.iter().map_while(|name| {
            (!lasting.is_empty()).then(|| lasting.take(&name.escape_ascii().to_string()))
        });
        let lasting = lasting.flatten().map(|name| {
            format!("the backup lacks the expiry of {keyspace}/{name}, so it would never expire")
        });
        trading.chain(lasting).chain(self.about.doubts.iter().cloned()).collect()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;

    use super::*;

    /// Two partitions, of which the guest has lost its expiry.
    struct Hasty;

    impl Supply for Hasty {
        fn about(&self) -> About {
            About { without_expiry: vec!["guest".into()], ..About::default() }
        }

        fn images(&self) -> impl Stream<Item = Result<Image>> {
            stream::iter(
                ["ada", "guest"].map(|it| Ok(Image { name: it.into(), ..Image::default() })),
            )
        }
    }

    #[tokio::test]
    async fn a_lost_expiry_is_a_risk_if_its_partition_is_restored() -> Result<()> {
        for (partitions, count) in [(&[][..], 1), (&["guest"], 1), (&["ada"], 0)] {
            let partitions = partitions.iter().copied().map(Bytes::from).collect();
            let target = Target { partitions, ..Target::default() };
            assert_eq!(Contents::read(&Hasty, &target).await?.risks().len(), count);
        }
        Ok(())
    }
}
