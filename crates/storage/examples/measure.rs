//! Measures the log and the engine on the disk that holds a scratch folder.
//!
//! `cargo run --release -p edgeward-storage --example measure -- FOLDER WHAT`, where `WHAT` is
//! `log`, `nodes`, `rows`, `pages`, `reads`, `churn` or `simulated`.

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use edgeward_storage::folder::{self, Options};
use edgeward_storage::simulated::Drive;
use edgeward_storage::{Batch, Disk, Lsn, Save, Saver, Table};
use rustix::time::{ClockId, clock_gettime};

type Result<T = ()> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Result {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, scratch, what] = &arguments[..] else { return Err("usage: FOLDER WHAT".into()) };
    let home = tempfile::tempdir_in(scratch)?;
    match what.as_str() {
        "log" => [1_000, 16_000, 256_000]
            .into_iter()
            .try_for_each(|size| appends(home.path(), 1, size, Duration::ZERO)),
        "nodes" => appends(home.path(), 54, 1_000, Duration::from_millis(2)),
        "rows" => [300, 1_500].into_iter().try_for_each(|size| rows(home.path(), size)),
        "pages" => pages(home.path()),
        "reads" => reads(home.path()),
        "churn" => churn(home.path()),
        "simulated" => simulated(),
        _ => Err("measure one of: log, nodes, rows, pages, reads, churn, simulated".into()),
    }
}

fn open(path: &Path, options: Options) -> Result<Disk> {
    Ok(folder::open(path, 1, 1, 1, options)?)
}

fn cpu_time(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn cpu_seconds() -> f64 {
    cpu_time(ClockId::ProcessCPUTime).as_secs_f64()
}

/// A figure that the kernel keeps about this process.
fn own(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)).ok_or("no such figure")?;
    Ok(line.split_whitespace().next().ok_or("no value")?.parse()?)
}

fn noise(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    rand::fill(&mut bytes[..]);
    bytes.into()
}

fn append(disk: &mut Disk, last: Lsn, record: &[u8]) -> Result<Lsn> {
    let mut batch = Batch::after(last);
    batch.push(|out| out.extend_from_slice(record));
    Ok(disk.log.append(batch)?)
}

/// One append: whether it used direct I/O, how long it took, and its thread's CPU time.
type Sample = (bool, Duration, Duration);

/// Appends for five seconds, with a cut every 32 MiB. A direct and a buffered log take turns, so
/// that whatever else the machine is doing weighs on both alike.
fn alternate(home: &Path, size: usize, pause: Duration) -> Result<Vec<Sample>> {
    let home = tempfile::tempdir_in(home)?;
    let mut disks = Vec::new();
    for direct_io in [true, false] {
        let options = Options { direct_io, ..Options::default() };
        disks.push((direct_io, open(&home.path().join(direct_io.to_string()), options)?));
    }
    let (record, mut samples, started) = (noise(size), Vec::new(), Instant::now());
    for lsn in (1..).take_while(|_| started.elapsed() < Duration::from_secs(5)) {
        for (direct_io, disk) in &mut disks {
            let (before, cpu) = (Instant::now(), cpu_time(ClockId::ThreadCPUTime));
            append(disk, Lsn(lsn - 1), &record)?;
            samples.push((*direct_io, before.elapsed(), cpu_time(ClockId::ThreadCPUTime) - cpu));
            if lsn % ((32 << 20) / size.max(4096) as u64) == 0 {
                let save = Save { covers: Some(Lsn(lsn)), ..Save::default() };
                disk.log.cut(disk.saver.save(save)?.ok_or("no checkpoint")?)?;
            }
            thread::sleep(pause);
        }
    }
    Ok(samples)
}

fn appends(home: &Path, nodes: usize, size: usize, pause: Duration) -> Result {
    let samples = thread::scope(|scope| {
        let start = |_| scope.spawn(|| alternate(home, size, pause));
        let threads: Vec<_> = (0..nodes).map(start).collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("no writer panics"));
        results.collect::<Result<Vec<_>>>()
    })?;
    for (direct_io, name) in [(true, "direct"), (false, "buffered")] {
        let samples = samples.iter().flatten().filter(|sample| sample.0 == direct_io);
        let (mut times, cpu): (Vec<_>, Vec<_>) = samples.map(|sample| (sample.1, sample.2)).unzip();
        times.sort();
        let count = times.len();
        println!(
            "{name:<8} {nodes} x {size} B: {count} appends, {:.0?} CPU each, p50 {:.2?}, p99 {:.2?}",
            cpu.iter().sum::<Duration>() / count as u32,
            times[count / 2],
            times[count * 99 / 100],
        );
    }
    Ok(())
}

/// Saves 200,000 rows twice over, in scattered order, and starts from them.
fn rows(home: &Path, size: usize) -> Result {
    let home = &home.join(size.to_string());
    let (mut disk, cpu) = (open(home, Options::default())?, cpu_seconds());
    for round in 0..40u64 {
        let key = |n: u64| (n % 200_000).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes().to_vec();
        let change = |n| (Table::Rows, key(round * 10_000 + n), Some(noise(size)));
        let changes = (0..10_000).map(change).collect();
        disk.saver.save(Save { id: round, changes, covers: Some(Lsn(0)) })?;
    }
    drop(disk);
    println!("{:.1} us CPU per saved head of {size} B", (cpu_seconds() - cpu) * 1e6 / 400_000.0);
    let (started, mut count) = (Instant::now(), 0);
    let disk = open(home, Options::default())?;
    let opened = started.elapsed();
    disk.recovered.reader.scan(Table::Rows, &[], &mut |_, _| count += 1)?;
    println!("opened in {opened:.0?}; {count} rows scanned by {:.0?}", started.elapsed());
    let cpu = cpu_seconds();
    thread::sleep(Duration::from_secs(1));
    let (idle, rss) = ((cpu_seconds() - cpu) * 1e6, own("status", "VmRSS:")? / 1024);
    println!(
        "idle for 1 s: {idle:.0} us CPU, {rss} MiB RSS, {} threads",
        own("status", "Threads:")?
    );
    Ok(())
}

/// Writes 1 GB of 10 KB pages, of which a random 100 MB stay alive.
fn pages(home: &Path) -> Result {
    let mut disk = open(home, Options::default())?;
    let (started, cpu, page) = (Instant::now(), cpu_seconds(), noise(10_000));
    let (mut live, mut peak) = (VecDeque::new(), 0);
    for round in 0..100 {
        let mut changes = Vec::new();
        for _ in 0..1_000 {
            live.push_back(noise(16).to_vec());
            changes.extend(live.back().map(|key| (Table::Pages, key.clone(), Some(page.clone()))));
            if live.len() > 10_000 {
                let victim = live.swap_remove_back(rand::random_range(0..live.len()));
                changes.extend(victim.map(|key| (Table::Pages, key, None)));
            }
        }
        disk.saver.save(Save { id: round, changes, covers: Some(Lsn(0)) })?;
        let blobs = fs::read_dir(home.join("disk/engine/blobs"))?;
        peak = peak.max(blobs.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum());
    }
    drop(disk);
    println!(
        "{:.1?}, {:.2} s CPU, {} MB written, at most {} MB on disk, peak RSS {} MiB",
        started.elapsed(),
        cpu_seconds() - cpu,
        own("io", "wchar:")? / 1_000_000,
        peak / 1_000_000u64,
        own("status", "VmHWM:")? / 1024,
    );
    Ok(())
}

/// Reads a page every millisecond, while a checkpoint of 1 MB is written every 100 ms.
fn reads(home: &Path) -> Result {
    let Disk { mut saver, recovered, .. } = open(home, Options::default())?;
    let page = noise(10_000);
    let mut checkpoint = move |round: u64| {
        let key = |n: u64| (round * 100 + n).to_be_bytes().to_vec();
        let changes = (0..100).map(|n| (Table::Pages, key(n), Some(page.clone()))).collect();
        let saved = saver.save(Save { id: round, changes, covers: Some(Lsn(0)) });
        thread::sleep(Duration::from_millis(100));
        saved.map(drop)
    };
    checkpoint(0)?;
    let (writer, mut times) = (thread::spawn(move || (1..80).try_for_each(checkpoint)), Vec::new());
    while !writer.is_finished() {
        let (key, before) = (rand::random_range(0..100u64).to_be_bytes(), Instant::now());
        recovered.reader.get(Table::Pages, &key)?.ok_or("a page is missing")?;
        times.push(before.elapsed());
        thread::sleep(Duration::from_millis(1));
    }
    writer.join().expect("the writer does not panic")?;
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{} reads: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", times.len());
    Ok(())
}

/// Three nodes share the disk for 40 s. Each appends every millisecond, and saves 7 MB a second.
fn churn(home: &Path) -> Result {
    const PARTITIONS: u64 = 12_000;
    let mut disks = Vec::new();
    for node in 0..3 {
        let mut disk = open(&home.join(node.to_string()), Options::default())?;
        (0..PARTITIONS).try_for_each(|partition| save_partition(&mut disk.saver, partition))?;
        disks.push(disk);
    }
    thread::sleep(Duration::from_secs(2));
    let (started, written) = (Instant::now(), own("io", "write_bytes:")?);
    let every = move |period_us: u64, work: &mut dyn FnMut(u64) -> Result| {
        let time = |turn| {
            let due = started + Duration::from_micros(turn * period_us);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            work(turn).map(|()| due.elapsed())
        };
        (0..40_000_000 / period_us).map(time).collect::<Result<Vec<_>>>()
    };
    let mut times = thread::scope(|scope| {
        let mut logs = Vec::new();
        for Disk { log, saver, .. } in &mut disks {
            let mut save = |_| save_partition(saver, rand::random_range(0..PARTITIONS));
            scope.spawn(move || every(2400, &mut save).expect("saving failed"));
            let mut append = |lsn| {
                let mut batch = Batch::after(Lsn(lsn));
                batch.push(|out| out.extend_from_slice(&[1; 1000]));
                Ok(log.append(batch).map(drop)?)
            };
            logs.push(scope.spawn(move || every(1000, &mut append)));
        }
        let results = logs.into_iter().map(|log| log.join().expect("no writer panics"));
        results.collect::<Result<Vec<_>>>().map(|times| times.concat())
    })?;
    times.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|permille| times[times.len() * permille / 1000]);
    let mb = (own("io", "write_bytes:")? - written) / 1_000_000;
    println!(
        "appends, from when they were due: p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}; {mb} MB"
    );
    Ok(())
}

/// Replaces a partition's row, its head and its one page.
fn save_partition(saver: &mut Saver, partition: u64) -> Result {
    let key = partition.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
    let changes = vec![
        (Table::Rows, key.to_vec(), Some(noise(200))),
        (Table::Pages, key.to_vec(), Some(noise(500))),
        (Table::Pages, key.repeat(2), Some(noise(16_000))),
    ];
    Ok(saver.save(Save { changes, ..Save::default() }).map(drop)?)
}

fn simulated() -> Result {
    let started = Instant::now();
    (0..10_000).try_for_each(|seed| Drive::new(seed).open(1, 1, 1).map(drop))?;
    println!("{:.1?} to create and open a drive", started.elapsed() / 10_000);
    let (mut disk, started) = (Drive::new(0).open(1, 1, 1)?, Instant::now());
    (0..10_000).try_for_each(|last| append(&mut disk, Lsn(last), &[1; 200]).map(drop))?;
    println!("{:.1?} per append", started.elapsed() / 10_000);
    Ok(())
}
