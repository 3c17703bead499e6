//! Numbered rows that are fetched on demand, and kept in memory or on disk until they are released.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_batch::{Block, BlockId, Column, Rows, SpillFile, Value, Workspace};
use tidewater_types::{Failure, TaskError};

/// Stands for a missing row among the positions of rows.
pub const NO_POSITION: u64 = u64::MAX;

/// Yields chunks of at least one row.
type Source<'a> = Box<dyn FnMut() -> Result<Option<Rows>, TaskError> + 'a>;

/// The cursors are usually within this many bytes of each other.
const MAX_CACHE_BYTES: usize = 1 << 20;

/// Only the latest chunks are cached as rows. The others are blocks, because the heap might not give their memory back.
pub struct RowBuffer<'a> {
    source: Source<'a>,
    workspace: Workspace<'a>,
    chunks: VecDeque<Chunk>,
    fetched_rows: u64,
    /// Chunks with the positions of their first rows, in the order of their loading.
    cache: VecDeque<(u64, Rows)>,
    cache_bytes: usize,
    block_bytes: usize,
    file: Option<SpillFile>,
    spilled_chunks: usize,
}

struct Chunk {
    start: u64,
    place: Place,
}

enum Place {
    CacheOnly,
    Memory(Box<Block>),
    Disk(BlockId),
}

impl<'a> RowBuffer<'a> {
    pub fn new(
        workspace: Workspace<'a>,
        source: impl FnMut() -> Result<Option<Rows>, TaskError> + 'a,
    ) -> Self {
        Self {
            source: Box::new(source),
            workspace,
            chunks: VecDeque::new(),
            fetched_rows: 0,
            cache: VecDeque::new(),
            cache_bytes: 0,
            block_bytes: 0,
            file: None,
            spilled_chunks: 0,
        }
    }

    /// The chunk that has a row, and the position of its first row. It is `None` after the last row.
    pub fn chunk_at(&mut self, position: u64) -> Result<Option<(u64, &Rows)>, TaskError> {
        self.workspace.report_progress();
        while position >= self.fetched_rows {
            let Some(rows) = (self.source)()? else { return Ok(None) };
            let start = self.fetched_rows;
            self.fetched_rows += rows.count as u64;
            self.chunks.push_back(Chunk { start, place: Place::CacheOnly });
            self.add_to_cache(start, rows)?;
        }
        let Chunk { start, ref place } =
            self.chunks[self.index_of(position).expect("the row has not been released")];
        if let Some(cached) = self.cache.iter().rposition(|(other, _)| *other == start) {
            return Ok(Some((start, &self.cache[cached].1)));
        }
        let rows = match (place, &self.file) {
            (Place::Memory(block), _) => block.rows(&self.cache[0].1),
            (Place::Disk(block), Some(file)) => file.read(*block)?,
            _ => unreachable!("a chunk gets a place when it leaves the cache"),
        };
        self.add_to_cache(start, rows)?;
        Ok(self.cache.back().map(|(start, rows)| (*start, rows)))
    }

    /// Visits one column of some rows, chunk by chunk, with the position of the first row of each.
    pub fn for_each_slice(
        &mut self,
        column: usize,
        mut positions: Range<u64>,
        mut visit: impl FnMut(u64, Column) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        while !positions.is_empty()
            && let Some((start, rows)) = self.chunk_at(positions.start)?
        {
            let end = positions.end.min(start + rows.count as u64);
            visit(
                positions.start,
                rows.columns[column].slice((positions.start - start) as usize..(end - start) as usize),
            )?;
            positions.start = end;
        }
        Ok(())
    }

    /// The rows before this one will not be read again.
    pub fn release_before(&mut self, position: u64) {
        for chunk in self.chunks.drain(..self.index_of(position).unwrap_or(0)) {
            match chunk.place {
                Place::CacheOnly => {}
                Place::Memory(block) => self.block_bytes -= block.bytes(),
                Place::Disk(_) => self.spilled_chunks -= 1,
            }
        }
        while self.cache.len() > 1 && self.index_of(self.cache[0].0).is_none() {
            self.cache_bytes -= self.cache.pop_front().map_or(0, |(_, rows)| rows.bytes());
        }
        self.file.take_if(|_| self.spilled_chunks == 0);
    }

    fn index_of(&self, position: u64) -> Option<usize> {
        self.chunks.partition_point(|chunk| chunk.start <= position).checked_sub(1)
    }

    /// Evicts the oldest chunks to make room.
    fn add_to_cache(&mut self, start: u64, rows: Rows) -> Result<(), TaskError> {
        let max_cache_bytes = MAX_CACHE_BYTES.min(self.workspace.memory() / 4);
        self.cache_bytes += rows.bytes();
        while self.cache_bytes > max_cache_bytes
            && let Some((start, evicted)) = self.cache.pop_front()
        {
            self.cache_bytes -= evicted.bytes();
            let Some(index) =
                self.index_of(start).filter(|&at| matches!(self.chunks[at].place, Place::CacheOnly))
            else {
                continue;
            };
            self.chunks[index].place =
                if self.block_bytes + evicted.bytes() + max_cache_bytes < self.workspace.memory() {
                    let block = Block::of(&evicted);
                    self.block_bytes += block.bytes();
                    Place::Memory(block.into())
                } else {
                    let file = match &mut self.file {
                        Some(file) => file,
                        none => none.insert(SpillFile::like(&evicted, &self.workspace)?),
                    };
                    self.spilled_chunks += 1;
                    Place::Disk(file.write(&evicted, &self.workspace)?)
                };
        }
        self.cache.push_back((start, rows));
        Ok(())
    }
}

/// Reads some columns of a buffer, and holds them for one chunk.
#[derive(Clone)]
pub struct Cursor {
    /// The columns of the current chunk.
    pub columns: Vec<Column>,
    selected: Vec<usize>,
    convert: Option<Conversion>,
    start: u64,
    count: u64,
}

/// Converts a column of a chunk, given its place among the cursor's.
pub type Conversion = std::rc::Rc<dyn Fn(usize, Column) -> Result<Column, Failure>>;

impl Cursor {
    pub fn new(columns: &[usize]) -> Self {
        Self { columns: Vec::new(), selected: columns.to_vec(), convert: None, start: 0, count: 0 }
    }

    pub fn converting(self, convert: impl Fn(usize, Column) -> Result<Column, Failure> + 'static) -> Self {
        Self { convert: Some(std::rc::Rc::new(convert)), ..self }
    }

    /// Moves to a row, and returns its place in `columns`. It is `None` after the last row.
    #[inline(always)]
    pub fn try_seek(&mut self, buffer: &mut RowBuffer, position: u64) -> Result<Option<usize>, TaskError> {
        if position.wrapping_sub(self.start) >= self.count && !self.load(buffer, position)? {
            return Ok(None);
        }
        Ok(Some((position - self.start) as usize))
    }

    #[inline(always)]
    pub fn seek(&mut self, buffer: &mut RowBuffer, position: u64) -> Result<usize, TaskError> {
        Ok(self.try_seek(buffer, position)?.expect("a frame has only rows that exist"))
    }

    /// Whether the first column has a value in a row.
    #[inline(always)]
    pub fn has_value(&mut self, buffer: &mut RowBuffer, position: u64) -> Result<bool, TaskError> {
        let at = self.seek(buffer, position)?;
        Ok(!self.columns[0].is_null(at))
    }

    #[inline(always)]
    pub fn number<T: Value>(&self, column: usize, at: usize) -> T {
        T::unwrap(&self.columns[column].values)[at]
    }

    #[cold]
    fn load(&mut self, buffer: &mut RowBuffer, position: u64) -> Result<bool, TaskError> {
        let Some((start, rows)) = buffer.chunk_at(position)? else { return Ok(false) };
        (self.start, self.count) = (start, rows.count as u64);
        self.columns = rows.project(&self.selected).columns;
        if let Some(convert) = &self.convert {
            let converted = self.columns.drain(..).enumerate().map(|(at, column)| convert(at, column));
            self.columns = converted.collect::<Result<_, _>>()?;
        }
        Ok(true)
    }
}
