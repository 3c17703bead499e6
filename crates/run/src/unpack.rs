//! Unpacking rows into lanes, and gathering the rows of many blocks into one batch.

use arrow::array::BinaryArray;
use arrow::buffer::OffsetBuffer;
use tidewater_model::TaskError;
use tidewater_record::{Batch, Emit, Lane, StreamId, copy_string};

use crate::block::{Block, Corrupt};
use crate::layout::{Field, Layout};

/// Gathers rows of one stream, up to a limit. Lanes that are constant, or twins, in every block stay so.
pub struct Unpacker {
    lanes: Vec<Gathering>,
    rows: usize,
    string_bytes: usize,
    most_rows: usize,
    /// A limit on the batch's words, and again on its strings.
    most_bytes: usize,
    stream: StreamId,
    /// Where each row of the block in hand starts, when rows differ in length.
    starts: Vec<usize>,
}

enum Gathering {
    Constant(i64),
    Twin(usize),
    Words(Vec<i64>),
    /// The offsets start with a zero, as Arrow's do.
    Bytes {
        offsets: Vec<i32>,
        bytes: Vec<u8>,
    },
}

/// The `width` bits from bit `at` of the row that starts at byte `start`.
#[inline(always)]
fn bits(padded: &[u8], start: usize, at: usize, width: usize) -> u64 {
    let word = u64::from_le_bytes(padded[start + at / 8..][..8].try_into().expect("eight bytes"));
    (word >> (at % 8)) & (u64::MAX >> (64 - width))
}

impl Unpacker {
    pub fn new(most_rows: usize, most_bytes: usize) -> Self {
        Self {
            lanes: Vec::new(),
            rows: 0,
            string_bytes: 0,
            most_rows,
            most_bytes,
            stream: StreamId(0),
            starts: Vec::new(),
        }
    }

    /// Gathers a block of any stream, and emits each batch that is full or whose stream has ended.
    pub fn feed(&mut self, mut block: Block, emit: Emit) -> Result<(), TaskError> {
        if block.stream != self.stream {
            self.flush(emit)?;
            self.stream = block.stream;
        }
        loop {
            self.gather(&mut block)?;
            if block.is_empty() {
                return Ok(());
            }
            self.flush(emit)?;
        }
    }

    pub fn flush(&mut self, emit: Emit) -> Result<(), TaskError> {
        self.take().map_or(Ok(()), |batch| emit(self.stream, batch))
    }

    /// How many rows like these make a full batch.
    fn full(&self, layout: &Layout) -> usize {
        (self.most_bytes / (8 * layout.used_lanes().max(1))).clamp(1, self.most_rows)
    }

    /// Moves rows from the front of `block`, until it is empty or the batch is full.
    pub fn gather(&mut self, block: &mut Block) -> Result<(), Corrupt> {
        if block.is_compressed() {
            return Err(Corrupt("a block is compressed where none should be"));
        }
        let (layout, full) = (block.layout, self.full(block.layout));
        let (rows, bytes) = self.measure(block)?;
        if rows == 0 {
            return Ok(());
        }
        if self.rows == 0 {
            self.lanes = layout.fields.iter().map(|(field, _)| Gathering::starting_with(*field)).collect();
        } else if self.lanes.len() != layout.fields.len() {
            return Err(Corrupt("blocks of one stream differ in their lanes"));
        }
        // Strings lie in the order of their lanes, so each lane moves every row's cursor on.
        let mut cursors: Vec<_> = self.starts.iter().map(|start| start + layout.row_bytes).collect();
        for (lane, &(field, at)) in layout.fields.iter().enumerate() {
            match (field, &self.lanes[lane]) {
                (Field::Constant(word), Gathering::Constant(held)) if word == *held => {}
                (Field::Twin(twin), Gathering::Twin(held)) if twin == *held => {}
                (Field::Length { .. }, _) | (Field::Constant(0), Gathering::Bytes { .. }) => {
                    self.gather_strings(lane, block, rows, &mut cursors)?;
                }
                _ => {
                    let mut words = self.take_words(lane)?;
                    words.reserve_exact(full - self.rows);
                    let (field, at) =
                        if let Field::Twin(twin) = field { layout.fields[twin] } else { (field, at) };
                    self.extend_words(&mut words, field, at, block, rows);
                    self.lanes[lane] = Gathering::Words(words);
                }
            }
        }
        self.rows += rows;
        block.padded = &block.padded[bytes..];
        Ok(())
    }

    /// How many of the block's rows there is room for, and their size.
    fn measure(&mut self, block: &Block) -> Result<(usize, usize), Corrupt> {
        let (layout, length) = (block.layout, block.rows().len());
        let room = self.full(layout).saturating_sub(self.rows);
        let cut_short = Corrupt("a block ends within a row");
        let lengths: Vec<_> = layout.lengths().collect();
        self.starts.clear();
        if lengths.is_empty() {
            let rows = (length / layout.row_bytes).min(room);
            return if length % layout.row_bytes == 0 {
                Ok((rows, rows * layout.row_bytes))
            } else {
                Err(cut_short)
            };
        }
        let mut start = 0;
        while start < length && self.starts.len() < room && self.string_bytes < self.most_bytes {
            if start + layout.row_bytes > length {
                return Err(cut_short);
            }
            let strings: u64 = lengths.iter().map(|&(width, at)| bits(block.padded, start, at, width)).sum();
            self.starts.push(start);
            self.string_bytes += strings as usize;
            start += layout.row_bytes + strings as usize;
        }
        if start <= length { Ok((self.starts.len(), start)) } else { Err(cut_short) }
    }

    /// The words gathered so far in a lane, written out in full.
    fn take_words(&mut self, lane: usize) -> Result<Vec<i64>, Corrupt> {
        let mut source = lane;
        while let Gathering::Twin(twin) = self.lanes[source] {
            source = twin;
        }
        Ok(match &mut self.lanes[source] {
            Gathering::Words(words) if source == lane => std::mem::take(words),
            Gathering::Words(words) => words[..self.rows].to_vec(),
            Gathering::Constant(word) => vec![*word; self.rows],
            _ => return Err(Corrupt("a lane holds both words and strings")),
        })
    }

    #[inline(never)]
    fn extend_words(&self, words: &mut Vec<i64>, field: Field, at: usize, block: &Block, rows: usize) {
        let (base, step, width) = match field {
            Field::Bits { base, step, width } => (base, step, usize::from(width)),
            Field::Constant(word) => return words.resize(words.len() + rows, word),
            Field::Twin(_) | Field::Length { .. } => unreachable!("a twin is of bits or of a constant"),
        };
        let word = |bits: u64| base.wrapping_add(bits.wrapping_mul(step) as i64);
        if !self.starts.is_empty() {
            return words.extend(self.starts.iter().map(|&start| word(bits(block.padded, start, at, width))));
        }
        let fields = block.fields(at, width, rows);
        match step {
            1 => words.extend(fields.map(|field| base.wrapping_add(field as i64))),
            _ => words.extend(fields.map(word)),
        }
    }

    fn gather_strings(
        &mut self,
        lane: usize,
        block: &Block,
        rows: usize,
        cursors: &mut [usize],
    ) -> Result<(), Corrupt> {
        if let Gathering::Constant(0) = self.lanes[lane] {
            self.lanes[lane] = Gathering::Bytes { offsets: vec![0; 1 + self.rows], bytes: Vec::new() };
        }
        let Gathering::Bytes { offsets, bytes } = &mut self.lanes[lane] else {
            return Err(Corrupt("a lane holds both words and strings"));
        };
        let (Field::Length { width }, at) = block.layout.fields[lane] else {
            offsets.resize(offsets.len() + rows, bytes.len() as i32);
            return Ok(());
        };
        let first = offsets.len() - 1;
        let mut end = bytes.len();
        offsets.extend(self.starts.iter().map(|&start| {
            end += bits(block.padded, start, at, width.into()) as usize;
            end as i32
        }));
        bytes.resize(end, 0);
        for (ends, cursor) in offsets[first..].windows(2).zip(cursors) {
            let string = &mut bytes[ends[0] as usize..ends[1] as usize];
            copy_string(&block.padded[*cursor..][..string.len()], string);
            *cursor += string.len();
        }
        Ok(())
    }

    /// The rows gathered so far, if there are any.
    pub fn take(&mut self) -> Option<Batch> {
        let rows = std::mem::take(&mut self.rows);
        self.string_bytes = 0;
        let mut lanes: Vec<Lane> = Vec::with_capacity(self.lanes.len());
        for lane in self.lanes.drain(..) {
            lanes.push(match lane {
                Gathering::Constant(word) => Lane::Constant(word),
                Gathering::Twin(twin) => lanes[twin].clone(),
                Gathering::Words(words) => Lane::Words(words.into()),
                Gathering::Bytes { offsets, bytes } => {
                    Lane::Bytes(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), None))
                }
            });
        }
        (rows > 0).then_some(Batch { rows, lanes })
    }
}

impl Gathering {
    fn starting_with(field: Field) -> Self {
        match field {
            Field::Constant(word) => Self::Constant(word),
            Field::Twin(twin) => Self::Twin(twin),
            Field::Bits { .. } => Self::Words(Vec::new()),
            Field::Length { .. } => Self::Constant(0),
        }
    }
}
