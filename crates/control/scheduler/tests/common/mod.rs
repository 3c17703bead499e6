//! Clusters and plans for the models to run.

use bytes::Bytes;
use tidewater_scheduler::ReplicaPlacement;
use tidewater_types::{
    ByteCount, Exchange, FileId, FileLocation, InputFile, InputFormat, JobInput, JobPlan, Member, MergeLevel,
    OutputDestination, StagePlan, StoredFile, TaskDescription, TaskOutput, TaskStats, WorkerId,
};

pub fn member(id: u64, label: u64, slots: u32) -> Member {
    let memory = ByteCount::mib(if slots == 1 { 64 } else { 1024 });
    Member {
        id: WorkerId(id),
        address: String::new(),
        failure_domain: format!("rack {label}"),
        memory,
        cores: slots,
    }
}

/// Returns a table with three replicas of each file, placed as `table put` would place them.
pub fn table(members: &[Member], files: u64, splits_per_file: u64, split_size: ByteCount) -> JobInput {
    let placement = ReplicaPlacement::new(members);
    let file = |serial| {
        InputFile::new(
            FileLocation::Stored {
                id: FileId(serial),
                holders: placement.place(&[], None, 3, serial, |_| Some(Default::default())),
            },
            ByteCount(split_size.0 * splits_per_file),
        )
    };
    JobInput::new(InputFormat::Parquet, (0..files).map(file).collect(), split_size)
}

/// Builds an exchange. Each level is given as its parts, its fan-in and the size of a batch.
pub fn exchange(ranges: u32, levels: &[(u32, u32, u32)]) -> Exchange {
    let level = |&(parts, fan_in, batch_pieces)| MergeLevel { parts, fan_in, batch_pieces };
    Exchange {
        name: "group".into(),
        ranges,
        merges: levels.iter().map(level).collect(),
        is_reduce_side_merge: false,
        is_splittable: false,
        waves: None,
    }
}

pub fn plan(input: JobInput, exchanges: Vec<Exchange>) -> JobPlan {
    JobPlan {
        sql: String::new(),
        stages: StagePlan::chain(1, exchanges.len()),
        inputs: vec![input],
        side_inputs: Vec::new(),
        exchanges,
        extension: None,
        physical_plan: Bytes::new(),
        result_schema: Bytes::new(),
        destination: OutputDestination::new(Some("totals".into()), 3),
        work_factor: 3,
        time_limit_s: None,
        room_for_plans: ByteCount::mib(4),
        peak_disk: ByteCount(0),
        estimates: Default::default(),
    }
}

/// Returns what a worker would report for a successful attempt.
pub fn succeed(worker: WorkerId, task: TaskDescription, stats: TaskStats) -> TaskOutput {
    let holders = (!task.skips_local_replica)
        .then_some(worker)
        .into_iter()
        .chain(task.replica_targets.iter().copied())
        .collect();
    let file = StoredFile { id: FileId(task.attempt.serial.into()), size: ByteCount(1), rows: 1, holders };
    let files = if task.replica_targets.is_empty() { Vec::new() } else { vec![file] };
    TaskOutput::new(&task, task.coverage.clone(), files, stats)
}
