//! The game servers: one client of the real SDK at each site, and what each of them does.

mod agenda;
mod chores;
mod crew;
mod driver;
mod meter;
mod moves;
mod outage;
mod trade;
mod watch;
mod watcher;
mod wire;
mod workload;

pub(crate) use agenda::{play, poisson_gap_us};
pub(crate) use chores::{inspect_settled, probe_after_heal, read_back, set_up};
pub(crate) use crew::{Access, Crew};
pub(crate) use trade::{audit_market, stock_market};
pub(crate) use workload::{INVENTORY, even_value, key_bytes};
