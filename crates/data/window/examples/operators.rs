//! Runs joins, sorts and windows on one thread, over tables in memory, and prints what a row of scans costs.
//!
//!     cargo run --release -p tidewater-window --example operators -- SCANS SHIPMENTS MEMORY SPAN_ROWS [CASE...]
//!
//! `tidewater scans write --realistic` makes the tables. As in a task, a new sort or window starts after each span.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use tidewater_aggregate::{AggregateExpr, AggregateFunctionRef};
use tidewater_batch::{Sink, Workspace};
use tidewater_datasource::{PathOpener, build_input, resolve_table, scan};
use tidewater_expr::relation::*;
use tidewater_expr::{ColumnDef, Literal, SerializedType, schema_of, types};
use tidewater_join::{HashJoin, Side};
use tidewater_sort::Sorter;
use tidewater_sys::process::{ResidentMemory, configure_allocator};
use tidewater_types::{ByteCount, InputSplits};
use tidewater_window::Window;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// The name, the columns of scans, and those of shipments.
const CASES: [(&str, &str, &str); 14] = [
    (
        "join_rows",
        "shipment_id scan_id depot scanned_at",
        "shipment_id customer_id service dest_zip promised_at",
    ),
    ("join_narrow", "shipment_id", "shipment_id promised_at"),
    ("join_repeated", "shipment_id scanned_at", "shipment_id promised_at"),
    ("join_anti", "shipment_id", "shipment_id service"),
    ("join_text", "tracking scan_id", ""),
    (
        "sort",
        "depot scanned_at scan_id shipment_id route_id event scanner_id received_at weight_g charge payload day",
        "",
    ),
    ("sort_narrow", "depot scanned_at scan_id", ""),
    ("limit", "weight_g scanned_at scan_id", ""),
    (
        "dedupe",
        "scan_id received_at depot scanned_at shipment_id route_id event scanner_id weight_g charge payload day",
        "",
    ),
    ("top10", "depot weight_g scan_id", ""),
    ("dwell", "shipment_id scanned_at scan_id depot", ""),
    ("running", "depot scanned_at weight_g scan_id", ""),
    ("share", "depot weight_g scan_id", ""),
    ("moving", "depot scanned_at weight_g", ""),
];

struct Table {
    columns: Vec<ColumnDef>,
    batches: Vec<RecordBatch>,
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [scans, shipments, memory, span_rows, names @ ..] = &arguments[..] else {
        return Err("give SCANS SHIPMENTS MEMORY SPAN_ROWS".into());
    };
    let memory = memory.parse::<ByteCount>()?.as_usize();
    configure_allocator(1, (memory / 16).clamp(4 << 20, 64 << 20));
    for (name, left, right) in
        CASES.into_iter().filter(|case| names.is_empty() || names.contains(&case.0.into()))
    {
        let right = if name == "join_text" { load(scans, "tracking")? } else { load(shipments, right)? };
        let left = load(scans, left)?;
        tidewater_sys::retain_free_pages(memory, None);
        // This resets the peak.
        std::fs::write("/proc/self/clear_refs", "5")?;
        let peak = || ResidentMemory::of(std::process::id()).peak;
        let before = (Instant::now(), cpu_ns()?, peak());
        let workspace = Workspace::new(memory, &std::env::temp_dir(), || {});
        let mut output = 0;
        let span_batches = span_rows.parse::<usize>()?.div_ceil(left.batches[0].num_rows());
        for batches in left.batches.chunks(if name.starts_with("join") { usize::MAX } else { span_batches }) {
            let span = Table { columns: left.columns.clone(), batches: batches.to_vec() };
            run(name, &span, &right, &workspace, &mut |batch| {
                output += batch.num_rows();
                Ok(())
            })?;
        }
        let rows = left.batches.iter().map(RecordBatch::num_rows).sum::<usize>() as f64;
        println!(
            "{name:14}{:6.1} ns a row, {:6.1} on the processor; {output} rows, {} resident, {} spilled",
            before.0.elapsed().as_nanos() as f64 / rows,
            (cpu_ns()? - before.1) / rows,
            ByteCount(peak().saturating_sub(before.2)),
            ByteCount(workspace.spilled_bytes()),
        );
        tidewater_sys::retain_free_pages(0, None);
    }
    Ok(())
}

fn run(name: &str, scans: &Table, other: &Table, workspace: &Workspace, sink: &mut Sink) -> Result<()> {
    if name.starts_with("join") {
        let (kind, side, build, probe) = match name {
            "join_anti" => (JoinType::Anti, Side::Left, other, scans),
            "join_repeated" => (JoinType::Inner, Side::Right, scans, other),
            "join_text" => (JoinType::Semi, Side::Right, other, scans),
            _ => (JoinType::Left, Side::Right, other, scans),
        };
        let spec = JoinSpec {
            kind,
            keys: vec![JoinKey { left: 0, right: 0, null_equals_null: false }],
            condition: None,
        };
        let [left, right] = if side == Side::Left { [build, probe] } else { [probe, build] };
        let join = HashJoin::new(&spec, &left.columns, &right.columns, side, None)?;
        let mut builder = join.builder(workspace);
        build.batches.iter().try_for_each(|batch| builder.push(batch))?;
        let mut prober = join.prober(builder.finish()?, workspace)?;
        probe.batches.iter().try_for_each(|batch| prober.push(batch, sink))?;
        return Ok(prober.finish(sink)?);
    }
    if let Some(spec) = window_of(name, &scans.columns)? {
        let mut window = Window::new(&spec, &scans.columns, workspace)?;
        scans.batches.iter().try_for_each(|batch| window.push(batch))?;
        return Ok(window.finish(sink)?);
    }
    let sorter = Sorter::new(schema_of(&scans.columns), &[0, 1].map(ascending), workspace)?;
    let mut sorter = if name == "limit" { sorter.with_limit(100) } else { sorter };
    scans.batches.iter().try_for_each(|batch| sorter.push(batch))?;
    Ok(sorter.finish()?.try_for_each(|batch| sink(&batch?))?)
}

fn ascending(column: usize) -> SortColumn {
    SortColumn { column, descending: false, nulls_first: false }
}

/// It is partitioned by the first column, and ordered by the second.
fn window_of(name: &str, columns: &[ColumnDef]) -> Result<Option<WindowSpec>> {
    let aggregate = |name: &str, argument| {
        let function = AggregateFunctionRef::named(name).expect("it is listed");
        WindowFunction::Aggregate(AggregateExpr {
            function,
            arguments: vec![argument],
            distinct: false,
            name: name.into(),
        })
    };
    let default = Literal::new(&(&columns[1].data_type.0).try_into()?)?;
    let moving = Frame { start: FrameBound::Rows(-100), end: FrameBound::Rows(0) };
    let (functions, frame, limit) = match name {
        "dedupe" => (vec![], moving, Some(1)),
        "top10" => (vec![WindowFunction::Ranking(Ranking::RowNumber)], moving, Some(10)),
        "dwell" => {
            (vec![WindowFunction::Shift { value: 1, offset: -1, default, ignore_nulls: false }], moving, None)
        }
        "running" => {
            (vec![aggregate("sum", 2), WindowFunction::Ranking(Ranking::Rank)], Frame::UP_TO_PEERS, None)
        }
        "share" => (vec![aggregate("sum", 1), WindowFunction::PercentRank], Frame::WHOLE_PARTITION, None),
        "moving" => (vec![aggregate("avg", 2), aggregate("max", 2)], moving, None),
        _ => return Ok(None),
    };
    let call = |function: WindowFunction| {
        let data_type = SerializedType(function.result_type(columns).expect("its arguments are valid"));
        WindowCall { column: ColumnDef { name: name.into(), data_type }, function, frame }
    };
    let top = limit.map(|limit| PartitionTop { ranking: Ranking::RowNumber, limit });
    Ok(Some(WindowSpec {
        partition: vec![0],
        order: vec![ascending(1)],
        calls: functions.into_iter().map(call).collect(),
        top,
    }))
}

fn load(path: &str, names: &str) -> Result<Table> {
    let source = resolve_table(path)?;
    let mut table = Table { columns: Vec::new(), batches: Vec::new() };
    for name in names.split_whitespace() {
        let data_type =
            types::logical(source.schema.field_with_name(name)?.data_type()).ok_or("an unsupported type")?;
        table.columns.push(ColumnDef { name: name.into(), data_type: SerializedType(data_type) });
    }
    let input = build_input(&source, ByteCount::mib(64), &PathOpener)?;
    let splits = InputSplits::new(&input);
    for split in 0..splits.count() {
        for batch in
            scan(&input, splits.get(&input, split), schema_of(&table.columns), 64 << 20, Arc::new(PathOpener))
        {
            table.batches.push(batch?);
        }
    }
    Ok(table)
}

/// How long this thread has been on a core.
fn cpu_ns() -> Result<f64> {
    Ok(std::fs::read_to_string("/proc/thread-self/schedstat")?.split(' ').next().unwrap_or("").parse()?)
}
