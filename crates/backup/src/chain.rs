//! The one judgement of whether an image may stand for its partition. Rewinds and `lost restore` share it.
//!
//! **The rule: an image is used only along an unbroken chain from its base.** Versions link the chain: each record follows
//! the version before it, and whatever comes next names the version that the image must have. No machine's clock is a link,
//! and neither is silence. Anything else is a [`Break`].

use std::fmt;

/// The state at which a chain of records ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tip {
    pub(crate) version: u64,
    pub(crate) is_empty: bool,
    pub(crate) expires_at_ms: Option<u64>,
}

/// What is known, apart from the chain, of the state that it must reach.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct End {
    /// It has this version or a later one.
    pub(crate) least: u64,
    /// Whether a gap has taken records that make no version, and that nothing dates.
    pub(crate) lacks_settings: bool,
    pub(crate) next: Next,
}

/// What the next record, or else the partition itself, says of that state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Next {
    /// It had this version. If it `was_empty`, a name that has no image will do too, since a backup leaves a deleted one out.
    Names { version: u64, was_empty: bool, expiry: Expiry },
    /// It has ended, and its name has been given up.
    Gone,
    /// Only that the trail has all that is to be had.
    #[default]
    Nothing,
    /// It was lost afterwards, with whatever the recorder had yet to get.
    Lost,
    /// There is no record, and it does not answer.
    Silent,
}

/// A change of expiry makes no version, so it is compared too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Expiry {
    Untold,
    Was(Option<u64>),
}

/// Why an image may not be the state that is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Break {
    /// No chain leads to this later version.
    Short(u64),
    Expiry,
    Gone,
    Lost,
    Silent,
}

impl Tip {
    /// Of a name that has no image.
    pub(crate) const ABSENT: Self = Self { version: 0, is_empty: true, expires_at_ms: None };

    pub(crate) fn breaks(self, End { least, lacks_settings, next }: End) -> Vec<Break> {
        let found = match next {
            Next::Names { version, expiry: Expiry::Was(at_ms), .. }
                if self.version == version && !self.is_empty && self.expires_at_ms != at_ms =>
            {
                Some(Break::Expiry)
            }
            Next::Names { version, .. } if self.version >= version => None,
            _ if self.version < least => Some(Break::Short(least)),
            Next::Names { was_empty: true, .. } if self.version == 0 => None,
            Next::Gone if self.is_empty => None,
            Next::Names { version, .. } => Some(Break::Short(version)),
            Next::Gone => Some(Break::Gone),
            Next::Nothing => None,
            Next::Lost => Some(Break::Lost),
            Next::Silent => Some(Break::Silent),
        };
        Vec::from_iter(found.or((lacks_settings && !self.is_empty).then_some(Break::Expiry)))
    }
}

impl fmt::Display for Break {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Short(version) => write!(formatter, "it does not lead to version {version}"),
            Self::Expiry => write!(formatter, "a change of its expiry is missing"),
            Self::Gone => write!(formatter, "it has gone, and no record tells of that"),
            Self::Lost => write!(
                formatter,
                "it was lost or restored, and nothing shows that the recorder had all before"
            ),
            Self::Silent => write!(formatter, "it does not answer"),
        }
    }
}
