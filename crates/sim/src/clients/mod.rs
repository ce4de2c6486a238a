//! Clients: a call is tried at one node after another, under one request ID, until it is answered.
//!
//! Requests and answers take no time on their way. That gives the history the tightest bounds
//! there can be; `Harm::Pause` holds them up instead.

mod audiences;
mod consumers;
mod recent;
mod reuse;
mod timers;
mod trading;
mod workload;

use std::collections::BTreeMap;

use edgeward_node::shares::Player;
use edgeward_node::{Address, Answer, Failure, Fate, Operation, Request, Response, Ticket};
use edgeward_store::{Edit, Finding, Read, Rejection, RequestId};
use edgeward_topology::{NodeId, SiteId, Topology};

use audiences::Audiences;
pub(crate) use consumers::Consumers;
use workload::Workload;

use crate::agenda::{Event, MS, Micros};
use crate::dice::Dice;
use crate::machine::Input;
use crate::nearby::claim;
use crate::transcript::say;
use crate::{Cluster, Harm, Plan, Rare, Violation};

pub(crate) struct Clients {
    workload: Workload,
    audiences: Audiences,
    pub(crate) calls: Vec<Call>,
    /// The call of each unanswered attempt, and when the attempt began.
    attempts: BTreeMap<Ticket, (usize, Micros)>,
    tickets: u64,
    leaders: BTreeMap<usize, NodeId>,
    /// Every write, with its partition.
    pub(crate) writes: Vec<(usize, RequestId)>,
    /// Where calls that name no partition go. They are left out of the history.
    pub(crate) unrecorded: Address,
}

pub(crate) struct Call {
    /// `None` for [`Clients::unrecorded`].
    pub(crate) partition: Option<usize>,
    /// Where it goes instead of that.
    pub(crate) address: Option<Address>,
    pub(crate) operation: Operation,
    pub(crate) site: SiteId,
    /// Whether its requests name no site all the same.
    pub(crate) hides_site: bool,
    pub(crate) player: Option<Player>,
    /// The node to ask, if the caller cares.
    pub(crate) via: Option<NodeId>,
    /// When its first attempt begins.
    pub(crate) due: Micros,
    pub(crate) timeout_ms: u32,
    pub(crate) tries_left: u32,
    /// The first final answer, or else the last failure once there are no more tries.
    pub(crate) result: Option<Result<Answer, Failure>>,
    pub(crate) answered_at: Micros,
    /// How many of its attempts are not known to have come to nothing.
    pub(crate) doubts: u32,
}

impl Call {
    pub(crate) fn new(partition: Option<usize>, operation: Operation, site: SiteId) -> Self {
        Self {
            partition,
            operation,
            site,
            hides_site: false,
            player: None,
            via: None,
            due: 0,
            timeout_ms: 2000,
            tries_left: 1,
            result: None,
            address: None,
            answered_at: 0,
            doubts: 0,
        }
    }
}

impl Clients {
    pub(crate) fn new(plan: &Plan, topology: &Topology, dice: &mut Dice) -> Self {
        let (audiences, calls, attempts, leaders, writes) = Default::default();
        let workload = Workload::new(plan, topology, dice);
        Self {
            workload,
            audiences,
            calls,
            attempts,
            tickets: 0,
            leaders,
            writes,
            unrecorded: Address::root(),
        }
    }

    /// The next partition is a match, which `birth` asks for from `site`.
    pub(crate) fn add_match(&mut self, site: SiteId, birth: Operation) {
        self.workload.add_match(site, birth);
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }
}

impl Cluster {
    pub(crate) fn begin_call(&mut self, call: Call, delay: Micros) -> usize {
        if let (Some(partition), Operation::Write { id, .. }) = (call.partition, &call.operation) {
            self.clients.writes.push((partition, *id));
        }
        self.clients.calls.push(Call { due: self.agenda.now() + delay, ..call });
        self.agenda.after(delay, Event::Attempt(self.clients.calls.len() - 1));
        self.clients.calls.len() - 1
    }

    pub(crate) fn attempt(&mut self, number: usize) -> Result<(), Violation> {
        let call = &mut self.clients.calls[number];
        if call.result.is_some() || call.tries_left == 0 {
            return Ok(());
        }
        call.tries_left -= 1;
        let node = self.choose_node(number);
        let call = &self.clients.calls[number];
        if self.node(node).is_none() {
            self.retry(number, Failure::NotServing);
            return Ok(());
        }
        let mut request = Request {
            address: call
                .partition
                .map_or(call.address.as_ref().unwrap_or(&self.clients.unrecorded), |at| {
                    &self.addresses[at]
                })
                .clone(),
            origin: if call.hides_site {
                NodeId::NOBODY
            } else {
                self.topology.site(call.site).nodes[0]
            },
            player: call.player,
            timeout_ms: call.timeout_ms,
            operation: call.operation.clone(),
        };
        self.clients.tickets += 1;
        self.clients.calls[number].doubts += 1;
        let (ticket, now) = (Ticket(self.clients.tickets), self.agenda.now());
        say!(
            self,
            "request {} to {node}: {} {:?}",
            ticket.0,
            request.address.id(),
            request.operation
        );
        let catalog = self.node(node).expect("it runs").catalog().clone();
        let partition = self.clients.calls[number].partition;
        self.checks.replaced.asked(ticket, partition, &request.operation, &catalog);
        self.checks.editions.asked(&request.operation);
        self.clients.attempts.insert(ticket, (number, now));
        self.checks.removals.asked(ticket, &request, now);
        self.checks.answers.asked(node, ticket, &request, now);
        if let (Operation::Trade(trade), true) = (&request.operation, self.plan.has_trades) {
            self.checks.trades.asked(ticket, trade, now);
        }
        partition.into_iter().for_each(|it| self.checks.watches.asked(it, &request.operation));
        let is_view = matches!(&request.operation, Operation::Trade(it) if it.only_reads());
        // A server names no author in the steps of a restore.
        if !matches!(request.operation, Operation::Write { id: RequestId::REPEATABLE, .. }) {
            request.name_author("client", &catalog);
        }
        self.input(node, Input::Request(ticket, request))?;
        if let Some(partition) = partition.filter(|_| is_view) {
            self.maybe_pause_after_view(node, partition);
        }
        Ok(())
    }

    pub(crate) fn handle_response(
        &mut self,
        node: NodeId,
        ticket: Ticket,
        mut response: Response,
    ) -> Result<(), Violation> {
        say!(self, "answer {} from {node}: {:?}", ticket.0, response.result);
        if let Ok(Answer::Changes(told)) = &mut response.result {
            // These clients were there before any deletion.
            told.take_erasure();
        }
        self.checks.answers.answered(node, ticket, &response, self.agenda.now())?;
        self.checks.removals.answered(ticket, &response, self.agenda.now())?;
        if self.end_poll(ticket, Some(&response))? {
            return Ok(());
        }
        let number = self.clients.attempts[&ticket].0;
        if let Ok(answer) = &response.result {
            self.checks.replaced.answered(ticket, answer)?;
            self.inspect(number, answer)?;
        }
        if let (Some(partition), Some(leader)) =
            (self.clients.calls[number].partition, response.leader)
        {
            self.clients.leaders.insert(partition, leader);
        }
        self.end_attempt(ticket, response.result, response.leader)
    }

    /// To a client, a node that dies is one that did not answer in time.
    pub(crate) fn abandon_attempts(&mut self, node: NodeId) {
        for ticket in self.checks.answers.forgive(node) {
            if self.end_poll(ticket, None) != Ok(true) {
                self.end_attempt(ticket, Err(Failure::TimedOut), None)
                    .expect("silence breaks no rule");
            }
        }
    }

    /// Puts the attempts that are still under way in the history.
    pub(crate) fn abandon_all_attempts(&mut self) {
        self.all().iter().for_each(|node| self.abandon_attempts(node));
    }

    /// Puts a partition's attempts in the history as if they had timed out, and lets them go on.
    pub(crate) fn note_attempts_under_way(&mut self, partition: usize) -> Result<(), Violation> {
        for &(number, began) in self.clients.attempts.values() {
            let (call, span) = (&self.clients.calls[number], began..self.agenda.now());
            if call.partition == Some(partition) {
                let unknown = Err(Failure::TimedOut);
                self.checks.history.note(partition, span, &call.operation, &unknown)?;
            }
        }
        Ok(())
    }

    fn end_attempt(
        &mut self,
        ticket: Ticket,
        result: Result<Answer, Failure>,
        leader: Option<NodeId>,
    ) -> Result<(), Violation> {
        let (number, began) = self.clients.attempts.remove(&ticket).expect("it was owed");
        let call = &self.clients.calls[number];
        let span = began..self.agenda.now();
        let claim = match &call.operation {
            Operation::Recent(it) => Some(claim((it, span.clone()), &result, &mut self.tally)?),
            _ => None,
        };
        let (span, operation, seen) = match &claim {
            Some(it) => (it.span.clone(), &it.operation, &it.result),
            None => (span, &call.operation, &result),
        };
        if let Some(it) = call.partition {
            self.checks.editions.ended((&self.addresses[it], operation), span.start, seen)?;
            let replaced_at = self.checks.replaced.unknown_to(ticket, it);
            self.checks.watches.ended((it, operation), replaced_at, span.clone(), seen)?;
        }
        match call.partition {
            _ if let (Operation::Trade(trade), true) = (operation, self.plan.has_trades) => {
                self.checks.trades.answered((ticket, trade), &result, self.plan.first_level())?;
            }
            Some(it) if it < self.plan.partitions.len() => {
                self.checks.history.note(it, span, operation, seen)?;
            }
            Some(it) => {
                self.checks.matches.note((it, &self.addresses[it]), span, operation, seen)?;
            }
            None => {}
        }
        let call = &mut self.clients.calls[number];
        call.doubts -= u32::from(result.as_ref().is_err_and(|it| it.fate() == Fate::Retry));
        match result {
            _ if call.result.is_some() => {}
            Err(failure) if failure.fate() != Fate::Refused => self.retry(number, failure),
            result => {
                self.meter_answer(number, leader);
                if !self.end_step(number, &result) {
                    self.continue_watch(number, &result, leader);
                }
                if let Ok(Answer::Written(_)) = result {
                    self.read_after_write(number);
                }
                if matches!(result, Err(Failure::Overtaken)) {
                    self.tally.note(Rare::Overtaken);
                }
                self.clients.calls[number].answered_at = self.agenda.now();
                self.clients.calls[number].result = Some(result);
            }
        }
        Ok(())
    }

    fn retry(&mut self, number: usize, failure: Failure) {
        let call = &mut self.clients.calls[number];
        if let Some(partition) = call.partition {
            self.clients.leaders.remove(&partition);
        }
        match call.tries_left {
            0 => {
                call.result = Some(Err(failure.clone()));
                self.end_step(number, &Err(failure));
            }
            _ => self.agenda.after(self.dice.scale(5 * MS..=300 * MS), Event::Attempt(number)),
        }
    }

    /// As the SDK does, except that some go anywhere: any node must take any request.
    fn choose_node(&mut self, number: usize) -> NodeId {
        let Call { via, partition, site, .. } = self.clients.calls[number];
        if let Some(node) = via {
            return node;
        }
        let usual = (!self.dice.percent(15)).then(|| self.usual_node(partition, site));
        // If all calls waited for a paused node, nothing would change behind its back.
        usual
            .filter(|node| !self.faults.has(*node, Harm::Pause) || self.dice.percent(50))
            .unwrap_or_else(|| NodeId(self.dice.index(self.machines.len()) as u16))
    }

    /// The cached leader if that is in the client's zone, or else a node at the client's site.
    pub(crate) fn usual_node(&mut self, partition: Option<usize>, site: SiteId) -> NodeId {
        let site = self.topology.site(site);
        let leader = partition.and_then(|partition| self.clients.leaders.get(&partition));
        let near = leader.copied().filter(|leader| self.zone_of(*leader) == site.zone);
        near.unwrap_or_else(|| self.dice.pick(&site.nodes))
    }

    /// Checks and counts what the history does not cover.
    fn inspect(&mut self, number: usize, answer: &Answer) -> Result<(), Violation> {
        match (&self.clients.calls[number].operation, answer) {
            (
                Operation::Move { site, .. } | Operation::Pin { site: Some(site), .. },
                Answer::Located(at),
            ) => {
                let nodes = self.topology.site_named(site).map(|site| &site.nodes);
                if !nodes.is_some_and(|nodes| nodes.contains(&at.leader)) {
                    return Err(Violation::WrongAnswer(format!("a move to {site} gave {at:?}")));
                }
            }
            (Operation::Read(Read::Outcome(id)), Answer::Found(found)) => {
                let is_applied = matches!(found.finding, Finding::Outcome(Some(Ok(_))));
                if is_applied && !self.checks.history.is_acknowledged(*id) {
                    self.tally.note(Rare::UnknownWasApplied);
                }
            }
            (_, Answer::Changes(told)) => {
                if let Some(change) = told.changes.iter().find(|it| expires_twice(&it.edits)) {
                    return Err(Violation::WrongAnswer(format!("a key expired twice: {change:?}")));
                }
                let mut edits = told.changes.iter().flat_map(|change| &change.edits);
                if edits.any(|edit| matches!(edit, Edit::Deleted { expired: true, .. })) {
                    self.tally.note(Rare::WatchedExpiry);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn continue_watch(
        &mut self,
        number: usize,
        result: &Result<Answer, Failure>,
        leader: Option<NodeId>,
    ) {
        let call = &self.clients.calls[number];
        let (Some(partition), Operation::Changes { prefix, .. }) =
            (call.partition, &call.operation)
        else {
            return;
        };
        let after = match result {
            Ok(Answer::Changes(told)) => told.through,
            Err(Failure::Rejected(Rejection::ChangesGone { .. })) => Operation::FROM_NOW,
            _ => return,
        };
        let (prefix, site) = (prefix.clone(), call.site);
        if let Some(leader) = leader
            && self
                .clients
                .workload
                .watched_at
                .insert(partition, leader)
                .is_some_and(|it| it != leader)
        {
            self.tally.note(Rare::WatchChangedLeader);
        }
        self.watch(partition, site, after, prefix);
    }
}

/// The history is in doubt about most changes that expiry makes, and would let this pass.
fn expires_twice(edits: &[Edit]) -> bool {
    let is_repeat = |(at, edit): (usize, &Edit)| {
        matches!(edit, Edit::Deleted { expired: true, .. }) && edits[..at].contains(edit)
    };
    edits.iter().enumerate().any(is_repeat)
}
