//! Proposing a long plan or file list in chunks.
//!
//! The leader sends every entry over its one link, once for each worker. An entry that took many seconds to
//! commit would make it step down. So a long list is staged in chunks ahead of the entry that uses it, and
//! each chunk is proposed after the previous one is committed. Staged chunks have no other effect. A fault
//! can still change a result, and a client can send another plan, so each chunk says how many of the staged
//! bytes to keep.

use tidewater_types::JobId;

use crate::catalog::{CatalogCommand, CommandChunk};
use crate::context::ControlContext;

/// A gigabit link takes half a second to send this much to a thousand workers.
const MAX_BYTES: usize = 48 << 10;

/// Returns the next chunk to propose, or `None` if the rest of `list` fits in the entry that uses it.
pub(super) fn next(cx: &ControlContext, id: JobId, list: &[u8]) -> Option<CatalogCommand> {
    let kept = staged_prefix_len(cx, id, list);
    let bytes = list[kept..].get(..=MAX_BYTES)?[..MAX_BYTES].to_vec().into();
    Some(CatalogCommand::StageChunk { id, chunk: CommandChunk { kept: kept as u32, bytes } })
}

/// Returns the chunk that completes a list. For a long list, call it only when no other chunk is pending.
pub(super) fn last(cx: &ControlContext, id: JobId, list: &[u8]) -> CommandChunk {
    let kept = staged_prefix_len(cx, id, list);
    CommandChunk { kept: kept as u32, bytes: list[kept..].to_vec().into() }
}

pub(super) fn is_long(list: &[u8]) -> bool {
    list.len() > MAX_BYTES
}

fn staged_prefix_len(cx: &ControlContext, id: JobId, list: &[u8]) -> usize {
    let staged = if is_long(list) { cx.catalog.jobs.staged(id) } else { &[] };
    staged.iter().zip(list).take_while(|(sent, byte)| sent == byte).count()
}
