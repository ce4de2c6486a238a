//! Where a partition should be: which nodes hold it, and which of them leads.

mod balance;
mod demand;
mod groups;
mod spread;
mod teams;

pub(crate) use balance::{Balancer, is_full};
pub(crate) use demand::Demand;
pub(crate) use groups::{Placer, SETTLE, regroup, successors, too_few_nodes};
pub(crate) use spread::{Spreader, Swap};
pub(crate) use teams::partners;
