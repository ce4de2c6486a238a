//! One node polls clocks that are wrong in various ways.

use super::*;

const EPOCH_MS: u64 = 1_800_000_000_000;
const MINUTE: i64 = 60_000;
const WEEK: i64 = 7 * 86_400_000;
/// How wrong each clock of a zone is, or `None` for a node that does not answer.
type Zone = [Option<i64>; 3];
const RIGHT: Zone = [Some(0); 3];
const DARK: Zone = [None; 3];

/// Node 0 and its monotonic clock, which is also the true time.
struct Bench(AgreedTime, Instant);

fn wrong(error_ms: i64) -> Zone {
    [Some(error_ms); 3]
}

fn read(instant: Instant, error_ms: i64) -> Now {
    Now { instant, unix_ms: (EPOCH_MS + instant.0 / 1000).saturating_add_signed(error_ms) }
}

impl Bench {
    fn start(error_ms: i64) -> Self {
        Self(AgreedTime::new(NodeId(0), read(Instant(0), error_ms)), Instant(0))
    }

    fn agreed(zones: usize) -> Self {
        let mut bench = Self::start(0);
        assert_eq!(bench.poll(&vec![RIGHT; zones]), Some(0));
        bench
    }

    /// Begins a poll, and returns the replies of peers that have no agreed time themselves.
    fn ask(&mut self, zones: &[Zone]) -> Vec<(NodeId, TimeReply)> {
        self.1 = self.1 + POLL_EVERY;
        let nodes = |zone: u16| (0..3).map(|at| NodeId(zone * 3 + at)).collect();
        let now = read(self.1, zones[0][0].expect("this node runs"));
        let asked = self.0.poll(now, || (0..zones.len() as u16).map(nodes).collect());
        let reply = |node: NodeId| {
            let now = read(self.1 + ms(20), zones.as_flattened()[node.index()]?);
            Some((node, AgreedTime::new(node, now).reply(self.1.0, now)))
        };
        asked.into_iter().filter_map(reply).collect()
    }

    /// Returns the error of the agreed time, if there is one.
    fn deliver(&mut self, replies: Vec<(NodeId, TimeReply)>, after: Duration) -> Option<i64> {
        self.1 = self.1 + after;
        replies.into_iter().for_each(|(from, reply)| self.0.handle_reply(from, reply, self.1));
        let error_ms = self.0.now_ms(self.1) as i64 - read(self.1, 0).unix_ms as i64;
        self.0.is_agreed().then_some(error_ms)
    }

    fn poll(&mut self, zones: &[Zone]) -> Option<i64> {
        let replies = self.ask(zones);
        self.deliver(replies, ms(40))
    }

    /// The peers' agreed times are their wall clocks, and last jumped so long ago.
    fn poll_running(&mut self, zones: &[Zone], since_jump_ms: Option<u64>) -> Option<i64> {
        let running = |(from, it): (NodeId, TimeReply)| {
            (from, TimeReply { agreed_ms: Some(it.wall_ms), since_jump_ms, ..it })
        };
        let replies = self.ask(zones).into_iter().map(running).collect();
        self.deliver(replies, ms(40))
    }

    /// Its disk has the true time, and it has only just started when it first polls.
    fn restart(error_ms: i64) -> Self {
        let mut time = AgreedTime::new(NodeId(0), read(Instant(0) + POLL_EVERY, error_ms));
        time.on_restart(Some(EPOCH_MS), Instant(0));
        Self(time, Instant(0))
    }

    /// The jump that it refuses, to the nearest minute.
    fn refused(&self) -> Option<i64> {
        let (by_ms, _) = self.0.refused_jump(self.1)?;
        Some((by_ms + MINUTE / 2).div_euclid(MINUTE) * MINUTE)
    }

    /// The error of the time that it vouches for.
    fn vouched(&self) -> Option<i64> {
        Some(self.0.vouched_ms(self.1)? as i64 - read(self.1, 0).unix_ms as i64)
    }

    fn accept(&mut self, error_ms: i64) {
        self.0.accept(read(self.1, error_ms).unix_ms, self.1);
    }
}

#[test]
fn among_many_zones_a_sample_only_calls_for_a_poll_of_all() {
    let mut bench = Bench::agreed(3);
    assert_eq!(bench.ask(&[RIGHT; 24]).len(), 2 + 3 * SAMPLED_ZONES);
    for (wrong_zones, error_ms) in [(11, 0), (13, MINUTE - 1000)] {
        let mut zones = [RIGHT; 24];
        zones[24 - wrong_zones..].fill(wrong(MINUTE - 1000));
        let errors = [(); 8].map(|()| bench.poll(&zones));
        assert_eq!((errors[0], errors.into_iter().max()), (Some(0), Some(Some(error_ms))));
        (0..2).for_each(|_| _ = bench.poll(&[RIGHT; 24]));
    }
}

#[test]
fn no_minority_of_zones_moves_it_even_if_the_others_are_dark() {
    for bad in [WEEK, -WEEK, MINUTE / 2, -MINUTE / 2].map(wrong) {
        for zones in [
            &[bad, RIGHT, RIGHT][..],
            &[RIGHT, bad, RIGHT],
            &[bad, RIGHT, DARK],
            &[RIGHT, bad, DARK],
            &[bad, DARK, DARK],
            &[bad, RIGHT],
            &[bad, bad, RIGHT, RIGHT],
            &[bad, bad, DARK, DARK, DARK],
        ] {
            assert_eq!(Bench::agreed(zones.len()).poll(zones), Some(0), "{zones:?}");
        }
    }
}

#[test]
fn no_minority_of_a_zone_speaks_for_it() {
    let one_wrong = [Some(MINUTE / 2), Some(0), None];
    assert_eq!(Bench::agreed(1).poll(&[one_wrong]), Some(0));
    assert_eq!(Bench::agreed(3).poll(&[one_wrong, wrong(MINUTE / 2), one_wrong]), Some(0));
}

#[test]
fn it_follows_most_zones_there_and_back_by_under_a_minute() {
    for error_ms in [MINUTE - 1000, 1000 - MINUTE] {
        let mut bench = Bench::agreed(3);
        assert_eq!(bench.poll(&[RIGHT, wrong(error_ms), wrong(error_ms)]), Some(error_ms));
        assert_eq!(bench.poll(&[wrong(error_ms), RIGHT, RIGHT]), Some(0));
    }
}

#[test]
fn a_node_that_starts_in_a_wrong_zone_agrees_only_with_most_zones() {
    for error_ms in [WEEK, -WEEK] {
        let mut bench = Bench::start(error_ms);
        assert_eq!(bench.poll(&[wrong(error_ms), DARK, DARK]), None);
        assert_eq!(bench.poll(&[wrong(error_ms), RIGHT, DARK]), None);
        assert_eq!(bench.poll(&[wrong(error_ms), RIGHT, RIGHT]), Some(0));
    }
}

#[test]
fn a_node_that_starts_cut_off_takes_a_peers_agreed_time() {
    let mut bench = Bench::start(WEEK);
    bench.ask(&[wrong(WEEK), DARK, DARK]);
    let reply = Bench::agreed(3).0.reply(bench.1.0, read(bench.1 + ms(20), WEEK));
    assert_eq!(bench.deliver(vec![(NodeId(1), reply)], ms(40)), Some(0));
}

#[test]
fn an_empty_disk_learns_from_a_peer_what_time_has_come() {
    let (mut bench, mut peer) = (Bench::start(-WEEK), Bench::start(-WEEK));
    peer.0.on_restart(Some(EPOCH_MS), Instant(0));
    bench.ask(&[wrong(-WEEK), DARK, DARK]);
    let reply = peer.0.reply(bench.1.0, read(bench.1, -WEEK));
    assert_eq!(bench.deliver(vec![(NodeId(1), reply)], ms(0)), None);
    assert_eq!(bench.0.reached_ms(bench.1), Some(read(bench.1, 0).unix_ms));
}

#[test]
fn replies_that_waited_for_a_paused_node_do_not_set_it_back() {
    let mut bench = Bench::agreed(3);
    let replies = bench.ask(&[RIGHT; 3]);
    assert_eq!(bench.deliver(replies, ms(60_000)), Some(0));
    assert_eq!(bench.refused(), None);
}

#[test]
fn zones_that_were_wrong_one_after_the_other_are_no_majority() {
    let mut bench = Bench::agreed(3);
    let late = bench.ask(&[RIGHT, wrong(MINUTE / 2), DARK]);
    bench.ask(&[wrong(MINUTE / 2), DARK, DARK]);
    assert_eq!(bench.deliver(late, ms(40)), Some(0));
}

#[test]
fn it_refuses_a_jump_for_as_long_as_that_lasts() {
    for error_ms in [WEEK, -WEEK, 2 * MINUTE] {
        let mut bench = Bench::agreed(3);
        for zones in [[RIGHT, wrong(error_ms), wrong(error_ms)], [wrong(error_ms); 3]] {
            assert_eq!((bench.poll(&zones), bench.refused()), (Some(0), Some(error_ms)));
        }
        let replies = bench.ask(&[wrong(error_ms); 3]);
        assert_eq!(bench.refused(), Some(error_ms), "a poll that has only begun ends no alert");
        bench.deliver(replies, ms(40));
        assert_eq!((bench.poll(&[RIGHT; 3]), bench.refused()), (Some(0), None));
    }
}

#[test]
fn an_operator_accepts_only_a_jump_to_the_time_that_they_give() {
    for error_ms in [WEEK, -WEEK] {
        let (mut bench, zones) = (Bench::agreed(3), [wrong(error_ms); 3]);
        bench.accept(error_ms + 2 * MINUTE);
        assert_eq!(bench.poll(&zones), Some(0));
        bench.accept(error_ms + MINUTE / 2);
        assert_eq!((bench.deliver(vec![], ms(0)), bench.refused()), (Some(error_ms), None));
        assert_eq!((bench.poll(&[RIGHT; 3]), bench.refused()), (Some(error_ms), Some(-error_ms)));
    }
}

#[test]
fn a_node_that_was_suspended_follows_peers_that_counted_the_time_which_it_missed() {
    for own_clock in [Some(0), Some(WEEK)] {
        let zones = [[own_clock, Some(WEEK), Some(WEEK)], wrong(WEEK), wrong(WEEK)];
        for since_jump_ms in [None, Some(2 * WEEK as u64)] {
            let mut bench = Bench::agreed(3);
            assert_eq!(
                (bench.poll_running(&zones, since_jump_ms), bench.refused()),
                (Some(WEEK), None)
            );
        }
        let mut bench = Bench::agreed(3);
        assert_eq!(bench.poll_running(&zones, Some(MINUTE as u64)), Some(0), "they jumped instead");
    }
}

#[test]
fn a_node_that_restarts_during_a_jump_waits_for_a_peer_that_kept_the_time() {
    let mut bench = Bench::restart(WEEK);
    let mut replies = bench.ask(&[wrong(WEEK); 3]);
    let (last, reply) = replies.pop().unwrap();
    assert_eq!(bench.deliver(replies, ms(0)), None);
    let reply = TimeReply { agreed_ms: Some(read(bench.1 + ms(20), 0).unix_ms), ..reply };
    assert_eq!(
        (bench.deliver(vec![(last, reply)], ms(40)), bench.refused()),
        (Some(0), Some(WEEK))
    );
}

#[test]
fn a_cluster_that_was_off_only_vouches_for_its_clocks_until_an_operator_accepts_them() {
    for zones in
        [[wrong(WEEK); 3], [wrong(WEEK), wrong(WEEK), DARK], [RIGHT, wrong(WEEK), wrong(WEEK)]]
    {
        let mut bench = Bench::restart(zones[0][0].unwrap());
        assert_eq!([(); 3].map(|()| bench.poll(&zones)), [None; 3]);
        assert_eq!((bench.vouched(), bench.refused()), (Some(WEEK), Some(WEEK)));
        assert_eq!(bench.0.lapsed_ms(bench.1), Some(read(bench.1, 0).unix_ms));
        bench.accept(WEEK);
        assert_eq!(
            (bench.poll(&zones), bench.vouched(), bench.refused()),
            (Some(WEEK), None, None)
        );
    }
    assert_eq!(Bench::restart(0).poll(&[RIGHT, RIGHT, DARK]), Some(0));
}

#[test]
fn clocks_that_were_vouched_for_and_are_then_mended_need_no_operator() {
    let mut bench = Bench::restart(WEEK);
    assert_eq!(bench.poll(&[wrong(WEEK); 3]), None);
    assert_eq!((bench.poll(&[wrong(5 * MINUTE); 3]), bench.vouched()), (None, Some(5 * MINUTE)));
    assert_eq!((bench.poll(&[RIGHT; 3]), bench.vouched(), bench.refused()), (Some(0), None, None));
}

#[test]
fn small_steps_are_followed_for_a_minute_in_all() {
    for step_ms in [25_000, -25_000] {
        let mut bench = Bench::agreed(3);
        let errors = [1, 2, 3, 4].map(|steps| bench.poll(&[wrong(steps * step_ms); 3]));
        assert_eq!(errors, [1, 2, 2, 2].map(|steps| Some(steps * step_ms)));
        assert!(bench.refused().is_some());
        assert_eq!((bench.poll(&[RIGHT; 3]), bench.refused()), (Some(0), None));
    }
}

#[test]
fn drift_is_followed_for_ever() {
    let mut bench = Bench::agreed(3);
    for error_ms in (0..30_000).map(|polls| 5 * polls) {
        assert!(bench.poll(&[wrong(error_ms); 3]).unwrap().abs_diff(error_ms) < 30);
    }
}

#[test]
fn a_node_that_is_frozen_again_and_again_follows_its_peers() {
    let mut bench = Bench::agreed(3);
    for missed_ms in (1..=5).map(|times| 40_000 * times) {
        assert_eq!(bench.poll_running(&[wrong(missed_ms); 3], None), Some(missed_ms));
    }
}

#[test]
fn a_cluster_that_starts_with_clocks_behind_its_disks_follows_their_correction() {
    let mut bench = Bench::restart(-WEEK);
    assert_eq!((bench.poll(&[wrong(-WEEK); 3]), bench.refused()), (None, Some(-WEEK)));
    assert_eq!((bench.poll(&[RIGHT; 3]), bench.refused()), (Some(0), None));
}

#[test]
fn a_node_that_is_alone_only_vouches_for_a_jump_ahead() {
    let (mut time, mut at) = (AgreedTime::new(NodeId(0), read(Instant(0), 0)), Instant(0));
    for (error_ms, reached_ms, is_vouched) in
        [(0, 0, false), (WEEK, 0, true), (0, 0, false), (-WEEK, -WEEK, false)]
    {
        time.poll(read(at, error_ms), || vec![vec![NodeId(0)]]);
        assert_eq!(time.reached_ms(at), Some(read(at, reached_ms).unix_ms));
        assert_eq!(time.vouched_ms(at), is_vouched.then_some(read(at, error_ms).unix_ms));
        at = at + POLL_EVERY;
    }
}

#[test]
fn a_zone_that_restarts_alone_keeps_the_time_that_its_hosts_have_counted() {
    let restart = |inherited_ms, clocks_ms| {
        let mut bench = Bench::restart(clocks_ms);
        bench.0.on_restart(Some(read(Instant(0), inherited_ms).unix_ms), Instant(0));
        bench.0.inherit(read(Instant(0), inherited_ms).unix_ms, Instant(0));
        bench
    };
    for (inherited_ms, zones, agreed_ms) in [
        (0, [RIGHT, DARK, DARK], Some(0)),
        (0, [wrong(500), DARK, DARK], Some(0)),
        (-MINUTE / 2, [RIGHT, DARK, DARK], None),
        (0, [wrong(MINUTE / 2), DARK, DARK], None),
        (0, [wrong(WEEK), DARK, DARK], None),
        (MINUTE / 2, [RIGHT, DARK, DARK], None),
        (WEEK, [RIGHT, DARK, DARK], None),
        (WEEK, [[Some(WEEK), Some(0), Some(0)], DARK, DARK], None),
        (WEEK, [[Some(WEEK), None, None], DARK, DARK], None),
        (WEEK, [wrong(WEEK), RIGHT, RIGHT], None),
    ] {
        let mut bench = restart(inherited_ms, zones[0][0].unwrap());
        assert_eq!(bench.poll(&zones), None, "a peer may yet answer");
        assert_eq!(bench.poll(&zones), agreed_ms, "{inherited_ms} among {zones:?}");
    }
}
