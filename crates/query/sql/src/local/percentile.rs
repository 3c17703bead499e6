//! The continuous percentile in a local plan, interpolated as on the workers. DataFusion's cuts the weights to six digits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use tidewater_expr::Percentile;

/// A node of a B-tree is at least half full.
const BYTES_PER_VALUE: usize = 2 * size_of::<(i64, u64)>();

/// The fraction is in units of one over [`Percentile::ONE`]. The function's first argument must be a normalized double.
pub fn function(fraction: u64) -> Arc<AggregateUDF> {
    Arc::new(ExactPercentile { fraction, signature: Signature::variadic_any(Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ExactPercentile {
    fraction: u64,
    signature: Signature,
}

impl AggregateUDFImpl for ExactPercentile {
    fn name(&self) -> &str {
        "exact_percentile"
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
        let is_distinct = args.is_distinct;
        Ok(Box::new(ValueCounts { fraction: self.fraction, is_distinct, counts: BTreeMap::new(), rows: 0 }))
    }
}

#[derive(Debug)]
struct ValueCounts {
    fraction: u64,
    is_distinct: bool,
    /// The number of rows with each value, by its [`sortable`] bits.
    counts: BTreeMap<i64, u64>,
    rows: u64,
}

/// Makes the bits of doubles compare as the doubles do. It is its own inverse.
fn sortable(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn keys_of(values: &ArrayRef) -> impl Iterator<Item = i64> {
    values.as_primitive::<Float64Type>().iter().flatten().map(|value| sortable(value.to_bits() as i64))
}

impl ValueCounts {
    fn add(&mut self, key: i64, count: u64) {
        *self.counts.entry(key).or_default() += count;
        self.rows += count;
    }

    fn percentile(&self) -> Option<f64> {
        let total = if self.is_distinct { self.counts.len() as u64 } else { self.rows };
        let position = u128::from(self.fraction) * u128::from(total.checked_sub(1)?);
        let rank = (position / u128::from(Percentile::ONE)) as usize;
        let remainder = (position % u128::from(Percentile::ONE)) as u64;
        let repeated = |(&key, &count): (&i64, &u64)| {
            let value = f64::from_bits(sortable(key) as u64);
            std::iter::repeat_n(value, if self.is_distinct { 1 } else { count as usize })
        };
        let mut values = self.counts.iter().flat_map(repeated);
        let near = values.nth(rank)?;
        let share = |units: u64| units as f64 / Percentile::ONE as f64;
        Some(match values.next() {
            Some(far) if remainder > 0 && far != near => {
                near * share(Percentile::ONE - remainder) + far * share(remainder)
            }
            _ => near,
        })
    }
}

impl Accumulator for ValueCounts {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        keys_of(&arguments[0]).for_each(|key| self.add(key, 1));
        Ok(())
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for key in keys_of(&arguments[0]) {
            self.rows -= 1;
            match self.counts.entry(key) {
                Entry::Occupied(last) if *last.get() == 1 => drop(last.remove()),
                entry => *entry.or_default() -= 1,
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(self.percentile()))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let words = self.counts.iter().flat_map(|(key, count)| [key.to_le_bytes(), count.to_le_bytes()]);
        Ok(vec![ScalarValue::LargeBinary(Some(words.flatten().collect()))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i64>().iter().flatten() {
            for &[key, count] in state.as_chunks().0.as_chunks().0 {
                self.add(i64::from_le_bytes(key), u64::from_le_bytes(count));
            }
        }
        Ok(())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.counts.len() * BYTES_PER_VALUE
    }
}
