//! The game servers: the clients of the real SDK at each site, and what each of them does.

mod bank;
mod before_and_after;
mod crew;
mod deliveries;
mod feed;
mod feed_ledger;
mod generator;
mod in_flight;
mod matches;
mod meter;
mod moves;
mod neighbours;
mod open_loop;
mod orders;
mod outage;
mod pace;
mod played;
mod saturate;
mod swap;
mod trade;
mod watch;
mod wire;
mod workload;

pub(crate) use before_and_after::{
    count_swaps, inspect_settled, probe_after_heal, read_back, set_up, turns,
};
pub(crate) use crew::{Access, Crew};
pub(crate) use feed::{add_feeds, check_feeds, consume_feeds};
pub(crate) use feed_ledger::Ledger;
pub(crate) use generator::poisson_gap_us;
pub(crate) use matches::{prepare_matches, revisit_matches};
pub(crate) use open_loop::play;
pub(crate) use orders::{filling_orders, timed_orders};
pub(crate) use pace::Pace;
pub(crate) use saturate::{SATURATED_SECONDS, saturate};
pub(crate) use trade::{audit_market, stock_market};
pub use wire::{item as recorded_item, written as recorded_write};
pub(crate) use workload::{INVENTORY, even_value, key_bytes, put_key};
