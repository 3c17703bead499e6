//! Reads a list, a map or a struct, by assembling the values and the [levels](super::levels) of its leaves.
//!
//! Pages of different leaves end at different rows, and even within a row. So each leaf decodes ahead until it has enough whole rows
//! or has used its memory, and a batch has the rows that all of them then hold.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, StructArray, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::{cast, concat, filter};
use arrow::datatypes::DataType;
use tidewater_fileio::{BATCH_ROWS, Result, ScanMemory, corrupt};
use tidewater_memory::MemoryReservation;
use tidewater_nested::{Lists, bytes_of, children};

use super::column::ColumnReader;
use super::footer::ColumnChunk;
use super::levels::LevelReader;
use super::projection::ProjectedColumn;

/// Where a wanted column, or a part of it, comes from in one file.
#[derive(Clone)]
pub(super) enum Shape {
    /// It is NULL in the whole file.
    Missing,
    /// A position among the leaves that are read for the column.
    Leaf(usize),
    Group {
        /// The leaf whose levels say where the group is NULL, and how long each list is.
        leaf: usize,
        defined_level: u8,
        /// One for each child of the wanted type.
        children: Vec<Shape>,
    },
}

pub(super) struct NestedReader {
    shape: Shape,
    data_type: DataType,
    leaves: Vec<LeafBuffer>,
    /// The rows of the current row group that have not been taken from the leaves.
    rows_left: u64,
    excess: Option<ArrayRef>,
    rows_to_skip: u64,
}

/// The values that one leaf has decoded ahead, which are all of one row group.
pub(super) struct LeafBuffer {
    reader: ColumnReader,
    data_type: DataType,
    chunks: std::vec::IntoIter<ColumnChunk>,
    /// The values of the current chunk that have not been decoded.
    values_left: u64,
    arrays: Vec<ArrayRef>,
    values: usize,
    bytes: usize,
    /// The position of each row's first value.
    row_starts: Vec<usize>,
    max_bytes: usize,
    budget: ScanMemory,
    /// This covers a row that is larger than a batch.
    long_row: Option<MemoryReservation>,
}

/// One leaf's part of some rows.
struct LeafRows {
    values: ArrayRef,
    repetition: Vec<u8>,
    definition: Vec<u8>,
}

/// Tells which levels start a value of some part of a column, if only a NULL.
#[derive(Clone, Copy, Default)]
struct Place {
    /// The number of lists around the part.
    depth: u8,
    /// The definition level from which the innermost of them has an element.
    level: u8,
}

impl NestedReader {
    pub fn new(shape: Shape, data_type: DataType, leaves: Vec<LeafBuffer>) -> Self {
        Self { shape, data_type, leaves, rows_left: 0, excess: None, rows_to_skip: 0 }
    }

    pub fn skip(&mut self, rows: u64) {
        self.rows_to_skip += rows;
    }

    pub fn largest_dictionaries(&self) -> usize {
        self.leaves.iter().map(|leaf| leaf.reader.largest_dictionary).sum()
    }

    /// Returns how many rows it can read without starting another row group.
    pub fn available_rows(&mut self) -> Result<usize> {
        loop {
            let available = self.excess.as_ref().map_or(self.rows_left, |excess| excess.len() as u64);
            if available == 0 {
                self.start_row_group()?;
            } else if self.rows_to_skip == 0 {
                return Ok(available as usize);
            } else {
                let mut array = self.read(self.rows_to_skip.min(available).min(BATCH_ROWS as u64) as usize)?;
                let count = self.rows_to_skip.min(array.len() as u64);
                self.push_back_excess(&mut array, count as usize);
                self.rows_to_skip -= count;
            }
        }
    }

    /// A row group whose rows are all to be skipped is not read.
    fn start_row_group(&mut self) -> Result<()> {
        for leaf in &mut self.leaves {
            let chunk = leaf.chunks.next().ok_or_else(wrong_row_count)?;
            self.rows_left = chunk.rows;
            match self.rows_to_skip >= chunk.rows {
                true => leaf.reader.skip(chunk.values),
                false => leaf.values_left = chunk.values,
            }
        }
        if self.rows_to_skip >= self.rows_left {
            self.rows_to_skip -= std::mem::take(&mut self.rows_left);
        }
        Ok(())
    }

    /// Reads at least one row, and usually `count`, which must not exceed [`Self::available_rows`].
    pub fn read(&mut self, mut count: usize) -> Result<ArrayRef> {
        if let Some(excess) = self.excess.take() {
            return Ok(excess);
        }
        for leaf in &mut self.leaves {
            count = leaf.fill(count, self.rows_left)?;
        }
        self.rows_left -= count as u64;
        let leaves = self.leaves.iter_mut().map(|leaf| leaf.take(count)).collect::<Result<Vec<_>>>()?;
        assemble(&self.shape, &self.data_type, &leaves, Place::default(), count).map_err(corrupt)
    }

    pub fn push_back_excess(&mut self, array: &mut ArrayRef, count: usize) {
        if array.len() > count {
            self.excess = Some(array.slice(count, array.len() - count));
            *array = array.slice(0, count);
        }
    }
}

impl LeafBuffer {
    /// The reader must take each of the chunks' values for a row.
    pub fn new(
        column: &ProjectedColumn,
        mut reader: ColumnReader,
        chunks: Vec<ColumnChunk>,
        max_bytes: usize,
        budget: &ScanMemory,
    ) -> Self {
        reader.levels = Some(LevelReader::new(&column.leaf).into());
        Self {
            reader,
            data_type: column.converted.as_ref().unwrap_or(&column.decoded).clone(),
            chunks: chunks.into_iter(),
            values_left: 0,
            arrays: Vec::new(),
            values: 0,
            bytes: 0,
            row_starts: Vec::new(),
            max_bytes,
            budget: budget.clone(),
            long_row: None,
        }
    }

    fn levels(&mut self) -> &mut LevelReader {
        self.reader.levels.as_mut().expect("the leaf of a nested column has levels")
    }

    /// A row is known to be whole once the next has started, or its chunk has ended.
    fn whole_rows(&self) -> usize {
        self.row_starts.len().saturating_sub(usize::from(self.values_left > 0))
    }

    /// Returns how many of the `wanted` rows it then holds, which is at least one.
    fn fill(&mut self, wanted: usize, rows_in_group: u64) -> Result<usize> {
        while self.values_left > 0 && self.whole_rows() < wanted {
            if self.bytes > self.max_bytes && self.whole_rows() > 0 {
                break;
            } else if self.bytes > self.max_bytes {
                // The values are held twice while they are concatenated.
                self.long_row = None;
                self.long_row = Some(self.budget.reserve(2 * self.bytes, super::encodings::VALUE_MEMORY)?);
            }
            self.decode_more()?;
        }
        let started = self.row_starts.len() as u64;
        if started > rows_in_group
            || self.values_left == 0 && started < rows_in_group
            || self.row_starts[0] != 0
        {
            return Err(wrong_row_count());
        }
        Ok(self.whole_rows().min(wanted))
    }

    fn decode_more(&mut self) -> Result<()> {
        const BYTES_PER_VALUE: usize = 16;
        let count =
            self.reader.available_rows()?.min((self.max_bytes / BYTES_PER_VALUE).clamp(1, BATCH_ROWS));
        // Dictionaries and narrow decimals would make the column's type vary.
        let array = cast(&self.reader.read(count)?, &self.data_type).map_err(corrupt)?;
        let new = self.values..self.values + array.len();
        let mut row_starts = std::mem::take(&mut self.row_starts);
        let mut rows = row_starts.len();
        row_starts.resize(rows + new.len(), 0);
        for (at, &level) in new.clone().zip(&self.levels().repetition.decoded[new.clone()]) {
            row_starts[rows] = at;
            rows += usize::from(level == 0);
        }
        row_starts.truncate(rows);
        self.row_starts = row_starts;
        self.values = new.end;
        self.values_left -= new.len() as u64;
        self.bytes += bytes_of(&array) + 2 * new.len();
        self.arrays.push(array);
        Ok(())
    }

    fn take(&mut self, rows: usize) -> Result<LeafRows> {
        let count = self.row_starts.get(rows).copied().unwrap_or(self.values);
        let all = concat(&Vec::from_iter(self.arrays.iter().map(|array| &**array))).map_err(corrupt)?;
        self.values -= count;
        let rest = all.slice(count, self.values);
        self.bytes = bytes_of(&rest) + 2 * self.values;
        self.arrays = vec![rest];
        self.row_starts.drain(..rows);
        self.row_starts.iter_mut().for_each(|start| *start -= count);
        let levels = self.levels();
        Ok(LeafRows {
            values: all.slice(0, count),
            repetition: levels.repetition.decoded.drain(..count).collect(),
            definition: levels.definition.decoded.drain(..count).collect(),
        })
    }
}

fn wrong_row_count() -> tidewater_fileio::ScanError {
    corrupt("a column chunk does not have the rows of its row group")
}

/// Builds the `count` values of one part of a column. It fails if the leaves disagree on their number.
fn assemble(
    shape: &Shape,
    data_type: &DataType,
    leaves: &[LeafRows],
    place: Place,
    count: usize,
) -> arrow::error::Result<ArrayRef> {
    let (leaf, defined_level, shapes) = match shape {
        Shape::Missing => return Ok(new_null_array(data_type, count)),
        Shape::Leaf(leaf) => {
            let LeafRows { values, definition, .. } = &leaves[*leaf];
            let has_place = BooleanBuffer::collect_bool(values.len(), |at| definition[at] >= place.level);
            return filter(values, &BooleanArray::new(has_place, None));
        }
        Shape::Group { leaf, defined_level, children } => (&leaves[*leaf], *defined_level, children),
    };
    let is_struct = matches!(data_type, DataType::Struct(_));
    let inner = if is_struct { place } else { Place { depth: place.depth + 1, level: defined_level + 1 } };
    // Each level writes to the next value's slot, and only one that starts a value keeps it. That needs no branch.
    let mut offsets = vec![0; leaf.definition.len() + 1];
    let mut are_valid = vec![false; leaf.definition.len()];
    let [mut values, mut elements] = [0; 2];
    for (&repetition, &definition) in leaf.repetition.iter().zip(&leaf.definition) {
        let starts = |place: Place| usize::from((repetition <= place.depth) & (definition >= place.level));
        offsets[values] = elements as i32;
        are_valid[values] = definition >= defined_level;
        values += starts(place);
        elements += starts(inner);
    }
    offsets[values] = elements as i32;
    let nulls = Some(NullBuffer::from(&are_valid[..values])).filter(|nulls| nulls.null_count() > 0);
    let fields = children(data_type);
    let parts = shapes
        .iter()
        .zip(fields)
        .map(|(shape, field)| assemble(shape, field.data_type(), leaves, inner, elements));
    let mut parts = parts.collect::<arrow::error::Result<Vec<_>>>()?;
    let elements: ArrayRef = match data_type {
        DataType::Struct(fields) => {
            return Ok(Arc::new(StructArray::try_new_with_length(fields.clone(), parts, nulls, values)?));
        }
        DataType::Map(..) => {
            Arc::new(StructArray::try_new_with_length(fields.into(), parts, None, elements)?)
        }
        _ => parts.remove(0),
    };
    Lists { offsets: OffsetBuffer::new(offsets[..=values].to_vec().into()), elements, nulls }
        .into_array(data_type)
}
