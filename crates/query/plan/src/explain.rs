//! A plan in words: its stages, its memory, and the reason for each choice.

use arrow::datatypes::{DataType, TimeUnit};
use tidewater_sql::Sieve;
use tidewater_types::{ByteCount, Folders, Format, Input, JobPlan, Member, MemoryPlan, Speeds};

use crate::cost::{Cluster, Estimate};
use crate::sample::Sample;
use crate::shape::{Shaped, Topology};
use crate::strategy::{Strategy, size};
use crate::{Program, Purpose, Shares};

/// A count, to about three digits.
pub fn amount(count: f64) -> String {
    match count {
        ..1e4 => format!("{count:.0}"),
        ..1e6 => format!("{:.0} thousand", count / 1e3),
        ..1e9 => format!("{:.1} million", count / 1e6),
        _ => format!("{:.1} billion", count / 1e9),
    }
}

fn counted(count: u32, what: &str) -> String {
    format!("{count} {what}{}", if count == 1 { "" } else { "s" })
}

pub struct Explanation<'a> {
    pub plan: &'a JobPlan,
    pub program: &'a Program,
    pub sample: &'a Sample,
    pub strategy: &'a Strategy,
    pub shaped: &'a [Shaped<'a>],
    /// The worker with the least memory for a task.
    pub worker: &'a Member,
    pub cluster: Cluster,
    pub splits: u32,
    pub estimate: Estimate,
}

impl Explanation<'_> {
    pub fn text(&self) -> String {
        let &Self { plan, program, sample, strategy, shaped, worker, cluster, splits, estimate } = self;
        let mut lines = vec![
            format!(
                "Input: {} in {}, about {} rows",
                sample.input_bytes,
                counted(plan.input.files.len() as u32, "file"),
                amount(sample.input_rows)
            ),
            format!(
                "Cluster: {} on {} to take tasks, running {} at once",
                counted(cluster.workers, "worker"),
                if cluster.shares_one_host { "one machine" } else { "separate machines" },
                counted(cluster.slots, "task")
            ),
            speeds(cluster.speeds),
            format!(
                "Estimates come from a sample of {} rows. The job needs about {} of disk.",
                amount(sample.sampled_rows as f64),
                plan.disk
            ),
            format!(
                "It is expected to take {:.1} s, to send {} over the network and to spill {}.",
                estimate.seconds,
                ByteCount(estimate.network_bytes),
                ByteCount(estimate.spilled_bytes)
            ),
            String::new(),
            format!("Stage map: {} of about {}", counted(splits, "split"), plan.input.split_size),
            "  Splits are many to a worker, so that fast workers take more and lost work is redone by many."
                .into(),
        ];
        lines.extend(
            inferred_types(&plan.input, program)
                .into_iter()
                .chain(pruning(&plan.input, program))
                .chain(groups(program, sample))
                .chain(strategy.reasons.iter().cloned())
                .map(|line| format!("  {line}")),
        );
        lines.push(match program.compresses {
        true => {
            "  Runs are compressed, which costs processor time and spares the network and the disk.".into()
        }
        false => "  Runs are packed, but not compressed: that pays only for whole rows that go to a disk or a network. See --compress.".into(),
    });
        lines.push(memory(program.map_shares()));
        for shaped in shaped {
            lines.extend(exchange(shaped, cluster));
        }
        let MemoryPlan { process, frames, serving, store, runs, slots, task } =
            MemoryPlan::divide(worker.memory, worker.cores);
        lines.push(format!(
        "\nMemory: of each worker's {}, {slots} x {task} is for tasks, {runs} for runs and their indexes, \
         {serving} for serving runs, {store} for table files, {frames} for messages and {process} for the program.\n  \
         This job's tasks use up to {} each, and spill what does not fit.",
        worker.memory, program.budget.available,
    ));
        lines.join("\n") + "\n"
    }
}

fn speeds(speeds: Speeds) -> String {
    format!(
        "Each worker's limits: link {}/s, disk {}/s and {} operations a second",
        speeds.link(),
        speeds.disk(),
        amount(speeds.iops() as f64)
    )
}

/// The types of the columns that the query reads from CSV or from the names of folders.
fn inferred_types(input: &Input, program: &Program) -> Option<String> {
    let columns = program.query.columns();
    let inferred = columns
        .fields()
        .iter()
        .filter(|field| input.format == Format::Csv || input.folders.columns.contains(field.name()));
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

fn pruning(input: &Input, program: &Program) -> Vec<String> {
    let Folders { columns, pruned_files, pruned_bytes } = &*input.folders;
    let mut lines = Vec::new();
    if !columns.is_empty() {
        let files = counted((pruned_files + input.files.len() as u64) as u32, "file");
        let columns = columns.join(", ");
        lines.push(format!(
            "Folders give {columns}, by which the filter prunes {pruned_files} of {files} ({pruned_bytes})."
        ));
    }
    let mut bounded = Sieve::new(&program.query).map_or(Vec::new(), |sieve| sieve.bounded_columns());
    bounded.retain(|column| !columns.contains(column));
    if input.format == Format::Parquet && !bounded.is_empty() {
        let columns = bounded.join(", ");
        lines.push(format!(
            "Row groups are pruned by their statistics of {columns}. EXPLAIN ANALYZE counts them."
        ));
    }
    lines
}

fn groups(program: &Program, sample: &Sample) -> Vec<String> {
    const MOST_SHOWN: usize = 8;
    let (keys, sets) = (program.query.keys(), program.query.sets());
    let describe = |(set, spread): (&Vec<usize>, &crate::sample::Spread)| {
        let names: Vec<_> = set.iter().map(|&key| keys[key].name().as_str()).collect();
        let groups = spread.distinct_in(sample.rows);
        format!(
            "Grouping set ({}): about {} group{}.",
            names.join(", "),
            amount(groups),
            if groups < 1.5 { "" } else { "s" }
        )
    };
    let mut lines: Vec<_> = sets.iter().zip(&sample.groups).take(MOST_SHOWN).map(describe).collect();
    lines.extend(
        (sets.len() > MOST_SHOWN).then(|| format!("And {} more grouping sets.", sets.len() - MOST_SHOWN)),
    );
    for (key, dictionary) in
        keys.iter().zip(&program.key_dictionaries).filter(|(_, dictionary)| dictionary.entries() > 0)
    {
        lines.push(format!(
            "The {} commonest values of {} travel as numbers.",
            dictionary.entries(),
            key.name()
        ));
    }
    for (key, _) in keys.iter().zip(&program.key_dictionaries).filter(|(_, it)| it.has_pattern()) {
        lines.push(format!("Values of {} that follow its usual pattern travel as numbers.", key.name()));
    }
    lines
}

fn exchange(shaped: &Shaped, cluster: Cluster) -> Vec<String> {
    let (exchange, flow) = (&shaped.exchange, shaped.flow);
    let mut lines = Vec::new();
    for (number, (level, bytes)) in (1..).zip(exchange.merges.iter().zip(&shaped.level_bytes)) {
        lines.push(format!(
            "\nStage {} merge {number}: fan-in {}, {}, batches of {}, reads about {}",
            exchange.name,
            level.fan_in,
            counted(level.parts, "part"),
            counted(level.batch_pieces, "piece"),
            size(*bytes),
        ));
        lines.push(memory(flow.merger));
    }
    let fan_in = exchange.merges.first().map_or(cluster.workers, |level| level.fan_in);
    let (ranges, levels) = (counted(exchange.ranges, "range"), counted(exchange.levels(), "level"));
    let bytes = size(shaped.level_bytes[exchange.merges.len()]);
    lines
        .push(format!("\nStage {}: {ranges}, {levels}, fan-in {fan_in}, reads about {bytes}", exchange.name));
    lines.push(format!("  {}", levels_reason(shaped)));
    lines.push(match (flow.purpose, shaped.is_one_pass) {
        (Purpose::Order, _) if exchange.ranges > 1 => "  The sort keys of the sample's groups divide the rows among the ranges.".into(),
        (Purpose::Order, _) => "  Each task of the stage before sends only the rows that could be among the first.".into(),
        (_, true) => format!("  A range comes as {}, each small enough to finish in memory.", counted(shaped.program.buckets_per_range, "bucket")),
        (_, false) => "  A range is sorted again on its worker's disk: buckets that fit memory would make reads too small.".into(),
    });
    lines.extend(
        shaped
            .disk_read_size
            .map(|size| format!("  What does not stay in memory is read from disk about {size} at a time.")),
    );
    lines.push(memory(flow.reducer));
    lines
}

fn levels_reason(shaped: &Shaped) -> String {
    let kind = match (shaped.topology, shaped.exchange.ranges) {
        (Topology::Direct, _) => "A direct exchange",
        (Topology::ReduceSideMerge, _) => {
            "A reduce-side merge, in which each worker fetches its part in waves and reduces it from its own disk"
        }
        (Topology::Levels(_), 1) => "A tree",
        (Topology::Levels(_), _) => "A grid",
    };
    if shaped.flow.purpose == Purpose::Order {
        return format!("{kind} to one task, which writes the result in order.");
    }
    if shaped.is_overruled && shaped.considered.len() == 1 {
        return format!("{kind}, as --levels, --fan-in or --merge-on-reducers asked.");
    }
    let times: Vec<_> =
        shaped.considered.iter().map(|(topology, seconds)| format!("{topology} {seconds:.2} s")).collect();
    let has_one_hop = shaped.considered[0].0 == Topology::Direct;
    let others = if has_one_hop { "" } else { " One hop would open too many connections." };
    format!("{kind}, which the model finds quickest: {}.{others}", times.join(", "))
}

fn memory(shares: Shares) -> String {
    let Shares { input, dictionaries, rows, table, overflow, combiner, buffer, result, wide_result } = shares;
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
