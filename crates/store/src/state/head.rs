//! The head: a format number, the state's own fields, its lists of pages, and a checksum.

use std::num::NonZeroU64;

use xxhash_rust::xxh3::xxh3_64;

use super::{Contents, Restores, Stage, State};
use crate::codec::{Cursor, Encode};
use crate::deadline::Deadline;
use crate::erasures::Erasures;
use crate::history::History;
use crate::holds::Holds;
use crate::journal::Journal;
use crate::keys::Keys;
use crate::paged::{Ledger, Sealer};
use crate::read_budget::ReadBudget;
use crate::results::Results;
use crate::spells::Spells;
use crate::trade_record::PackedRecord;
use crate::{Damage, Level, RestoreTime, Retention, Sealed, Version};

/// Covers the pages that a head names as well.
const FORMAT: u8 = 5;
/// The flags of level 4. A journal follows them.
const IS_SEALED: u8 = 1;
const HAS_JOURNAL: u8 = 2;
/// From level 5. They follow the journal.
const HAS_SPELLS: u8 = 64;
/// From level 5. Its time follows the flags.
const HAS_GRACE: u8 = 128;

impl State {
    /// Writes out what has changed since the last seal or open. From then on, `Pages` must serve
    /// the pages that were added.
    ///
    /// # Panics
    /// If [`State::apply`] has returned [`Damage`]: half a command must never be saved.
    pub fn seal(&mut self) -> Sealed {
        assert!(!self.torn, "a state that met damage while applying a command cannot be sealed");
        let head = Vec::with_capacity(256);
        let mut sealer = Sealer { head, added: Vec::new(), ledger: &mut self.ledger };
        sealer.head.push(FORMAT);
        self.contents.seal(&mut sealer);
        let checksum = xxh3_64(&sealer.head);
        sealer.head.extend_from_slice(&checksum.to_le_bytes());
        sealer.finish()
    }

    /// The state that was sealed with this head. It reads no page.
    pub fn open(head: &[u8]) -> Result<Self, Damage> {
        let checked = head
            .split_last_chunk()
            .filter(|(fields, checksum)| xxh3_64(fields) == u64::from_le_bytes(**checksum));
        let Some(([format, fields @ ..], _)) = checked else {
            return Err(Damage::Bytes("the head fails its checksum".into()));
        };
        if *format != FORMAT {
            return Err(Damage::Undecodable(format!("a head of format {format}")));
        }
        let (mut cursor, mut ledger) = (Cursor(fields), Ledger::default());
        let mut contents = Contents::open(&mut cursor, &mut ledger)
            .filter(|_| cursor.is_empty())
            .ok_or_else(|| Damage::Undecodable("a head".into()))?;
        contents.keys.reserve(contents.holds.as_deref().map_or(0, Holds::reserved));
        Ok(Self { contents, ledger, torn: false })
    }
}

impl Contents {
    fn seal(&mut self, sealer: &mut Sealer) {
        let head = &mut sealer.head;
        head.number(self.version.0);
        head.number(self.now_ms);
        self.retention.seal(head);
        head.extend_from_slice(&self.digest.to_le_bytes());
        Deadline::seal(self.deadline, head);
        head.number(self.ends_ms.map_or(0, NonZeroU64::get));
        head.push(self.deleted.into());
        head.push(self.stage as u8);
        head.push(self.restores.as_ref().map_or(0, |it| 1 + u8::from(it.awaits_trades)));
        if let Some(restores) = &self.restores {
            head.number(restores.time.0);
            head.number(restores.mark);
            head.number(restores.parts.into());
            head.push(restores.earlier_marks.len() as u8);
            restores.earlier_marks.iter().for_each(|mark| head.number(*mark));
        }
        head.string(&self.note);
        self.read_budget.seal(head);
        self.keys.seal(self.level, sealer);
        self.results.seal(self.retention.kept_from_ms(), sealer);
        sealer
            .head
            .push(self.history.as_ref().map_or(0, |it| 1 + u8::from(!it.erasures.is_empty())));
        if let Some(history) = &mut self.history {
            history.seal(sealer);
            if !history.erasures.is_empty() {
                history.erasures.seal(&mut sealer.head);
            }
        }
        // What a later level has added is left out, as long as all that follows is empty too.
        let spells = self.spells.as_ref().filter(|it| !it.is_empty());
        let flags = u8::from(self.is_sealed) * IS_SEALED
            + u8::from(self.journal.is_some()) * HAS_JOURNAL
            + u8::from(self.retention.graced_from_ms.is_some()) * HAS_GRACE
            + u8::from(spells.is_some()) * HAS_SPELLS;
        let (head, has_fourth) = (&mut sealer.head, flags != 0 || self.trades.is_some());
        if self.level != Level::default() || self.holds.is_some() || has_fourth {
            head.push(self.level.above_first);
        }
        if self.holds.is_some() || has_fourth {
            head.string(&self.holds.as_deref().map(Holds::encode).unwrap_or_default());
        }
        if has_fourth {
            head.push(flags);
            self.retention.graced_from_ms.iter().for_each(|it| head.number(it.get()));
        }
        self.journal.iter_mut().for_each(|it| it.seal(sealer));
        spells.iter().for_each(|it| it.seal(&mut sealer.head));
        self.trades.iter().for_each(|it| it.seal(&mut sealer.head));
    }

    fn open(head: &mut Cursor, ledger: &mut Ledger) -> Option<Self> {
        let (flags, graced_from_ms);
        let mut contents = Self {
            version: Version(head.number()?),
            now_ms: head.number()?,
            retention: Retention::open(head)?,
            digest: head.u64()?,
            deadline: Deadline::open(head)?,
            ends_ms: NonZeroU64::new(head.number()?),
            deleted: head.byte()? != 0,
            stage: *[Stage::Open, Stage::Restoring, Stage::Retired]
                .get(usize::from(head.byte()?))?,
            restores: match head.byte()? {
                0 => None,
                kind => Some(Box::new(Restores {
                    awaits_trades: kind == 2,
                    time: RestoreTime(head.number()?),
                    mark: head.number()?,
                    parts: head.number()?.try_into().ok()?,
                    earlier_marks: (0..head.byte()?)
                        .map(|_| head.number())
                        .collect::<Option<_>>()?,
                })),
            },
            note: head.string()?.into(),
            read_budget: ReadBudget::open(head)?,
            keys: Keys::open(head, ledger)?,
            results: Results::open(head, ledger)?,
            history: match head.byte()? {
                0 => None,
                kind => {
                    let mut history = Box::new(History::open(head, ledger)?);
                    if kind == 2 {
                        history.erasures = Erasures::open(head)?;
                    }
                    Some(history)
                }
            },
            level: Level { above_first: head.byte().unwrap_or(0) },
            holds: match if head.is_empty() { &[] } else { head.string()? } {
                [] => None,
                holds => Some(Box::new(Holds::decode(holds)?)),
            },
            is_sealed: {
                flags = head.byte().unwrap_or(0);
                graced_from_ms = if flags & HAS_GRACE == 0 { 0 } else { head.number()? };
                flags & IS_SEALED != 0
            },
            journal: match flags & HAS_JOURNAL {
                0 => None,
                _ => Some(Box::new(Journal::open(head, ledger)?)),
            },
            spells: match flags & HAS_SPELLS {
                0 => None,
                _ => Some(Box::new(Spells::open(head)?)),
            },
            trades: match head.is_empty() {
                true => None,
                false => Some(Box::new(PackedRecord::open(head)?)),
            },
        };
        contents.retention.graced_from_ms = NonZeroU64::new(graced_from_ms);
        Some(contents)
    }
}
