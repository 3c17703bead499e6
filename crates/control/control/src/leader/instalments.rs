//! Putting a long list into the log a part at a time: a plan, an upload's files or a result's.
//!
//! Every entry leaves by the leader's one link, once for each worker, and one that took many seconds to
//! commit would cost the leader its place. So a long list goes ahead of the entry that uses it, in
//! instalments, each after the one before has been committed. They change nothing else. A fault can still
//! change a result, or a client send another plan, so each says how much of what went before it stands.

use tidewater_types::JobId;

use crate::catalog::{Command, Instalment};
use crate::context::Context;

/// To a thousand workers, this is half a second of a gigabit link.
const MOST_BYTES: usize = 48 << 10;

/// The entry that must go next, unless what is left of `list` can go in the one that uses it.
pub(super) fn next(cx: &Context, id: JobId, list: &[u8]) -> Option<Command> {
    let kept = sent_already(cx, id, list);
    let more = list[kept..].get(..=MOST_BYTES)?[..MOST_BYTES].to_vec().into();
    Some(Command::Ahead { id, part: Instalment { kept: kept as u32, more } })
}

/// The instalment that completes a list. If the list is long, call it only when no other is on its way.
pub(super) fn last(cx: &Context, id: JobId, list: &[u8]) -> Instalment {
    let kept = sent_already(cx, id, list);
    Instalment { kept: kept as u32, more: list[kept..].to_vec().into() }
}

pub(super) fn is_long(list: &[u8]) -> bool {
    list.len() > MOST_BYTES
}

fn sent_already(cx: &Context, id: JobId, list: &[u8]) -> usize {
    let ahead = if is_long(list) { cx.catalog.jobs.ahead(id) } else { &[] };
    ahead.iter().zip(list).take_while(|(sent, byte)| sent == byte).count()
}
