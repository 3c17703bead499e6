//! Where the parts of a reduce-side merge begin and end. Positions here are buckets of the merge level.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

/// A part has at least one bucket, and at most this many times an equal share.
const MAX_PART_OVER_EQUAL: u32 = 2;

/// What decides the size of one part.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub weight: f64,
    /// How many buckets its owner's disk has room for.
    pub room: f64,
}

/// Divides `buckets` among parts in proportion to their weights, by Webster's method. It gives the first bucket
/// of each part, and then the end. Parts whose weights differ only a little come out equal. A part exceeds its room only if no
/// other has any left, and then the disks are overfilled alike.
pub fn in_proportion(buckets: u32, shares: &[Share]) -> Vec<u32> {
    let max_size = buckets / shares.len() as u32 * MAX_PART_OVER_EQUAL;
    let claims = |(part, &Share { weight, room }): (usize, &Share)| {
        let sizes = (2..=max_size).map(f64::from);
        sizes.map(move |size| (((room + f64::EPSILON) / size).min(1.0), weight / (size - 0.5), part))
    };
    let mut claims: Vec<(f64, f64, usize)> = shares.iter().enumerate().flat_map(claims).collect();
    claims.sort_by(|a, b| b.0.total_cmp(&a.0).then(b.1.total_cmp(&a.1)));
    let mut sizes = vec![1; shares.len()];
    claims.iter().take(buckets as usize - shares.len()).for_each(|&(.., part)| sizes[part] += 1);
    let ends = sizes.into_iter().scan(0, |end, size| {
        *end += size;
        Some(*end)
    });
    [0].into_iter().chain(ends).collect()
}

/// Returns bounds for `parts` parts that keep as many as possible of an earlier leader's parts, which are
/// known from its merged `runs`. Returns `None` if the remaining buckets cannot form the remaining parts.
pub fn including(buckets: u32, parts: u32, runs: impl Iterator<Item = Range<u32>>) -> Option<Vec<u32>> {
    let mut counts = BTreeMap::<(u32, u32), u32>::new();
    runs.for_each(|run| *counts.entry((run.start, run.end)).or_default() += 1);
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|&(_, count)| Reverse(count));
    let mut kept = BTreeMap::<u32, u32>::new();
    for ((start, end), _) in counts {
        if kept.range(..end).next_back().is_none_or(|(_, &previous_end)| previous_end <= start) {
            kept.insert(start, end);
        }
    }

    let gap_starts = [0].into_iter().chain(kept.values().copied());
    let gaps = gap_starts.zip(kept.keys().copied().chain([buckets])).filter(|(start, end)| start < end);
    // Each gap, with the number of parts that it is cut into.
    let mut gaps: Vec<(Range<u32>, u32)> = gaps.map(|(start, end)| (start..end, 1)).collect();
    for _ in 0..(parts as usize).checked_sub(kept.len() + gaps.len())? {
        let divisible = gaps.iter_mut().filter(|(gap, count)| gap.len() > *count as usize);
        divisible.max_by_key(|(gap, count)| (gap.len() << 16) / *count as usize)?.1 += 1;
    }
    let cuts = gaps.into_iter().flat_map(|(gap, count)| {
        (0..count as usize).map(move |at| gap.start + (at * gap.len() / count as usize) as u32)
    });
    let mut bounds: Vec<u32> = kept.into_keys().chain(cuts).chain([buckets]).collect();
    bounds.sort_unstable();
    Some(bounds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_follow_their_weights_but_ignore_small_differences() {
        let in_proportion = |buckets, weights: &[f64]| {
            in_proportion(
                buckets,
                &Vec::from_iter(weights.iter().map(|&weight| Share { weight, room: f64::INFINITY })),
            )
        };
        assert_eq!(in_proportion(16, &[1.05, 0.95, 1.08, 0.92]), [0, 4, 8, 12, 16]);
        assert_eq!(in_proportion(16, &[0.7, 1.3, 1.0, 1.0]), [0, 3, 8, 12, 16]);
        assert_eq!(in_proportion(12, &[0.0, 100.0, 1.0]), [0, 1, 9, 12]);
        assert_eq!(in_proportion(4, &[0.0]), [0, 4]);
    }

    #[test]
    fn parts_keep_within_their_room_or_exceed_it_alike() {
        let with_room = |rooms: [f64; 4]| in_proportion(16, &rooms.map(|room| Share { weight: 1.0, room }));
        assert_eq!(with_room([1.9, 9.0, 9.0, 9.0]), [0, 1, 6, 11, 16]);
        assert_eq!(with_room([1.0, 1.0, 3.0, 3.0]), [0, 2, 4, 10, 16]);
        assert_eq!(with_room([0.0; 4]), [0, 4, 8, 12, 16]);
    }

    #[test]
    fn an_earlier_leaders_parts_are_kept_and_the_gaps_filled() {
        let check = |runs: &[Range<u32>]| including(16, 4, runs.iter().cloned());
        assert_eq!(check(&[3..8, 12..16]).unwrap(), [0, 3, 8, 12, 16]);
        assert_eq!(check(&[0..4, 0..3, 0..3]).unwrap(), [0, 3, 7, 11, 16]);
        assert_eq!(check(&[0..8, 8..16]), None);
        assert_eq!(check(&[1..2, 3..4, 5..6]), None);
    }
}
