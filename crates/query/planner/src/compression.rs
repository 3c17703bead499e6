//! Chooses how the rows of a DISTINCT column are encoded, and measures the size of encoded records.

use tidewater_aggregate::{EncodedInput, Grouping, RecordKind};
use tidewater_physical_plan::AggregationPlan;
use tidewater_record::{Codebook, ColumnarBatch, PresetFields, RecordKindId, encoded_bytes};

/// Each doubling of a map's buckets saves one bit of every row's hash. Beyond this many buckets, their write
/// positions no longer stay in the processor's cache.
const MAX_MAP_BUCKETS: u32 = 2048;
/// Each block costs a header, and a little time wherever it is read.
const MIN_BLOCK_ROWS: f64 = 400.0;
/// Sorting a block saves the same bits that finer buckets would. So sorted blocks can be longer, as long as
/// their rows fit the processor's cache.
const MIN_SORTED_BLOCK_ROWS: f64 = 1200.0;

/// The encoding of one DISTINCT column's rows, with or without the measures, and their resulting size.
#[derive(Clone)]
pub struct RowEncoding {
    pub preset: Option<PresetFields>,
    pub row_bytes: f64,
    /// The records for each input row. There are fewer if the map merges neighbours.
    pub records_per_row: f64,
}

impl RowEncoding {
    pub fn learn(
        physical: &AggregationPlan,
        grouping: &Grouping,
        column: usize,
        sample: &[EncodedInput],
        with_measures: bool,
    ) -> Self {
        let kind = grouping.id(RecordKind::Rows { column });
        let [mut input_rows, mut records] = [0; 2];
        // A row whose value is NULL is never sent as this kind of record.
        let without_nulls = |encoded: &EncodedInput| {
            let merged = encoded.merge_neighbours();
            input_rows += encoded.keys().rows;
            let encoded = merged.as_ref().unwrap_or(encoded);
            let rows = encoded.rows(column, with_measures);
            records += rows.rows;
            let valid = encoded.nulls(column).map(|nulls| Vec::from_iter(nulls.inner().set_indices_u32()));
            valid.map_or_else(|| rows.clone(), |valid| rows.take(&valid))
        };
        let batches: Vec<_> = sample.iter().map(without_nulls).collect();
        let preset = PresetFields::learn(&batches, grouping.value_range(column), physical.compresses);
        let presets = preset.iter().filter_map(|fields| physical.preset(grouping, column, fields));
        let codebook =
            Codebook { presets: presets.map(|it| (kind, it.into())).collect(), uses_classes: false };
        let hashed = batches.iter().map(|batch| {
            let mut hashes = Vec::new();
            match codebook.preset(kind) {
                Some(preset) => preset.hash(batch, &mut hashes),
                None => hashes.resize(batch.rows, 0),
            }
            (batch, hashes)
        });
        let bytes = encoded_bytes(kind, hashed, &codebook, MAX_MAP_BUCKETS);
        let rows: usize = batches.iter().map(|batch| batch.rows).sum();
        let records_per_row = records.max(1) as f64 / input_rows.max(1) as f64;
        Self { preset, row_bytes: bytes as f64 / rows.max(1) as f64, records_per_row }
    }
}

/// The approximate size of these records with fields of fixed width.
pub fn packed_bytes(batch: &ColumnarBatch) -> usize {
    encoded_bytes(RecordKindId(0), [(batch, vec![0; batch.rows])].into_iter(), &Codebook::default(), 1)
}

/// Makes the map sort its rows more finely than into the first level's `buckets`, if that makes the rows
/// shorter.
pub fn subdivide_map_buckets(
    physical: &mut AggregationPlan,
    buckets: u32,
    rows_per_split: f64,
    row_bytes: f64,
) {
    if physical.presets.iter().any(Option::is_some) {
        let spill_rows = rows_per_split.min(physical.map_budget().buffer as f64 / row_bytes);
        let block_rows = if physical.sorts_blocks { MIN_SORTED_BLOCK_ROWS } else { MIN_BLOCK_ROWS };
        let limit = ((spill_rows / block_rows) as u32).clamp(1, MAX_MAP_BUCKETS / 2 * 3);
        // A bit is saved only when the count passes a power of two.
        let count = (1 << ((limit / buckets).max(1) * buckets).ilog2()) as u32;
        physical.map_sub_buckets = count.div_ceil(buckets);
    }
}
