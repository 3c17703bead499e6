//! A stable counting sort of a few thousand rows by small numbers.

/// It holds only scratch space.
#[derive(Default)]
pub struct CountingSort {
    counts: Vec<u16>,
}

impl CountingSort {
    /// Replaces `places` with each row's place in the order of the `keys`, which must be below `limit`.
    #[inline(never)]
    pub fn places(&mut self, keys: &[u16], limit: usize, places: &mut Vec<u16>) {
        const EACH_QUARTER: u64 = 0x0001_0001_0001_0001;
        assert!(keys.len() <= u16::MAX.into(), "too many rows to sort");
        self.counts.clear();
        self.counts.resize(limit.next_multiple_of(4), 0);
        places.resize(keys.len(), 0);
        let counts = &mut self.counts[..];
        for (place, &key) in places.iter_mut().zip(keys) {
            *place = counts[usize::from(key)];
            counts[usize::from(key)] += 1;
        }
        // One multiplication gives the prefix sums of four counts.
        let mut total = 0;
        for counts in counts.as_chunks_mut::<4>().0 {
            let word = (0..4).fold(0, |word, at| word | u64::from(counts[at]) << (16 * at));
            let ends = word.wrapping_mul(EACH_QUARTER);
            let starts = (ends << 16) + total * EACH_QUARTER;
            *counts = std::array::from_fn(|at| (starts >> (16 * at)) as u16);
            total += ends >> 48;
        }
        places.iter_mut().zip(keys).for_each(|(place, &key)| *place += counts[usize::from(key)]);
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_agrees_with_a_stable_sort(keys in proptest::collection::vec(0..37u16, 0..3000)) {
        let mut places = vec![9; 5];
        CountingSort::default().places(&keys, 37, &mut places);
        let mut order = Vec::from_iter(0..keys.len());
        order.sort_by_key(|&row| keys[row]);
        proptest::prop_assert!(order.iter().map(|&row| usize::from(places[row])).eq(0..keys.len()));
    }
}
