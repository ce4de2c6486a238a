//! Requests about a partition rather than its keys: create, locate, move and pin.
//!
//! They take turns, in the order in which they reach the leader, so of two racing moves the later
//! wins. A move is answered by the transferee, once it has committed the record of its arrival.

use edgeward_paxos::{Ballot, Configuration, Slot};
use edgeward_store::{Command, Rejection, Stage, State};
use edgeward_topology::{SiteId, ZoneId};
use serde::{Deserialize, Serialize};

use super::Partition;
use crate::context::{Context, RequestKey};
use crate::descriptor::is_directory_tombstone;
use crate::disk::encode;
use crate::{
    Answer, Exported, Failure, Inspection, IntentView, Location, MoveRecord, Operation, Reason,
};

const MOVES_KEPT: usize = 8;

/// What leaders keep in the partition's state for those who come after them.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    pinned: Option<String>,
    moves: Vec<MoveRecord>,
    /// So that the directory is asked once after a fence, and not by every leader.
    vouched: u64,
}

impl Partition {
    pub(super) fn run_controls(&mut self, cx: &mut Context) {
        while self.is_leading() && self.may_command() && !self.leader().is_declaring() {
            // A new leader cannot put off its first look: it does not yet know what it may serve.
            if self.leading().is_informed && !self.has_state_ready(cx) {
                return;
            }
            let Some(mut note) = self.note(cx) else { return };
            let pinned = note.pinned.as_ref().and_then(|it| cx.catalog.topology.site_named(it));
            self.leading().pinned = pinned.map(|site| site.id);
            if !std::mem::replace(&mut self.leading().is_informed, true) {
                self.note_expiry(cx);
                self.review_soon(cx);
            }
            let vouched = note.vouched.max(self.leading().generation.vouched);
            self.leading().generation.vouched = vouched;
            if !cx.catalog.fences.is_empty() {
                self.on_generation_timer(cx);
            }
            if self.is_in_doubt(cx) {
                return;
            }
            // A first slot tells later leaders that the creation was confirmed, even if they are
            // cut off from the directory and nobody has written yet.
            let is_blank =
                self.replica.acceptor().log().last() == Slot(0) && !self.leading().is_system;
            if std::mem::replace(&mut note.vouched, vouched) < vouched || is_blank {
                return self.command(&Command::Annotate(encode(&note)), cx);
            }
            if !self.may_put_off_arrival()
                && let Some((from, reason)) = self.leading().arrival.take()
            {
                note.moves.push(MoveRecord {
                    unix_ms: cx.agreed_ms(),
                    from,
                    to: cx.me.node,
                    reason,
                });
                note.moves.drain(..note.moves.len().saturating_sub(MOVES_KEPT));
                return self.command(&Command::Annotate(encode(&note)), cx);
            }
            if self.leading().controls.is_empty() {
                return;
            }
            let key = self.leading().controls.remove(0);
            if let Err(failure) = self.run_control(key, note, cx) {
                cx.answer(key, Err(failure));
            }
        }
    }

    pub(super) fn location(&mut self, cx: &mut Context) -> Option<Box<Location>> {
        let Note { pinned, moves, .. } = self.note(cx)?;
        let (version, bytes, result_bytes) = self
            .with_state(cx, |state, _| Ok((state.version(), state.size(), state.result_bytes())))?;
        let name = |zone| cx.catalog.topology.zone(zone).name.clone();
        Some(Box::new(Location {
            version,
            bytes,
            result_bytes,
            leader: cx.me.node,
            live_intents: self.live_intents(),
            ballot: self.leader().ballot(),
            election_zones: self.election_zones(cx).into_iter().map(name).collect(),
            whole: self.is_whole(cx),
            pinned,
            moves,
        }))
    }

    pub(super) fn export(
        &mut self,
        start: &[u8],
        cx: &mut Context,
    ) -> Option<Result<Answer, Rejection>> {
        let Note { pinned, .. } = self.note(cx)?;
        let page = self.with_state(cx, |state, pages| state.export(start, pages))?;
        Some(page.map(|page| Answer::Exported(Box::new(Exported { page, pinned }))))
    }

    pub(crate) fn inspect(&mut self, cx: &mut Context) -> Box<Inspection> {
        self.apply_committed(cx);
        let is_directory_tombstone = is_directory_tombstone(&self.intents().floor().configuration);
        let live_intents = if is_directory_tombstone { Vec::new() } else { self.live_intents() };
        let has_applied = self.replica.acceptor().log().applied() > Slot(0);
        let version = |state: &State| (state.stage() == Stage::Open).then(|| state.version());
        let copy = has_applied.then(|| self.with_state(cx, |state, _| Ok(version(state)))?);
        Box::new(Inspection { live_intents, is_leading: self.is_leading(), copy: copy.flatten() })
    }

    pub(crate) fn export_own_copy(&mut self, start: &[u8], cx: &mut Context) -> Option<Answer> {
        self.inspect(cx).copy.and_then(|_| self.export(start, cx)?.ok())
    }

    fn live_intents(&self) -> Vec<IntentView> {
        let (floor, above) = (self.intents().floor(), self.intents().above());
        let above = above.iter().map(|intent| view(intent.highest, &intent.configuration));
        let mut live_intents: Vec<_> =
            above.chain([view(floor.ballot, &floor.configuration)]).collect();
        live_intents.sort_by_key(|intent| intent.ballot);
        live_intents
    }

    fn run_control(
        &mut self,
        key: RequestKey,
        mut note: Note,
        cx: &mut Context,
    ) -> Result<(), Failure> {
        let Some(pending) = cx.requests.get(key) else { return Ok(()) };
        let is_pin = matches!(pending.request.operation, Operation::Pin { .. });
        let (site, pin) = match pending.request.operation.clone() {
            Operation::Move { site } => match &note.pinned {
                Some(pinned) if *pinned != site => return Err(Failure::Pinned(pinned.clone())),
                _ => (Some(site), note.pinned.clone()),
            },
            Operation::Pin { site } => (site.clone(), site),
            _ => (None, note.pinned.clone()),
        };
        if let Some(name) = site {
            let site = cx.catalog.topology.site_named(&name).ok_or(Failure::NoSuchSite(name))?.id;
            if site != cx.site {
                return self.move_as_asked(site, key, cx);
            }
            self.overtake_reconfiguration(site, cx);
        }
        if pin != note.pinned {
            note.pinned = pin;
            self.command(&Command::Annotate(encode(&note)), cx);
            self.leading().controls.insert(0, key);
        } else if is_pin {
            // A pin lasts, so a deposed leader must not vouch for it: a later one may have changed it.
            self.begin_read(key, cx);
            self.flush_soon(cx);
        } else if let Some(location) = self.location(cx) {
            cx.answer(key, Ok(Answer::Located(location)));
        }
        Ok(())
    }

    fn move_as_asked(
        &mut self,
        site: SiteId,
        key: RequestKey,
        cx: &mut Context,
    ) -> Result<(), Failure> {
        self.overtake_reconfiguration(site, cx);
        if self.leading().reconfiguration.is_none() {
            let transferee = self.placer(cx)?.transferee_at(site)?;
            self.start_reconfiguration(transferee, Reason::Asked, cx);
        }
        match &mut self.leading().reconfiguration {
            Some(reconfiguration) => reconfiguration.add_waiter(key, site),
            None => return Err(crate::placement::too_few_nodes()),
        }
        Ok(())
    }

    fn note(&mut self, cx: &mut Context) -> Option<Note> {
        self.with_state(cx, |state, _| Ok(postcard::from_bytes(state.note()).unwrap_or_default()))
    }

    /// For each live intent, the nearest f_z+1 of its zones.
    fn election_zones(&self, cx: &Context) -> Vec<ZoneId> {
        let mut all = Vec::new();
        for live in self.intents().live() {
            let mut zones: Vec<_> = live.groups().filter_map(|it| cx.zone_of(it[0].node)).collect();
            zones.sort_by_key(|zone| cx.catalog.topology.round_trip(cx.zone, *zone));
            all.extend(zones.into_iter().take(live.tolerance().data_groups()));
        }
        all.sort_unstable();
        all.dedup();
        all
    }
}

fn view(ballot: Ballot, configuration: &Configuration) -> IntentView {
    let groups = configuration.groups().map(|group| group.iter().map(|it| it.node).collect());
    let mut data_groups: Vec<_> = groups.collect();
    let witness_groups = data_groups.split_off(configuration.tolerance().data_groups());
    IntentView { ballot, data_groups, witness_groups }
}
