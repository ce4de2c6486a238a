//! What may happen in one model of a [`crate::group`], and the mistakes that can be planted in it.

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Decision {
    /// A report makes a debt of it.
    Write,
    /// An intent, a promise or a tombstone, which a report brings whole.
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fault {
    Crash,
    PowerCut,
    /// To any state that the disk has had, in any history. The host keeps its memory.
    PutBack,
    /// The same or the latest state, on the other of two hosts. Both keep their memory.
    ChangeHost,
    /// The process freezes, and a copy of its disk starts on the other host.
    Freeze,
    /// The same, for a run that has yet to hear any report.
    FreezeEarly,
    /// The copy stops, and the frozen run goes on. It gets a new number, since mates meet it later.
    Thaw,
    LoseDisk,
    /// An operator says, truly, that the disk has never gone back. The word takes effect once the volume has settled.
    Vouch,
    /// A peer's watermark shows that it has.
    Expose,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mistake {
    TimingOut,
    RecordReplacingReports,
    MovingUnlisted,
    NotFencing,
    TrustingRestartedMates,
    TrustingOneMate,
    TrustingOneOtherGroup,
    TrustingDebtors,
    TakingLostForGood,
    ForgivingLostCreditor,
    ForgivingRestartedCreditor,
    HealingBesideLostDisk,
    HealingBesideOldDisk,
    HealingInDebt,
    TrustingCarriers,
    ForgivingCarriedDebt,
    SealGivingStanding,
    SealForgettingDebts,
    SealForgettingAbstentions,
    SealWithoutPosition,
    SealUnattested,
    AttestingByIgnorance,
    AttestingByLastRun,
    AttestingSecondhand,
    AlwaysNeedingRecord,
    IgnoringOtherGroups,
    IgnoringSeal,
    OnlyLoggingMismatch,
    TakingBackSupersededRun,
    NotLoggingSupersededRun,
    NotLoggingFirstRun,
    IgnoringPredecessors,
    VouchingBeforeLapse,
    VouchingUnlisted,
}

#[derive(Clone, Copy)]
pub(crate) struct Rules {
    pub(crate) f_d: usize,
    pub(crate) f_z: usize,
    pub(crate) decision: Decision,
    pub(crate) faults: &'static [Fault],
    /// The members that they may strike.
    pub(crate) victims: &'static [usize],
    /// If they strike in that order, how many do so before the proposal.
    pub(crate) early_turns: Option<u8>,
    pub(crate) most_faults: u8,
    /// Otherwise every run is Current, as if all its keepers had lost their disks.
    pub(crate) has_record: bool,
    pub(crate) has_seals: bool,
    /// Whether a seal also shows a disk to be old. Otherwise the other rules must find that out.
    pub(crate) has_verdicts: bool,
    /// Whether a line passes over the questions of runs that its disk has been through.
    pub(crate) excuses_own_runs: bool,
    /// Whether a seal of a run that was current clears a member, once f_d mates attest it firsthand.
    pub(crate) clears_by_seal: bool,
    /// Whether the last member reports before it has synced which runs are superseded, as one with a stalled disk might.
    pub(crate) reports_unsynced: bool,
    pub(crate) mistake: Option<Mistake>,
}
