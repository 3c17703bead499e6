//! Sums and averages of integers and decimals in a local plan.
//!
//! DataFusion's average converts each value to a double first, and its `sum(DISTINCT x)` cannot follow a moving frame.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Field, FieldRef, i256};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use tidewater_aggregate::decimal_mean;

use super::exact::bytes_to_reserve;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Function {
    Sum,
    Average,
}

/// The type of these functions' argument. A sum of values with 38 digits cannot overflow it.
pub fn wide(scale: i8) -> DataType {
    DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale)
}

pub fn function(function: Function, scale: i8) -> Arc<AggregateUDF> {
    let signature = Signature::variadic_any(Volatility::Immutable);
    Arc::new(DecimalFunction { function, scale, signature }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct DecimalFunction {
    function: Function,
    scale: i8,
    signature: Signature,
}

impl AggregateUDFImpl for DecimalFunction {
    fn name(&self) -> &str {
        match self.function {
            Function::Sum => "decimal_sum",
            Function::Average => "decimal_avg",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.function {
            Function::Sum => wide(self.scale),
            Function::Average => DataType::Float64,
        })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[state]", args.name), DataType::LargeBinary, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(DecimalSum {
            function: self.function,
            scale: self.scale,
            sum: i256::ZERO,
            count: 0,
            occurrences: args.is_distinct.then(HashMap::new),
        }))
    }
}

#[derive(Debug)]
struct DecimalSum {
    function: Function,
    scale: i8,
    sum: i256,
    count: u64,
    /// With DISTINCT, the number of rows that have each value.
    occurrences: Option<HashMap<i256, u64>>,
}

impl DecimalSum {
    fn add(&mut self, value: i256) {
        if let Some(occurrences) = &mut self.occurrences {
            let rows = occurrences.entry(value).or_default();
            *rows += 1;
            if *rows > 1 {
                return;
            }
        }
        self.sum += value;
        self.count += 1;
    }

    fn remove(&mut self, value: i256) {
        if let Some(occurrences) = &mut self.occurrences {
            let rows = occurrences.remove(&value).expect("the row was added");
            if rows > 1 {
                occurrences.insert(value, rows - 1);
                return;
            }
        }
        self.sum -= value;
        self.count -= 1;
    }
}

fn values_of(arguments: &[ArrayRef]) -> impl Iterator<Item = i256> {
    arguments[0].as_primitive::<Decimal256Type>().iter().flatten()
}

impl Accumulator for DecimalSum {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        values_of(arguments).for_each(|value| self.add(value));
        Ok(())
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        values_of(arguments).for_each(|value| self.remove(value));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let sum = (self.count > 0).then_some(self.sum);
        Ok(match self.function {
            Function::Sum => ScalarValue::Decimal256(sum, DECIMAL256_MAX_PRECISION, self.scale),
            Function::Average => {
                ScalarValue::Float64(sum.map(|sum| decimal_mean(sum, self.count, self.scale)))
            }
        })
    }

    /// With DISTINCT the state is the values themselves, and otherwise their sum and their count.
    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let words = match &self.occurrences {
            Some(occurrences) => occurrences.keys().copied().collect(),
            None => vec![self.sum, i256::from_i128(self.count.into())],
        };
        Ok(vec![ScalarValue::LargeBinary(Some(words.into_iter().flat_map(i256::to_le_bytes).collect()))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i64>().iter().flatten() {
            let words = Vec::from_iter(state.as_chunks().0.iter().map(|&bytes| i256::from_le_bytes(bytes)));
            if self.occurrences.is_some() {
                words.into_iter().for_each(|value| self.add(value));
            } else {
                self.sum += words[0];
                self.count += words[1].as_i128() as u64;
            }
        }
        Ok(())
    }

    fn size(&self) -> usize {
        let values = self.occurrences.as_ref().map_or(0, HashMap::capacity);
        bytes_to_reserve(size_of::<Self>()) + values * size_of::<(i256, u64)>()
    }
}
