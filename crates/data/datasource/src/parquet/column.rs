//! One column of a slice: from chunk to chunk, and from page to page.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use parquet::basic::Type;

use super::convert::{check_precision, decimal_from_bytes};
use super::encodings::{Encoded, PLAIN, PLAIN_DICTIONARY, RLE};
use super::footer::{Chunk, Leaf};
use super::hybrid::Presence;
use super::inflate::{Codec, Page};
use super::thrift::{Kind, Thrift, required};
use super::values::{Rows, Values, values_for};
use crate::budget::Budget;
use crate::lane::Lane;
use crate::schema::stored_type;
use crate::stream::{Stream, ends_early};
use crate::trouble::{Result, Trouble, corrupt};

/// Rows that share a page with wanted ones are decoded and dropped, this many at a time.
const SKIP_STEP_ROWS: u64 = 1024;

pub(super) struct Column {
    leaf: Leaf,
    logical: DataType,
    chunks: Box<dyn Iterator<Item = Chunk> + Send>,
    /// What is left of the current chunk, after the current page.
    chunk: Chunk,
    /// Whether the file's writer compressed version 2 pages whatever their headers say.
    always_compressed: bool,
    page: Page,
    checksum: Option<u32>,
    presence: Option<Presence>,
    encoded: Encoded,
    values: Box<dyn Values>,
    /// Rows whose presence has been read, and whose values have not.
    marked: Rows,
    /// The page's rows after those.
    unmarked: usize,
    /// Values that were decoded ahead, or for a batch that a wider column then cut short.
    surplus: Option<ArrayRef>,
    /// Rows to pass over before the next that is read.
    rows_to_skip: u64,
    /// The bytes of the largest dictionary so far.
    pub largest_dictionary: usize,
}

impl Column {
    pub fn new(
        leaf: Leaf,
        logical: &DataType,
        chunks: impl Iterator<Item = Chunk> + Clone + Send + 'static,
        always_compressed: bool,
        lane: Lane,
        share: usize,
        budget: &Budget,
    ) -> Result<Self> {
        // The window is taken now, before any column's dictionary can have the memory.
        let mut page = Page::new(lane, budget.clone());
        page.make_room(chunks.clone().map(|chunk| chunk.inflated_size).max().unwrap_or(0))?;
        Ok(Self {
            values: values_for(&leaf, &stored_type(logical), share, budget)?,
            leaf,
            logical: logical.clone(),
            chunks: Box::new(chunks),
            chunk: Chunk { bytes: 0..0, codec: Codec::None, inflated_size: 0, dictionary_size: 0, rows: 0 },
            always_compressed,
            page,
            checksum: None,
            presence: None,
            encoded: Encoded::Plain,
            marked: Rows { count: 0, nulls: None },
            unmarked: 0,
            surplus: None,
            rows_to_skip: 0,
            largest_dictionary: 0,
        })
    }

    /// Passes over some rows. Nothing is done until a row is wanted, so whole pages and chunks are never read.
    pub fn skip(&mut self, rows: u64) {
        self.rows_to_skip += rows;
    }

    /// Takes a step towards the next row that is wanted.
    fn skip_some(&mut self) -> Result<()> {
        let in_page = (self.marked.count + self.unmarked) as u64;
        if self.surplus.is_some() || in_page > self.rows_to_skip {
            let mut array = self.read(self.rows_to_skip.min(SKIP_STEP_ROWS) as usize)?;
            let count = self.rows_to_skip.min(array.len() as u64);
            self.keep_surplus(&mut array, count as usize);
            self.rows_to_skip -= count;
            return Ok(());
        }
        if in_page == 0 {
            return self.next_page();
        }
        self.rows_to_skip -= in_page;
        self.marked = Rows { count: 0, nulls: None };
        self.unmarked = 0;
        self.end_page()
    }

    /// How many rows it can give without starting another page. It must have rows left.
    pub fn ready(&mut self) -> Result<usize> {
        while self.rows_to_skip > 0 {
            self.skip_some()?;
        }
        if let Some(surplus) = &self.surplus {
            return Ok(surplus.len());
        }
        while self.marked.count + self.unmarked == 0 {
            self.next_page()?;
        }
        Ok(if self.marked.count > 0 { self.marked.count } else { self.unmarked })
    }

    /// At least one row, and usually `count`, which is no more than is [`Column::ready`].
    pub fn read(&mut self, mut count: usize) -> Result<ArrayRef> {
        if let Some(surplus) = self.surplus.take() {
            return Ok(surplus);
        }
        if self.marked.count == 0 {
            if self.values.reads_in_bulk() {
                let width = self.logical.primitive_width().unwrap_or(0).max(size_of::<u64>());
                count = count.max(self.page.budget.decode_ahead / width).min(self.unmarked);
            }
            let nulls = self.presence.as_mut().map_or(Ok(None), |presence| presence.read(count))?;
            (self.marked, self.unmarked) = (Rows { count, nulls }, self.unmarked - count);
        }
        let array = self.values.read(&mut self.page, &mut self.encoded, &self.marked)?;
        self.marked.count -= array.len();
        self.marked.nulls = self.marked.nulls.take().map(|nulls| nulls.slice(array.len(), self.marked.count));
        if self.marked.count + self.unmarked == 0 {
            self.end_page()?;
        }
        let array = self.as_logical(array)?;
        check_precision(&array)?;
        match self.leaf.rebase {
            Some(rebase) => rebase.apply(array),
            None => Ok(array),
        }
    }

    /// Cuts what was just read to `count` rows, and keeps the rest for the next batch.
    pub fn keep_surplus(&mut self, array: &mut ArrayRef, count: usize) {
        if array.len() > count {
            self.surplus = Some(array.slice(count, array.len() - count));
            *array = array.slice(0, count);
        }
    }

    fn as_logical(&self, array: ArrayRef) -> Result<ArrayRef> {
        match &self.logical {
            DataType::Decimal128(..) if self.leaf.width.is_none() => {
                let bytes = cast(&array, &DataType::Binary).map_err(corrupt)?;
                let numbers =
                    bytes.as_binary::<i32>().iter().map(|one| one.map(decimal_from_bytes).transpose());
                let numbers: Decimal128Array = numbers.collect::<Result<_>>()?;
                Ok(Arc::new(numbers.with_data_type(self.logical.clone())))
            }
            logical if stored_type(logical) != *logical => cast(&array, logical).map_err(corrupt),
            _ => Ok(array),
        }
    }

    fn next_page(&mut self) -> Result<()> {
        if self.chunk.rows == 0 {
            self.chunk = self.chunks.next().ok_or_else(ends_early)?;
            self.values.forget_dictionary();
        }
        if self.rows_to_skip >= self.chunk.rows {
            self.rows_to_skip -= std::mem::take(&mut self.chunk.rows);
            return Ok(());
        }
        let lane = &mut self.page.lane;
        lane.enter(self.chunk.bytes.clone())?;
        let header = Header::read(lane)?;
        let body = lane.rest().start..lane.rest().start + header.packed_size;
        if body.end > self.chunk.bytes.end {
            return Err(corrupt("a page runs past its column chunk"));
        }
        self.chunk.bytes.start = body.end;
        // The chunk has more rows than are to be skipped, so such a page is not its last.
        if let Contents::Data(Data { rows: rows @ 1.., .. }) = header.contents
            && rows as u64 <= self.rows_to_skip
        {
            self.rows_to_skip -= rows as u64;
            self.chunk.rows -= rows as u64;
            return Ok(());
        }
        lane.enter(body)?;
        (self.checksum, lane.checksum) = (header.checksum, header.checksum.map(|_| crc32fast::Hasher::new()));
        match header.contents {
            Contents::Dictionary { count, encoding } => self.load_dictionary(header.size, count, encoding)?,
            Contents::Data(data) => self.start_data(header.size, &data)?,
            Contents::Other => {}
        }
        if self.unmarked == 0 { self.end_page() } else { Ok(()) }
    }

    fn load_dictionary(&mut self, size: usize, count: usize, encoding: u64) -> Result<()> {
        if !matches!(encoding, PLAIN | PLAIN_DICTIONARY) || count > size / self.leaf.width.unwrap_or(4).max(1)
        {
            return Err(corrupt("a dictionary has a bad header"));
        }
        if self.leaf.physical == Type::BOOLEAN {
            return Err(Trouble::Unsupported("a dictionary of booleans".into()));
        }
        self.largest_dictionary = self.largest_dictionary.max(size);
        self.page.start(self.chunk.codec, size)?;
        self.values.load_dictionary(&mut self.page, count)
    }

    fn start_data(&mut self, size: usize, data: &Data) -> Result<()> {
        let rows_left = self.chunk.rows.checked_sub(data.rows as u64);
        self.chunk.rows = rows_left.ok_or_else(too_many_rows)?;
        let (budget, page) = (&self.page.budget.clone(), &mut self.page);
        match data.levels {
            Levels::Within { encoding } => {
                page.start(self.chunk.codec, size)?;
                if self.leaf.is_optional && encoding != RLE {
                    return Err(Trouble::Unsupported(format!("encoding {encoding} of NULLs")));
                } else if self.leaf.is_optional {
                    let length = u32::from_le_bytes(page.array()?) as usize;
                    self.presence = Some(Presence::load(page, length.min(page.left()), budget)?);
                }
            }
            Levels::Before { repetition, definition, is_compressed } => {
                let size = size.checked_sub(repetition + definition).ok_or_else(ends_early)?;
                page.lane.skip(repetition)?;
                let presence = Presence::load(&mut page.lane, definition, budget)?;
                self.presence = self.leaf.is_optional.then_some(presence);
                let codec =
                    if is_compressed || self.always_compressed { self.chunk.codec } else { Codec::None };
                page.start(codec, size)?;
            }
        }
        self.encoded = Encoded::start(data.encoding, &self.leaf, data.rows, page)?;
        self.unmarked = data.rows;
        Ok(())
    }

    /// Earlier rows of the page have been handed out by now, but a task that fails keeps nothing.
    fn end_page(&mut self) -> Result<()> {
        (self.presence, self.encoded) = (None, Encoded::Plain);
        let lane = &mut self.page.lane;
        lane.skip((lane.rest().end - lane.rest().start) as usize)?;
        if lane.checksum.take().map(crc32fast::Hasher::finalize) != self.checksum {
            return Err(corrupt("a page does not match its checksum"));
        }
        if self.chunk.rows == 0 { self.check_no_rows_follow() } else { Ok(()) }
    }

    /// If the chunk has more rows after its row group's last, then one of the counts is wrong, and the
    /// columns may not line up. Trailing bytes that are not a page are only padding.
    fn check_no_rows_follow(&mut self) -> Result<()> {
        let lane = &mut self.page.lane;
        let mut rest = self.chunk.bytes.clone();
        while !rest.is_empty() {
            lane.enter(rest.clone())?;
            match Header::read(lane) {
                Ok(Header { contents: Contents::Data(Data { rows: 1.., .. }), .. }) => {
                    return Err(too_many_rows());
                }
                Ok(header) => rest.start = lane.rest().start + header.packed_size,
                Err(Trouble::Corrupt(_)) => break,
                Err(other) => return Err(other),
            }
        }
        Ok(())
    }
}

fn too_many_rows() -> Trouble {
    corrupt("a column chunk has more rows than its row group")
}

struct Header {
    size: usize,
    packed_size: u64,
    checksum: Option<u32>,
    contents: Contents,
}

enum Contents {
    Dictionary { count: usize, encoding: u64 },
    Data(Data),
    Other,
}

struct Data {
    rows: usize,
    encoding: u64,
    levels: Levels,
}

/// Where a page marks its NULLs: the first version compresses the marks, and the second does not.
enum Levels {
    Within { encoding: u64 },
    Before { repetition: usize, definition: usize, is_compressed: bool },
}

impl Header {
    fn read(lane: &mut Lane) -> Result<Self> {
        let mut own = [None; 5];
        // Each type of page has a nested header in a field of its own.
        let mut data = [None; 8];
        let mut dictionary = [None; 8];
        let mut data_v2 = [None; 8];
        lane.fields(|lane, id, kind| match (id, kind) {
            (1..=4, _) => lane.zigzag().map(|number| own[id as usize] = Some(number)),
            (5, Kind::STRUCT) => lane.numbers().map(|numbers| data = numbers),
            (7, Kind::STRUCT) => lane.numbers().map(|numbers| dictionary = numbers),
            (8, Kind::STRUCT) => lane.numbers().map(|numbers| data_v2 = numbers),
            _ => lane.pass(kind),
        })?;
        // Each of these is an `i32` in a sound file.
        let size =
            |number: Option<i64>| required(number.filter(|&n| n <= i32::MAX.into())).map(|n| n as usize);
        let [_, page_type, inflated, packed, checksum] = own;
        let contents = match required(page_type)? {
            0 => {
                let [_, rows, encoding, levels, ..] = data;
                let levels = Levels::Within { encoding: required(levels)? };
                Contents::Data(Data { rows: size(rows)?, encoding: required(encoding)?, levels })
            }
            2 => {
                let [_, count, encoding, ..] = dictionary;
                Contents::Dictionary { count: size(count)?, encoding: required(encoding)? }
            }
            3 => {
                let [_, rows, _, _, encoding, definition, repetition, compressed] = data_v2;
                let (repetition, definition) = (size(repetition)?, size(definition)?);
                let levels = Levels::Before { repetition, definition, is_compressed: compressed != Some(0) };
                Contents::Data(Data { rows: size(rows)?, encoding: required(encoding)?, levels })
            }
            _ => Contents::Other,
        };
        let checksum = checksum.map(|sum| sum as u32);
        Ok(Self { size: size(inflated)?, packed_size: size(packed)? as u64, checksum, contents })
    }
}
