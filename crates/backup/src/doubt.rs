//! The transfers that a restore cannot keep whole.

use std::fmt;

use anyhow::{Result, ensure};
use bytes::Bytes;

use crate::Crossing;
use crate::cut::Name;

/// The transfers that a restore could not vouch for.
#[derive(Debug, Default)]
pub struct LooseEnds {
    /// How many partitions were not taken back, and so may have traded with those that were.
    pub live: usize,
    /// Those of which a record shows that the item may be lost or doubled.
    pub doubts: Vec<Doubt>,
    /// The partitions, keyspaces and backups whose records of transfers could not be read or swept.
    pub unchecked: Vec<String>,
    /// The salvaged partitions whose trades under way could not be brought back, since that needs level 3.
    pub dropped_trades: Vec<Bytes>,
}

/// Fails if there are any `risks`, and names them. `state` says what the command has done so far.
pub(crate) fn refuse_losses(state: &str, risks: &[String]) -> Result<()> {
    ensure!(
        risks.is_empty(),
        "this may lose or double items, so {state}. To go on, and mend these by hand, add \
         --accept-loss\n  {}",
        risks.join("\n  ")
    );
    Ok(())
}

/// One transfer in doubt. It displays as advice to an operator.
#[derive(Debug)]
pub struct Doubt {
    pub(crate) transfer: Crossing,
    pub(crate) risk: Risk,
    /// The end that is taken back.
    pub(crate) restored: Bytes,
    pub(crate) other: Name,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Risk {
    /// A parcel is left, and the destination's image may or may not have its item.
    MayHaveArrived,
    /// The destination's image only expects the item, which has since left its source.
    Gone,
    /// The source's image is from before the item left, and it has since arrived.
    Arrived,
    /// The destination's image is too full for the item, or for its ticket.
    NoRoom,
}

impl fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Crossing { id, from, to } = &self.transfer;
        match self.risk {
            Risk::MayHaveArrived => write!(
                formatter,
                "nothing shows whether {to} has the item of transfer {id}. If it does not, copy \
                 it from the key ~transfer/out/{id} of {from}, which finishing that transfer deletes"
            ),
            Risk::Gone => write!(
                formatter,
                "{to} goes back to before the item of transfer {id} came, and {from} no longer has \
                 it as it was. If that transfer went through, the item is lost"
            ),
            Risk::Arrived => write!(
                formatter,
                "{from} goes back to before the item of transfer {id} left, and {to} has been given \
                 it. If {from} had it by then, it exists twice"
            ),
            Risk::NoRoom => write!(
                formatter,
                "{to} has no room for the item of transfer {id}, which is lost unless you copy it \
                 from the key ~transfer/out/{id} of {from}, or of its backup"
            ),
        }
    }
}
