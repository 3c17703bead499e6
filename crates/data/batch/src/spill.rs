//! Batches of rows on disk, each in a block that can be read alone, any number of times.
//!
//! A block is a sequence of buffers, each after its length. The file has no name, so it is gone when it is dropped, and
//! after a crash too.

use std::io;

use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::ToByteSlice;
use tidewater_sys::{BlockChecksums, DirectFile, PageBuffer};
use tidewater_types::TaskError;

use crate::column::{Column, Strings, Values};
use crate::match_values;
use crate::rows::Rows;
use crate::value::Value;
use crate::workspace::Workspace;

const LENGTH_BYTES: usize = size_of::<u32>();
pub(crate) const CHECKSUM_BYTES: usize = size_of::<u64>();

pub struct SpillFile {
    file: DirectFile,
    checksums: BlockChecksums,
    /// No rows, in the columns' layouts.
    layout: Rows,
    size: u64,
}

/// Rows in pages of their own, with room for a checksum at the end.
pub struct Block {
    pages: PageBuffer,
    count: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockId {
    pub offset: u64,
    pub bytes: u32,
    pub rows: u32,
}

impl SpillFile {
    /// A file for rows with the same layout as these.
    pub fn like(rows: &Rows, workspace: &Workspace) -> Result<Self, TaskError> {
        let create = || {
            let name =
                tempfile::Builder::new().prefix("rows-").tempfile_in(workspace.temp_dir())?.into_temp_path();
            let file = DirectFile::create(&name)?;
            name.close().map(|()| file)
        };
        let file = create().map_err(disk_error)?;
        Ok(Self { file, checksums: BlockChecksums::for_new_file(), layout: rows.take(&[]), size: 0 })
    }

    pub(crate) fn write(&mut self, rows: &Rows, workspace: &Workspace) -> Result<BlockId, TaskError> {
        self.append(Block::of(rows), workspace)
    }

    /// Writes a block that has no rows.
    pub(crate) fn write_bytes(&mut self, bytes: &[u8], workspace: &Workspace) -> Result<BlockId, TaskError> {
        let mut pages = PageBuffer::new(bytes.len() + CHECKSUM_BYTES);
        let (data, padding) = pages.split_at_mut(bytes.len());
        data.copy_from_slice(bytes);
        padding.fill(0);
        self.append(Block { pages, count: 0 }, workspace)
    }

    fn append(
        &mut self,
        Block { mut pages, count }: Block,
        workspace: &Workspace,
    ) -> Result<BlockId, TaskError> {
        let (data, checksum) = pages.split_last_chunk_mut().expect("a block is at least a page");
        *checksum = self.checksums.compute(self.size, data).to_le_bytes();
        self.file.write_temporary(self.size, &pages).map_err(disk_error)?;
        workspace.count_spill(pages.len());
        let id = BlockId { offset: self.size, bytes: pages.len() as u32, rows: count as u32 };
        self.size += pages.len() as u64;
        Ok(id)
    }

    pub(crate) fn read(&self, id: BlockId) -> Result<Rows, TaskError> {
        Ok(Block { pages: self.read_bytes(id)?, count: id.rows as usize }.rows(&self.layout))
    }

    /// The result includes the block's padding.
    pub(crate) fn read_bytes(&self, id: BlockId) -> Result<PageBuffer, TaskError> {
        let mut pages = PageBuffer::new(id.bytes as usize);
        self.file.read(id.offset..id.offset + u64::from(id.bytes), &mut pages).map_err(disk_error)?;
        let (data, checksum) = pages.split_last_chunk().expect("a block is at least a page");
        self.checksums.verify(id.offset, data, u64::from_le_bytes(*checksum)).map_err(disk_error)?;
        Ok(pages)
    }
}

impl Block {
    pub fn of(rows: &Rows) -> Self {
        let nulls = Vec::from_iter(
            rows.columns.iter().map(|it| it.nulls.as_ref().map(|nulls| nulls.inner().sliced())),
        );
        let mut buffers: Vec<&[u8]> = Vec::new();
        for (column, nulls) in rows.columns.iter().zip(&nulls) {
            buffers.push(nulls.as_ref().map_or(&[], |bits| &bits[..rows.count.div_ceil(8)]));
            match_values!(&column.values,
                numbers => buffers.push(numbers.to_byte_slice()),
                strings => buffers.extend([strings.offsets.to_byte_slice(), &strings.bytes[strings.span()]]),
            );
        }
        let bytes: usize = buffers.iter().map(|buffer| LENGTH_BYTES + buffer.len()).sum();
        let mut pages = PageBuffer::new(bytes + CHECKSUM_BYTES);
        let mut rest = &mut pages[..];
        for buffer in buffers {
            for part in [&(buffer.len() as u32).to_le_bytes(), buffer] {
                rest.split_off_mut(..part.len()).expect("the block has room").copy_from_slice(part);
            }
        }
        rest.fill(0);
        Self { pages, count: rows.count }
    }

    pub fn bytes(&self) -> usize {
        self.pages.len()
    }

    /// Each buffer of the result is an allocation of its own, so a column does not keep the others in memory.
    pub fn rows(&self, layout: &Rows) -> Rows {
        fn like<T: Value>(_: &ScalarBuffer<T>, bytes: &[u8]) -> Values {
            T::wrap(Buffer::from_slice_ref(bytes).into())
        }
        let mut data = &self.pages[..];
        let mut next = || {
            let (length, rest) = data.split_first_chunk().expect("the block is intact");
            let buffer;
            (buffer, data) = rest.split_at(u32::from_le_bytes(*length) as usize);
            buffer
        };
        let count = self.count;
        let read = |layout: &Column| {
            let bits = Some(next()).filter(|bits| !bits.is_empty());
            let nulls =
                bits.map(|bits| NullBuffer::new(BooleanBuffer::new(Buffer::from_slice_ref(bits), 0, count)));
            let values = match_values!(&layout.values,
                numbers => like(numbers, next()),
                _ => Values::Strings(Strings { offsets: offsets_from_zero(next()), bytes: Buffer::from_slice_ref(next()) }),
            );
            Column { values, nulls }
        };
        Rows { count, columns: layout.columns.iter().map(read).collect() }
    }
}

fn offsets_from_zero(bytes: &[u8]) -> ScalarBuffer<i32> {
    let offsets = bytes.as_chunks().0;
    let first = i32::from_ne_bytes(offsets[0]);
    Vec::from_iter(offsets.iter().map(|&offset| i32::from_ne_bytes(offset) - first)).into()
}

fn disk_error(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot spill rows to this worker's disk: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_is_a_fault_of_the_worker() {
        let temp_dir = tempfile::tempdir().unwrap();
        let workspace = Workspace::new(0, temp_dir.path(), || {});
        let rows = Rows { count: 1000, columns: vec![Column::new(vec![7i64; 1000], None)] };
        let mut file = SpillFile::like(&rows, &workspace).unwrap();
        let id = file.write(&rows, &workspace).unwrap();
        assert_eq!(temp_dir.path().read_dir().unwrap().count(), 0);
        assert!(file.read(id).unwrap().equals(999, &rows, 0));
        let mut page = PageBuffer::new(4096);
        file.file.read(4096..8192, &mut page).unwrap();
        page[10] ^= 1;
        file.file.write_temporary(4096, &page).unwrap();
        assert!(matches!(file.read(id), Err(TaskError::Local(message)) if message.contains("checksum")));
    }
}
