//! Known ways to get the protocol wrong, which tests plant to show that the checks can fail.

/// A mistake that [`crate::Outbox`] makes its replicas commit. Planting one needs the `mistakes`
/// feature; without it, every test for one is constant and compiles away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mistake {
    /// A candidate ignores the intents that promises return.
    NotExpanding,
    /// The floor rises as soon as one member has accepted something, as in DPaxos.
    CollectingAtFirstAccept,
    /// A leader hands off with no quorum for its declaration.
    HandingOffUndeclared,
    /// A leader skips the declaration for the configuration of any live intent, not only for its own.
    TrustingAnyLiveIntent,
    /// A leader gives the votes for a hop that it declared early to whichever hop it declares next.
    ConfirmingAnotherHop,
    /// An acceptor takes a declaration despite a higher promise.
    DeclaringDespitePromise,
    /// A past member drops its data even if that is newer than the floor.
    CollectingNewerData,
    /// A leader carries on after its handoff.
    ProposingAfterHandoff,
    /// A majority of one data group counts as an election quorum.
    ElectingOnOneGroup,
    /// Reads are answered with no confirmation.
    ReadingUnconfirmed,
    /// Intents with one configuration merge into their highest ballot.
    MergingIntoHighestBallot,
    /// An acceptor takes a snapshot despite a higher promise.
    SnapshotDespitePromise,
    /// A snapshot keeps the ballot that committed it.
    SnapshotKeepingOldBallot,
    /// Votes leave before their sync.
    VotingBeforeSync,
    /// The vote for a batch leaves out nothing, not even what was refused or dropped.
    VotingForWholeBatch,
    /// The votes of a wave wait for the records before it, and not for its own.
    VotingBeforeWaveSync,
    /// A vote that has waited for a wave is not admitted again. The `shard` crate makes this one.
    CountingQueuedVotes,
    /// A read joins a round of confirmation that was sent before the read arrived.
    JoiningSentRound,
    /// An acceptor answers a cohort in bulk, although it knows an intent that the candidate may not.
    CohortHidingIntents,
    /// An intent is withdrawn because its leader has voted, although that has accepted in it.
    WithdrawingOnLeadersVote,
    /// A candidacy is withdrawn although the voters had promised it.
    WithdrawingDespitePromises,
    /// A candidacy is withdrawn on the word of the floor's members, although it may have been elected
    /// on a later floor.
    WithdrawingOnFloorAlone,
    /// A node that has started votes before its group has reported.
    VotingUnreported,
    /// A candidate counts a promise although the voter may have forgotten slots that nobody showed.
    IgnoringDebts,
    /// A vote goes on counting after its voter has restarted.
    CountingEarlierRuns,
    /// An acceptor reports only to the members of its present groups.
    ForgettingFormerMates,
    /// Any run of the transferee takes up a handoff.
    HandingOffToAnyRun,
    /// Two runs of a candidate may use one ballot.
    ReusingBallots,
    /// A promise counts in a group that its voter did not know of, and has not heard from.
    CountingPartialPromises,
    /// A node that has started says which intents it took part in by its own disk alone.
    TrustingOwnPart,
    /// A leader hands off although nobody else of its group would remember that it led.
    HandingOffUnwitnessed,
    /// A group whose members have all restarted votes on its own reports alone.
    TrustingOwnZone,
    /// A node says that it is sound while it still lacks slots that were reported to it.
    VouchingInDebt,
    /// Reports alone let a replica vote, although nothing shows it or its mates to be current.
    TrustingRestartedMates,
    /// A member that only its mates have cleared says that it is current, although it is in debt.
    ClearingInDebt,
    /// A debt to a lost disk ends, although only that disk had cleared the debtor.
    ForgivingUncleared,
    /// A disk says that it is current on the word of the neighbours that are left, although one is lost.
    ClearingBesideLoss,
    /// A disk says that it is current everywhere, although a keeper that has yet to answer could refute that.
    HidingUnheardKeeper,
    /// An old disk is cleared by mates that may yet be found old themselves.
    ClearingByDoubtfulWord,
    /// A debt counts as covered by its creditor's promise, although that is in debt itself.
    TrustingIndebtedCreditor,
    /// A debt ends as soon as a later run of the creditor has reported less, although both may be old.
    ForgivingOnCreditorsWord,
    /// A report from another group counts although its sender restarted before its mates had reported.
    CountingEndedReporters,
    /// A leader hands off although no other group would remember that it led.
    HandingOffWithinZone,
    /// A disk that has replaced a reporter is taken to be younger than this run, without a report of its own.
    TakingReplacementForNew,
    /// A disk that was adopted says that it is sound while it is in debt, as a new one does.
    TakingAdoptedForNew,
    /// Votes count together although one voter's run may have begun after another's had ended.
    CountingRunsApart,
    /// The report of a disk that had not caught up still counts after another of its group has failed.
    CountingStaleReports,
    /// A candidate adopts the best reports of committed slots, although they do not have the voter's digest.
    TrustingAnyDigest,
    /// An old disk heals, and does not log the debts that it has left.
    HealingWithoutDebts,
    /// A debt with which a disk has healed lapses like any other.
    ForgivingCarriedDebt,
    /// A disk that has healed says that it is current, and keeps quiet about the debts that it carries.
    ClearingWithCarriedDebt,
    /// A replica obeys a leader that inherited fewer slots than lower ballots had committed.
    IgnoringLostSlots,
    /// A replica obeys a leader that inherited as many, but with other values.
    IgnoringOtherValues,
    /// A replica checks a floor's own heritage, and none before it.
    ForgettingAncestors,
    /// A replica obeys a floor whose leaders never knew of the configuration of its own.
    IgnoringMissedFloor,
    /// A replica checks floors, but not the leaders that have yet to raise one.
    TrustingIntroductions,
    /// A replica demands that a leader had inherited what its own ballot committed.
    ForkingOnLaterCommits,
    /// A candidate leads with less than its floor's leader inherited.
    LeadingBelowHeritage,
    /// A router tells a request that its partition is absent, although the request arrived after the
    /// directory was asked. The `shard` crate makes this one.
    JoiningSentLookup,
    /// A trade's coordinator takes a step that went unanswered for refused. The `shard` crate makes this and the next three.
    ReleasingInDoubt,
    /// A trade that only reads does not notice that a partition has changed meanwhile.
    ReadingPartsApart,
    /// A decision is dropped as soon as one holder has asked for it and committed.
    ClearingForOneHolder,
    /// A leader commits an old hold without asking its decider.
    CommittingUnasked,
    /// No node counts as slow, so no leader leaves one. The `cluster` crate makes this one.
    IgnoringSlowness,
    /// A node whose disk stalls steps aside, although its neighbours' disks have stalled too. The
    /// `cluster` crate makes this one.
    SteppingAsideTogether,
    /// A member votes for a move to another zone before that vote is listed. The `shard` crate makes this one.
    DepartingUnlisted,
    /// A run lists that it has begun, but not how far it has come. The `cluster` crate makes this one.
    ListingNoProgress,
    /// A keeper goes on holding the mark of a history that its disk has left. The `cluster` crate makes this one.
    IgnoringVoidMarks,
    /// A snapshot is installed while its pages are neither in the log nor durable in the engine.
    InstallingUnflushed,
}

impl Mistake {
    /// Those that do harm only if a disk goes back, which this crate's tests must catch too.
    pub const WITH_OLD_DISKS: [Self; 23] = [
        Self::VotingUnreported,
        Self::IgnoringDebts,
        Self::CountingEarlierRuns,
        Self::ForgettingFormerMates,
        Self::HandingOffToAnyRun,
        Self::ReusingBallots,
        Self::CountingPartialPromises,
        Self::TrustingOwnPart,
        Self::HandingOffUnwitnessed,
        Self::TrustingOwnZone,
        Self::VouchingInDebt,
        Self::TrustingRestartedMates,
        Self::ClearingInDebt,
        Self::ForgivingUncleared,
        Self::ClearingBesideLoss,
        Self::TrustingIndebtedCreditor,
        Self::ForgivingOnCreditorsWord,
        Self::CountingEndedReporters,
        Self::HandingOffWithinZone,
        Self::TakingReplacementForNew,
        Self::TakingAdoptedForNew,
        Self::CountingRunsApart,
        Self::CountingStaleReports,
    ];

    /// Those that leave out the test that a quorum's runs overlapped. It would mask the second.
    pub(crate) const IGNORING_OVERLAP: [Self; 2] =
        [Self::CountingRunsApart, Self::CountingEndedReporters];

    /// Those that leave out a candidate's test against its floor's heritage. It would mask all but the first.
    pub(crate) const IGNORING_HERITAGE: [Self; 3] =
        [Self::LeadingBelowHeritage, Self::ElectingOnOneGroup, Self::VotingUnreported];

    /// The same for a replica's test that the leaders of a floor knew of its own.
    pub(crate) const IGNORING_MISSED_FLOOR: [Self; 3] =
        [Self::IgnoringMissedFloor, Self::IgnoringLostSlots, Self::IgnoringOtherValues];

    /// Those that this crate's walks must catch. The wrong withdrawals each have a model instead.
    pub const OF_REPLICAS: [Self; 15] = [
        Self::NotExpanding,
        Self::CollectingAtFirstAccept,
        Self::HandingOffUndeclared,
        Self::TrustingAnyLiveIntent,
        Self::DeclaringDespitePromise,
        Self::CollectingNewerData,
        Self::ProposingAfterHandoff,
        Self::ElectingOnOneGroup,
        Self::ReadingUnconfirmed,
        Self::MergingIntoHighestBallot,
        Self::SnapshotDespitePromise,
        Self::SnapshotKeepingOldBallot,
        Self::VotingBeforeSync,
        Self::JoiningSentRound,
        Self::CohortHidingIntents,
    ];
}
