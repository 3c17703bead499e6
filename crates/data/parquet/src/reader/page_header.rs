//! Parses Thrift's `PageHeader`.

use tidewater_fileio::{ByteStream, RangeReader, Result};

use super::statistics::Statistics;
use super::thrift::{FieldType, ThriftReader, required};

pub(super) struct PageHeader {
    pub size: usize,
    pub compressed_size: u64,
    pub checksum: Option<u32>,
    pub page_type: PageType,
}

pub(super) enum PageType {
    Dictionary { count: usize, encoding: u64 },
    Data(DataPageHeader),
    Other,
}

pub(super) struct DataPageHeader {
    pub rows: usize,
    pub encoding: u64,
    pub levels: LevelLayout,
}

/// Where a data page has its levels. Version 1 compresses them with the values, and version 2 stores them before the
/// values, uncompressed.
pub(super) enum LevelLayout {
    V1 { encoding: u64 },
    V2 { repetition: usize, definition: usize, is_compressed: bool },
}

impl PageHeader {
    pub fn read(reader: &mut RangeReader) -> Result<Self> {
        Self::read_with_statistics(reader, None)
    }

    /// Also reads a data page's statistics, if it has any.
    pub fn read_with_statistics(
        reader: &mut RangeReader,
        mut statistics: Option<&mut Statistics>,
    ) -> Result<Self> {
        let mut data_header = |reader: &mut RangeReader, statistics_id| {
            reader.numbers_and(|reader, id, kind| match &mut statistics {
                Some(slot) if (id, kind) == (statistics_id, FieldType::STRUCT) => {
                    Statistics::read(reader).map(|read| **slot = read)
                }
                _ => reader.skip_value(kind),
            })
        };
        let mut common = [None; 5];
        // Each type of page has a nested header in a field of its own.
        let mut data = [None; 8];
        let mut dictionary = [None; 8];
        let mut data_v2 = [None; 8];
        reader.fields(|reader, id, kind| match (id, kind) {
            (1..=4, _) => reader.zigzag().map(|number| common[id as usize] = Some(number)),
            (5, FieldType::STRUCT) => data_header(reader, 5).map(|numbers| data = numbers),
            (7, FieldType::STRUCT) => reader.numbers().map(|numbers| dictionary = numbers),
            (8, FieldType::STRUCT) => data_header(reader, 8).map(|numbers| data_v2 = numbers),
            _ => reader.skip_value(kind),
        })?;
        // Each of these is an `i32` in a valid file.
        let size =
            |number: Option<i64>| required(number.filter(|&n| n <= i32::MAX.into())).map(|n| n as usize);
        let [_, page_type, uncompressed, compressed, checksum] = common;
        let page_type = match required(page_type)? {
            0 => {
                let [_, rows, encoding, levels, ..] = data;
                let levels = LevelLayout::V1 { encoding: required(levels)? };
                PageType::Data(DataPageHeader { rows: size(rows)?, encoding: required(encoding)?, levels })
            }
            2 => {
                let [_, count, encoding, ..] = dictionary;
                PageType::Dictionary { count: size(count)?, encoding: required(encoding)? }
            }
            3 => {
                let [_, rows, _, _, encoding, definition, repetition, compressed] = data_v2;
                let (repetition, definition) = (size(repetition)?, size(definition)?);
                let levels = LevelLayout::V2 { repetition, definition, is_compressed: compressed != Some(0) };
                PageType::Data(DataPageHeader { rows: size(rows)?, encoding: required(encoding)?, levels })
            }
            _ => PageType::Other,
        };
        let checksum = checksum.map(|sum| sum as u32);
        Ok(Self { size: size(uncompressed)?, compressed_size: size(compressed)? as u64, checksum, page_type })
    }
}
