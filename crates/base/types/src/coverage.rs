//! Coverage, which proves that every input row is counted exactly once.
//!
//! Aggregation cannot be undone: once two values are summed, a duplicate can no longer be removed. So every run
//! records which *pieces* of the previous stage it contains. A task that combines runs takes the disjoint union of
//! their coverage, which fails on any overlap, and the leader commits a job only if the final coverage is complete.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Partitioning;

/// A set of *pieces*. A piece is a split in a job's first exchange, and a range of the previous exchange in a later
/// one.
///
/// A range that was split during the job is covered bucket by bucket. It counts as a piece once all its buckets are
/// present.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Coverage {
    /// Sorted half-open intervals that never touch, so that equal sets compare as equal. They are shared, because
    /// the leader gives each batch's coverage to a task of every worker.
    #[serde(with = "delta_coded")]
    spans: Arc<[(u32, u32)]>,
    /// Sorted parts of pieces. No two are adjacent, and none is a whole piece.
    partial: Box<[PartialPiece]>,
}

/// Some of the buckets into which a piece was split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct PartialPiece {
    piece: u32,
    partitioning: Partitioning,
    start: u32,
    end: u32,
}

/// Serializes each span as its distance from the previous span and its length, which usually take one byte each.
mod delta_coded {
    use std::sync::Arc;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(spans: &[(u32, u32)], serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous_end = 0;
        let delta =
            |&(start, end): &(u32, u32)| (start - std::mem::replace(&mut previous_end, end), end - start);
        serializer.collect_seq(spans.iter().map(delta))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[(u32, u32)]>, D::Error> {
        let mut spans = Vec::<(u32, u32)>::deserialize(deserializer)?;
        let mut previous_end = 0u32;
        for span in &mut spans {
            let (gap, length) = *span;
            let start =
                previous_end.checked_add(gap).filter(|_| length > 0 && (gap > 0 || previous_end == 0));
            let decoded = start.and_then(|start| Some((start, start.checked_add(length)?)));
            *span = decoded.ok_or_else(|| D::Error::custom("a coverage has an invalid span"))?;
            previous_end = span.1;
        }
        Ok(spans.into())
    }
}

/// The error for two runs that both contain this piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("piece {piece} would be counted twice")]
pub struct CoverageOverlap {
    pub piece: u32,
}

impl Coverage {
    pub fn one(piece: u32) -> Self {
        Self::span(piece..piece + 1)
    }

    pub fn all(count: u32) -> Self {
        Self::span(0..count)
    }

    pub fn span(pieces: Range<u32>) -> Self {
        let spans = if pieces.is_empty() { Arc::default() } else { [(pieces.start, pieces.end)].into() };
        Self { spans, ..Self::default() }
    }

    /// Returns the coverage of some buckets of a piece that was split.
    pub fn partial(piece: u32, partitioning: Partitioning, buckets: Range<u32>) -> Self {
        if buckets == (0..partitioning.buckets) {
            return Self::one(piece);
        }
        let partial = PartialPiece { piece, partitioning, start: buckets.start, end: buckets.end };
        Self { spans: Arc::default(), partial: [partial].into() }
    }

    /// Returns the union of sets that must be disjoint. Buckets from two different partitionings of a piece may
    /// hold the same records, so they count as overlapping whatever their numbers are.
    pub fn disjoint_union<'a>(sets: impl IntoIterator<Item = &'a Coverage>) -> Result<Self, CoverageOverlap> {
        let mut spans = Vec::new();
        let mut partial = Vec::new();
        for set in sets {
            spans.extend_from_slice(&set.spans);
            partial.extend_from_slice(&set.partial);
        }
        let mut partial = join_partial(partial)?;
        let completed = partial.extract_if(.., |it| it.start == 0 && it.end == it.partitioning.buckets);
        spans.extend(completed.map(|it| (it.piece, it.piece.saturating_add(1))));
        spans.sort_unstable();
        let whole = Self::join(spans)?;
        match partial.iter().find(|it| whole.contains(it.piece)) {
            Some(repeated) => Err(CoverageOverlap { piece: repeated.piece }),
            None => Ok(Self { partial: partial.into(), ..whole }),
        }
    }

    /// Fails if a piece appears twice.
    pub fn from_pieces(mut pieces: Vec<u32>) -> Result<Self, CoverageOverlap> {
        pieces.sort_unstable();
        Self::join(pieces.into_iter().map(|piece| (piece, piece + 1)))
    }

    fn join(in_order: impl IntoIterator<Item = (u32, u32)>) -> Result<Self, CoverageOverlap> {
        let mut spans: Vec<(u32, u32)> = Vec::new();
        for (start, end) in in_order {
            match spans.last_mut() {
                Some(last) if start < last.1 => return Err(CoverageOverlap { piece: start }),
                Some(last) if start == last.1 => last.1 = end,
                _ => spans.push((start, end)),
            }
        }
        Ok(Self { spans: spans.into(), ..Self::default() })
    }

    /// Returns the number of whole pieces. [`Coverage::contains`] and [`Coverage::iter`] also ignore partial
    /// pieces.
    pub fn count(&self) -> u32 {
        self.spans.iter().map(|(start, end)| end - start).sum()
    }

    /// Returns the number of intervals of consecutive pieces.
    pub fn span_count(&self) -> usize {
        self.spans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty() && self.partial.is_empty()
    }

    pub fn contains(&self, piece: u32) -> bool {
        let at = self.spans.partition_point(|&(_, end)| end <= piece);
        self.spans.get(at).is_some_and(|&(start, _)| start <= piece)
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.spans.iter().flat_map(|&(start, end)| start..end)
    }
}

fn join_partial(mut parts: Vec<PartialPiece>) -> Result<Vec<PartialPiece>, CoverageOverlap> {
    parts.sort_unstable();
    let mut joined: Vec<PartialPiece> = Vec::new();
    for part in parts {
        match joined.last_mut().filter(|last| last.piece == part.piece) {
            Some(last) if last.partitioning != part.partitioning || part.start < last.end => {
                return Err(CoverageOverlap { piece: part.piece });
            }
            Some(last) if part.start == last.end => last.end = part.end,
            _ => joined.push(part),
        }
    }
    Ok(joined)
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spans = self.spans.iter().map(|&(start, end)| match end - start {
            1 => start.to_string(),
            _ => format!("{start}..{end}"),
        });
        let partial = self.partial.iter().map(|PartialPiece { piece, partitioning, start, end }| {
            format!("buckets {start}..{end} of {} of {piece}", partitioning.buckets)
        });
        write!(f, "{{{}}}", spans.chain(partial).collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_split_piece_is_covered_by_all_the_buckets_of_one_partitioning() {
        let partitioning = Partitioning { buckets: 8, spreads_values: true };
        let part = |buckets| Coverage::partial(1, partitioning, buckets);
        let union = |sets: &[Coverage]| Coverage::disjoint_union(sets);
        let with_gap = union(&[part(5..8), Coverage::one(0), part(0..3)]).unwrap();
        assert_ne!(with_gap, Coverage::all(2));
        assert_eq!(union(&[with_gap.clone(), part(3..5)]), Ok(Coverage::all(2)));

        let of_another = Coverage::partial(1, Partitioning { spreads_values: false, ..partitioning }, 3..5);
        for overlapping in [part(2..5), Coverage::one(1), of_another] {
            assert_eq!(union(&[with_gap.clone(), overlapping]), Err(CoverageOverlap { piece: 1 }));
        }
    }

    proptest! {
        #[test]
        fn a_union_succeeds_exactly_when_no_piece_repeats(pieces in prop::collection::vec(0u32..60, 0..12)) {
            let sets: Vec<_> = pieces.iter().map(|&piece| Coverage::one(piece)).collect();
            let unique: BTreeSet<_> = pieces.iter().copied().collect();
            prop_assert_eq!(Coverage::from_pieces(pieces.clone()), Coverage::disjoint_union(&sets));
            match Coverage::disjoint_union(&sets) {
                Ok(union) => {
                    prop_assert_eq!(union.count() as usize, pieces.len());
                    prop_assert!(union.iter().eq(unique.iter().copied()));
                    prop_assert!((0..60).all(|piece| union.contains(piece) == unique.contains(&piece)));
                }
                Err(_) => prop_assert!(unique.len() < pieces.len()),
            }
        }
    }
}
