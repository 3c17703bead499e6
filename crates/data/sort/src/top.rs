//! Keeps the first rows of each partition.
//!
//! The row of a sorted buffer that reaches the limit is its partition's *threshold*. No row after it can be among the first,
//! so such rows are dropped on arrival. A small limit therefore costs about one lookup and one comparison for each row.

use tidewater_batch::{NO_ROW, RowSizes, Rows, RowsBuilder, Workspace, hash_rows};
use tidewater_expr::relation::{PartitionTop, Ranking};

use crate::boundaries::{Boundaries, Ranks};
use crate::keys::RowOrder;

/// Filters one sequence of sorted rows.
pub struct TopFilter {
    top: PartitionTop,
    /// The columns that decide the ranking.
    keys: Vec<usize>,
    partition_keys: usize,
    boundaries: Boundaries,
    ranks: Ranks,
    thresholds: Option<RowsBuilder>,
    /// The room for more thresholds.
    threshold_bytes: usize,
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
        let key_count = if top.ranking == Ranking::RowNumber { partition_keys } else { order.key_count };
        Self {
            top,
            keys: order.columns[..key_count].iter().map(|(column, _)| *column).collect(),
            partition_keys,
            boundaries: Boundaries::new((0..key_count).collect(), partition_keys),
            ranks: Ranks::default(),
            thresholds: None,
            threshold_bytes: 0,
        }
    }

    /// Whether no later row can be kept.
    pub fn is_done(&self) -> bool {
        self.partition_keys == 0 && self.ranks.get(self.top.ranking) > self.top.limit
    }

    /// Filters the next rows, which `order` lists, by moving those that it keeps to the front. Returns how many it
    /// keeps. It reads only their keys.
    pub fn apply(&mut self, rows: &Rows, order: &mut [u32], workspace: &Workspace) -> usize {
        let PartitionTop { ranking, limit } = self.top;
        let keys = rows.project(&self.keys);
        let sizes = RowSizes::of(&keys.columns);
        let mut thresholds = Vec::new();
        let max_thresholds = self.threshold_bytes / Thresholds::ROW_OVERHEAD_BYTES;
        let mut kept = 0;
        for piece in
            Vec::from_iter(sizes.pieces(order.len(), workspace.batch_limit(), |at| order[at] as usize))
        {
            if self.is_done() {
                break;
            }
            for (mark, at) in self.boundaries.marks(&keys.take(&order[piece.clone()])).into_iter().zip(piece)
            {
                let ranks = self.ranks.advance(mark);
                let is_threshold = match ranking {
                    Ranking::DenseRank => (ranks.dense_rank == limit) & (mark != 0),
                    Ranking::RowNumber | Ranking::Rank => ranks.row_number == limit,
                };
                if thresholds.len() < max_thresholds && is_threshold {
                    thresholds.push(order[at]);
                }
                order[kept] = order[at];
                kept += usize::from(ranks.get(ranking) <= limit);
            }
        }
        self.add_thresholds(rows, &thresholds);
        kept
    }

    fn add_thresholds(&mut self, rows: &Rows, found: &[u32]) {
        let Some(thresholds) = self.thresholds.as_mut().filter(|_| !found.is_empty()) else { return };
        let sizes = RowSizes::of(&rows.columns);
        let fits = |&&row: &&u32| {
            let left =
                self.threshold_bytes.checked_sub(sizes.bytes(row as usize) + Thresholds::ROW_OVERHEAD_BYTES);
            self.threshold_bytes = left.unwrap_or(0);
            left.is_some()
        };
        thresholds.append(&rows.take(&found[..found.iter().take_while(fits).count()]));
    }

    /// Makes it collect as many thresholds as fit in some memory.
    pub fn collecting(self, layout: &Rows, threshold_bytes: usize) -> Self {
        Self { thresholds: Some(RowsBuilder::like(layout)), threshold_bytes, ..self }
    }

    pub fn into_thresholds(self, order: RowOrder) -> Option<Thresholds> {
        let rows = Some(self.thresholds?.finish()).filter(|rows| rows.count > 0)?;
        let order = if self.top.ranking == Ranking::RowNumber { order } else { order.without_tie_breaker() };
        Some(Thresholds::new(rows, self.keys[..self.partition_keys].to_vec(), order))
    }
}

impl Thresholds {
    /// A hash, and up to eight slots.
    const ROW_OVERHEAD_BYTES: usize = 40;

    fn new(rows: Rows, partition: Vec<usize>, order: RowOrder) -> Self {
        let keys = rows.project(&partition);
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
