//! Notes in a trail how far the cluster says that its recorder has come.
//!
//! A partition that is lost takes with it what the recorder had yet to get, and no later record tells of that. So only such
//! a note, from before the loss, lets a rewind go back there.
//!
//! **The rule: the last answer before any silence is noted, and is kept.** Others are noted now and then, for a recorder that
//! is lost too, and each of those takes the place of the one before.
//!
//! No node's lag speaks for a partition that has lost every disk. So after a silence no answer counts while there is one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::NodeStatus;
use tokio::time::{Instant, sleep, timeout};

use crate::forks::all_statuses;
use crate::reach::Note;
use crate::vanished::find_vanished_in;
use crate::{Admin, Trail};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// No partition is lost and restored in less time.
const SILENCE: Duration = Duration::from_secs(2);
const NOTE_EVERY: Duration = Duration::from_secs(10);

/// Goes on until a write fails.
pub(crate) async fn note_progress(
    admin: &Admin,
    (trail, group): (&Trail, &str),
    last_file: &RefCell<String>,
) -> Result<Infallible> {
    let feed = admin.client.feed(trail.keyspace(), group);
    let (mut last, mut spare, mut due) = (None, None, Instant::now() + NOTE_EVERY);
    let (mut heard, mut disks) = (Instant::now(), Disks::default());
    loop {
        let asked = admin.clock.now();
        let lag = timeout(SILENCE, feed.lag()).await.ok().and_then(Result::ok);
        let until_ms = lag.map(|it| asked.ms.saturating_sub(it.as_millis() as u64));
        let mut answer = until_ms.filter(|_| asked.is_agreed).map(|it| (admin.clock.now().ms, it));
        let is_unbroken = answer.is_some() && heard.elapsed() < SILENCE;
        heard = Instant::now();
        if let Some((at_ms, until_ms)) = last.filter(|_| !is_unbroken || heard >= due) {
            let note = Note::Passed(at_ms, until_ms, last_file.borrow().clone());
            trail.note(&note).await?;
            if let Some(old) = std::mem::replace(&mut spare, is_unbroken.then_some(note)) {
                trail.place.delete(&old.to_string()).await?;
            }
            due = heard + NOTE_EVERY;
        }
        if answer.is_some() && !(is_unbroken && last.is_some()) {
            let has_all = disks.hold_all_of(admin, trail.keyspace()).await;
            (answer, heard) = (answer.filter(|_| has_all), Instant::now());
        }
        // After a move the lag can be too long, and an earlier answer better.
        let earlier_ms = last.filter(|_| is_unbroken).map_or(0, |(_, until_ms)| until_ms);
        last = answer.map(|(at_ms, until_ms)| (at_ms, until_ms.max(earlier_ms)));
        sleep(ASK_EVERY).await;
    }
}

/// What the last search for partitions with no disk has found. That reads the whole directory.
#[derive(Default)]
struct Disks {
    /// Each node's incarnation when it found none, or `None` for one that was silent.
    sufficient: BTreeMap<u32, Option<u32>>,
    /// When to search again, if it found one.
    retry_at: Option<Instant>,
}

impl Disks {
    /// It searches only if a disk has been replaced or a node removed since it last found none.
    async fn hold_all_of(&mut self, admin: &Admin, keyspace: &str) -> bool {
        while self.retry_at.is_none_or(|at| at <= Instant::now()) {
            let disk = |it: NodeStatus| it.stats.map(|_| it.incarnation);
            let statuses = all_statuses(admin).await.into_iter();
            let now = BTreeMap::from_iter(statuses.map(|(node, it)| (node, it.and_then(disk))));
            let is_kept = |(node, disk): (&u32, &Option<u32>)| {
                now.get(node).is_some_and(|it| it.is_none() || it == disk)
            };
            if !self.sufficient.is_empty() && self.sufficient.iter().all(is_kept) {
                now.into_iter()
                    .for_each(|(node, disk)| _ = self.sufficient.entry(node).or_insert(disk));
                return true;
            }
            let disks = now.iter().filter_map(|(node, disk)| Some((*node, (*disk)?))).collect();
            match find_vanished_in(admin, keyspace, &disks).await {
                Ok(None) if !now.is_empty() => self.sufficient = now,
                _ => self.retry_at = Some(Instant::now() + NOTE_EVERY),
            }
        }
        false
    }
}
