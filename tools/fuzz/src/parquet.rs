//! Differential checks of our Parquet reader against the `parquet` crate's reader.
//!
//! Either reader may refuse a file, and they differ in what damage they notice. The property is that a
//! column that both accept has the same values in both. Columns are compared one at a time, so a nested
//! or damaged column does not hide the others.

use std::cell::Cell;
use std::cmp::Ordering;
use std::fs::File;
use std::io::Write;
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::{Arc, Once};

use arrow::array::{Array, ArrayRef, AsArray, make_comparator, new_empty_array};
use arrow::compute::{SortOptions, cast, concat, sort};
use arrow::datatypes::{DataType, Int64Type};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::basic::Type;
use tidewater_datasource::{
    InputTable, PathOpener, PruningFn, build_input, cast_to_schema, resolve_table, scan,
};
use tidewater_types::{ByteCount, InputFormat, InputSplits};

/// A few bytes can stand for billions of rows, so longer columns of fuzzed files are not compared.
const MAX_FUZZED_ROWS: usize = 20_000;
const NANOSECONDS_PER_MICROSECOND: i64 = 1000;

/// The outcome of reading one column with both readers.
#[derive(Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    /// Our reader refused the column with this message, or it has too many rows to compare.
    Refused(String),
    /// Only our reader accepted the column.
    RefusedByReference,
    Different(String),
}

/// The fuzz target.
pub fn check_values(input: &[u8]) {
    let mut file = tempfile::Builder::new().suffix(".parquet").tempfile().expect("a temporary file");
    file.write_all(input).expect("room on the disk");
    for comparison in compare_readers(file.path(), MAX_FUZZED_ROWS) {
        assert!(!matches!(comparison, Comparison::Different(_)), "{comparison:?}");
    }
}

/// Compares each column of a file. A file whose footer we refuse gives a single refusal.
pub fn compare_readers(path: &Path, max_rows: usize) -> Vec<Comparison> {
    let source = match open(path) {
        Ok(source) => source,
        Err(message) => return vec![Comparison::Refused(message)],
    };
    let compare = |column: usize| {
        let ours = match read_column(&source, column, max_rows, None) {
            Ok(values) => values,
            Err(message) => return Comparison::Refused(message),
        };
        let Some((theirs, is_int96)) = catch_panic(|| read_reference(path, column, max_rows)) else {
            return Comparison::RefusedByReference;
        };
        match describe_difference(&ours, &theirs, is_int96) {
            Some(difference) => Comparison::Different(format!("column {column}: {difference}")),
            None => Comparison::Equal,
        }
    };
    (0..source.schema.fields().len()).map(compare).collect()
}

/// Looks up NULL and some of each column's own values with pruning on, and describes each lookup that
/// loses rows. This is for files as their writers left them: a mutated statistic is simply false.
pub fn find_pruning_errors(path: &Path, max_rows: usize) -> Vec<String> {
    let Ok(source) = open(path) else { return Vec::new() };
    let mut errors = Vec::new();
    for column in 0..source.schema.fields().len() {
        let Ok(all) = read_column(&source, column, max_rows, None) else { continue };
        // The engine has its own order for NaN and negative zero, which its tests of pruning cover.
        let can_compare = !all.data_type().is_floating() && !all.data_type().is_null();
        let Ok(sorted) = sort(&all, None) else { continue };
        let Some(last) = all.len().checked_sub(1) else { continue };
        for row in [0, all.null_count().min(last), last / 2, last] {
            let value = sorted.slice(row, 1);
            if !can_compare && value.is_valid(0) {
                continue;
            }
            let kept = read_column(&source, column, max_rows, Some(lookup(value.clone())));
            if kept.map(|kept| count_equal(&kept, &value)) != Ok(count_equal(&all, &value)) {
                errors.push(format!("column {column}: pruning loses rows with {value:?}"));
            }
        }
    }
    errors
}

/// A pruning predicate that keeps the row groups that may hold this one value.
fn lookup(value: ArrayRef) -> Box<PruningFn<'static>> {
    Box::new(move |extents| {
        let Some(extent) = &extents[0] else { return true };
        if value.logical_null_count() > 0 {
            return extent.logical_null_count() > 0;
        }
        let compare = make_comparator(extent, &value, SortOptions::default()).expect("one type");
        let orders = || (0..extent.len()).filter(|&row| extent.is_valid(row)).map(|row| compare(row, 0));
        orders().any(Ordering::is_le) && orders().any(Ordering::is_ge)
    })
}

fn count_equal(values: &ArrayRef, value: &ArrayRef) -> usize {
    let compare = make_comparator(values, value, SortOptions::default()).expect("one type");
    (0..values.len()).filter(|&row| compare(row, 0).is_eq()).count()
}

fn open(path: &Path) -> Result<InputTable, String> {
    let mut source = resolve_table(&path.to_string_lossy()).map_err(|failure| failure.message)?;
    if source.format != InputFormat::Parquet {
        return Err("it is not a Parquet file".into());
    }
    let own_columns = source.schema.fields().len() - source.partition_columns.names.len();
    source.schema = Arc::new(source.schema.project(&Vec::from_iter(0..own_columns)).expect("a prefix"));
    Ok(source)
}

fn read_column(
    source: &InputTable,
    column: usize,
    max_rows: usize,
    predicate: Option<Box<PruningFn<'static>>>,
) -> Result<ArrayRef, String> {
    let schema = Arc::new(source.schema.project(&[column]).expect("a column of the file"));
    let input =
        build_input(source, ByteCount::mib(1 << 20), &PathOpener).map_err(|failure| failure.message)?;
    let mut batches =
        scan(&input, InputSplits::new(&input).get(&input, 0), schema.clone(), 0, Arc::new(PathOpener));
    if let Some(predicate) = predicate {
        batches = batches.with_pruning(predicate);
    }
    let arrays = batches.map(|batch| {
        let batch = batch.map_err(|error| error.to_string())?;
        Ok(cast_to_schema(&batch, &schema).map_err(|failure| failure.message)?.column(0).clone())
    });
    collect_column(arrays, schema.field(0).data_type(), max_rows)
}

/// Reads a column with the `parquet` crate, and says whether it is stored as INT96.
fn read_reference(path: &Path, column: usize, max_rows: usize) -> Option<(ArrayRef, bool)> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let builder =
        ParquetRecordBatchReaderBuilder::try_new_with_options(File::open(path).ok()?, options).ok()?;
    let field = builder.schema().fields().get(column)?.clone();
    // Groups without children have no Arrow field, so positions in the two schemas can differ.
    let roots = builder.parquet_schema().root_schema().get_fields();
    let root = roots.iter().position(|root| root.name() == field.name())?;
    let is_int96 = roots[root].is_primitive() && roots[root].get_physical_type() == Type::INT96;
    let projection = ProjectionMask::roots(builder.parquet_schema(), [root]);
    let batches = builder.with_projection(projection).build().ok()?;
    let arrays = batches.map(|batch| Ok(batch.map_err(|error| error.to_string())?.column(0).clone()));
    Some((collect_column(arrays, field.data_type(), max_rows).ok()?, is_int96))
}

fn collect_column(
    arrays: impl Iterator<Item = Result<ArrayRef, String>>,
    data_type: &DataType,
    max_rows: usize,
) -> Result<ArrayRef, String> {
    let mut parts = Vec::new();
    let mut rows = 0;
    for array in arrays {
        let array = array?;
        rows += array.len();
        if rows > max_rows {
            return Err("it has too many rows to compare".into());
        }
        parts.push(array);
    }
    if parts.is_empty() {
        return Ok(new_empty_array(data_type));
    }
    concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).map_err(|error| error.to_string())
}

fn describe_difference(ours: &ArrayRef, theirs: &ArrayRef, is_int96: bool) -> Option<String> {
    let (ours, theirs) = if is_int96 {
        // The reference gives nanoseconds, which wrap outside the years 1677 to 2262. Wrapping our
        // microseconds in the same way compares far dates too, and shows any digit that was dropped.
        let microseconds = cast(ours, &DataType::Int64).expect("a timestamp");
        let microseconds = microseconds.as_primitive::<Int64Type>();
        let nanoseconds =
            microseconds.unary::<_, Int64Type>(|it| it.wrapping_mul(NANOSECONDS_PER_MICROSECOND));
        (Arc::new(nanoseconds) as ArrayRef, cast(theirs, &DataType::Int64))
    } else {
        (ours.clone(), cast(theirs, ours.data_type()))
    };
    match theirs {
        Ok(theirs) if ours.to_data() == theirs.to_data() => None,
        // Printing a timestamp that is out of range can panic.
        theirs => Some(format!(
            "ours is {:?}, and the reference's is {:?}",
            as_text(&ours),
            theirs.map(|it| as_text(&it))
        )),
    }
}

fn as_text(values: &ArrayRef) -> ArrayRef {
    cast(values, &DataType::Utf8).unwrap_or_else(|_| values.clone())
}

/// The reference panics on some damaged files, which counts as refusing them. libFuzzer's panic hook
/// aborts the process, so the hook is bypassed while the reference runs.
fn catch_panic<T>(read: impl FnOnce() -> Option<T>) -> Option<T> {
    thread_local!(static IS_IN_REFERENCE: Cell<bool> = const { Cell::new(false) });
    static WRAP_HOOK: Once = Once::new();
    WRAP_HOOK.call_once(|| {
        let hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_IN_REFERENCE.get() {
                hook(info);
            }
        }));
    });
    IS_IN_REFERENCE.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(read));
    IS_IN_REFERENCE.set(false);
    outcome.ok().flatten()
}
