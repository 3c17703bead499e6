//! Completes a draft of a job: divides its inputs into splits, and gives each exchange its ranges and its levels.

use std::collections::{BTreeSet, HashMap};

use tidewater_datasource::{FileOpener, build_input};
use tidewater_memory::TaskBudget;
use tidewater_physical_plan::{
    AggregationPlan, Branch, ExchangeContent, ExchangeKind, Operator, PhysicalPlan, Routing, SinkKind,
    Source, SourceKind, Stage, stage_budget,
};
use tidewater_types::{
    ByteCount, Exchange, Failure, InputSplits, JobInput, StagePlan, StageSink, StageSource,
};

use crate::compression::subdivide_map_buckets;
use crate::cost::{ClusterModel, CostEstimate, Load};
use crate::cut::{DraftExchange, DraftJob, DraftScan};
use crate::file_order;
use crate::overrides::PlanOverrides;
use crate::resources::Resources;
use crate::sample::SampleStats;
use crate::shape::{self, Phase, PlannedExchange};
use crate::strategy::{ExchangeFlow, Strategy};

/// One task reads all of a broadcast, so its files are not divided.
const WHOLE_FILES: ByteCount = tidewater_types::MAX_FILE_SIZE;
/// The routes of an aggregation are chosen before the number of reduce tasks that feed it, so that number is assumed.
const ASSUMED_PRODUCERS_PER_SLOT: u32 = 3;
/// Each task writes files of its own, so a stage that writes files has splits that are this many times larger.
const FILE_SPLIT_GROWTH: u64 = 4;
/// A smaller result costs little to store and export.
const MIN_DIRECT_OUTPUT: ByteCount = ByteCount::mib(16);
/// If tasks write less than this, their files are better combined by an export.
const MIN_DIRECT_TASK_OUTPUT: ByteCount = ByteCount::mib(2);

pub struct StagedJob {
    pub cluster: ClusterModel,
    /// What sampling has shown. Its stages' branches, its broadcasts and its aggregations have moved to `physical`.
    pub draft: DraftJob,
    pub physical: PhysicalPlan,
    pub stages: Vec<StagePlan>,
    pub inputs: Vec<PlannedInput>,
    pub side_inputs: Vec<PlannedInput>,
    pub has_reordered_files: bool,
}

pub struct PlannedInput {
    /// A position in [`DraftJob::scans`].
    pub scan: usize,
    pub input: JobInput,
    /// Counting them reads the whole list of files.
    splits: u32,
}

impl PlannedInput {
    fn new(scan: usize, input: JobInput) -> Self {
        Self { scan, splits: InputSplits::new(&input).count(), input }
    }
}

/// A shape for each of a job's exchanges.
pub struct JobShape<'a> {
    pub exchanges: Vec<PlannedExchange<'a>>,
    /// The tasks of each stage, with the load of reading their source.
    pub phases: Vec<Phase>,
    /// The number of tasks that write each exchange.
    producers: Vec<u32>,
}

impl StagedJob {
    pub fn new(
        mut draft: DraftJob,
        resources: &mut Resources,
        cluster: ClusterModel,
        open: &dyn FileOpener,
        overrides: PlanOverrides,
    ) -> Result<Self, Failure> {
        let read_exchanges = order_exchanges(&mut draft);
        let keeps_order = file_order::scans_in_order(&draft);
        let mut physical = PhysicalPlan {
            stages: draft.stages.iter_mut().map(|it| std::mem::take(&mut it.stage)).collect(),
            exchanges: draft.exchanges.iter().map(|it| it.content.clone()).collect(),
            aggregations: std::mem::take(&mut draft.aggregations),
            broadcasts: std::mem::take(&mut draft.broadcasts),
            budget: resources.task_budget(),
            broadcast_bytes: ByteCount(0),
            reads_object_store: resources.reads_object_store,
        };
        resources.set_overhead(physical.overhead())?;
        let whole_memory = resources.task_memory(overrides);
        physical.broadcast_bytes =
            ByteCount(draft.broadcast_bytes as u64).min(resources.max_broadcast_bytes(overrides));
        resources.set_overhead(physical.overhead())?;
        let task_memory = resources.task_memory(overrides);
        draft
            .scans
            .iter()
            .try_for_each(|scan| resources.check_scan(&scan.table, &scan.read.columns, open))?;
        // The limit on a row must not depend on what is broadcast. But a wide scan takes all that its own limit allows.
        let columns = draft.scans.iter().map(|scan| scan.read.columns.fields().len()).max().unwrap_or(0);
        let is_wide = TaskBudget::sufficient_input(columns) > TaskBudget::from_bytes(task_memory).max_input();
        physical.budget = TaskBudget::from_bytes(if is_wide { task_memory } else { whole_memory })
            .limited_to(resources.buffer_memory())
            .reserve_for_long_rows(draft.max_row_bytes);
        physical.aggregations.iter_mut().for_each(|plan| plan.budget = physical.budget);

        let mut job = Self {
            cluster,
            draft,
            physical,
            stages: vec![],
            inputs: vec![],
            side_inputs: vec![],
            has_reordered_files: false,
        };
        for branch in job.physical.broadcasts.iter_mut().flat_map(|it| &mut it.branches) {
            add_input(branch, &mut job.side_inputs, &job.draft.scans, open, |_| WHOLE_FILES)?;
        }
        for (position, exchange) in read_exchanges.into_iter().enumerate() {
            let first_input = job.inputs.len();
            job.add_inputs(position, &keeps_order, task_memory, open, overrides)?;
            let branches = &job.physical.stages[position].branches;
            let source = exchange.map(StageSource::Exchange).unwrap_or_else(|| match branches[0].source {
                Source::Materialized(stage) => StageSource::Materialized(stage),
                Source::Values(_) => StageSource::Generated { tasks: branches.len() as u32 },
                _ => StageSource::Inputs(first_input..job.inputs.len()),
            });
            let broadcasts = job.materialized_broadcasts(position);
            job.stages.push(StagePlan { source, broadcasts, sink: job.draft.stages[position].sink });
        }
        Ok(job)
    }

    fn add_inputs(
        &mut self,
        stage: usize,
        keeps_order: &[bool],
        task_memory: ByteCount,
        open: &dyn FileOpener,
        overrides: PlanOverrides,
    ) -> Result<(), Failure> {
        let (branches, scans) = (&mut self.physical.stages[stage].branches, &self.draft.scans);
        let own = branches.iter().filter_map(|branch| match branch.source {
            Source::Table(scan) => Some(&scans[scan]),
            _ => None,
        });
        let growth = if self.draft.stages[stage].sink == StageSink::Files { FILE_SPLIT_GROWTH } else { 1 };
        let usual = self.cluster.usual_split_size(own, growth, task_memory);
        let size = |scan: &DraftScan| scan.split_size(usual, overrides);
        for branch in branches {
            if let Source::Table(number) = branch.source
                && !keeps_order[number]
                && let scan = &mut self.draft.scans[number]
                && let Some(files) =
                    file_order::grouped_by_holders(&scan.table.files, size(scan), self.cluster.workers)
            {
                scan.table.files = files;
                self.has_reordered_files = true;
            }
            add_input(branch, &mut self.inputs, &self.draft.scans, open, size)?;
        }
        Ok(())
    }

    /// The stages whose files a stage reads whole: for the broadcasts that it probes, for those that these probe in turn, and
    /// for the bounds of a sort.
    fn materialized_broadcasts(&self, stage: usize) -> Vec<usize> {
        let Stage { branches, side, .. } = &self.physical.stages[stage];
        let mut stages = BTreeSet::new();
        if let StageSink::Exchange(exchange) = self.draft.stages[stage].sink
            && let ExchangeContent::Rows(rows) = &self.physical.exchanges[exchange]
            && let Routing::SampledOrder { stage, .. } = rows.sides[*side].routing
        {
            stages.insert(stage);
        }
        let mut pending = BTreeSet::from_iter(branches.iter().flat_map(Branch::joins));
        while let Some(broadcast) = pending.pop_last() {
            for branch in &self.physical.broadcasts[broadcast].branches {
                pending.extend(branch.joins());
                if let Source::Materialized(stage) = branch.source {
                    stages.insert(stage);
                }
            }
        }
        stages.into_iter().collect()
    }

    /// Makes the job's splits and merges this many times larger.
    pub fn enlarge_tasks(&mut self, factor: f64, open: &dyn FileOpener) -> Result<(), Failure> {
        self.cluster.merge_scale *= factor;
        for planned in &mut self.inputs {
            let split_size = ByteCount((planned.input.split_size.0 as f64 * factor) as u64);
            let input =
                build_input(&self.draft.scans[planned.scan].table, split_size.min(WHOLE_FILES), open)?;
            *planned = PlannedInput::new(planned.scan, input);
        }
        Ok(())
    }

    /// The scan of each of the job's inputs.
    pub fn scans(&self) -> impl Iterator<Item = &DraftScan> + Clone {
        self.inputs.iter().map(|input| &self.draft.scans[input.scan])
    }

    /// The stages that write an exchange.
    pub fn producers(&self, exchange: usize) -> impl Iterator<Item = usize> {
        (0..self.stages.len()).filter(move |&stage| self.stages[stage].sink == StageSink::Exchange(exchange))
    }

    fn scan_phase(&self, inputs: &[PlannedInput]) -> Phase {
        let phase = |PlannedInput { scan, input, splits }: &PlannedInput| {
            let scan = &self.draft.scans[*scan];
            let tasks = match scan.scale {
                1.0 => *splits,
                _ => scan.size().0.div_ceil(input.split_size.0).clamp(1, u32::MAX.into()) as u32,
            };
            let values = scan.estimate.rows * scan.read.columns.fields().len() as f64;
            let bytes = scan.estimate.column_bytes;
            let downloaded_bytes = if scan.table.files.has_objects() { bytes } else { 0.0 };
            Phase { load: Load { downloaded_bytes, ..Load::scan(values, bytes) }, tasks }
        };
        together(inputs.iter().map(phase))
    }

    /// Returns each aggregation's strategy, and an estimate of what goes through each of the job's exchanges.
    pub fn choose_strategies(&mut self, overrides: PlanOverrides) -> (Vec<Strategy>, Vec<ExchangeFlow>) {
        let assumed =
            self.scan_phase(&self.inputs).tasks.clamp(1, ASSUMED_PRODUCERS_PER_SLOT * self.cluster.slots);
        let mut strategies = Vec::new();
        for position in 0..self.physical.aggregations.len() {
            let first = self.physical.exchanges_of(position).next().expect("an aggregation has an exchange");
            let tasks = self.producers(first).map(|stage| match &self.stages[stage].source {
                StageSource::Inputs(own) => self.scan_phase(&self.inputs[own.clone()]).tasks,
                _ => assumed,
            });
            let producers = tasks.fold(0, u32::saturating_add);
            let plan = &mut self.physical.aggregations[position];
            let mut strategy = Strategy::choose(&self.draft.samples[position], plan, producers);
            if strategy.flows[0].kind == ExchangeKind::Group {
                strategy.flows[0].feared_groups = self.draft.feared_groups[position];
            }
            strategies.push(strategy);
            // Combined records shrink too little for compression to pay.
            plan.compresses &= plan.routes_by_value() || overrides.compress.is_some();
        }
        let flow = |(position, exchange): (usize, &DraftExchange)| match exchange.content {
            ExchangeContent::Aggregation { aggregation, step } => strategies[aggregation].flows[step].clone(),
            ExchangeContent::Rows(_) => self.row_flow(position),
        };
        let flows = self.draft.exchanges.iter().enumerate().map(flow).collect();
        (strategies, flows)
    }

    fn row_flow(&self, position: usize) -> ExchangeFlow {
        let (exchange, budget) = (&self.draft.exchanges[position], self.physical.budget);
        let is_final = self.stages[self.reducer(position)].sink == StageSink::Files;
        let sink = if is_final { SinkKind::Files { columns: 0 } } else { SinkKind::Rows };
        let scans =
            self.producers(position).any(|it| !matches!(self.stages[it].source, StageSource::Exchange(_)));
        let scan = SourceKind::Scan { columns: 0, dictionaries: ByteCount(0) };
        ExchangeFlow {
            kind: ExchangeKind::Rows,
            parts: exchange.sides.clone(),
            feared_groups: 0.0,
            max_ranges: exchange.max_partitions,
            is_final,
            is_compact: false,
            producer: stage_budget(budget, if scans { scan } else { SourceKind::Rows }, SinkKind::Rows),
            merger: budget.merge_to_order(),
            reducer: stage_budget(budget, SourceKind::Rows, sink),
        }
    }

    fn reducer(&self, exchange: usize) -> usize {
        let reads_it = |stage: &StagePlan| stage.source == StageSource::Exchange(exchange);
        self.stages.iter().position(reads_it).expect("every exchange is read")
    }

    pub fn shape<'a>(&self, flows: &'a [ExchangeFlow], overrides: PlanOverrides) -> JobShape<'a> {
        let mut shape = JobShape { exchanges: Vec::new(), phases: Vec::new(), producers: Vec::new() };
        for stage in &self.stages {
            shape.phases.push(match stage.source {
                StageSource::Inputs(ref own) => self.scan_phase(&self.inputs[own.clone()]),
                StageSource::Generated { tasks } => Phase { load: Load::default(), tasks },
                StageSource::Materialized(writer) => {
                    let bytes = self.draft.stages[writer].file_bytes;
                    Phase { load: Load::scan(bytes / 4.0, bytes), tasks: shape.phases[writer].tasks }
                }
                StageSource::Exchange(exchange) => {
                    let producer = together(self.producers(exchange).map(|stage| shape.phases[stage]));
                    let flow = &flows[exchange..=exchange];
                    shape.producers.push(producer.tasks);
                    shape.exchanges.extend(shape::exchanges(flow, self.cluster, producer, overrides));
                    shape.exchanges[exchange].reducer
                }
            });
        }
        shape
    }

    /// Completes the physical plan with what depends on the shapes of its exchanges, and returns those.
    pub fn fit_to(&mut self, shape: &JobShape) -> Vec<Exchange> {
        for position in 0..self.physical.aggregations.len() {
            let own = Vec::from_iter(self.physical.exchanges_of(position));
            let exchanges = Vec::from_iter(own.iter().map(|&at| &shape.exchanges[at]));
            let (plan, sample) = (&mut self.physical.aggregations[position], &self.draft.samples[position]);
            fit_to_exchanges(plan, sample, &exchanges, shape.producers[own[0]]);
        }
        let mut names = HashMap::<&str, usize>::new();
        let mut exchanges = Vec::new();
        for (position, (planned, draft)) in shape.exchanges.iter().zip(&self.draft.exchanges).enumerate() {
            let mut exchange = planned.exchange.clone();
            let may_split = self.may_split_reducer(position);
            exchange.is_splittable &= may_split;
            let number = match &mut self.physical.exchanges[position] {
                ExchangeContent::Aggregation { aggregation, .. } => *aggregation + 1,
                ExchangeContent::Rows(rows) => {
                    rows.partitions_per_range =
                        planned.spec.buckets_per_range.min(draft.max_partitions / exchange.ranges).max(1);
                    if let Routing::Order { bounds, .. } = &mut rows.sides[0].routing {
                        *bounds = draft.sort_keys.range_bounds(exchange.ranges * rows.partitions_per_range);
                    }
                    rows.hot_keys =
                        draft.hot_keys.iter().map(|key| (key.hash, key.ways(exchange.ranges))).collect();
                    rows.hot_keys.sort_unstable();
                    draft.hot_partitions.iter().for_each(|hot| hot.cut(rows, exchange.ranges));
                    exchange.is_splittable = may_split && rows.is_splittable();
                    // The producers of a window take a partition of each range for their sample.
                    if exchange.is_splittable && draft.name == "window" {
                        rows.add_partition(&exchange, self.physical.budget.available);
                    }
                    *names.entry(draft.name).and_modify(|count| *count += 1).or_insert(1)
                }
            };
            exchange.name = if number == 1 { draft.name.into() } else { format!("{} {number}", draft.name) };
            exchanges.push(exchange);
        }
        exchanges
    }

    /// The fragments of a task must together write what it would. That fails for its first rows, and for its carries.
    fn may_split_reducer(&self, exchange: usize) -> bool {
        let stage = self.reducer(exchange);
        let partitioned = match &self.physical.exchanges[exchange] {
            ExchangeContent::Rows(rows) => rows.partitioned_operators,
            ExchangeContent::Aggregation { .. } => 0,
        };
        let mut others =
            self.physical.stages[stage].branches.iter().flat_map(|branch| &branch.operators[partitioned..]);
        !others.any(|operator| matches!(operator, Operator::Window(_) | Operator::Sort(_)))
            && !matches!(self.stages[stage].sink, StageSink::Exchange(next) if self.draft.exchanges[next].hot_partitions.is_some())
    }

    /// The size of the files that a stage writes.
    pub fn file_bytes(&self, stage: usize) -> f64 {
        let is_result = stage + 1 == self.stages.len();
        match self.physical.aggregations.iter().zip(&self.draft.samples).find(|it| is_result && it.0.is_last)
        {
            Some((plan, _)) if plan.query.limit().is_some() => 0.0,
            Some((_, sample)) => sample.result_bytes(),
            None => self.draft.stages[stage].file_bytes,
        }
    }

    /// An aggregation's result is always stored, since it is small beside the work that it would take to compute it again.
    pub fn direct_task_size(&self, shape: &JobShape) -> Option<ByteCount> {
        let last = self.stages.len() - 1;
        let size = ByteCount(self.file_bytes(last) as u64);
        let of_task = ByteCount(size.0 / u64::from(shape.phases[last].tasks.max(1)));
        let is_aggregation = self.physical.aggregations.iter().any(|plan| plan.is_last);
        (!is_aggregation && size >= MIN_DIRECT_OUTPUT && of_task >= MIN_DIRECT_TASK_OUTPUT).then_some(of_task)
    }

    pub fn estimate(&self, shape: &JobShape) -> CostEstimate {
        let writers = (0..self.stages.len()).filter(|&stage| self.stages[stage].sink == StageSink::Files);
        let writing = |stage: usize| {
            let Phase { load, tasks } = shape.phases[stage];
            Phase { load: load + Load::write_result(self.file_bytes(stage)), tasks }
        };
        shape::estimate(&shape.exchanges, &Vec::from_iter(writers.map(writing)), self.cluster)
    }

    /// About how many times the job processes each row of its inputs.
    pub fn work_factor(&self) -> u32 {
        let input_rows: f64 = self.scans().map(|scan| scan.estimate.rows).sum();
        ((self.draft.processed_rows / input_rows.max(1.0)).round() as u32).max(1)
    }
}

impl JobShape<'_> {
    pub fn tasks(&self) -> u64 {
        let merges = self.exchanges.iter().zip(&self.producers).flat_map(|(planned, &pieces)| {
            planned.exchange.merges.iter().map(move |level| level.task_count(pieces))
        });
        self.phases.iter().map(|phase| u64::from(phase.tasks)).chain(merges).sum()
    }
}

impl DraftScan {
    pub fn size(&self) -> ByteCount {
        ByteCount((self.table.size().0 as f64 * self.scale).round() as u64)
    }

    pub fn split_size(&self, usual: ByteCount, overrides: PlanOverrides) -> ByteCount {
        overrides.split_size.unwrap_or(usual.max(self.estimate.min_split_size))
    }
}

fn together(phases: impl Iterator<Item = Phase>) -> Phase {
    phases.fold(Phase { load: Load::default(), tasks: 0 }, |all, phase| Phase {
        load: all.load + phase.load,
        tasks: all.tasks.saturating_add(phase.tasks),
    })
}

/// If a branch reads one of the draft's `scans`, makes that the next of `inputs`.
fn add_input(
    branch: &mut Branch,
    inputs: &mut Vec<PlannedInput>,
    scans: &[DraftScan],
    open: &dyn FileOpener,
    split_size: impl Fn(&DraftScan) -> ByteCount,
) -> Result<(), Failure> {
    if let Source::Table(number) = &mut branch.source {
        let scan = std::mem::replace(number, inputs.len());
        inputs
            .push(PlannedInput::new(scan, build_input(&scans[scan].table, split_size(&scans[scan]), open)?));
    }
    Ok(())
}

/// Numbers the exchanges in the order of the stages that read them. Returns the one that each stage reads.
fn order_exchanges(draft: &mut DraftJob) -> Vec<Option<usize>> {
    let read =
        Vec::from_iter(draft.stages.iter().map(|stage| match (stage.stage.branches.first(), stage.sink) {
            (Some(Branch { source: Source::Exchange(exchange), .. }), _) => Some(*exchange),
            // The exchanges of an aggregation were added one after another.
            (None, StageSink::Exchange(next)) => Some(next - 1),
            _ => None,
        }));
    let number =
        |old: usize| read.iter().flatten().position(|&it| it == old).expect("every exchange is read");
    for stage in &mut draft.stages {
        if let StageSink::Exchange(exchange) = &mut stage.sink {
            *exchange = number(*exchange);
        }
        if let Some(Branch { source: Source::Exchange(exchange), .. }) = stage.stage.branches.first_mut() {
            *exchange = number(*exchange);
        }
    }
    let mut exchanges = Vec::from_iter(draft.exchanges.drain(..).enumerate());
    exchanges.sort_by_cached_key(|&(old, _)| number(old));
    draft.exchanges.extend(exchanges.into_iter().map(|(_, exchange)| exchange));
    read.iter().map(|exchange| exchange.map(number)).collect()
}

/// Completes a plan with what depends on its `exchanges`, which this many `producers` feed.
fn fit_to_exchanges(
    plan: &mut AggregationPlan,
    sample: &SampleStats,
    exchanges: &[&PlannedExchange],
    producers: u32,
) {
    plan.exchanges = exchanges.iter().map(|planned| planned.spec).collect();
    let first = &exchanges[0];
    let reduce_buckets = first.exchange.ranges * first.spec.buckets_per_range;
    let records_per_row = sample.columns.first().map_or(1.0, |it| it.without_measures.records_per_row);
    subdivide_map_buckets(
        plan,
        first.exchange.merges.first().map_or(reduce_buckets, |_| first.exchange.level_buckets(0)),
        sample.rows * records_per_row / f64::from(producers.max(1)),
        first.flow.parts.iter().filter(|part| part.key_stats.is_none()).map(|part| part.record_bytes).sum(),
    );
    if let Some(order) = exchanges.last().filter(|last| last.flow.kind == ExchangeKind::Order) {
        plan.range_bounds = sample.sort_keys.range_bounds(order.exchange.ranges);
    }
    plan.job_seed = tidewater_aggregate::random_seed();
}
