//! Sums, averages and moments of doubles in a local plan, with the exact arithmetic of the workers.
//!
//! DataFusion's own round at each step, and subtract a value that leaves a window's frame from that rounded sum. One NaN
//! or one large value would then spoil every later frame.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use tidewater_aggregate::MovingAggregate;

/// Returns the function of this name, if there is one. Its arguments must be normalized doubles.
pub fn function(name: &str) -> Option<Arc<AggregateUDF>> {
    MovingAggregate::named(name)?;
    let signature = Signature::variadic_any(Volatility::Immutable);
    // DataFusion's optimizer knows some functions by their names.
    Some(Arc::new(ExactFunction { name: format!("exact_{name}"), function: name.into(), signature }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ExactFunction {
    name: String,
    function: String,
    signature: Signature,
}

impl AggregateUDFImpl for ExactFunction {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[state]", args.name), DataType::LargeBinary, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let aggregate = MovingAggregate::named(&self.function).expect("the function exists");
        Ok(Box::new(ExactAccumulator { aggregate, occurrences: args.is_distinct.then(HashMap::new) }))
    }
}

#[derive(Debug)]
struct ExactAccumulator {
    aggregate: MovingAggregate,
    /// With DISTINCT, the number of rows that have each value of the only argument, by its bits.
    occurrences: Option<HashMap<u64, u64>>,
}

impl ExactAccumulator {
    fn add(&mut self, row: &[f64]) {
        if let Some(occurrences) = &mut self.occurrences {
            let count = occurrences.entry(row[0].to_bits()).or_default();
            *count += 1;
            if *count > 1 {
                return;
            }
        }
        self.aggregate.add(row);
    }

    fn remove(&mut self, row: &[f64]) {
        if let Some(occurrences) = &mut self.occurrences {
            let count = occurrences.remove(&row[0].to_bits()).expect("the row was added");
            if count > 1 {
                occurrences.insert(row[0].to_bits(), count - 1);
                return;
            }
        }
        self.aggregate.remove(row);
    }
}

/// The memory to report for an accumulator of this size.
///
/// To spill, DataFusion turns the state of each group into a scalar, and copies those into an array. It reserves nothing
/// for either, so the process would reach its limit before the spill had freed anything.
pub fn bytes_to_reserve(accumulator_bytes: usize) -> usize {
    2 * accumulator_bytes + size_of::<ScalarValue>()
}

/// Visits the rows that have no NULL.
fn for_each_row(arguments: &[ArrayRef], mut visit: impl FnMut(&[f64])) {
    let columns = Vec::from_iter(arguments.iter().map(|column| column.as_primitive::<Float64Type>()));
    let mut values = Vec::new();
    for row in (0..columns[0].len()).filter(|&row| columns.iter().all(|column| column.is_valid(row))) {
        values.clear();
        values.extend(columns.iter().map(|column| column.value(row)));
        visit(&values);
    }
}

impl Accumulator for ExactAccumulator {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for_each_row(arguments, |row| self.add(row));
        Ok(())
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for_each_row(arguments, |row| self.remove(row));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(self.aggregate.result()))
    }

    /// With DISTINCT the state is the values themselves, and otherwise their sums.
    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let state = match &self.occurrences {
            Some(occurrences) => occurrences.keys().flat_map(|bits| bits.to_le_bytes()).collect(),
            None => self.aggregate.state(),
        };
        Ok(vec![ScalarValue::LargeBinary(Some(state))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i64>().iter().flatten() {
            match self.occurrences {
                Some(_) => state.as_chunks().0.iter().for_each(|&bits| self.add(&[f64::from_le_bytes(bits)])),
                None => self.aggregate.merge(state),
            }
        }
        Ok(())
    }

    fn size(&self) -> usize {
        let values = self.occurrences.as_ref().map_or(0, HashMap::capacity);
        bytes_to_reserve(size_of::<Self>() + self.aggregate.heap_bytes()) + values * size_of::<(u64, u64)>()
    }
}
