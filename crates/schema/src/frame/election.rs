//! What replicas ask each other before an election.

use edgeward_paxos::{Ballot, Intents, Member};
use serde::{Deserialize, Serialize};

/// A pre-vote, which changes nothing on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PreVote {
    /// I do not lead this partition, and know of nobody alive who does. Do you?
    Question {
        number: u32,
        promised: Ballot,
        intents: Intents,
    },
    /// With no intents if the voter has no record.
    Answer(PreVoteReply),
    /// Do you still lead this ballot? Answered only if not.
    Check(Ballot),
    Ended(Ballot),
    /// I hold large slots that I do not know to be committed. The leader answers with a `Confirm`.
    CommitWanted,
    /// This candidate has sent me a `Fetch`, and my state is damaged. Answer it in my place.
    FetchFor(Member, Ballot),
    /// Before an `Answer`: my disk has lost the values of my slots, so keep it for no debt to me. It needs level 5.
    LostValues,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PreVoteReply {
    pub number: u32,
    pub promised: Ballot,
    pub intents: Option<Intents>,
    /// A leader that the voter is, or has just heard from.
    pub leader: Option<KnownLeader>,
    /// From a leader: whether it is keeping the asker up to date.
    pub is_following: bool,
    /// Whether the voter is campaigning itself.
    pub is_candidate: bool,
}

/// That a member leads a ballot, for as long as it is in this boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownLeader {
    pub member: Member,
    pub boot: u32,
    pub ballot: Ballot,
}
