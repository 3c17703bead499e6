//! Upper bounds on a grouping set's groups, from how many values each of its keys can have.
//!
//! In a sample of input that is in time order, each hour occurs in one place only, just as each value of a sorted unique key
//! does. So their frequencies cannot tell 24 hours from millions of keys. Their range can.

use std::cell::OnceCell;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};

/// The sample misses some of the input before its first place and after its last.
const RANGE_SLACK: f64 = 1.25;

pub struct KeyDomains<F> {
    sizes: Vec<OnceCell<f64>>,
    estimate: F,
}

impl<F: Fn(usize) -> f64> KeyDomains<F> {
    /// `estimate` gives the number of one key's values. It is asked at most once for each.
    pub fn new(keys: usize, estimate: F) -> Self {
        Self { sizes: vec![OnceCell::new(); keys], estimate }
    }

    pub fn product(&self, keys: &[usize]) -> f64 {
        keys.iter().map(|&key| self.sizes[key].get_or_init(|| (self.estimate)(key))).product()
    }
}

/// How many values lie in the range of a sample of integers, dates or times, at the step that all of them keep. NULL counts
/// as one more. It is infinite for other types.
pub fn values_in_range<'a>(sample: impl Iterator<Item = &'a ArrayRef>) -> f64 {
    /// A larger range bounds nothing that a job could hold.
    const MAX_VALUES: u64 = 1 << 32;
    let mut bounds = None;
    let mut step = 0;
    for array in sample {
        let is_whole = array.data_type().is_integer() || array.data_type().is_temporal();
        let Some(words) = is_whole.then(|| cast(array, &DataType::Int64).ok()).flatten() else {
            return f64::INFINITY;
        };
        for word in words.as_primitive::<Int64Type>().iter().flatten() {
            let (min, max) = bounds.get_or_insert((word, word));
            if step != 1 {
                step = gcd(word.abs_diff(*min), step);
            }
            (*min, *max) = (word.min(*min), word.max(*max));
        }
        if bounds.is_some_and(|(min, max)| max.abs_diff(min) / step.max(1) > MAX_VALUES) {
            return f64::INFINITY;
        }
    }
    bounds.map_or(f64::INFINITY, |(min, max)| (max.abs_diff(min) / step.max(1)) as f64 * RANGE_SLACK + 2.0)
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringArray, TimestampSecondArray};

    use super::*;

    #[test]
    fn a_range_is_counted_in_the_common_step() {
        let count = |array: ArrayRef| values_in_range([&array].into_iter());
        let hours = [Some(5), None, Some(-3), Some(2), Some(13)].map(|hour| hour.map(|it| 7 + it * 3600));
        assert_eq!(count(Arc::new(TimestampSecondArray::from(hours.to_vec()))), 22.0);
        assert_eq!(count(Arc::new(Int64Array::from(vec![i64::MIN, 1, i64::MAX]))), f64::INFINITY);
        assert_eq!(count(Arc::new(StringArray::from(vec!["1", "2"]))), f64::INFINITY);
    }
}
