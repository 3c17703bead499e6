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
/// The rows of a compact shuffle's bucket, of both forms. Fewer buckets are faster to fill, until a block leaves the cache.
const COMPACT_BUCKET_ROWS: f64 = 12_000.0;
/// What a block of columns saves, against a row of bits.
const COLUMNS_SAVING_BYTES: f64 = 1.3;
/// What it saves besides for a row whose value is already in the block, if that value has the least width.
const REPEAT_SAVING_BYTES: f64 = 2.5;

/// The encoding of one DISTINCT column's rows, with or without the measures, and their resulting size.
#[derive(Clone)]
pub struct RowEncoding {
    pub preset: Option<PresetFields>,
    /// The size of a row in a buffer, and in a run.
    pub row_bytes: f64,
    pub stored_bytes: f64,
    /// The records for each input row. There are fewer if the map merges neighbours.
    pub records_per_row: f64,
}

pub struct RowForms {
    pub bare: RowEncoding,
    full: RowEncoding,
    bare_share: f64,
}

impl RowForms {
    /// The mean size of both forms, with the preset of the full one.
    pub fn mean(&self) -> RowEncoding {
        let mean = |of: fn(&RowEncoding) -> f64| {
            self.bare_share * of(&self.bare) + (1.0 - self.bare_share) * of(&self.full)
        };
        RowEncoding {
            row_bytes: mean(|it| it.row_bytes),
            stored_bytes: mean(|it| it.stored_bytes),
            ..self.full.clone()
        }
    }

    pub fn are_nearly_all_bare(&self) -> bool {
        self.bare_share >= 0.95
    }
}

impl RowEncoding {
    pub fn learn(
        physical: &AggregationPlan,
        grouping: &Grouping,
        column: usize,
        sample: &[EncodedInput],
        with_measures: bool,
    ) -> Self {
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
        let records_per_row = records.max(1) as f64 / input_rows.max(1) as f64;
        Self { records_per_row, ..Self::of(physical, grouping, column, &batches) }
    }

    /// Learns both forms of the rows of a compact shuffle.
    pub fn learn_forms(
        physical: &AggregationPlan,
        grouping: &Grouping,
        column: usize,
        sample: &[EncodedInput],
    ) -> RowForms {
        let (mut bare, mut full) = (Vec::new(), Vec::new());
        for encoded in sample {
            let merged = encoded.merge_neighbours();
            let encoded = merged.as_ref().unwrap_or(encoded);
            let is_rare = encoded.are_rare();
            let has_value =
                |row: &u32| encoded.nulls(column).is_none_or(|nulls| nulls.is_valid(*row as usize));
            let rows = (0..encoded.count() as u32).filter(has_value);
            let (rare, common): (Vec<_>, Vec<_>) = rows.partition(|&row| is_rare[row as usize]);
            bare.push(encoded.bare_rows(column).take(&common));
            full.push(encoded.rows(column, true).take(&rare));
        }
        let [bare_rows, full_rows] = [&bare, &full].map(|form| form.iter().map(|it| it.rows).sum::<usize>());
        let [bare, full] = [bare, full].map(|mut form| {
            form.retain(|batch| batch.rows > 0);
            Self::of(physical, grouping, column, &form).in_words(0.0)
        });
        RowForms { bare, full, bare_share: bare_rows as f64 / (bare_rows + full_rows).max(1) as f64 }
    }

    /// The sizes that its rows have in a compact shuffle, if this share of them repeats a value of its block.
    pub fn in_words(self, repeats: f64) -> Self {
        let Some(bytes) = self.preset.as_ref().and_then(PresetFields::word_row_bytes) else { return self };
        Self {
            row_bytes: bytes as f64,
            stored_bytes: (self.stored_bytes - COLUMNS_SAVING_BYTES - repeats * REPEAT_SAVING_BYTES).max(1.0),
            ..self
        }
    }

    fn of(physical: &AggregationPlan, grouping: &Grouping, column: usize, batches: &[ColumnarBatch]) -> Self {
        let kind = grouping.id(RecordKind::Rows { column, is_bare: false });
        let preset = PresetFields::learn(batches, grouping.value_range(column), physical.compresses);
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
        let row_bytes = bytes as f64 / rows.max(1) as f64;
        Self { preset, row_bytes, stored_bytes: row_bytes, records_per_row: 1.0 }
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
    let bare = physical.compact.iter().map(|compact| &compact.bare_preset);
    if physical.presets.iter().chain(bare).any(Option::is_some) {
        let spill_rows = rows_per_split.min(physical.map_budget().buffer as f64 / row_bytes);
        if physical.has_word_rows() {
            let wanted = ((spill_rows / COMPACT_BUCKET_ROWS) as u32).clamp(1, MAX_MAP_BUCKETS);
            physical.map_sub_buckets = wanted.div_ceil(buckets);
            return;
        }
        let block_rows = if physical.sorts_blocks { MIN_SORTED_BLOCK_ROWS } else { MIN_BLOCK_ROWS };
        let limit = ((spill_rows / block_rows) as u32).clamp(1, MAX_MAP_BUCKETS / 2 * 3);
        // A bit is saved only when the count passes a power of two.
        let count = (1 << ((limit / buckets).max(1) * buckets).ilog2()) as u32;
        physical.map_sub_buckets = count.div_ceil(buckets);
    }
}
