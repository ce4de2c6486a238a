//! One request ID of a client's, sent by several subjects with both kinds of token.

use edgeward_store::limits::*;
use edgeward_store::*;

use self::Token::{Player, Server};
use crate::replica::*;

/// With the subject that holds it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Token {
    Server(u64),
    Player(u64),
}

impl Token {
    fn subject(self) -> u64 {
        let (Server(subject) | Player(subject)) = self;
        subject
    }

    /// What the frontend makes of the one ID that these tests use.
    fn translate(self) -> (RequestId, Sender) {
        let subject = self.subject();
        let private = RequestId::PRIVATE_BITS | u128::from(subject) << 64;
        let [shared, private] = [0, private].map(|it| RequestId::new(START_MS, it));
        let (id, other_id) =
            if self == Server(subject) { (shared, private) } else { (private, shared) };
        (id, Sender { subject, other_id })
    }

    fn send(self, replica: &mut Replica, write: &Write) -> Outcome {
        let (id, sender) = self.translate();
        let mut body = Body::encode(write)?;
        body.set_sender(Some(sender));
        replica.send(id, body)
    }

    fn pay(self, replica: &mut Replica) -> Outcome {
        self.send(replica, &actions_only([add("gold", 25)]))
    }

    fn look_up(self, replica: &mut Replica) -> Result<Option<Outcome>, Rejection> {
        let (id, sender) = self.translate();
        match replica.read(&Read::OutcomeFor(id, sender))?.finding {
            Finding::Outcome(outcome) => Ok(outcome),
            other => panic!("a lookup gave {other:?}"),
        }
    }
}

#[test]
fn a_server_that_repeats_anothers_write_still_finds_its_result_as_a_player() {
    let mut replica = Replica::new();
    let first = Server(1).pay(&mut replica);
    assert_eq!(Server(3).pay(&mut replica), first);
    replica.reopen();
    assert_eq!(Player(3).pay(&mut replica), first, "it applied twice");
    assert_eq!(Player(3).look_up(&mut replica), Ok(Some(first)));
}

#[test]
fn a_servers_write_is_not_made_again_by_a_player_who_may_have_been_repeating_it() {
    let mut replica = Replica::new();
    let first = Server(1).pay(&mut replica);
    assert_eq!(Player(3).pay(&mut replica), Err(Rejection::MadeByAnother));
    assert_eq!(Player(3).look_up(&mut replica), Ok(None));
    assert_eq!(Server(3).pay(&mut replica), first);
    // For any other write the ID is still the player's own.
    let other = Player(5).send(&mut replica, &actions_only([add("gold", 1)]));
    assert_eq!(other.unwrap().results, [ActionResult::Added { sum: 26 }]);
}

#[test]
fn what_a_server_began_as_a_player_is_found_by_other_servers() {
    let mut replica = Replica::new();
    let first = Player(3).pay(&mut replica);
    assert_eq!(Server(3).pay(&mut replica), first);
    assert_eq!(Server(1).pay(&mut replica), first, "it applied twice");
}

#[test]
fn below_level_5_a_log_applies_a_players_write_again_for_another_subject() {
    let mut replica = Replica::at(Level::FOURTH);
    let first = Player(3).pay(&mut replica);
    assert_eq!(Player(3).pay(&mut replica), first);
    for (token, version) in [(Player(5), 2), (Server(1), 3)] {
        assert_eq!(token.look_up(&mut replica), Ok(None));
        assert_eq!(token.pay(&mut replica).unwrap().version, Version(version));
    }
}

#[test]
fn a_players_write_is_made_by_nobody_else_under_its_id() {
    let mut replica = Replica::at(Level::FIFTH);
    let first = Player(3).pay(&mut replica);
    replica.reopen();
    for token in [Player(5), Server(1), Server(1), Player(1), Server(7)] {
        assert_eq!(token.pay(&mut replica), Err(Rejection::MadeByAnother), "{token:?}");
    }
    assert_eq!(Server(1).look_up(&mut replica), Err(Rejection::MadeByAnother));
    assert!([Player(3), Server(3)].iter().all(|it| it.pay(&mut replica) == first));
    assert_eq!(replica.value("gold"), Some(text("25")));
}

#[test]
fn a_player_that_is_first_uses_up_nobodys_id() {
    let mut replica = Replica::at(Level::FIFTH);
    Player(3).send(&mut replica, &actions_only([add("gold", 1)])).unwrap();
    assert_eq!(Player(5).send(&mut replica, &actions_only([add("gold", 2)])).unwrap().version.0, 2);
    assert_eq!(Server(1).look_up(&mut replica), Ok(None));
    assert_eq!(Server(1).pay(&mut replica).unwrap().version, Version(3));
}

#[test]
fn a_write_that_a_player_sends_before_it_can_change_anything_is_still_a_servers_to_make() {
    let conditions = vec![Condition { key: text("debt"), test: Test::Exists }];
    let collect = Write::Transaction(Transaction { conditions, actions: vec![delete("debt")] });
    for early in [actions_only([add("gold", 25)]), collect] {
        let mut replica = Replica::at(Level::FIFTH);
        replica.act([put("gold", "no number")]);
        Player(3).send(&mut replica, &early).ok();
        assert_eq!(replica.act([put("gold", "0"), put("debt", "9")]).version, Version(2));
        assert_eq!(Server(1).send(&mut replica, &early).unwrap().version, Version(3));
    }
}

#[test]
fn a_players_trade_is_decided_for_nobody_else_under_its_id() {
    let mut replica = Replica::at(Level::FIFTH);
    let mut decide = |token: Token, fingerprint, verdict| {
        let (attempt, (id, sender)) = (replica.next_id(), token.translate());
        let holders = vec![Party { keyspace: "local".into(), name: text("other") }];
        let step = TradeStep::Decide(Decision { attempt, fingerprint, holders, verdict });
        // The decider's own part changes nothing.
        let mut body = Body::of_trade(Some(&Body::encode(&actions_only([get("gold")]))?), step);
        body.set_sender(Some(sender));
        replica.send(id, body).map(|it| it.failed_condition)
    };
    let prepared = || Verdict::Prepared(Prepared::default());
    assert_eq!(decide(Player(9), 7, Verdict::Failed(0)), Ok(Some(0)));
    assert_eq!(decide(Player(3), 7, prepared()), Ok(None));
    assert_eq!(decide(Player(5), 7, prepared()), Err(Rejection::MadeByAnother));
    assert_eq!(decide(Player(5), 8, prepared()), Ok(None));
    assert_eq!(decide(Server(1), 7, Verdict::Failed(0)), Err(Rejection::MadeByAnother));
}

/// Every order of five attempts by three subjects.
#[test]
fn one_write_under_one_id_applies_once_whoever_sends_it() {
    let tokens = [Server(1), Player(1), Server(3), Player(3), Server(5), Player(5)];
    for order in 0..6_usize.pow(5) {
        let attempts = [0, 1, 2, 3, 4].map(|at| tokens[order / 6_usize.pow(at) % 6]);
        let mut replica = Replica::at(Level::FIFTH);
        let first = attempts[0].pay(&mut replica);
        for (at, token) in attempts.into_iter().enumerate().skip(1) {
            if order % 7 == at {
                replica.reopen();
            }
            let outcome = token.pay(&mut replica);
            let is_owed = token.subject() == attempts[0].subject()
                || matches!((attempts[0], token), (Server(_), Server(_)));
            let was_server = attempts[..=at].contains(&Server(token.subject()));
            let is_right = match outcome {
                Err(Rejection::MadeByAnother) => !is_owed,
                outcome => outcome == first && (is_owed || was_server),
            };
            assert!(is_right && replica.state.version() == Version(1), "{at} of {attempts:?}");
        }
    }
}

#[test]
fn a_result_that_does_not_fit_the_budget_twice_still_applies_once() {
    let write = actions_only([add("gold", 25), get("large")]);
    for [first, second, third] in
        [[Server(1), Server(3), Player(3)], [Player(3), Server(3), Server(1)]]
    {
        let mut replica = Replica::new();
        replica.act([put("large", vec![7; MAX_VALUE_BYTES])]);
        let result = first.send(&mut replica, &write);
        while replica.write(&actions_only([get("large")])).is_ok() {}
        assert!(second.send(&mut replica, &write) == result);
        assert_eq!(third.send(&mut replica, &write), Err(Rejection::MadeByAnother));
        assert_eq!(third.look_up(&mut replica), Err(Rejection::MadeByAnother));
        assert!([first, second].iter().all(|it| it.send(&mut replica, &write) == result));
        assert_eq!(replica.value("gold"), Some(text("25")));
    }
}

/// The same below level 5, whose logs are still replayed. An attempt may apply only if no earlier one was a
/// server's or its own subject's, or if it is a server's and all earlier ones were other subjects' as players.
#[test]
fn only_a_write_that_no_earlier_attempt_can_stand_for_is_applied() {
    let tokens = [Server(1), Player(1), Server(3), Player(3), Server(5), Player(5)];
    for order in 0..6_usize.pow(5) {
        let attempts = [0, 1, 2, 3, 4].map(|at| tokens[order / 6_usize.pow(at) % 6]);
        let (mut replica, mut results) = (Replica::new(), Vec::<(Token, Written)>::new());
        for (at, token) in attempts.into_iter().enumerate() {
            let is_repeat = |it: &Token| matches!(it, Server(_)) || it.subject() == token.subject();
            let (before, is_new) = (replica.state.version(), !attempts[..at].iter().any(is_repeat));
            let outcome = token.pay(&mut replica);
            assert_eq!(replica.state.version() > before, is_new, "{at} of {attempts:?}");
            if order % 7 == at {
                replica.reopen();
            }
            let was_server = attempts[..=at].contains(&Server(token.subject()));
            let own = results.iter().find(|(by, _)| by.subject() == token.subject());
            match (outcome, own) {
                (outcome, Some((_, first))) => {
                    assert_eq!(outcome.as_ref(), Ok(first), "{attempts:?}");
                }
                (Ok(written), None) if is_new || was_server => results.push((token, written)),
                (outcome, None) => {
                    assert!(!was_server, "{at} of {attempts:?}");
                    assert_eq!(outcome, Err(Rejection::MadeByAnother), "{at} of {attempts:?}");
                }
            }
        }
    }
}

/// Replicas drop forgotten results at different times, and would differ in what they found there.
#[test]
fn an_other_id_from_another_time_is_ignored() {
    let mut replica = Replica::new();
    Server(1).pay(&mut replica).unwrap();
    replica.tick(2 * RETENTION_MS);
    let mut body = Body::encode(&actions_only([add("gold", 25)])).unwrap();
    body.set_sender(Some(Player(3).translate().1));
    let id = replica.next_id();
    assert_eq!(replica.send(id, body).unwrap().version, Version(2));
}

impl Token {
    /// Holds keys for the trade with this fingerprint, and lets them go.
    fn prepare(self, replica: &mut Replica, fingerprint: u64) -> Result<(), Rejection> {
        let (attempt, (id, sender)) = (replica.next_id(), self.translate());
        let decider = Party { keyspace: "local".into(), name: text("other") };
        let request = Some(TradeRequest {
            id,
            sender: Some(sender),
            fingerprint,
            manner: Default::default(),
        });
        let step = TradeStep::Prepare { decider, others: Vec::new(), request };
        let part = Body::encode(&actions_only([add("gold", 25)]))?;
        let outcome = replica.send(attempt, Body::of_trade(Some(&part), step));
        replica.send(attempt, Body::of_trade(None, TradeStep::Release)).ok();
        replica.reopen();
        outcome.map(drop)
    }
}

#[test]
fn a_holder_keeps_an_id_for_its_trade_and_a_player_takes_only_its_own() {
    let mut replica = Replica::at(Level::FOURTH);
    assert_eq!(Player(5).prepare(&mut replica, 8), Ok(()));
    for token in [Server(1), Server(3), Player(3)] {
        assert_eq!(token.prepare(&mut replica, 7), Ok(()), "{token:?}");
        assert_eq!(token.prepare(&mut replica, 8), Err(Rejection::RequestIdReused));
        assert_eq!(token.pay(&mut replica), Err(Rejection::RequestIdReused));
        assert_eq!(token.look_up(&mut replica), Ok(None));
    }
    assert_eq!(Player(7).prepare(&mut replica, 7), Err(Rejection::MadeByAnother));
    assert!(Player(7).pay(&mut replica).is_ok());
    assert_eq!(Player(7).prepare(&mut replica, 9), Err(Rejection::RequestIdReused));
}

#[test]
fn a_holder_knows_its_ids_for_the_grace_unless_their_results_have_been_dropped() {
    use Rejection::{RequestIdExpired, RequestIdReused};
    let tick = |replica: &mut Replica, elapsed_ms, grace_ms| {
        replica.now_ms += elapsed_ms;
        replica.apply(&Command::Tick(replica.clock().with_grace(grace_ms)));
        replica.reopen();
    };
    let prepare = |replica: &mut Replica, id: RequestId| {
        let decider = Party { keyspace: "local".into(), name: text("other") };
        let request = TradeRequest { id, sender: None, fingerprint: 7, manner: Manner::Alone };
        let step = TradeStep::Prepare { decider, others: Vec::new(), request: Some(request) };
        let body = Body::of_trade(Some(&Body::encode(&actions_only([add("gold", 1)]))?), step);
        let (id, clock) = (RequestId(id.0 + 100), replica.clock().with_grace(9 * RETENTION_MS));
        replica.apply(&Command::Write { id, body, clock }).expect("it is a write").map(drop)
    };
    let cases = [
        (9 * RETENTION_MS, [Err(RequestIdReused), Ok(())]),
        (RETENTION_MS / 2, [Err(RequestIdExpired), Err(RequestIdExpired)]),
        (0, [Err(RequestIdExpired), Err(RequestIdExpired)]),
    ];
    for (grace_ms, outcomes) in cases {
        let mut replica = Replica::at(Level::FIFTH);
        let ids = [replica.next_id(), replica.next_id()];
        replica.write_as(ids[0], &actions_only([put("k", "v")])).unwrap();
        tick(&mut replica, 2 * RETENTION_MS, grace_ms);
        tick(&mut replica, RETENTION_MS, 9 * RETENTION_MS);
        assert_eq!(ids.map(|id| prepare(&mut replica, id)), outcomes, "{grace_ms}");
        assert_eq!(replica.read(&Read::Outcome(ids[0])), Err(RequestIdExpired));
    }
}
