//! Timers and times to live after an outage whose length nobody has accepted.

use edgeward_store::timers::{self, Search};
use edgeward_store::*;

use crate::replica::*;

const OFF_MS: u64 = 3_600_000;

/// What the leader has counted since the start, and by how much most zones' clocks are ahead of that.
type Times = (u64, u64);

fn clock((counted_ms, lag_ms): Times) -> Clock {
    let (reached_ms, level) = (START_MS + counted_ms, Level::FIFTH);
    let vouched_ms = reached_ms + lag_ms;
    Clock { now_ms: vouched_ms, reached_ms, vouched_ms, level, ..Clock::default() }
}

fn write(replica: &mut Replica, (id, write): (RequestId, &Write), times: Times) {
    let body = Body::encode(write).expect("it fits");
    assert!(matches!(
        replica.apply(&Command::Write { id, body, clock: clock(times) }),
        Some(Ok(_))
    ));
    replica.reopen();
}

fn timer(id: RequestId, delay_ms: u64, name: &str) -> Action {
    Action::Put { key: timers::key("q", delay_ms, (id, 0)), value: text(name), ttl_ms: None }
}

/// The caller's clock is `ahead_ms` ahead of the time reached.
fn set(replica: &mut Replica, (name, delay_ms): (&str, u64), ahead_ms: u64, times: Times) {
    let id = RequestId::new(START_MS + times.0 + ahead_ms, delay_ms.into());
    write(replica, (id, &actions_only([timer(id, delay_ms, name)])), times);
}

/// Also gives the counted time at which to look again.
fn due(replica: &mut Replica, times: Times) -> (Vec<String>, Option<u64>) {
    let Clock { reached_ms: now_ms, vouched_ms, .. } = clock(times);
    let search = Search { queue: "q", now_ms, vouched_ms: Some(vouched_ms), after: None, limit: 9 };
    let sight =
        replica.state.timers(search, &mut replica.pages).ok().flatten().expect("it is open");
    let names = sight.due.iter().map(|it| String::from_utf8_lossy(&it.value).into());
    (names.collect(), sight.next_ms.map(|it| it - START_MS))
}

#[test]
fn a_new_timer_comes_after_its_delay_and_an_old_one_is_late_by_the_outage() {
    let mut replica = Replica::at(Level::FIFTH);
    for (name, delay_ms) in [("soon", 9000), ("among the new", OFF_MS + 5500)] {
        let id = replica.next_id();
        replica.act([timer(id, delay_ms, name)]);
    }
    set(&mut replica, ("new", 5000), OFF_MS, (0, OFF_MS));
    assert_eq!(due(&mut replica, (4999, OFF_MS)), (vec![], Some(5000)));
    assert_eq!(due(&mut replica, (5000, OFF_MS)).0, ["new"]);
    assert_eq!(due(&mut replica, (8999, OFF_MS)), (vec!["new".into()], Some(9000)));
    assert_eq!(due(&mut replica, (9000, OFF_MS)).0, ["soon", "new"]);
}

#[test]
fn neither_time_brings_a_timer_forward_by_itself() {
    let mut replica = Replica::at(Level::FIFTH);
    set(&mut replica, ("first", 5000), OFF_MS, (0, OFF_MS));
    set(&mut replica, ("second", 7000), 9 * OFF_MS, (0, 9 * OFF_MS));
    assert_eq!(due(&mut replica, (4999, 9 * OFF_MS)), (vec![], Some(5000)));
    assert_eq!(due(&mut replica, (6999, 9 * OFF_MS)).0, ["first"]);
    assert_eq!(due(&mut replica, (7000, 9 * OFF_MS)).0, ["first", "second"]);
    assert!(due(&mut replica, (60_000, OFF_MS - 56_000)).0.is_empty());
}

#[test]
fn a_caller_with_a_right_clock_gets_no_early_timer_from_fast_ones() {
    let mut replica = Replica::at(Level::FIFTH);
    set(&mut replica, ("fast", 1000), OFF_MS, (0, OFF_MS));
    set(&mut replica, ("right", OFF_MS + 2000), 0, (0, OFF_MS));
    assert_eq!(due(&mut replica, (OFF_MS + 1999, OFF_MS)).0, ["fast"]);
    assert_eq!(due(&mut replica, (OFF_MS + 2000, OFF_MS)).0, ["fast", "right"]);
}

#[test]
fn a_new_time_to_live_ends_once_both_times_have_come() {
    let lapse = |replica: &mut Replica, times| {
        let clock = clock(times);
        replica.apply(&Command::Lapse(Clock { now_ms: clock.reached_ms, ..clock }));
        replica.reopen();
        replica.value("k").is_some()
    };
    for expiry in [actions_only([put_for("k", 5000)]), Write::ExpirePartition(Some(5000))] {
        let mut replica = Replica::at(Level::FIFTH);
        replica.act([Action::Put { key: text("k"), value: text("v"), ttl_ms: None }]);
        write(&mut replica, (RequestId::new(START_MS + OFF_MS, 1), &expiry), (0, OFF_MS));
        assert_eq!(replica.state.next_lapse_ms(), Some(START_MS + 5000));
        assert!(lapse(&mut replica, (4999, 9 * OFF_MS)), "the clocks ended it");
        assert!(lapse(&mut replica, (60_000, OFF_MS - 56_000)), "the time reached ended it");
        assert_eq!(replica.state.next_lapse_ms(), Some(START_MS + 61_000));
        assert!(!lapse(&mut replica, (61_000, OFF_MS - 56_000)));
    }
}

#[test]
fn a_state_with_new_timers_asks_for_an_agreed_time_and_then_forgets_their_lag() {
    let mut replica = Replica::at(Level::FIFTH);
    set(&mut replica, ("new", OFF_MS), OFF_MS, (0, OFF_MS));
    assert_eq!(replica.state.next_expiry_ms(), Some(0));
    replica.tick(OFF_MS);
    assert_eq!(replica.state.next_expiry_ms(), None);
    assert!(due(&mut replica, (2 * OFF_MS - 1, 9 * OFF_MS)).0.is_empty());
}

mod known_issues {
    use super::*;

    /// Its request had no ID, so its key bears the nodes' time.
    #[test]
    #[should_panic(expected = "it is late")]
    fn a_timer_that_was_set_by_fast_clocks_comes_on_time_once_they_are_mended() {
        let mut replica = Replica::at(Level::FIFTH);
        set(&mut replica, ("new", 5000), OFF_MS, (0, OFF_MS));
        replica.tick(5000);
        assert_eq!(due(&mut replica, (5000, 0)).0, ["new"], "it is late");
    }
}
