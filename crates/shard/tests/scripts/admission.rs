//! What a shard turns away, and when.

use edgeward_schema::{Failure, LogRecord, Outcome, Response};

use crate::forwarding::from_peer;
use crate::script::{RUN_ID, Script, address, read, write};

#[test]
fn clients_and_peers_are_refused_for_as_long_as_the_log_is_far_behind() {
    let mut script = Script::with_hint();
    script.shard.disk_mut().append(&LogRecord::Page(address().id(), vec![0; 33 << 20].into()));
    script.ask(1, write());
    assert_eq!(script.answers(), [(1, Err(Failure::Overloaded))]);
    script.hear(0, from_peer(write(), RUN_ID));
    let outcome = script.replied();
    assert!(matches!(outcome, Outcome::Done(Response { result: Err(Failure::Overloaded), .. })));

    script.sync();
    script.ask(2, write());
    script.forwarded();
}

#[test]
fn a_node_that_becomes_unwell_gives_up_its_requests_and_takes_no_more() {
    let mut script = Script::with_hint();
    script.ask(1, read());
    script.ask(2, write());
    script.cluster.set_disk_low(true);
    script.check_health();
    script.ask(3, write());
    let (refused, unknown) = (|| Err(Failure::NotServing), Err(Failure::TimedOut));
    assert_eq!(script.answers(), [(1, refused()), (2, unknown), (3, refused())]);
}
