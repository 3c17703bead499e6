//! Build rows in memory, with their indexes.

use std::sync::Arc;

use arrow::array::{ArrayRef, DictionaryArray, Int32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, FieldRef};
use tidewater_batch::{Column, NO_ROW, RowSizes, Rows, RowsBuilder, Workspace};

use crate::index::{KeyIndex, KeyRange};
use crate::plan::Plan;

/// Some operators visit a whole dictionary for each batch, so a larger one costs more than it saves.
pub const MAX_DICTIONARY_VALUES: usize = 16 << 10;

pub struct JoinTable {
    pub rows: Rows,
    pub sizes: RowSizes,
    pub index: KeyIndex,
    pub correlated: Option<CorrelatedIndexes>,
    /// The text columns of a small table. Their strings are not copied, so an aggregation encodes each only once.
    dictionaries: Vec<Option<ArrayRef>>,
}

/// Indexes by all keys but the first, which find the pairs for which a correlated `IN` compares with NULL.
pub struct CorrelatedIndexes {
    pub all_rows: KeyIndex,
    pub null_rows: KeyIndex,
}

/// Collects the rows of a table, and knows how much memory that will take.
pub struct TableBuilder {
    rows: RowsBuilder,
    range: KeyRange,
    max_bytes: usize,
}

impl TableBuilder {
    /// It leaves a quarter of the memory to batches and to partitioning.
    pub fn new(plan: &Plan, workspace: &Workspace) -> Self {
        Self {
            rows: RowsBuilder::like(&plan.build.layout),
            range: KeyRange::EMPTY,
            max_bytes: workspace.memory() / 4 * 3,
        }
    }

    /// Appends the rows if they fit, or are the first.
    pub fn try_append(&mut self, plan: &Plan, rows: &Rows) -> bool {
        let range =
            self.range.union(KeyRange::of(&rows.project(&plan.build.keys), plan.null_keys(rows, 0).as_ref()));
        let bytes =
            needed_bytes(plan, self.rows.count() + rows.count, self.rows.bytes() + rows.bytes(), range);
        let fits = bytes <= self.max_bytes || self.rows.count() == 0;
        if fits {
            self.range = range;
            self.rows.append(rows);
        }
        fits
    }

    pub fn needed_bytes(&self, plan: &Plan) -> usize {
        needed_bytes(plan, self.rows.count(), self.rows.bytes(), self.range)
    }

    pub fn take_rows(&mut self) -> Rows {
        self.range = KeyRange::EMPTY;
        self.rows.finish()
    }

    /// Indexes the rows so far, and starts again without any.
    pub fn finish(&mut self, plan: &Plan) -> JoinTable {
        let spare_bytes = self.max_bytes.saturating_sub(self.needed_bytes(plan)) / 4;
        let index_of =
            |rows: &Rows| KeyIndex::new(rows.project(&plan.build.keys), plan.null_keys(rows, 0), spare_bytes);
        let mut rows = self.take_rows();
        let mut index = index_of(&rows);
        if plan.builds_key_set() && !plan.is_correlated_in() && index.distinct_keys() < rows.count / 2 {
            rows = without_repeated_keys(&rows, index).unwrap_or(rows);
            index = index_of(&rows);
        }
        let dictionary = |(column, field): (&Column, &FieldRef)| {
            let is_small_text =
                *field.data_type() == DataType::Utf8 && (1..=MAX_DICTIONARY_VALUES).contains(&rows.count);
            is_small_text.then(|| Column { nulls: None, ..column.clone() }.into_array(&DataType::Utf8))
        };
        JoinTable {
            sizes: RowSizes::of(&rows.columns),
            correlated: plan.is_correlated_in().then(|| CorrelatedIndexes::new(plan, &rows)),
            dictionaries: rows.columns.iter().zip(plan.build.schema.fields()).map(dictionary).collect(),
            rows,
            index,
        }
    }
}

/// One row for each key, if there is room for that copy because it is less than half as large.
pub fn without_repeated_keys(rows: &Rows, index: KeyIndex) -> Option<Rows> {
    let distinct = index.into_distinct_rows();
    let sizes = RowSizes::of(&rows.columns);
    let bytes: usize = distinct.iter().map(|&row| sizes.bytes(row as usize)).sum();
    (distinct.len() < rows.count / 2 && bytes <= rows.bytes() / 2).then(|| rows.take(&distinct))
}

/// The memory for a table, and for a byte that says whether each row has had a match.
pub fn needed_bytes(plan: &Plan, rows: usize, bytes: usize, range: KeyRange) -> usize {
    let correlated = if plan.is_correlated_in() { 2 * KeyIndex::min_bytes(rows, KeyRange::WHOLE) } else { 0 };
    RowsBuilder::memory_for(bytes) + KeyIndex::min_bytes(rows, range) + correlated + rows
}

impl CorrelatedIndexes {
    fn new(plan: &Plan, rows: &Rows) -> Self {
        let keys = rows.project(&plan.build.keys[1..]);
        let skipped = plan.null_keys(rows, 1);
        let with_value = match &rows.columns[plan.build.keys[0]].nulls {
            Some(nulls) => NullBuffer::new(!nulls.inner()),
            None => NullBuffer::new_null(rows.count),
        };
        Self {
            null_rows: KeyIndex::new(keys.clone(), NullBuffer::union(skipped.as_ref(), Some(&with_value)), 0),
            all_rows: KeyIndex::new(keys, skipped, 0),
        }
    }
}

impl JoinTable {
    pub fn memory_bytes(&self) -> usize {
        let correlated = self.correlated.iter().flat_map(|it| [&it.all_rows, &it.null_rows]);
        self.rows.bytes() + correlated.chain([&self.index]).map(KeyIndex::memory_bytes).sum::<usize>()
    }

    /// The values of some rows. Unless they `are_all_present`, any may be [`NO_ROW`].
    pub fn gather(
        &self,
        column: usize,
        data_type: &DataType,
        rows: &[u32],
        are_all_present: bool,
    ) -> ArrayRef {
        let stored = &self.rows.columns[column];
        let Some(values) = &self.dictionaries[column] else {
            return if are_all_present { stored.take(rows) } else { stored.take_or_null(rows) }
                .into_array(data_type);
        };
        // As in a scan's dictionaries, a NULL must show in the key.
        let is_valid = |at: usize| rows[at] != NO_ROW && !stored.is_null(rows[at] as usize);
        let nulls = (!are_all_present || stored.nulls.is_some())
            .then(|| NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), is_valid)));
        let keys = Vec::from_iter(rows.iter().map(|&row| (row as i32).max(0)));
        let keys = Int32Array::new(keys.into(), nulls.filter(|nulls| nulls.null_count() > 0));
        Arc::new(DictionaryArray::new(keys, values.clone()))
    }
}
