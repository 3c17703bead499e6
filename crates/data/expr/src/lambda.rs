//! Evaluates a lambda for all the elements of a batch of lists at once, as if each element were a row.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch, UInt32Array, new_empty_array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::{Result, internal_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use tidewater_nested::{Lists, list_of, row_offsets};

use crate::budget;
use crate::compile::compile;
use crate::kernels::for_rows;
use crate::scalar::ScalarExpr;

/// Each element gets a copy of what the lambda reads of its row. So the elements are taken in slices with this much of copies.
const MAX_COPIED_BYTES: usize = 64 << 10;

/// The function of an [`Operation::Transform`](crate::Operation::Transform) whose operands have these types.
pub(crate) fn transform(lambda: &ScalarExpr, operands: Vec<DataType>) -> Result<Arc<ScalarUDF>> {
    let DataType::List(element) = &operands[0] else { return internal_err!("a lambda needs a list") };
    let types = [element.data_type(), &DataType::Int64].into_iter().chain(&operands[1..]);
    let schema = Arc::new(Schema::new(Vec::from_iter(types.map(|it| Field::new("", it.clone(), true)))));
    let lambda = compile(lambda, &schema)?;
    let result = lambda.data_type(&schema)?;
    let list_type = list_of(result.clone());
    let compute = move |operands: &[ColumnarValue], rows: usize| {
        if let ColumnarValue::Scalar(_) = operands[0] {
            budget::reserve(budget::bytes_for(rows, &operands[0])?)?;
        }
        let lists = Lists::of(&operands[0].to_array(rows)?)?;
        let count = lists.elements.len();
        // A failing constant must not fail the query if no element needs it.
        if count == 0 {
            return Ok(Lists { elements: new_empty_array(&result), ..lists }.into_list()?);
        }
        let mut positions = Vec::with_capacity(count);
        lists.offsets.lengths().for_each(|length| positions.extend(0..length as i64));
        let positions = Int64Array::from(positions);
        let owners =
            (0..).zip(lists.offsets.lengths()).flat_map(|(row, length)| std::iter::repeat_n(row, length));
        let owners = UInt32Array::from_iter_values(owners);
        let captured = operands[1..].iter().map(|it| it.to_array(rows)).collect::<Result<Vec<_>>>()?;
        let longest: usize = captured.iter().filter_map(|it| row_offsets(it).lengths().max()).sum();
        let step = (MAX_COPIED_BYTES / longest.max(1)).max(1);
        let mut pieces = Vec::new();
        for start in (0..count).step_by(step) {
            let length = step.min(count - start);
            let values = budget::scoped(|| {
                budget::reserve(longest * length)?;
                let mut columns =
                    vec![lists.elements.slice(start, length), Arc::new(positions.slice(start, length))];
                for values in &captured {
                    columns.push(take(values, &owners.slice(start, length), None)?);
                }
                lambda.evaluate(&RecordBatch::try_new(schema.clone(), columns)?)
            })?;
            budget::reserve(budget::bytes_for(length, &values)?)?;
            pieces.push(values.into_array(length)?);
        }
        let elements = concat(&Vec::from_iter(pieces.iter().map(AsRef::as_ref)))?;
        Ok(Lists { elements, ..lists }.into_list()?)
    };
    let body = Arc::new(move |operands: &[ColumnarValue]| for_rows(operands, |rows| compute(operands, rows)));
    Ok(Arc::new(create_udf("transform", operands, list_type, Volatility::Immutable, body)))
}
