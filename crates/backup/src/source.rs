//! Reads one partition at one version, while it goes on being written and moved.
//!
//! Most partitions fit in one page, which is a linearizable read. A larger one is read page by page
//! while a watch follows its changes. Each page is then from some version that the watch has
//! passed, and edits set whole values, so laying the edits over the pages gives one version.
//!
//! **The rule: an image has an expiry that the partition had at that version.** It comes from a page of that
//! version, or else from the change that followed it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;

use bytes::Bytes;
use edgeward_client::api::edit::Kind;
use edgeward_client::api::{
    Change, ExportChangesRequest, ExportChangesResponse, ExportPartitionRequest,
    ExportPartitionResponse, WatchResponse,
};
use edgeward_client::{Error, Reason, TransferKey, Watch};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::Admin;
use crate::admin::ATTEMPT;
use crate::amendment::{Amendment, Base};
use crate::image::{Expiry, Held, Image, Trades};

/// How often a large partition is begun, if its watch falls too far behind.
const LARGE_ATTEMPTS: usize = 3;

/// Something that was read, and if it is large, the room that it takes.
type Read<'a, T> = (T, Option<SemaphorePermit<'a>>);

/// Whether a read failed because the partition was deleted, and has retired since it was listed.
pub(crate) fn has_ended(error: &Error) -> bool {
    matches!(error.reason(), Reason::NoSuchPartition | Reason::Finished)
}

/// One partition that is being read.
pub(crate) struct Source<'a> {
    admin: &'a Admin,
    keyspace: &'a str,
    name: &'a Bytes,
}

/// The net effect of a stretch of changes.
#[derive(Default)]
struct Overlay {
    through: u64,
    /// Whether the partition was deleted at some point, so that no page counts.
    was_cleared: bool,
    keys: BTreeMap<Bytes, Option<Held>>,
}

impl<'a> Source<'a> {
    pub(crate) fn new(admin: &'a Admin, keyspace: &'a str, name: &'a Bytes) -> Self {
        Self { admin, keyspace, name }
    }

    pub(crate) fn name(&self) -> &Bytes {
        self.name
    }

    /// It is the whole partition unless it has a `next`.
    pub(crate) async fn first_page(&self) -> Result<ExportPartitionResponse, Error> {
        self.page(Bytes::new()).await
    }

    /// The whole partition. One that has several pages waits for a permit of `large`.
    pub(crate) async fn read<'l>(&self, large: &'l Semaphore) -> Result<Read<'l, Image>, Error> {
        let read_at_ms = self.admin.clock.now().ms;
        let first = self.first_page().await?;
        let (permit, image) = match first.next {
            None => (None, Image::of(self.name.clone(), 0, first)),
            Some(_) => (large.acquire().await.ok(), self.read_large().await?),
        };
        Ok((Image { read_at_ms, ..image }, permit))
    }

    /// One answer's worth of changes. It has later ones kept for `keep_ms`.
    pub(crate) async fn changes(
        &self,
        after: u64,
        prefix: &'static str,
        keep_ms: u32,
    ) -> Result<ExportChangesResponse, Error> {
        let (keyspace, partition, prefix) =
            (self.keyspace.into(), self.name.clone(), prefix.into());
        let request = ExportChangesRequest { keyspace, partition, after, prefix, keep_ms };
        self.admin.call(async |mut it| it.export_changes(request.clone()).await).await
    }

    /// What turns one version into another. `None` if those changes are no longer kept.
    ///
    /// Below level 3 its expiry may be a later version's, which will do only if the backup `has_earlier` to set beside it.
    /// Otherwise it has none if `may_drop` agrees to that, and else this is `None` too.
    pub(crate) async fn amendment<'l>(
        &self,
        versions: Range<u64>,
        keep_ms: u32,
        large: &'l Semaphore,
        (has_earlier, may_drop): (bool, impl FnOnce() -> bool),
    ) -> Result<Option<Read<'l, Amendment>>, Error> {
        let mut overlay = Overlay { through: versions.start, ..Overlay::default() };
        let (mut permit, mut summary) = (None, None);
        while overlay.through < versions.end {
            if overlay.through > versions.start && permit.is_none() {
                permit = large.acquire().await.ok();
            }
            let mut page = self.changes(overlay.through, "", keep_ms).await?;
            if page.after != overlay.through || page.version < versions.end {
                return Ok(None);
            }
            let edits = page.changes.iter().flat_map(|it| &it.edits);
            self.admin.pay(edits.map(|it| it.key.len() + it.value.len()).sum()).await;
            summary = page.expiries.into_iter().find(|it| it.version == versions.end);
            page.changes.retain(|it| it.version <= versions.end);
            overlay.add_changes(page.changes, page.through.min(versions.end));
        }
        let last = self.end().await?;
        let (is_current, is_deleted) = (version_of(&last) == versions.end, last.deleted);
        if summary.is_none() && !is_current {
            let page = self.changes(versions.end, "", keep_ms).await?;
            summary = page.expiries.into_iter().find(|it| it.version == versions.end);
            if page.after != versions.end {
                return Ok(None);
            }
        }
        let later = versions.end..version_of(&last);
        let mut amendment = overlay.finish(self.name, last, None);
        if let Some(trades) = amendment.image.moment.trades.take() {
            amendment.image.moment.trades = self.trades_before(later, trades, keep_ms).await?;
        }
        match summary {
            Some(it) => {
                amendment.image.expiry = Expiry::new(it.expires_at_ms, it.provisional_ttl_ms);
            }
            None => amendment.image.moment.is_exact = is_current,
        }
        let Amendment { image, base } = &mut amendment;
        let will_do = image.expiry.is_none() || has_earlier && !matches!(base, Base::Nothing);
        if !image.moment.is_exact && (is_deleted || !will_do) {
            if !may_drop() {
                return Ok(None);
            }
            image.expiry = None;
        }
        Ok(Some((amendment, permit)))
    }

    /// What `trades` were before the changes that led from one of these versions to the other.
    /// `None` if that cannot be told: with a later sum, a restore in place would undo a trade unasked.
    async fn trades_before(
        &self,
        versions: Range<u64>,
        mut trades: Trades,
        keep_ms: u32,
    ) -> Result<Option<Trades>, Error> {
        let mut after = versions.start;
        while after < versions.end {
            let page = self.changes(after, TransferKey::PREFIX, keep_ms).await?;
            let first_sum = page.sums.first();
            let has_ticket =
                |it: &&Change| it.edits.iter().any(|it| TransferKey::parse(&it.key).is_some());
            let tickets = page.changes.iter().filter(has_ticket).map(|it| it.version);
            let first_trade = page.trades.iter().map(|it| it.version).chain(tickets).min();
            // One from below level 4 has no sum.
            let is_summed =
                first_trade.is_none_or(|it| first_sum.is_some_and(|sum| sum.version <= it));
            if page.after != after || page.through <= after || !is_summed {
                return Ok(None);
            }
            if let Some(first) = first_sum {
                // Its partners cannot be told apart by version, so it has a few too many.
                trades.sum = first.before;
                break;
            }
            after = page.through;
        }
        Ok(Some(trades))
    }

    /// Reads a partition that has more than one page.
    pub(crate) async fn read_large(&self) -> Result<Image, Error> {
        for _ in 0..LARGE_ATTEMPTS {
            match self.try_large().await {
                Err(error) if error.reason() == Reason::ChangesGone => {}
                result => return result,
            }
        }
        Err(Error::new(Reason::Overloaded, "it changes faster than its changes can be fetched"))
    }

    async fn try_large(&self) -> Result<Image, Error> {
        let guessed_ms = self.end().await?.guessed_ms;
        let mut watch = self.admin.client.partition(self.keyspace, self.name.clone()).watch("");
        let mut overlay = Overlay::default();
        overlay.add(self.step(&mut watch).await?);
        let mut scan = pin!(self.scan());
        let keys = loop {
            tokio::select! {
                scanned = &mut scan => break scanned?,
                step = watch.next() => overlay.add(step?),
            }
        };
        let last = self.end().await?;
        let version = version_of(&last);
        while overlay.through < version {
            let mut step = self.step(&mut watch).await?;
            step.changes.retain(|it| it.version <= version);
            overlay.add_changes(step.changes, step.through.min(version));
        }
        let Amendment { image, base } = overlay.finish(self.name, last, guessed_ms);
        Ok(Image { keys: base.under(keys, image.keys), ..image })
    }

    /// A page with no keys, which is read only for what it says of the whole partition.
    pub(crate) async fn end(&self) -> Result<ExportPartitionResponse, Error> {
        self.page(Bytes::from_static(&[u8::MAX; 16])).await
    }

    /// Every page.
    async fn scan(&self) -> Result<BTreeMap<Bytes, Held>, Error> {
        let (mut keys, mut next) = (BTreeMap::new(), Some(Bytes::new()));
        while let Some(start) = next {
            let mut page = self.page(start).await?;
            next = page.next.take();
            keys.extend(Image::of(Bytes::new(), 0, page).keys);
        }
        Ok(keys)
    }

    async fn page(&self, start: Bytes) -> Result<ExportPartitionResponse, Error> {
        let (keyspace, partition) = (self.keyspace.into(), self.name.clone());
        self.admin
            .export(ExportPartitionRequest { keyspace, partition, start, ..Default::default() })
            .await
    }

    async fn step(&self, watch: &mut Watch) -> Result<WatchResponse, Error> {
        let step = timeout(ATTEMPT + self.admin.client.timeout(), watch.next()).await;
        step.map_err(|_| Error::new(Reason::Unavailable, "its changes did not come in time"))?
    }
}

fn version_of(page: &ExportPartitionResponse) -> u64 {
    page.summary.as_ref().map_or(0, |it| it.version)
}

impl Overlay {
    fn add(&mut self, step: WatchResponse) {
        self.add_changes(step.changes, step.through);
    }

    fn add_changes(&mut self, changes: Vec<Change>, through: u64) {
        for edit in changes.into_iter().flat_map(|change| change.edits) {
            let kind = edit.kind();
            if kind == Kind::PartitionDeleted {
                (self.was_cleared, self.keys) = (true, BTreeMap::new());
                continue;
            }
            // Copied, or each key would keep the whole answer that it came in.
            let copy = Bytes::copy_from_slice;
            let expiry = Expiry::new(edit.expires_at_ms, edit.provisional_ttl_ms);
            let held = Held { value: copy(&edit.value), expiry };
            self.keys.insert(copy(&edit.key), (kind == Kind::Put).then_some(held));
        }
        self.through = through;
    }

    /// `last` must be read after the changes, so that its issue times cover every write among them.
    ///
    /// Below level 5 a change does not say whether its deadline is provisional. If a leader had no agreed time, and
    /// its clock said `guessed_ms`, each is taken to be so, and to have been set then.
    fn finish(
        self,
        name: &Bytes,
        last: ExportPartitionResponse,
        guessed_ms: Option<u64>,
    ) -> Amendment {
        let guessed_ms = guessed_ms.or(last.guessed_ms);
        let doubt = |it: Expiry| {
            let guessed_ttl_ms = guessed_ms.map(|ms| it.left_ms(ms));
            Expiry { provisional_ttl_ms: it.provisional_ttl_ms.or(guessed_ttl_ms), ..it }
        };
        let (mut keys, mut removed) = (Vec::new(), Vec::new());
        for (key, held) in self.keys {
            match held {
                Some(held) => keys.push((key, Held { expiry: held.expiry.map(doubt), ..held })),
                None => removed.push(key),
            }
        }
        let (version, is_deleted) = (self.through, self.was_cleared && keys.is_empty());
        let image = Image { version, is_deleted, keys, ..Image::of(name.clone(), 0, last) };
        Amendment {
            image,
            base: if self.was_cleared { Base::Nothing } else { Base::AllBut(removed) },
        }
    }
}
