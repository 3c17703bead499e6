//! Evaluates the filters and projections before and after the aggregation.
//!
//! A plain column reference is passed through in whatever physical encoding the scan chose, and runs none of
//! DataFusion's code. A column is converted to its logical type only if an expression computes with it.
//!
//! A batch is evaluated in slices that each fit the memory [`budget`]. Nearly always, one slice is the whole
//! batch.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BinaryArray, Decimal128Array, Int64Array, NullArray, RecordBatch, RecordBatchOptions,
    new_null_array,
};
use arrow::compute::{CastOptions, FilterBuilder, SortOptions, cast_with_options, concat};
use arrow::datatypes::{DataType, Decimal32Type, Decimal64Type, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use datafusion_common::DataFusionError;
use datafusion_physical_expr::PhysicalExprRef;
use tidewater_types::{ByteCount, Failure};

use crate::budget::{self, SLICE_BYTES};
use crate::compile::{compile_as, root_cause};
use crate::decimal_words::DecimalWords;
use crate::footprint::Temporaries;
use crate::query::{AggregateQuery, ColumnDef, NamedExpr, SortKey};
use crate::scalar::ScalarExpr;
use crate::short_circuit::as_filter;
use crate::string_conditions::StringConditions;

/// A slice of a single row gets a larger budget, by this many times the size of that row.
const LONG_ROW_GROWTH: usize = 4;
/// The limit on the values that are computed from a batch whose slices are concatenated.
const WHOLE_BYTES: usize = 4 * SLICE_BYTES;
/// The limit on the [`Temporaries`] of one slice.
const MAX_TEMPORARY_BYTES: usize = 2 * SLICE_BYTES;

/// Applies WHERE to a table's rows, and computes the keys and arguments of those that pass.
pub struct RowEvaluator {
    operator: FilterProject,
    key_count: usize,
}

pub struct EvaluatedRows {
    pub count: usize,
    pub keys: Vec<ArrayRef>,
    pub arguments: Vec<ArrayRef>,
}

impl RowEvaluator {
    pub fn new(query: &AggregateQuery) -> Result<Self, Failure> {
        Self::with_filter(query, query.filter.as_ref())
    }

    /// Returns an evaluator that ignores the query's WHERE clause.
    pub fn unfiltered(query: &AggregateQuery) -> Result<Self, Failure> {
        Self::with_filter(query, None)
    }

    /// An evaluator for a projection outside an aggregation. It returns the `outputs` as its keys.
    pub fn projecting(
        input: &[ColumnDef],
        filter: Option<&NamedExpr>,
        outputs: &[NamedExpr],
    ) -> Result<Self, Failure> {
        Ok(Self { operator: FilterProject::new(input, filter, outputs.iter())?, key_count: outputs.len() })
    }

    /// An evaluator whose only key is true for the rows that pass a condition, and false or NULL for the others.
    pub fn testing(input: &[ColumnDef], condition: &NamedExpr) -> Result<Self, Failure> {
        Ok(Self { operator: FilterProject::testing(input, condition)?, key_count: 1 })
    }

    fn with_filter(query: &AggregateQuery, filter: Option<&NamedExpr>) -> Result<Self, Failure> {
        let operator = FilterProject::new(&query.columns, filter, query.keys.iter().chain(&query.arguments))?;
        Ok(Self { operator, key_count: query.keys.len() })
    }

    /// Evaluates a batch in slices. The batch has the columns of [`AggregateQuery::columns`], in that order.
    /// The caller must stop at the first error.
    pub fn slices(&self, batch: &RecordBatch) -> impl Iterator<Item = Result<EvaluatedRows, Failure>> {
        self.operator.slices(batch.num_rows(), batch.columns().to_vec()).map(|slice| Ok(self.rows(slice?)))
    }

    /// For each of [`AggregateQuery::columns`], whether WHERE reads it.
    pub fn filter_columns(&self) -> &[bool] {
        &self.operator.filter_reads
    }

    /// Returns false only if WHERE rejects all of these rows. Only [`RowEvaluator::filter_columns`] are needed.
    pub fn may_keep_any(&self, count: usize, columns: &[Option<ArrayRef>]) -> bool {
        let Some(filter) = &self.operator.filter else { return true };
        let columns = Vec::from_iter(
            columns.iter().map(|column| column.clone().unwrap_or_else(|| unread_placeholder(count))),
        );
        budget::reset(SLICE_BYTES);
        // A failure is reported when the rows are evaluated in full.
        filter.evaluate(count, &columns).map_or(true, |matches| matches[0].as_boolean().true_count() > 0)
    }

    /// Concatenates the [`RowEvaluator::slices`] of a batch. It fails if they are too large together.
    pub fn evaluate(&self, batch: &RecordBatch) -> Result<EvaluatedRows, Failure> {
        Ok(self.rows(self.operator.evaluate_whole(batch.num_rows(), batch.columns().to_vec())?))
    }

    fn rows(&self, (count, mut keys): Slice) -> EvaluatedRows {
        let arguments = keys.split_off(self.key_count);
        EvaluatedRows { count, keys, arguments }
    }
}

/// Applies HAVING to finished groups, and computes the result's rows and their sort keys.
pub struct GroupEvaluator {
    operator: FilterProject,
    key_types: Vec<DataType>,
    sets: Vec<Vec<usize>>,
    groupings: Vec<Vec<usize>>,
    result: SchemaRef,
    is_ordered: bool,
    /// This is present if the query has ORDER BY.
    order: Option<RowConverter>,
    /// The positions of the sort keys for which [`needs_packing`] holds.
    packed_keys: Vec<usize>,
}

/// NULLS LAST does not apply inside a value, so a nested key is sorted as bytes. In Arrow's default order that makes no
/// difference, and the key stays as it is, because percentiles decode their rows from such keys.
fn needs_packing(key: &SortKey) -> bool {
    key.expression.column.data_type.0.is_nested() && (key.descending || !key.nulls_first)
}

pub struct ResultRows {
    pub rows: RecordBatch,
    /// These are present if [`AggregateQuery::is_ordered`]. Comparing them as bytes gives the requested
    /// order.
    pub sort_keys: Option<BinaryArray>,
}

impl GroupEvaluator {
    pub fn new(query: &AggregateQuery) -> Result<Self, Failure> {
        let outputs = query.select.iter().chain(query.order.iter().map(|key| &key.expression));
        let sort_fields = query.order.iter().map(|key| {
            let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
            let own = &key.expression.column.data_type.0;
            SortField::new_with_options(
                if needs_packing(key) { DataType::Binary } else { own.clone() },
                options,
            )
        });
        let order = (!query.order.is_empty()).then(|| RowConverter::new(sort_fields.collect()));
        Ok(Self {
            operator: FilterProject::new(&query.group_columns, query.having.as_ref(), outputs)?,
            key_types: query.keys.iter().map(|key| key.column.data_type.0.clone()).collect(),
            sets: query.sets.clone(),
            groupings: query.groupings.clone(),
            result: query.result_schema(),
            is_ordered: query.is_ordered(),
            order: order.transpose().map_err(schema_mismatch)?,
            packed_keys: (0..query.order.len()).filter(|&key| needs_packing(&query.order[key])).collect(),
        })
    }

    /// Takes `count` groups of one of [`AggregateQuery::sets`], with the keys of that set only.
    pub fn slices(
        &self,
        set: usize,
        count: usize,
        keys: Vec<ArrayRef>,
        aggregates: Vec<ArrayRef>,
    ) -> impl Iterator<Item = Result<ResultRows, Failure>> {
        self.operator
            .slices(count, self.columns(set, count, keys, aggregates))
            .map(|slice| self.finish(slice?))
    }

    fn columns(
        &self,
        set: usize,
        count: usize,
        keys: Vec<ArrayRef>,
        aggregates: Vec<ArrayRef>,
    ) -> Vec<ArrayRef> {
        let set = &self.sets[set];
        let keys = self.key_types.iter().enumerate().map(|(key, data_type)| match set.binary_search(&key) {
            Ok(position) => keys[position].clone(),
            Err(_) => new_null_array(data_type, count),
        });
        let groupings = self.groupings.iter().map(|arguments| {
            let bits = arguments.iter().fold(0, |bits, key| bits << 1 | i64::from(!set.contains(key)));
            Arc::new(Int64Array::from_value(bits, count)) as ArrayRef
        });
        keys.chain(aggregates).chain(groupings).collect()
    }

    fn finish(&self, (count, mut outputs): Slice) -> Result<ResultRows, Failure> {
        let mut sort_columns = outputs.split_off(self.result.fields().len());
        for &key in &self.packed_keys {
            sort_columns[key] =
                Arc::new(tidewater_nested::pack(&sort_columns[key]).map_err(schema_mismatch)?);
        }
        let sort_keys = match &self.order {
            Some(order) => Some(
                order
                    .convert_columns(&sort_columns)
                    .and_then(|keys| keys.try_into_binary())
                    .map_err(schema_mismatch)?,
            ),
            None => self.is_ordered.then(|| BinaryArray::from_iter_values(std::iter::repeat_n([], count))),
        };
        Ok(ResultRows {
            rows: RecordBatch::try_new(self.result.clone(), outputs).map_err(schema_mismatch)?,
            sort_keys,
        })
    }
}

/// The number of rows that passed the filter, and their output columns.
type Slice = (usize, Vec<ArrayRef>);

enum EvaluationError {
    /// The expression with this name exceeded the memory budget.
    OverBudget(String),
    Failed(Failure),
}

impl EvaluationError {
    fn of(error: &DataFusionError, ColumnDef { name, .. }: &ColumnDef) -> Self {
        match budget::is_exhausted(error) {
            true => Self::OverBudget(name.clone()),
            false => Self::Failed(Failure::data(format!("cannot compute {name}: {}", root_cause(error)))),
        }
    }
}

/// Whether the expression of this name has failed.
pub fn is_failure_to_compute(failure: &Failure, name: &str) -> bool {
    failure.message.starts_with(&format!("cannot compute {name}: "))
}

/// A filter, followed by a projection of the rows that pass it.
struct FilterProject {
    filter: Option<Projection>,
    filter_reads: Vec<bool>,
    outputs: Projection,
    /// The columns that the outputs read. Only these are worth filtering.
    needed: Vec<bool>,
}

impl FilterProject {
    fn new<'a>(
        input: &[ColumnDef],
        filter: Option<&NamedExpr>,
        outputs: impl Iterator<Item = &'a NamedExpr> + Clone,
    ) -> Result<Self, Failure> {
        let mut needed = vec![false; input.len()];
        outputs.clone().for_each(|output| output.scalar.mark_columns(&mut needed));
        let mut filter_reads = vec![false; input.len()];
        filter.inspect(|filter| filter.scalar.mark_columns(&mut filter_reads));
        let filter =
            filter.map(|filter| Projection::new(input, [filter].into_iter())?.into_filter()).transpose()?;
        Ok(Self { filter, filter_reads, outputs: Projection::new(input, outputs)?, needed })
    }

    fn testing(input: &[ColumnDef], condition: &NamedExpr) -> Result<Self, Failure> {
        let operator = Self::new(input, None, [condition].into_iter())?;
        Ok(Self { outputs: operator.outputs.into_filter()?, ..operator })
    }

    /// Yields at least one slice, even for no rows. The slice length halves when the budget is exceeded, and
    /// grows by an eighth after each success.
    fn slices(&self, count: usize, columns: Vec<ArrayRef>) -> impl Iterator<Item = Result<Slice, Failure>> {
        let (mut next, mut rows) = (Some(0), count);
        std::iter::from_fn(move || {
            let start = next.take()?;
            loop {
                rows = rows.min(count - start);
                let slice_of = |column: &ArrayRef| {
                    if rows == count { column.clone() } else { column.slice(start, rows) }
                };
                let sliced: Vec<_> = columns.iter().map(slice_of).collect();
                let row_bytes =
                    sliced.iter().filter(|_| rows == 1).filter_map(|column| budget::bytes_of(column).ok());
                let budget_bytes = SLICE_BYTES + LONG_ROW_GROWTH * row_bytes.sum::<usize>();
                budget::reset(budget_bytes);
                match self.evaluate(rows, &sliced) {
                    Ok(slice) => {
                        next = Some(start + rows).filter(|&end| end < count);
                        rows += rows / 8 + 1;
                        return Some(Ok(slice));
                    }
                    Err(EvaluationError::OverBudget(_)) if rows > 1 => rows /= 2,
                    Err(EvaluationError::OverBudget(name)) => {
                        return Some(Err(too_large("one value", &name, budget_bytes)));
                    }
                    Err(EvaluationError::Failed(failure)) => return Some(Err(failure)),
                }
            }
        })
    }

    fn evaluate_whole(&self, count: usize, columns: Vec<ArrayRef>) -> Result<Slice, Failure> {
        let (mut slices, mut bytes) = (Vec::<Slice>::new(), 0);
        for slice in self.slices(count, columns) {
            // A single slice has been found to fit, so only those that are followed by another are counted.
            let earlier = slices.last().into_iter().flat_map(|(_, arrays)| arrays);
            for (output, array) in self.outputs.outputs.iter().zip(earlier) {
                let CompiledOutput::Computed(.., column) = output else { continue };
                bytes += budget::bytes_of(array).unwrap_or(0);
                if bytes > WHOLE_BYTES {
                    return Err(too_large("one batch", &column.name, WHOLE_BYTES));
                }
            }
            slices.push(slice?);
        }
        if slices.len() == 1 {
            return Ok(slices.remove(0));
        }
        let joined = (0..self.outputs.outputs.len()).map(|output| {
            concat(&slices.iter().map(|(_, arrays)| &*arrays[output]).collect::<Vec<_>>())
                .map_err(schema_mismatch)
        });
        Ok((slices.iter().map(|(count, _)| count).sum(), joined.collect::<Result<_, _>>()?))
    }

    fn evaluate(&self, count: usize, columns: &[ArrayRef]) -> Result<Slice, EvaluationError> {
        if columns.len() != self.needed.len() {
            let message = format!("got {} columns for {}", columns.len(), self.needed.len());
            return Err(EvaluationError::Failed(Failure::internal(message)));
        }
        let Some(filter) = &self.filter else { return Ok((count, self.outputs.evaluate(count, columns)?)) };
        let matches = budget::scoped(|| filter.evaluate(count, columns))?;
        let predicate = FilterBuilder::new(matches[0].as_boolean()).optimize().build();
        let count = predicate.count();
        let kept = columns.iter().zip(&self.needed).map(|(column, &needed)| match needed {
            true => predicate.filter(column).map_err(|error| EvaluationError::Failed(schema_mismatch(error))),
            false => Ok(unread_placeholder(count)),
        });
        Ok((count, self.outputs.evaluate(count, &kept.collect::<Result<Vec<_>, _>>()?)?))
    }
}

struct Projection {
    outputs: Vec<CompiledOutput>,
    /// The input schema of the computed outputs. A column that they read has its logical type, and any other
    /// has the type Null. The results of the `conditions` come last.
    operands: SchemaRef,
    conditions: StringConditions,
    /// The peak of the most demanding output. Outputs are computed one after another.
    temporaries: Temporaries,
}

enum CompiledOutput {
    PassThrough(usize),
    /// A column that an earlier output also passes through. It is shared here, but the consumer copies it, so
    /// it counts against the budget.
    Repeated(usize, ColumnDef),
    /// The second form is tried first, if there is one.
    Computed(PhysicalExprRef, Option<DecimalWords>, ColumnDef),
}

impl Projection {
    fn new<'a>(
        input: &[ColumnDef],
        outputs: impl Iterator<Item = &'a NamedExpr> + Clone,
    ) -> Result<Self, Failure> {
        let mut conditions = StringConditions::new(input);
        let scalars = Vec::from_iter(outputs.clone().map(|output| conditions.extract(&output.scalar, input)));
        let mut used = vec![false; input.len() + conditions.fields().len()];
        let computed = outputs
            .clone()
            .zip(&scalars)
            .filter(|(output, _)| !matches!(output.scalar, ScalarExpr::Column(_)));
        computed.for_each(|(_, scalar)| scalar.mark_columns(&mut used));
        let fields = input.iter().zip(used).map(|(column, used)| match used {
            true => column.field(),
            false => Field::new(&column.name, DataType::Null, true),
        });
        let operands = Arc::new(Schema::new(fields.chain(conditions.fields()).collect::<Vec<_>>()));
        let temporaries = outputs.clone().map(|output| Temporaries::of(&output.scalar));
        let temporaries = temporaries.fold(Temporaries::default(), Temporaries::max);
        let mut is_passed_through = vec![false; input.len()];
        let outputs = outputs.zip(scalars).map(|(NamedExpr { column, scalar }, extracted)| match scalar {
            ScalarExpr::Column(position) if std::mem::replace(&mut is_passed_through[*position], true) => {
                Ok(CompiledOutput::Repeated(*position, column.clone()))
            }
            ScalarExpr::Column(position) => Ok(CompiledOutput::PassThrough(*position)),
            _ => compile_as(&extracted, &operands, &column.data_type.0)
                .map(|compiled| {
                    let in_words = DecimalWords::compile(scalar, input, &column.data_type.0);
                    CompiledOutput::Computed(compiled, in_words, column.clone())
                })
                .map_err(|error| Failure::internal(format!("cannot compile {}: {error}", column.name))),
        });
        Ok(Self { outputs: outputs.collect::<Result<_, _>>()?, operands, conditions, temporaries })
    }

    /// The outputs are conditions whose reader takes NULL for false.
    fn into_filter(mut self) -> Result<Self, Failure> {
        for output in &mut self.outputs {
            if let CompiledOutput::Computed(compiled, _, column) = output {
                *compiled = as_filter(compiled.clone())
                    .map_err(|error| Failure::internal(format!("cannot compile {}: {error}", column.name)))?;
            }
        }
        Ok(self)
    }

    fn evaluate(&self, count: usize, columns: &[ArrayRef]) -> Result<Vec<ArrayRef>, EvaluationError> {
        let mut operands = None;
        let outputs = self.outputs.iter().map(|output| match output {
            CompiledOutput::PassThrough(position) => Ok(columns[*position].clone()),
            CompiledOutput::Repeated(position, column) => {
                let taken = budget::bytes_of(&columns[*position]).and_then(budget::reserve);
                taken
                    .map(|()| columns[*position].clone())
                    .map_err(|error| EvaluationError::of(&error, column))
            }
            // A failing constant must not fail the query if no row needs it.
            CompiledOutput::Computed(.., column) if count == 0 => Ok(new_null_array(&column.data_type.0, 0)),
            CompiledOutput::Computed(compiled, in_words, column) => {
                let failed = |error| EvaluationError::of(&error, column);
                if let Some(values) =
                    in_words.as_ref().and_then(|it| it.evaluate(columns, &column.data_type.0))
                {
                    return budget::bytes_of(&values)
                        .and_then(budget::reserve)
                        .map(|()| values)
                        .map_err(failed);
                }
                let operands = match &operands {
                    Some(operands) => operands,
                    None => operands.insert(self.convert(count, columns).map_err(failed)?),
                };
                compute(compiled, operands).map_err(failed)
            }
        });
        outputs.collect()
    }

    fn convert(&self, count: usize, columns: &[ArrayRef]) -> Result<RecordBatch, DataFusionError> {
        let conditions = self.conditions.evaluate(columns)?;
        let columns =
            columns.iter().chain(&conditions).zip(self.operands.fields()).map(|(column, field)| match field
                .data_type()
            {
                DataType::Null => Ok(unread_placeholder(count)),
                logical if logical == column.data_type() => Ok(column.clone()),
                logical => {
                    budget::reserve(budget::bytes_of(column)?)?;
                    to_logical(column, logical)
                }
            });
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        let columns: Vec<ArrayRef> = columns.collect::<Result<_, DataFusionError>>()?;
        let read = columns.iter().filter(|column| !column.data_type().is_null());
        let input_bytes = read.map(|column| budget::bytes_of(column)).sum::<Result<usize, _>>()?;
        // One row is never filtered, and its arrays are no larger than the expression itself.
        if count > 1 && self.temporaries.bytes(count, input_bytes) > MAX_TEMPORARY_BYTES {
            return Err(budget::exhausted());
        }
        Ok(RecordBatch::try_new_with_options(self.operands.clone(), columns, &options)?)
    }
}

/// Converts a column from the physical type that a scan returns. Arrow's cast would rescale a narrow decimal.
pub fn to_logical(column: &ArrayRef, logical: &DataType) -> Result<ArrayRef, DataFusionError> {
    let widened: Decimal128Array = match (column.data_type(), logical) {
        (DataType::Decimal32(a, b), DataType::Decimal128(c, d)) if (a, b) == (c, d) => {
            column.as_primitive::<Decimal32Type>().unary(i128::from)
        }
        (DataType::Decimal64(a, b), DataType::Decimal128(c, d)) if (a, b) == (c, d) => {
            column.as_primitive::<Decimal64Type>().unary(i128::from)
        }
        _ => {
            return Ok(cast_with_options(
                column,
                logical,
                &CastOptions { safe: false, ..Default::default() },
            )?);
        }
    };
    Ok(Arc::new(widened.with_data_type(logical.clone())))
}

/// The result stays reserved until the slice is done. A constant is reserved before it is expanded to an
/// array.
fn compute(compiled: &PhysicalExprRef, operands: &RecordBatch) -> Result<ArrayRef, DataFusionError> {
    let values = budget::scoped(|| compiled.evaluate(operands))?;
    budget::reserve(budget::bytes_for(operands.num_rows(), &values)?)?;
    values.into_array(operands.num_rows())
}

fn too_large(what: &str, name: &str, budget_bytes: usize) -> Failure {
    let (name, budget_bytes) = (&name[..name.floor_char_boundary(200)], ByteCount(budget_bytes as u64));
    Failure::data(format!(
        "{what} of {name} could be too large for the memory cap, which leaves room for {budget_bytes}"
    ))
}

/// Returns a placeholder for a column that no expression reads.
fn unread_placeholder(count: usize) -> ArrayRef {
    Arc::new(NullArray::new(count))
}

fn schema_mismatch(error: ArrowError) -> Failure {
    Failure::internal(format!("columns do not fit the query: {error}"))
}
