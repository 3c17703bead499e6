//! The probe side of a broadcast hash join.
//!
//! Each input row is paired with the dimension rows that have its key. The pairs are collected in pieces of bounded
//! size, tested against the join's other conditions, and turned into rows.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, DictionaryArray, Int32Array, RecordBatch, UInt32Array,
    new_null_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::{DataType, Int32Type};
use tidewater_expr::{ColumnDef, Dimension, Join, JoinKind, RowEvaluator};
use tidewater_record::BATCH_BYTES;
use tidewater_types::{Failure, TaskError};

use super::batch::{PipelineSink, RowSizes, batch_of};
use super::join_table::{JoinTable, NO_ROW, join_failure};

/// A piece of output has at most as many rows as a batch from a scan.
const MAX_PAIRS: usize = 4096;
/// Some operators visit a whole dictionary for each batch, so a larger one costs more than it saves.
const MAX_DICTIONARY_VALUES: usize = 16 << 10;

pub(super) struct HashJoin {
    kind: JoinKind,
    keys: Vec<usize>,
    /// Computes the join's other conditions as its only output.
    condition: Option<RowEvaluator>,
    table: Arc<JoinTable>,
    /// The latest Parquet dictionary of a single key column, and the first dimension row for each of its values.
    dictionary_rows: RefCell<Option<DictionaryRows>>,
}

type DictionaryRows = (Weak<dyn Array>, Vec<u32>);

/// Input rows, in ascending order, each with a dimension row or [`NO_ROW`].
#[derive(Default)]
struct Pairs {
    input: Vec<u32>,
    dimension: Vec<u32>,
}

impl HashJoin {
    pub fn new(
        join: &Join,
        input: &[ColumnDef],
        dimension: &Dimension,
        table: Arc<JoinTable>,
    ) -> Result<Self, Failure> {
        let columns = [input, &dimension.payload].concat();
        let condition = join.condition.as_ref().map(|it| RowEvaluator::testing(&columns, it)).transpose()?;
        Ok(Self {
            kind: join.kind,
            keys: join.keys.clone(),
            condition,
            table,
            dictionary_rows: RefCell::default(),
        })
    }

    pub fn probe(&self, batch: &RecordBatch, sink: &mut PipelineSink) -> Result<(), TaskError> {
        let first_rows = self.first_rows(batch)?;
        let adds_payload = matches!(self.kind, JoinKind::Inner | JoinKind::Left);
        let has_match = match &self.condition {
            Some(condition) => self.probe_with_condition(batch, &first_rows, condition, sink)?,
            None if adds_payload => {
                let keeps_unmatched = self.kind == JoinKind::Left;
                return self.for_each_piece(batch, &first_rows, keeps_unmatched, |pairs| {
                    sink(&self.joined(batch, pairs)?)
                });
            }
            None => first_rows.iter().map(|&row| row != NO_ROW).collect(),
        };
        match self.kind {
            JoinKind::Inner => Ok(()),
            JoinKind::Left => {
                let input: Vec<u32> = (!&has_match).set_indices_u32().collect();
                sink(&self.joined(batch, &Pairs { dimension: vec![NO_ROW; input.len()], input })?)
            }
            JoinKind::Exists | JoinKind::In => {
                let mut columns = batch.columns().to_vec();
                columns.push(Arc::new(self.mark(batch, has_match)));
                sink(&batch_of(batch.num_rows(), columns))
            }
        }
    }

    /// Tests each pair, and emits those that match if the join adds a payload. Returns which input rows had a match.
    fn probe_with_condition(
        &self,
        batch: &RecordBatch,
        first_rows: &[u32],
        condition: &RowEvaluator,
        sink: &mut PipelineSink,
    ) -> Result<BooleanBuffer, TaskError> {
        let mut has_match = vec![false; batch.num_rows()];
        self.for_each_piece(batch, first_rows, false, |candidates| {
            if candidates.input.is_empty() {
                return sink(&batch_of(0, Vec::new()));
            }
            let mut matches = Pairs::default();
            let mut start = 0;
            for tested in condition.slices(&self.joined(batch, candidates)?) {
                let tested = tested?;
                for (at, _) in
                    (start..).zip(tested.keys[0].as_boolean()).filter(|(_, holds)| *holds == Some(true))
                {
                    has_match[candidates.input[at] as usize] = true;
                    if self.kind != JoinKind::Exists {
                        matches.push(candidates.input[at], candidates.dimension[at]);
                    }
                }
                start += tested.count;
            }
            sink(&self.joined(batch, &matches)?)
        })?;
        Ok(has_match.into())
    }

    fn first_rows(&self, batch: &RecordBatch) -> Result<Vec<u32>, Failure> {
        let keys: Vec<ArrayRef> = self.keys.iter().map(|&key| batch.column(key).clone()).collect();
        let dictionary =
            keys.first().filter(|_| keys.len() == 1).and_then(|key| key.as_dictionary_opt::<Int32Type>());
        let Some(dictionary) = dictionary.filter(|it| it.values().len() <= MAX_DICTIONARY_VALUES) else {
            return self.table.first_rows(batch.num_rows(), &keys);
        };
        let values = dictionary.values();
        let mut cached = self.dictionary_rows.borrow_mut();
        let (_, by_value) = match &mut *cached {
            Some(latest) if latest.0.ptr_eq(&Arc::downgrade(values)) => latest,
            other => other.insert((
                Arc::downgrade(values),
                self.table.first_rows(values.len(), std::slice::from_ref(values))?,
            )),
        };
        Ok(dictionary.keys().iter().map(|key| key.map_or(NO_ROW, |key| by_value[key as usize])).collect())
    }

    /// Visits all pairs of rows with equal keys, in pieces of about [`BATCH_BYTES`]. The last piece may be empty.
    fn for_each_piece(
        &self,
        batch: &RecordBatch,
        first_rows: &[u32],
        keeps_unmatched: bool,
        mut visit: impl FnMut(&Pairs) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let has_unique_keys = self.table.has_unique_keys();
        // Input rows that are not repeated take no more than their batch does.
        let input_sizes = if has_unique_keys { RowSizes::default() } else { RowSizes::of(batch.columns()) };
        let mut pairs = Pairs::default();
        let mut bytes = 0;
        for (input, &first_row) in (0..).zip(first_rows).filter(|&(_, &row)| keeps_unmatched || row != NO_ROW)
        {
            let mut row = first_row;
            loop {
                if pairs.input.len() == MAX_PAIRS || bytes >= BATCH_BYTES {
                    bytes = 0;
                    visit(&std::mem::take(&mut pairs))?;
                }
                pairs.push(input, row);
                bytes += input_sizes.bytes(input as usize) + self.table.payload_bytes(row);
                row = if has_unique_keys || row == NO_ROW { NO_ROW } else { self.table.next_row(row) };
                if row == NO_ROW {
                    break;
                }
            }
        }
        visit(&pairs)
    }

    fn joined(&self, batch: &RecordBatch, pairs: &Pairs) -> Result<RecordBatch, Failure> {
        let count = pairs.input.len();
        if count == 0 {
            return Ok(batch_of(0, Vec::new()));
        }
        let first = pairs.input[0];
        let input_rows = UInt32Array::from(pairs.input.clone());
        let is_consecutive = pairs.input.iter().copied().eq(first..first + count as u32);
        let input = batch.columns().iter().map(|column| match is_consecutive {
            true => Ok(column.slice(first as usize, count)),
            false => take(column, &input_rows, None).map_err(join_failure),
        });
        let is_matched = BooleanBuffer::collect_bool(count, |at| pairs.dimension[at] != NO_ROW);
        let rows = pairs.dimension.iter().map(|&row| if row == NO_ROW { 0 } else { row as i32 });
        let rows = Int32Array::new(
            rows.collect(),
            Some(NullBuffer::new(is_matched)).filter(|it| it.null_count() > 0),
        );
        let payload = self.table.payload().iter().map(|column| gather(column, &rows));
        Ok(batch_of(count, input.chain(payload).collect::<Result<_, _>>()?))
    }

    /// The column that a mark join adds.
    fn mark(&self, batch: &RecordBatch, has_match: BooleanBuffer) -> BooleanArray {
        // Without a match, IN is NULL if either side has a NULL key, unless the subquery has no rows at all.
        let nulls = match self.kind {
            JoinKind::In if self.table.has_null_key() => Some(NullBuffer::new(has_match.clone())),
            JoinKind::In if self.table.rows() > 0 => batch.column(self.keys[0]).logical_nulls(),
            _ => None,
        };
        BooleanArray::new(has_match, nulls)
    }
}

impl Pairs {
    fn push(&mut self, input: u32, dimension: u32) {
        self.input.push(input);
        self.dimension.push(dimension);
    }
}

/// The values of some dimension rows. The strings of a small dimension are not copied: they become a dictionary, which
/// the aggregation then encodes once and not for each row.
fn gather(column: &ArrayRef, rows: &Int32Array) -> Result<ArrayRef, Failure> {
    if rows.null_count() == rows.len() {
        return Ok(new_null_array(column.data_type(), rows.len()));
    }
    if *column.data_type() != DataType::Utf8 || column.len() > MAX_DICTIONARY_VALUES {
        return take(column, rows, None).map_err(join_failure);
    }
    let keys = DictionaryArray::try_new(rows.clone(), column.clone()).map_err(join_failure)?;
    // As in a scan's dictionaries, a NULL must show in the key.
    let keys = Int32Array::new(rows.values().clone(), keys.logical_nulls());
    Ok(Arc::new(DictionaryArray::try_new(keys, column.clone()).map_err(join_failure)?))
}
