//! Reads one leaf column of a slice, through its column chunks and their pages. Within a list, each level counts as a row here.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use parquet::basic::Type;
use tidewater_fileio::{ByteStream, RangeReader, Result, ScanError, ScanMemory, corrupt, unexpected_eof};

use super::codec::Codec;
use super::convert::{check_precision, decimal_from_bytes, wide_decimal_from_bytes};
use super::encodings::{PLAIN, PLAIN_DICTIONARY, RLE, ValueEncoding};
use super::footer::ColumnChunk;
use super::levels::LevelReader;
use super::page::PageStream;
use super::page_header::{DataPageHeader, LevelLayout, PageHeader, PageType};
use super::projection::ProjectedColumn;
use super::rle::DefinitionLevels;
use super::schema::LeafColumn;
use super::values::{PageRows, ValueDecoder, value_decoder};
use crate::types::stored_type;
use crate::widening::convert;

/// Rows that share a page with wanted ones are decoded and dropped, this many at a time.
const SKIP_STEP_ROWS: u64 = 1024;

pub(super) struct ColumnReader {
    leaf: LeafColumn,
    logical: DataType,
    converted: Option<DataType>,
    chunks: Box<dyn Iterator<Item = ColumnChunk> + Send>,
    /// What is left of the current chunk, after the current page.
    chunk: ColumnChunk,
    /// Whether the file's writer compressed version 2 pages whatever their headers say.
    always_compressed: bool,
    page: PageStream,
    checksum: Option<u32>,
    definition_levels: Option<DefinitionLevels>,
    encoding_state: ValueEncoding,
    values: Box<dyn ValueDecoder>,
    /// The rows whose definition levels have been read, but not their values.
    with_levels: PageRows,
    /// The number of the page's rows whose definition levels have not been read.
    without_levels: usize,
    /// Values that were decoded ahead, or for a batch that a wider column then cut short.
    excess: Option<ArrayRef>,
    /// The number of rows to skip before the next read.
    rows_to_skip: u64,
    /// The bytes of the largest dictionary so far.
    pub largest_dictionary: usize,
    /// For a leaf of a nested column, the levels of the values that have been decoded.
    pub levels: Option<Box<LevelReader>>,
}

impl ColumnReader {
    pub fn new(
        column: &ProjectedColumn,
        chunks: impl Iterator<Item = ColumnChunk> + Clone + Send + 'static,
        always_compressed: bool,
        reader: RangeReader,
        max_batch_bytes: usize,
        budget: &ScanMemory,
    ) -> Result<Self> {
        let ProjectedColumn { leaf, decoded: logical, converted } = column.clone();
        // The window is reserved now, before any column's dictionary can take the memory.
        let mut page = PageStream::new(reader, budget.clone());
        page.ensure_capacity(chunks.clone().map(|chunk| chunk.uncompressed_size).max().unwrap_or(0))?;
        Ok(Self {
            values: value_decoder(&leaf, &stored_type(&logical), max_batch_bytes, budget)?,
            leaf,
            logical,
            converted,
            chunks: Box::new(chunks),
            chunk: ColumnChunk {
                bytes: 0..0,
                codec: Codec::Uncompressed,
                uncompressed_size: 0,
                dictionary_size: 0,
                rows: 0,
                values: 0,
            },
            always_compressed,
            page,
            checksum: None,
            definition_levels: None,
            encoding_state: ValueEncoding::Plain,
            with_levels: PageRows { count: 0, nulls: None },
            without_levels: 0,
            excess: None,
            rows_to_skip: 0,
            largest_dictionary: 0,
            levels: None,
        })
    }

    /// Skips rows lazily, so that whole pages and chunks are never read if none of their rows is wanted.
    pub fn skip(&mut self, rows: u64) {
        self.rows_to_skip += rows;
    }

    /// Skips some of the rows that are to be skipped.
    fn skip_some(&mut self) -> Result<()> {
        let in_page = (self.with_levels.count + self.without_levels) as u64;
        if self.excess.is_some() || in_page > self.rows_to_skip {
            let mut array = self.read(self.rows_to_skip.min(SKIP_STEP_ROWS) as usize)?;
            let count = self.rows_to_skip.min(array.len() as u64);
            self.push_back_excess(&mut array, count as usize);
            self.rows_to_skip -= count;
            return Ok(());
        }
        if in_page == 0 {
            return self.next_page();
        }
        self.rows_to_skip -= in_page;
        self.with_levels = PageRows { count: 0, nulls: None };
        self.without_levels = 0;
        self.end_page()
    }

    /// Returns how many rows it can read without starting another page. The column must have rows left.
    pub fn available_rows(&mut self) -> Result<usize> {
        while self.rows_to_skip > 0 {
            self.skip_some()?;
        }
        if let Some(excess) = &self.excess {
            return Ok(excess.len());
        }
        while self.with_levels.count + self.without_levels == 0 {
            self.next_page()?;
        }
        Ok(if self.with_levels.count > 0 { self.with_levels.count } else { self.without_levels })
    }

    /// Reads at least one row, and usually `count`, which must not exceed [`ColumnReader::available_rows`].
    pub fn read(&mut self, mut count: usize) -> Result<ArrayRef> {
        if let Some(excess) = self.excess.take() {
            return Ok(excess);
        }
        if self.with_levels.count == 0 {
            if self.values.reads_in_bulk() {
                let width = self.logical.primitive_width().unwrap_or(0).max(size_of::<u64>());
                count = count.max(self.page.budget.decode_ahead / width).min(self.without_levels);
            }
            let nulls = match (&mut self.definition_levels, &mut self.levels) {
                (_, Some(levels)) => levels.read(count)?,
                (Some(definition_levels), None) => definition_levels.read(count)?,
                (None, None) => None,
            };
            (self.with_levels, self.without_levels) =
                (PageRows { count, nulls }, self.without_levels - count);
        }
        let array = self.values.read(&mut self.page, &mut self.encoding_state, &self.with_levels)?;
        self.with_levels.count -= array.len();
        self.with_levels.nulls =
            self.with_levels.nulls.take().map(|nulls| nulls.slice(array.len(), self.with_levels.count));
        if self.with_levels.count + self.without_levels == 0 {
            self.end_page()?;
        }
        let array = self.as_logical(array)?;
        check_precision(&array)?;
        let array = match self.leaf.rebase {
            Some(rebase) => rebase.apply(array)?,
            None => array,
        };
        match &self.converted {
            Some(data_type) => convert(&array, data_type),
            None => Ok(array),
        }
    }

    /// Truncates the array that was just read to `count` rows, and keeps the rest for the next batch.
    pub fn push_back_excess(&mut self, array: &mut ArrayRef, count: usize) {
        if array.len() > count {
            self.excess = Some(array.slice(count, array.len() - count));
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
            DataType::Decimal256(..) => {
                let bytes = cast(&array, &DataType::Binary).map_err(corrupt)?;
                let numbers =
                    bytes.as_binary::<i32>().iter().map(|one| one.map(wide_decimal_from_bytes).transpose());
                let numbers: Decimal256Array = numbers.collect::<Result<_>>()?;
                Ok(Arc::new(numbers.with_data_type(self.logical.clone())))
            }
            logical if stored_type(logical) != *logical => cast(&array, logical).map_err(corrupt),
            _ => Ok(array),
        }
    }

    fn next_page(&mut self) -> Result<()> {
        if self.chunk.rows == 0 {
            self.chunk = self.chunks.next().ok_or_else(unexpected_eof)?;
            self.values.forget_dictionary();
        }
        if self.rows_to_skip >= self.chunk.rows {
            self.rows_to_skip -= std::mem::take(&mut self.chunk.rows);
            return Ok(());
        }
        let reader = &mut self.page.reader;
        reader.seek(self.chunk.bytes.clone())?;
        let header = PageHeader::read(reader)?;
        let body = reader.remaining().start..reader.remaining().start + header.compressed_size;
        if body.end > self.chunk.bytes.end {
            return Err(corrupt("a page runs past its column chunk"));
        }
        self.chunk.bytes.start = body.end;
        // The chunk has more rows than are to be skipped, so such a page is not its last.
        if let PageType::Data(DataPageHeader { rows: rows @ 1.., .. }) = header.page_type
            && rows as u64 <= self.rows_to_skip
        {
            self.rows_to_skip -= rows as u64;
            self.chunk.rows -= rows as u64;
            return Ok(());
        }
        reader.seek(body)?;
        (self.checksum, reader.checksum) =
            (header.checksum, header.checksum.map(|_| crc32fast::Hasher::new()));
        match header.page_type {
            PageType::Dictionary { count, encoding } => self.load_dictionary(header.size, count, encoding)?,
            PageType::Data(data) => self.start_data(header.size, &data)?,
            PageType::Other => {}
        }
        if self.without_levels == 0 { self.end_page() } else { Ok(()) }
    }

    fn load_dictionary(&mut self, size: usize, count: usize, encoding: u64) -> Result<()> {
        if !matches!(encoding, PLAIN | PLAIN_DICTIONARY) || count > size / self.leaf.width.unwrap_or(4).max(1)
        {
            return Err(corrupt("a dictionary has a bad header"));
        }
        if self.leaf.physical == Type::BOOLEAN {
            return Err(ScanError::Unsupported("a dictionary of booleans".into()));
        }
        self.largest_dictionary = self.largest_dictionary.max(size);
        self.page.start(self.chunk.codec, size)?;
        self.values.load_dictionary(&mut self.page, count)
    }

    fn start_data(&mut self, size: usize, data: &DataPageHeader) -> Result<()> {
        let rows_left = self.chunk.rows.checked_sub(data.rows as u64);
        self.chunk.rows = rows_left.ok_or_else(too_many_rows)?;
        let (budget, page) = (&self.page.budget.clone(), &mut self.page);
        let max_level = self.leaf.max_definition_level;
        match data.levels {
            LevelLayout::V1 { encoding } => {
                page.start(self.chunk.codec, size)?;
                if self.leaf.is_optional() && encoding != RLE {
                    return Err(ScanError::Unsupported(format!("encoding {encoding} of NULLs")));
                } else if let Some(levels) = &mut self.levels {
                    levels.load(page, None, budget)?;
                } else if self.leaf.is_optional() {
                    let length = u32::from_le_bytes(page.array()?) as usize;
                    self.definition_levels = Some(DefinitionLevels::load(
                        page,
                        length.min(page.remaining_len()),
                        max_level,
                        budget,
                    )?);
                }
            }
            LevelLayout::V2 { repetition, definition, is_compressed } => {
                let size = size.checked_sub(repetition + definition).ok_or_else(unexpected_eof)?;
                if let Some(levels) = &mut self.levels {
                    levels.load(&mut page.reader, Some([repetition, definition]), budget)?;
                } else {
                    page.reader.skip(repetition)?;
                    let definition_levels =
                        DefinitionLevels::load(&mut page.reader, definition, max_level, budget)?;
                    self.definition_levels = self.leaf.is_optional().then_some(definition_levels);
                }
                let codec = if is_compressed || self.always_compressed {
                    self.chunk.codec
                } else {
                    Codec::Uncompressed
                };
                page.start(codec, size)?;
            }
        }
        self.encoding_state = ValueEncoding::start(data.encoding, &self.leaf, data.rows, page)?;
        self.without_levels = data.rows;
        Ok(())
    }

    /// Verifies the page's checksum. Its earlier rows have been returned by now, but a failed task's output is
    /// discarded.
    fn end_page(&mut self) -> Result<()> {
        (self.definition_levels, self.encoding_state) = (None, ValueEncoding::Plain);
        let reader = &mut self.page.reader;
        reader.skip((reader.remaining().end - reader.remaining().start) as usize)?;
        if reader.checksum.take().map(crc32fast::Hasher::finalize) != self.checksum {
            return Err(corrupt("a page does not match its checksum"));
        }
        if self.chunk.rows == 0 { self.check_no_rows_follow() } else { Ok(()) }
    }

    /// If the chunk has more rows after its row group's last, then one of the counts is wrong, and the
    /// columns may not line up. Trailing bytes that are not a page are only padding.
    fn check_no_rows_follow(&mut self) -> Result<()> {
        let reader = &mut self.page.reader;
        let mut rest = self.chunk.bytes.clone();
        while !rest.is_empty() {
            reader.seek(rest.clone())?;
            match PageHeader::read(reader) {
                Ok(PageHeader { page_type: PageType::Data(DataPageHeader { rows: 1.., .. }), .. }) => {
                    return Err(too_many_rows());
                }
                Ok(header) => rest.start = reader.remaining().start + header.compressed_size,
                Err(ScanError::Corrupt(_)) => break,
                Err(other) => return Err(other),
            }
        }
        Ok(())
    }
}

fn too_many_rows() -> ScanError {
    corrupt("a column chunk has more rows than its row group")
}
