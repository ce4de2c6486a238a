//! A random workload, and a model of everything that a disk may hold after it.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_storage::{Batch, Disk, Error, Lsn, Reader, Save, Table};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub(crate) const CLUSTER: u64 = 7;
pub(crate) const NODE: u16 = 3;
pub(crate) const FRESH: u32 = 99;
const TABLES: [Table; 3] = [Table::Rows, Table::Pages, Table::Meta];

#[derive(Clone, Default)]
struct Saved {
    entries: BTreeMap<(Table, Vec<u8>), Bytes>,
    covers: usize,
}

#[derive(Clone)]
pub(crate) struct Model {
    pub(crate) random: SmallRng,
    max_record_bytes: usize,
    /// Every record, perhaps ending with one batch that was not confirmed.
    records: Vec<Bytes>,
    confirmed: usize,
    /// The state at the last confirmed checkpoint, and after each save since.
    states: Vec<Saved>,
}

impl Model {
    pub(crate) fn new(seed: u64, max_record_bytes: usize) -> Self {
        let (random, states) = (SmallRng::seed_from_u64(seed), vec![Saved::default()]);
        Self { random, max_record_bytes, records: Vec::new(), confirmed: 0, states }
    }

    pub(crate) fn work(&mut self, disk: &mut Disk, steps: usize) -> Result<(), Error> {
        (0..steps).try_for_each(|_| match self.random.random_range(0..10) {
            0 => self.save(disk, true),
            1 | 2 => self.save(disk, false),
            _ => self.append(disk),
        })
    }

    /// Like [`Self::work`], while the disk is purged again and again.
    pub(crate) fn work_and_purge(&mut self, disk: &mut Disk, steps: usize) -> Result<(), Error> {
        (0..steps).try_for_each(|_| {
            if !disk.log.is_purging() {
                disk.log.purge(std::sync::mpsc::channel().0);
                disk.saver.purge(std::sync::mpsc::channel().0);
            }
            (0..self.random.random_range(0..8)).try_for_each(|_| disk.log.advance_purge())?;
            self.work(disk, 1)
        })
    }

    pub(crate) fn append(&mut self, disk: &mut Disk) -> Result<(), Error> {
        let mut batch = Batch::after(Lsn(self.records.len() as u64));
        for _ in 0..self.random.random_range(1..4) {
            let record = self.bytes();
            batch.push(|out| out.extend_from_slice(&record));
            self.records.push(record);
        }
        assert_eq!(disk.log.append(batch)?, Lsn(self.records.len() as u64));
        self.confirmed = self.records.len();
        Ok(())
    }

    pub(crate) fn save(&mut self, disk: &mut Disk, durable: bool) -> Result<(), Error> {
        let (mut state, mut save) = (self.states.last().unwrap().clone(), Save::default());
        for _ in 0..self.random.random_range(0..6) {
            let table = TABLES[self.random.random_range(0..3)];
            let key = vec![self.random.random_range(0..4); self.random.random_range(0..3)];
            let value = self.random.random_bool(0.7).then(|| self.bytes());
            match value.clone() {
                Some(value) => state.entries.insert((table, key.clone()), value),
                None => state.entries.remove(&(table, key.clone())),
            };
            save.changes.push((table, key, value));
        }
        if durable {
            state.covers = self.random.random_range(state.covers..=self.confirmed * 2);
            state.covers = state.covers.min(self.confirmed);
            save.covers = Some(Lsn(state.covers as u64));
        }
        self.states.push(state);
        let checkpoint = disk.saver.save(save)?;
        assert_eq!(checkpoint.is_some(), durable);
        if let Some(checkpoint) = checkpoint {
            self.states.drain(..self.states.len() - 1);
            disk.log.cut(checkpoint)?;
        }
        Ok(())
    }

    /// Panics if a reopened disk shows anything wrong, and otherwise takes it as the new truth.
    pub(crate) fn check(&mut self, disk: &Disk) -> Result<(), Error> {
        let (recovered, last) = (&disk.recovered, disk.recovered.last.0 as usize);
        assert!(last == self.confirmed || last == self.records.len(), "lost confirmed records");
        let records = recovered.records.read().collect::<Result<Vec<_>, _>>()?;
        assert_eq!(records.len() as u64, recovered.records.count());
        let covers = last - records.len();
        let expected = (covers..last).map(|at| (Lsn(at as u64 + 1), self.records[at].clone()));
        assert!(records.into_iter().eq(expected), "wrong records");
        let entries = read_all(&*recovered.reader)?;
        let state = self.states.iter().find(|s| s.covers == covers && s.entries == entries);
        self.states = vec![state.expect("a state that some prefix of the saves left").clone()];
        self.records.truncate(last);
        self.confirmed = last;
        Ok(())
    }

    /// Returns whether damage was reported. Panics if instead something wrong was read.
    pub(crate) fn check_or_damaged(&mut self, opened: Result<Disk, Error>) -> bool {
        match opened.and_then(|disk| self.check(&disk)) {
            Ok(()) => false,
            Err(Error::Damaged(_)) => true,
            Err(other) => panic!("corruption must be reported as damage, not as: {other}"),
        }
    }

    fn bytes(&mut self) -> Bytes {
        let limit = self.max_record_bytes >> self.random.random_range(0..8);
        let mut bytes = vec![0; self.random.random_range(0..=limit)];
        if self.random.random_bool(0.9) {
            self.random.fill(&mut bytes[..]);
        }
        bytes.into()
    }
}

/// Reads every table in all three ways, which must agree.
fn read_all(reader: &dyn Reader) -> Result<BTreeMap<(Table, Vec<u8>), Bytes>, Error> {
    let mut entries = BTreeMap::new();
    for table in TABLES {
        let mut scanned = Vec::new();
        reader.scan(table, &[], &mut |key, value| scanned.push((key.to_vec(), value)))?;
        let under_one = scanned.iter().map(|(key, _)| key).filter(|key| key.starts_with(&[1]));
        assert!(reader.keys(table, &[1])?.iter().eq(under_one));
        for (key, value) in scanned {
            assert_eq!(reader.get(table, &key)?.as_ref(), Some(&value));
            entries.insert((table, key), value);
        }
    }
    Ok(entries)
}

/// How many seeds a test tries: `usual`, times `EDGEWARD_EFFORT` if that is set.
pub(crate) fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..usual * std::env::var("EDGEWARD_EFFORT").map_or(1, |effort| effort.parse().unwrap())
}
