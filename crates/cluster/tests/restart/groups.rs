//! The models of a [`crate::group`], with their properties and planted mistakes.

use stateright::{Model, Property};

use crate::group::{Step, World};
use crate::group_rules::{Decision, Fault, Mistake, Rules};
use crate::search::{catch, explore, extra};

const KEEPS_LISTED: &str = "no listed decision is forgotten, whatever becomes of the disks";
const KEEPS_ALL: &str = "no decision is forgotten while at most f_d disks of a group fail";
const KEEPS_SEALED: &str = "nor while every host stays up, however many disks go back";
const SPARES_HONEST: &str = "a disk that has never gone back is never old";
const RECOVERS: &str = "within the tolerance, every member votes again unaided";
const ALONE: &str = "a lone restart waits for nobody outside its group";
const BESIDE_DEAD: &str = "members that only crash need no dead mate";

const LOCAL: Rules = Rules {
    f_d: 1,
    f_z: 0,
    decision: Decision::Write,
    faults: &[Fault::PutBack, Fault::LoseDisk, Fault::Vouch, Fault::Expose],
    victims: &[0, 1, 2],
    early_turns: None,
    most_faults: 3,
    has_record: true,
    has_seals: false,
    has_verdicts: false,
    excuses_own_runs: false,
    clears_by_seal: false,
    reports_unsynced: false,
    mistake: None,
};
const MOVE: Rules = Rules { decision: Decision::Move, ..LOCAL };
const FIVE: Rules = Rules { f_d: 2, faults: &[Fault::PutBack, Fault::LoseDisk], ..MOVE };
const REGIONAL: Rules =
    Rules { f_z: 1, faults: &[Fault::PutBack], victims: &[0, 1, 3, 4], most_faults: 3, ..MOVE };
const SEALS: Rules = Rules {
    faults: &[Fault::PowerCut, Fault::PutBack, Fault::ChangeHost],
    has_seals: true,
    victims: &[0, 2],
    has_record: false,
    ..LOCAL
};
const SEALED_VOTERS: Rules = Rules { victims: &[0, 1], most_faults: 2, has_record: true, ..SEALS };
const THERE_AND_BACK: Rules = Rules {
    faults: &[Fault::ChangeHost],
    victims: &[0, 1, 0, 1],
    early_turns: Some(2),
    most_faults: 4,
    has_seals: true,
    ..MOVE
};
const FIVE_SEALS: Rules = Rules {
    f_d: 2,
    victims: &[3, 0, 3, 0],
    early_turns: Some(3),
    has_record: false,
    ..THERE_AND_BACK
};
const VOUCHED_SEALS: Rules =
    Rules { faults: &[Fault::PowerCut, Fault::PutBack, Fault::ChangeHost, Fault::Vouch], ..SEALS };
const VOUCHED_AND_LISTED: Rules = Rules { victims: &[0], has_record: true, ..VOUCHED_SEALS };
const CRASHES: Rules = Rules { faults: &[Fault::Crash], most_faults: 3, ..SEALED_VOTERS };
const UNDER_SEALS: Rules =
    Rules { faults: &[Fault::PutBack], has_verdicts: true, most_faults: 3, ..SEALED_VOTERS };
const THAWED: Rules = Rules {
    faults: &[Fault::PowerCut, Fault::FreezeEarly, Fault::Thaw, Fault::ChangeHost],
    victims: &[0; 4],
    early_turns: Some(3),
    decision: Decision::Write,
    ..THERE_AND_BACK
};

const FROZEN: Rules = Rules {
    faults: &[Fault::PowerCut, Fault::Freeze, Fault::Thaw],
    victims: &[0, 2],
    has_seals: true,
    ..LOCAL
};
const FROZEN_OF_FIVE: Rules =
    Rules { f_d: 2, faults: &[Fault::Crash, Fault::Freeze, Fault::Thaw], victims: &[0], ..MOVE };

fn check(rules: Rules) {
    explore(Rules { most_faults: rules.most_faults + extra(), ..rules });
}

#[test]
fn a_write_outlives_old_and_lost_disks() {
    check(LOCAL);
}

#[test]
fn a_group_that_was_left_does_not_revive() {
    check(MOVE);
}

#[test]
fn nor_does_a_group_of_five() {
    check(FIVE);
}

#[test]
fn nor_do_groups_in_three_zones() {
    check(REGIONAL);
}

#[test]
fn seals_are_lost_and_left_behind_on_other_hosts() {
    check(SEALS);
}

#[test]
fn no_run_that_was_vouched_for_hides_behind_a_seal() {
    check(VOUCHED_SEALS);
    check(VOUCHED_AND_LISTED);
}

#[test]
fn seals_and_the_record_work_together() {
    check(SEALED_VOTERS);
    check(THERE_AND_BACK);
}

#[test]
fn two_stale_seals_meet_in_a_group_of_five() {
    check(FIVE_SEALS);
}

#[test]
fn seals_show_old_disks_and_no_others() {
    check(UNDER_SEALS);
    check(Rules { has_verdicts: true, ..SEALED_VOTERS });
    check(Rules { has_verdicts: true, ..THERE_AND_BACK });
}

#[test]
fn members_crash_beside_a_dead_mate() {
    check(CRASHES);
}

#[test]
fn a_run_that_thaws_and_must_ask_spoils_the_seal_unless_its_question_is_excused() {
    explore(Rules { excuses_own_runs: false, ..THAWED });
    catch(Rules { excuses_own_runs: true, ..THAWED }, "Excusing it", KEEPS_ALL);
}

#[test]
fn a_run_that_thaws_and_need_not_ask_writes_nothing_behind_the_seal_of_its_copy() {
    let faults = &[Fault::PowerCut, Fault::Freeze, Fault::Thaw, Fault::ChangeHost];
    explore(Rules { faults, ..THAWED });
    let mistake = Mistake::TakingBackSupersededRun;
    catch(Rules { faults, mistake: Some(mistake), ..THAWED }, mistake, KEEPS_ALL);
}

#[test]
fn a_run_may_thaw_at_any_time() {
    check(FROZEN);
    check(FROZEN_OF_FIVE);
    check(Rules { faults: FROZEN_OF_FIVE.faults, victims: &[0], ..REGIONAL });
}

#[test]
fn a_first_run_that_thaws_is_superseded_only_if_its_reporters_had_synced_it() {
    let (faults, victims) = (FROZEN.faults, &[0, 1, 2, 0]);
    let rules = Rules { faults, victims, early_turns: Some(3), most_faults: 4, ..LOCAL };
    explore(rules);
    let mistake = Mistake::NotLoggingFirstRun;
    catch(Rules { mistake: Some(mistake), ..rules }, mistake, KEEPS_ALL);
}

/// A member runs on another host and returns, while the mate that attests its seal is frozen.
#[test]
fn a_fresh_seal_and_a_current_mate_do_not_stand_in_for_the_keepers() {
    let (faults, victims) = (&[Fault::ChangeHost, Fault::Freeze, Fault::Thaw], &[0, 2, 0, 2]);
    let rules = Rules { faults, victims, has_verdicts: true, ..THERE_AND_BACK };
    explore(rules);
    catch(Rules { clears_by_seal: true, ..rules }, "Clearing by the seal", KEEPS_LISTED);
}

/// The reporter loses power, and hears the third member before that has met the copy.
#[test]
fn not_even_one_mate_may_report_before_its_sync() {
    catch(Rules { reports_unsynced: true, ..FROZEN }, "Reporting unsynced", KEEPS_ALL);
}

#[test]
fn each_planted_mistake_breaks_a_property() {
    let cases = [
        (Mistake::TimingOut, LOCAL, KEEPS_LISTED),
        (Mistake::RecordReplacingReports, LOCAL, KEEPS_ALL),
        (Mistake::MovingUnlisted, MOVE, KEEPS_LISTED),
        (Mistake::NotFencing, MOVE, KEEPS_LISTED),
        (Mistake::TrustingRestartedMates, MOVE, KEEPS_LISTED),
        (Mistake::TrustingOneMate, LOCAL, KEEPS_LISTED),
        (Mistake::TrustingOneOtherGroup, REGIONAL, KEEPS_LISTED),
        (Mistake::TrustingDebtors, LOCAL, KEEPS_LISTED),
        (Mistake::TakingLostForGood, LOCAL, KEEPS_LISTED),
        (Mistake::ForgivingLostCreditor, LOCAL, KEEPS_LISTED),
        (Mistake::ForgivingRestartedCreditor, LOCAL, KEEPS_LISTED),
        (Mistake::HealingBesideLostDisk, LOCAL, KEEPS_LISTED),
        (Mistake::HealingBesideOldDisk, LOCAL, KEEPS_LISTED),
        (Mistake::HealingInDebt, LOCAL, KEEPS_LISTED),
        (Mistake::TrustingCarriers, LOCAL, KEEPS_LISTED),
        (Mistake::ForgivingCarriedDebt, LOCAL, KEEPS_LISTED),
        (Mistake::SealGivingStanding, THERE_AND_BACK, KEEPS_LISTED),
        (Mistake::SealForgettingDebts, SEALS, KEEPS_ALL),
        (Mistake::SealForgettingAbstentions, SEALS, KEEPS_ALL),
        (Mistake::SealWithoutPosition, SEALS, KEEPS_ALL),
        (Mistake::SealUnattested, SEALS, KEEPS_ALL),
        (Mistake::AttestingByIgnorance, SEALS, KEEPS_ALL),
        (Mistake::AttestingByLastRun, SEALS, KEEPS_ALL),
        (Mistake::AttestingSecondhand, FIVE_SEALS, KEEPS_ALL),
        (Mistake::AlwaysNeedingRecord, LOCAL, ALONE),
        (Mistake::IgnoringOtherGroups, REGIONAL, RECOVERS),
        (Mistake::IgnoringSeal, CRASHES, BESIDE_DEAD),
        (Mistake::OnlyLoggingMismatch, UNDER_SEALS, KEEPS_SEALED),
        (Mistake::TakingBackSupersededRun, FROZEN, KEEPS_ALL),
        (Mistake::NotLoggingSupersededRun, FROZEN, KEEPS_ALL),
        (Mistake::VouchingBeforeLapse, VOUCHED_SEALS, KEEPS_ALL),
        (Mistake::VouchingUnlisted, VOUCHED_AND_LISTED, KEEPS_ALL),
        (Mistake::IgnoringPredecessors, FROZEN, KEEPS_ALL),
        (Mistake::IgnoringPredecessors, FROZEN_OF_FIVE, KEEPS_ALL),
    ];
    for (mistake, rules, property) in cases {
        catch(Rules { mistake: Some(mistake), ..rules }, mistake, property);
    }
}

/// With the number of faults so far.
type State = (World, u8);

impl Model for Rules {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![(World::new(self), 0)]
    }

    fn actions(&self, (world, faults): &State, steps: &mut Vec<Step>) {
        world.steps(self, steps);
        let next = self.victims.chunks(1).nth(usize::from(*faults)).unwrap_or_default();
        if *faults < self.most_faults {
            world.faults(if self.early_turns.is_some() { next } else { self.victims }, self, steps);
        }
    }

    fn next_state(&self, (world, faults): &State, step: Step) -> Option<State> {
        let is_fault = matches!(step, Step::Suffer(..) | Step::StartOn(..));
        let is_due = Some(*faults) == self.early_turns;
        let is_out_of_turn = match step {
            Step::Propose => !is_due,
            _ => is_fault && is_due && !world.is_decided(self),
        };
        if self.early_turns.is_some() && is_out_of_turn {
            return None;
        }
        Some((world.after(step, self)?, faults + u8::from(is_fault)))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(KEEPS_LISTED, |rules, (it, _): &State| {
                !(it.is_forgotten(rules) && it.is_listed(rules))
            }),
            Property::always(KEEPS_ALL, |rules, (it, _): &State| {
                !(it.is_forgotten(rules) && it.is_within_f_d(rules))
            }),
            Property::always(RECOVERS, |rules, (it, _): &State| it.recovers(rules)),
            Property::always(ALONE, |rules, (it, _): &State| it.restarts_alone(rules)),
            Property::sometimes("the decision is made", |rules, (it, _): &State| {
                it.is_decided(rules)
            }),
        ];
        if self.has_verdicts {
            properties
                .push(Property::always(SPARES_HONEST, |_, (it, _): &State| !it.has_false_alarm()));
        }
        if self.has_verdicts && self.faults == [Fault::PutBack] {
            properties.push(Property::always(KEEPS_SEALED, |rules, (it, _): &State| {
                !it.is_forgotten(rules)
            }));
        }
        if self.faults == [Fault::Crash] {
            properties.push(Property::always(BESIDE_DEAD, |rules, (it, _): &State| {
                it.does_without_last(rules)
            }));
        }
        properties
    }
}
