//! What the table of cases leaves out: the client's own pauses, new topologies, and error texts.

use super::cases::topology;
use super::world::{Outcome, World, success};
use super::*;

fn world_with_a_call() -> World {
    let mut world = World::new(&topology(), "s0", 0);
    world.learn("p", 3, None);
    world.start("a", "put", "p", 3000);
    world.run(1);
    world
}

fn outcome(world: &mut World) -> Outcome {
    world.run(1);
    world.calls["a"][0].outcome.lock().unwrap().take()
}

#[test]
fn the_clients_own_pause_is_not_held_against_the_node() {
    let mut world = world_with_a_call();
    world.node(3).silent = true;
    world.run(10);
    world.now += Duration::from_millis(500);
    world.run(1);
    assert_eq!(world.dispatcher.stats().silences, 0);
}

#[test]
fn an_answer_that_came_while_the_client_was_paused_is_read_before_the_call_fails() {
    let mut world = world_with_a_call();
    world.now += Duration::from_secs(15);
    world.run(1);
    world.reply("a", None, &success(None));
    assert!(outcome(&mut world).unwrap().is_ok());
}

#[test]
fn a_starved_client_does_not_start_its_handshakes_again_for_ever() {
    let mut world = World::new(&topology(), "s0", 0);
    (0..12).for_each(|node| world.node(node).silent = true);
    world.dispatcher.reconnect(world.now);
    world.run(50);
    let opening = world.node(0).stream.unwrap();
    for _ in 0..10 {
        world.now += Duration::from_secs(1);
        world.run(1);
    }
    assert_eq!(world.node(0).stream, Some(opening));
}

#[test]
fn a_call_that_no_node_answers_lists_its_attempts() {
    let mut world = world_with_a_call();
    world.run(3100);
    let error = outcome(&mut world).unwrap().unwrap_err();
    let hedge = world.calls["a"][0].attempts[1].0;
    assert!(went_unanswered(&error), "{error}");
    assert!(error.message.contains(&format!("sent to n3 at 0 ms, n{hedge} at 100")), "{error}");
}

#[test]
fn a_call_that_had_no_credit_counts_as_unanswered_only_if_it_was_sent_in_the_end() {
    for (has_room, pause_ms) in [(false, 0), (true, 0), (true, 1200)] {
        let is_sent = has_room && pause_ms == 0;
        let mut world = World::new(&topology(), "s0", 0);
        let grant = |world: &mut World, call_limit| {
            for node in 0..12 {
                world.node(node).call_limit = call_limit;
                world.say(node, ReplyBatch::default());
            }
        };
        grant(&mut world, Some(0));
        world.start("a", "put", "p", 3000);
        world.run(1600);
        world.freeze(pause_ms);
        grant(&mut world, if has_room { None } else { Some(0) });
        world.run(1500);
        let error = outcome(&mut world).unwrap().unwrap_err();
        assert_eq!((error.reason(), went_unanswered(&error)), (Reason::Overloaded, is_sent));
    }
}

#[test]
fn streams_that_are_ended_over_one_call_do_not_end_the_calls_that_wait() {
    let mut world = world_with_a_call();
    for node in 0..4 {
        let id = world.node(node).stream.take().unwrap();
        world.dispatcher.handle_closed(world.now, id, Error::new(Reason::Malformed, "bad text"));
    }
    assert!(outcome(&mut world).is_none());
}

#[test]
fn a_large_write_is_not_hedged_around_a_stall() {
    let mut world = World::new(&topology(), "s0", 0);
    let partition = "p".repeat(5000);
    world.learn(&partition, 3, None);
    world.node(3).silent = true;
    world.start("a", "put", &partition, 3000);
    world.run(100);
    assert_eq!(world.calls["a"][0].attempts.len(), 1);
}

#[test]
fn a_call_is_sent_only_once_while_its_reply_arrives() {
    let mut world = world_with_a_call();
    world.node(3).silent = true;
    for _ in 0..50 {
        let id = world.node(3).stream.unwrap();
        world.dispatcher.handle_heard(world.now, id, None);
        world.run(50);
    }
    assert_eq!(world.calls["a"][0].attempts.len(), 1);
}

#[test]
fn calls_follow_a_new_topology() {
    let mut world = world_with_a_call();
    let mut changed = topology();
    changed.zones[0].sites[1].nodes[1].id = 12;
    world.dispatcher.set_topology(world.now, &changed, "s0").unwrap();
    world.run(10);
    world.reply("a", Some(2), &success(Some(12)));
    world.start("b", "put", "p", 3000);
    world.run(1);
    assert_eq!(world.calls["b"][0].attempts[0].0, 12);
    assert!(world.node(3).stream.is_none());
}
