//! A state engine that is only a map, for nodes that never restart.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use edgeward_storage::{Error, Reader, Save, Table};

type Tables = BTreeMap<(u8, Vec<u8>), Bytes>;

#[derive(Clone, Default)]
pub(super) struct Engine(Arc<Mutex<Tables>>);

impl Engine {
    pub(super) fn save(&self, save: Save) {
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
