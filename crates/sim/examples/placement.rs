//! Prints what following the players gains and costs, for each kind of traffic.
//!
//! `cargo run --release -p edgeward-sim --example placement -- [SEED [TRAFFIC]]`

use edgeward_sim::{Cluster, Meter, Plan, Players, Violation};
use edgeward_topology::{SiteId, Tolerance};

/// Zones are 40 ms apart, or 50 between the outer two, and have three sites each.
const SHAPE: [usize; 3] = [3, 3, 1];
const HOME: SiteId = SiteId(0);
const NEXT_DOOR: SiteId = SiteId(1);
const WORK: SiteId = SiteId(3);
const ABROAD: [SiteId; 2] = [SiteId(6), SiteId(7)];
const RUN_MS: u64 = 600_000;

/// A stretch of time, and each site's requests in it, in hundredths of the usual rate.
type Spell = (u64, Vec<(SiteId, u64)>);

struct Traffic {
    name: &'static str,
    rates: &'static [u64],
    /// Repeated for ten minutes.
    spells: Vec<Spell>,
    /// Whether the leader should reach the first site of each spell.
    is_followed: bool,
}

fn traffics() -> Vec<Traffic> {
    let stay = |site| (60_000, vec![(site, 100), (ABROAD[0], 1), (ABROAD[1], 1)]);
    let mix = |home, work| (RUN_MS, vec![(WORK, work), (HOME, home)]);
    let glance = vec![(59_000, vec![(HOME, 100)]), (1000, vec![(HOME, 100), (WORK, 1500)])];
    let traffic = |name, rates, spells, is_followed| Traffic { name, rates, spells, is_followed };
    vec![
        traffic("commuting", &[1, 10][..], vec![stay(WORK), stay(HOME)], true),
        traffic("across town", &[1, 10], vec![stay(NEXT_DOOR), stay(HOME)], true),
        traffic("even split", &[1, 10, 200], vec![mix(50, 50)], false),
        traffic("70/30 split", &[1, 10], vec![mix(30, 70)], true),
        traffic("steady visitor", &[1, 10], vec![mix(95, 5)], false),
        traffic(
            "scattered",
            &[1],
            vec![(RUN_MS, (0..9).map(|it| (SiteId(it), 11)).collect())],
            false,
        ),
        traffic("bursty visitor", &[1], glance, false),
    ]
}

fn main() -> Result<(), Violation> {
    let seed = std::env::args().nth(1).map_or(0, |seed| seed.parse().expect("a number"));
    println!(
        "traffic | requests/s | mean ms | p99 ms | at site % | moves, mean and most | \
         bytes a request, all and far | s to follow, p50 and p99"
    );
    let only = std::env::args().nth(2).unwrap_or_default();
    for traffic in traffics().into_iter().filter(|traffic| traffic.name.starts_with(&only)) {
        for &rate in traffic.rates {
            let mut plan = Plan::calm(SHAPE, &vec![Tolerance::LOCAL; (200 / rate) as usize]);
            plan.seed = seed;
            println!("{} | {rate} | {}", traffic.name, run(plan, &traffic, rate)?);
        }
    }
    Ok(())
}

fn run(plan: Plan, traffic: &Traffic, rate: u64) -> Result<String, Violation> {
    let count = plan.partitions.len();
    let mut cluster = Cluster::start(plan)?;
    (0..count).try_for_each(|partition| cluster.fill(partition, HOME))?;
    let crowd = |shares: &[(SiteId, u64)]| -> Vec<Players> {
        // Spread over the partitions, so that a hundredth of one request a second is not lost.
        let of = |partition: usize, &(site, share): &(SiteId, u64)| {
            let per_minute = (60 * rate * share + partition as u64 % 5 * 20) / 100;
            Players { partition, site, per_minute }
        };
        (0..count).flat_map(|partition| shares.iter().map(move |it| of(partition, it))).collect()
    };
    cluster.play(&crowd(&[(HOME, 100)]), 30_000)?;

    let (mut meters, mut follow_ms, mut elapsed) = (Vec::new(), Vec::new(), 0);
    for (ms, shares) in traffic.spells.iter().cycle() {
        let site = shares[0].0;
        let is_away = |at: &usize| cluster.leader(*at).map(|it| cluster.site_of(it)) != Some(site);
        let away: Vec<_> = (0..count).filter(is_away).filter(|_| traffic.is_followed).collect();
        let meter = cluster.play(&crowd(shares), *ms)?;
        follow_ms.extend(away.into_iter().map(|partition| {
            let found = meter.moves.iter().find(|it| (it.partition, it.site) == (partition, site));
            found.map_or(f64::INFINITY, |it| it.after_ms as f64)
        }));
        meters.push(meter);
        elapsed += ms;
        if elapsed >= RUN_MS {
            break;
        }
    }
    cluster.finish()?;
    let [p50, p99] = [0.5, 0.99].map(|share| quantile(&mut follow_ms, share) / 1000.0);
    Ok(format!("{} | {p50:.1} {p99:.1}", describe(&meters, count)))
}

fn describe(meters: &[Meter], partitions: usize) -> String {
    let served = || meters.iter().flat_map(|meter| &meter.served);
    let mut ms: Vec<_> = served().map(|it| it.latency_us as f64 / 1000.0).collect();
    let requests = ms.len() as f64;
    let (mean, p99) = (ms.iter().sum::<f64>() / requests, quantile(&mut ms, 0.99));
    let at_site = 100.0 * served().filter(|it| it.is_at_site).count() as f64 / requests;
    let mut moves = vec![0; partitions];
    meters.iter().flat_map(|meter| &meter.moves).for_each(|it| moves[it.partition] += 1);
    let each = moves.iter().sum::<u64>() as f64 / partitions as f64;
    let most = moves.iter().max().expect("there are partitions");
    let far = meters.iter().map(|meter| meter.far.bytes).sum::<u64>() as f64 / requests;
    let all = far + meters.iter().map(|meter| meter.near.bytes).sum::<u64>() as f64 / requests;
    format!("{mean:.1} | {p99:.0} | {at_site:.0} | {each:.2} {most} | {all:.0} {far:.0}")
}

fn quantile(values: &mut [f64], share: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * share) as usize).copied().unwrap_or(f64::NAN)
}
