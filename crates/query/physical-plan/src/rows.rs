//! An exchange of plain rows, which feeds a shuffle join, a window or a sort.
//!
//! Each range is cut into *partitions*, which its task finishes one after another. A partition has one bucket for each
//! side, so the build side of a join arrives just before its probe side.
//!
//! A row's partition depends only on the row and the plan. A reader can therefore mix the buckets of two attempts.

use serde::{Deserialize, Serialize};
use tidewater_expr::relation::{SortColumn, WindowSpec};
use tidewater_expr::{ColumnDef, Literal};
use tidewater_types::{ByteCount, Exchange, Failure, ensure_valid};

use crate::check::check_buckets;
use crate::stage::{JoinPlan, have_same_types};

/// How the names of the exchanges start that only give an export fewer files.
pub const PARTITION_SORT: &str = "sort by partition";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowExchange {
    /// The build side and then the probe side of a join. Any other exchange has one side.
    pub sides: Vec<ExchangeSide>,
    pub join: Option<JoinPlan>,
    pub partitions_per_range: u32,
    /// This many of the first operators of the stage that reads it are finished after each partition.
    pub partitioned_operators: usize,
    pub seed: u64,
    pub segments: Option<Segments>,
    /// The hash of each key that has many of a join's probe rows, and over how many ranges those are spread. Each of these
    /// ranges gets a copy of its build rows.
    pub hot_keys: Vec<(u64, u32)>,
}

/// The hot partitions of the window that reads an exchange. Each is cut into segments of its order, which have a bucket each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segments {
    pub window: WindowSpec,
    pub partitions: Vec<HotPartition>,
    /// Each range has this many buckets for segments, after those of its partitions.
    pub per_range: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotPartition {
    pub key: Vec<Literal>,
    /// The start of each segment but the first.
    pub bounds: Vec<Vec<u8>>,
}

impl Segments {
    pub fn count(&self) -> usize {
        self.partitions.iter().map(|partition| partition.bounds.len() + 1).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeSide {
    pub columns: Vec<ColumnDef>,
    pub routing: Routing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Routing {
    /// By the hash of these columns.
    Hash(Vec<usize>),
    /// By the row's place in an order. `bounds` has the start of each partition but the first.
    Order { order: Vec<SortColumn>, bounds: Vec<Vec<u8>> },
    /// The same, with bounds that divide evenly the sample of the rows which this earlier `stage` has saved.
    SampledOrder { order: Vec<SortColumn>, stage: usize },
}

impl RowExchange {
    pub fn buckets_per_range(&self) -> u32 {
        self.partitions_per_range
            .saturating_mul(self.sides.len() as u32)
            .saturating_add(self.segments_per_range())
    }

    pub fn segments_per_range(&self) -> u32 {
        self.segments.as_ref().map_or(0, |segments| segments.per_range)
    }

    /// The segments are dealt to the ranges in turn.
    pub fn bucket_of_segment(&self, segment: u32, ranges: u32) -> u32 {
        segment % ranges * self.buckets_per_range() + self.partitions_per_range + segment / ranges
    }

    /// Whether another hash of its keys could divide a range.
    pub fn is_splittable(&self) -> bool {
        self.segments.is_none()
            && self.sides.iter().all(|side| matches!(&side.routing, Routing::Hash(keys) if !keys.is_empty()))
    }

    /// Gives each range one more partition, if a task has room for it.
    pub fn add_partition(&mut self, shape: &Exchange, task_memory: ByteCount) {
        let has_room = check_buckets(shape, self.buckets_per_range() + 1, task_memory).is_ok();
        self.partitions_per_range += u32::from(has_room);
    }

    /// The columns that reach the pipeline of the stage that reads it.
    pub fn output_columns(&self) -> Vec<ColumnDef> {
        self.join.as_ref().map_or_else(|| self.sides[0].columns.clone(), JoinPlan::output_columns)
    }

    pub(crate) fn check(&self, shape: &Exchange, task_memory: ByteCount) -> Result<(), Failure> {
        self.join.iter().try_for_each(JoinPlan::check)?;
        let has_sides = match (&self.join, &self.sides[..]) {
            (Some(join), [build, probe]) => {
                have_same_types(join.build(), &build.columns) && have_same_types(join.probe(), &probe.columns)
            }
            (join, sides) => join.is_none() && sides.len() == 1,
        };
        ensure_valid(has_sides, "the sides of an exchange do not fit its join")?;
        ensure_valid(
            !shape.is_splittable || self.is_splittable(),
            "only a task that reads hashed rows can be split",
        )?;
        let may_spread = |&(_, ways): &(u64, u32)| {
            (1..=shape.ranges).contains(&ways)
                && self.join.as_ref().is_some_and(JoinPlan::may_copy_build_rows)
        };
        ensure_valid(self.hot_keys.iter().all(may_spread), "a hot key does not fit its join")?;
        let fits = |segments: &Segments| {
            let Segments { window, partitions, per_range } = segments;
            matches!(&self.sides[..], [ExchangeSide { columns, routing: Routing::Hash(keys) }] if window.fits(columns) && *keys == window.partition)
                && partitions.iter().all(|partition| partition.key.len() == window.partition.len())
                && segments.count() as u64 <= u64::from(*per_range) * u64::from(shape.ranges)
        };
        ensure_valid(self.segments.iter().all(fits), "the segments of a window do not fit its exchange")?;
        check_buckets(shape, self.buckets_per_range(), task_memory)?;
        let partitions = (shape.ranges * self.partitions_per_range) as usize;
        let is_routed = |ExchangeSide { columns, routing }: &ExchangeSide| match routing {
            Routing::Hash(keys) => keys.iter().all(|&key| key < columns.len()),
            Routing::SampledOrder { order, .. } => order.iter().all(|key| key.column < columns.len()),
            Routing::Order { order, bounds } => {
                order.iter().all(|key| key.column < columns.len()) && bounds.len() < partitions
            }
        };
        ensure_valid(self.sides.iter().all(is_routed), "the routing of an exchange does not fit its rows")
    }
}
