//! When a node gives up a disk that still works, but has damage that no snapshot repairs, or is old and cannot heal.
//!
//! **The rule: it keeps the disk, and goes on serving with it, for as long as any of its groups would
//! have no majority without it.** It first says in every frame that it means to give the disk up. Of
//! several nodes that do, only an old one or else the lowest counts on the others, so they never go together. None
//! counts on a node whose disk is old, or may be, because it has restarted and has yet to catch up with this one.
//! Nor does a leader count on a member that lacks its floor or committed slots: it may be the only one to have them.
//! A follower cannot tell how many lag, so it stays for as long as any member names it as a source.
//!
//! A member may begin to lag at any moment. So it stops voting first, and goes only if no leader names it in a census
//! that began after that. Otherwise it votes again.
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
/// By then every leader has seen that it no longer votes, and names it until it has counted again.
const LAST_NOTICE: Duration = ms(2000);
/// If it is still named by then, a member does lag, and may need its vote.
const LONGEST_ASIDE: Duration = ms(30_000);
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
    /// When it stopped voting, if it has.
    aside_since: Option<Instant>,
}

/// What a group needs of the disk, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Nothing,
    Slots,
    Vote,
}

impl FailingDisk {
    /// Whether the node is to cast no votes.
    pub(crate) fn stands_aside(&self) -> bool {
        self.aside_since.is_some()
    }

    /// The disk is not condemned, or no longer.
    pub(crate) fn reprieve(&mut self) {
        self.aside_since = None;
    }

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
            (*review_at, self.aside_since) = (now + NOTICE, None);
        }
        if now < *review_at {
            return false;
        }
        *review_at = now + REVIEW_EVERY;
        // Only reports tell an old disk which groups it is in.
        let is_ignorant = is_old && !view.load(view.me().node).awaited.is_empty();
        let (mut need, mut left) = (if is_ignorant { Need::Vote } else { Need::Nothing }, 0);
        for replica in replicas {
            let intents = replica.acceptor().intents();
            left += usize::from(intents.live().any(|live| may_replace_me(live, view)));
            let of_fork = replica.acceptor().is_forked().then_some(Need::Vote);
            let needs = intents.live().map(|live| need_of(live, replica, view));
            need = needs.chain(of_fork).fold(need, Need::max);
        }
        self.fewest.take_if(|(fewest, _)| left < *fewest);
        let (_, since) = *self.fewest.get_or_insert((left, now));
        let is_emptying =
            is_being_emptied(view.me().node, view) && left > 0 && now - since < EMPTYING_STALLS;
        match (need, self.aside_since) {
            (Need::Nothing, None) if !is_emptying => self.aside_since = Some(now),
            (Need::Nothing, Some(since)) => return now - since >= LAST_NOTICE,
            (Need::Slots, Some(since)) if now - since < LONGEST_ASIDE => {}
            _ => self.aside_since = None,
        }
        false
    }
}

/// Whether a peer's disk is failing and casts no votes, so that it may be about to go.
pub fn is_about_to_go(node: NodeId, view: View) -> bool {
    view.load(node).has_failing_disk && node != view.me().node && !view.peers().is_node_up(node)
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

fn need_of(configuration: &Configuration, replica: &Replica, view: View) -> Need {
    let me = view.me();
    let lags = |leader: &Leader, member: Member| {
        leader.untold(replica.acceptor()).any(|it| it == member)
            || leader.configuration().holds_data(member) && !leader.keeps_up(member)
    };
    let goes_first = |node: NodeId| node < me.node && view.standing() != Standing::Old;
    let stays = |member: Member| {
        let load = view.load(member.node);
        (member != me && view.peers().is_confirmed(member))
            && !(load.has_damaged_replicas || load.has_failing_disk && goes_first(member.node))
    };
    let has_all = |member: Member| {
        !view.load(member.node).may_need_slots_of(me.node)
            && !replica.leader().is_some_and(|leader| lags(leader, member))
    };
    // An old disk names every node, which says nothing of laggards.
    let names_me = |member: &Member| {
        let named = view.load(member.node).creditors;
        (*member != me && view.is_up(*member))
            && named != NodeMask::ALL
            && named.may_include(me.node)
    };
    let lacks_majority = |test: &dyn Fn(Member) -> bool| {
        let mut mine = configuration.groups().filter(|group| group.contains(&me));
        mine.any(|group| {
            !is_majority(group, |it| stays(it) && view.votes_in(it, group) && test(it))
        })
    };
    let is_named = (view.standing() != Standing::Old && configuration.holds_data(me))
        && configuration.data_members().iter().any(names_me);
    match () {
        () if lacks_majority(&|_| true) => Need::Vote,
        () if is_named || lacks_majority(&has_all) => Need::Slots,
        () => Need::Nothing,
    }
}
