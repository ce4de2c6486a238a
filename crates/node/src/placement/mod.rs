//! Where a partition should be: which nodes hold it, and which of them leads.

mod balance;
mod demand;
mod groups;
mod teams;

pub(crate) use balance::{Balancer, is_full};
pub(crate) use demand::Demand;
pub(crate) use groups::{Placer, SETTLE, regroup, successors};
pub(crate) use teams::partners;
