//! What a driver is asked, and what it answers. Each is one line of JSON, with these field names.

#![allow(missing_docs, reason = "the fields that need it are described")]

use serde::{Deserialize, Serialize};

/// What a driver's failure says when the partition has no result for a request ID.
pub const UNDECIDED: &str = "it is not decided";

/// A partition's keyspace and name.
pub type Place = (String, String);

#[derive(Serialize, Deserialize)]
pub(super) struct Numbered {
    pub(super) n: u64,
    #[serde(flatten)]
    pub(super) order: Order,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// Whose client does it.
    pub site: String,
    pub at: Place,
    /// A transfer is simply abandoned at this point, as if its caller had crashed.
    pub timeout_ms: u64,
    #[serde(flatten)]
    pub task: Task,
}

impl Order {
    pub fn new(site: &str, at: Place, timeout_ms: u64, task: Task) -> Self {
        Self { site: site.into(), at, timeout_ms, task }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum Task {
    /// Gives the partition's version, and one result.
    Get {
        key: String,
    },
    /// Gives one page of the keys from `key` on.
    Scan {
        key: String,
        page_length: u32,
    },
    /// Makes a get, a scan of one page, a count and a snapshot from nearby. Gives the get's result,
    /// the count, and the lowest version and the lowest `age_ms` of all but the count.
    Nearby {
        key: String,
        max_age_ms: Option<u32>,
        least_version: Option<u64>,
    },
    /// One transaction, whose only condition is that a key holds `at_least` a number. Without an
    /// ID, the SDK makes one.
    Write {
        id: Option<String>,
        at_least: Option<Step>,
        steps: Vec<Step>,
    },
    /// Like a write, and in the same trade `their_steps` in the partition `to`.
    Trade {
        id: Option<String>,
        at_least: Option<Step>,
        steps: Vec<Step>,
        to: Place,
        their_steps: Vec<Step>,
        /// One of the two, whose names then differ.
        decider: Option<Place>,
    },
    /// Asks for a name that begins with the partition's, for an hour. Gives it as `next`.
    Issue {
        id: Option<String>,
        zone: Option<String>,
        steps: Vec<Step>,
    },
    /// Answers as the write did. Fails unless the write is known to have been applied.
    Outcome {
        id: String,
    },
    /// Watches all keys from now on, and answers for each step, the first progress mark included.
    Watch,
    /// Takes a snapshot of all keys, with the client's own timeout. Counts them.
    Snapshot,
    Move {
        new_site: String,
    },
    /// Asks for a move to a site whose name is not Unicode: a lone surrogate, or a byte that is not UTF-8.
    /// A language whose strings can hold neither gives U+FFFD.
    Garble,
    /// Moves an item to the same key in another partition.
    Transfer {
        key: String,
        to: Place,
    },
    /// Reads the item, and puts it in a parcel.
    Begin {
        key: String,
        to: Place,
    },
    /// Lists the unfinished transfers, dawdles, and finishes them. Counts them.
    Finish {
        dawdle_ms: u64,
    },
    /// Takes one timer of the queue `key`, and acknowledges it while adding one to `paid`. Gives its payload as `next`.
    /// An SDK with no workers takes the partition's first timer.
    Work {
        key: String,
    },
    /// Counts the tickets swept.
    Sweep,
    /// Counts the client's extra attempts.
    Retries,
    /// For `duration_ms`, each writer puts `width` bytes to the key `flood` as soon as its last put
    /// has ended. Writer `w` uses the partition `NAME-w`. Counts the puts that succeeded.
    Flood {
        writers: u32,
        width: usize,
        duration_ms: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub kind: StepKind,
    pub key: String,
    /// What an add adds, or what a put writes as decimal text.
    pub number: i64,
    /// A put pads its text with leading zeros to this length.
    pub width: usize,
}

impl Step {
    pub fn new(kind: StepKind, key: String, number: i64) -> Self {
        Self { kind, key, number, width: 0 }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    Put,
    Delete,
    Add,
    Get,
    /// Sets a timer in the queue `key`, with that as its payload, and a delay of `number` milliseconds.
    Enqueue,
}

/// A driver may leave out any field but `n`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Answer {
    /// Which order it answers.
    pub n: u64,
    pub failure: Option<Failure>,
    /// The partition's, or how far a watch has come.
    pub version: u64,
    pub failed_condition: Option<u32>,
    /// One for each step, or for a get.
    pub results: Vec<StepResult>,
    pub items: Vec<Item>,
    pub next: Option<String>,
    pub changes: Vec<Change>,
    pub count: u64,
    pub age_ms: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Failure {
    pub fate: Fate,
    pub message: String,
    /// For a write whose outcome is unknown.
    #[serde(default)]
    pub request_id: String,
    /// For such a write that asked for a name.
    #[serde(default)]
    pub birth_zone: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Unknown,
    Retry,
    Refused,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StepResult {
    /// Whether a get or a delete found its key.
    pub found: bool,
    pub sum: i64,
    pub item: Item,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Item {
    pub key: String,
    pub value: String,
    pub version: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Change {
    pub version: u64,
    /// Each key, with its new value unless it was deleted.
    pub edits: Vec<(String, Option<String>)>,
}
