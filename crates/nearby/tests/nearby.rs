//! One node's reads from nearby, with a scripted node behind them.

use edgeward_nearby::{Nearby, Output, Setting};
use edgeward_schema::{Address, Answer, Catalog, Client, Failure, Operation, Recent, Response};
use edgeward_store::{Finding, Found, Item, Read, Version};
use edgeward_topology::{NodeId, Topology, TopologyFile};

const ME: NodeId = NodeId(0);
const FAR: NodeId = NodeId(3);

#[derive(Debug, PartialEq)]
enum Seen {
    AskedLeader,
    AskedOwnState(u64),
    /// A version, and its age.
    Answered(u64, u32),
    Failed(Failure),
}
use Seen::{Answered, AskedLeader, AskedOwnState, Failed};

struct Script {
    nearby: Nearby<()>,
    catalog: Catalog,
    now_ms: u64,
    is_serving: bool,
    /// Of every key that is found.
    expires_at_ms: Option<u64>,
    value_bytes: usize,
    /// The questions that are unanswered, the oldest first.
    asked: Vec<u64>,
}

impl Script {
    fn new() -> Self {
        let file = TopologyFile::grid([2, 3, 1], |_, _| 0, |it| (format!("{it}:1"), String::new()));
        let catalog = Catalog::founding(Topology::new(file).expect("it is a grid"));
        Self {
            nearby: Nearby::new(64 << 10),
            catalog,
            now_ms: 0,
            is_serving: true,
            expires_at_ms: None,
            value_bytes: 1,
            asked: vec![],
        }
    }

    /// With an answer for the key "a" at version 5, which was asked for at time zero.
    fn warm(leader: NodeId) -> Self {
        let mut script = Self::new();
        assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);
        assert_eq!(script.respond(0, Ok(5), leader), [Answered(5, 0)]);
        script
    }

    fn step(&mut self, input: impl FnOnce(&mut Nearby<()>, Setting)) -> Vec<Seen> {
        let (now_us, is_serving) = (self.now_ms * 1000, self.is_serving);
        input(&mut self.nearby, Setting { now_us, me: ME, catalog: &self.catalog, is_serving });
        let see = |output| match output {
            Output::Ask(number, _, request) => {
                self.asked.push(number);
                assert_eq!(request.origin, NodeId::NOBODY);
                match request.operation {
                    Operation::Recent(it) => AskedOwnState(it.at_least.0),
                    _ => AskedLeader,
                }
            }
            Output::Answer((), response) => match response.result {
                Ok(Answer::Recent(found, age_ms)) => Answered(found.version.0, age_ms),
                result => Failed(result.expect_err("it is no other answer")),
            },
        };
        std::iter::from_fn(|| self.nearby.poll()).map(see).collect()
    }

    fn read(&mut self, key: &str, max_age_ms: Option<u32>, at_least: u64) -> Vec<Seen> {
        let read = Read::Get { key: key.to_owned().into() };
        let recent = Recent { read, max_age_ms, at_least: Version(at_least) };
        let address = Address::new("local".into(), "p".into());
        self.step(|it, at| it.on_read((), Client::LOCAL, address, recent, at))
    }

    fn respond(&mut self, at: usize, version: Result<u64, Failure>, leader: NodeId) -> Vec<Seen> {
        let found = |version| {
            let item = Item {
                key: "a".into(),
                value: vec![0; self.value_bytes].into(),
                version,
                expires_at_ms: self.expires_at_ms,
            };
            Answer::Found(Found { version, finding: Finding::Item(Some(item)) })
        };
        let result = version.map(Version).map(found);
        let (number, response) =
            (self.asked.remove(at), Response { leader: Some(leader), successor: None, result });
        self.step(|it, at| it.on_response(number, &response, at))
    }

    fn wait_until(&mut self, now_ms: u64) -> Vec<Seen> {
        self.now_ms = now_ms;
        self.step(Nearby::on_time)
    }
}

#[test]
fn age_runs_from_the_question_however_late_its_answer_comes() {
    let mut script = Script::new();
    assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);
    script.wait_until(900);
    assert_eq!(script.read("a", Some(1000), 0), []);
    assert_eq!(script.read("a", Some(900), 0), [AskedLeader]);
    script.wait_until(5000);
    assert_eq!(script.respond(0, Ok(5), FAR), [Answered(5, 0), Answered(5, 901)]);
    assert_eq!(script.read("a", Some(6000), 0), [Answered(5, 5006)]);
    assert_eq!(script.read("a", Some(4000), 0), [AskedLeader]);
}

#[test]
fn no_age_to_spare_is_linearizable() {
    let mut script = Script::warm(ME);
    assert_eq!(script.read("a", Some(0), 0), [AskedLeader]);
    assert_eq!(script.read("a", Some(0), 0), [AskedLeader]);
}

#[test]
fn an_answer_that_comes_late_replaces_no_newer_one() {
    let mut script = Script::new();
    script.read("a", Some(0), 0);
    script.wait_until(100);
    script.read("a", Some(0), 0);
    script.respond(1, Ok(7), FAR);
    script.respond(0, Ok(5), FAR);
    assert_eq!(script.read("a", Some(10), 0), [Answered(7, 1)]);
}

#[test]
fn one_key_s_answer_vouches_for_the_others_only_at_their_version() {
    let mut script = Script::warm(FAR);
    for (now_ms, version, expected) in [(2000, 5, Answered(5, 1)), (4000, 6, AskedLeader)] {
        script.now_ms = now_ms;
        script.read("b", Some(0), 0);
        script.respond(0, Ok(version), FAR);
        assert_eq!(script.read("a", Some(1000), 0), [expected]);
    }
}

#[test]
fn nothing_else_vouches_for_a_key_that_may_be_due_to_expire() {
    let mut script = Script { expires_at_ms: Some(1500), ..Script::new() };
    for (now_ms, key) in [(0, "a"), (2000, "b")] {
        script.now_ms = now_ms;
        script.read(key, Some(1000), 0);
        script.respond(0, Ok(5), FAR);
    }
    assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);
}

#[test]
fn a_leader_reads_its_own_state_if_that_has_the_version() {
    let mut script = Script::warm(ME);
    script.wait_until(100);
    assert_eq!(script.read("b", Some(1000), 0), [AskedOwnState(5)]);
    assert_eq!(script.respond(0, Ok(6), ME), [Answered(6, 101)]);
    assert_eq!(script.read("c", Some(1000), 7), [AskedOwnState(7)]);
    assert_eq!(script.respond(0, Err(Failure::NoSuchPartition), ME), [AskedLeader]);

    let mut script = Script::new();
    assert_eq!(script.read("a", None, 3), [AskedOwnState(3)]);
    assert_eq!(script.respond(0, Ok(3), ME), [Answered(3, Recent::UNKNOWN_AGE)]);
    assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);
}

#[test]
fn only_a_later_question_shows_that_a_version_does_not_exist() {
    let mut script = Script::new();
    script.read("a", Some(1000), 0);
    assert_eq!(script.read("a", Some(1000), 6), []);
    assert_eq!(script.respond(0, Ok(5), FAR), [Answered(5, 0), AskedLeader]);
    assert_eq!(script.respond(0, Ok(5), FAR), [Failed(Failure::no_such_version(5, 14))]);
}

#[test]
fn a_repeated_read_is_renewed_three_times_and_a_single_one_never() {
    let mut script = Script::warm(FAR);
    assert_eq!(script.wait_until(600), []);
    assert_eq!(script.read("a", Some(1000), 0), [Answered(5, 601)]);
    for now_ms in [600, 1100, 1600] {
        assert_eq!(script.wait_until(now_ms), [AskedLeader]);
        assert_eq!(script.respond(0, Ok(now_ms), FAR), []);
        assert_eq!(script.wait_until(now_ms + 499), []);
    }
    assert_eq!(script.wait_until(2500), []);
    assert_eq!(script.read("a", Some(1000), 0), [Answered(1600, 901)]);
}

#[test]
fn an_outage_keeps_the_answer_and_a_refusal_ends_it() {
    let mut script = Script::warm(FAR);
    for (failure, expected) in
        [(Failure::TimedOut, Answered(5, 1)), (Failure::Finished, AskedLeader)]
    {
        script.read("a", Some(0), 0);
        assert_eq!(script.respond(0, Err(failure.clone()), FAR), [Failed(failure)]);
        assert_eq!(script.read("a", Some(1000), 0), [expected]);
    }
}

#[test]
fn nothing_from_before_a_fence_is_used() {
    let mut script = Script::warm(FAR);
    script.read("b", Some(1000), 0);
    script.catalog.fence("z1", "local", true);
    script.catalog.version += 1;
    assert_eq!(script.respond(0, Ok(5), FAR), [Answered(5, 0)]);
    assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);
    assert_eq!(script.read("b", Some(1000), 0), [AskedLeader]);
}

#[test]
fn nothing_is_kept_outside_a_keyspace_s_zones_or_given_by_a_node_that_does_not_serve() {
    let mut script = Script::new();
    script.catalog.keyspaces.get_mut("local").unwrap().zones = vec!["z1".into()];
    script.read("a", Some(1000), 0);
    script.respond(0, Ok(5), FAR);
    assert_eq!(script.nearby.next_due_us(), None);
    assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);

    let mut script = Script::warm(FAR);
    script.is_serving = false;
    assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);
}

#[test]
fn answers_leave_when_the_room_is_needed_or_after_an_hour() {
    let mut script = Script::warm(FAR);
    for key in 0..64 {
        script.read(&key.to_string(), Some(1000), 0);
        script.respond(0, Ok(5), FAR);
    }
    assert_eq!(script.read("a", Some(1000), 0), [AskedLeader]);
    assert_eq!(script.nearby.next_due_us(), Some(3_600_000_000));
    script.wait_until(3_600_000);
    assert_eq!(script.read("63", Some(u32::MAX), 0), [AskedLeader]);
}

#[test]
fn copies_of_a_large_answer_are_refused_beyond_their_time_and_small_ones_never() {
    for (value_bytes, served) in [(1_000_000, 200..210), (1000, 1000..1001)] {
        let mut script = Script { nearby: Nearby::new(64 << 20), value_bytes, ..Script::new() };
        let ask = |script: &mut Script| {
            Vec::from_iter((0..1000).flat_map(|_| script.read("a", Some(5000), 0)))
        };
        assert_eq!(ask(&mut script), [AskedLeader]);
        let waited = script.respond(0, Ok(5), FAR);
        script.now_ms = 1000;
        for seen in [waited, ask(&mut script)] {
            let refused = seen.iter().filter(|it| **it == Failed(Failure::Overloaded)).count();
            assert!(seen.len() == 1000 && served.contains(&(1000 - refused)), "{refused}");
        }
    }
}

#[test]
fn a_read_of_a_version_that_does_not_exist_buys_no_renewal() {
    let mut script = Script::warm(FAR);
    assert_eq!(script.read("a", Some(1000), 6), [AskedLeader]);
    assert_eq!(script.respond(0, Ok(5), FAR), [Failed(Failure::no_such_version(5, 14))]);
    assert_eq!(script.wait_until(2000), []);
}
