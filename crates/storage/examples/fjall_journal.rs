//! The same pages through fjall with its journal, and what that journal makes of a power cut.

use std::collections::VecDeque;
use std::error::Error;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use fjall::{Database, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};

fn main() -> Result<(), Box<dyn Error>> {
    let home = tempfile::tempdir()?;
    let db = Database::builder(home.path()).worker_threads(1).cache_size(4 << 20).open()?;
    let separation = KvSeparationOptions::default().staleness_threshold(0.5).age_cutoff(1.0);
    let options = KeyspaceCreateOptions::default().max_memtable_size(16 << 20);
    let pages = db.keyspace("pages", || options.with_kv_separation(Some(separation)))?;
    let (started, mut live, mut peak) = (Instant::now(), VecDeque::new(), 0);
    for _ in 0..100 {
        let mut batch = db.batch().durability(Some(PersistMode::SyncData));
        for _ in 0..1_000 {
            let key = rand::random::<[u8; 16]>().to_vec();
            batch.insert(&pages, key.clone(), vec![7; 10_000]);
            live.push_back(key);
            if live.len() > 10_000 {
                let victim = live.swap_remove_back(rand::random_range(0..live.len()));
                batch.remove(&pages, victim.ok_or("no page")?);
            }
        }
        batch.commit()?;
        peak = peak.max(db.disk_space()?);
    }
    drop((pages, db));
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    println!("{:.1?}, CPU {cpu:?}, at most {} MB on disk", started.elapsed(), peak / 1_000_000);
    println!("{}", std::fs::read_to_string("/proc/self/io")?.lines().nth(1).unwrap_or_default());
    println!(
        "{} of 20 torn journals refuse to open",
        (1..=20).map(refuses).sum::<Result<u32, _>>()?
    );
    Ok(())
}

/// Loses one page of a batch that was never synced.
fn refuses(lost_page: u64) -> Result<u32, Box<dyn Error>> {
    let home = tempfile::tempdir()?;
    let db = Database::builder(home.path()).open()?;
    let pages = db.keyspace("pages", KeyspaceCreateOptions::default)?;
    let mut batch = db.batch();
    (0..10u8).for_each(|key| batch.insert(&pages, [key], vec![7; 10_000]));
    batch.commit()?;
    drop((pages, db));
    let journal = std::fs::OpenOptions::new().write(true).open(home.path().join("0.jnl"))?;
    journal.write_all_at(&[0; 4096], lost_page * 4096)?;
    Ok(Database::builder(home.path()).open().is_err().into())
}
