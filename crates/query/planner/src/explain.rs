//! The text of `EXPLAIN`: a plan's stages, their memory, and the reason for each choice.

use arrow::datatypes::{DataType, TimeUnit};
use tidewater_expr::relation::JoinType;
use tidewater_expr::{PruningPredicate, TableRead};
use tidewater_memory::{OperatorBudgets, WorkerBudget};
use tidewater_physical_plan::{
    AggregationPlan, Branch, ExchangeContent, ExchangeKind, JoinPlan, Operator, Routing, Source,
};
use tidewater_types::{
    ByteCount, Exchange, InputFormat, IoLimits, JobInput, JobPlan, Member, PartitionColumns, StageNode,
    StageSink, StageSource,
};

use crate::cost::{ClusterModel, CostEstimate};
use crate::cut::{BroadcastSize, DraftScan};
use crate::job::{JobShape, PlannedInput, StagedJob};
use crate::sample::SampleStats;
use crate::shape::{PlannedExchange, Topology};
use crate::strategy::Strategy;
use crate::text::{format_count, pluralize, size};

/// A longer list of inputs or grouping sets is cut short.
const MAX_SHOWN: usize = 8;

pub struct PlanDescription<'a> {
    pub plan: &'a JobPlan,
    pub nodes: &'a [StageNode],
    pub job: &'a StagedJob,
    pub strategies: &'a [Strategy],
    pub shape: &'a JobShape<'a>,
    /// The worker with the median amount of memory, which the plan was made for.
    pub worker: &'a Member,
    pub estimate: CostEstimate,
    pub prices: Option<crate::Prices>,
}

impl PlanDescription<'_> {
    pub fn text(&self) -> String {
        let mut lines = self.summary();
        let input = self.job.scans().map(DraftScan::size).sum();
        lines.extend(
            self.prices
                .into_iter()
                .flat_map(|it| it.describe(self.job.cluster, self.estimate, input, self.max_request_bytes())),
        );
        lines.extend(self.object_store());
        // The limit follows the real files, so it says nothing about an input of a stated size.
        if self.job.scans().all(|scan| scan.scale == 1.0) {
            let seconds = self.plan.time_limit_s.unwrap_or_default();
            lines.push(format!("Its time limit is {seconds} s. See --time-limit."));
        }
        lines.extend((0..self.plan.stages.len()).flat_map(|position| self.stage(position)));
        lines.push(self.worker_memory());
        lines.join("\n") + "\n"
    }

    fn summary(&self) -> Vec<String> {
        let cluster = self.job.cluster;
        let files: usize = self.plan.inputs.iter().map(|input| input.files.len()).sum();
        let input_bytes: ByteCount = self.job.scans().map(DraftScan::size).sum();
        vec![
            format!(
                "Input: {input_bytes} in {}, about {} rows",
                pluralize(files as u32, "file"),
                format_count(self.job.scans().fold(0.0, |all, scan| all + scan.estimate.rows))
            ),
            format!(
                "Cluster: {} on {} to take tasks, running {} at once",
                pluralize(cluster.workers, "worker"),
                if cluster.shares_one_host { "one machine" } else { "separate machines" },
                pluralize(cluster.slots, "task")
            ),
            io_limits(cluster.io_limits),
            format!(
                "Estimates come from a sample of {} rows. The job needs about {} of disk.",
                format_count(self.job.scans().map(|scan| scan.estimate.sampled_rows).sum::<usize>() as f64),
                self.plan.peak_disk
            ),
            format!(
                "It is expected to take {:.1} s, to send {} over the network and to spill {}.",
                self.estimate.seconds,
                ByteCount(self.estimate.network_bytes),
                ByteCount(self.estimate.spilled_bytes)
            ),
        ]
    }

    fn max_request_bytes(&self) -> usize {
        tidewater_memory::DownloadBudget::new(self.job.physical.budget.max_downloads()).large_request_bytes
    }

    /// Each object takes a request for its footer or its start, and no request is larger than a task's largest.
    fn object_store(&self) -> Option<String> {
        let scans = self.job.scans().filter(|scan| scan.table.files.has_objects());
        let objects: f64 = scans.clone().map(|scan| scan.table.files.len() as f64 * scan.scale).sum();
        let bytes: f64 = scans.map(|scan| scan.estimate.column_bytes).sum();
        let requests = format_count(objects + (bytes / self.max_request_bytes() as f64).floor());
        (objects > 0.0)
            .then(|| format!("It reads about {} from S3 in at least {requests} requests.", size(bytes)))
    }

    fn name(&self, stage: usize) -> &str {
        &self.nodes.iter().rfind(|node| node.position == stage).expect("each stage has a node").name
    }

    fn stage(&self, position: usize) -> Vec<String> {
        let physical = &self.job.physical;
        let mut lines = self.source(position);
        let branches = &physical.stages[position].branches;
        for (number, branch) in (1..).zip(branches).take(MAX_SHOWN) {
            let mut indent = "  ";
            if let (&Source::Table(input), 2..) = (&branch.source, branches.len()) {
                let input = &self.plan.inputs[input];
                let files = pluralize(input.files.len() as u32, "file");
                lines.push(format!(
                    "  UNION ALL input {number} of {}: {} in {files}.",
                    branches.len(),
                    input.size()
                ));
                indent = "    ";
            }
            lines.extend(self.branch(branch).into_iter().map(|line| format!("{indent}{line}")));
        }
        match self.plan.stages[position].sink {
            StageSink::Exchange(exchange) => {
                let sent = match physical.exchanges[exchange] {
                    ExchangeContent::Aggregation { aggregation, step: 0 } => self.aggregation(aggregation),
                    ExchangeContent::Aggregation { .. } => Vec::new(),
                    ExchangeContent::Rows(_) => vec![self.routing(position, exchange)],
                };
                lines.extend(sent.into_iter().map(|line| format!("  {line}")));
                if matches!(self.plan.stages[position].source, StageSource::Inputs(_)) {
                    lines.push(memory(self.shape.exchanges[exchange].flow.producer));
                }
            }
            StageSink::Files if position + 1 < self.plan.stages.len() => lines
                .push(format!("  It saves about {} for later stages.", size(self.job.file_bytes(position)))),
            StageSink::Files => {}
        }
        lines
    }

    /// A stage's heading, with those of the merge levels before it.
    fn source(&self, position: usize) -> Vec<String> {
        let (name, tasks) = (self.name(position), self.shape.phases[position].tasks);
        match self.plan.stages[position].source {
            StageSource::Inputs(ref own) => {
                let split_size = self.plan.inputs[own.start].split_size;
                let why = "  Each worker gets many splits, so that fast workers take more and lost work is redone by many.";
                let heading = format!("\nStage {name}: {} of about {split_size}", pluralize(tasks, "split"));
                [heading].into_iter().chain((own.start == 0).then(|| why.into())).collect()
            }
            StageSource::Generated { .. } => vec![format!("\nStage {name}: {}", pluralize(tasks, "task"))],
            StageSource::Materialized(writer) => {
                let tasks = pluralize(tasks, "task");
                vec![format!("\nStage {name}: {tasks}, which read what stage {} saved", self.name(writer))]
            }
            StageSource::Exchange(at) => {
                let mut lines =
                    exchange(&self.plan.exchanges[at], &self.shape.exchanges[at], self.job.cluster);
                if let ExchangeContent::Rows(rows) = &self.job.physical.exchanges[at] {
                    let joins = rows.join.iter();
                    lines.extend(
                        joins.map(|it| format!("  Shuffle {} join {}.", join_kind(it), join_keys(it))),
                    );
                }
                lines
            }
        }
    }

    fn branch(&self, branch: &Branch) -> Vec<String> {
        let broadcasts = &self.job.physical.broadcasts;
        let mut lines = Vec::new();
        if let Source::Table(input) = branch.source {
            let PlannedInput { scan, input, .. } = &self.job.inputs[input];
            let DraftScan { name, read, .. } = &self.job.draft.scans[*scan];
            lines.extend((self.plan.inputs.len() > 1).then(|| format!("It scans {name}.")));
            lines.extend(inferred_types(input, read).into_iter().chain(pruning(input, read)));
        }
        let mut columns = branch.columns.clone();
        for operator in &branch.operators {
            let names =
                |at: Vec<usize>| Vec::from_iter(at.iter().map(|&at| columns[at].name.as_str())).join(", ");
            lines.extend(match operator {
                Operator::Project { .. } => None,
                Operator::AtLeast(_) => Some("The scan has skipped the rows that the sample shows to be beyond the limit.".into()),
                Operator::Hash => Some("It samples the rows, to divide a later sort among its tasks.".into()),
                Operator::Join(at) => {
                    let BroadcastSize { name, rows, bytes } = &self.job.draft.broadcast_sizes[*at];
                    let (kind, keys) = (join_kind(&broadcasts[*at].join), join_keys(&broadcasts[*at].join));
                    let (rows, bytes) = (format_count(*rows), size(*bytes));
                    Some(match broadcasts[*at].filter_bytes {
                        Some(_) => format!("Drop the rows that cannot join {name} {keys}, by a Bloom filter of {bytes}."),
                        None => format!("Broadcast {kind} join to {name} {keys}: each executor holds its {rows} rows in {bytes}."),
                    })
                }
                Operator::Window(spec) => {
                    let top = spec.top.map_or(String::new(), |top| format!(", keeping the top {} of each", top.limit));
                    Some(format!("Window over the partitions ({}){top}.", names(spec.partition.clone())))
                }
                Operator::Sort(spec) => {
                    let limit = spec.limit.map_or(String::new(), |limit| format!(", keeping {limit} rows"));
                    Some(format!("Sort by ({}){limit}.", names(spec.order.iter().map(|it| it.column).collect())))
                }
                Operator::Generate { spec, .. } => Some(format!("Make a row of each element of {}.", names(vec![spec.source]))),
                Operator::Head(rows) => Some(format!("Each task stops after {rows} rows.")),
            });
            columns = operator.output_columns(columns, broadcasts);
        }
        lines
    }

    fn routing(&self, stage: usize, exchange: usize) -> String {
        let ExchangeContent::Rows(rows) = &self.job.physical.exchanges[exchange] else {
            unreachable!("an aggregation routes its own records")
        };
        let side = self.job.physical.stages[stage].side;
        let how = match &rows.sides[side].routing {
            Routing::Hash(keys) if keys.is_empty() => String::new(),
            Routing::Hash(keys) => {
                let names =
                    Vec::from_iter(keys.iter().map(|&key| rows.sides[side].columns[key].name.as_str()));
                format!(" by the hash of {}", names.join(", "))
            }
            Routing::Order { .. } | Routing::SampledOrder { .. } => " by ranges of its order".into(),
        };
        let role = rows.join.as_ref().map_or("", |_| [", as its build side", ", as its probe side"][side]);
        let count = format_count(self.job.draft.exchanges[exchange].sides[side].records);
        let segments = rows.segments.iter().zip(&self.job.draft.exchanges[exchange].hot_partitions).map(
            |(segments, hot)| {
                format!(
                    " Hot partitions have {:.0}% of them, and are cut into {} segments.",
                    hot.share() * 100.0,
                    segments.count()
                )
            },
        );
        let segments = String::from_iter(segments);
        format!("About {count} rows go to stage {}{how}{role}.{segments}", self.plan.exchanges[exchange].name)
    }

    /// What the tasks that feed an aggregation do with its rows.
    fn aggregation(&self, position: usize) -> Vec<String> {
        let physical = &self.job.physical.aggregations[position];
        let mut lines = Vec::new();
        if position > 0 {
            lines.push(format!(
                "Its rows are the input of aggregation {}, without being saved.",
                position + 1
            ));
        }
        lines.extend(groups(physical, &self.job.draft.samples[position]));
        lines.extend(self.strategies[position].reasons.iter().cloned());
        if physical.sorts_blocks {
            lines
                .push("Blocks are sorted, which saves about ten bits of each record. See --compress.".into());
        }
        lines.push(match physical.compresses {
            true => {
                "Runs are compressed, which costs processor time and spares the network and the disk.".into()
            }
            false => {
                "Runs are packed, but not compressed: that pays only for whole rows that go to a disk or a \
                      network. See --compress."
                    .into()
            }
        });
        lines
    }

    fn worker_memory(&self) -> String {
        let WorkerBudget { process, frames, serving, store, runs, slots, task, .. } =
            WorkerBudget::new(self.worker.memory, self.worker.cores);
        format!(
            "\nMemory: of each worker's {}, {slots} x {task} is for tasks, {runs} for runs and their indexes, \
             {serving} for serving runs, {store} for table files, {frames} for messages and {process} for the \
             program.\n  This job's tasks use up to {} each, and spill what does not fit.",
            self.worker.memory, self.job.physical.budget.available,
        )
    }
}

fn io_limits(io_limits: IoLimits) -> String {
    format!(
        "Each worker's limits: link {}/s, disk {}/s and {} operations a second",
        io_limits.link(),
        io_limits.disk(),
        format_count(io_limits.iops() as f64)
    )
}

/// The types of the columns that the query reads from CSV or from the names of folders.
fn inferred_types(input: &JobInput, read: &TableRead) -> Option<String> {
    let inferred = read.columns.fields().iter().filter(|field| {
        input.format != InputFormat::Parquet
            || (!input.partition_columns.are_listed && input.partition_columns.names.contains(field.name()))
    });
    let types =
        Vec::from_iter(inferred.map(|field| format!("{} {}", field.name(), sql_name(field.data_type()))));
    (!types.is_empty()).then(|| format!("Inferred types: {}.", types.join(", ")))
}

/// The name in SQL of a type that can be inferred from text.
fn sql_name(data_type: &DataType) -> String {
    let digits = |unit: &TimeUnit| if *unit == TimeUnit::Nanosecond { "(9)" } else { "" };
    match data_type {
        DataType::Boolean => "BOOLEAN".into(),
        DataType::Int64 => "BIGINT".into(),
        DataType::Float64 => "DOUBLE".into(),
        DataType::Decimal128(precision, scale) => format!("DECIMAL({precision}, {scale})"),
        DataType::Date32 => "DATE".into(),
        DataType::Time64(unit) => format!("TIME{}", digits(unit)),
        DataType::Timestamp(unit, None) => format!("TIMESTAMP{}", digits(unit)),
        DataType::Timestamp(unit, Some(_)) => format!("TIMESTAMP{} WITH TIME ZONE", digits(unit)),
        DataType::Utf8 => "VARCHAR".into(),
        other => other.to_string(),
    }
}

fn pruning(input: &JobInput, read: &TableRead) -> Vec<String> {
    let PartitionColumns { names: columns, pruned_files, pruned_bytes, .. } = &*input.partition_columns;
    let mut lines = Vec::new();
    let files = pluralize((pruned_files + input.files.len() as u64) as u32, "file");
    if let Some(snapshot) = &input.options.snapshot {
        lines.push(format!(
            "It reads {snapshot}, whose partitions and statistics prune {pruned_files} of {files} ({pruned_bytes})."
        ));
    } else if !columns.is_empty() {
        let columns = columns.join(", ");
        lines.push(format!(
            "Folders give {columns}, by which the filter prunes {pruned_files} of {files} ({pruned_bytes})."
        ));
    }
    let mut bounded = read.pruning.as_ref().map_or(Vec::new(), PruningPredicate::bounded_columns);
    bounded.retain(|column| !columns.contains(column));
    if input.format == InputFormat::Parquet && !bounded.is_empty() {
        let columns = bounded.join(", ");
        lines.push(format!(
            "Row groups are pruned by their statistics of {columns}. EXPLAIN ANALYZE counts them."
        ));
    }
    lines
}

fn groups(physical: &AggregationPlan, sample: &SampleStats) -> Vec<String> {
    let (keys, sets) = (physical.query.keys(), physical.query.sets());
    let describe = |(set, key_stats): (&Vec<usize>, &crate::sample::KeyStats)| {
        let names: Vec<_> = set.iter().map(|&key| keys[key].name().as_str()).collect();
        let groups = key_stats.distinct_in(sample.rows);
        format!(
            "Grouping set ({}): about {} group{}.",
            names.join(", "),
            format_count(groups),
            if groups < 1.5 { "" } else { "s" }
        )
    };
    let mut lines: Vec<_> = sets.iter().zip(&sample.groups).take(MAX_SHOWN).map(describe).collect();
    lines.extend(
        (sets.len() > MAX_SHOWN).then(|| format!("And {} more grouping sets.", sets.len() - MAX_SHOWN)),
    );
    for (key, dictionary) in
        keys.iter().zip(&physical.key_dictionaries).filter(|(_, dictionary)| dictionary.entries() > 0)
    {
        lines.push(format!(
            "The {} commonest values of {} travel as numbers.",
            dictionary.entries(),
            key.name()
        ));
    }
    for (key, _) in keys.iter().zip(&physical.key_dictionaries).filter(|(_, it)| it.has_pattern()) {
        lines.push(format!("Values of {} that follow its usual pattern travel as numbers.", key.name()));
    }
    for (key, _) in keys.iter().zip(&physical.key_dictionaries).filter(|(_, it)| it.has_symbols()) {
        lines.push(format!("Values of {} travel packed.", key.name()));
    }
    lines
}

fn join_kind(join: &JoinPlan) -> &'static str {
    match join.spec.kind {
        JoinType::Inner => "inner",
        JoinType::Left | JoinType::Single => "left",
        JoinType::Full => "full",
        JoinType::Semi | JoinType::Anti | JoinType::Mark | JoinType::NullAwareMark => "semi or anti",
    }
}

fn join_keys(join: &JoinPlan) -> String {
    let keys = Vec::from_iter(join.spec.keys.iter().map(|key| join.right[key.right].name.as_str()));
    match keys.is_empty() {
        true => "with no equal keys, so every pair of rows is tested".into(),
        false => format!("on {}", keys.join(", ")),
    }
}

fn exchange(exchange: &Exchange, planned: &PlannedExchange, cluster: ClusterModel) -> Vec<String> {
    let flow = planned.flow;
    let mut lines = Vec::new();
    for (number, (level, bytes)) in (1..).zip(exchange.merges.iter().zip(&planned.level_bytes)) {
        lines.push(format!(
            "\nStage {} merge {number}: fan-in {}, {}, batches of {}, reads about {}",
            exchange.name,
            level.fan_in,
            pluralize(level.parts, "part"),
            pluralize(level.batch_pieces, "piece"),
            size(*bytes),
        ));
        lines.push(memory(flow.merger));
    }
    let fan_in = exchange.merges.first().map_or(cluster.workers, |level| level.fan_in);
    let (ranges, levels) = (pluralize(exchange.ranges, "range"), pluralize(exchange.levels(), "level"));
    let bytes = size(planned.level_bytes[exchange.merges.len()]);
    lines
        .push(format!("\nStage {}: {ranges}, {levels}, fan-in {fan_in}, reads about {bytes}", exchange.name));
    lines.push(format!("  {}", levels_reason(planned)));
    lines.push(match (flow.kind, planned.is_one_pass) {
        (ExchangeKind::Order, _) if exchange.ranges > 1 => "  The sort keys of the sample's groups divide the rows among the ranges.".into(),
        (ExchangeKind::Order, _) => "  Each task of the stage before sends only the rows that could be among the first.".into(),
        (_, true) => format!("  A range comes as {}, each small enough to finish in memory.", pluralize(planned.spec.buckets_per_range, "bucket")),
        (_, false) => "  A range is sorted again on its worker's disk: buckets that fit memory would make reads too small.".into(),
    });
    lines.extend(
        planned
            .disk_read_size
            .map(|size| format!("  What does not stay in memory is read from disk about {size} at a time.")),
    );
    lines.push(memory(flow.reducer));
    lines
}

fn levels_reason(planned: &PlannedExchange) -> String {
    let kind = match (planned.topology, planned.exchange.ranges) {
        (Topology::Direct, _) => "A direct exchange",
        (Topology::ReduceSideMerge, _) => {
            "A reduce-side merge, in which each worker fetches its part in waves and reduces it from its own disk"
        }
        (Topology::Levels(_), 1) => "A tree",
        (Topology::Levels(_), _) => "A grid",
    };
    if planned.flow.kind == ExchangeKind::Order && planned.considered.len() == 1 {
        return format!("{kind} to the tasks that sort the result.");
    }
    if planned.is_overridden && planned.considered.len() == 1 {
        return format!("{kind}, as --levels, --fan-in or --merge-on-reducers asked.");
    }
    let times: Vec<_> =
        planned.considered.iter().map(|(topology, seconds)| format!("{topology} {seconds:.2} s")).collect();
    let has_one_hop = planned.considered[0].0 == Topology::Direct;
    let others = if has_one_hop { "" } else { " One hop would open too many connections." };
    format!("{kind}, which the model finds quickest: {}.{others}", times.join(", "))
}

fn memory(shares: OperatorBudgets) -> String {
    let OperatorBudgets {
        input,
        dictionaries,
        rows,
        table,
        overflow,
        combiner,
        buffer,
        result,
        wide_result,
        downloads: _,
    } = shares;
    let result = result + wide_result;
    let parts = [
        (input, "input"),
        (dictionaries, "dictionaries"),
        (rows, "rows"),
        (table, "table"),
        (overflow, "overflow"),
        (combiner, "combiner"),
        (buffer, "run buffer"),
        (result, "result"),
    ];
    let parts: Vec<_> = parts
        .iter()
        .filter(|(bytes, _)| *bytes > 0)
        .map(|(bytes, name)| format!("{name} {}", ByteCount(*bytes as u64)))
        .collect();
    format!("  Memory: {}.", parts.join(", "))
}
