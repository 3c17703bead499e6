//! The latest accepted attempt at each task.

use std::collections::BTreeMap;

use tidewater_types::AttemptId;

use crate::containers::BitSet;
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

/// A stage's whole tasks take seven bytes and a bit each. With eight bytes, the largest job would not fit in a leader.
#[derive(Debug, Default)]
struct StageRecords {
    packed: Vec<PackedRecord>,
    readable: BitSet,
    output: Output,
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
struct PackedRecord(u32, u8, WorkerIdx);

impl StageRecords {
    fn get(&self, index: u32) -> Record {
        let PackedRecord(serial, age, holder) = self.packed.get(index as usize).copied().unwrap_or_default();
        let output = if self.readable.contains(index) { self.output } else { Output::None };
        Record { serial, age, holder, output }
    }
}

#[derive(Debug, Default)]
pub struct Records {
    whole: Vec<StageRecords>,
    fragments: BTreeMap<TaskId, Vec<Record>>,
}

impl Records {
    pub fn get(&self, task: TaskId) -> Record {
        let record = match task.is_fragment() {
            true => self
                .fragments
                .get(&task.parent())
                .and_then(|it| it.get(usize::from(task.fragment - 1)))
                .copied(),
            false => self.whole.get(task.stage).map(|it| it.get(task.index)),
        };
        record.unwrap_or_default()
    }

    pub fn set(&mut self, graph: &TaskGraph, task: TaskId, record: Record) {
        if task.is_fragment() {
            let records = self.fragments.entry(task.parent()).or_default();
            records.resize(records.len().max(task.fragment.into()), Record::default());
            records[usize::from(task.fragment - 1)] = record;
            return;
        }
        self.whole.resize_with(graph.stage_count(), StageRecords::default);
        let stage = &mut self.whole[task.stage];
        if record.output == Output::None {
            stage.readable.remove(task.index);
        } else {
            stage.readable.insert(task.index);
            stage.output = record.output;
        }
        let (records, total) = (&mut stage.packed, graph[task.stage].tasks().len());
        if total > records.capacity() {
            // Doubling would waste up to half of the largest lists that the leader has.
            records.reserve_exact(total - records.len() + records.len() / 64);
        }
        records.resize(total, PackedRecord::default());
        records[task.index as usize] = PackedRecord(record.serial, record.age, record.holder);
    }

    /// The whole tasks in order, and then the fragments.
    pub fn iter(&self) -> impl Iterator<Item = (TaskId, Record)> {
        let whole = self.whole.iter().enumerate().flat_map(|(stage, records)| {
            (0..records.packed.len() as u32)
                .map(move |index| (TaskId::whole(stage, index), records.get(index)))
        });
        whole.chain(self.fragments.iter().flat_map(|(&task, records)| {
            records
                .iter()
                .zip(1..=u16::MAX)
                .map(move |(&record, fragment)| (TaskId { fragment, ..task }, record))
        }))
    }
}
