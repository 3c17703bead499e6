//! Writes a column chunk of 16-byte decimals, which is the type of every exact sum.
//!
//! The Parquet library treats each such value as a reference-counted string, and Snappy then searches for repeats that
//! are known in advance: the leading bytes of a sum only extend its sign. This encoder writes the same `PLAIN` pages
//! directly in Snappy's format. A value is a copy of an earlier equal one, or else a copy of the bytes that it shares
//! with the previous one, and a literal for the rest.

use std::hint::select_unpredictable;
use std::io::Write;

use arrow::array::{Array, BooleanBufferBuilder, Decimal128Array};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, LogicalType};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use super::checksums::{push_varint, with_checksum};

const VALUE_BYTES: usize = size_of::<i128>();
/// A Snappy copy reaches back less than 64 KiB, which is then enough for any value of a page.
const MAX_PAGE_ROWS: usize = (64 << 10) / VALUE_BYTES;

pub struct WideDecimalEncoder {
    column: ColumnDescPtr,
    page_rows: usize,
    /// The current page's values that are not NULL, and which of its rows have one.
    values: Vec<i128>,
    validity: BooleanBufferBuilder,
    pages: Vec<u8>,
    rows: usize,
    uncompressed_bytes: usize,
}

impl WideDecimalEncoder {
    pub fn accepts(column: &ColumnDescPtr) -> bool {
        let is_decimal = matches!(column.logical_type_ref(), Some(LogicalType::Decimal { .. }));
        is_decimal && column.type_length() == VALUE_BYTES as i32 && column.max_def_level() == 1
    }

    pub fn new(column: ColumnDescPtr, page_bytes: usize) -> Self {
        Self {
            column,
            page_rows: (page_bytes / VALUE_BYTES).clamp(1, MAX_PAGE_ROWS),
            values: Vec::new(),
            validity: BooleanBufferBuilder::new(0),
            pages: Vec::new(),
            rows: 0,
            uncompressed_bytes: 0,
        }
    }

    pub fn memory_size(&self) -> usize {
        self.pages.capacity() + self.values.capacity() * VALUE_BYTES
    }

    pub fn write(&mut self, decimals: &Decimal128Array) -> Result<()> {
        let mut start = 0;
        while start < decimals.len() {
            let part =
                decimals.slice(start, (decimals.len() - start).min(self.page_rows - self.validity.len()));
            start += part.len();
            if let Some(nulls) = part.nulls() {
                self.validity.append_buffer(nulls.inner());
                self.values.extend(part.iter().flatten());
            } else {
                self.validity.append_n(part.len(), true);
                self.values.extend_from_slice(part.values());
            }
            if self.validity.len() == self.page_rows {
                self.end_page()?;
            }
        }
        Ok(())
    }

    fn end_page(&mut self) -> Result<()> {
        let validity = self.validity.finish();
        let mut levels = Vec::new();
        // The definition levels are one run: repeated if no row is NULL, and otherwise bit-packed.
        if self.values.len() == validity.len() {
            push_varint(&mut levels, validity.len() << 1);
            levels.push(1);
        } else {
            push_varint(&mut levels, validity.values().len() << 1 | 1);
            levels.extend_from_slice(validity.values());
        }
        let levels = [&(levels.len() as u32).to_le_bytes()[..], &levels].concat();
        let uncompressed_bytes = levels.len() + self.values.len() * VALUE_BYTES;
        let page = Page::DataPage {
            buf: compress(&levels, &self.values).into(),
            num_values: validity.len() as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let body_bytes = page.buffer().len();
        let mut encoded = TrackedWrite::new(Vec::new());
        SerializedPageWriter::new(&mut encoded).write_page(CompressedPage::new(page, uncompressed_bytes))?;
        let encoded = encoded.into_inner()?;
        let (header, body) = encoded.split_at(encoded.len() - body_bytes);
        let header = with_checksum(header, body);
        // The buffer is grown explicitly, because a `Vec` that doubled could exceed the row group's memory.
        if self.pages.capacity() - self.pages.len() < header.len() + body.len() {
            self.pages.reserve_exact(header.len() + body.len() + self.pages.len() / 4);
        }
        self.pages.extend_from_slice(&header);
        self.pages.extend_from_slice(body);
        self.uncompressed_bytes += header.len() + uncompressed_bytes;
        self.rows += validity.len();
        self.values.clear();
        Ok(())
    }

    pub fn append_to(mut self, row_group: &mut SerializedRowGroupWriter<impl Write + Send>) -> Result<()> {
        if !self.validity.is_empty() {
            self.end_page()?;
        }
        let pages = Bytes::from(self.pages);
        let metadata = ColumnChunkMetaData::builder(self.column)
            .set_compression(Compression::SNAPPY)
            .set_encodings(vec![Encoding::PLAIN, Encoding::RLE])
            .set_num_values(self.rows as i64)
            .set_total_compressed_size(pages.len() as i64)
            .set_total_uncompressed_size(self.uncompressed_bytes as i64)
            .set_data_page_offset(0)
            .build()?;
        let chunk = ColumnCloseResult {
            bytes_written: pages.len() as u64,
            rows_written: self.rows as u64,
            metadata,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        row_group.append_column(&pages, chunk)
    }
}

/// Returns one Snappy block that holds `levels`, and then `values` in big-endian order.
fn compress(levels: &[u8], values: &[i128]) -> Vec<u8> {
    const LITERAL_WITH_TWO_LENGTH_BYTES: u8 = 61 << 2;
    const COPY_WITH_TWO_OFFSET_BYTES: u8 = 2;
    const HASH_BITS: u32 = 13;
    const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    const MAX_ELEMENT_BYTES: usize = 4 + VALUE_BYTES;
    let mut block = Vec::with_capacity(16 + levels.len() + values.len() * MAX_ELEMENT_BYTES);
    push_varint(&mut block, levels.len() + values.len() * VALUE_BYTES);
    block.push(LITERAL_WITH_TWO_LENGTH_BYTES);
    block.extend(u16::try_from(levels.len() - 1).expect("a page has few rows").to_le_bytes());
    block.extend_from_slice(levels);
    let mut last_rows = [0u16; 1 << HASH_BITS];
    let mut previous = values.first().map_or(0, |first| !first);
    for (row, &value) in values.iter().enumerate() {
        let hash = (value as u64).wrapping_mul(HASH_MULTIPLIER) >> (u64::BITS - HASH_BITS);
        let last_row = usize::from(std::mem::replace(&mut last_rows[hash as usize], row as u16));
        let is_repeat = (values[last_row] == value) & (last_row < row);
        let shared = ((value ^ previous) | 1).leading_zeros() as usize / 8;
        previous = value;
        let copied = select_unpredictable(is_repeat, VALUE_BYTES, shared);
        let [low, high] =
            ((select_unpredictable(is_repeat, row - last_row, 1) * VALUE_BYTES) as u16).to_le_bytes();
        if copied > 0 {
            block.extend([((copied - 1) << 2) as u8 | COPY_WITH_TWO_OFFSET_BYTES, low, high]);
        }
        // Writing a literal of full length and cutting it short takes no branch.
        let literal = VALUE_BYTES - shared;
        let end = block.len() + select_unpredictable(is_repeat, 0, 1 + literal);
        block.push(((literal - 1) << 2) as u8);
        block.extend((value << (8 * shared)).to_be_bytes());
        block.truncate(end);
    }
    block
}
