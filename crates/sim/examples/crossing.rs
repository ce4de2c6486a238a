//! Prints what crossing a long link once saves and costs, against sending to every replica.
//!
//! `cargo run --release -p edgeward-sim --example crossing -- [SEED]`

use edgeward_sim::{Cluster, Harm, Meter, Plan, Players, Violation};
use edgeward_topology::{NodeId, SiteId, Tolerance};

const PARTITIONS: usize = 120;

fn main() -> Result<(), Violation> {
    let seed = std::env::args().nth(1).map_or(0, |seed| seed.parse().expect("a number"));
    // Each of the first zone's nodes leads 480 requests a second, as in the city.
    let players =
        |partition| Players { partition, site: SiteId(partition as u16 % 3), per_minute: 720 };
    let players: Vec<_> = (0..PARTITIONS).map(players).collect();
    for lost in [0, 1, 10] {
        for cross_once in [false, true] {
            let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL; PARTITIONS]).losing(lost);
            (plan.seed, plan.settings.cross_once) = (seed, cross_once);
            let mut cluster = Cluster::start(plan)?;
            players.iter().try_for_each(|it| cluster.fill(it.partition, it.site))?;
            cluster.play(&players, 2000)?;
            let name = format!("lost {lost}/1000, cross once {cross_once}");
            println!("{name}: {}", describe(&cluster.play(&players, 40_000)?));
            if lost == 0 {
                cluster.inflict(Harm::Pause.on(NodeId(3)));
                println!("{name}, far node lost: {}", describe(&cluster.play(&players, 2000)?));
                cluster.heal();
            }
            cluster.finish()?;
        }
    }
    Ok(())
}

fn describe(meter: &Meter) -> String {
    let writes = meter.served.iter().filter(|it| it.is_write);
    let mut ms: Vec<_> = writes.map(|it| it.latency_us as f64 / 1000.0).collect();
    ms.sort_by(f64::total_cmp);
    let count = ms.len() as f64;
    let quantiles = [0.5, 0.99, 0.999, 0.999_999].map(|share| ms[(count * share) as usize]);
    let slow = ms.iter().filter(|ms| **ms > 55.0).count();
    let [far, near] =
        [meter.far, meter.near].map(|it| [it.bytes, it.frames].map(|n| n as f64 / count));
    format!(
        "{count} writes, {slow} over 55 ms; p50, p99, p99.9, max {quantiles:.1?}; \
         bytes and frames a write: far {far:.2?}, near {near:.2?}"
    )
}
