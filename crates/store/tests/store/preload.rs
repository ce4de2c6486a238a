//! A state that has been preloaded for a command or a read finds its pages at hand.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_store::*;

use crate::random::Workload;

/// Pages are at hand only once they have been asked for, and a round has passed.
#[derive(Default)]
struct Distant {
    stored: MemoryPages,
    asked: BTreeSet<PageId>,
    at_hand: BTreeSet<PageId>,
    foreseen: usize,
    unforeseen: usize,
}

impl Pages for Distant {
    fn read(&mut self, id: PageId) -> Result<Bytes, Damage> {
        *if self.at_hand.contains(&id) { &mut self.foreseen } else { &mut self.unforeseen } += 1;
        self.stored.read(id)
    }

    fn is_at_hand(&mut self, id: PageId) -> bool {
        self.asked.insert(id);
        self.at_hand.contains(&id)
    }
}

impl Distant {
    fn preload(&mut self, mut preload: impl FnMut(&mut Self) -> Result<(), Damage>) {
        let unforeseen = self.unforeseen;
        (self.asked, self.at_hand) = Default::default();
        while preload(self).map(|()| self.asked != self.at_hand).expect("no page is damaged") {
            self.at_hand = self.asked.clone();
        }
        assert_eq!(self.unforeseen, unforeseen, "preloading never waits");
    }
}

#[test]
fn preloading_changes_no_result_and_foresees_every_read_and_nearly_every_command() {
    let mut pages = Distant::default();
    for seed in 0..20 {
        let mut workload = Workload::new(seed);
        let [mut cold, mut twin] = [(); 2].map(|()| State::new(Version(0), Retention::default()));
        for step in 0..1000 {
            if step % 7 == 0 {
                let sealed = cold.seal();
                pages.stored.save(&sealed);
                cold = State::open(&sealed.head).unwrap();
            }
            let (command, read) = (workload.command().encode(), workload.read());
            pages.preload(|pages| cold.preload_for_command(&command, pages));
            let none = &mut MemoryPages::default();
            assert_eq!(cold.apply(&command, &mut pages), twin.apply(&command, none));

            let unforeseen = pages.unforeseen;
            if !cold.is_resident() || matches!(read, Read::Outcome(_)) {
                pages.preload(|pages| cold.preload_for_read(&read, pages));
            }
            assert_eq!(cold.read(&read, &mut pages), twin.read(&read, none));
            assert_eq!(pages.unforeseen, unforeseen, "seed {seed}: {read:?}");
        }
    }
    // What is left is the neighbour that a leaf may join once it has become sparse.
    assert!(pages.unforeseen * 20 < pages.foreseen, "{} of {}", pages.unforeseen, pages.foreseen);
}
