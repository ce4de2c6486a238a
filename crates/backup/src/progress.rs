//! Notes in a trail how far the cluster says that its recorder has come.
//!
//! A partition that is lost takes with it what the recorder had yet to get, and no later record tells of that. So only such
//! a note, from before the loss, lets a rewind go back there.
//!
//! **The rule: the last answer before any silence is noted, and is kept.** Others are noted now and then, for a recorder that
//! is lost too, and each of those takes the place of the one before.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep, timeout};

use crate::reach::Note;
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
    let mut heard = Instant::now();
    loop {
        let asked = admin.clock.now();
        let lag = timeout(SILENCE, feed.lag()).await.ok().and_then(Result::ok);
        let until_ms = lag.map(|it| asked.ms.saturating_sub(it.as_millis() as u64));
        let answer = until_ms.filter(|_| asked.is_agreed).map(|it| (admin.clock.now().ms, it));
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
        // After a move the lag can be too long, and an earlier answer better.
        let earlier_ms = last.filter(|_| is_unbroken).map_or(0, |(_, until_ms)| until_ms);
        last = answer.map(|(at_ms, until_ms)| (at_ms, until_ms.max(earlier_ms)));
        sleep(ASK_EVERY).await;
    }
}
