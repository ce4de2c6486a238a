//! Where a restore's images come from. Nothing else in a restore knows that they are files.

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::Keyspace;
use futures_util::Stream;

use crate::image::Image;
use crate::{Backup, Erasures};

/// The first format whose backups are consistent cuts.
const FIRST_CUT_FORMAT: u32 = 4;

/// One keyspace at one moment.
pub(crate) trait Supply {
    fn about(&self) -> About;

    /// Each partition once, and the same ones every time. It ends with an error if any is damaged or lacking.
    fn images(&self) -> impl Stream<Item = Result<Image>>;

    /// What has been erased of its keyspace by now.
    async fn erasures(&self) -> Result<Erasures> {
        Ok(Erasures::default())
    }

    /// A line for each trade that a partition is known to have made since its image.
    fn later_trades(&self, _partition: &Bytes) -> &[String] {
        &[]
    }
}

/// What is known of a [`Supply`] without reading it.
#[derive(Default)]
pub(crate) struct About {
    /// Tells it from every other.
    pub(crate) name: String,
    pub(crate) keyspace: Keyspace,
    pub(crate) cluster_id: Option<String>,
    /// Whether it has every partition that the keyspace had.
    pub(crate) is_whole: bool,
    /// Whether, with any step of a transfer, it is known to have the steps before.
    pub(crate) is_cut: bool,
    /// Whether its partitions were read with no regard to each other, so that an item may be in two or in none.
    pub(crate) predates_cuts: bool,
    /// The partitions whose trades it may hold only half of, each after its keyspace.
    pub(crate) unsettled: Vec<String>,
    /// The partitions that have lost their expiries, escaped.
    pub(crate) without_expiry: Vec<String>,
    /// Partitions that it lacks because they had ended may have applied requests whose IDs are up to this time.
    pub(crate) ids_until_ms: u64,
    /// Any other ways in which it may not be of one moment.
    pub(crate) doubts: Vec<String>,
}

/// The keyspaces of one moment, and the one that the operator has named.
pub(crate) struct Cut<'a, S> {
    pub(crate) named: &'a S,
    pub(crate) rest: &'a [S],
    /// Why each of the others cannot be had.
    pub(crate) absent: &'a [String],
}

impl Supply for Backup {
    fn about(&self) -> About {
        let it = self.manifest.clone();
        let (f_d, f_z, result_ttl_ms, zones) = (it.f_d, it.f_z, it.result_ttl_ms, it.zones);
        let is_whole = it.missing.is_empty() && it.salvaged.is_none();
        let first = format!("{}@0", it.keyspace);
        About {
            name: it.name,
            keyspace: Keyspace {
                name: it.keyspace,
                f_d,
                f_z,
                result_ttl_ms,
                zones,
                edition: it.edition.unwrap_or(first),
                ..Keyspace::default()
            },
            cluster_id: it.cluster_id,
            is_whole,
            is_cut: is_whole && it.format >= FIRST_CUT_FORMAT && it.unsettled.is_empty(),
            predates_cuts: it.format < FIRST_CUT_FORMAT,
            unsettled: it.unsettled,
            without_expiry: it.without_expiry,
            ids_until_ms: it.ended_ids_until_ms.unwrap_or(0),
            doubts: Vec::new(),
        }
    }

    fn images(&self) -> impl Stream<Item = Result<Image>> {
        self.read_all()
    }

    async fn erasures(&self) -> Result<Erasures> {
        Erasures::beside(&[self]).await
    }
}
