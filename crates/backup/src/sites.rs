//! Places the partitions of a restore or an import.
//!
//! **The rule: no site keeps data from being loaded.** A pin that cannot be set is reported instead.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_client::{Error, Partition, Reason};

use crate::Admin;

/// For how long a site is tried once it has used up a whole timeout.
const BRIEFLY: Duration = Duration::from_secs(1);

/// The partitions that were loaded without their pins, escaped, each with its site.
pub type Unpinned = BTreeMap<String, String>;

/// What one run has learned of the sites.
#[derive(Default)]
pub(crate) struct Sites {
    down: RefCell<BTreeSet<String>>,
    unpinned: RefCell<Unpinned>,
}

impl Sites {
    /// If the site cannot take it, its first write creates it elsewhere.
    pub(crate) async fn create(&self, partition: &Partition, site: &str) -> Result<(), Error> {
        let create = async |time| partition.create(site).timeout(time).await;
        self.is_down_for(create, partition, site).await.map(drop)
    }

    /// Creates it first, if need be.
    pub(crate) async fn pin(
        &self,
        admin: &Admin,
        partition: &Partition,
        site: &str,
    ) -> Result<(), Error> {
        let pin = async |time| match partition.pin(site).timeout(time).await {
            Err(error) if error.reason() == Reason::NoSuchPartition => {
                partition.create(site).timeout(time).await?;
                partition.pin(site).timeout(time).await
            }
            pinned => pinned,
        };
        if self.is_down_for(pin, partition, site).await? {
            self.pass_over(admin, partition.name(), site);
        }
        Ok(())
    }

    /// Reports a pin that is not set, unless this cluster has no such site.
    pub(crate) fn pass_over(&self, admin: &Admin, name: &[u8], site: &str) {
        if admin.client.topology().zones.iter().flat_map(|it| &it.sites).any(|it| it.name == site) {
            let name = name.escape_ascii().to_string();
            (admin.on_unpinned)(&name, site);
            self.unpinned.borrow_mut().insert(name, site.into());
        }
    }

    pub(crate) fn finish(self) -> Unpinned {
        self.unpinned.into_inner()
    }

    async fn is_down_for<T>(
        &self,
        place: impl AsyncFn(Duration) -> Result<T, Error>,
        partition: &Partition,
        site: &str,
    ) -> Result<bool, Error> {
        let was_down = self.down.borrow().contains(site);
        if was_down && place(BRIEFLY).await.is_err_and(|it| it.reason() == Reason::NotPlaced) {
            return Ok(true);
        }
        match place(partition.client().timeout()).await {
            Err(error) if error.reason() == Reason::NotPlaced => {
                self.down.borrow_mut().insert(site.into());
                Ok(true)
            }
            // This keyspace may not be allowed where the saved one was.
            Err(error) if error.reason() != Reason::CannotPlace => Err(error),
            _ => {
                self.down.borrow_mut().remove(site);
                Ok(false)
            }
        }
    }
}
