//! Where a partition should be: which nodes hold it, which of them leads, and which keep track of it.

mod copysets;
mod demand;
mod groups;
mod registrars;
mod swap;

pub(crate) use copysets::partners;
pub(crate) use demand::Demand;
pub(crate) use groups::{
    Placer, SETTLE, is_full, is_lost, may_be_given_more, regroup, successors, too_few_nodes,
    unavailable,
};
pub(crate) use registrars::registrars;
pub(crate) use swap::{Swap, choose_newcomer};
