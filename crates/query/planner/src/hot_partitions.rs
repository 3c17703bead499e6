//! Finds the keys that have too many rows for one task, and cuts such partitions of a window into segments.
//!
//! The bounds come from the sample. The result is right wherever they lie, and if a hot partition is missed.

use std::collections::HashMap;

use tidewater_batch::{Rows, hash_rows};
use tidewater_expr::relation::WindowSpec;
use tidewater_expr::{ColumnDef, Literal, schema_of};
use tidewater_physical_plan::{HotPartition, RowExchange, Segments};
use tidewater_window::Segmentation;

use crate::input_sample::RowSample;
use crate::range_bounds::SortKeys;

/// A partition is hot if it has this share of the rows that one slot would get.
const MIN_SHARE_OF_SLOT: f64 = 0.25;
/// A task finishes fewer rows than this in a few milliseconds.
const MIN_HOT_ROWS: f64 = 50_000.0;
const MIN_SAMPLED_ROWS: usize = 64;
const MAX_HOT_PARTITIONS: usize = 64;
const MAX_KEY_BYTES: usize = 1024;

pub struct HotPartitions {
    window: WindowSpec,
    partitions: Vec<SampledPartition>,
    max_segments: u32,
}

struct SampledPartition {
    key: Vec<Literal>,
    /// Its share of all rows.
    share: f64,
    bounds: SortKeys,
}

pub struct HotKey {
    pub hash: u64,
    /// Its share of all rows.
    pub share: f64,
}

/// How many rows of a sample have each hash of some keys.
pub fn count_keys(
    sample: &RowSample,
    columns: &[ColumnDef],
    keys: &[usize],
    seed: u64,
) -> HashMap<u64, usize> {
    let mut counts = HashMap::new();
    sample.for_each_piece(columns, keys, usize::MAX, |rows| {
        hash_rows(&rows, seed).into_iter().for_each(|hash| *counts.entry(hash).or_default() += 1);
    });
    counts
}

/// The hot ones among a sample's counted keys, from the hottest on.
pub fn hot_keys(sample: &RowSample, counts: HashMap<u64, usize>, slots: u32) -> Vec<HotKey> {
    let min_share = (MIN_SHARE_OF_SLOT / f64::from(slots)).max(MIN_HOT_ROWS / sample.total_rows);
    let min_rows = MIN_SAMPLED_ROWS.max((min_share * sample.rows() as f64) as usize);
    let mut hot = Vec::from_iter(counts.into_iter().filter(|&(_, rows)| rows >= min_rows && slots > 1));
    hot.sort_unstable_by_key(|&(hash, rows)| (std::cmp::Reverse(rows), hash));
    hot.truncate(MAX_HOT_PARTITIONS);
    hot.into_iter().map(|(hash, rows)| HotKey { hash, share: rows as f64 / sample.rows() as f64 }).collect()
}

impl HotKey {
    /// Over how many of an exchange's ranges it is spread, so that it adds little to each.
    pub fn ways(&self, ranges: u32) -> u32 {
        const MAX_SHARE_OF_RANGE: f64 = 0.1;
        ((self.share * f64::from(ranges) / MAX_SHARE_OF_RANGE).ceil() as u32).clamp(1, ranges)
    }
}

impl HotPartitions {
    /// It is `None` if no partition is `hot`, or if the window cannot be cut. The hashes have the seed 0.
    pub fn new(
        window: &WindowSpec,
        sample: &RowSample,
        columns: &[ColumnDef],
        hot: &[HotKey],
    ) -> Option<Self> {
        let segmentation = Segmentation::of(window, &schema_of(columns)).filter(|_| !hot.is_empty())?;
        let key_at = |rows: &Rows, row: usize| {
            let literal = |&at: &usize| {
                let data_type = &columns[at].data_type.0;
                Literal::first_of(&rows.columns[at].take(&[row as u32]).into_array(data_type), data_type).ok()
            };
            let key: Vec<_> = window.partition.iter().map(literal).collect::<Option<_>>()?;
            (key.iter().map(Literal::bytes).sum::<usize>() <= MAX_KEY_BYTES).then_some(key)
        };
        let mut found = vec![None; hot.len()];
        sample.for_each_piece(columns, &Vec::from_iter(0..columns.len()), usize::MAX, |rows| {
            for (row, hash) in hash_rows(&rows.project(&window.partition), 0).into_iter().enumerate() {
                let Some(at) = hot.iter().position(|key| key.hash == hash) else { continue };
                let (_, bounds) = found[at].get_or_insert_with(|| (key_at(&rows, row), Vec::new()));
                bounds.push(segmentation.order.bound_at(&rows, row));
            }
        });
        let partitions = Vec::from_iter(found.into_iter().flatten().filter_map(|(key, bounds)| {
            Some(SampledPartition {
                key: key?,
                share: bounds.len() as f64 / sample.rows() as f64,
                bounds: SortKeys::of_bounds(bounds),
            })
        }));
        let by_carries = segmentation.max_segments(window.calls.len());
        let max_segments = partitions.iter().map(|it| it.bounds.max_ranges()).max()?.min(by_carries as u32);
        Some(Self { window: window.clone(), partitions, max_segments })
    }

    /// Their share of all rows.
    pub fn share(&self) -> f64 {
        self.partitions.iter().map(|partition| partition.share).sum()
    }

    /// Turns their share of an exchange's partitions into segments.
    pub fn cut(&self, exchange: &mut RowExchange, ranges: u32) {
        let per_range = (self.share() * f64::from(exchange.partitions_per_range)).ceil() as u32;
        let per_range = per_range.min(self.max_segments / ranges).max(1);
        let total = f64::from(self.max_segments.min(per_range * ranges));
        let mut passed = 0.0f64;
        let partitions = self.partitions.iter().filter_map(|SampledPartition { key, share, bounds }| {
            let first = passed.round();
            passed += share / self.share() * total;
            let mut bounds = bounds.range_bounds((passed.round() - first) as u32);
            bounds.dedup();
            (!bounds.is_empty()).then(|| HotPartition { key: key.clone(), bounds })
        });
        let segments = Segments { window: self.window.clone(), partitions: partitions.collect(), per_range };
        if ranges > 1 && !segments.partitions.is_empty() {
            let others = (1.0 - self.share()) * f64::from(exchange.partitions_per_range);
            exchange.partitions_per_range = (others.ceil() as u32).max(1);
            exchange.segments = Some(segments);
        }
    }
}
