//! Reading Parquet in memory that depends on neither the size of a row group nor that of a page.
//!
//! Each column is a pipeline of its own: a lane reads its chunks ahead, `inflate` passes each page
//! through a small window, and `values` decodes a batch from the window. The `parquet` crate turns
//! schemas into Arrow's types, and is what the tests compare with. Its own reader holds whole pages,
//! which a worker cannot afford: see `journal/streaming-parquet-pages.md`.
//!
//! Left out: lists, maps and structures (a file may have them, if the query does not), intervals,
//! decimals of over 38 digits, encryption and LZO.

mod column;
mod encodings;
mod footer;
mod hybrid;
mod inflate;
mod snappy;
mod statistics;
mod thrift;
mod values;

use std::ops::Range;

use arrow::array::{Array, ArrayRef, new_null_array};
use arrow::datatypes::{DataType, Field, SchemaRef};

use self::column::Column;
use self::footer::{FileColumn, Layout, Leaf};
pub(crate) use self::footer::{Footer, MAGIC};
use self::inflate::Codec;
use self::statistics::Statistics;
use crate::budget::{BATCH_ROWS, Budget};
use crate::lane::OpenFile;
use crate::scan::{Columns, Density, SliceReader};
use crate::schema::stored_type;
use crate::trouble::{Result, Trouble};

pub(crate) struct ParquetSlice {
    wanted: SchemaRef,
    /// Absent where this file's column is of the type that holds only NULLs.
    columns: Vec<Option<Column>>,
    rows_left: u64,
    batch_rows: usize,
    density: Density,
    pub pruned_row_groups: u64,
}

/// As [`Sieve`](crate::Sieve), for the columns that are read from the file.
type FileSieve<'a> = &'a dyn Fn(Vec<Option<ArrayRef>>) -> bool;

impl ParquetSlice {
    pub fn open(
        mut file: OpenFile,
        slice: &Range<u64>,
        wanted: &SchemaRef,
        sieve: Option<FileSieve>,
        budget: &Budget,
    ) -> Result<Self> {
        let (leaves, layout) = locate(&mut file, slice, wanted, sieve, budget)?;

        // Lanes are as large as their columns, so that all of them look equally many rows ahead.
        let size = |chunks: &[footer::Chunk]| {
            chunks.iter().map(|chunk| chunk.bytes.end - chunk.bytes.start).sum::<u64>()
        };
        let total = layout.chunks.iter().map(|chunks| size(chunks)).sum::<u64>().max(1);
        let budget = &if is_light(&layout.chunks) { budget.reading_faster(total) } else { budget.clone() };
        let varying =
            wanted.fields().iter().filter(|field| field.data_type().primitive_width().is_none()).count();
        let share = budget.batch / 2 / varying.max(1);
        let lanes = layout.chunks.iter().map(|chunks| chunks.iter().map(|chunk| chunk.bytes.clone()));
        let file = file.expecting(lanes, budget)?;
        let mut all_chunks = layout.chunks.into_iter();
        let mut open = |leaf: Leaf, field: &Field| {
            let chunks = all_chunks.next().expect("chunks for each leaf");
            let memory = (budget.read_ahead as f64 * size(&chunks) as f64 / total as f64) as usize;
            let lane = file.lane_over(chunks.iter().map(|chunk| chunk.bytes.clone()), memory, budget)?;
            Column::new(leaf, field.data_type(), chunks, lane, share, budget)
        };
        let columns = leaves.into_iter().zip(wanted.fields()).map(|(leaf, field)| {
            leaf.map(|leaf| open(leaf, field).map_err(|error| error.in_column(field.name()))).transpose()
        });
        let row_bytes: usize =
            wanted.fields().iter().map(|field| field.data_type().primitive_width().unwrap_or(4) + 4).sum();
        Ok(Self {
            columns: columns.collect::<Result<_>>()?,
            wanted: wanted.clone(),
            rows_left: layout.rows,
            pruned_row_groups: layout.pruned_row_groups,
            batch_rows: (budget.batch / 2 / row_bytes.max(1)).clamp(1, BATCH_ROWS),
            density: Density {
                file_bytes: file.size,
                rows: layout.file_rows,
                wanted_bytes: layout.wanted_bytes,
                dictionary_bytes: 0,
            },
        })
    }
}

/// Where each wanted column is in the file, and which of its chunks are to be read.
fn locate(
    file: &mut OpenFile,
    slice: &Range<u64>,
    wanted: &SchemaRef,
    sieve: Option<FileSieve>,
    budget: &Budget,
) -> Result<(Vec<Option<Leaf>>, Layout)> {
    let footer = Footer::read(file, budget)?;
    let find =
        |field: &Field| find_leaf(&footer.columns, field).map_err(|error| error.in_column(field.name()));
    let leaves = wanted.fields().iter().map(|field| find(field)).collect::<Result<Vec<_>>>()?;
    let may_be_wanted = |statistics: &[Statistics], rows: u64| {
        let extents = leaves.iter().zip(wanted.fields()).map(|(leaf, field)| match leaf {
            Some(leaf) => statistics[leaf.index].extent(leaf, field.data_type(), rows),
            None => Some(new_null_array(field.data_type(), 1)),
        });
        sieve.is_none_or(|sieve| sieve(extents.collect()))
    };
    let present: Vec<Leaf> = leaves.iter().flatten().copied().collect();
    let mut layout = footer.layout(&present, slice, sieve.and(Some(&may_be_wanted)), budget)?;
    // Only the footer's end tells whether its statistics can be believed.
    if layout.pruned_row_groups > 0 && !layout.has_sound_statistics {
        layout = Footer::read(file, budget)?.layout(&present, slice, None, budget)?;
    }
    layout.chunks.iter_mut().for_each(|chunks| chunks.sort_by_key(|chunk| chunk.bytes.start));
    Ok((leaves, layout))
}

/// Whether these columns stream through small windows and small dictionaries.
fn is_light(columns: &[Vec<footer::Chunk>]) -> bool {
    const SMALL_DICTIONARIES: u64 = 1 << 20;
    let largest = |chunks: &Vec<footer::Chunk>| chunks.iter().map(|chunk| chunk.dictionary_size).max();
    columns.iter().flatten().all(|chunk| matches!(chunk.codec, Codec::None | Codec::Snappy))
        && columns.iter().filter_map(largest).sum::<u64>() <= SMALL_DICTIONARIES
}

impl SliceReader for ParquetSlice {
    fn next(&mut self) -> Result<Option<Columns>> {
        let mut rows = self.rows_left.min(self.batch_rows as u64) as usize;
        if rows == 0 {
            return Ok(None);
        }
        let fields = self.wanted.fields();
        for (column, field) in self.columns.iter_mut().zip(fields) {
            let Some(column) = column else { continue };
            rows = rows.min(column.ready().map_err(|error| error.in_column(field.name()))?);
        }
        let mut arrays: Vec<ArrayRef> = Vec::with_capacity(fields.len());
        for (column, field) in self.columns.iter_mut().zip(fields) {
            let array = match column {
                Some(column) => column.read(rows).map_err(|error| error.in_column(field.name()))?,
                None => new_null_array(field.data_type(), rows),
            };
            rows = rows.min(array.len());
            arrays.push(array);
        }
        for (column, array) in self.columns.iter_mut().zip(&mut arrays) {
            match column {
                Some(column) => column.keep_surplus(array, rows),
                None => *array = array.slice(0, rows),
            }
        }
        self.rows_left -= rows as u64;
        Ok(Some(Columns { rows, arrays }))
    }

    fn density(&self) -> Density {
        let dictionary_bytes = self.columns.iter().flatten().map(|column| column.largest_dictionary).sum();
        Density { dictionary_bytes, ..self.density }
    }
}

fn find_leaf(columns: &[FileColumn], wanted: &Field) -> Result<Option<Leaf>> {
    let column = columns.iter().find(|column| column.name == *wanted.name());
    let column = column.ok_or_else(|| Trouble::Unfit("the file has no such column".into()))?;
    match (&column.logical, &stored_type(wanted.data_type())) {
        (DataType::Null, _) => return Ok(None),
        (found, stored) if found == stored => {}
        // A table's schema says more than Parquet's can.
        (DataType::Int64, DataType::Duration(_)) => {}
        (DataType::Timestamp(found, Some(_)), DataType::Timestamp(stored, Some(_))) if found == stored => {}
        (found, _) => {
            return Err(Trouble::Unfit(format!("it is {found} here, and {} elsewhere", wanted.data_type())));
        }
    }
    column.leaf.map(Some).ok_or_else(|| Trouble::Unsupported(format!("the nested type {}", column.logical)))
}
