//! Keeps the first rows of each partition.
//!
//! The row of a sorted buffer that reaches the limit is its partition's *threshold*. No row after it can be among the first,
//! so such rows are dropped on arrival. A small limit therefore costs about one lookup and one comparison for each row.

use tidewater_batch::{NO_ROW, Rows, hash_rows};
use tidewater_expr::relation::{PartitionTop, Ranking};

use crate::boundaries::{Boundaries, Ranks};
use crate::keys::RowOrder;

/// Filters one sequence of sorted rows.
#[derive(Clone)]
pub struct TopFilter {
    top: PartitionTop,
    pub partition: Vec<usize>,
    boundaries: Boundaries,
    ranks: Ranks,
}

pub struct Thresholds {
    rows: Rows,
    order: RowOrder,
    partition: Vec<usize>,
    keys: Rows,
    hashes: Vec<u64>,
    /// A hash table of the rows, with linear probing.
    slots: Vec<u32>,
}

impl TopFilter {
    /// The first `partition_keys` keys of the order are those of the partition.
    pub fn new(top: PartitionTop, order: &RowOrder, partition_keys: usize) -> Self {
        let keys = Vec::from_iter(order.columns[..order.key_count].iter().map(|(column, _)| *column));
        let partition = keys[..partition_keys].to_vec();
        Self { top, partition, boundaries: Boundaries::new(keys, partition_keys), ranks: Ranks::default() }
    }

    /// Whether no later row can be kept.
    pub fn is_done(&self) -> bool {
        self.partition.is_empty() && self.ranks.get(self.top.ranking) > self.top.limit
    }

    /// Returns those of the next rows that are kept, and the positions among them of thresholds.
    pub fn apply(&mut self, rows: Rows) -> (Rows, Vec<u32>) {
        let PartitionTop { ranking, limit } = self.top;
        let mut kept = Vec::with_capacity(rows.count);
        let mut thresholds = Vec::new();
        for (row, mark) in (0..).zip(self.boundaries.marks(&rows)) {
            let ranks = self.ranks.advance(mark);
            if ranks.get(ranking) <= limit {
                let is_threshold = match ranking {
                    Ranking::DenseRank => ranks.dense_rank == limit && mark != 0,
                    Ranking::RowNumber | Ranking::Rank => ranks.row_number == limit,
                };
                thresholds.extend(is_threshold.then_some(kept.len() as u32));
                kept.push(row);
            }
        }
        (if kept.len() == rows.count { rows } else { rows.take(&kept) }, thresholds)
    }
}

impl Thresholds {
    /// A hash, and up to eight slots.
    pub const ROW_OVERHEAD_BYTES: usize = 40;

    pub fn new(rows: Rows, TopFilter { top, partition, .. }: TopFilter, order: RowOrder) -> Self {
        let keys = rows.project(&partition);
        let order = if top.ranking == Ranking::RowNumber { order } else { order.without_tie_breaker() };
        let slots = vec![NO_ROW; (4 * rows.count).next_power_of_two()];
        let mut thresholds = Self { hashes: hash_rows(&keys, 0), partition, order, keys, rows, slots };
        for row in 0..thresholds.rows.count {
            let slot = thresholds.slot_of(thresholds.hashes[row]);
            thresholds.slots[slot] = row as u32;
        }
        thresholds
    }

    #[inline(always)]
    fn slot_of(&self, hash: u64) -> usize {
        let mask = self.slots.len() - 1;
        let mut slot = hash as usize & mask;
        while self.hashes.get(self.slots[slot] as usize).is_some_and(|&other| other != hash) {
            slot = (slot + 1) & mask;
        }
        slot
    }

    /// The rows that do not come after a threshold of their partition.
    pub fn contenders(&self, rows: &Rows) -> Vec<u32> {
        let keys = rows.project(&self.partition);
        let hashes = hash_rows(&keys, 0);
        let is_beaten = |row: usize| match self.slots[self.slot_of(hashes[row])] {
            NO_ROW => false,
            threshold => {
                self.order
                    .compare_from(self.partition.len(), rows, row, &self.rows, threshold as usize)
                    .is_gt()
                    && keys.equals(row, &self.keys, threshold as usize)
            }
        };
        (0..rows.count as u32).filter(|&row| !is_beaten(row as usize)).collect()
    }
}
