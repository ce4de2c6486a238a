//! What the tests ask of an SDK, and what it answers, in a form that any language can speak.

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedReceiver;

/// What either SDK's test program says when the partition has no result for a request ID.
pub(crate) const UNDECIDED: &str = "it is not decided";

/// A partition's keyspace and name.
pub(crate) type Place = (&'static str, String);

/// An SDK, with a client at each of [`crate::CLIENT_SITES`].
pub(crate) trait Sdk: Send + Sync {
    fn name(&self) -> &'static str;

    /// A watch gets any number of answers, and every other order one.
    fn order(&self, order: Order) -> UnboundedReceiver<Answer>;
}

impl dyn Sdk {
    pub(crate) async fn ask(&self, order: Order) -> Answer {
        self.order(order).recv().await.unwrap_or_else(|| panic!("{} crashed", self.name()))
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Order {
    /// Whose client does it.
    pub(crate) site: &'static str,
    pub(crate) at: Place,
    /// A transfer is simply abandoned at this point, as if its caller had crashed.
    pub(crate) timeout_ms: u64,
    #[serde(flatten)]
    pub(crate) task: Task,
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub(crate) enum Task {
    Get {
        key: String,
    },
    Scan {
        key: String,
        page_length: u32,
    },
    /// Without an ID, the SDK makes one.
    Write {
        id: Option<String>,
        at_least: Option<Step>,
        steps: Vec<Step>,
    },
    /// Fails unless the write is known to have been applied.
    Outcome {
        id: String,
    },
    Watch,
    Move {
        new_site: String,
    },
    Transfer {
        key: String,
        to: Place,
    },
    /// A transfer's first two steps.
    Begin {
        key: String,
        to: Place,
    },
    /// Lists the unfinished transfers, dawdles, and finishes them. Counts them.
    Finish {
        dawdle_ms: u64,
    },
    /// Counts the tickets swept.
    Sweep,
    /// Counts the client's extra attempts.
    Retries,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Step {
    /// `put`, `delete`, `add` or `get`.
    pub(crate) kind: &'static str,
    pub(crate) key: String,
    pub(crate) number: i64,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct Answer {
    /// Which order it answers.
    pub(crate) n: u64,
    pub(crate) failure: Option<Failure>,
    /// The partition's, or how far a watch has come.
    pub(crate) version: u64,
    pub(crate) failed_condition: Option<u32>,
    /// One for each step, or for a get.
    pub(crate) results: Vec<StepResult>,
    pub(crate) items: Vec<Item>,
    pub(crate) next: Option<String>,
    pub(crate) changes: Vec<Change>,
    pub(crate) count: u64,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Failure {
    pub(crate) fate: Fate,
    pub(crate) message: String,
    pub(crate) request_id: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Fate {
    Unknown,
    Retry,
    Refused,
}

#[derive(Debug, Default, Deserialize)]
pub(crate) struct StepResult {
    pub(crate) found: bool,
    pub(crate) sum: i64,
    pub(crate) item: Item,
}

#[derive(Debug, Default, Deserialize)]
pub(crate) struct Item {
    pub(crate) key: String,
    pub(crate) value: String,
    pub(crate) version: u64,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Change {
    pub(crate) version: u64,
    /// Each key, with its new value unless it was deleted.
    pub(crate) edits: Vec<(String, Option<String>)>,
}
