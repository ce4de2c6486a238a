//! Tells the directory and the registrars where a partition is led. They hold only hints, so a
//! message that is lost costs a later request some time, and nothing else.

use std::time::Duration;

use edgeward_cluster::{Event, Instant, Rank, admits, ms, registrars};
use edgeward_schema::creation::is_birth;
use edgeward_schema::{Announcement, Descriptor, PeerMessage, SYSTEM_KEYSPACE};
use edgeward_topology::NodeId;

use crate::core::Core;
use crate::effect::{DirectoryTask, Effect};
use crate::env::Env;

/// After an election or a repair the directory's old hint is still of use, and the node is busy.
const PUBLISH_AFTER: Duration = ms(2000);
const PUBLISH_AGAIN_AFTER: Duration = ms(5000);
/// An `Option` would cost eight bytes for every leader.
const NEVER: Instant = Instant(u64::MAX);
/// Zones beyond these ask the directory, or each node's share of the news would grow with the cluster.
const ANNOUNCED_ZONES: usize = 24;
/// An announcement passes an exit and a gateway, and twice as many by a detour.
const MOST_HOPS: u8 = 4;

pub(super) struct Publication {
    ballot_since: Instant,
    publish_at: Instant,
    urgency: Urgency,
    /// Whether the other zones have yet to hear that the partition has come to this one.
    is_unannounced: bool,
}

/// A failure has thousands of leaders publish together, so those wait for a turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Urgency {
    /// It publishes as soon as it is due to.
    Prompt,
    /// It will then ask for a turn.
    Routine,
    /// It has asked.
    Queued,
}

impl Publication {
    pub(super) fn new(is_new_to_zone: bool, now: Instant) -> Self {
        let urgency = Urgency::Routine;
        Self { ballot_since: now, publish_at: NEVER, urgency, is_unannounced: is_new_to_zone }
    }

    pub(super) fn next_at(&self) -> Option<Instant> {
        Some(self.publish_at).filter(|at| *at != NEVER)
    }

    /// There is nothing to publish until the new ballot is the floor.
    pub(super) fn on_new_ballot(&mut self, now: Instant) {
        (self.ballot_since, self.publish_at, self.urgency) = (now, NEVER, Urgency::Routine);
    }

    /// The leader's ballot has become the floor. This node has led since `led_since`.
    pub(super) fn on_collected(&mut self, led_since: Instant, core: &Core, env: &mut Env) {
        let (partition, now) = (core.id(), env.now());
        env.push(Effect::Event(Event::Collected { partition, after: now - self.ballot_since }));
        // An issued name says where it was born, so that is no news.
        if std::mem::take(&mut self.is_unannounced) && !is_birth(core.intents().floor()) {
            announce_to_other_zones(core, env);
        }
        // The entry has the first members already. Every node can work out those of the system's.
        if has_moved(core) {
            let was_handed = led_since == self.ballot_since && core.leader().ballot().hop > 0;
            self.publish_at = if was_handed { now } else { now + PUBLISH_AFTER };
            self.urgency = if was_handed { Urgency::Prompt } else { Urgency::Routine };
        }
        env.wake_now();
    }

    /// The entry of a system partition may be an old one that arrived late, and may name nodes that
    /// are being removed. So it is published again whenever the topology changes.
    pub(super) fn republish(&mut self, core: &Core, env: &mut Env) {
        if core.leader().has_collected() && has_moved(core) {
            (self.publish_at, self.urgency) = (env.now(), Urgency::Prompt);
            env.wake_now();
        }
    }

    pub(super) fn on_published(&mut self) {
        (self.publish_at, self.urgency) = (NEVER, Urgency::Routine);
    }

    /// Publishing would confirm a creation, which only the generation may decide to do.
    pub(super) fn on_timer(&mut self, is_confirmed: bool, env: &mut Env) {
        if env.now() < self.publish_at {
            return;
        }
        self.publish_at = NEVER;
        if !is_confirmed || !admits(Rank::Routine, env.view()) {
            self.publish_at = env.now() + PUBLISH_AGAIN_AFTER;
        } else if self.urgency == Urgency::Prompt {
            self.publish(env);
        } else {
            self.urgency = Urgency::Queued;
            env.push(Effect::WantsRoutineTurn);
        }
    }

    pub(super) fn on_turn(&mut self, env: &mut Env) {
        if self.urgency == Urgency::Queued {
            self.publish(env);
        }
    }

    fn publish(&mut self, env: &mut Env) {
        let again_at = env.now() + PUBLISH_AGAIN_AFTER;
        (self.publish_at, self.urgency) = (again_at, Urgency::Routine);
        env.wake(again_at);
        env.push(Effect::Directory(DirectoryTask::Publish));
    }
}

/// Tells those of this zone's registrars that are due, unless they are members and know already.
pub(super) fn register(is_due: impl Fn(NodeId) -> bool, core: &Core, env: &mut Env) {
    let (view, members) = (env.view(), core.leader().configuration().data_members());
    for node in registrars(view.topology(), view.zone(), core.id()) {
        if is_due(node) && !members.contains(&view.peers().member(node)) {
            send_hint(node, core, env);
        }
    }
}

/// After a handoff to another zone, lets this zone's registrars pass askers on to it.
pub(crate) fn deregister(transferee: NodeId, core: &Core, env: &mut Env) {
    let view = env.view();
    if !view.is_near(transferee) {
        for node in registrars(view.topology(), view.zone(), core.id()) {
            send_hint(node, core, env);
        }
    }
}

/// Tells a registrar in each zone nearby, so that players who turn up there need not wait for the
/// directory. Moves inside a zone are not announced, because its nodes pass requests on.
///
/// A zone that would take over has both of its registrars told. The directory may then have no leader either.
fn announce_to_other_zones(core: &Core, env: &mut Env) {
    let (view, topology) = (env.view(), env.view().topology());
    let is_large = view.settings().is_large(topology);
    // No search for one of the system's partitions needs the directory at first.
    let (members, is_listed) =
        (core.leader().configuration(), core.descriptor().keyspace != SYSTEM_KEYSPACE);
    for zone in topology.zone(view.zone()).neighbours.iter().take(ANNOUNCED_ZONES) {
        let holds_data = members.data_groups().any(|it| view.zone_of(it[0].node) == Some(*zone));
        let both = registrars(topology, *zone, core.id());
        for &to in &both[..if holds_data && is_listed { 2 } else { 1 }] {
            match view.peers().is_node_up(to) {
                true if is_large => {
                    let (partition, hint, ends_ms) =
                        (core.id(), core.hint(view.me()), ends_ms(core));
                    let news = Announcement { to, hops_left: MOST_HOPS, partition, hint, ends_ms };
                    env.send(to, PeerMessage::Announce(Box::new(news)));
                }
                true => send_hint(to, core, env),
                false => {}
            }
        }
    }
}

fn send_hint(to: NodeId, core: &Core, env: &mut Env) {
    let hint = Box::new(core.hint(env.view().me()));
    env.send(to, PeerMessage::Register(core.id(), hint, ends_ms(core)));
}

fn ends_ms(core: &Core) -> Option<u64> {
    Descriptor::of(core.intents().floor()).issued_name().map(|name| name.ends_ms())
}

/// Whether this is not the first leader in its first configuration.
fn has_moved(core: &Core) -> bool {
    let ballot = core.leader().ballot();
    (ballot.round, ballot.hop) != (1, 0)
}
