//! Brings together the rows of a sort or a window, after dropping those that cannot be among its first.

use tidewater_batch::batch_of;
use tidewater_expr::relation::{SortColumn, SortSpec, WindowSpec};
use tidewater_physical_plan::{Branch, ExchangeContent, Operator, Routing, Source};
use tidewater_types::{ByteCount, Failure};
use tidewater_window::Window;

use super::flow::{Distribution, Flow};
use super::{Cutter, MAX_BLOCKING_OPERATORS};
use crate::hot_partitions::{HotPartitions, count_keys, hot_keys};
use crate::input_sample::{RowSample, workspace};
use crate::range_bounds::SortKeys;

/// Each task finds its own first rows of every partition only if that is expected to drop this share of its rows.
const MIN_DROPPED_SHARE: f64 = 0.5;
/// The assumed number of rows in one task.
pub(super) const TASK_ROWS: f64 = 1e6;
/// A window is computed for only this many rows of a sample, because some frames take long.
const MAX_WINDOW_SAMPLE_ROWS: usize = 16 << 10;
/// The job takes a sample for a sort if the planner's may be unlike the rows, and those would fill a task's memory this
/// many times. Otherwise the extra stages would cost more than uneven tasks can.
const MAX_UNDIVIDED_FILLS: f64 = 4.0;
const MAX_COUNTED_TASK_MEMORY: ByteCount = ByteCount::mib(64);
const JOB_SAMPLE_ROWS: u32 = 16 << 10;
const MIN_SAMPLE_ROWS_PER_PARTITION: u32 = 4;

impl Cutter<'_> {
    pub(super) fn window(&mut self, mut flow: Flow, spec: &WindowSpec) -> Result<Flow, Failure> {
        let partitions = flow.sample.keys(&flow.columns, &spec.partition).cardinality;
        let kept_of = |rows: f64| match spec.top {
            Some(top) if spec.partition.is_empty() => rows.min(top.limit as f64),
            Some(top) => rows.min(partitions.keys_in(rows) * top.limit as f64),
            None => rows,
        };
        let sample = RowSample { total_rows: kept_of(flow.rows()), ..window_sample(&flow, spec)? };
        let is_together = match &flow.distribution {
            Distribution::Any => false,
            Distribution::Partitioned(keys) => keys.iter().all(|key| spec.partition.contains(key)),
            Distribution::OneTask => true,
        };
        if !(is_together && has_room(&flow)) {
            let task_rows = flow.rows().clamp(1.0, TASK_ROWS);
            let kept_share = kept_of(task_rows) / task_rows;
            let hot = hot_keys(
                &flow.sample,
                count_keys(&flow.sample, &flow.columns, &spec.partition, 0),
                self.cluster.slots,
            );
            if let Some(counting) = hot.first().and_then(|key| self.counting_marks(&flow, spec, key.share)) {
                return self.count_marks(flow, &counting);
            }
            if kept_share <= 1.0 - MIN_DROPPED_SHARE || spec.top.is_some() && !hot.is_empty() {
                flow.push(&Operator::Window(WindowSpec { calls: Vec::new(), ..spec.clone() }));
                flow.sample.total_rows *= kept_share;
            }
            let source =
                self.exchange("window", vec![(&mut flow, Routing::Hash(spec.partition.clone()))], None);
            flow = flow.read_from(source, Distribution::Partitioned(spec.partition.clone()));
            if self.can_cut(&flow, spec, &flow.columns)
                && let Some(hot) = HotPartitions::new(spec, &flow.sample, &flow.columns, &hot)
            {
                let exchange = self.job.exchanges.last_mut().expect("it has just been added");
                exchange.hot_partitions = Some(hot);
                exchange.max_partitions = u32::MAX;
                flow.distribution = Distribution::Any;
            }
        }
        flow.push(&Operator::Window(spec.clone()));
        if flow.distribution != Distribution::OneTask {
            self.finish_by_partition(&flow);
        }
        flow.set_sample(sample);
        Ok(Flow {
            columns: spec.output_columns(&flow.columns),
            is_exact: false,
            is_unlike_sample: true,
            ..flow
        })
    }

    pub(super) fn sort(&mut self, mut flow: Flow, spec: &SortSpec) -> Flow {
        let columns = flow.columns[..spec.kept_columns].to_vec();
        let sample = sort_sample(&flow.sample, spec);
        let counts_rows = spec.limit.is_some() || spec.offset > 0;
        if counts_rows || flow.distribution == Distribution::OneTask {
            flow = self.sort_in_one_task(flow, spec.clone());
        } else {
            flow = self.divide_order(flow, spec.order.clone());
            flow.push(&Operator::Sort(spec.clone()));
            self.finish_by_partition(&flow);
        }
        Flow { columns, sample, is_exact: flow.is_exact && !counts_rows, ..flow }
    }

    /// Sends a flow through an exchange whose partitions are consecutive parts of an order.
    fn divide_order(&mut self, mut flow: Flow, order: Vec<SortColumn>) -> Flow {
        let size = self.shuffled_size(&flow);
        let task_memory = self.resources.task_memory(self.request.overrides).min(MAX_COUNTED_TASK_MEMORY);
        let is_unlike_sample = flow.is_unlike_sample || flow.sample.ignores_filter;
        let (routing, keys, max_partitions);
        if is_unlike_sample && size.records * size.record_bytes > MAX_UNDIVIDED_FILLS * task_memory.0 as f64 {
            flow = if flow.is_repeatable() { flow } else { self.materialize(flow) };
            routing = Routing::SampledOrder { order, stage: self.save_sample(flow.clone()) };
            keys = SortKeys::default();
            max_partitions = JOB_SAMPLE_ROWS / MIN_SAMPLE_ROWS_PER_PARTITION;
        } else {
            keys = SortKeys::of_rows(&flow.sample, &flow.columns, &order);
            routing = Routing::Order { order, bounds: Vec::new() };
            max_partitions = keys.max_ranges();
        }
        let source = self.exchange("sort", vec![(&mut flow, routing)], None);
        let exchange = self.job.exchanges.last_mut().expect("it has just been added");
        exchange.max_partitions = max_partitions;
        exchange.sort_keys = keys;
        flow.read_from(source, Distribution::Any)
    }

    /// Makes the job sample a flow. Returns the stage that saves the sample.
    fn save_sample(&mut self, mut flow: Flow) -> usize {
        let columns = flow.columns.clone();
        let order = vec![SortColumn { column: columns.len(), descending: false, nulls_first: true }];
        let spec =
            SortSpec { order, limit: Some(JOB_SAMPLE_ROWS.into()), offset: 0, kept_columns: columns.len() };
        flow.push(&Operator::Hash);
        flow.columns = Operator::Hash.output_columns(flow.columns, &[]);
        let mut sample = Flow { columns, ..self.sort_in_one_task(flow, spec) };
        self.write_files(&mut sample)
    }

    fn sort_in_one_task(&mut self, mut flow: Flow, mut spec: SortSpec) -> Flow {
        let needs_exchange = flow.distribution != Distribution::OneTask || !has_room(&flow);
        let mut check = None;
        if let Some(wanted) = spec.limit.map(|limit| (limit + spec.offset).min(i64::MAX as u64)) {
            if spec.order.is_empty() && flow.branches.iter().all(has_fixed_order) {
                spec.order.push(SortColumn {
                    column: flow.columns.len(),
                    descending: false,
                    nulls_first: true,
                });
                flow.push(&Operator::Head(wanted));
                flow.columns = Operator::Head(wanted).output_columns(flow.columns, &[]);
            } else if needs_exchange {
                if spec.order.first().is_some_and(|key| self.filter_by_sampled_bound(&mut flow, key, wanted))
                {
                    check = Some(Operator::AtLeast(wanted));
                }
                let kept_columns = flow.columns.len();
                flow.push(&Operator::Sort(SortSpec {
                    limit: Some(wanted),
                    offset: 0,
                    kept_columns,
                    ..spec.clone()
                }));
            }
            let total_rows = gathered_rows(&flow, wanted);
            flow.sample = RowSample { total_rows, ..RowSample::default() };
            flow.scanned_bytes = 0.0;
        }
        if needs_exchange {
            let source = self.exchange("sort", vec![(&mut flow, Routing::Hash(Vec::new()))], None);
            flow = flow.read_from(source, Distribution::OneTask);
        }
        check.iter().for_each(|check| flow.push(check));
        flow.push(&Operator::Sort(spec));
        flow
    }

    /// Lets all the operators so far finish each partition of the exchange that a flow reads before they start the next.
    fn finish_by_partition(&mut self, flow: &Flow) {
        if let [Branch { source: Source::Exchange(exchange), operators, .. }] = &flow.branches[..]
            && let ExchangeContent::Rows(rows) = &mut self.job.exchanges[*exchange].content
        {
            rows.partitioned_operators = operators.len();
        }
    }
}

/// About how many rows are left if each task keeps only this many.
pub(super) fn gathered_rows(flow: &Flow, wanted: u64) -> f64 {
    flow.rows().min(wanted as f64 * (flow.source_rows / TASK_ROWS).max(1.0))
}

fn has_room(flow: &Flow) -> bool {
    flow.branches.iter().all(|branch| branch.blocking_operators() < MAX_BLOCKING_OPERATORS)
}

/// Whether every attempt of a task sees the rows in the same order.
fn has_fixed_order(branch: &Branch) -> bool {
    matches!(branch.source, Source::Table(_) | Source::Values(_))
        && branch.operators.iter().all(|operator| matches!(operator, Operator::Project { .. }))
}

fn window_sample(flow: &Flow, spec: &WindowSpec) -> Result<RowSample, Failure> {
    // A sample has about one row of a small partition, so its calls would nearly always give NULL or 1.
    let partition =
        if flow.sample.is_partial() && spec.top.is_none() { Vec::new() } else { spec.partition.clone() };
    let mut window = Window::new(&WindowSpec { partition, ..spec.clone() }, &flow.columns, &workspace())?;
    let mut sample = flow.sample.through(MAX_WINDOW_SAMPLE_ROWS, |batch, _| window.push(batch));
    // A sum may overflow on part of a partition and not on the whole, so errors are left to the job.
    _ = window.finish(&mut |batch| {
        sample.batches.push(batch.clone());
        Ok(())
    });
    Ok(sample)
}

fn sort_sample(input: &RowSample, spec: &SortSpec) -> RowSample {
    let limit = spec.limit.map_or(usize::MAX, |limit| limit as usize);
    let kept = input.through(limit, |batch, sink| {
        sink(&batch_of(batch.num_rows(), batch.columns()[..spec.kept_columns].to_vec()))
    });
    RowSample { total_rows: input.total_rows.min(limit as f64), ..kept }
}
