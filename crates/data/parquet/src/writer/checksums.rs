//! Gives each page a CRC-32 in its header, which the Parquet library does not write.
//!
//! The checksum travels with the file, so a reader notices a page that was damaged in an export or after it.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Buf, Bytes};
use parquet::arrow::arrow_writer::{PageKey, PageStore, PageStoreArgs, PageStoreFactory};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::writer::SerializedRowGroupWriter;

/// In Thrift's compact protocol, a field starts with its id's distance from the previous one's, and then its type.
const NEXT_FIELD: u8 = 1 << 4;
const NEXT_I32_FIELD: u8 = NEXT_FIELD | 5;
/// The page's type and its two sizes come before the checksum.
const FIELDS_BEFORE_CHECKSUM: usize = 3;
/// How a header starts if its type is `DICTIONARY_PAGE`.
const DICTIONARY_HEADER: [u8; 2] = [NEXT_I32_FIELD, 4];

/// Returns an encoded page header that has no checksum, with that of `body` added.
pub(super) fn with_checksum(header: &[u8], body: &[u8]) -> Vec<u8> {
    let mut end = 0;
    for _ in 0..FIELDS_BEFORE_CHECKSUM {
        assert_eq!(header[end], NEXT_I32_FIELD, "a page header starts with three numbers");
        end += 2 + header[end + 1..].iter().take_while(|&&byte| byte >= 0x80).count();
    }
    assert!(header[end] >= 2 * NEXT_FIELD, "the header has no checksum yet");
    let checksum = crc32fast::hash(body) as i32;
    let mut extended = header[..end].to_vec();
    extended.push(NEXT_I32_FIELD);
    push_varint(&mut extended, ((checksum << 1) ^ (checksum >> 31)) as u32 as usize);
    extended.push(header[end] - NEXT_FIELD);
    extended.extend_from_slice(&header[end + 1..]);
    extended
}

pub(super) fn push_varint(bytes: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// The finished pages of one column chunk. The library puts each page's header and then its body, and clones share them.
#[derive(Clone, Debug, Default)]
pub struct ChunkPages(Arc<Mutex<Pages>>);

#[derive(Debug, Default)]
struct Pages {
    /// The header whose body comes next.
    header: Option<Bytes>,
    /// Headers and bodies, in the order of the file.
    pieces: VecDeque<Bytes>,
    bytes: usize,
    dictionary_bytes: usize,
}

impl ChunkPages {
    fn lock(&self) -> MutexGuard<'_, Pages> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Writes the pages. `chunk` describes them as the library encoded them, without checksums.
    pub fn append_to(
        self,
        mut chunk: ColumnCloseResult,
        row_group: &mut SerializedRowGroupWriter<impl Write + Send>,
    ) -> Result<()> {
        let bytes = self.lock().bytes as i64;
        let dictionary_bytes = self.lock().dictionary_bytes as i64;
        let uncompressed_bytes =
            chunk.metadata.uncompressed_size() + bytes - chunk.metadata.compressed_size();
        chunk.bytes_written = bytes as u64;
        chunk.metadata = chunk
            .metadata
            .into_builder()
            .set_total_compressed_size(bytes)
            .set_total_uncompressed_size(uncompressed_bytes)
            .set_dictionary_page_offset((dictionary_bytes > 0).then_some(0))
            .set_data_page_offset(dictionary_bytes)
            .build()?;
        row_group.append_column(&self, chunk)
    }
}

impl PageStore for ChunkPages {
    fn put(&mut self, piece: Bytes) -> Result<PageKey> {
        let mut pages = self.lock();
        let Some(header) = pages.header.take() else {
            pages.header = Some(piece);
            return Ok(PageKey::new(0));
        };
        // The library compresses a page into a buffer for the worst case, and shrinks that in place. The hole that
        // this leaves is just too small for the next such buffer, so the heap would grow by the uncompressed size of
        // the row group. Copying the page lets the whole buffer be used again.
        let body = Bytes::copy_from_slice(&piece);
        let header = Bytes::copy_from_slice(&with_checksum(&header, &body));
        pages.bytes += header.len() + body.len();
        if header.starts_with(&DICTIONARY_HEADER) {
            pages.dictionary_bytes = header.len() + body.len();
            pages.pieces.push_front(body);
            pages.pieces.push_front(header);
        } else {
            pages.pieces.extend([header, body]);
        }
        Ok(PageKey::new(0))
    }

    fn take(&mut self, _: PageKey) -> Result<Bytes> {
        Err(only_in_order())
    }

    fn memory_size(&self) -> usize {
        self.lock().bytes
    }
}

impl Length for ChunkPages {
    fn len(&self) -> u64 {
        self.lock().bytes as u64
    }
}

impl ChunkReader for ChunkPages {
    type T = Self;

    fn get_read(&self, start: u64) -> Result<Self> {
        if start == 0 { Ok(self.clone()) } else { Err(only_in_order()) }
    }

    fn get_bytes(&self, _: u64, _: usize) -> Result<Bytes> {
        Err(only_in_order())
    }
}

/// Reading frees the pages.
impl Read for ChunkPages {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let pieces = &mut self.lock().pieces;
        while pieces.pop_front_if(|piece| piece.is_empty()).is_some() {}
        pieces.front_mut().map_or(Ok(0), |piece| piece.reader().read(out))
    }
}

fn only_in_order() -> ParquetError {
    ParquetError::General("the pages of a chunk are read once, from the start".into())
}

/// The pages of each column of a row group.
#[derive(Debug)]
pub(super) struct RowGroupPages(pub Vec<ChunkPages>);

impl PageStoreFactory for RowGroupPages {
    fn create(&self, column: &PageStoreArgs) -> Result<Box<dyn PageStore>> {
        Ok(Box::new(self.0[column.column_index()].clone()))
    }
}
