//! The scalar work on either side of the aggregation.
//!
//! An expression that is a bare column is handed on as it came, in whatever physical form the scan
//! chose, and runs none of DataFusion's code. Columns are converted to their logical types only for
//! the expressions that compute with them.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BinaryArray, Int64Array, NullArray, RecordBatch, RecordBatchOptions, new_null_array,
};
use arrow::compute::{CastOptions, FilterBuilder, SortOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use tidewater_model::Failure;

use crate::Query;
use crate::compile::{Compiled, cause, compile};
use crate::query::{Column, Expression};
use crate::scalar::Scalar;

/// Applies WHERE to a table's rows, and computes the keys and arguments of those that pass.
pub struct RowEvaluator {
    step: Step,
    key_count: usize,
}

pub struct Rows {
    pub count: usize,
    pub keys: Vec<ArrayRef>,
    pub arguments: Vec<ArrayRef>,
}

impl RowEvaluator {
    pub fn new(query: &Query) -> Result<Self, Failure> {
        let step =
            Step::new(&query.columns, query.filter.as_ref(), query.keys.iter().chain(&query.arguments))?;
        Ok(Self { step, key_count: query.keys.len() })
    }

    /// `batch` has the columns of [`Query::columns`], in that order.
    pub fn evaluate(&self, batch: &RecordBatch) -> Result<Rows, Failure> {
        let (count, mut keys) = self.step.evaluate(batch.num_rows(), batch.columns())?;
        let arguments = keys.split_off(self.key_count);
        Ok(Rows { count, keys, arguments })
    }
}

/// Applies HAVING to finished groups, and computes the result's rows and their sort keys.
pub struct GroupEvaluator {
    step: Step,
    key_types: Vec<DataType>,
    sets: Vec<Vec<usize>>,
    groupings: Vec<Vec<usize>>,
    result: SchemaRef,
    is_ordered: bool,
    /// Present with ORDER BY.
    order: Option<RowConverter>,
}

pub struct Finished {
    pub rows: RecordBatch,
    /// Present if [`Query::is_ordered`]. Their order as bytes is the order that the query asks for.
    pub sort_keys: Option<BinaryArray>,
}

impl GroupEvaluator {
    pub fn new(query: &Query) -> Result<Self, Failure> {
        let outputs = query.select.iter().chain(query.order.iter().map(|key| &key.expression));
        let sort_fields = query.order.iter().map(|key| {
            let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
            SortField::new_with_options(key.expression.column.data_type.0.clone(), options)
        });
        let order = (!query.order.is_empty()).then(|| RowConverter::new(sort_fields.collect()));
        Ok(Self {
            step: Step::new(&query.group_columns, query.having.as_ref(), outputs)?,
            key_types: query.keys.iter().map(|key| key.column.data_type.0.clone()).collect(),
            sets: query.sets.clone(),
            groupings: query.groupings.clone(),
            result: query.result_schema(),
            is_ordered: query.is_ordered(),
            order: order.transpose().map_err(misfit)?,
        })
    }

    /// Takes `count` groups of one of [`Query::sets`], with the keys of that set only.
    pub fn evaluate(
        &self,
        set: usize,
        count: usize,
        keys: Vec<ArrayRef>,
        aggregates: Vec<ArrayRef>,
    ) -> Result<Finished, Failure> {
        let set = &self.sets[set];
        let keys = self.key_types.iter().enumerate().map(|(key, data_type)| match set.binary_search(&key) {
            Ok(position) => keys[position].clone(),
            Err(_) => new_null_array(data_type, count),
        });
        let groupings = self.groupings.iter().map(|arguments| {
            let bits = arguments.iter().fold(0, |bits, key| bits << 1 | i64::from(!set.contains(key)));
            Arc::new(Int64Array::from_value(bits, count)) as ArrayRef
        });
        let columns: Vec<_> = keys.chain(aggregates).chain(groupings).collect();
        let (count, mut outputs) = self.step.evaluate(count, &columns)?;
        let sort_columns = outputs.split_off(self.result.fields().len());
        let sort_keys = match &self.order {
            Some(order) => Some(
                order
                    .convert_columns(&sort_columns)
                    .and_then(|keys| keys.try_into_binary())
                    .map_err(misfit)?,
            ),
            None => self.is_ordered.then(|| BinaryArray::from_iter_values(std::iter::repeat_n([], count))),
        };
        Ok(Finished { rows: RecordBatch::try_new(self.result.clone(), outputs).map_err(misfit)?, sort_keys })
    }
}

/// A filter, then expressions over the rows that pass it.
struct Step {
    filter: Option<Projection>,
    outputs: Projection,
    /// The columns that the outputs read. Only these are worth filtering.
    needed: Vec<bool>,
}

impl Step {
    fn new<'a>(
        input: &[Column],
        filter: Option<&Expression>,
        outputs: impl Iterator<Item = &'a Expression> + Clone,
    ) -> Result<Self, Failure> {
        let mut needed = vec![false; input.len()];
        outputs.clone().for_each(|output| output.scalar.mark_columns(&mut needed));
        let filter = filter.map(|filter| Projection::new(input, [filter].into_iter())).transpose()?;
        Ok(Self { filter, outputs: Projection::new(input, outputs)?, needed })
    }

    fn evaluate(&self, count: usize, columns: &[ArrayRef]) -> Result<(usize, Vec<ArrayRef>), Failure> {
        if columns.len() != self.needed.len() {
            return Err(Failure::internal(format!(
                "got {} columns for {}",
                columns.len(),
                self.needed.len()
            )));
        }
        let Some(filter) = &self.filter else { return Ok((count, self.outputs.evaluate(count, columns)?)) };
        let passes = FilterBuilder::new(filter.evaluate(count, columns)?[0].as_boolean()).optimize().build();
        let count = passes.count();
        let kept = columns.iter().zip(&self.needed).map(|(column, &needed)| match needed {
            true => passes.filter(column).map_err(misfit),
            false => Ok(unread(count)),
        });
        Ok((count, self.outputs.evaluate(count, &kept.collect::<Result<Vec<_>, _>>()?)?))
    }
}

struct Projection {
    outputs: Vec<Output>,
    /// What the computed outputs see: the logical type of each column that they read, else Null.
    operands: SchemaRef,
}

enum Output {
    Bare(usize),
    Computed(Compiled, Column),
}

impl Projection {
    fn new<'a>(
        input: &[Column],
        outputs: impl Iterator<Item = &'a Expression> + Clone,
    ) -> Result<Self, Failure> {
        let mut used = vec![false; input.len()];
        let computed = outputs.clone().filter(|output| !matches!(output.scalar, Scalar::Column(_)));
        computed.for_each(|output| output.scalar.mark_columns(&mut used));
        let fields = input.iter().zip(used).map(|(column, used)| match used {
            true => column.field(),
            false => Field::new(&column.name, DataType::Null, true),
        });
        let operands = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let outputs = outputs.map(|Expression { column, scalar }| match scalar {
            Scalar::Column(position) => Ok(Output::Bare(*position)),
            _ => compile(scalar, &operands)
                .map(|compiled| Output::Computed(compiled, column.clone()))
                .map_err(|error| Failure::internal(format!("cannot compile {}: {error}", column.name))),
        });
        Ok(Self { outputs: outputs.collect::<Result<_, _>>()?, operands })
    }

    fn evaluate(&self, count: usize, columns: &[ArrayRef]) -> Result<Vec<ArrayRef>, Failure> {
        let mut operands = None;
        let outputs = self.outputs.iter().map(|output| match output {
            Output::Bare(position) => Ok(columns[*position].clone()),
            // A constant that fails must not do so where no row asks for it.
            Output::Computed(_, column) if count == 0 => Ok(new_null_array(&column.data_type.0, 0)),
            Output::Computed(compiled, column) => {
                let operands = match &operands {
                    Some(operands) => operands,
                    None => operands.insert(self.convert(count, columns).map_err(misfit)?),
                };
                let values = compiled.evaluate(operands).and_then(|values| values.into_array(count));
                values.map_err(|error| {
                    Failure::data(format!("cannot compute {}: {}", column.name, cause(&error)))
                })
            }
        });
        outputs.collect()
    }

    fn convert(&self, count: usize, columns: &[ArrayRef]) -> Result<RecordBatch, ArrowError> {
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        let columns =
            columns.iter().zip(self.operands.fields()).map(|(column, field)| match field.data_type() {
                DataType::Null => Ok(unread(count)),
                logical => cast_with_options(column, logical, &strict),
            });
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        RecordBatch::try_new_with_options(self.operands.clone(), columns.collect::<Result<_, _>>()?, &options)
    }
}

/// Holds the place of a column that nothing reads.
fn unread(count: usize) -> ArrayRef {
    Arc::new(NullArray::new(count))
}

fn misfit(error: ArrowError) -> Failure {
    Failure::internal(format!("columns do not fit the query: {error}"))
}
