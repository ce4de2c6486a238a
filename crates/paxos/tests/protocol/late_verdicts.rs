//! A model of three mates whose disks all pass at their start, and are found old one by one. They are real [`Neighbours`].
//!
//! A verdict comes from a late keeper, or from the watermark of a late neighbour. A report may arrive long after it was made.

use edgeward_paxos::{
    Ballot, Configuration, Floor, Gaps, Intents, Member, Mistake, Neighbours, Outbox, Standing,
    Testimony,
};
use edgeward_topology::NodeId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::harness::configuration;

const REFUSES: &str = "a disk that was found old is neither cleared nor healed beside another";
const HEALS: &str = "the only old disk heals";
const LATE: NodeId = NodeId(9);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Late {
    Keeper,
    Neighbour,
}

struct Zone {
    late: Late,
    /// The first so many have gone back.
    old: usize,
    mistake: Option<Mistake>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Mate {
    heard: Neighbours,
    has_verdict: bool,
    has_healed: bool,
    /// Its first word, which may still be on its way.
    first_word: Gaps,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Verdict(usize),
    Report { from: usize, to: usize, is_first: bool },
    Heal(usize),
}

fn group() -> Configuration {
    configuration("n1,n2,n3")
}

fn member(at: usize) -> Member {
    group().members()[at]
}

fn report(heard: &mut Neighbours, from: Member, current: Gaps) {
    heard.on_reported(from, Testimony { current, gaps: Gaps::none(), ..Testimony::default() });
    heard.take_stock();
}

impl Zone {
    fn start(&self, at: usize) -> Mate {
        let mut outbox = Outbox::new(member(at));
        self.mistake.inspect(|it| outbox.plant(*it));
        let mut heard = outbox.neighbours_mut().clone();
        heard.start(1);
        (0..3).filter(|it| *it != at).for_each(|it| heard.expect(member(it).node));
        match self.late {
            Late::Keeper => heard.set_unheard_keeper(Some(LATE)),
            Late::Neighbour => heard.expect(LATE),
        }
        heard.set_standing(Standing::Current);
        for mate in (0..3).filter(|it| *it != at) {
            report(&mut heard, member(mate), Gaps::default());
        }
        Mate { first_word: heard.clearance().gaps(), heard, has_verdict: false, has_healed: false }
    }
}

impl Model for Zone {
    type State = Vec<Mate>;
    type Action = Action;

    fn init_states(&self) -> Vec<Vec<Mate>> {
        vec![(0..3).map(|at| self.start(at)).collect()]
    }

    fn actions(&self, mates: &Vec<Mate>, actions: &mut Vec<Action>) {
        for (to, mate) in mates.iter().enumerate() {
            let clearance = mate.heard.clearance();
            actions.extend((!mate.has_verdict).then_some(Action::Verdict(to)));
            if !clearance.is_current() && clearance.gaps().is_empty() {
                actions.push(Action::Heal(to));
            }
            for from in (0..3).filter(|it| *it != to) {
                actions.extend([true, false].map(|is_first| Action::Report { from, to, is_first }));
            }
        }
    }

    fn next_state(&self, last: &Vec<Mate>, action: Action) -> Option<Vec<Mate>> {
        let mut mates = last.clone();
        match action {
            Action::Verdict(at) => {
                let Mate { heard, has_verdict, .. } = &mut mates[at];
                *has_verdict = true;
                heard.set_standing(if at < self.old { Standing::Old } else { Standing::Current });
                match self.late {
                    Late::Keeper => heard.set_unheard_keeper(None),
                    Late::Neighbour => report(heard, Member::founding(LATE), Gaps::none()),
                }
            }
            Action::Report { from, to, is_first } => {
                let Mate { heard, first_word, .. } = &last[from];
                let word = if is_first { first_word.clone() } else { heard.clearance().gaps() };
                report(&mut mates[to].heard, member(from), word);
            }
            Action::Heal(at) => {
                mates[at].heard.set_standing(Standing::Current);
                mates[at].has_healed = true;
            }
        }
        Some(mates)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let refuses = Property::<Self>::always(REFUSES, |zone, mates| {
            let mut found = mates[..zone.old].iter().filter(|it| it.has_verdict);
            zone.old == 1 || !found.any(|it| it.heard.clearance().covers(&intents()))
        });
        let heals =
            Property::<Self>::sometimes(HEALS, |zone, mates| zone.old > 1 || mates[0].has_healed);
        vec![refuses, heals]
    }
}

fn intents() -> Intents {
    Intents::new(Floor {
        ballot: Ballot::origin(0),
        configuration: group(),
        leftovers: [].into(),
        descriptor: Default::default(),
        ancestry: Default::default(),
    })
}

#[test]
fn disks_that_are_found_old_in_turn_never_clear_each_other() {
    for late in [Late::Keeper, Late::Neighbour] {
        for old in 1..=3 {
            Zone { late, old, mistake: None }.checker().spawn_bfs().join().assert_properties();
        }
    }
}

#[test]
fn each_half_of_that_rule_is_needed() {
    for (late, mistake) in [
        (Late::Keeper, Mistake::HidingUnheardKeeper),
        (Late::Keeper, Mistake::ClearingByDoubtfulWord),
        (Late::Neighbour, Mistake::ClearingByDoubtfulWord),
    ] {
        let checker = Zone { late, old: 3, mistake: Some(mistake) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery(REFUSES).is_some(), "{late:?} {mistake:?}");
    }
}
