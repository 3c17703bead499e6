//! Routes the rows of a window's hot partitions to their segments, and sends the carries after them.

use arrow::datatypes::SchemaRef;
use tidewater_batch::{Rows, Workspace, hash_rows};
use tidewater_expr::relation::batch_of_values;
use tidewater_expr::schema_of;
use tidewater_physical_plan::{RowExchange, Segments};
use tidewater_record::RecordKindId;
use tidewater_sort::RangeBounds;
use tidewater_types::{Failure, TaskError};
use tidewater_window::{Carry, CarryWriter, Segmentation};

use super::FIRST_OTHER_KIND;

pub struct SegmentRouter<'a> {
    /// The key of each hot partition.
    keys: Rows,
    /// The hash of each of those keys and its position, in ascending order.
    hashes: Vec<(u64, usize)>,
    /// The first segment of each hot partition, and its bounds.
    partitions: Vec<(u32, RangeBounds)>,
    /// That of each segment.
    buckets: Vec<u32>,
    carries: CarryWriter<'a>,
}

pub fn carry_of(kind: RecordKindId) -> Option<Carry> {
    Carry::ALL.get(kind.index().checked_sub(FIRST_OTHER_KIND)?).copied()
}

impl<'a> SegmentRouter<'a> {
    pub fn new(
        exchange: &RowExchange,
        segments: &Segments,
        bucket_of: impl Fn(u32) -> u32,
        workspace: &Workspace<'a>,
    ) -> Result<Self, Failure> {
        let Segments { window, partitions: hot, .. } = segments;
        let columns = &exchange.sides[0].columns;
        let schema: SchemaRef = schema_of(columns);
        let counts = Vec::from_iter(hot.iter().map(|partition| partition.bounds.len() as u32 + 1));
        let carries = CarryWriter::new(window, &schema, &counts, workspace)?;
        let order = Segmentation::of(window, &schema).expect("it has carries").order;
        let key_columns = Vec::from_iter(window.partition.iter().map(|&at| columns[at].clone()));
        let keys = batch_of_values(
            &key_columns,
            &Vec::from_iter(hot.iter().map(|partition| partition.key.clone())),
        )?;
        let keys = Rows::of(&keys, &keys.schema())?;
        let mut hashes = Vec::from_iter(hash_rows(&keys, exchange.seed).into_iter().zip(0..));
        hashes.sort_unstable();
        let mut next = 0;
        let partitions = Vec::from_iter(hot.iter().zip(counts).map(|(partition, count)| {
            next += count;
            (next - count, RangeBounds::new(order.clone(), &partition.bounds))
        }));
        let buckets = (0..next).map(bucket_of).collect();
        Ok(Self { keys, hashes, partitions, buckets, carries })
    }

    /// Changes the buckets of the rows that belong to a hot partition. `hashes` are those of the rows' `keys`.
    pub fn route(
        &mut self,
        rows: &Rows,
        keys: &Rows,
        hashes: &[u64],
        buckets: &mut [u32],
    ) -> Result<(), TaskError> {
        let mut hot_rows = Vec::new();
        let mut segments = Vec::new();
        for (row, &hash) in hashes.iter().enumerate() {
            if let Some(&(hot_hash, partition)) =
                self.hashes.get(self.hashes.partition_point(|hot| hot.0 < hash))
                && hot_hash == hash
                && keys.equals(row, &self.keys, partition)
            {
                let (first, bounds) = &self.partitions[partition];
                let segment = first + bounds.range_of(rows, row);
                buckets[row] = self.buckets[segment as usize];
                hot_rows.push(row as u32);
                segments.push(segment);
            }
        }
        match hot_rows.len() {
            0 => Ok(()),
            count if count == rows.count => self.carries.add(rows, &segments),
            _ => self.carries.add(&rows.take(&hot_rows), &segments),
        }
    }

    /// Sends each carry to its bucket.
    pub fn finish(
        self,
        mut send: impl FnMut(RecordKindId, &Rows, &[u32]) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        self.carries.finish(&mut |carry, rows, segments| {
            let buckets = Vec::from_iter(segments.iter().map(|&segment| self.buckets[segment as usize]));
            send(RecordKindId::at(FIRST_OTHER_KIND + carry as usize), rows, &buckets)
        })
    }
}
