//! Makes one value of several, for `count(DISTINCT (a, b))`.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, SortField};
use datafusion_common::Result;

/// Encodes each row in Arrow's row format. The result is never NULL, and two results are equal exactly when their
/// operands are, bit for bit.
pub fn encode(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let fields = operands.iter().map(|operand| SortField::new(operand.data_type().clone()));
    Ok(Arc::new(RowConverter::new(fields.collect())?.convert_columns(operands)?.try_into_binary()?))
}
