//! Where a partition should be: which nodes hold it, which of them leads, and which keep track of it.

mod copysets;
mod demand;
mod first_floors;
mod groups;
mod registrars;
mod swap;

pub(crate) use copysets::partners;
pub use demand::Demand;
pub use first_floors::{first_floor, founding_floors};
pub use groups::{
    Placer, SETTLE, is_full, is_lost, may_be_given_more, regroup, successors, too_few_nodes,
    unavailable,
};
pub use registrars::registrars;
pub use swap::{Swap, choose_newcomer};
