//! Decoding rows into lanes, and gathering the rows of many blocks into one batch.

use arrow::array::BinaryArray;
use arrow::buffer::OffsetBuffer;
use tidewater_types::TaskError;

use crate::chunk::Chunk;
use crate::layout::{Field, mask};
use crate::{Batch, Block, Corrupt, Emit, Lane, Layout, Permutation, StreamId, copy_string};

const MIXED_LANE: Corrupt = Corrupt("a lane holds both words and strings");

/// Gathers rows of one stream, up to a limit. Lanes that are constant, or twins, in every block stay so.
pub struct Decoder {
    lanes: Vec<Gathering>,
    rows: usize,
    string_bytes: usize,
    max_rows: usize,
    /// A limit on the batch's words, and again on its strings.
    max_bytes: usize,
    stream: StreamId,
    chunk: Chunk,
    /// The lanes to which the block in hand adds anything.
    growing: Vec<usize>,
    numbers: Vec<u64>,
    /// Where the next string of each of the chunk's rows starts.
    string_starts: Vec<usize>,
}

enum Gathering {
    Constant(i64),
    Twin(usize),
    Words(Vec<u64>),
    /// The offsets start with a zero, as Arrow's do.
    Bytes {
        offsets: Vec<i32>,
        bytes: Vec<u8>,
    },
}

impl Decoder {
    pub fn new(max_rows: usize, max_bytes: usize) -> Self {
        Self {
            lanes: Vec::new(),
            rows: 0,
            string_bytes: 0,
            max_rows,
            max_bytes,
            stream: StreamId(0),
            chunk: Chunk::default(),
            growing: Vec::new(),
            numbers: Vec::new(),
            string_starts: Vec::new(),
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

    /// Moves rows from the front of `block`, until it is empty or the batch is full.
    pub fn gather(&mut self, block: &mut Block) -> Result<(), Corrupt> {
        let layout = &**block.layout;
        let full = (self.max_bytes / (8 * layout.body.used_lanes.max(1))).clamp(1, self.max_rows);
        let mut is_first = true;
        while !block.is_empty() && self.rows < full && self.string_bytes < self.max_bytes {
            if std::mem::take(&mut is_first) {
                self.adopt(layout)?;
            }
            let whole = *block;
            if layout.has_strings() {
                let room = self.max_bytes - self.string_bytes;
                self.string_bytes +=
                    self.chunk.load_with_strings(block, full - self.rows, room, &mut self.string_starts)?;
            } else {
                self.chunk.load(block, full - self.rows)?;
            }
            self.append_chunk(&whole, full)?;
            self.rows += self.chunk.rows;
        }
        Ok(())
    }

    /// Finds the lanes to which a layout's rows add anything. A sum of doubles has dozens to which they do not.
    fn adopt(&mut self, layout: &Layout) -> Result<(), Corrupt> {
        let fields = &layout.body.fields;
        if self.rows == 0 {
            self.lanes.clear();
            self.lanes.extend(fields.iter().map(|(field, _)| Gathering::starting_with(*field)));
        } else if self.lanes.len() != fields.len() {
            return Err(Corrupt("blocks of one stream differ in their lanes"));
        }
        let is_growing = |&lane: &usize| match (fields[lane].0, &self.lanes[lane]) {
            (Field::Constant(word), Gathering::Constant(held)) => word != *held,
            (Field::Twin(twin), Gathering::Twin(held)) => twin != *held,
            _ => true,
        };
        self.growing.clear();
        self.growing.extend((0..fields.len()).filter(is_growing));
        Ok(())
    }

    /// Appends the chunk's rows, which came from the front of `block`, to lanes that will reach `full` rows.
    fn append_chunk(&mut self, block: &Block, full: usize) -> Result<(), Corrupt> {
        for index in 0..self.growing.len() {
            let lane = self.growing[index];
            if let (Field::Length(_), _) | (Field::ZERO, Gathering::Bytes { .. }) =
                (block.layout.body.fields[lane].0, &self.lanes[lane])
            {
                self.append_strings(lane, block)?;
                continue;
            }
            let mut words = self.take_words(lane)?;
            words.reserve_exact(full - self.rows);
            self.append_words(lane, block, &mut words)?;
            self.lanes[lane] = Gathering::Words(words);
        }
        Ok(())
    }

    /// The words gathered so far in a lane, written out in full.
    fn take_words(&mut self, lane: usize) -> Result<Vec<u64>, Corrupt> {
        let mut source = lane;
        while let Gathering::Twin(twin) = self.lanes[source] {
            source = twin;
        }
        Ok(match &mut self.lanes[source] {
            Gathering::Words(words) if source == lane => std::mem::take(words),
            Gathering::Words(words) => words[..self.rows].to_vec(),
            Gathering::Constant(word) => vec![*word as u64; self.rows],
            _ => return Err(MIXED_LANE),
        })
    }

    fn append_words(&mut self, lane: usize, block: &Block, words: &mut Vec<u64>) -> Result<(), Corrupt> {
        let Self { chunk, numbers, .. } = self;
        let layout = &**block.layout;
        let preset = || layout.preset.as_ref().expect("a layout with such a field has a preset");
        let (field, at) = layout.body.fields[lane];
        let at = layout.body_start + at;
        match field {
            Field::Constant(word) => words.resize(self.rows + chunk.rows, word as u64),
            Field::Twin(twin) => match &self.lanes[twin] {
                Gathering::Words(others) => words.extend_from_slice(&others[self.rows..]),
                Gathering::Constant(word) => words.resize(self.rows + chunk.rows, *word as u64),
                _ => return Err(MIXED_LANE),
            },
            Field::Fixed(_) | Field::Drifting(..) => append_unclassed(chunk, layout, lane, words),
            Field::Classed(frame, [a, b, c]) => {
                chunk.get_classed::<false>([a, b, c, frame.width], frame.early_base(), words, numbers);
                frame.scale(&mut words[self.rows..]);
            }
            Field::Ranked(frame, [a, b, c]) => {
                // A row without a rank gets the commonest word added all the same, so that is taken off first.
                let dictionary = preset().dictionary(lane);
                let base = (frame.base as u64).wrapping_sub(dictionary.commonest());
                chunk.get_classed::<true>([a, b, c, frame.width], base, words, numbers);
                dictionary.add_words(numbers, &mut words[self.rows..]);
            }
            Field::Hashed(frame) => {
                let upper = layout.upper_hash(block.bucket);
                let permutation = Permutation::new(preset().seed, frame.width);
                let lower_bits = field.fixed_width();
                let number =
                    move |head, lower| permutation.undo(u64::from(upper(head)) << lower_bits | lower);
                chunk.get(at, lower_bits, words, move |head, lower| {
                    number(head, lower).wrapping_add(frame.base as u64)
                });
            }
            Field::Length(_) => unreachable!("a lane holds words or strings, never both"),
        }
        Ok(())
    }

    fn append_strings(&mut self, lane: usize, block: &Block) -> Result<(), Corrupt> {
        if let Gathering::Constant(0) = self.lanes[lane] {
            self.lanes[lane] = Gathering::Bytes { offsets: vec![0; 1 + self.rows], bytes: Vec::new() };
        }
        let Gathering::Bytes { offsets, bytes } = &mut self.lanes[lane] else { return Err(MIXED_LANE) };
        let (Field::Length(width), at) = block.layout.body.fields[lane] else {
            offsets.resize(offsets.len() + self.chunk.rows, bytes.len() as i32);
            return Ok(());
        };
        self.numbers.clear();
        self.chunk.get(at, width.into(), &mut self.numbers, |_, length| length);
        let first = offsets.len() - 1;
        let mut end = bytes.len();
        offsets.extend(self.numbers.iter().map(|&length| {
            end += length as usize;
            end as i32
        }));
        bytes.resize(end, 0);
        // Strings lie in the order of their lanes, so each lane moves every row's start on.
        for (ends, start) in offsets[first..].windows(2).zip(&mut self.string_starts) {
            let string = &mut bytes[ends[0] as usize..ends[1] as usize];
            copy_string(&block.rows[*start..][..string.len()], string);
            *start += string.len();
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
                Gathering::Words(words) => Lane::from_bits(words),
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
            Field::Length(_) => Self::Constant(0),
            _ => Self::Words(Vec::new()),
        }
    }
}

/// Appends the words of a lane that is fixed or drifting. Unlike classed ones, it can be read without the others.
pub fn append_unclassed(chunk: &Chunk, layout: &Layout, lane: usize, words: &mut Vec<u64>) {
    let (field, at) = layout.body.fields[lane];
    let at = layout.body_start + at;
    let filled = words.len();
    match field {
        Field::Fixed(frame) => {
            let base = frame.early_base();
            chunk.get(at, frame.width.into(), words, move |_, number| number.wrapping_add(base));
            frame.scale(&mut words[filled..]);
        }
        Field::Drifting(frame, low_bits) => {
            let (window, window_at) = layout.window_of(lane);
            let mask = mask(window.width.into());
            let base = frame.early_base().wrapping_add(window.start << low_bits);
            let word =
                move |head: u64, low: u64| ((head >> window_at & mask) << low_bits | low).wrapping_add(base);
            chunk.get(at, low_bits.into(), words, word);
            frame.scale(&mut words[filled..]);
        }
        _ => unreachable!("a field of another kind"),
    }
}
