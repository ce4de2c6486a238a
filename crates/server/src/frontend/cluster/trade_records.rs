//! What a partition has traded, as exports show it and as restores bring it back.

use edgeward_api::restore_partition_request::{Guard as Asked, Replaces};
use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_store::{Change, Edit, Guard, Level, Partner, Party, Terms, TradeRecord};

use crate::frontend::caller::Caller;

/// A partner has no name unless the caller may read its keyspace.
pub(super) fn shown(record: TradeRecord, caller: &Caller) -> api::TradeRecord {
    let partner = |Partner { party: Party { keyspace, name }, at_ms }| match caller
        .check_keyspace(Access::Read, Some(&keyspace))
    {
        Ok(()) => {
            let keyspace = caller.handle.catalog().label(&keyspace);
            api::trade_record::Partner { keyspace, partition: name, at_ms }
        }
        Err(_) => api::trade_record::Partner { at_ms, ..Default::default() },
    };
    let TradeRecord { sum, partners, forgotten_until_ms } = record;
    api::TradeRecord {
        sum,
        partners: partners.into_iter().map(partner).collect(),
        forgotten_until_ms,
    }
}

/// Takes the earlier sums out of some changes.
pub(super) fn take_sums(changes: &mut [Change]) -> Vec<api::export_changes_response::Sum> {
    let take = |change: &mut Change| {
        let mark = change
            .edits
            .extract_if(.., |it| matches!(it, Edit::SumBefore(_) | Edit::ErasedAt(_)))
            .next();
        let Some(Edit::SumBefore(before)) = mark else { return None };
        Some(api::export_changes_response::Sum { version: change.version.0, before })
    };
    changes.iter_mut().filter_map(take).collect()
}

/// Whether [`terms`] would refuse the part, or drop its saved trades, only because of the level. The root must confirm that.
pub(super) fn lacks_level(part: &api::RestorePartitionRequest, level: Level) -> bool {
    let has_trades = part.source.as_ref().is_some_and(|it| it.trades.is_some());
    level < Level::FOURTH
        && (has_trades || !matches!(part.guard(), Asked::Unspecified | Asked::None))
}

/// `None` below level 4, where no partition counts its trades.
pub(super) fn terms(
    part: &api::RestorePartitionRequest,
    level: Level,
) -> Result<Option<Terms>, Error> {
    let guard = match part.guard() {
        Asked::Unspecified | Asked::None if level < Level::FOURTH => return Ok(None),
        _ if level < Level::FOURTH => {
            let message = "a restore in place needs level 4: finalize the upgrade";
            return Err(Error::new(Reason::NoSuchRoute, message));
        }
        Asked::Unspecified if part.replaces() != Replaces::Unfinished => {
            let message =
                "this restore has no guard, and could undo half of a trade: upgrade the command";
            return Err(Error::new(Reason::Malformed, message));
        }
        Asked::Unspecified | Asked::None => Guard::None,
        Asked::SameTrades => Guard::SameTrades,
        Asked::AcceptLoss => Guard::AcceptLoss,
    };
    let partner = |api::trade_record::Partner { keyspace, partition, at_ms }| Partner {
        party: Party { keyspace, name: partition },
        at_ms,
    };
    let saved = part.source.as_ref().and_then(|it| it.trades.clone());
    let trades = saved.map(|api::TradeRecord { sum, partners, forgotten_until_ms }| TradeRecord {
        sum,
        partners: partners.into_iter().map(partner).collect(),
        forgotten_until_ms,
    });
    Ok(Some(Terms { guard, trades }))
}
