//! The flags that limit how hard a bulk command works the cluster.

use anyhow::Result;
use edgeward_backup::{Admin, Pace};

use super::progress;
use crate::connection::Options;

#[derive(clap::Args)]
pub(super) struct Pacing {
    /// The most mebibytes a second to copy
    #[arg(long, value_name = "MIB", default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The most partitions to work on at once [default: 1000 to back up, restore or export, and otherwise 64]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1000))]
    parallel: Option<u16>,
}

impl Pacing {
    /// The connection shows a bar while it works through partitions.
    pub(super) async fn connect(&self, options: &Options) -> Result<Admin> {
        let progress = progress::of_partitions();
        Ok(Admin::new(options.connect().await?, self.pace(), progress).telling_of_pins(warn_of_pin))
    }

    pub(super) async fn connect_quietly(&self, options: &Options) -> Result<Admin> {
        Ok(Admin::new(options.connect().await?, self.pace(), |_, _| {})
            .telling_of_pins(warn_of_pin))
    }

    fn pace(&self) -> Pace {
        let pace = Pace { bytes_per_second: u64::from(self.rate) << 20, ..Pace::default() };
        self.parallel.map_or(pace, |count| Pace {
            reads: count.into(),
            parallel: count.into(),
            ..pace
        })
    }
}

fn warn_of_pin(name: &str, site: &str) {
    eprintln!("warning: {name} is loaded without its pin. Pin it to {site} once that is up");
}
