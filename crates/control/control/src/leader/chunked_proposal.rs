//! Putting a long list into the log a part at a time: a plan, an upload's files or a result's.
//!
//! Every entry leaves by the leader's one link, once for each worker, and one that took many seconds to
//! commit would cost the leader its place. So a long list goes ahead of the entry that uses it, in
//! instalments, each after the one before has been committed. They change nothing else. A fault can still
//! change a result, or a client send another plan, so each says how much of what went before it stands.

use tidewater_types::JobId;

use crate::catalog::{CatalogCommand, Chunk};
use crate::context::ControlContext;

/// To a thousand workers, this is half a second of a gigabit link.
const MAX_BYTES: usize = 48 << 10;

/// The entry that must go next, unless what is left of `list` can go in the one that uses it.
pub(super) fn next(cx: &ControlContext, id: JobId, list: &[u8]) -> Option<CatalogCommand> {
    let kept = staged_prefix_len(cx, id, list);
    let bytes = list[kept..].get(..=MAX_BYTES)?[..MAX_BYTES].to_vec().into();
    Some(CatalogCommand::StageChunk { id, chunk: Chunk { kept: kept as u32, bytes } })
}

/// The instalment that completes a list. If the list is long, call it only when no other is on its way.
pub(super) fn last(cx: &ControlContext, id: JobId, list: &[u8]) -> Chunk {
    let kept = staged_prefix_len(cx, id, list);
    Chunk { kept: kept as u32, bytes: list[kept..].to_vec().into() }
}

pub(super) fn is_long(list: &[u8]) -> bool {
    list.len() > MAX_BYTES
}

fn staged_prefix_len(cx: &ControlContext, id: JobId, list: &[u8]) -> usize {
    let staged = if is_long(list) { cx.catalog.jobs.staged(id) } else { &[] };
    staged.iter().zip(list).take_while(|(sent, byte)| sent == byte).count()
}
