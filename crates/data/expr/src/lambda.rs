//! Evaluates a lambda for all the elements of a batch of lists at once, as if each element were a row.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, UInt32Array, new_empty_array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::{Result, internal_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use tidewater_nested::{Lists, list_of, row_offsets};

use crate::budget;
use crate::compile::compile;
use crate::kernels::for_rows;
use crate::scalar::ScalarExpr;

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
        let mut columns = vec![lists.elements.clone(), Arc::new(Int64Array::from(positions))];
        for operand in &operands[1..] {
            columns.push(for_each_element(&operand.to_array(rows)?, &lists)?);
        }
        let values = lambda.evaluate(&RecordBatch::try_new(schema.clone(), columns)?)?;
        budget::reserve(budget::bytes_for(count, &values)?)?;
        Ok(Lists { elements: values.into_array(count)?, ..lists }.into_list()?)
    };
    let body = Arc::new(move |operands: &[ColumnarValue]| for_rows(operands, |rows| compute(operands, rows)));
    Ok(Arc::new(create_udf("transform", operands, list_type, Volatility::Immutable, body)))
}

fn for_each_element(values: &ArrayRef, lists: &Lists) -> Result<ArrayRef> {
    let sizes = row_offsets(values);
    budget::reserve(
        sizes.lengths().zip(lists.offsets.lengths()).map(|(bytes, copies)| bytes * copies).sum(),
    )?;
    let rows = (0..).zip(lists.offsets.lengths()).flat_map(|(row, copies)| std::iter::repeat_n(row, copies));
    Ok(take(values, &UInt32Array::from_iter_values(rows), None)?)
}
