//! Has the directory's leaders finish the creations that were abandoned.
//!
//! A first floor cannot be taken back. If its creator gave up before any member heard of it, there
//! is no leader to replace lost disks, and once a majority of them is gone the name is dead. So a
//! leader of the directory reads through its entries, and asks after each partition that has yet to
//! report a leader. Any request starts it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{PartitionId, Slot};
use edgeward_store::{Finding, Found, Read};

use super::directory::{self, Entry};
use crate::charter::{Charter, is_vacant};
use crate::context::{Context, Errand};
use crate::partition::Partitions;
use crate::time::ms;
use crate::{Address, Answer, Instant, Operation};

const PAGE_ENTRIES: u32 = 512;
/// The pause after a pass, and what each page adds to it, so that a large directory costs no more.
const PAUSE: Duration = ms(8000);
const PAUSE_PER_PAGE: Duration = ms(250);

/// The passes over each directory partition that this node leads.
#[derive(Default)]
pub(crate) struct Patrol {
    passes: BTreeMap<PartitionId, Pass>,
}

struct Pass {
    address: Address,
    /// When the next page is read. Never, while one is being read.
    due: Instant,
    /// Where that page starts, and how many came before it.
    start: Bytes,
    pages: u32,
    /// How far the log had come when the pass began, unless it met an unfinished creation. While the
    /// log stays there, no other pass is needed.
    covers: Option<Slot>,
}

impl Patrol {
    /// Called once a second.
    pub(crate) fn advance(&mut self, partitions: &Partitions, cx: &mut Context) {
        for address in (0..cx.catalog.topology.file().directory_partitions).map(Address::directory)
        {
            let (id, now) = (address.id(), cx.now());
            let Some(partition) = partitions.get(id).filter(|it| it.is_leading()) else {
                self.passes.remove(&id);
                continue;
            };
            let new =
                || Pass { address, due: now + PAUSE, start: Bytes::new(), pages: 0, covers: None };
            let pass = self.passes.entry(id).or_insert_with(new);
            let applied = Some(partition.replica().acceptor().log().applied());
            if now < pass.due || pass.pages == 0 && pass.covers == applied {
                continue;
            }
            if pass.pages == 0 {
                pass.covers = applied;
            }
            pass.read_page(cx);
        }
    }

    pub(super) fn handle_page(&mut self, id: PartitionId, page: Option<Answer>, cx: &mut Context) {
        let Some(pass) = self.passes.get_mut(&id).filter(|it| it.due == Instant::NEVER) else {
            return;
        };
        pass.due = cx.now();
        let Some(Answer::Found(Found { finding: Finding::Items { items, next }, .. })) = page
        else {
            return pass.covers = None;
        };
        let entries = items.iter().filter_map(|item| Entry::decode(&item.value));
        let mut is_clean = true;
        for Entry { floor, .. } in entries {
            if floor.ballot.round == 0 && !is_vacant(&floor.configuration) {
                let address = Charter::of(&floor).address();
                directory::send_to(Errand::Finish, address.id(), address, Operation::Locate, cx);
                (is_clean, pass.covers) = (false, None);
            }
        }
        (pass.pages, pass.start) = (pass.pages + 1, next.clone().unwrap_or_default());
        match next {
            None => pass.due = cx.now() + PAUSE + PAUSE_PER_PAGE * std::mem::take(&mut pass.pages),
            Some(_) if is_clean => pass.read_page(cx),
            // The next second will do, which bounds the questions that are under way.
            Some(_) => {}
        }
    }
}

impl Pass {
    fn read_page(&mut self, cx: &mut Context) {
        self.due = Instant::NEVER;
        let scan = Read::Scan { start: self.start.clone(), end: None, limit: PAGE_ENTRIES };
        let address = self.address.clone();
        directory::send_to(Errand::Patrol, address.id(), address, Operation::Read(scan), cx);
    }
}
