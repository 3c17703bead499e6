//! Numbered rows that are fetched on demand, and kept in memory or on disk until they are released.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_batch::{Block, BlockList, Column, Rows, SpillFile, Value, Workspace};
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
    /// The chunks that are not on disk.
    chunks: VecDeque<Chunk>,
    fetched_rows: u64,
    /// Chunks with the positions of their first rows, in the order of their loading.
    cache: VecDeque<(u64, Rows)>,
    cache_bytes: usize,
    block_bytes: usize,
    spilled: Option<(SpillFile, BlockList)>,
}

struct Chunk {
    positions: Range<u64>,
    /// It has none until it first leaves the cache.
    block: Option<Box<Block>>,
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
            spilled: None,
        }
    }

    /// The chunk that has a row, and the position of its first row. It is `None` after the last row.
    pub fn chunk_at(&mut self, position: u64) -> Result<Option<(u64, &Rows)>, TaskError> {
        self.workspace.report_progress();
        while position >= self.fetched_rows {
            let Some(rows) = (self.source)()? else { return Ok(None) };
            let start = self.fetched_rows;
            self.fetched_rows += rows.count as u64;
            self.chunks.push_back(Chunk { positions: start..self.fetched_rows, block: None });
            self.add_to_cache(start, rows)?;
        }
        let has_row = |(start, rows): &(u64, Rows)| position.wrapping_sub(*start) < rows.count as u64;
        if let Some(cached) = self.cache.iter().rposition(has_row) {
            let (start, rows) = &self.cache[cached];
            return Ok(Some((*start, rows)));
        }
        let (start, rows) = match (self.index_of(position).map(|index| &self.chunks[index]), &self.spilled) {
            (Some(Chunk { positions, block: Some(block) }), _) => {
                (positions.start, block.rows(&self.cache[0].1))
            }
            (None, Some((file, blocks))) => blocks.read_at(file, position)?,
            _ => unreachable!("a chunk is in the cache or in a block until it is released"),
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
        // The latest chunk stays.
        let position = position.min(self.fetched_rows.saturating_sub(1));
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.positions.end <= position) {
            self.block_bytes -= chunk.block.map_or(0, |block| block.bytes());
        }
        while self.cache.len() > 1
            && let Some((_, rows)) =
                self.cache.pop_front_if(|(start, rows)| *start + rows.count as u64 <= position)
        {
            self.cache_bytes -= rows.bytes();
        }
        self.spilled.take_if(|(_, blocks)| blocks.end() <= position);
    }

    fn index_of(&self, position: u64) -> Option<usize> {
        let index = self.chunks.partition_point(|chunk| chunk.positions.end <= position);
        self.chunks.get(index)?.positions.contains(&position).then_some(index)
    }

    /// Evicts the oldest chunks to make room.
    fn add_to_cache(&mut self, start: u64, rows: Rows) -> Result<(), TaskError> {
        let max_cache_bytes = MAX_CACHE_BYTES.min(self.workspace.memory() / 4);
        self.cache_bytes += rows.bytes();
        while self.cache_bytes > max_cache_bytes
            && let Some((start, evicted)) = self.cache.pop_front()
        {
            self.cache_bytes -= evicted.bytes();
            let Some(index) = self.index_of(start).filter(|&at| self.chunks[at].block.is_none()) else {
                continue;
            };
            if self.block_bytes + evicted.bytes() + max_cache_bytes < self.workspace.memory() {
                let block = Block::of(&evicted);
                self.block_bytes += block.bytes();
                self.chunks[index].block = Some(block.into());
            } else {
                let (file, blocks) = match &mut self.spilled {
                    Some(spilled) => spilled,
                    none => none.insert((SpillFile::like(&evicted, &self.workspace)?, BlockList::default())),
                };
                blocks.push_at(file, start, &evicted, &self.workspace)?;
                self.chunks.remove(index);
            }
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
