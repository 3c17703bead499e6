//! Putting a long list of result files into the log a part at a time.
//!
//! Every entry leaves by the leader's one link, once for each worker, and heartbeats queue behind it.
//! One that took seconds to send would cost the leader its place. So the list goes ahead of the job's
//! end in instalments, each after the one before has been committed. They publish nothing. A fault can
//! still change the result, so each instalment, and the end, says how much of the list so far stands.

use tidewater_model::{JobId, StoredFile};

use crate::catalog::{Command, Instalment};
use crate::context::Context;
use crate::protocol::Version;

/// An entry's files times the workers. At 24 bytes a file, this is half a second of a gigabit link.
const MOST_FILES_SENT: usize = 2_400_000;
const MOST_FILES_IN_ENTRY: usize = 4096;

#[derive(Default)]
pub(super) struct Instalments {
    latest: Version,
}

impl Instalments {
    /// Proposes the next if it is due. Says whether what is left can go with the job's end.
    pub fn are_through(&mut self, cx: &mut Context, id: JobId, files: &[StoredFile]) -> bool {
        if cx.catalog.version < self.latest {
            return false;
        }
        let kept = listed_already(cx, id, files);
        let most = (MOST_FILES_SENT / cx.catalog.members.count().max(1)).clamp(1, MOST_FILES_IN_ENTRY);
        if files.len() - kept <= most {
            return true;
        }
        let files = Instalment { kept: kept as u32, more: files[kept..kept + most].to_vec() };
        self.latest = cx.propose(&Command::List { id, files }).unwrap_or(self.latest);
        false
    }
}

/// The instalment that completes a job's list. Call it only when no other is on its way.
pub(super) fn last(cx: &Context, id: JobId, mut files: Vec<StoredFile>) -> Instalment {
    let kept = listed_already(cx, id, &files);
    Instalment { kept: kept as u32, more: files.split_off(kept) }
}

fn listed_already(cx: &Context, id: JobId, files: &[StoredFile]) -> usize {
    let listed = cx.catalog.jobs.open(id).map_or(&[][..], |open| &open.listed);
    listed.iter().zip(files).take_while(|(listed, file)| listed == file).count()
}
