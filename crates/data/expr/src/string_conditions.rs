//! Comparisons of a string column with constants, evaluated once for each entry of its dictionary.
//!
//! A scan returns most string columns dictionary-encoded. Decoding one to compare every row's string costs
//! more than all the rest of a query such as `sum(CASE WHEN status = 'late' THEN ...)`. So these comparisons
//! are extracted from their expressions, which then read each result as an extra Boolean column.
//!
//! They cannot fail, so it is safe to evaluate them for rows, and for entries, that no branch would reach.

use std::sync::{Arc, Mutex, Weak};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Int32Type, Schema, SchemaRef};
use datafusion_common::{Result, ScalarValue};
use datafusion_physical_expr::PhysicalExprRef;
use tidewater_sys::vectorized;

use crate::budget;
use crate::compile::compile_as;
use crate::query::ColumnDef;
use crate::scalar::{Operation, ScalarExpr};

/// Each condition takes a bit for every row and every entry. No budget counts those, so both are limited.
const MAX_CONDITIONS: usize = 128;
const MAX_ENTRY_BITS: usize = 1 << 20;

pub(crate) struct StringConditions {
    /// The results come after this many columns of input.
    first_result: usize,
    originals: Vec<ScalarExpr>,
    columns: Vec<ColumnConditions>,
}

struct ColumnConditions {
    position: usize,
    /// A schema with only this column.
    schema: SchemaRef,
    /// Each condition, with its index among the conditions of all columns.
    conditions: Vec<(usize, PhysicalExprRef)>,
    last_dictionary: Mutex<Option<EntryResults>>,
}

/// Each condition's results for the entries of a dictionary, which many batches in a row share.
struct EntryResults {
    dictionary: Weak<dyn Array>,
    /// Each is a bitmap.
    results: Vec<Vec<u64>>,
}

impl StringConditions {
    pub fn new(input: &[ColumnDef]) -> Self {
        Self { first_result: input.len(), originals: Vec::new(), columns: Vec::new() }
    }

    /// Returns the expression with each such comparison replaced by the column of its result.
    pub fn extract(&mut self, scalar: &ScalarExpr, input: &[ColumnDef]) -> ScalarExpr {
        let ScalarExpr::Apply(operation, operands) = scalar else { return scalar.clone() };
        let known = || self.originals.iter().position(|known| known == scalar);
        let number = compared_column(operation, operands, input).map(|position| (position, known()));
        match number.and_then(|(position, known)| known.or_else(|| self.add(position, operation, operands))) {
            Some(number) => ScalarExpr::Column(self.first_result + number),
            None => ScalarExpr::Apply(
                operation.clone(),
                operands.iter().map(|it| self.extract(it, input)).collect(),
            ),
        }
    }

    /// Returns the condition's number, or `None` if it is to stay in its expression.
    fn add(&mut self, position: usize, operation: &Operation, operands: &[ScalarExpr]) -> Option<usize> {
        let number = Some(self.originals.len()).filter(|&number| number < MAX_CONDITIONS)?;
        let schema = Arc::new(Schema::new(vec![Field::new("string", DataType::Utf8, true)]));
        let alone = ScalarExpr::Apply(operation.clone(), [&[ScalarExpr::Column(0)], &operands[1..]].concat());
        let compiled = compile_as(&alone, &schema, &DataType::Boolean).ok()?;
        let at = self.columns.iter().position(|column| column.position == position).unwrap_or_else(|| {
            let last_dictionary = Mutex::default();
            self.columns.push(ColumnConditions { position, schema, conditions: Vec::new(), last_dictionary });
            self.columns.len() - 1
        });
        self.columns[at].conditions.push((number, compiled));
        self.originals.push(ScalarExpr::Apply(operation.clone(), operands.to_vec()));
        Some(number)
    }

    pub fn fields(&self) -> impl ExactSizeIterator<Item = Field> {
        (0..self.originals.len()).map(|_| Field::new("condition", DataType::Boolean, true))
    }

    /// The result of each condition, in the order of [`StringConditions::fields`].
    pub fn evaluate(&self, input: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        let mut results = Vec::with_capacity(self.originals.len());
        for column in &self.columns {
            let numbers = column.conditions.iter().map(|(number, _)| *number);
            let max_entries = MAX_ENTRY_BITS / self.originals.len();
            results.extend(
                numbers.zip(budget::scoped(|| column.evaluate(&input[column.position], max_entries))?),
            );
        }
        results.sort_unstable_by_key(|(number, _)| *number);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }
}

/// Returns the string column that this compares with constants. The result is NULL exactly where the column
/// is.
fn compared_column(operation: &Operation, operands: &[ScalarExpr], input: &[ColumnDef]) -> Option<usize> {
    let [ScalarExpr::Column(position), constants @ ..] = operands else { return None };
    let is_comparison = match operation {
        Operation::Binary(symbol) => ["=", "!=", "<", "<=", ">", ">="].contains(&symbol.as_str()),
        other => *other == Operation::In && !constants.is_empty(),
    };
    let is_string = |constant: &ScalarExpr| matches!(constant, ScalarExpr::Literal(literal) if matches!(literal.value(), Ok(ScalarValue::Utf8(Some(_)))));
    let is_text = input[*position].data_type.0 == DataType::Utf8;
    (is_comparison && is_text && constants.iter().all(is_string)).then_some(*position)
}

impl ColumnConditions {
    fn evaluate(&self, column: &ArrayRef, max_entries: usize) -> Result<Vec<ArrayRef>> {
        let encoded = match column.as_dictionary_opt::<Int32Type>() {
            Some(encoded) if (1..=max_entries).contains(&encoded.values().len()) => encoded,
            Some(_) => {
                budget::reserve(budget::bytes_of(column)?)?;
                return self.evaluate_each(cast(column, &DataType::Utf8)?);
            }
            None => return self.evaluate_each(column.clone()),
        };
        let dictionary = Arc::downgrade(encoded.values());
        let mut last = self.last_dictionary.lock().expect("a panic ends the process");
        let entries = match &mut *last {
            Some(entries) if entries.dictionary.ptr_eq(&dictionary) => entries,
            other => {
                let results = self.evaluate_each(encoded.values().clone())?;
                let results = results
                    .iter()
                    .map(|result| result.as_boolean().values().bit_chunks().iter_padded().collect());
                other.insert(EntryResults { dictionary, results: results.collect() })
            }
        };
        let nulls = encoded.logical_nulls();
        let of_rows = |of_entries: &Vec<u64>| -> ArrayRef {
            Arc::new(BooleanArray::new(gather(of_entries, encoded.keys().values()), nulls.clone()))
        };
        Ok(entries.results.iter().map(of_rows).collect())
    }

    fn evaluate_each(&self, strings: ArrayRef) -> Result<Vec<ArrayRef>> {
        let batch = RecordBatch::try_new(self.schema.clone(), vec![strings])?;
        self.conditions.iter().map(|(_, it)| it.evaluate(&batch)?.into_array(batch.num_rows())).collect()
    }
}

/// Gathers the bit at each key. The key of a NULL may be out of range, and then gives an arbitrary bit.
fn gather(words: &[u64], keys: &[i32]) -> BooleanBuffer {
    // A dictionary that fits one word needs no loads, which makes this a vector loop.
    let gathered = match *words {
        [word] => gather_words(keys, |_| word),
        _ => gather_words(keys, |at| words.get(at).copied().unwrap_or(0)),
    };
    BooleanBuffer::new(gathered.into(), 0, keys.len())
}

fn gather_words(keys: &[i32], word_at: impl Fn(usize) -> u64) -> Vec<u64> {
    let mut gathered = vec![0; keys.len().div_ceil(64)];
    vectorized!(&mut gathered[..], |gathered| {
        for (word, keys) in gathered.iter_mut().zip(keys.chunks(64)) {
            for (row, &key) in keys.iter().enumerate() {
                *word |= (word_at(key as u32 as usize / 64) >> (key & 63) & 1) << (row % 64);
            }
        }
    });
    gathered
}
