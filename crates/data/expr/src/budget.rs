//! Bounds the memory of the values that expressions produce.
//!
//! DataFusion computes a function for all rows at once, and a string result can be far longer than its
//! inputs. So each operation on strings is wrapped in a `BudgetedExpr`. It evaluates the operands, derives
//! an upper bound on the size of the result, and fails before allocating if that exceeds the budget. The
//! evaluator then retries with fewer rows.

use std::cell::Cell;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array, RecordBatch, RecordBatchOptions};
use arrow::compute::{cast, kernels};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion_common::{DataFusionError, Result};
use datafusion_expr::ColumnarValue;
use datafusion_physical_expr::expressions::{Column, Literal};
use datafusion_physical_expr::{PhysicalExpr, PhysicalExprRef};

use crate::regex;
use crate::scalar::as_literal;

pub const SLICE_BYTES: usize = tidewater_memory::TaskBudget::EXPRESSION_SLICE_BYTES;
/// The longest UTF-8 encoding of a character.
const MAX_CHARACTER_BYTES: usize = 4;
/// SHA-512 in hexadecimal digits.
const MAX_DIGEST_BYTES: usize = 128;

thread_local! {
    /// DataFusion passes an expression nothing but its batch, so the remaining budget is thread-local.
    static AVAILABLE_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Sets the budget. It must be called before anything is evaluated for a slice.
pub fn reset(bytes: usize) {
    AVAILABLE_BYTES.set(bytes);
}

pub(crate) fn reserve(bytes: usize) -> Result<()> {
    AVAILABLE_BYTES.set(AVAILABLE_BYTES.get().checked_sub(bytes).ok_or_else(exhausted)?);
    Ok(())
}

/// The error that makes the evaluator try again with fewer rows.
pub(crate) fn exhausted() -> DataFusionError {
    DataFusionError::ResourcesExhausted("the expression memory budget is exceeded".into())
}

/// Runs `work`, and then releases whatever it reserved.
pub(crate) fn scoped<T>(work: impl FnOnce() -> T) -> T {
    let available = AVAILABLE_BYTES.get();
    let outcome = work();
    AVAILABLE_BYTES.set(available);
    outcome
}

pub(crate) fn is_exhausted(error: &DataFusionError) -> bool {
    matches!(error.find_root(), DataFusionError::ResourcesExhausted(_))
}

pub(crate) fn is_string(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => is_string(values),
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => true,
        other => other.is_string(),
    }
}

/// Returns the size of the values without dictionary encoding.
pub(crate) fn bytes_of(array: &dyn Array) -> Result<usize> {
    if let Some(strings) = array.as_string_opt::<i32>() {
        return Ok((strings.offsets()[strings.len()] - strings.offsets()[0]) as usize);
    }
    Ok(match is_string(array.data_type()) {
        true => Sizes::of(array)?.total(array.len()),
        false if array.data_type().is_nested() => tidewater_nested::bytes_of(array),
        false => array.len() * array.data_type().primitive_width().unwrap_or(1),
    })
}

/// Like [`bytes_of`], but a constant counts once for each row, since most operations expand it.
pub(crate) fn bytes_for(rows: usize, value: &ColumnarValue) -> Result<usize> {
    match value {
        ColumnarValue::Array(array) => bytes_of(array),
        ColumnarValue::Scalar(constant) => Ok(bytes_of(&constant.to_array()?)?.saturating_mul(rows)),
    }
}

/// The length of each string, or the value of each integer. A constant has one entry, which serves every row.
struct Sizes(Int64Array);

impl Sizes {
    fn of(array: &dyn Array) -> Result<Self> {
        let sizes = match is_string(array.data_type()) {
            true => cast(&kernels::length::length(array)?, &DataType::Int64)?,
            false => cast(array, &DataType::Int64)?,
        };
        Ok(Self(sizes.as_primitive().clone()))
    }

    fn at(&self, row: usize) -> usize {
        let row = row.min(self.0.len() - 1);
        if self.0.is_valid(row) { self.0.value(row).max(0) as usize } else { 0 }
    }

    fn total(&self, rows: usize) -> usize {
        (0..rows).map(|row| self.at(row)).fold(0, usize::saturating_add)
    }
}

/// Bounds how many more bytes one row's result takes than its operands, given the [`Sizes`] of those.
type Growth = fn(&[usize]) -> usize;

/// Returns `None` if the result has a fixed size, or is no longer than the operands together.
fn growth_of(function: &str) -> Option<Growth> {
    Some(match function {
        "repeat" => |sizes| sizes[0].saturating_mul(sizes[1]),
        // The space is allocated even if the fill is empty.
        "lpad" | "rpad" => |sizes| {
            sizes[1].saturating_mul(sizes.get(2).map_or(1, |&fill| fill.clamp(1, MAX_CHARACTER_BYTES)))
        },
        "replace" => |sizes| (sizes[0] / sizes[1].max(1) + 1) * sizes[2].saturating_sub(sizes[1]),
        // Each byte of the replacement may be written at every position, or stand for the whole match.
        "regexp_replace" => |sizes| (sizes[0] + 1) * sizes[4],
        "md5" | "sha1" | "sha2" => |_| MAX_DIGEST_BYTES,
        "concat_ws" => |sizes| sizes[0] * sizes.len(),
        "upper" | "lower" | "initcap" | "encode" | "hex" => |sizes| 2 * sizes[0],
        "translate" => |sizes| (MAX_CHARACTER_BYTES - 1) * sizes[0],
        // `%Z` is the name of a zone.
        "format_time" => |sizes| 20 * sizes[1],
        _ => return None,
    })
}

/// An operation whose result counts against the budget until its parent has consumed it.
#[derive(Debug)]
pub(crate) struct BudgetedExpr {
    operation: PhysicalExprRef,
    /// The function or operator, if the result is to be bounded before it is made.
    name: Option<String>,
}

impl BudgetedExpr {
    /// Checks the result's size beforehand. The operation must evaluate all of its operands for all rows.
    pub fn bounded(operation: PhysicalExprRef, name: &str) -> PhysicalExprRef {
        Arc::new(Self { operation, name: Some(name.into()) })
    }

    /// Only counts the result afterwards. This suits a constant, or a result no larger than its counted
    /// operands.
    pub fn counted(operation: PhysicalExprRef) -> PhysicalExprRef {
        Arc::new(Self { operation, name: None })
    }

    fn evaluate_within_bound(&self, name: &str, batch: &RecordBatch) -> Result<ColumnarValue> {
        let rows = batch.num_rows();
        let children = self.operation.children();
        let operands = children.iter().map(|operand| operand.evaluate(batch)).collect::<Result<Vec<_>>>()?;
        reserve(max_result_bytes(name, rows, &operands)?)?;
        let apply = |rows, operands| apply_to_values(&self.operation, rows, operands);
        match regex::memory::pattern_operands(name, &children) {
            Some(pattern) if pattern.iter().any(|operand| as_literal(operand).is_none()) => {
                regex::memory::evaluate_by_pattern(rows, operands, apply)
            }
            _ => apply(rows, operands),
        }
    }
}

/// Applies an operation to operands that have been evaluated.
pub(crate) fn apply_to_values(
    operation: &PhysicalExprRef,
    rows: usize,
    operands: Vec<ColumnarValue>,
) -> Result<ColumnarValue> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    let placeholder = |operand: ColumnarValue| -> PhysicalExprRef {
        match operand {
            ColumnarValue::Scalar(constant) => Arc::new(Literal::new(constant)),
            ColumnarValue::Array(array) => {
                fields.push(Field::new("", array.data_type().clone(), true));
                columns.push(array);
                Arc::new(Column::new("", columns.len() - 1))
            }
        }
    };
    let operation = operation.clone().with_new_children(operands.into_iter().map(placeholder).collect())?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    operation.evaluate(&RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)?)
}

fn max_result_bytes(name: &str, rows: usize, operands: &[ColumnarValue]) -> Result<usize> {
    let mut bytes = 0usize;
    for operand in operands.iter().filter(|it| is_string(&it.data_type()) || it.data_type().is_nested()) {
        bytes = bytes.saturating_add(bytes_for(rows, operand)?);
    }
    let Some(growth) = growth_of(name) else { return Ok(bytes) };
    let sizes_of = |operand: &ColumnarValue| match operand {
        ColumnarValue::Array(array) => Sizes::of(array),
        ColumnarValue::Scalar(constant) => Sizes::of(&constant.to_array()?),
    };
    // Dates and times do not affect the size of the result.
    let sized = operands.iter().map(|operand| sizes_of(operand).ok()).collect::<Vec<_>>();
    let mut sizes = vec![0; operands.len()];
    for row in 0..rows {
        sizes
            .iter_mut()
            .zip(&sized)
            .for_each(|(size, all)| *size = all.as_ref().map_or(0, |all| all.at(row)));
        bytes = bytes.saturating_add(growth(&sizes));
    }
    Ok(bytes)
}

impl PhysicalExpr for BudgetedExpr {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let value = scoped(|| match &self.name {
            Some(name) => self.evaluate_within_bound(name, batch),
            None => self.operation.evaluate(batch),
        })?;
        reserve(bytes_for(batch.num_rows(), &value)?)?;
        Ok(value)
    }

    // By default, each of these two asks for the whole field, which doubles the work at each level of a nested CASE.
    fn data_type(&self, input: &Schema) -> Result<DataType> {
        self.operation.data_type(input)
    }

    fn nullable(&self, input: &Schema) -> Result<bool> {
        self.operation.nullable(input)
    }

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.operation.return_field(input)
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        vec![&self.operation]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<PhysicalExprRef>) -> Result<PhysicalExprRef> {
        Ok(Arc::new(Self { operation: children[0].clone(), name: self.name.clone() }))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.operation.fmt_sql(formatter)
    }
}

impl fmt::Display for BudgetedExpr {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.operation, formatter)
    }
}

impl PartialEq for BudgetedExpr {
    fn eq(&self, other: &Self) -> bool {
        *self.operation == *other.operation
    }
}

impl Eq for BudgetedExpr {}

impl Hash for BudgetedExpr {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.operation.hash(state);
    }
}
