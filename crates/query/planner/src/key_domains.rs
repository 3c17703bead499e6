//! Upper bounds on a grouping set's groups, from how many values each of its keys can have.
//!
//! In a sample of input that is in time order, each hour occurs in one place only, just as each value of a sorted unique key
//! does. So their frequencies cannot tell 24 hours from millions of keys. Their range can.

use std::cell::OnceCell;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, max, min};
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
///
/// Each batch is the start of a stretch of input that is `scale` times as long. A key that moves within a batch may go on
/// moving, as a row number does that restarts in each file.
pub fn values_in_range<'a>(sample: impl Iterator<Item = &'a ArrayRef>, scale: f64) -> f64 {
    /// A larger range bounds nothing that a job could hold.
    const MAX_VALUES: u64 = 1 << 32;
    let mut bounds = None;
    let mut step = 0;
    let mut widths = Vec::new();
    for array in sample {
        let is_whole = array.data_type().is_integer() || array.data_type().is_temporal();
        let Some(words) = is_whole.then(|| cast(array, &DataType::Int64).ok()).flatten() else {
            return f64::INFINITY;
        };
        let words = words.as_primitive::<Int64Type>();
        let Some((low, high)) = min(words).zip(max(words)) else { continue };
        let (least, greatest) = bounds.get_or_insert((low, high));
        for word in words.iter().flatten() {
            if step == 1 {
                break;
            }
            step = gcd(word.abs_diff(*least), step);
        }
        (*least, *greatest) = (low.min(*least), high.max(*greatest));
        if greatest.abs_diff(*least) / step.max(1) > MAX_VALUES {
            return f64::INFINITY;
        }
        widths.push(high.abs_diff(low));
    }
    let Some((least, greatest)) = bounds else { return f64::INFINITY };
    widths.sort_unstable();
    let steps = |width: u64| (width / step.max(1)) as f64;
    steps(greatest.abs_diff(least)) * RANGE_SLACK + steps(widths[widths.len() / 2]) * (scale - 1.0) + 2.0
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
        let count = |array: ArrayRef| values_in_range([&array].into_iter(), 1.0);
        let hours = [Some(5), None, Some(-3), Some(2), Some(13)].map(|hour| hour.map(|it| 7 + it * 3600));
        assert_eq!(count(Arc::new(TimestampSecondArray::from(hours.to_vec()))), 22.0);
        assert_eq!(count(Arc::new(Int64Array::from(vec![i64::MIN, 1, i64::MAX]))), f64::INFINITY);
        assert_eq!(count(Arc::new(StringArray::from(vec!["1", "2"]))), f64::INFINITY);
    }

    #[test]
    fn a_key_that_moves_within_batches_may_go_on_beyond_the_sample() {
        let count = |value: fn(i64, i64) -> i64| {
            let batch = |place| {
                Arc::new(Int64Array::from_iter_values((0..101).map(|row| value(place, row)))) as ArrayRef
            };
            values_in_range(Vec::from_iter((0..9).map(batch)).iter(), 50.0)
        };
        assert_eq!(count(|place, _| place), 12.0);
        assert!(count(|_, row| row) > 5000.0);
    }
}
