//! What a node's disk says about the node itself.

use bytes::Bytes;
use edgeward_paxos::Member;
use edgeward_schema::{
    Catalog, Facts, IncarnationRecord, Judgement, Level, LogRecord, Mark, PeerRuns,
};
use edgeward_storage::Error;

use crate::watermarks::Watermarks;

/// Gathered from the last checkpoint and from the log after it, for [`crate::Cluster::new`].
#[derive(Default)]
pub struct Past {
    /// The most at which its cluster may begin, unless that is this release's level.
    founders_level: Option<Level>,
    boot: u32,
    catalog: Bytes,
    incarnations: Vec<IncarnationRecord>,
    watermarks: Watermarks,
    reached_ms: Option<u64>,
    judgement: Judgement,
    doubts_solos: bool,
    marks: Vec<(Member, Mark)>,
    runs: Vec<PeerRuns>,
}

impl Past {
    /// Starts from what the last checkpoint saved.
    pub fn new(facts: Facts) -> Self {
        let Facts {
            boot,
            watermarks,
            catalog,
            incarnations,
            reached_ms,
            marks,
            judgement,
            doubts_solos,
            runs,
            gone_keepers: _,
        } = facts;
        let mut past = Self {
            boot,
            catalog,
            incarnations,
            reached_ms,
            marks,
            judgement,
            doubts_solos,
            runs,
            ..Self::default()
        };
        watermarks.into_iter().for_each(|watermark| past.watermarks.restore(watermark));
        past
    }

    /// Says which release founded the cluster, and so may still be running in it. Those of level 4 named a founding,
    /// and `noted` no level.
    pub fn note_founder(&mut self, lacks_founding: bool, noted: Option<u32>) {
        self.founders_level = match lacks_founding {
            true => Some(Level::default()),
            false => noted.map_or(Some(Level::FOURTH), Level::new),
        };
    }

    pub(crate) fn founders_level(&self) -> Level {
        self.founders_level.unwrap_or(Level::NEWEST)
    }

    /// Takes the next record of the log, and gives it back if it is about a partition.
    pub fn replay(&mut self, record: LogRecord) -> Option<LogRecord> {
        match record {
            LogRecord::Boot(count) => self.boot = self.boot.max(count),
            LogRecord::Watermarks(all) => {
                all.into_iter().for_each(|it| self.watermarks.restore(it));
            }
            LogRecord::Incarnations(news) => self.incarnations.extend(news),
            LogRecord::Judged(judgement) => self.judgement = judgement,
            LogRecord::DoubtsSolos(doubts) => self.doubts_solos = doubts,
            LogRecord::Mark(disk, mark) => self.marks.push((disk, mark)),
            LogRecord::Runs(news) => self.runs.extend(news),
            LogRecord::Catalog(bytes) => self.catalog = bytes,
            // The last and not the greatest, so that a spell of fast clocks is not kept for good.
            LogRecord::TimeReached(unix_ms) => self.reached_ms = Some(unix_ms),
            LogRecord::RetiredStopped(..) | LogRecord::GoneKeepers(_) => {}
            LogRecord::Paxos(..)
            | LogRecord::Page(..)
            | LogRecord::PageNames(..)
            | LogRecord::Following(..)
            | LogRecord::Forgotten(_) => {
                return Some(record);
            }
        }
        None
    }

    /// Fails if the catalog cannot be decoded. The node must not take that for having none.
    pub fn check_catalog(&self) -> Result<(), Error> {
        let is_readable = self.catalog.is_empty() || Catalog::decode(&self.catalog).is_some();
        is_readable.then_some(()).ok_or_else(|| Error::Undecodable("the catalog".into()))
    }

    /// The number of the last boot, or 0.
    pub fn boot(&self) -> u32 {
        self.boot
    }

    pub(crate) fn catalog(&self) -> Option<Catalog> {
        Catalog::decode(&self.catalog)
    }

    pub(crate) fn reached_ms(&self) -> Option<u64> {
        self.reached_ms
    }

    /// What it had last logged of its own standing.
    pub fn judgement(&self) -> Judgement {
        self.judgement
    }

    /// See [`crate::Marks::doubts_solos`].
    pub fn doubts_solos(&self) -> bool {
        self.doubts_solos
    }

    pub(crate) fn marks(&self) -> &[(Member, Mark)] {
        &self.marks
    }

    pub(crate) fn runs(&self) -> &[PeerRuns] {
        &self.runs
    }

    pub(crate) fn incarnations(&self) -> &[IncarnationRecord] {
        &self.incarnations
    }

    pub(crate) fn into_watermarks(self) -> Watermarks {
        self.watermarks
    }
}
