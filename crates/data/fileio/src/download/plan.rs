//! Divides the ranges that some readers want into requests, and predicts the order in which they will be needed.

use std::ops::Range;

use tidewater_memory::DownloadBudget;

/// Downloading a gap of this size takes less time than another request.
const MAX_COALESCE_GAP: u64 = 512 << 10;
/// The requests of a very large slice grow, so that the list of them stays small.
const MAX_FULL_SEGMENTS: u64 = 4096;

pub(super) struct PlannedSegment {
    pub bytes: Range<u64>,
    /// The parts of `bytes` that a reader wants.
    pub parts: Vec<Range<u64>>,
    /// The share of the slice that will have been read when this segment is first needed.
    pub needed_at: f64,
}

/// Returns the segments in the order in which they will be needed.
pub(super) fn segments(readers: &[Vec<Range<u64>>], budget: DownloadBudget) -> Vec<PlannedSegment> {
    let size = |ranges: &Vec<Range<u64>>| ranges.iter().map(|range| range.end - range.start).sum::<u64>();
    let total_bytes = readers.iter().map(size).sum::<u64>();
    let usual_bytes = (budget.request_bytes as u64).max(total_bytes / MAX_FULL_SEGMENTS);
    let large_bytes = usual_bytes.max(budget.large_request_bytes as u64);
    let mut pieces = Vec::new();
    for ranges in readers {
        let total = size(ranges) as f64;
        // Each reader is in one piece and waits for the next, and all of those must fit in memory.
        let share = (budget.memory as f64 / 2.0 * total / total_bytes as f64) as u64;
        let request_bytes = share.clamp(usual_bytes, large_bytes);
        let mut before = 0;
        for range in ranges {
            let length = range.end - range.start;
            let step = length.div_ceil(length.div_ceil(request_bytes));
            for start in range.clone().step_by(step as usize) {
                let bytes = start..range.end.min(start + step);
                let needed_at = (before + start - range.start) as f64 / total;
                pieces
                    .push((PlannedSegment { parts: vec![bytes.clone()], bytes, needed_at }, step == length));
            }
            before += length;
        }
    }
    pieces.sort_by_key(|(piece, _)| piece.bytes.start);
    // Only whole ranges are joined. The end of a long column chunk is needed much later than the start of the next.
    pieces.dedup_by(|(piece, is_whole), (last, is_last_whole)| {
        let is_near = (last.bytes.end..=last.bytes.end + MAX_COALESCE_GAP).contains(&piece.bytes.start);
        let joins =
            *is_whole && *is_last_whole && is_near && piece.bytes.end - last.bytes.start <= large_bytes;
        if joins {
            last.bytes.end = piece.bytes.end;
            last.parts.append(&mut piece.parts);
            last.needed_at = last.needed_at.min(piece.needed_at);
        }
        joins
    });
    pieces.sort_by(|(one, _), (other, _)| one.needed_at.total_cmp(&other.needed_at));
    pieces.into_iter().map(|(piece, _)| piece).collect()
}
