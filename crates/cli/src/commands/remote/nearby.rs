//! The flags by which a read may be answered from nearby.

use std::time::Duration;

use edgeward_client::{Operation, Reading};

#[derive(clap::Args)]
pub(super) struct Nearby {
    /// Let the nearest node answer with what it knew this long ago, such as 1s
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_age: Option<Duration>,
    /// Let the nearest node answer with this version of the partition, or a later one
    #[arg(long, value_name = "VERSION")]
    at_least: Option<u64>,
}

impl Nearby {
    pub(super) fn allow<T: Reading>(&self, read: Operation<T>) -> Operation<T> {
        let read = self.max_age.into_iter().fold(read, Operation::max_age);
        self.at_least.into_iter().fold(read, Operation::at_least)
    }
}
