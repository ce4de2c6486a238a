//! The keys that a part of a trade only counts with, and what can be told of them before its turn in a line.

use crate::Compare;
use crate::body::{ActionView, TestView, WriteView};
use crate::key_range::KeyRange;

/// A key that a part does nothing with but add to it, and compare it as an integer.
pub(crate) struct Counter {
    pub(crate) key: Vec<u8>,
    /// The sums of its negative adds, and of its positive ones.
    pub(crate) steps: Bounds,
}

/// The least and the most that an integer may be.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bounds {
    least: i128,
    most: i128,
}

impl Counter {
    /// `named` has the keys of each condition, and then of each action.
    pub(crate) fn all_of<'a>(part: &[u8], named: impl Iterator<Item = KeyRange<'a>>) -> Vec<Self> {
        let (conditions, actions) = WriteView::steps(part);
        let compared = conditions
            .iter()
            .map(|(key, test)| matches!(test, TestView::Integer(..)).then_some((*key, 0)));
        let added = actions.iter().map(|action| match *action {
            ActionView::Add { key, delta } => Some((key, delta)),
            _ => None,
        });
        let uses = Vec::from_iter(compared.chain(added).zip(named));
        let mut all = Vec::<Self>::new();
        for (key, delta) in uses.iter().filter_map(|it| it.0) {
            if let Some(known) = all.iter_mut().find(|it| it.key == key) {
                known.steps = known.steps.or_with(delta.into());
            } else if !uses.iter().any(|(it, keys)| it.is_none() && keys.contains(key)) {
                all.push(Self { key: key.into(), steps: Bounds::default().or_with(delta.into()) });
            }
        }
        all
    }

    /// What the whole part adds.
    pub(crate) fn net(&self) -> i128 {
        self.steps.least + self.steps.most
    }
}

impl Bounds {
    pub(crate) fn exactly(value: i64) -> Self {
        Self { least: value.into(), most: value.into() }
    }

    /// After an add that may or may not be made.
    pub(crate) fn or_with(self, delta: i128) -> Self {
        Self { least: self.least + delta.min(0), most: self.most + delta.max(0) }
    }

    /// Whether no order of those steps can overflow.
    pub(crate) fn has_room_for(self, steps: Self) -> bool {
        [self.least + steps.least, self.most + steps.most]
            .iter()
            .all(|it| i64::try_from(*it).is_ok())
    }

    /// What the comparison gives, if that is the same for every value.
    pub(crate) fn compare(self, compare: Compare, given: i64) -> Option<bool> {
        let given = i128::from(given);
        let [first, rest @ ..] = [self.least, given.clamp(self.least, self.most), self.most]
            .map(|it| compare.holds(&it, &given));
        rest.iter().all(|it| *it == first).then_some(first)
    }
}
