//! Replaces the part of a stored log that is from before format 4 with one snapshot.

use kedge_consensus::{BadSnapshot, StartError, StoredLog};
use kedge_core::{format::Format, view::View, wire};

use crate::{OldLog, state::State};

/// Rewrites a log's `records`, in memory, so that they begin at format 4. If that takes a migration, they must be
/// neither stored nor served until the [`OldLog`] that this returns has the admins' order.
///
/// Each replica migrates all of its own log, since no replica can tell which of its last entries were committed.
/// The log keeps its rank, so the cold start that follows chooses the same one as it would have.
pub fn open_log(records: &mut Vec<Vec<u8>>) -> Result<Option<OldLog>, StartError> {
    let Some(log) = StoredLog::load(records)? else {
        return Ok(None);
    };
    let (view, _): (View, _) = wire::decode_prefix(log.snapshot()).map_err(unreadable)?;
    if view.format >= Format::V4 {
        return Ok(None);
    }
    let (mut state, replayed) = replay(&log, usize::MAX)?;
    let is_raised = state.view.format >= Format::V4;
    // A blank state is that of a recovery from empty disks, which the admins have ordered. It holds no data.
    // † A raise that is not known to be committed may never have taken effect, so it is no order to migrate.
    let held = match state.blank || (is_raised && replayed <= log.committed()) {
        true => None,
        false => Some(OldLog(replay(&log, log.committed())?.0)),
    };
    if !is_raised {
        state.migrate();
    }
    *records = vec![log.compact(replayed, wire::encode(&state))];
    Ok(held)
}

/// Applies at most `limit` entries, and stops at format 4. Returns how many it applied.
fn replay(log: &StoredLog, limit: usize) -> Result<(State, usize), StartError> {
    let (mut state, mut count) = (State::decode(log.snapshot()).map_err(unreadable)?, 0);
    for command in log.commands().take(limit) {
        if state.view.format >= Format::V4 {
            break;
        }
        (command.map_or(Ok(()), |it| state.apply(it))).map_err(unreadable)?;
        count += 1;
    }
    Ok((state, count))
}

fn unreadable(error: wire::DecodeError) -> StartError {
    BadSnapshot(error.to_string()).into()
}
