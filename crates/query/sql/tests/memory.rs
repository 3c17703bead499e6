//! Compares what evaluating an expression really allocates with what the planner reserves for it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use tidewater_expr::RowEvaluator;

/// A slice's values and temporaries, which a task's working memory covers.
const SLICE_BYTES: usize = 3 << 20;

thread_local! {
    static ALLOCATED: Cell<isize> = const { Cell::new(0) };
    static PEAK: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + layout.size() as isize);
        PEAK.set(PEAK.get().max(ALLOCATED.get()));
        // SAFETY: the caller's promises are the ones that this call needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED.set(ALLOCATED.get() - layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Random digits, which lead a lazy DFA to a new state at every byte.
fn digits(seed: u64, length: usize) -> String {
    let states = std::iter::successors(Some(seed), |state| {
        Some(state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1))
    });
    states.map(|state| ['0', '1', 'é', '3'][(state >> 62) as usize]).take(length).collect()
}

#[track_caller]
fn check(rows: usize, string_length: usize, value: &str) {
    let columns: [(&str, ArrayRef); 2] = [
        ("i", Arc::new(Int64Array::from_iter_values(0..rows as i64))),
        (
            "s",
            Arc::new(StringArray::from_iter_values((0..rows).map(|row| digits(row as u64, string_length)))),
        ),
    ];
    let table = RecordBatch::try_from_iter(columns).unwrap();
    let query = tidewater_sql::plan(&format!("SELECT max({value}) FROM t GROUP BY i, s"), &table.schema())
        .unwrap()
        .query;
    let footprint = tidewater_expr::ExpressionFootprint::of(&[], &[&query]);
    let before = ALLOCATED.get();
    PEAK.set(before);
    RowEvaluator::new(&query).unwrap().slices(&table).for_each(|slice| drop(slice.unwrap()));
    let used = (PEAK.get() - before) as usize;
    let allowed = footprint.expressions + footprint.pattern + SLICE_BYTES;
    assert!(used <= allowed, "{value:.200} took {used} bytes, with {allowed} allowed");
}

fn listed(count: usize, separator: &str, form: &str) -> String {
    (0..count).map(|at| form.replace('#', &at.to_string())).collect::<Vec<_>>().join(separator)
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn constant_regular_expressions_fit_their_estimate() {
    let patterns = [
        r"'\pL{100}'",
        r"repeat('\pL', 100)",
        r"repeat('(?i)\pL', 100)",
        r"repeat('(0?)', 400)",
        r"repeat('(.)', 150)",
        r"repeat('0', 30000)",
        r"repeat('.{1000}', 3)",
        r"'[^a]*0.{20}1.{20}x$'",
        r"'(0|1)*0[01é3]{18}1[01é3]{18}'",
        &format!("'{}'", listed(3000, "|", "w#x#")),
        &format!("'{}'", listed(400, "|", "word#number#")),
    ];
    for pattern in patterns {
        check(8, 20_000, &format!("s ~* {pattern}"));
        check(8, 1000, &format!("regexp_replace(s, {pattern}, '\\0', '')"));
        check(8, 1000, &format!("regexp_replace(s, '(' || {pattern} || ')', '\\1', '')"));
        check(8, 20_000, &format!("regexp_count(s, {pattern})"));
    }
}

#[test]
fn patterns_from_the_data_are_compiled_one_at_a_time() {
    check(40, 100, r"regexp_like(s, '\pL{20}' || i)");
    check(40, 20_000, r"regexp_count(s, '0.{20}1' || i)");
    check(40, 100, r"regexp_count(s, repeat('(?i)', i % 2) || '\pL{8}', 1, '')");
}

#[test]
fn like_patterns_of_any_length_fit() {
    check(8, 50_000, "s LIKE '%0____________________1%x'");
    check(8, 50_000, "s ILIKE repeat('_', 64)");
    check(8, 100, "s LIKE repeat('0%', 400000)");
    check(4, 100, "s ILIKE repeat('0_', 200000 + i)");
}

#[test]
fn many_operands_and_deep_branches_are_evaluated_in_smaller_slices() {
    check(2000, 0, &format!("greatest({})", listed(1000, ", ", "i + #")));
    check(50, 0, &format!("least({})", listed(3000, ", ", "sin(i + #)")));
    check(50, 4, &format!("coalesce({})", listed(2000, ", ", "nullif(left(s, #), '')")));
    check(2000, 400, &format!("{} s {}", listed(40, " ", "CASE WHEN i <> # THEN"), listed(40, " ", "END")));
}
