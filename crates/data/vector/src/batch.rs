//! Batches of records, stored by column.

use arrow::array::{Array, BinaryArray};
use arrow::buffer::{Buffer, OffsetBuffer, ScalarBuffer};
use tidewater_types::TaskError;

use crate::rows_where;

/// A batch has at most about this many rows, so that its vectors stay in the processor's cache.
pub const BATCH_ROWS: usize = 2048;
/// A batch also has at most about this many bytes of words, and as many of strings.
pub const BATCH_BYTES: usize = 256 << 10;

/// A writer keeps the batches in which a vector is this constant apart from the others of their kind, with a layout of their own.
pub const MARKER: i64 = i64::MIN + 1;

/// The index of a record kind among those of its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordKindId(pub u32);

impl RecordKindId {
    pub fn at(index: usize) -> Self {
        Self(index as u32)
    }

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A consumer of batches.
pub type BatchSink<'a> = &'a mut dyn FnMut(RecordKindId, ColumnarBatch) -> Result<(), TaskError>;

/// One physical column of a batch. It has no NULLs: where those matter, they have a vector of their own.
#[derive(Clone, Debug)]
pub enum ColumnVector {
    /// The same word in every row. Zero also stands for a vector of empty strings.
    Constant(i64),
    Words(ScalarBuffer<i64>),
    Bytes(BinaryArray),
}

impl ColumnVector {
    pub const ZERO: Self = Self::Constant(0);

    pub fn from_bits(words: Vec<u64>) -> Self {
        Self::Words(Buffer::from_vec(words).into())
    }

    pub fn is_zero(&self) -> bool {
        matches!(self, Self::Constant(0))
    }

    /// Whether both vectors are the same memory, as the vectors of `min(x)` and `max(x)` are for input rows.
    pub fn shares_buffer(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Words(a), Self::Words(b)) if a.ptr_eq(b))
    }

    pub fn words(&self, rows: usize) -> ScalarBuffer<i64> {
        match self {
            Self::Constant(word) => vec![*word; rows].into(),
            Self::Words(words) => words.clone(),
            Self::Bytes(_) => unreachable!("a vector holds words or strings, never both"),
        }
    }

    pub fn as_strings(&self) -> Option<&BinaryArray> {
        if let Self::Bytes(strings) = self { Some(strings) } else { None }
    }

    /// One row of a vector of words. It is zero in a vector of strings.
    pub fn word(&self, row: usize) -> i64 {
        match self {
            Self::Constant(word) => *word,
            Self::Words(words) => words[row],
            Self::Bytes(_) => 0,
        }
    }

    /// One row of a vector of strings.
    #[inline]
    pub fn string(&self, row: usize) -> &[u8] {
        match self {
            Self::Bytes(strings) => strings.value(row),
            _ => &[],
        }
    }

    /// Visits each string that is not empty, with its row. It is quick where there are few.
    #[inline]
    pub fn for_each_string(&self, mut visit: impl FnMut(usize, &[u8])) {
        const SKIP_ROWS: usize = 32;
        let Self::Bytes(strings) = self else { return };
        let (offsets, bytes) = (strings.value_offsets(), strings.value_data());
        for first in (0..strings.len()).step_by(SKIP_ROWS) {
            let ends = &offsets[first..=strings.len().min(first + SKIP_ROWS)];
            if ends[0] != ends[ends.len() - 1] {
                for (row, ends) in (first..).zip(ends.windows(2)).filter(|(_, ends)| ends[0] != ends[1]) {
                    visit(row, &bytes[ends[0] as usize..ends[1] as usize]);
                }
            }
        }
    }

    /// Returns the rows in which any of `vectors` has a string, in ascending order, or `None` if there are more
    /// than `max`.
    pub fn rows_with_strings(vectors: &[Self], max: usize) -> Option<Vec<u32>> {
        /// If the strings average more than this over `max` rows, they are assumed to be too many and are not
        /// counted.
        const USUAL_BYTES: usize = 32;
        if vectors.iter().map(Self::string_bytes).sum::<usize>() > max * USUAL_BYTES {
            return None;
        }
        let mut rows = Vec::new();
        for vector in vectors {
            vector.for_each_string(|row, _| rows.push(row as u32));
            rows.sort_unstable();
            rows.dedup();
            if rows.len() > max {
                return None;
            }
        }
        Some(rows)
    }

    /// Returns the rows that are neither zero nor empty, in ascending order. It may return `None` if they seem to
    /// be many, and always does if there are more than `max`.
    pub fn nonzero_rows(&self, max: usize) -> Option<Vec<u32>> {
        match self {
            Self::Constant(word) => (*word == 0).then(Vec::new),
            Self::Words(words) => rows_where(words, max, |word| word != 0),
            Self::Bytes(_) => Self::rows_with_strings(std::slice::from_ref(self), max),
        }
    }

    /// The total length of its strings.
    pub fn string_bytes(&self) -> usize {
        match self {
            Self::Bytes(strings) => (strings.offsets()[strings.len()] - strings.offsets()[0]) as usize,
            _ => 0,
        }
    }

    fn slice(&self, start: usize, rows: usize) -> Self {
        match self {
            Self::Constant(word) => Self::Constant(*word),
            Self::Words(words) => Self::Words(words.slice(start, rows)),
            Self::Bytes(strings) => Self::Bytes(strings.slice(start, rows)),
        }
    }

    pub fn take(&self, rows: &[u32]) -> Self {
        match self {
            Self::Constant(word) => Self::Constant(*word),
            Self::Words(words) => {
                let words = &words[..];
                rows.iter().map(move |&row| words[row as usize]).collect()
            }
            // If a dictionary has missed only a few strings, searching for those is faster than visiting every row.
            Self::Bytes(_)
                if self.string_bytes() < rows.len()
                    && rows.iter().zip(&rows[1..]).fold(true, |all, (a, b)| all & (a < b)) =>
            {
                let mut chosen = Vec::new();
                self.for_each_string(|row, _| {
                    chosen.extend(rows.binary_search(&(row as u32)).map(|at| (at, row)))
                });
                Self::sparse_strings(rows.len(), chosen.into_iter().map(|(at, row)| (at, self.string(row))))
            }
            Self::Bytes(strings) => Self::strings(rows.iter().map(|&row| strings.value(row as usize))),
        }
    }

    pub fn strings<'a>(strings: impl ExactSizeIterator<Item = &'a [u8]>) -> Self {
        Self::Bytes(BinaryArray::from_iter_values(strings))
    }

    /// Builds a vector whose strings are empty except in the given rows, which must be in ascending order.
    pub fn sparse_strings<'a>(rows: usize, strings: impl Iterator<Item = (usize, &'a [u8])>) -> Self {
        let mut offsets = Vec::with_capacity(rows + 1);
        let mut bytes = Vec::new();
        for (row, string) in strings {
            offsets.resize(row + 1, bytes.len() as i32);
            bytes.extend_from_slice(string);
        }
        offsets.resize(rows + 1, i32::try_from(bytes.len()).expect("a batch's strings are short"));
        Self::from_offsets(offsets, bytes)
    }

    /// Arrow checks offsets one at a time. With a few strings in each batch, that took 1% of a job.
    #[expect(unsafe_code)]
    pub fn from_offsets(offsets: Vec<i32>, bytes: Vec<u8>) -> Self {
        let ascend = offsets.iter().zip(&offsets[1..]).fold(true, |all, (start, end)| all & (start <= end));
        assert!(offsets[0] == 0 && ascend, "a string ends before it starts");
        // SAFETY: as asserted, there is an offset, none is negative, and they never fall.
        let offsets = unsafe { OffsetBuffer::new_unchecked(offsets.into()) };
        Self::Bytes(BinaryArray::new(offsets, bytes.into(), None))
    }
}

impl FromIterator<i64> for ColumnVector {
    #[inline]
    fn from_iter<I: IntoIterator<Item = i64>>(words: I) -> Self {
        Self::Words(words.into_iter().collect::<Vec<_>>().into())
    }
}

/// Records of one kind.
#[derive(Clone, Debug)]
pub struct ColumnarBatch {
    pub rows: usize,
    pub vectors: Vec<ColumnVector>,
}

impl ColumnarBatch {
    pub fn slice(&self, start: usize, rows: usize) -> Self {
        Self { rows, vectors: self.vectors.iter().map(|vector| vector.slice(start, rows)).collect() }
    }

    /// Cuts it into batches of at most `rows` rows, without copying.
    pub fn chunks(&self, rows: usize) -> impl Iterator<Item = Self> {
        (0..self.rows).step_by(rows).map(move |start| self.slice(start, rows.min(self.rows - start)))
    }

    /// Copies some rows, which must be in ascending order. Vectors that shared a buffer still do.
    pub fn take(&self, rows: &[u32]) -> Self {
        if rows.len() == self.rows {
            return self.clone();
        }
        self.map_vectors(rows.len(), |vector| vector.take(rows))
    }

    /// Copies all but a few rows, which must be in ascending order. The last rows take their places, so the others are
    /// copied in one piece.
    pub fn without(&self, removed: &[u32]) -> Self {
        if removed.is_empty() {
            return self.clone();
        }
        let rows = self.rows - removed.len();
        let (holes, beyond) = removed.split_at(removed.partition_point(|&row| (row as usize) < rows));
        let mut beyond = beyond.iter().peekable();
        let fillers = Vec::from_iter(
            (rows as u32..self.rows as u32).filter(|row| beyond.next_if(|&next| next == row).is_none()),
        );
        let moves = || holes.iter().zip(&fillers).map(|(&hole, &filler)| (hole as usize, filler as usize));
        self.map_vectors(rows, |vector| match vector {
            ColumnVector::Constant(_) => vector.clone(),
            ColumnVector::Words(words) => {
                let mut kept = words[..rows].to_vec();
                moves().for_each(|(hole, filler)| kept[hole] = words[filler]);
                ColumnVector::Words(kept.into())
            }
            ColumnVector::Bytes(_) => {
                let mut sources = Vec::from_iter(0..rows);
                moves().for_each(|(hole, filler)| sources[hole] = filler);
                let strings = sources.into_iter().map(|row| vector.string(row)).enumerate();
                ColumnVector::sparse_strings(rows, strings.filter(|(_, string)| !string.is_empty()))
            }
        })
    }

    fn map_vectors(&self, rows: usize, map: impl Fn(&ColumnVector) -> ColumnVector) -> Self {
        let mut vectors: Vec<ColumnVector> = Vec::with_capacity(self.vectors.len());
        for (index, vector) in self.vectors.iter().enumerate() {
            vectors.push(self.alias_of(index).map_or_else(|| map(vector), |alias| vectors[alias].clone()));
        }
        Self { rows, vectors }
    }

    /// Joins one or more batches of the same kind.
    pub fn concat(batches: &[Self]) -> Self {
        if let [only] = batches {
            return only.clone();
        }
        let rows = batches.iter().map(|batch| batch.rows).sum();
        let join = |(index, first): (usize, &ColumnVector)| {
            let parts = || batches.iter().map(move |batch| (&batch.vectors[index], batch.rows));
            if parts().any(|(part, _)| part.as_strings().is_some()) {
                let strings = parts().flat_map(|(part, rows)| (0..rows).map(|row| part.string(row)));
                return ColumnVector::sparse_strings(rows, strings.enumerate());
            }
            if parts().all(|(part, _)| matches!((part, first), (ColumnVector::Constant(a), ColumnVector::Constant(b)) if a == b)) {
                return first.clone();
            }
            let mut words = Vec::with_capacity(rows);
            parts().for_each(|(part, rows)| words.extend_from_slice(&part.words(rows)));
            ColumnVector::Words(words.into())
        };
        Self { rows, vectors: batches[0].vectors.iter().enumerate().map(join).collect() }
    }

    /// Returns the first earlier vector that shares this vector's buffer.
    pub fn alias_of(&self, index: usize) -> Option<usize> {
        let vector @ ColumnVector::Words(_) = &self.vectors[index] else { return None };
        self.vectors[..index].iter().position(|earlier| earlier.shares_buffer(vector))
    }

    /// Estimates the bytes that one of these records takes as a group in a hash table.
    pub fn group_bytes(&self) -> usize {
        16 + 8 * self.vectors.iter().filter(|vector| !vector.is_zero()).count()
            + self.string_bytes() / self.rows.max(1)
    }

    pub fn string_bytes(&self) -> usize {
        self.vectors.iter().map(ColumnVector::string_bytes).sum()
    }
}
