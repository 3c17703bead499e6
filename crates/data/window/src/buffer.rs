//! Numbered rows that are fetched on demand, and kept in memory or on disk until they are released.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_batch::{BlockId, Column, Rows, SpillFile, Value, Workspace};
use tidewater_types::{Failure, TaskError};

/// Stands for a missing row among the positions of rows.
pub const NO_POSITION: u64 = u64::MAX;

/// Yields chunks of at least one row.
type Source<'a> = Box<dyn FnMut() -> Result<Option<Rows>, TaskError> + 'a>;

pub struct RowBuffer<'a> {
    source: Source<'a>,
    workspace: Workspace<'a>,
    chunks: VecDeque<Chunk>,
    fetched_rows: u64,
    /// The first positions of the chunks in memory, in the order of their loading.
    resident: VecDeque<u64>,
    resident_bytes: usize,
    file: Option<SpillFile>,
    spilled_chunks: usize,
}

struct Chunk {
    start: u64,
    rows: Option<Box<Rows>>,
    block: Option<BlockId>,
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
            resident: VecDeque::new(),
            resident_bytes: 0,
            file: None,
            spilled_chunks: 0,
        }
    }

    /// The chunk that has a row, and the position of its first row. It is `None` after the last row.
    pub fn chunk_at(&mut self, position: u64) -> Result<Option<(u64, &Rows)>, TaskError> {
        while position >= self.fetched_rows {
            let Some(rows) = (self.source)()? else { return Ok(None) };
            self.chunks.push_back(Chunk { start: self.fetched_rows, rows: None, block: None });
            self.fetched_rows += rows.count as u64;
            self.keep(self.chunks.len() - 1, rows)?;
        }
        let index = self.index_of(position).expect("the row has not been released");
        if let (Chunk { rows: None, block: Some(block), .. }, Some(file)) = (&self.chunks[index], &self.file)
        {
            self.keep(index, file.read(*block)?)?;
        }
        self.workspace.report_progress();
        let chunk = &self.chunks[index];
        Ok(Some((chunk.start, chunk.rows.as_deref().expect("it has been loaded"))))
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
            self.resident_bytes -= chunk.rows.map_or(0, |rows| rows.bytes());
            self.spilled_chunks -= usize::from(chunk.block.is_some());
        }
        while self.resident.front().is_some_and(|&start| self.index_of(start).is_none()) {
            self.resident.pop_front();
        }
        self.file.take_if(|_| self.spilled_chunks == 0);
    }

    fn index_of(&self, position: u64) -> Option<usize> {
        self.chunks.partition_point(|chunk| chunk.start <= position).checked_sub(1)
    }

    /// Puts a chunk in memory, and evicts the oldest ones to make room.
    fn keep(&mut self, index: usize, rows: Rows) -> Result<(), TaskError> {
        self.resident_bytes += rows.bytes();
        while self.resident_bytes > self.workspace.memory()
            && let Some(oldest) = self.resident.pop_front()
        {
            let Some(oldest) = self.index_of(oldest) else { continue };
            let chunk = &mut self.chunks[oldest];
            let evicted = chunk.rows.take().expect("it is resident");
            self.resident_bytes -= evicted.bytes();
            if chunk.block.is_none() {
                let file = match &mut self.file {
                    Some(file) => file,
                    none => none.insert(SpillFile::like(&evicted, &self.workspace)?),
                };
                chunk.block = Some(file.write(&evicted, &self.workspace)?);
                self.spilled_chunks += 1;
            }
        }
        self.resident.push_back(self.chunks[index].start);
        self.chunks[index].rows = Some(Box::new(rows));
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
