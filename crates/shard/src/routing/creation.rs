//! Chooses a new partition's first leader and members, or the node that should choose them.

use edgeward_cluster::{
    Placer, View, may_be_false_alarm, too_few_nodes, with_enough_voters, without_unreported_disks,
};
use edgeward_partition::RequestKey;
use edgeward_paxos::{Configuration, Floor};
use edgeward_schema::creation::Update;
use edgeward_schema::issued::{IssuedName, registry_zone};
use edgeward_schema::shares::Claim;
use edgeward_schema::{
    Descriptor, Failure, Level, Operation, Pace, Request, SYSTEM_KEYSPACE, birth_record,
};
use edgeward_store::limits::MAX_ID_LEAD_MS;
use edgeward_store::{Rejection, State, Version};
use edgeward_topology::NodeId;

use super::absent_watches::Watched;
use super::drops;
use super::recheck::fences_name;
use crate::traffic::Traffic;

pub(super) enum Creation {
    Here(Box<Update>),
    /// A match's first write is rejected. The registry must take this write before the caller is told.
    Rejected(Operation, Rejection),
    /// A node of the zone where it belongs knows better who is up there.
    At(NodeId),
    /// Some of the members have yet to be heard from, or heard of.
    Later,
}

/// A hold waits for its inquiry's fence, so that goes into the directory whenever no partition can be made for it.
pub(super) fn plan_creation(
    key: RequestKey,
    tombstone: Option<&Floor>,
    watched: Watched,
    traffic: &mut Traffic,
    view: View,
) -> Result<Creation, Failure> {
    plan_partition(key, tombstone, watched, traffic, view).or_else(|failure| {
        let request = traffic.requests()[key].request();
        match &request.operation {
            Operation::Write { id, body } if body.is_inquiry() => {
                let update = Update::fence(&request.address, tombstone, *id, view.agreed_ms());
                Ok(Creation::Here(Box::new(update)))
            }
            _ => Err(failure),
        }
    })
}

fn plan_partition(
    key: RequestKey,
    tombstone: Option<&Floor>,
    watched: Watched,
    traffic: &mut Traffic,
    view: View,
) -> Result<Creation, Failure> {
    let pending = traffic.requests().get(key).expect("the caller has just seen it");
    let address = &pending.request().address.clone();
    // The version at which a restored name begins may come from the time.
    if !view.is_time_agreed()
        && matches!(pending.operation(), Operation::Write { body, .. } if body.is_restore())
    {
        return Err(Failure::no_agreed_time());
    }
    let was_lost = tombstone.is_some_and(|it| Descriptor::of(it).lost_with.is_some());
    let may_begin = drops::may_begin(address.keyspace(), was_lost, view.catalog());
    if !may_begin || fences_name(pending.request()) {
        return Err(Failure::Unavailable("its keyspace is being dropped".into()));
    }
    let placer = Placer::new(view, address.id(), address.keyspace(), None)?;
    let Some(leader) = first_leader(pending.request(), &placer, view)? else {
        return Ok(Creation::Later);
    };
    let asked =
        IssuedName::parse(address.name()).filter(|it| it.is_asked_for_by(pending.operation()));
    let is_birth = asked.is_some();
    if let Some(rejected) = check_first_write(pending.operation(), asked, view)? {
        return Ok(rejected);
    }
    // A request that was forwarded is not passed on, so zones that disagree cannot bounce it.
    let is_passed_to =
        |leader| view.zone_of(leader) != Some(view.zone()) && pending.forwarder().is_none();
    if is_passed_to(leader) {
        return Ok(Creation::At(leader));
    }
    let (leader, configuration) = first_members(pending.operation(), leader, &placer)?;
    if is_passed_to(leader) {
        return Ok(Creation::At(leader));
    }
    check_memory(&configuration, pending.request(), view)?;
    // A name that has a tombstone has its entry already.
    let player = pending.request().player.filter(|_| tombstone.is_none());
    let is_tentative =
        view.catalog().level >= Level::TRADES && may_fail_on_empty(pending.operation());
    let for_backup_ms = view.catalog().changes_kept_until_ms(address.keyspace(), view.agreed_ms());
    let keep_ms = watched.keep_ms(view).max(for_backup_ms.saturating_sub(view.agreed_ms()));
    let keep_changes_until_ms =
        if keep_ms == 0 { 0 } else { edgeward_partition::first_lease(keep_ms, view).to_number() };
    // If it named disks that are gone, nobody could be elected, and the name would have to wait.
    let mut undecided = configuration.members().to_vec();
    undecided.retain(|member| view.peers().is_undecided(member.node));
    undecided.iter().for_each(|member| traffic.monitor(member.node, Pace::Fast, view));
    let knows_disks = undecided.is_empty() && view.peers().knows_disks(&configuration, &[]);
    let configuration = without_unreported_disks(configuration, None, view);
    if !knows_disks || !configuration.holds_data(view.peers().member(leader)) {
        return Ok(Creation::Later);
    }
    let (leader, configuration) = with_voters(leader, configuration, view);
    let update = if is_birth {
        let leader =
            (view.peers().member(leader), view.peers().run_id(leader).unwrap_or(view.runs().own()));
        Update::issue(address, leader, configuration, keep_changes_until_ms)
    } else {
        let (members, now_ms) = ((leader, configuration), view.agreed_ms());
        let update = Update::create(address, tombstone, members, keep_changes_until_ms, now_ms)
            .not_below(
                Version(view.catalog().first_version(address.keyspace())),
                view.catalog().level,
            );
        if is_tentative { update.tentative() } else { update }
    };
    Ok(Creation::Here(Box::new(match player {
        Some(player) => update.claimed_by(Claim::new(player, address, view.catalog())),
        None => update,
    })))
}

fn first_leader(request: &Request, placer: &Placer, view: View) -> Result<Option<NodeId>, Failure> {
    // A registry's zone could issue no name while it was cut off, if the registry began elsewhere.
    let home = registry_zone(request.address.name()).and_then(|it| view.topology().zone_named(it));
    if let Some(zone) = home.filter(|it| placer.waits_for(it.id)) {
        return Err(Failure::Unavailable(format!("no node of zone {} is up", zone.name)));
    }
    match &request.operation {
        Operation::Create { site } => leader_at(site, placer, view),
        _ => placer.transferee_near(view.site_of(request.origin).unwrap_or(view.site())).map(Some),
    }
}

/// The leader may change, unless the operation names its site.
fn first_members(
    operation: &Operation,
    leader: NodeId,
    placer: &Placer,
) -> Result<(NodeId, Configuration), Failure> {
    match placer.configure(leader) {
        Some(configuration) => Ok((leader, configuration)),
        None if matches!(operation, Operation::Create { .. }) => Err(too_few_nodes()),
        None => placer.configure_elsewhere(leader).ok_or_else(too_few_nodes),
    }
}

/// Every replica keeps a record in memory. The system's partitions are few, and an inquiry must be able to end a hold.
fn check_memory(
    configuration: &Configuration,
    request: &Request,
    view: View,
) -> Result<(), Failure> {
    let is_exempt = **request.address.keyspace() == *SYSTEM_KEYSPACE
        || matches!(&request.operation, Operation::Write { body, .. } if body.is_inquiry());
    let mut nodes = configuration.members().iter().map(|member| member.node);
    match nodes.find(|node| edgeward_cluster::lacks_memory(*node, view)) {
        Some(node) if !is_exempt => Err(Failure::NotPlaced(format!(
            "{node} has no memory for more partitions: add nodes or memory, or delete partitions"
        ))),
        _ => Ok(()),
    }
}

/// `None` while the site's nodes may only seem to be down.
fn leader_at(site: &str, placer: &Placer, view: View) -> Result<Option<NodeId>, Failure> {
    let site = view.topology().site_named(site).ok_or_else(|| Failure::NoSuchSite(site.into()))?.id;
    let is_old = || {
        view.topology().site(site).nodes.iter().any(|it| edgeward_cluster::has_old_disk(*it, view))
    };
    match placer.transferee_at(site) {
        Err(Failure::NotPlaced(_)) if placer.has_slow_node(site) || is_old() => {
            placer.transferee_near(site).map(Some)
        }
        Err(Failure::NotPlaced(_)) if may_be_false_alarm(site, view) => Ok(None),
        leader => leader.map(Some),
    }
}

/// Refuses what the new partition would: an ID from the future, and a rejected first write to the name `asked` for.
fn check_first_write(
    operation: &Operation,
    asked: Option<IssuedName>,
    view: View,
) -> Result<Option<Creation>, Failure> {
    let &Operation::Write { id, ref body } = operation else { return Ok(None) };
    if let Some(name) = asked {
        let record = || Operation::Write { id, body: birth_record::of_rejected(&name, body) };
        return Ok(birth_record::rejection(body).map(|it| Creation::Rejected(record(), it)));
    }
    if !body.is_trade()
        && view.time().of_day_ms(view.now()).is_some_and(|it| id.issued_ms() > it + MAX_ID_LEAD_MS)
    {
        return Err(Failure::RequestIdFromFuture);
    }
    Ok(None)
}

/// Such a write needs a partition only to remember its result, so that no late attempt at it applies.
fn may_fail_on_empty(operation: &Operation) -> bool {
    let Operation::Write { body, .. } = operation else { return false };
    let applies = || {
        State::try_on_empty(body.clone(), Version(0)).is_ok_and(|it| it.failed_condition.is_none())
    };
    body.is_trade() || body.is_transaction() && !applies()
}

/// A group that keeps a lost disk cannot be led by that node, so a mate takes its place.
fn with_voters(leader: NodeId, members: Configuration, view: View) -> (NodeId, Configuration) {
    let members = with_enough_voters(members, None, view);
    let home = members.groups().next().unwrap_or_default();
    let voters = home.iter().filter(|it| view.is_up(**it)).map(|it| it.node);
    let is_member = members.holds_data(view.peers().member(leader));
    (voters.min().filter(|_| !is_member).unwrap_or(leader), members)
}
