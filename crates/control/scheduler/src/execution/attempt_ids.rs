//! Numbering attempts so that the runs on one worker have consecutive ids.
//!
//! A task's sources are sent as spans of ids (see [`tidewater_types::RunSet`]). Each worker draws the ids
//! for each stage from blocks of its own, so its runs make a few spans however many there are.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_types::AttemptId;

use crate::ids::WorkerIdx;

/// Each of a worker's blocks is twice as long as its last, so at most half of the ids are wasted.
const FIRST_BLOCK_LENGTH: u32 = 32;

#[derive(Debug)]
pub struct AttemptIds {
    term: u32,
    next_free: u32,
    /// By worker and stage: the unused part of its latest block, and that block's length.
    blocks: BTreeMap<(WorkerIdx, u16), (Range<u32>, u32)>,
}

impl AttemptIds {
    pub fn new(term: u32) -> Self {
        Self { term, next_free: 1, blocks: BTreeMap::new() }
    }

    pub fn next(&mut self, worker: WorkerIdx, stage: usize) -> AttemptId {
        let (unused, length) = self.blocks.entry((worker, stage as u16)).or_default();
        if Range::is_empty(unused) {
            *length = (2 * *length).max(FIRST_BLOCK_LENGTH);
            let end = self.next_free.checked_add(*length).expect("a job has far fewer attempts than this");
            *unused = std::mem::replace(&mut self.next_free, end)..end;
        }
        AttemptId { term: self.term, serial: unused.next().expect("the block was just refilled") }
    }
}
