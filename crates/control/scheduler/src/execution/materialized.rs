//! Materialized edges: holding back a stage until all the files that it reads exist.
//!
//! The files are replicated, so losing one is rare, and the rule is simple. The task that wrote it runs again, and the
//! unfinished tasks of every stage that reads its stage wait. Their finished tasks stand, because the new files have the
//! same rows.

use std::time::Duration;

use crate::execution::Execution;
use crate::graph::TaskState;
use crate::ids::TaskId;

/// Queues the tasks that waited for a stage whose tasks are now all done.
pub fn release_readers(execution: &mut Execution, stage: usize, now: Duration) {
    for reader in execution.graph.readers_of_files(stage) {
        for index in execution.graph[reader].tasks() {
            let task = TaskId::whole(reader, index);
            let is_closed = execution.graph[reader].batch_of(index).is_none_or(|batch| batch.closed);
            match execution.graph.state(task) {
                TaskState::Blocked if is_closed => execution.enqueue(task),
                TaskState::Split => execution.update_fragments(task, now),
                _ => {}
            }
        }
        (0..execution.graph[reader].groups.len()).for_each(|group| execution.wake_group(reader, group, now));
    }
}

/// Stops the tasks that read a stage which has just lost a file.
pub fn block_readers(execution: &mut Execution, stage: usize, now: Duration) {
    for reader in execution.graph.readers_of_files(stage) {
        for index in execution.graph[reader].tasks() {
            let whole = TaskId::whole(reader, index);
            for task in execution.graph.fragments().of(whole).chain([whole]) {
                if execution.graph.state(task).is_runnable() {
                    execution.cancel_all(task, now);
                    execution.state.graph.set_state(task, TaskState::Blocked);
                }
            }
        }
    }
}
