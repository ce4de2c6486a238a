//! When a node gives up a disk that still works, but has damage that no snapshot repairs, or is old and cannot heal.
//!
//! **The rule: it keeps the disk, and goes on serving with it, for as long as any of its groups would
//! have no majority without it.** It first says in every frame that it means to give the disk up. Of
//! several nodes that do, only an old one or else the lowest counts on the others, so they never go together. None
//! counts on a node whose disk is old, or may be, because it has restarted and has yet to catch up with this one.
//! Nor does a leader count on a member that lacks its floor or committed slots: it may be the only one to have them.
//! A follower cannot tell how many lag, so it stays for as long as any member names it as a source.
//!
//! A bare majority has no slack, and one of it may have died a moment ago. So in a zone with a node to
//! spare, leaders first replace the disk as if it were lost, while it still votes.

use std::time::Duration;

use edgeward_paxos::{Configuration, Leader, Member, Replica, Standing, is_majority};
use edgeward_schema::NodeMask;
use edgeward_topology::NodeId;

use crate::output::{Output, Outputs};
use crate::report::{Event, Phase};
use crate::time::{Instant, ms};
use crate::view::View;

/// By then every neighbour has either heard of it, or is known to be down.
const NOTICE: Duration = ms(5000);
const REVIEW_EVERY: Duration = ms(1000);
/// If no replica has been taken off the disk for this long, the rest have nowhere to go.
const EMPTYING_STALLS: Duration = ms(45_000);

#[derive(Default)]
pub(crate) struct FailingDisk {
    /// `None` until the disk is condemned.
    review_at: Option<Instant>,
    /// The fewest replicas that could still leave the disk, and since when.
    fewest: Option<(usize, Instant)>,
    /// Whether the disk was old at the last review. Its neighbours need notice of that too.
    was_old: bool,
}

impl FailingDisk {
    /// Whether the disk, which is condemned for this reason, may be given up now.
    pub(crate) fn review<'a>(
        &mut self,
        why: &str,
        replicas: impl Iterator<Item = &'a Replica>,
        view: View,
        outputs: &mut Outputs,
    ) -> bool {
        let (now, is_serving) = (view.now(), *view.phase() == Phase::Serving);
        let review_at = self.review_at.get_or_insert_with(|| {
            outputs.push(Output::Event(Event::DiskCondemned { why: why.to_owned() }));
            now + NOTICE
        });
        let is_old = view.standing() == Standing::Old;
        let is_news = std::mem::replace(&mut self.was_old, is_old) != is_old;
        // What a node knows of its peers is old after it has stood still.
        if is_news || !is_serving || !view.peers().own_pauses().may_judge(now) {
            *review_at = now + NOTICE;
        }
        if now < *review_at {
            return false;
        }
        *review_at = now + REVIEW_EVERY;
        // Only reports tell an old disk which groups it is in.
        let mut is_needed = is_old && !view.load(view.me().node).awaited.is_empty();
        let mut left = 0;
        for replica in replicas {
            let intents = replica.acceptor().intents();
            left += usize::from(intents.live().any(|live| may_replace_me(live, view)));
            is_needed |= replica.acceptor().is_forked()
                || intents.live().any(|live| needs_me(live, replica, view));
        }
        self.fewest.take_if(|(fewest, _)| left < *fewest);
        let (_, since) = *self.fewest.get_or_insert((left, now));
        let is_emptying =
            is_being_emptied(view.me().node, view) && left > 0 && now - since < EMPTYING_STALLS;
        !is_needed && !is_emptying
    }
}

/// Whether the node's disk is failing, and a node that is up with a sound disk could take its place in a group of three.
pub(crate) fn is_being_emptied(node: NodeId, view: View) -> bool {
    let has_spare = |zone| {
        let nodes = view.topology().zone(zone).nodes.iter().copied();
        let others = nodes.filter(|it| *it != node && view.topology().is_active(*it));
        let is_sound = |it| view.peers().is_node_up(it) && !view.load(it).has_failing_disk;
        let has_two_mates = |spare| {
            let hosts = [node, spare].map(|it| view.topology().host_of(it));
            let mates = others.clone().filter(|it| !hosts.contains(&view.topology().host_of(*it)));
            view.topology().first_apart(mates, 3).len() >= 2
        };
        others.clone().any(|it| is_sound(it) && has_two_mates(it))
    };
    view.load(node).has_failing_disk && view.zone_of(node).is_some_and(has_spare)
}

/// Whether it names this disk in a group that leaves out some node of the zone whose own disk is not failing.
fn may_replace_me(configuration: &Configuration, view: View) -> bool {
    let zone = view.topology().zone(view.zone());
    let is_spare =
        |node: NodeId| view.topology().is_active(node) && !view.load(node).has_failing_disk;
    let mut mine = configuration.groups().filter(|group| group.contains(&view.me()));
    mine.any(|group| {
        zone.nodes.iter().any(|it| is_spare(*it) && group.iter().all(|member| member.node != *it))
    })
}

fn needs_me(configuration: &Configuration, replica: &Replica, view: View) -> bool {
    let me = view.me();
    let lags = |leader: &Leader, member: Member| {
        leader.untold(replica.acceptor()).any(|it| it == member)
            || leader.configuration().holds_data(member) && !leader.keeps_up(member)
    };
    let goes_first = |node: NodeId| node < me.node && view.standing() != Standing::Old;
    let stays = |member: Member| {
        let load = view.load(member.node);
        (member != me && view.peers().is_confirmed(member))
            && !load.may_need_slots_of(me.node)
            && !replica.leader().is_some_and(|leader| lags(leader, member))
            && !(load.has_damaged_replicas || load.has_failing_disk && goes_first(member.node))
    };
    // An old disk names every node, which says nothing of laggards.
    let names_me = |member: &Member| {
        let named = view.load(member.node).creditors;
        (*member != me && view.is_up(*member))
            && named != NodeMask::ALL
            && named.may_include(me.node)
    };
    let mut mine = configuration.groups().filter(|group| group.contains(&me));
    mine.any(|group| !is_majority(group, |it| stays(it) && view.votes_in(it, group)))
        || (view.standing() != Standing::Old && configuration.holds_data(me))
            && configuration.data_members().iter().any(names_me)
}
