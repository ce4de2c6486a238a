//! Where a partition should be: which nodes hold it, which of them leads, and which keep track of it.
//!
//! Start at [`place`].

mod busyness;
mod copysets;
mod demand;
mod first_floors;
mod groups;
mod hosts;
mod new_disks;
mod obstacles;
mod place;
mod quota;
mod registrars;
mod room;
mod rule;
#[cfg(test)]
mod tests;
mod voters;

pub(crate) use busyness::Busyness;
pub(crate) use copysets::partners;
pub use demand::Demand;
pub use first_floors::{first_floor, founding_floors};
pub use groups::{
    Placer, SETTLE, alarm_doubted_until, first_successor, has_just_returned, is_disk_lost, is_lost,
    is_repair_urgent, may_be_false_alarm, regroup, successors, too_few_nodes,
};
pub use hosts::shares_host;
pub use new_disks::without_unreported_disks;
pub(crate) use obstacles::keepers_in_the_way;
pub use obstacles::{unavailable, unavailable_since_start, unavailable_to_move};
pub use place::{Profile, Target, Wish, place};
pub use quota::Quota;
pub use registrars::registrars;
pub use room::{SATURATED_US, lacks_memory, wakes_far_later};
pub use rule::Rule;
pub use voters::with_enough_voters;
