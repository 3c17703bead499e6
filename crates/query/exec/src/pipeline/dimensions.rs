//! Loads a job's dimension tables, and keeps them for its later tasks.
//!
//! Each executor reads a dimension from its files, which the job has pinned like any other input. A loaded table is
//! therefore only a cache: losing it loses nothing, and every attempt joins the same rows.

use std::path::Path;
use std::sync::Arc;

use tidewater_datasource::{FileOpener, SplitScan};
use tidewater_expr::{Pipeline, RowPlan, TableRead};
use tidewater_types::{Failure, InputSplits, JobInput, Split, TaskError};

use super::evaluator::PipelineEvaluator;
use super::join_table::{JoinTable, JoinTableBuilder};

/// Where a job's dimensions are read from.
pub struct SideInputs<'a> {
    pub rows: &'a RowPlan,
    /// One input for each of [`RowPlan::dimension_scans`].
    pub inputs: &'a [JobInput],
    pub opener: Arc<dyn FileOpener>,
    pub scan_memory: usize,
    pub temp_dir: &'a Path,
}

/// How far the loading of one dimension has come.
#[derive(Clone, Copy, Default)]
pub struct LoadProgress {
    pub scanned_rows: u64,
    pub table_bytes: usize,
}

/// Is called after each batch, and may stop the loading with an error.
type OnProgress<'a> = dyn FnMut(LoadProgress) -> Result<(), TaskError> + 'a;

/// The dimensions that have been loaded so far, by their position in the plan.
#[derive(Default)]
pub struct DimensionTables(Vec<Option<Arc<JoinTable>>>);

impl DimensionTables {
    pub fn get(&self, dimension: usize) -> Arc<JoinTable> {
        self.0[dimension].clone().expect("a dimension is loaded before it is joined")
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().flatten().map(|table| table.memory_bytes()).sum()
    }

    /// Loads what a pipeline joins, and returns its evaluator.
    pub fn prepare(
        &mut self,
        pipeline: &Pipeline,
        side: &SideInputs,
        on_progress: &mut OnProgress,
    ) -> Result<PipelineEvaluator, TaskError> {
        pipeline.joins().try_for_each(|join| self.load(join.dimension, side, on_progress))?;
        Ok(self.evaluator(pipeline, side.rows)?)
    }

    /// Each dimension that the pipeline joins must be loaded.
    pub fn evaluator(&self, pipeline: &Pipeline, rows: &RowPlan) -> Result<PipelineEvaluator, Failure> {
        PipelineEvaluator::new(pipeline, &rows.dimensions, &self.0)
    }

    /// Like [`Self::evaluator`], but it drops no rows. A planner uses it if the real pipeline rejects its whole sample.
    pub fn unfiltered_evaluator(
        &self,
        pipeline: &Pipeline,
        rows: &RowPlan,
    ) -> Result<PipelineEvaluator, Failure> {
        PipelineEvaluator::unfiltered(pipeline, &rows.dimensions, &self.0)
    }

    /// Does nothing if the dimension is loaded already.
    pub fn load(
        &mut self,
        position: usize,
        side: &SideInputs,
        on_progress: &mut OnProgress,
    ) -> Result<(), TaskError> {
        self.0.resize(side.rows.dimensions.len(), None);
        if self.0[position].is_some() {
            return Ok(());
        }
        let dimension = &side.rows.dimensions[position];
        let mut builder = JoinTableBuilder::new(dimension)?;
        let mut scanned_rows = 0;
        for (scan, input) in dimension.scans.iter().zip(&side.inputs[side.rows.first_scan_of(position)..]) {
            let evaluator = self.prepare(&scan.pipeline, side, on_progress)?;
            let splits = InputSplits::new(input);
            for split in 0..splits.count() {
                let slices = splits.get(input, split);
                let batches =
                    open_scan(input, slices, scan.read(None), side.scan_memory, side.opener.clone());
                for batch in batches.with_spill_dir(side.temp_dir) {
                    let batch = batch?;
                    scanned_rows += batch.num_rows() as u64;
                    evaluator.push(&batch, &mut |rows| {
                        if rows.num_rows() > 0 {
                            builder.add(rows)?;
                        }
                        on_progress(LoadProgress { scanned_rows, table_bytes: builder.memory_bytes() })
                    })?;
                }
            }
        }
        self.0[position] = Some(Arc::new(builder.finish()?));
        Ok(())
    }
}

/// Starts a scan that skips the row groups which its filter rules out.
pub(crate) fn open_scan(
    input: &JobInput,
    split: Split,
    read: TableRead,
    memory: usize,
    opener: Arc<dyn FileOpener>,
) -> SplitScan {
    let scan = tidewater_datasource::scan(input, split, read.columns, memory, opener);
    match read.pruning {
        Some(pruning) => scan.with_pruning(Box::new(move |bounds| pruning.may_match(bounds))),
        None => scan,
    }
}
