//! Where leaders go when nobody asks them to.

use std::collections::BTreeSet;

use edgeward_node::Operation;
use edgeward_sim::{Cluster, Harm, Plan, Players, Violation};
use edgeward_store::{Level, Read};
use edgeward_topology::{NodeId, SiteId, Tolerance, ZoneId};

/// In clusters with three sites to a zone.
const HOME: SiteId = SiteId(0);
const NEXT_DOOR: SiteId = SiteId(1);
const NEXT_ZONE: SiteId = SiteId(3);
const MINUTE: u64 = 60_000;

/// A cluster with every partition at home, and its players.
struct Town {
    cluster: Cluster,
    count: usize,
}

impl Town {
    fn new(shape: [usize; 3], count: usize) -> Result<Self, Violation> {
        Self::from(Plan::calm(shape, &vec![Tolerance::LOCAL; count]))
    }

    fn from(plan: Plan) -> Result<Self, Violation> {
        let (count, mut cluster) = (plan.partitions.len(), Cluster::start(plan)?);
        (0..count).try_for_each(|partition| cluster.fill(partition, HOME))?;
        cluster.settle()?;
        Ok(Self { cluster, count })
    }

    /// Sends each partition so many requests a minute from each site. Returns how often each moved.
    fn play(&mut self, rates: &[(SiteId, u64)], ms: u64) -> Result<Vec<usize>, Violation> {
        let of = |partition| {
            rates.iter().map(move |&(site, per_minute)| Players { partition, site, per_minute })
        };
        let players: Vec<_> = (0..self.count).flat_map(of).collect();
        let mut moves = vec![0; self.count];
        self.cluster.play(&players, ms)?.moves.iter().for_each(|it| moves[it.partition] += 1);
        Ok(moves)
    }

    fn leaders(&self) -> impl Iterator<Item = NodeId> {
        (0..self.count).map(|partition| self.cluster.leader(partition).expect("nothing has failed"))
    }

    fn sites(&self) -> BTreeSet<SiteId> {
        self.leaders().map(|leader| self.cluster.site_of(leader)).collect()
    }

    fn most_led_by_one(&self) -> usize {
        let led = |node| self.leaders().filter(|leader| *leader == node).count();
        self.leaders().map(led).max().expect("there are partitions")
    }
}

#[test]
fn a_team_split_between_two_zones_moves_at_most_twice_in_ten_minutes() -> Result<(), Violation> {
    for (per_second, count) in [(1, 30), (10, 5), (200, 1)] {
        let mut town = Town::new([2, 3, 1], count)?;
        let moves = town.play(&[HOME, NEXT_ZONE].map(|it| (it, 30 * per_second)), 10 * MINUTE)?;
        assert!(moves.iter().all(|moves| *moves <= 2), "{moves:?} at {per_second} a second");
        town.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_visitor_moves_nothing_whether_steady_or_in_bursts() -> Result<(), Violation> {
    let mut town = Town::new([2, 3, 1], 10)?;
    let mut moves = town.play(&[(HOME, 60)], MINUTE / 2)?;
    moves.extend(town.play(&[(HOME, 60), (NEXT_ZONE, 3)], 2 * MINUTE)?);
    for _ in 0..3 {
        moves.extend(town.play(&[(HOME, 60), (NEXT_ZONE, 900)], 1000)?);
        moves.extend(town.play(&[(HOME, 60)], MINUTE)?);
    }
    assert_eq!(moves.iter().sum::<usize>(), 0);
    town.cluster.finish()
}

#[test]
fn a_write_that_is_sent_again_and_again_moves_nothing() -> Result<(), Violation> {
    let mut town = Town::new([2, 3, 1], 1)?;
    let write = town.cluster.draw_put(0);
    for _ in 0..10 {
        town.cluster.start_asking(NodeId(NEXT_ZONE.0), 0, write.clone());
        town.cluster.wait(1000)?;
    }
    assert_eq!(town.sites(), [HOME].into());
    town.cluster.finish()
}

#[test]
fn commuters_are_followed_with_one_move_and_nearly_always_in_ten_seconds() -> Result<(), Violation>
{
    let (mut town, mut late) = (Town::new([2, 3, 1], 100)?, 0);
    for site in [NEXT_ZONE, HOME, NEXT_DOOR, HOME] {
        let early = town.play(&[(site, 60)], 10_000)?;
        late += early.iter().filter(|moves| **moves == 0).count();
        let rest = town.play(&[(site, 60)], 20_000)?;
        assert!(early.iter().zip(&rest).all(|(early, rest)| early + rest == 1));
        assert_eq!(town.sites(), [site].into());
    }
    assert!(late <= 4, "{late} of 400 took longer, in simulated time");
    town.cluster.finish()
}

/// For so many periods of 5 s, a `writer` writes once in each, and a `reader` reads twenty times.
fn read_and_write(
    town: &mut Town,
    reader: SiteId,
    writer: Option<SiteId>,
    periods: u64,
) -> Result<BTreeSet<SiteId>, Violation> {
    let mut led_at = BTreeSet::new();
    for step in 0..20 * periods {
        writer
            .filter(|_| step % 20 == 19)
            .inspect(|it| town.cluster.start_putting(NodeId(it.0), 0));
        town.cluster.start_asking(
            NodeId(reader.0),
            0,
            Operation::Read(Read::Get { key: "k00".into() }),
        );
        town.cluster.wait(250)?;
        led_at.extend(town.cluster.leader(0).map(|it| town.cluster.site_of(it)));
    }
    Ok(led_at)
}

#[test]
fn readers_neither_take_a_partition_from_its_writer_nor_keep_it() -> Result<(), Violation> {
    let mut town = Town::new([2, 3, 1], 1)?;
    assert_eq!(read_and_write(&mut town, NEXT_ZONE, Some(HOME), 150)?, [HOME].into());
    for (reader, writer) in [(HOME, NEXT_ZONE), (NEXT_ZONE, HOME), (NEXT_ZONE, NEXT_DOOR)] {
        read_and_write(&mut town, reader, Some(writer), 5)?;
        assert_eq!(read_and_write(&mut town, reader, Some(writer), 12)?, [writer].into());
    }
    town.cluster.finish()
}

#[test]
fn a_partition_that_nobody_has_written_for_ten_minutes_follows_its_readers() -> Result<(), Violation>
{
    let mut town = Town::new([2, 3, 1], 1)?;
    assert_eq!(read_and_write(&mut town, NEXT_ZONE, None, 100)?, [HOME].into());
    read_and_write(&mut town, NEXT_ZONE, None, 25)?;
    assert_eq!(town.sites(), [NEXT_ZONE].into());
    town.cluster.finish()
}

#[test]
fn a_clear_majority_draws_the_leader_once() -> Result<(), Violation> {
    let mut town = Town::new([2, 3, 1], 5)?;
    assert_eq!(town.play(&[(HOME, 180), (NEXT_ZONE, 420)], 2 * MINUTE)?, [1; 5]);
    town.cluster.finish()
}

#[test]
fn a_majority_at_ten_sites_draws_the_leader_to_its_zone_and_keeps_it() -> Result<(), Violation> {
    let mut town = Town::new([2, 10, 1], 5)?;
    let guild: Vec<_> = (10..20).map(|site| (SiteId(site), 78)).chain([(HOME, 420)]).collect();
    town.play(&guild, MINUTE)?;
    for _ in 0..12 {
        assert!(town.leaders().all(|leader| town.cluster.zone_of(leader) == ZoneId(1)));
        town.play(&guild, 5000)?;
    }
    town.cluster.finish()
}

/// Two players in two zones take turns of 6 s for a minute, and then of 2 s for another. Returns the moves
/// in each minute.
fn moves_as_turns_shorten(level: Level) -> Result<[usize; 2], Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.limits.level = level;
    let (mut town, mut moves) = (Town::from(plan)?, [0; 2]);
    for (minute, turn_ms) in [(0, 6000), (1, 2000)] {
        for turn in 0..(MINUTE / turn_ms) as usize {
            moves[minute] += town.play(&[([NEXT_ZONE, HOME][turn % 2], 1200)], turn_ms)?[0];
        }
    }
    town.cluster.finish().map(|()| moves)
}

#[test]
fn a_match_is_followed_only_while_its_turns_are_long_enough() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::FOURTH] {
        let [long, short] = moves_as_turns_shorten(level)?;
        assert!(long == 10 && short <= 2, "{long} and {short} moves at {level:?}");
    }
    Ok(())
}

/// Each move back pays, so the leader at home knows only from the last one that the move before did not.
#[test]
fn leaders_learn_from_each_other_not_to_follow_a_visitor() -> Result<(), Violation> {
    let (mut town, mut moves) = (Town::new([2, 3, 1], 1)?, Vec::new());
    for _ in 0..6 {
        moves.push(town.play(&[(NEXT_ZONE, 1200)], 2500)?[0]);
        town.play(&[(HOME, 1200)], 20_000)?;
    }
    assert_eq!(moves, [1, 0, 0, 0, 0, 0]);
    town.cluster.finish()
}

#[test]
fn a_sites_leaders_spread_as_its_load_grows_and_are_packed_again_as_it_falls()
-> Result<(), Violation> {
    // A node is busy at a fifth of its full rate.
    let mut plan = Plan::calm([1, 3, 3], &[Tolerance::LOCAL; 150]);
    plan.full_rate = 1500;
    let mut town = Town::from(plan)?;
    assert_eq!(town.play(&[(HOME, 60)], MINUTE / 3)?, [0; 150]);
    assert_eq!(town.most_led_by_one(), 150);

    town.play(&[(HOME, 240)], MINUTE / 2)?;
    assert!(town.most_led_by_one() <= 75, "{} on one node", town.most_led_by_one());
    assert_eq!(town.sites(), [HOME].into());
    assert_eq!(town.play(&[(HOME, 240)], MINUTE / 3)?, [0; 150], "and then they rest");

    // A node remembers for minutes that it was busy.
    town.play(&[(HOME, 12)], 4 * MINUTE)?;
    assert_eq!(town.most_led_by_one(), 150);
    town.cluster.finish()
}

/// The site's one busy node is short of CPU for 2 s in each of the first `spells` of nine times 10 s.
/// Returns how many of the 150 partitions the site's other node then leads.
fn share_after_slow_spells(spells: usize) -> Result<usize, Violation> {
    let mut plan = Plan::calm([1, 3, 2], &[Tolerance::LOCAL; 150]);
    plan.full_rate = 1500;
    let mut town = Town::from(plan)?;
    town.play(&[(HOME, 60)], MINUTE / 3)?;
    assert_eq!(town.most_led_by_one(), 150);
    let busy = town.leaders().next().expect("there are partitions");
    for round in 0..9 {
        if round < spells {
            town.cluster.inflict_for(Harm::Starve(100).on(busy), 2000);
        }
        town.play(&[(HOME, 180)], 10_000)?;
    }
    Ok(town.leaders().filter(|it| *it != busy && town.cluster.site_of(*it) == HOME).count())
}

#[test]
fn a_spare_node_takes_its_share_although_the_busy_one_was_slow_for_a_moment()
-> Result<(), Violation> {
    let share = share_after_slow_spells(1)?;
    assert!(share >= 150 / 4, "it leads only {share}");
    Ok(())
}

#[test]
fn a_full_sites_leaders_spread_over_its_zone_and_no_further() -> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL; 60]);
    plan.full_rate = 1500;
    let mut town = Town::from(plan)?;
    town.play(&[(HOME, 2400)], MINUTE / 2)?;
    assert!(town.most_led_by_one() * 40 <= 1600, "{} on one node", town.most_led_by_one());
    assert!(town.leaders().all(|leader| town.cluster.zone_of(leader) == ZoneId(0)));
    assert_eq!(town.play(&[(HOME, 2400)], MINUTE / 6)?, [0; 60], "they are not drawn back");
    town.cluster.finish()
}

#[test]
fn a_confined_keyspace_stays_in_its_zones_wherever_the_players_go() -> Result<(), Violation> {
    let mut town = Town::from(Plan::calm([4, 3, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL]))?;
    town.cluster.confine(&[0, 2, 3].map(ZoneId))?;
    town.play(&[(HOME, 600)], MINUTE / 6)?;
    let barred = town.cluster.zone(ZoneId(1));
    for (players, leaders) in [(NEXT_ZONE, HOME), (SiteId(6), SiteId(6))] {
        town.play(&[(players, 600)], MINUTE / 2)?;
        assert_eq!(town.sites(), [leaders].into());
        let used = |partition| town.cluster.members(partition) | town.cluster.holders(partition);
        assert!(((used(0) | used(1)) & barred).is_empty());
    }
    town.cluster.finish()
}

/// Takes a partition round a zone, and returns the most replicas that one move copied.
fn most_copied_on_a_tour(tolerance: Tolerance, is_large: bool) -> Result<usize, Violation> {
    let mut plan = Plan::calm([3, 5, 2], &[tolerance]);
    plan.partitions[0].is_large = is_large;
    let (Town { mut cluster, .. }, mut most) = (Town::from(plan)?, 0);
    for node in cluster.zone(ZoneId(0)).iter() {
        let before = cluster.holders(0);
        let is_held = before.iter().any(|it| cluster.site_of(it) == cluster.site_of(node));
        cluster.move_to(0, node)?;
        cluster.settle()?;
        let copied = cluster.holders(0) - before;
        assert_eq!(copied.is_empty(), is_held, "for a move to the site of {node}");
        most = most.max(copied.len());
    }
    cluster.finish().map(|()| most)
}

#[test]
fn a_move_inside_a_zone_copies_at_most_one_replica() -> Result<(), Violation> {
    for tolerance in [Tolerance::LOCAL, Tolerance::REGIONAL] {
        for is_large in [false, true] {
            assert_eq!(most_copied_on_a_tour(tolerance, is_large)?, 1);
        }
    }
    Ok(())
}

#[test]
fn a_sites_spare_nodes_send_few_heartbeats() -> Result<(), Violation> {
    let mut town = Town::new([1, 3, 3], 1)?;
    town.play(&[], MINUTE)?;
    let per_second = town.cluster.play(&[], 10_000)?.near.frames / 10;
    // Of the 36 pairs of nodes, 21 have a node that holds something. Each end sends 25 a second.
    assert!(per_second < 26 * 2 * 25, "{per_second}");
    town.cluster.finish()
}

/// Writes for two minutes through the only node of a site in the next zone. Returns whether the partition
/// went to that zone.
fn follows_its_writer(turn_gap_ms: Option<u64>) -> Result<bool, Violation> {
    let Town { mut cluster, .. } = Town::new([2, 3, 1], 1)?;
    let zone = cluster.zone(ZoneId(1));
    let node = zone.iter().find(|it| cluster.site_of(*it) == NEXT_ZONE).expect("it has one");
    if let Some(gap_ms) = turn_gap_ms {
        cluster.inflict(Harm::Starve(gap_ms).on(node));
    }
    cluster.wait(10_000)?;
    let (began_ms, mut has_followed) = (cluster.now_ms(), false);
    while cluster.now_ms() - began_ms < 2 * MINUTE {
        cluster.try_put(node, 0)?.expect("every write is taken");
        cluster.wait(200)?;
        has_followed |= cluster.leader(0).is_some_and(|it| zone.contains(it));
    }
    cluster.heal();
    cluster.finish().map(|()| has_followed)
}

#[test]
fn a_partition_follows_its_writer_to_a_zone_whose_nodes_are_well() -> Result<(), Violation> {
    assert!(follows_its_writer(None)?);
    Ok(())
}

#[test]
fn a_partition_follows_its_writer_to_a_zone_although_the_writers_node_is_short_of_cpu() {
    let has_followed = follows_its_writer(Some(100)).unwrap();
    assert!(has_followed, "it has not followed its writer for two minutes");
}

/// The first of three zones is dark. Says whether a partition of the second follows its writer to the third.
fn follows_beside_a_dark_zone(is_one_more_dead: bool) -> Result<bool, Violation> {
    let mut town = Town::new([3, 3, 1], 1)?;
    town.cluster.move_to(0, NodeId(3))?;
    town.play(&[(NEXT_ZONE, 300)], MINUTE)?;
    town.cluster.inflict(Harm::Kill.on(town.cluster.zone(ZoneId(0))));
    if is_one_more_dead {
        town.cluster.inflict(Harm::Kill.on(NodeId(8)));
    }
    town.cluster.wait(5000)?;
    town.play(&[(SiteId(6), 300)], 5 * MINUTE)?;
    Ok(town.sites() == [SiteId(6)].into())
}

#[test]
fn a_partition_follows_its_writer_beside_a_dark_zone() -> Result<(), Violation> {
    assert!(follows_beside_a_dark_zone(false)?);
    Ok(())
}

mod known_issues {
    use super::*;

    /// Four of its leader's six keepers are dead, so no handoff to another zone can be listed.
    #[test]
    #[should_panic(expected = "it never followed")]
    fn a_partition_follows_its_writer_beside_a_dark_zone_and_a_dead_node() {
        assert!(follows_beside_a_dark_zone(true).unwrap(), "it never followed");
    }

    #[test]
    #[should_panic(expected = "it leads only")]
    fn a_spare_node_takes_its_share_although_the_busy_one_is_slow_again_and_again() {
        let share = share_after_slow_spells(9).unwrap();
        assert!(share >= 150 / 4, "it leads only {share}");
    }
}
