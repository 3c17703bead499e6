//! The latest accepted attempt at each task.

use std::collections::BTreeMap;

use tidewater_types::AttemptId;

use crate::containers::BitSet;
use crate::graph::TaskGraph;
use crate::ids::{TaskId, WorkerIdx};
use crate::work;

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

/// A stage's whole tasks take seven bytes and a bit each. With eight bytes, the largest job would not fit in a leader, and so it would
/// with an index by holder. The holders have a list of their own, which is quick to search.
#[derive(Debug, Default)]
struct StageRecords {
    serials: Vec<u32>,
    ages: Vec<u8>,
    holders: Vec<WorkerIdx>,
    readable: BitSet,
    output: Output,
}

impl StageRecords {
    fn get(&self, index: u32) -> Record {
        work::count(1);
        let at = index as usize;
        let Some(&serial) = self.serials.get(at) else { return Record::default() };
        let output = if self.readable.contains(index) { self.output } else { Output::None };
        Record { serial, age: self.ages[at], holder: self.holders[at], output }
    }

    /// Returns the tasks whose records name this holder.
    fn naming(&self, holder: WorkerIdx) -> impl Iterator<Item = u32> {
        /// So many holders are compared at once.
        const CHUNK: usize = 32;
        work::count(self.holders.len() / CHUNK);
        let chunks = self.holders.chunks(CHUNK).zip((0..).step_by(CHUNK));
        chunks
            .filter(move |(holders, _)| holders.iter().fold(false, |any, &it| any | (it == holder)))
            .flat_map(|(holders, first)| holders.iter().zip(first..))
            .filter_map(move |(&it, index)| (it == holder).then_some(index))
    }
}

fn grow<T: Clone + Default>(list: &mut Vec<T>, len: usize) {
    if len > list.capacity() {
        // Doubling would waste up to half of the largest lists that the leader has.
        list.reserve_exact(len - list.len() + list.len() / 64);
    }
    list.resize(len, T::default());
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
        let (at, total) = (task.index as usize, graph[task.stage].tasks().len());
        grow(&mut stage.serials, total);
        grow(&mut stage.ages, total);
        grow(&mut stage.holders, total);
        (stage.serials[at], stage.ages[at], stage.holders[at]) = (record.serial, record.age, record.holder);
    }

    /// The whole tasks in order, and then the fragments.
    pub fn iter(&self) -> impl Iterator<Item = (TaskId, Record)> {
        let whole = self.whole.iter().enumerate().flat_map(|(stage, records)| {
            (0..records.serials.len() as u32)
                .map(move |index| (TaskId::whole(stage, index), records.get(index)))
        });
        whole.chain(self.of_fragments())
    }

    /// The same for the records that name one holder.
    pub fn naming(&self, holder: WorkerIdx) -> impl Iterator<Item = (TaskId, Record)> {
        let whole = self.whole.iter().enumerate().flat_map(move |(stage, records)| {
            records.naming(holder).map(move |index| (TaskId::whole(stage, index), records.get(index)))
        });
        whole.chain(self.of_fragments().filter(move |(_, record)| record.holder == holder))
    }

    fn of_fragments(&self) -> impl Iterator<Item = (TaskId, Record)> {
        self.fragments.iter().flat_map(|(&task, records)| {
            work::count(records.len());
            records
                .iter()
                .zip(1..=u16::MAX)
                .map(move |(&record, fragment)| (TaskId { fragment, ..task }, record))
        })
    }
}
