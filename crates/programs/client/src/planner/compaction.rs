//! Which small files of one partition OPTIMIZE joins.
//!
//! A split joins only files that list the same holders. So each file of a group lists the holders of the whole group, and
//! a task that reads it passes over those that lack it.

use std::collections::BTreeSet;

use tidewater_types::{ByteCount, InputFile, WorkerId};

pub(super) const COMPACTED_FILE_SIZE: ByteCount = ByteCount::mib(64);
/// This bounds the workers that one read may have to ask.
const MAX_HOLDERS_OF_GROUP: usize = 64;
/// This bounds what the longer lists add to the job's plan.
const MAX_LISTED_HOLDERS: usize = 1 << 17;

#[derive(Default)]
pub(super) struct CompactionGroup {
    pub positions: Vec<u32>,
    pub holders: BTreeSet<WorkerId>,
    size: ByteCount,
}

/// Divides the files at these positions into groups. Those with the same holders always share one.
pub(super) fn group(files: &[InputFile], mut positions: Vec<u32>) -> Vec<CompactionGroup> {
    let max_holders = (MAX_LISTED_HOLDERS / files.len().max(1)).min(MAX_HOLDERS_OF_GROUP);
    let holders_of =
        |&position: &u32| BTreeSet::from_iter(files[position as usize].holders().iter().copied());
    positions.sort_by_cached_key(holders_of);
    let mut groups = Vec::<CompactionGroup>::new();
    for alike in positions.chunk_by(|one, other| holders_of(one) == holders_of(other)) {
        let holders = holders_of(&alike[0]);
        let size: ByteCount = alike.iter().map(|&position| files[position as usize].size).sum();
        let has_room = |group: &mut CompactionGroup| {
            group.size + size <= COMPACTED_FILE_SIZE && group.holders.union(&holders).count() <= max_holders
        };
        let mut group = groups.pop_if(has_room).unwrap_or_default();
        group.positions.extend(alike);
        group.holders.extend(holders);
        group.size += size;
        groups.push(group);
    }
    groups
}
