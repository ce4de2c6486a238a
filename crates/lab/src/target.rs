//! What a scenario expects of one figure.

use std::fmt;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

/// One or more bounds on a figure, written like `"< 15"` or `"< 15 and <= 1.5 * other_figure"`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Target(Vec<Bound>);

#[derive(Clone, Debug, PartialEq)]
struct Bound {
    relation: String,
    number: f64,
    /// The figure that `number` multiplies.
    of: Option<String>,
}

impl Target {
    /// `figure` looks up the other figures of the run. A bound is missed if it refers to a figure
    /// that was not measured or is infinite, since anything would be under it.
    pub(crate) fn is_met(&self, value: f64, figure: impl Fn(&str) -> Option<f64>) -> bool {
        self.0.iter().all(|bound| {
            let base = bound.of.as_deref().map_or(Some(1.0), &figure).filter(|it| it.is_finite());
            base.map(|base| base * bound.number).is_some_and(|limit| match &*bound.relation {
                "<" => value < limit,
                "<=" => value <= limit,
                ">=" => value >= limit,
                _ => value == limit,
            })
        })
    }

    /// The first bound that is a plain number, for the plots.
    pub(crate) fn level(&self) -> Option<f64> {
        self.0.iter().find(|bound| bound.of.is_none()).map(|bound| bound.number)
    }
}

impl TryFrom<String> for Target {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let bound = |text: &str| {
            let Some((relation @ ("<" | "<=" | "=" | ">="), limit)) = text.split_once(' ') else {
                bail!("a target is <, <=, = or >=, a space, and a number or `NUMBER * FIGURE`");
            };
            let (number, of) =
                limit.split_once(" * ").map_or((limit, None), |it| (it.0, Some(it.1)));
            Ok(Bound { relation: relation.into(), number: number.parse()?, of: of.map(Into::into) })
        };
        text.split(" and ").map(bound).collect::<Result<_>>().map(Self)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, Bound { relation, number, of }) in self.0.iter().enumerate() {
            write!(f, "{}{relation} {number}", if index > 0 { " and " } else { "" })?;
            of.iter().try_for_each(|figure| write!(f, " * {figure}"))?;
        }
        Ok(())
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bound_must_hold_and_a_missing_base_meets_none() {
        let text = "< 15 and <= 1.5 * healthy";
        let target = Target::try_from(text.to_owned()).unwrap();
        assert_eq!(target.to_string(), text);
        assert!(target.is_met(12.0, |_| Some(8.0)));
        assert!(!target.is_met(12.1, |_| Some(8.0)));
        assert!(!target.is_met(15.0, |_| Some(20.0)));
        assert!(!target.is_met(1.0, |_| None));
        assert!(!target.is_met(1.0, |_| Some(f64::INFINITY)));
    }
}
