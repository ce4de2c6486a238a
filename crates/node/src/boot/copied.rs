//! A folder whose files are not the originals votes only if it is certain to be the latest.
//!
//! That no peer remembers more is not enough. A running node's last votes may have had no witness,
//! and a witness that crashed has forgotten its last second. So the copy must be of a node that had
//! stopped cleanly, which leaves only a later boot to rule out; and its witnesses must have
//! forgotten nothing since the copy last saw them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_paxos::{Configuration, Intents, Member, PartitionId, Reach, Replica, is_majority};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::Instant;
use crate::context::Context;
use crate::frame::PeerMessage;
use crate::partition::Partitions;
use crate::time::ms;

const REVIEW_EVERY: Duration = ms(1000);
const QUESTIONS_PER_REVIEW: usize = 1024;

/// The extra check of a copied folder.
pub(crate) struct Copied {
    /// The boot in which the disk last saw each member. What this run sees does not count.
    known: BTreeMap<Member, u32>,
    /// Why it may be old. No answer can settle this.
    doubt: Option<String>,
    review_at: Instant,
    /// What peers have said of the partitions that seemed to need this disk. Its own records are as
    /// old as it is, and a node that does not vote hears of no change unless it asks.
    newer: BTreeMap<PartitionId, Intents>,
    rng: SmallRng,
}

impl Copied {
    pub(crate) fn new(stopped_cleanly: bool, seed: u64, cx: &Context) -> Self {
        let doubt = (!stopped_cleanly).then(|| "its node had not stopped cleanly".to_owned());
        // Until then an operator can adopt it. Leaders do not wait, and give its places away.
        let review_at = cx.now() + cx.settings.repair_after;
        Self {
            known: cx.witnessed.boots(),
            doubt,
            review_at,
            newer: BTreeMap::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub(crate) fn doubt(&self) -> Option<String> {
        let why = self.doubt.as_ref()?;
        Some(format!("this disk is a copy, and may be old: {why}"))
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    pub(crate) fn handle_witness(&mut self, from: Member, unbroken_since: u32, cx: &Context) {
        let is_certain = match self.known.get(&from) {
            Some(boot) => unbroken_since <= *boot,
            None if self.known.keys().any(|member| member.node == from.node) => false,
            // The nodes of a zone meet at every start, so this disk has yet to serve.
            None if cx.is_near(from.node) => {
                unbroken_since == 0 && from == Member::founding(from.node)
            }
            // Far followers of one leader may never have spoken, and have nothing to forget.
            None => true,
        };
        if !is_certain && self.doubt.is_none() {
            self.doubt = Some(format!("{} has since crashed, or lost its disk", from.node));
        }
    }

    pub(crate) fn handle_intents(&mut self, own: &Replica, told: Intents) {
        if told.floor().ballot > self.intents_of(own).floor().ballot {
            self.newer.insert(own.id(), told);
        }
    }

    /// Gives up a disk that is in doubt once no partition needs it, so that the node is refilled.
    pub(crate) fn review(&mut self, partitions: &Partitions, cx: &mut Context) {
        if !self.is_in_doubt() || cx.now() < self.review_at {
            return;
        }
        self.review_at = cx.now() + REVIEW_EVERY;
        let mut rng = self.rng.clone();
        let all = partitions.iter().map(|it| (it.replica().id(), self.intents_of(it.replica())));
        let needs_me = |(_, intents): &(_, &Intents)| intents.live().any(|it| needs_me(it, cx));
        let needing: Vec<_> = all.filter(needs_me).collect();
        if needing.is_empty()
            && let Some(doubt) = self.doubt()
        {
            return cx.distrust(format!("{doubt}. The others do not need it"));
        }
        for (id, intents) in needing.choose_multiple(&mut rng, QUESTIONS_PER_REVIEW) {
            let members = intents.live().flat_map(Configuration::members);
            for node in BTreeSet::from_iter(members.map(|member| member.node)) {
                cx.send(node, PeerMessage::IntentsWanted(*id));
            }
        }
        self.rng = rng;
    }

    fn intents_of<'a>(&'a self, own: &'a Replica) -> &'a Intents {
        self.newer.get(&own.id()).unwrap_or(own.acceptor().intents())
    }
}

/// Whether adopting this disk could give a group a majority that it lacks. Nodes that are in doubt
/// do not serve, so no majority of a group ever gives up together.
fn needs_me(configuration: &Configuration, cx: &Context) -> bool {
    let serves = |member| member != cx.me && cx.peers.is_confirmed(member);
    // A node that is down may have been started on the wrong folder, and come back on the right one.
    let may_serve = |member: Member| {
        cx.peers.reach(member) != Reach::Gone || cx.peers.down_for(member.node, cx.now()).is_some()
    };
    let mut mine = configuration.groups().filter(|group| group.contains(&cx.me));
    mine.any(|group| !is_majority(group, serves) && is_majority(group, may_serve))
}
