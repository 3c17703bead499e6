//! The join, the sort and the window stay within their budget, on inputs that are several times as large and skewed.
//!
//! This is one test in a program of its own, because it measures the memory of the whole process.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Float64Array, Int64Array, StringArray};
use arrow::datatypes::DataType;
use tidewater_aggregate::{AggregateExpr, AggregateFunctionRef};
use tidewater_batch::{Sink, Workspace, batch_of};
use tidewater_expr::relation::*;
use tidewater_expr::{ColumnDef, SerializedType, schema_of};
use tidewater_join::{HashJoin, Side};
use tidewater_sort::Sorter;
use tidewater_types::TaskError;
use tidewater_window::Window;

const MEMORY: usize = 8 << 20;
const KEY: usize = 0;
const NUMBER: usize = 1;
const TEXT: usize = 2;

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes every call on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_HEAP_BYTES.fetch_max(HEAP_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's guarantees are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Half of the rows have the key 0, and the others have a key of their own.
#[derive(Clone, Copy, Debug)]
struct Input {
    rows: i64,
    text_bytes: usize,
    /// The first row's text has this many bytes more.
    outlier_bytes: usize,
}

impl Input {
    fn push_to(self, sink: &mut Sink) -> Result<(), TaskError> {
        let batch_rows = (64 << 10) / (32 + self.text_bytes);
        (0..self.rows).step_by(batch_rows).try_for_each(|start| {
            let rows = start..self.rows.min(start + batch_rows as i64);
            let text = |row| "x".repeat(self.text_bytes + usize::from(row == 0) * self.outlier_bytes);
            let keys = Int64Array::from_iter_values(rows.clone().map(|row| row % 2 * row * 1_000_003));
            let numbers = Float64Array::from_iter_values(rows.clone().map(|row| row as f64));
            let texts = StringArray::from_iter_values(rows.map(text));
            sink(&batch_of(keys.len(), vec![Arc::new(keys), Arc::new(numbers), Arc::new(texts)]))
        })
    }
}

fn column(data_type: DataType) -> ColumnDef {
    ColumnDef { name: "c".into(), data_type: SerializedType(data_type) }
}

fn columns() -> [ColumnDef; 3] {
    [DataType::Int64, DataType::Float64, DataType::Utf8].map(column)
}

fn check(case: &str, expected_rows: i64, run: impl FnOnce(&Workspace, &mut Sink) -> Result<(), TaskError>) {
    let (rows, peaks) = measure(MEMORY, run);
    println!("{case}: {peaks:?}");
    assert_eq!(rows, expected_rows, "{case}");
    assert!(peaks[0] + peaks[1] <= MEMORY, "{case} took {peaks:?} bytes of heap and of pages");
}

/// Returns the number of rows, and the peaks of the heap and of the pages.
fn measure(
    memory: usize,
    run: impl FnOnce(&Workspace, &mut Sink) -> Result<(), TaskError>,
) -> (i64, [usize; 2]) {
    let temp_dir = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    tidewater_sys::retain_free_pages(0, Some(0));
    let before = HEAP_BYTES.load(Relaxed);
    PEAK_HEAP_BYTES.store(before, Relaxed);
    let mut rows = 0;
    let sink: &mut Sink = &mut |batch| {
        rows += batch.num_rows() as i64;
        Ok(())
    };
    run(&Workspace::new(memory, temp_dir.path(), || {}), sink).unwrap();
    // The two peaks need not have come at the same time, so their sum is an upper bound.
    (rows, [PEAK_HEAP_BYTES.load(Relaxed) - before, tidewater_sys::page_ceiling()])
}

fn join(
    kind: JoinType,
    build: Input,
    probe: Input,
    workspace: &Workspace,
    sink: &mut Sink,
) -> Result<(), TaskError> {
    let spec = JoinSpec {
        kind,
        keys: vec![JoinKey { left: KEY, right: KEY, null_equals_null: false }],
        condition: None,
    };
    let join = HashJoin::new(&spec, &columns(), &columns(), Side::Right, None)?;
    let mut builder = join.builder(workspace);
    build.push_to(&mut |batch| builder.push(batch))?;
    let mut prober = join.prober(builder.finish()?, workspace)?;
    probe.push_to(&mut |batch| prober.push(batch, sink))?;
    prober.finish(sink)
}

fn window(functions: &[WindowFunction], frame: Frame, top: Option<PartitionTop>) -> WindowSpec {
    let call = |function: &WindowFunction| WindowCall {
        column: column(function.result_type(&columns()).unwrap()),
        function: function.clone(),
        frame,
    };
    let order = vec![SortColumn { column: NUMBER, descending: false, nulls_first: false }];
    WindowSpec { partition: vec![KEY], order, calls: functions.iter().map(call).collect(), top }
}

fn aggregate(name: &str, argument: usize, distinct: bool) -> WindowFunction {
    let function = AggregateFunctionRef::named(name).unwrap();
    WindowFunction::Aggregate(AggregateExpr {
        function,
        arguments: vec![argument],
        distinct,
        name: name.into(),
    })
}

/// With so small a budget, a block has only a few rows, and a small input has as many blocks as a huge one usually does.
fn check_that_the_heap_does_not_grow_with_the_spilled_blocks() {
    const TINY_MEMORY: usize = 64 << 10;
    type Operator = fn(Input, &Workspace, &mut Sink) -> Result<(), TaskError>;
    let operators: [(_, Operator); 3] = [
        ("a join", |input, ws, sink| join(JoinType::Full, input, Input { rows: 4, ..input }, ws, sink)),
        ("a sort", |input, workspace, sink| {
            let mut sorter = Sorter::new(schema_of(&columns()), &[], workspace)?;
            input.push_to(&mut |batch| sorter.push(batch))?;
            sorter.finish()?.try_for_each(|batch| sink(&batch?))
        }),
        ("a window", |input, workspace, sink| {
            let spec = window(&[aggregate("sum", NUMBER, false)], Frame::WHOLE_PARTITION, None);
            let mut window = Window::new(&spec, &columns(), workspace)?;
            input.push_to(&mut |batch| window.push(batch))?;
            window.finish(sink)
        }),
    ];
    for (name, operator) in operators {
        let [small, large] = [4_000, 32_000].map(|rows| {
            let input = Input { rows, text_bytes: 600, outlier_bytes: 0 };
            let (_, [heap, _]) = measure(TINY_MEMORY, |workspace, sink| operator(input, workspace, sink));
            heap
        });
        println!("{name}: {small} and {large}");
        assert!(large < small + 2 * TINY_MEMORY, "the heap of {name} grew from {small} to {large} bytes");
    }
}

#[test]
fn every_operator_stays_within_its_budget() {
    check_that_the_heap_does_not_grow_with_the_spilled_blocks();
    let narrow = Input { rows: 600_000, text_bytes: 0, outlier_bytes: 0 };
    let wide = Input { rows: 8_000, text_bytes: 4_000, outlier_bytes: 0 };
    let with_outlier = Input { rows: 8_000, text_bytes: 1, outlier_bytes: 100_000 };
    for input in [narrow, wide, with_outlier] {
        let Input { rows, .. } = input;
        let few = Input { rows: 4, ..input };
        let case = |name| format!("{name} of {input:?}");
        check(&case("a hot build side"), rows / 2 * 3, |ws, sink| join(JoinType::Full, input, few, ws, sink));
        check(&case("a hot probe side"), rows / 2 * 3, |ws, sink| join(JoinType::Full, few, input, ws, sink));
        check(&case("a semi join"), rows, |ws, sink| join(JoinType::Semi, input, input, ws, sink));
        for limit in [rows, rows / 40] {
            check(&case("a sort"), limit, |workspace, sink| {
                let mut sorter = Sorter::new(schema_of(&columns()), &[], workspace)?.with_limit(limit as u64);
                input.push_to(&mut |batch| sorter.push(batch))?;
                sorter.finish()?.try_for_each(|batch| sink(&batch?))
            });
        }
        let moving = Frame { start: FrameBound::Rows(-rows / 5), end: FrameBound::Groups(rows / 5) };
        let first_text = WindowFunction::Value { value: TEXT, row: FrameRow::Nth(1), ignore_nulls: false };
        let plain = [
            first_text,
            aggregate("sum", NUMBER, false),
            aggregate("min", NUMBER, false),
            WindowFunction::CumeDist,
        ];
        let median =
            WindowFunction::Percentile { value: NUMBER, fraction: 10u64.pow(18) / 2, distinct: false };
        let top = Some(PartitionTop { ranking: Ranking::Rank, limit: 1 });
        for (name, spec, rows) in [
            ("whole partitions", window(&plain, Frame::WHOLE_PARTITION, None), rows),
            ("wide frames", window(&plain, moving, None), rows),
            ("sets of values", window(&[median, aggregate("count", NUMBER, true)], moving, None), rows),
            ("a top", window(&[], moving, top), rows / 2 + 1),
        ] {
            check(&case(name), rows, |workspace, sink| {
                let mut window = Window::new(&spec, &columns(), workspace)?;
                input.push_to(&mut |batch| window.push(batch))?;
                window.finish(sink)
            });
        }
    }
}
