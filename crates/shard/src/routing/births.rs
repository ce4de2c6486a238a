//! Finishes the births that were abandoned, once they begin to lose their disks.
//!
//! Only the registry knows of a birth whose creator died. It has no leader to replace its members, and
//! no node counts it as short of replicas, so it would lose one disk after another until it had no
//! quorum. It cannot be cancelled either, since it looks like a match that has been acknowledged.
//!
//! So a registry's leader reads its entries whenever a disk is lost or drained, and asks for each name whose first
//! floor has such a disk. Any request finishes a birth, and any client may send one, so this decides
//! nothing about safety.
//!
//! Until it has done so, the registry counts as short of replicas in their place, so that whoever waits for
//! a whole cluster between two disks waits for them too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, TICK, View, is_disk_lost, is_lost, ms, unusual_disks};
use edgeward_paxos::{Member, PartitionId};
use edgeward_schema::creation::{Entry, is_birth};
use edgeward_schema::issued::registry_zone;
use edgeward_schema::{Address, Answer, Descriptor, Failure, Fate, Health, Operation};
use edgeward_store::{Finding, Found, Item, Read, Rejection};

use super::directory;
use crate::partitions::Partitions;
use crate::requests::DirectoryRequest;
use crate::traffic::Traffic;

const PAGE_ENTRIES: u32 = 256;
/// So many names are asked for at once. Each can take seconds, and all must be repaired before the next loss.
const NAMES_AT_ONCE: u32 = 16;
/// It remembers so many names that have been led, and then begins again.
const MOST_LED: usize = 1 << 16;
/// A registry is read again after this long, and then after four times as long each time.
const FIRST_PAUSE: Duration = ms(3000);
/// A birth that chose a disk just before its loss may be listed late. So a walk in which nothing
/// fails is the last only if a pause this long would follow it.
const FINAL_PAUSE: Duration = ms(60_000);
const LONGEST_PAUSE: Duration = ms(600_000);
/// No pause is longer than this while the registry counts as short of replicas.
const UNCHECKED_PAUSE: Duration = ms(10_000);

/// A node's latest disk, whether it must be replaced, and whether it is lost already.
type Loss = (Member, bool, bool);

/// It sends one request for each tick that was due, so a node that is late keeps the same pace.
#[derive(Default)]
pub(super) struct Births {
    /// For each node that has lost a disk, or is to.
    losses: Vec<Loss>,
    /// The registries that this node leads. It is empty while there is no loss.
    registries: BTreeMap<PartitionId, Schedule>,
    walk: Option<Walk>,
    /// How many requests are under way. They are all of one walk.
    asking: u32,
    ticked_at: Instant,
    /// The names for which a leader has answered. Their own replicas see to their repairs, and most names
    /// are like that, since a new floor is published late.
    led: BTreeSet<PartitionId>,
}

struct Schedule {
    registry: Address,
    /// `None` until there is another loss.
    walk_at: Option<Instant>,
    /// What the next walk is followed by.
    pause: Duration,
    /// Whether a walk that `may_clear` it has ended.
    is_checked: bool,
}

/// One reading of a registry.
struct Walk {
    registry: Address,
    /// Where the next page starts, if there is one.
    next: Option<Bytes>,
    /// The names of the last page that have yet to be asked for.
    names: Vec<Address>,
    may_be_last: bool,
    /// Whether nothing has failed or changed since it began. The first walk after a loss may not, since
    /// a birth may be listed late.
    may_clear: bool,
}

impl Walk {
    /// It may have missed a birth.
    fn spoil(&mut self) {
        (self.may_be_last, self.may_clear) = (false, false);
    }
}

impl Births {
    /// How many of `led` have yet to be read since the latest loss, even if that is not a second old.
    pub(super) fn unchecked(&self, led: &[Address], view: View) -> u64 {
        let losses = if led.is_empty() { Vec::new() } else { losses(view) };
        let is_checked = |registry: &Address| {
            let schedule = self.registries.get(&registry.id()).filter(|_| losses == self.losses);
            losses.is_empty() || schedule.is_some_and(|it| it.is_checked)
        };
        led.iter().filter(|it| !is_checked(it)).count() as u64
    }

    /// `led` are the registries that this node leads.
    pub(super) fn on_second(&mut self, led: &[Address], view: View) {
        let losses = if led.is_empty() { Vec::new() } else { losses(view) };
        if losses != self.losses {
            // The walk that is under way goes on, or frequent changes would keep it from the last pages.
            self.walk.iter_mut().for_each(Walk::spoil);
            (self.losses, self.registries) = (losses, BTreeMap::new());
        }
        if self.losses.is_empty() || self.led.len() >= MOST_LED {
            self.led.clear();
        }
        let mut before = std::mem::take(&mut self.registries);
        for registry in led.iter().filter(|_| !self.losses.is_empty()) {
            let (registry, walk_at) = (registry.clone(), Some(view.now()));
            let (id, new) = (
                registry.id(),
                Schedule { registry, walk_at, pause: FIRST_PAUSE, is_checked: false },
            );
            self.registries.insert(id, before.remove(&id).unwrap_or(new));
        }
    }

    pub(super) fn on_tick(&mut self, traffic: &mut Traffic, view: View) {
        let gap = view.now() - std::mem::replace(&mut self.ticked_at, view.now());
        let ticks = (gap.div_duration_f32(TICK) as u32).max(1);
        for _ in 0..ticks.min(NAMES_AT_ONCE - self.asking) {
            self.take_step(traffic, view);
        }
    }

    fn take_step(&mut self, traffic: &mut Traffic, view: View) {
        // The next page, and the end of the walk, wait for all the answers.
        if self.asking > 0 && self.walk.as_ref().is_none_or(|it| it.names.is_empty())
            || self.registries.is_empty() && self.walk.is_none()
            || view.health() != Health::Well
            || !traffic.requests().has_room(view.settings().memory.requests())
        {
            return;
        }
        let Some(mut walk) = self.walk.take().or_else(|| self.begin(view.now())) else { return };
        let (me, id) = (view.me().node, walk.registry.id());
        let (to, operation) = match (self.registries.get_mut(&id), walk.names.pop()) {
            (None, _) => return,
            (_, Some(name)) => ((name, me), Operation::Locate),
            (Some(schedule), None) => {
                let Some(start) = walk.next.take() else {
                    schedule.is_checked |= walk.may_clear;
                    schedule.walk_at = match schedule.is_checked {
                        true => schedule.walk_at.filter(|_| !walk.may_be_last),
                        false => schedule.walk_at.min(Some(view.now() + UNCHECKED_PAUSE)),
                    };
                    return;
                };
                let zone = registry_zone(walk.registry.name());
                let origin =
                    directory::origin_in(zone.and_then(|it| view.topology().zone_named(it)), view);
                let scan = Read::Scan { start, end: None, limit: PAGE_ENTRIES };
                ((walk.registry.clone(), origin), Operation::Read(scan))
            }
        };
        let asked = to.0.id();
        directory::send_to(to, DirectoryRequest::Walk, asked, operation, traffic, view);
        (self.walk, self.asking) = (Some(walk), self.asking + 1);
    }

    pub(super) fn on_answer(
        &mut self,
        id: PartitionId,
        answer: Result<Answer, Failure>,
        partitions: &Partitions,
        view: View,
    ) {
        self.asking -= 1;
        if matches!(answer, Ok(Answer::Located(_)) | Err(Failure::Rejected(Rejection::Finished))) {
            self.led.insert(id);
        }
        let Some(walk) = &mut self.walk else { return };
        match answer {
            Ok(Answer::Found(Found { finding: Finding::Items { items, next }, .. })) => {
                let needy = items.iter().filter_map(|item| needs_repair(item, view));
                let is_seen_to =
                    |id| self.led.contains(&id) || repairs_itself(id, partitions, view);
                walk.names = needy.filter(|name| !is_seen_to(name.id())).collect();
                walk.next = next;
            }
            Ok(_) | Err(Failure::Finished) => {}
            // Asking again would change nothing, so the registry must not stay short of replicas for it.
            Err(failure) if failure.fate() == Fate::Refused => walk.may_be_last = false,
            Err(_) => walk.spoil(),
        }
    }

    fn begin(&mut self, now: Instant) -> Option<Walk> {
        let due = self.registries.values_mut().filter(|it| it.walk_at.is_some_and(|at| at <= now));
        let schedule = due.min_by_key(|it| it.walk_at)?;
        let (registry, may_be_last) = (schedule.registry.clone(), schedule.pause >= FINAL_PAUSE);
        let may_clear = schedule.pause > FIRST_PAUSE;
        schedule.walk_at = Some(now + schedule.pause);
        schedule.pause = (schedule.pause * 4).min(LONGEST_PAUSE);
        Some(Walk { registry, next: Some(Bytes::new()), names: Vec::new(), may_be_last, may_clear })
    }
}

fn losses(view: View) -> Vec<Loss> {
    let disks = unusual_disks(view).into_iter();
    let is_changed = |disk: &Member| *disk != Member::founding(disk.node) || must_go(*disk, view);
    disks.filter(is_changed).map(|disk| (disk, must_go(disk, view), is_lost(disk, view))).collect()
}

/// Whether a leader would replace this member, because it is lost or is being drained.
fn must_go(member: Member, view: View) -> bool {
    is_lost(member, view) || !view.topology().is_active(member.node)
}

/// Whether this node's own record shows that the name needs no request: it holds the data, or the birth is over.
/// Asking for all those could take a starved node longer than it leads the registry.
fn repairs_itself(id: PartitionId, partitions: &Partitions, view: View) -> bool {
    partitions.table().get(id).is_some_and(|partition| {
        let floor = partition.replica().acceptor().intents().floor();
        !is_birth(floor) || floor.configuration.holds_data(view.me())
    })
}

/// The name in a registry's entry, if its first floor has a member to replace, and still can. Asking for
/// one that cannot would only make replicas that never have a leader.
fn needs_repair(item: &Item, view: View) -> Option<Address> {
    let is_entry = item.key.len() == size_of::<PartitionId>();
    let floor = is_entry.then(|| Entry::decode(&item.value))??.into_floor();
    // A failing disk counts as lost, but votes until it is given up.
    let may_vote = |it| !is_lost(it, view) || view.is_up(it) && !is_disk_lost(it, view);
    let is_needy = is_birth(&floor)
        && floor.configuration.members().iter().any(|member| must_go(*member, view))
        && floor.configuration.is_election_quorum(may_vote);
    is_needy.then(|| Descriptor::of(&floor).address())
}
