//! What a scenario expects of one figure.

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

/// A bound on a figure, written like `"< 15"`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Target {
    relation: String,
    pub(crate) bound: f64,
}

impl Target {
    pub(crate) fn is_met(&self, value: f64) -> bool {
        match self.relation.as_str() {
            "<" => value < self.bound,
            "<=" => value <= self.bound,
            ">=" => value >= self.bound,
            _ => value == self.bound,
        }
    }
}

impl TryFrom<String> for Target {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let Some((relation @ ("<" | "<=" | "=" | ">="), bound)) = text.split_once(' ') else {
            bail!("a target is <, <=, = or >=, a space, and a number");
        };
        Ok(Self { relation: relation.into(), bound: bound.parse()? })
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        format!("{} {}", target.relation, target.bound)
    }
}
