//! Branchless evaluation of `CASE WHEN condition THEN a ELSE b END`, where `a` and `b` are columns or
//! constants.
//!
//! DataFusion filters the rows of each branch, evaluates it and merges the results, so that a branch never
//! fails for a row that does not take it. Columns and constants cannot fail, so a conditional move for each
//! row is enough.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Schema};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion_physical_expr::PhysicalExprRef;
use datafusion_physical_expr::expressions::Column;

use crate::scalar::as_literal;

/// One word of the condition's bitmap covers this many rows.
const CHUNK_ROWS: usize = 64;

type BlendFn = fn(&BooleanBuffer, &Branch, &Branch) -> Buffer;

struct Branch {
    /// A constant has the values of only one chunk.
    values: ArrayData,
    is_constant: bool,
    nulls: Option<NullBuffer>,
}

impl Branch {
    fn new(value: &ColumnarValue, rows: usize) -> Result<Self> {
        let (array, nulls) = match value {
            ColumnarValue::Array(array) => (array.clone(), array.nulls().cloned()),
            ColumnarValue::Scalar(constant) => (
                constant.to_array_of_size(CHUNK_ROWS)?,
                constant.is_null().then(|| NullBuffer::new_null(rows)),
            ),
        };
        Ok(Self { values: array.to_data(), is_constant: matches!(value, ColumnarValue::Scalar(_)), nulls })
    }

    fn chunk<T: ArrowNativeType>(&self, start: usize, rows: usize) -> &[T] {
        &self.values.buffer::<T>(0)[if self.is_constant { 0 } else { start }..][..rows]
    }
}

/// Returns a function of the condition and the two branches, if the operands of this CASE qualify.
pub(crate) fn function(operands: &[PhysicalExprRef], input: &Schema) -> Option<Arc<ScalarUDF>> {
    let [condition, then, otherwise] = operands else { return None };
    let is_column_or_literal =
        |branch: &PhysicalExprRef| branch.downcast_ref::<Column>().is_some() || as_literal(branch).is_some();
    let data_type = then.data_type(input).ok()?;
    let types = vec![DataType::Boolean, data_type.clone(), data_type.clone()];
    let is_typed =
        [condition, then, otherwise].map(|it| it.data_type(input).ok()).iter().flatten().eq(&types);
    let kernel: BlendFn = match data_type.primitive_width() {
        _ if !(is_typed && is_column_or_literal(then) && is_column_or_literal(otherwise)) => return None,
        Some(4) => select_values::<i32>,
        Some(8) => select_values::<i64>,
        Some(16) if matches!(data_type, DataType::Decimal128(..)) => select_values::<i128>,
        _ => return None,
    };
    let body = Arc::new(move |operands: &[ColumnarValue]| {
        let rows = operands.iter().find_map(|operand| match operand {
            ColumnarValue::Array(array) => Some(array.len()),
            ColumnarValue::Scalar(_) => None,
        });
        let condition = operands[0].to_array(rows.unwrap_or(1))?;
        let [then, otherwise] = [&operands[1], &operands[2]].map(|it| Branch::new(it, condition.len()));
        select(kernel, &condition, &then?, &otherwise?).map(ColumnarValue::Array)
    });
    // A function must give a constant if all of its operands are constants.
    let reads_rows = operands.iter().any(|operand| operand.downcast_ref::<Column>().is_some());
    reads_rows.then(|| Arc::new(create_udf("case", types, data_type, Volatility::Immutable, body)))
}

fn select(kernel: BlendFn, condition: &ArrayRef, then: &Branch, otherwise: &Branch) -> Result<ArrayRef> {
    let condition = condition.as_boolean();
    let mask =
        condition.nulls().map_or(condition.values().clone(), |nulls| nulls.inner() & condition.values());
    let valid_among = |rows: BooleanBuffer, branch: &Branch| {
        branch.nulls.as_ref().map_or(rows.clone(), |nulls| nulls.inner() & &rows)
    };
    let nulls = (then.nulls.is_some() || otherwise.nulls.is_some())
        .then(|| NullBuffer::new(&valid_among(mask.clone(), then) | &valid_among(!&mask, otherwise)));
    let values = kernel(&mask, then, otherwise);
    let data =
        ArrayData::builder(then.values.data_type().clone()).len(mask.len()).add_buffer(values).nulls(nulls);
    Ok(make_array(data.build()?))
}

fn select_values<T: ArrowNativeType>(mask: &BooleanBuffer, then: &Branch, otherwise: &Branch) -> Buffer {
    let mut values = Vec::with_capacity(mask.len());
    for (start, bits) in (0..mask.len()).step_by(CHUNK_ROWS).zip(mask.bit_chunks().iter_padded()) {
        let rows = CHUNK_ROWS.min(mask.len() - start);
        let pairs = then.chunk::<T>(start, rows).iter().zip(otherwise.chunk::<T>(start, rows));
        let choose = |(row, (&a, &b))| std::hint::select_unpredictable(bits >> row & 1 == 1, a, b);
        values.extend(pairs.enumerate().map(choose));
    }
    Buffer::from_vec::<T>(values)
}
