//! Nothing expires before its time, and what is due serves only the trades that held it by then.
//!
//! Time is what leaders have stamped on the log, so these rules are exact whatever the clocks do.

use edgeward_history::{Action, Key};
use edgeward_store::Clock;

use super::shadow::Sight;
use super::steps::Steps;

fn is_due(at_ms: u64, clock: Clock) -> bool {
    clock.is_agreed && at_ms <= clock.now_ms
}

fn due_keys(sight: &Sight, clock: Clock) -> impl Iterator<Item = Key> {
    sight.expiries_ms.iter().filter(move |it| is_due(it.1, clock)).map(|it| it.0)
}

fn has_ended(sight: &Sight, clock: Clock) -> bool {
    sight.end_ms.is_some_and(|it| is_due(it, clock))
}

/// A provisional deadline bears a time of day, so most zones must vouch for that, and its time to live must have been counted.
pub(super) fn check_lapse(mut before: Sight, after: &Sight, clock: Clock) -> Result<(), String> {
    let keys = before.expiries_ms.iter_mut().map(|(key, at_ms)| (Some(*key), at_ms));
    for (key, at_ms) in keys.chain(before.end_ms.as_mut().map(|it| (None, it))) {
        let is_counted =
            before.counted_ms.get(&(key, *at_ms)).is_some_and(|it| *it <= clock.now_ms);
        if before.provisional.contains(&key) && is_counted && *at_ms <= clock.vouched_ms {
            *at_ms = 0;
        }
    }
    check_not_early(&before, after, Clock { is_agreed: true, ..clock })
}

fn check_not_early(before: &Sight, after: &Sight, clock: Clock) -> Result<(), String> {
    let is_early = |key: &&Key| {
        !after.items.contains_key(key) && due_keys(before, clock).all(|it| it != **key)
    };
    if let Some(key) = before.items.keys().find(is_early).filter(|_| !has_ended(before, clock)) {
        return Err(format!("key {key} expired early"));
    }
    Ok(())
}

/// Judges what the mere passing of time did to a partition.
pub(super) fn check_tick(before: &Sight, after: &Sight, clock: Clock) -> Result<(), String> {
    check_not_early(before, after, clock)?;
    let is_late = has_ended(after, clock) || due_keys(after, clock).next().is_some();
    if is_late && after.holds.is_empty() && !after.is_sealed {
        return Err("something outlived its time, although nothing is held".into());
    }
    Ok(())
}

/// Judges steps that were taken or held for the first time, in a partition that had `before`.
pub(super) fn check_use(
    steps: &Steps,
    (before, after): (&Sight, &Sight),
    clock: Clock,
) -> Result<(), String> {
    let has_changed = after.version > before.version || !after.holds.is_subset(&before.holds);
    if has_changed && has_ended(before, clock) {
        return Err("a write was taken after the partition's time".into());
    }
    let is_used = |key: &Key| {
        let names = |action: &Action| match *action {
            Action::DeleteRange { start, end, .. } => (start..end).contains(key),
            other => other.key() == *key,
        };
        steps.conditions.iter().any(|it| it.key == *key) || steps.actions.iter().any(names)
    };
    due_keys(before, clock)
        .find(is_used)
        .map_or(Ok(()), |key| Err(format!("key {key} was used after its time")))
}

#[cfg(test)]
mod tests {
    use edgeward_history::{Item, Value};
    use edgeward_store::RequestId;

    use super::*;

    fn at(now_ms: u64) -> Clock {
        Clock { now_ms, is_agreed: true, ..Clock::default() }
    }

    /// Key 1 is due at 100, and the partition at 200.
    fn unheld() -> Sight {
        let items = [(1, Item { value: Value::Integer(1), version: 1 })].into();
        Sight { items, expiries_ms: vec![(1, 100)], end_ms: Some(200), ..Sight::default() }
    }

    fn held() -> Sight {
        Sight { holds: [RequestId(1)].into(), ..unheld() }
    }

    #[test]
    fn a_key_goes_at_its_time_unless_there_is_a_hold() {
        assert!(check_tick(&unheld(), &Sight::default(), at(99)).is_err());
        assert!(check_tick(&unheld(), &Sight::default(), at(100)).is_ok());
        assert!(check_tick(&unheld(), &unheld(), at(100)).is_err());
        assert!(check_tick(&held(), &held(), at(100)).is_ok());
    }

    #[test]
    fn what_a_hold_keeps_beyond_its_time_serves_nobody_else() {
        let add = |key, now_ms| {
            let steps = Steps { conditions: Vec::new(), actions: vec![Action::Add(key, 1)] };
            check_use(&steps, (&held(), &Sight { version: 1, ..held() }), at(now_ms))
        };
        assert!(add(1, 99).is_ok() && add(1, 100).is_err());
        assert!(add(2, 199).is_ok() && add(2, 200).is_err());
    }
}
