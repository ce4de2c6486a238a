//! A state engine that is only a map, for nodes that never restart.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use edgeward_node::{Instant, Node, Now, Settings};
use edgeward_storage::{Error, Label, Lsn, Reader, Records, Recovered, Save, Table};
use edgeward_topology::Topology;

use crate::agenda::{MS, Micros};
use crate::machine::EPOCH_MS;

type Tables = BTreeMap<(u8, Vec<u8>), Bytes>;

#[derive(Clone, Default)]
pub(crate) struct Engine(Arc<Mutex<Tables>>);

/// The clocks of a node that started at time zero, and whose wall clock is right.
pub(crate) fn true_time(now: Micros) -> Now {
    Now { instant: Instant(now), unix_ms: EPOCH_MS + now / MS }
}

impl Engine {
    /// Starts a founding node on this empty engine, at time zero.
    pub(crate) fn start_node(&self, settings: Settings, topology: &Topology, seed: u64) -> Node {
        let recovered = Recovered {
            lacks_founding: false,
            founders_level: Some(u32::MAX),
            free_bytes: None,
            label: Label { cluster: topology.cluster_id(), node: settings.me.0, incarnation: 0 },
            mended: Vec::new(),
            is_new: false,
            is_adopted: false,
            host_ms: 0,
            may_have_moved: false,
            last_seal: Default::default(),
            reader: Arc::new(self.clone()),
            records: Records::default(),
            last: Lsn(0),
        };
        let seed = seed << 16 | u64::from(settings.me.0);
        let save = |_| unreachable!("there is nothing to replay");
        let node = Node::start(settings, topology.clone(), recovered, save, seed, true_time(0));
        node.expect("an empty disk has no damage")
    }

    pub(crate) fn save(&self, save: Save) {
        let mut tables = self.tables();
        for (table, key, value) in save.changes {
            match value {
                Some(value) => tables.insert((table as u8, key), value),
                None => tables.remove(&(table as u8, key)),
            };
        }
    }

    fn tables(&self) -> MutexGuard<'_, Tables> {
        self.0.lock().expect("no holder panics")
    }
}

impl Reader for Engine {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(self.tables().get(&(table as u8, key.to_vec())).cloned())
    }

    fn scan(
        &self,
        table: Table,
        prefix: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes),
    ) -> Result<(), Error> {
        let tables = self.tables();
        let rows = tables.range((table as u8, prefix.to_vec())..);
        let rows = rows.take_while(|((of, key), _)| *of == table as u8 && key.starts_with(prefix));
        rows.for_each(|((_, key), value)| visit(key, value.clone()));
        Ok(())
    }

    fn keys(&self, table: Table, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        let mut keys = Vec::new();
        self.scan(table, prefix, &mut |key, _| keys.push(key.to_vec()))?;
        Ok(keys)
    }
}
