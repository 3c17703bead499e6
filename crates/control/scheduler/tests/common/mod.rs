//! Clusters and plans for the models to run.

use bytes::Bytes;
use tidewater_scheduler::ReplicaPlacement;
use tidewater_types::{
    ByteCount, Destination, Exchange, FileId, Format, Input, InputFile, JobPlan, Level, Location, Member,
    Sealed, StoredFile, Task, TaskStats, WorkerId,
};

pub fn member(id: u64, label: u64, slots: u32) -> Member {
    let memory = ByteCount::mib(if slots == 1 { 64 } else { 1024 });
    Member { id: WorkerId(id), address: String::new(), label: format!("rack {label}"), memory, cores: slots }
}

/// A table with three copies, placed as `table put` would.
pub fn table(members: &[Member], files: u64, splits_per_file: u64, split_size: ByteCount) -> Input {
    let placement = ReplicaPlacement::new(members);
    let file = |serial| InputFile {
        location: Location::Stored {
            id: FileId(serial),
            holders: placement.choose(&[], 3, serial, |_| true),
        },
        size: ByteCount(split_size.0 * splits_per_file),
        cuts: Vec::new(),
    };
    Input {
        format: Format::Parquet,
        files: (0..files).map(file).collect(),
        split_size,
        folders: Default::default(),
    }
}

/// Each level is its parts, its fan-in and the pieces in a batch.
pub fn exchange(ranges: u32, levels: &[(u32, u32, u32)]) -> Exchange {
    let level = |&(parts, fan_in, batch_pieces)| Level { parts, fan_in, batch_pieces };
    Exchange {
        name: "group".into(),
        ranges,
        merges: levels.iter().map(level).collect(),
        merges_on_reducers: false,
        is_splittable: false,
    }
}

pub fn plan(input: Input, exchanges: Vec<Exchange>) -> JobPlan {
    JobPlan {
        sql: String::new(),
        input,
        exchanges,
        program: Bytes::new(),
        result_schema: Bytes::new(),
        destination: Destination { table: Some("totals".into()), copies: 3 },
        grouping_sets: 3,
        disk: ByteCount(0),
        expected: Default::default(),
    }
}

/// What a worker would report of a task that went well.
#[allow(dead_code, reason = "the model of faults seals true contents instead")]
pub fn seal(worker: WorkerId, task: Task, stats: TaskStats) -> Sealed {
    let holders = [worker].into_iter().chain(task.copies.iter().copied()).collect();
    let file = StoredFile { id: FileId(task.attempt.serial.into()), size: ByteCount(1), rows: 1, holders };
    let files = if task.copies.is_empty() { Vec::new() } else { vec![file] };
    Sealed::new(&task, task.covers.clone(), files, stats)
}
