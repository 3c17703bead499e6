//! From a batch to its columns.

use tidewater_aggregate::{Batch, CommonWords, Lane, StreamId, hash_lanes};

use super::{Codebook, Column, Contents, Frame, bits};
use crate::layout::gcd;
use crate::pack::Divider;

/// This many words are enough to guess at all of a lane's.
const GLANCE: usize = 16;

/// A lane's words as steps from the least of them.
struct Framed {
    frame: Frame,
    steps: Vec<u64>,
    most: u64,
}

impl Framed {
    fn of(words: &[i64]) -> Self {
        let (base, most) =
            words.iter().fold((i64::MAX, i64::MIN), |(least, most), &word| (word.min(least), word.max(most)));
        let framed = |step, steps| {
            let most = most.abs_diff(base) / step;
            Self { frame: Frame { base, step, width: (u64::BITS - most.leading_zeros()) as u8 }, steps, most }
        };
        let offsets = || words.iter().map(|word| word.wrapping_sub(base) as u64);
        let step =
            offsets().take(GLANCE).fold(0, |step, offset| if step == 1 { 1 } else { gcd(offset, step) });
        if step > 1 {
            let divider = Divider::new(step);
            let divided = framed(step, offsets().map(|offset| divider.divide(offset)).collect());
            if divided.steps.iter().fold(true, |fit, &steps| fit & (steps <= divided.most)) {
                return divided;
            }
        }
        framed(1, offsets().collect())
    }

    fn put(&self, out: &mut Vec<u8>) -> Frame {
        bits::put(out, &self.steps, self.frame.width.into());
        self.frame
    }
}

/// The lane that a block is sorted by.
struct Sorter {
    lane: usize,
    framed: Framed,
    is_hashed: bool,
    low_bits: usize,
    /// The rows, by the bits above those.
    order: Vec<u32>,
}

impl Sorter {
    /// Takes the lane that looks widest, of those that have words and no dictionary.
    fn choose(batch: &Batch, stream: StreamId, codebook: &dyn Codebook) -> Option<Self> {
        let seed = codebook.seed(stream);
        let glance = |words: &[i64]| Framed::of(&words[..words.len().min(GLANCE)]).most;
        let lanes =
            batch.lanes.iter().enumerate().filter(|(lane, _)| {
                batch.twin_of(*lane).is_none() && codebook.common(stream, *lane).is_none()
            });
        let (spread, lane, words) =
            lanes
                .filter_map(|(at, lane)| {
                    if let Lane::Words(words) = lane { Some((glance(words), at, words)) } else { None }
                })
                .max_by_key(|(spread, ..)| *spread)?;
        let hashed = |rows| {
            let mut hashes = Vec::new();
            hash_lanes(&[Lane::Words(words.slice(0, rows))], rows, seed, &mut hashes);
            hashes.into_iter().map(|hash| hash as i64).collect::<Vec<_>>()
        };
        let is_hashed = glance(&hashed(batch.rows.min(GLANCE))) < spread / 2;
        let framed = if is_hashed { Framed::of(&hashed(batch.rows)) } else { Framed::of(words) };
        // A mark for each value of the high bits costs as much as one more low bit when there are about
        // as many values as rows.
        let low_bits = (framed.most / (batch.rows as u64 * 2 / 3 + 1)).max(1).ilog2() as usize;
        let order = order_by(&framed, low_bits);
        Some(Self { lane, framed, is_hashed, low_bits, order })
    }

    fn put(&self, out: &mut Vec<u8>) -> Column {
        let Framed { frame, steps, most } = &self.framed;
        let steps: Vec<_> = self.order.iter().map(|&row| steps[row as usize]).collect();
        bits::put(out, &steps, self.low_bits);
        let marks = steps.len() + (most >> self.low_bits) as usize;
        let mut marked = vec![0u8; marks.div_ceil(8)];
        let (mut held, mut last) = (0, 0);
        for (row, steps) in steps.iter().enumerate() {
            let at = row + (steps >> self.low_bits) as usize;
            // Kept in a register, since each store would otherwise wait for the one before.
            (held, last) = (if at / 8 == last { held } else { 0 } | 1 << (at % 8), at / 8);
            marked[last] = held;
        }
        out.extend(marked);
        Column::Sorted {
            low: Frame { width: self.low_bits as u8, ..*frame },
            marks,
            is_hashed: self.is_hashed,
        }
    }
}

/// A counting sort by all but the low bits.
fn order_by(Framed { steps, most, .. }: &Framed, low_bits: usize) -> Vec<u32> {
    let mut next = vec![0u32; (most >> low_bits) as usize + 1];
    steps.iter().for_each(|steps| next[(steps >> low_bits) as usize] += 1);
    next.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
    let mut order = vec![0; steps.len()];
    for (row, steps) in (0..).zip(steps) {
        let place = &mut next[(steps >> low_bits) as usize];
        order[*place as usize] = row;
        *place += 1;
    }
    order
}

/// Appends a batch of one bucket's records, in an order of its own.
pub fn compress(batch: &Batch, stream: StreamId, codebook: &dyn Codebook, out: &mut Vec<u8>) {
    let (sorter, mut body) = (Sorter::choose(batch, stream, codebook), Vec::with_capacity(64 << 10));
    let column = |at: usize| {
        let lane = match (batch.twin_of(at), &sorter) {
            (Some(twin), _) => return Column::Twin(twin),
            (None, Some(sorter)) if sorter.lane == at => return sorter.put(&mut body),
            (None, Some(sorter)) => batch.lanes[at].take(&sorter.order),
            (None, None) => batch.lanes[at].clone(),
        };
        match (lane, codebook.common(stream, at)) {
            (Lane::Constant(word), _) => Column::Constant(word),
            (Lane::Words(words), Some(common)) => put_coded(&words, common, &mut body),
            (Lane::Words(words), None) => put_plain(&words, &mut body),
            (strings, _) if strings.string_bytes() == 0 => Column::Constant(0),
            (Lane::Bytes(strings), _) => {
                let (ends, lengths) =
                    (strings.offsets(), strings.offsets().lengths().map(|length| length as i64));
                let frame = Framed::of(&lengths.collect::<Vec<_>>()).put(&mut body);
                body.extend_from_slice(&strings.values()[ends[0] as usize..ends[batch.rows] as usize]);
                Column::Strings(frame)
            }
        }
    };
    let contents = Contents { rows: batch.rows, columns: (0..batch.lanes.len()).map(column).collect() };
    out.extend(postcard::to_stdvec(&contents).expect("plain data"));
    out.extend(body);
}

fn put_plain(words: &[i64], out: &mut Vec<u8>) -> Column {
    match Framed::of(words).put(out) {
        Frame { base, width: 0, .. } => Column::Constant(base),
        frame => Column::Plain(frame),
    }
}

fn put_coded(words: &[i64], common: &CommonWords, out: &mut Vec<u8>) -> Column {
    let rows = words.len();
    let (mut flags, mut codes, mut others) = (vec![0; rows], vec![0; rows], vec![0; rows]);
    let mut common_rows = 0;
    // With no branch, as one would go either way at random.
    for (row, (&word, flag)) in words.iter().zip(&mut flags).enumerate() {
        let code = common.code(word);
        (codes[common_rows], others[row - common_rows]) = (code, word);
        *flag = u64::from(common.word(code) == word);
        common_rows += *flag as usize;
    }
    let others = Framed::of(&others[..rows - common_rows]);
    if common_rows < rows
        && common_rows * usize::from(others.frame.width).saturating_sub(common.bits()) < rows
    {
        return put_plain(words, out);
    }
    bits::put(out, &flags, 1);
    bits::put(out, &codes[..common_rows], common.bits());
    Column::Coded { frame: others.put(out), common_rows }
}
