//! Decides in which order a job lists the files of a cluster table.
//!
//! Only adjacent files with the same holders can share a split, so sorting them by their holders allows fewer tasks. But the
//! workers know only the table's own order, and the leader must send each of them any other list.

use tidewater_physical_plan::{Operator, Source};
use tidewater_types::{ByteCount, FileList, InputFormat, InputSplits, JobInput, StageSink};

use crate::cut::DraftJob;

/// A list is worth sending if it leaves at most this share of the splits.
const MAX_SHARE_OF_SPLITS: f64 = 0.7;
/// The leader may send this much in all, or this fraction of one worker's share of the table if that is more.
const MAX_BYTES_SENT: ByteCount = ByteCount::mib(32);
const WORKER_SHARE_DIVISOR: u64 = 10;

/// Returns, for each scan, whether the order of its rows reaches the result.
pub fn scans_in_order(draft: &DraftJob) -> Vec<bool> {
    let mut keeps_order = vec![false; draft.scans.len()];
    for stage in &draft.stages {
        for branch in &stage.stage.branches {
            if let Source::Table(scan) = branch.source {
                let has_head = branch.operators.iter().any(|it| matches!(it, Operator::Head(_)));
                keeps_order[scan] |= has_head || stage.sink == StageSink::Files;
            }
        }
    }
    keeps_order
}

/// Returns the files in the order of their holders, if that saves enough tasks to pay for sending the list.
pub fn grouped_by_holders(files: &FileList, split_size: ByteCount, workers: u32) -> Option<FileList> {
    if !files.has_holders() {
        return None;
    }
    let (size, workers) = (files.iter().map(|file| file.size).sum::<ByteCount>(), u64::from(workers));
    if files.packed_size().0 * workers > MAX_BYTES_SENT.0.max(size.0 / workers / WORKER_SHARE_DIVISOR) {
        return None;
    }
    let mut grouped = files.to_vec();
    grouped.sort_by(|one, other| one.holders().cmp(other.holders()));
    let grouped = FileList::from(grouped);
    let splits = |files: &FileList| {
        f64::from(InputSplits::new(&JobInput::new(InputFormat::Parquet, files.clone(), split_size)).count())
    };
    (splits(&grouped) <= splits(files) * MAX_SHARE_OF_SPLITS).then_some(grouped)
}

#[cfg(test)]
mod tests {
    use tidewater_types::{FileId, FileLocation, InputFile, WorkerId};

    use super::*;

    /// Neighbours have different holders.
    fn table(files: u64, workers: u64) -> FileList {
        let file = |number| {
            let holders = [number, number + 1].map(|it| WorkerId((it % workers) as _)).into();
            InputFile::new(FileLocation::Stored { id: FileId(number), holders }, ByteCount::mib(55))
        };
        (0..files).map(file).collect()
    }

    #[test]
    fn files_are_grouped_only_if_splits_then_take_several() {
        let files = table(768, 16);
        assert!(grouped_by_holders(&files, ByteCount::mib(55), 16).is_none());
        let grouped = grouped_by_holders(&files, ByteCount::mib(170), 16).unwrap().to_vec();
        assert!(grouped.len() == 768 && grouped.is_sorted_by_key(|file| file.holders().to_vec()));
    }

    #[test]
    fn a_long_list_is_not_sent_to_many_workers() {
        assert!(grouped_by_holders(&table(19_200, 100), ByteCount::mib(170), 100).is_some());
        assert!(grouped_by_holders(&table(19_200, 800), ByteCount::mib(170), 800).is_none());
    }
}
