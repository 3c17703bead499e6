//! Moves the values of a page apart, so that each NULL has a slot.

use arrow::buffer::NullBuffer;
use arrow::datatypes::ArrowNativeType;

/// A vector with room for this many more values is expanded without being moved first.
pub(super) const SPARE_VALUES: usize = 8;

/// Returns one value for each row. `present` has those of the rows that are not NULL, and the others get zero.
pub(super) fn expand<T: ArrowNativeType>(present: Vec<T>, nulls: &NullBuffer) -> Vec<T> {
    assert_eq!(present.len(), nulls.len() - nulls.null_count(), "each row that is not NULL has a value");
    #[cfg(target_arch = "x86_64")]
    if matches!(size_of::<T>(), 4 | 8) && is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2, and the size and the number of the values have been checked.
        return unsafe { avx2::expand(present, nulls) };
    }
    expand_by_runs(&present, nulls)
}

fn expand_by_runs<T: ArrowNativeType>(mut present: &[T], nulls: &NullBuffer) -> Vec<T> {
    let mut all = Vec::with_capacity(nulls.len());
    for (start, end) in nulls.valid_slices() {
        all.resize(start, T::default());
        all.extend_from_slice(present.split_off(..end - start).expect("a value for each row that has one"));
    }
    all.resize(nulls.len(), T::default());
    all
}

/// Scattered NULLs make runs short, and their ends unpredictable. This permutes a vector at a time, without a branch.
#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::*;

    const LANES: usize = 8;
    /// For each pattern of NULLs, the lane that each lane of 32 bits is taken from, or -1 if it becomes zero.
    static OF_4_BYTES: [[i32; LANES]; 256] = sources(1);
    static OF_8_BYTES: [[i32; LANES]; 16] = sources(2);

    const fn sources<const PATTERNS: usize>(lanes_per_value: usize) -> [[i32; LANES]; PATTERNS] {
        let mut table = [[-1; LANES]; PATTERNS];
        let mut entry = 0;
        while entry < PATTERNS * LANES {
            let (pattern, lane) = (entry / LANES, entry % LANES);
            let row = lane / lanes_per_value;
            if pattern >> row & 1 == 1 {
                let values_before = (pattern & ((1 << row) - 1)).count_ones() as usize;
                table[pattern][lane] = (values_before * lanes_per_value + lane % lanes_per_value) as i32;
            }
            entry += 1;
        }
        table
    }

    /// # Safety
    ///
    /// A `T` has 4 or 8 bytes, and `present` has one for each row that is not NULL.
    #[target_feature(enable = "avx2,popcnt")]
    pub unsafe fn expand<T: ArrowNativeType>(mut present: Vec<T>, nulls: &NullBuffer) -> Vec<T> {
        let table = if size_of::<T>() == 4 { &OF_4_BYTES[..] } else { &OF_8_BYTES[..] };
        let rows_per_vector = size_of::<__m256i>() / size_of::<T>();
        present.extend([T::default(); SPARE_VALUES]);
        let words = nulls.len().div_ceil(64);
        let mut all = Vec::<T>::with_capacity(words * 64);
        let mut from = present.as_ptr();
        let mut to = all.as_mut_ptr();
        for mut word in nulls.inner().bit_chunks().iter_padded().take(words) {
            for _ in 0..64 / rows_per_vector {
                let pattern = word as usize & (table.len() - 1);
                word >>= rows_per_vector;
                // SAFETY: `from` has passed one value for each set bit so far, and the padding bits are zero. So a vector
                // of values or spare ones follows it. `all` has room for the 64 rows of each word.
                unsafe {
                    let sources = _mm256_loadu_si256(table[pattern].as_ptr().cast());
                    let values = _mm256_permutevar8x32_epi32(_mm256_loadu_si256(from.cast()), sources);
                    _mm256_storeu_si256(
                        to.cast(),
                        _mm256_andnot_si256(_mm256_srai_epi32(sources, 31), values),
                    );
                    from = from.add(pattern.count_ones() as usize);
                    to = to.add(rows_per_vector);
                }
            }
        }
        // SAFETY: every row has been written, and any bits are a valid `T`.
        unsafe { all.set_len(nulls.len()) };
        all
    }
}

#[test]
fn every_length_offset_and_share_of_nulls_is_expanded_as_by_runs() {
    for (rows, offset, period) in (0..200).flat_map(|rows| [1, 2, 3, 7, 50].map(|it| (rows, rows % 11, it))) {
        let bits = (0..offset + rows + 9).map(|row: usize| !(row * row / 3).is_multiple_of(period));
        let nulls = NullBuffer::from_iter(bits).slice(offset, rows);
        let narrow = Vec::from_iter(1..=(rows - nulls.null_count()) as i32);
        let wide = Vec::from_iter(narrow.iter().map(|&it| i64::from(it) * -0x1_0000_0003));
        assert_eq!(expand(narrow.clone(), &nulls), expand_by_runs(&narrow, &nulls));
        assert_eq!(expand(wide.clone(), &nulls), expand_by_runs(&wide, &nulls));
    }
}
