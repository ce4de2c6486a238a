//! Switches the feeds on, and runs one consumer in each zone.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use edgeward_api as api;

use super::generator::{Generator, HEAL_PATIENCE};
use crate::plan::Class;
use crate::tally::Count;

const GROUP: &str = "lab";
const CLASSES: [Class; 2] = [Class::Local, Class::Regional];

fn is_first(generator: &Generator) -> bool {
    generator.site.0 == 0 && generator.client_index == 0
}

/// Gives both keyspaces a feed. What was written before is not in it.
pub(crate) async fn add_feeds(generator: Rc<Generator>) -> Result<()> {
    for class in CLASSES.iter().filter(|_| is_first(&generator)) {
        let (keyspace, add_feed_groups) = (class.keyspace().into(), vec![GROUP.into()]);
        let change = api::AlterKeyspaceRequest { keyspace, add_feed_groups, ..Default::default() };
        generator.client.alter_keyspace(change).await?;
        generator.desk.feeds.clear();
    }
    Ok(())
}

/// The first client of each zone's last site consumes what that zone leads, until the run ends.
pub(crate) async fn consume_feeds(generator: Rc<Generator>) -> Result<()> {
    let topology = &generator.plan.topology;
    let zone = topology.zone(topology.site(generator.site).zone);
    if zone.sites.last() == Some(&generator.site) && generator.client_index == 0 {
        for class in CLASSES {
            let feed = generator.client.feed(class.keyspace(), GROUP).zones([&zone.name]);
            tokio::task::spawn_local(consume(Rc::clone(&generator), feed));
        }
    }
    Ok(())
}

async fn consume(generator: Rc<Generator>, mut feed: edgeward_client::Feed) {
    let desk = &generator.desk;
    loop {
        let records = match feed.next().await {
            Ok(records) => records,
            Err(error) => {
                return desk.tally.borrow_mut().complain(format!("a feed ended: {error}"));
            }
        };
        let (now_us, mut tally) = (desk.clock.now_us(), desk.tally.borrow_mut());
        for record in &records {
            match desk.feeds.deliver(record, now_us) {
                Ok(is_repeat) => tally.count(Count::FeedRepeats, 0, is_repeat.into()),
                Err(complaint) => tally.complain(complaint),
            }
        }
        feed.ack();
    }
}

/// Judges what the consumers have got, once they have had time.
pub(crate) async fn check_feeds(generator: Rc<Generator>) -> Result<()> {
    if !is_first(&generator) {
        return Ok(());
    }
    let (ledger, give_up) = (&generator.desk.feeds, Instant::now() + HEAL_PATIENCE);
    while !ledger.is_complete() && Instant::now() < give_up {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    ledger.judge(&mut generator.desk.tally.borrow_mut());
    Ok(())
}
