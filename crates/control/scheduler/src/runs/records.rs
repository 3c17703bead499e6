//! The latest accepted attempt at each task, in eight bytes.

use std::collections::BTreeMap;

use tidewater_types::AttemptId;

use crate::graph::TaskGraph;
use crate::ids::{TaskId, WorkerIdx};

/// What can be read of a record's attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Output {
    #[default]
    None,
    Run,
    Files,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    pub serial: u32,
    /// How many terms before this leader's the attempt was started.
    pub age: u8,
    pub holder: WorkerIdx,
    pub output: Output,
}

impl Record {
    pub fn attempt(self, term: u32) -> AttemptId {
        AttemptId { term: term - u32::from(self.age), serial: self.serial }
    }
}

#[derive(Debug, Default)]
pub struct Records {
    /// By stage and index.
    whole: Vec<Vec<Record>>,
    fragments: BTreeMap<TaskId, Vec<Record>>,
}

impl Records {
    pub fn get(&self, task: TaskId) -> Record {
        let record = match task.is_fragment() {
            true => self.fragments.get(&task.parent()).and_then(|it| it.get(usize::from(task.fragment - 1))),
            false => self.whole.get(task.stage).and_then(|it| it.get(task.index as usize)),
        };
        record.copied().unwrap_or_default()
    }

    pub fn set(&mut self, graph: &TaskGraph, task: TaskId, record: Record) {
        if task.is_fragment() {
            let records = self.fragments.entry(task.parent()).or_default();
            records.resize(records.len().max(task.fragment.into()), Record::default());
            records[usize::from(task.fragment - 1)] = record;
            return;
        }
        self.whole.resize_with(graph.stage_count(), Vec::new);
        let (records, total) = (&mut self.whole[task.stage], graph[task.stage].tasks().len());
        if total > records.capacity() {
            // Doubling would waste up to half of the largest lists that the leader has.
            records.reserve_exact(total - records.len() + records.len() / 64);
        }
        records.resize(total, Record::default());
        records[task.index as usize] = record;
    }

    /// The whole tasks in order, and then the fragments.
    pub fn iter(&self) -> impl Iterator<Item = (TaskId, Record)> {
        let whole = self.whole.iter().enumerate().flat_map(|(stage, records)| {
            records.iter().zip(0..).map(move |(&record, index)| (TaskId::whole(stage, index), record))
        });
        whole.chain(self.fragments.iter().flat_map(|(&task, records)| {
            records
                .iter()
                .zip(1..=u16::MAX)
                .map(move |(&record, fragment)| (TaskId { fragment, ..task }, record))
        }))
    }
}
