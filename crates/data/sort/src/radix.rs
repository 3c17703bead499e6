//! A radix sort of words, most significant digit first.

/// More buckets than this no longer fit the processor's first cache.
const MAX_DIGIT_BITS: u32 = 11;
const MAX_INSERTION_WORDS: usize = 16;

/// Sorts by all but the `ignored_bits` lowest bits. `scratch` is as long as `words`.
pub fn sort(words: &mut [u64], scratch: &mut [u64], ignored_bits: u32) {
    if words.len() <= MAX_INSERTION_WORDS {
        return insertion_sort(words, ignored_bits);
    }
    let differing = words.iter().fold(0, |bits, word| bits | (word ^ words[0])) >> ignored_bits;
    let Some(top_bit) = differing.checked_ilog2() else { return };
    // The last pass has more buckets than words, which leaves little for the insertion sort.
    let wanted_bits = (words.len().ilog2() + 2).min(top_bit + 1);
    let digit_bits = wanted_bits.div_ceil(wanted_bits.div_ceil(MAX_DIGIT_BITS));
    let shift = ignored_bits + top_bit + 1 - digit_bits;
    let mut next = vec![0u32; 1 << digit_bits];
    let mask = next.len() - 1;
    words.iter().for_each(|word| next[(word >> shift) as usize & mask] += 1);
    let largest = next.iter().copied().fold(0, u32::max) as usize;
    next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for &word in &*words {
        let place = &mut next[(word >> shift) as usize & mask];
        scratch[*place as usize] = word;
        *place += 1;
    }
    words.copy_from_slice(scratch);
    if shift == ignored_bits {
        return;
    }
    let mut sorted_end = 0;
    if largest > MAX_INSERTION_WORDS {
        let mut start = 0;
        for end in next.into_iter().map(|end| end as usize) {
            if end - start > MAX_INSERTION_WORDS {
                insertion_sort(&mut words[sorted_end..start], ignored_bits);
                sort(&mut words[start..end], &mut scratch[..end - start], ignored_bits);
                sorted_end = end;
            }
            start = end;
        }
    }
    insertion_sort(&mut words[sorted_end..], ignored_bits);
}

#[inline]
fn insertion_sort(words: &mut [u64], ignored_bits: u32) {
    for end in 1..words.len() {
        let word = words[end];
        let mut at = end;
        while at > 0 && words[at - 1] >> ignored_bits > word >> ignored_bits {
            words[at] = words[at - 1];
            at -= 1;
        }
        words[at] = word;
    }
}
