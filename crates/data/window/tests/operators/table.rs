//! Random tables, as rows of scalars for the references and as batches for the operators.

use std::cmp::Ordering;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use rand::prelude::*;
use tidewater_batch::{Workspace, batch_of};
use tidewater_expr::relation::SortColumn;
use tidewater_expr::{ColumnDef, SerializedType, to_logical};

pub type Row = Vec<ScalarValue>;

pub const DECIMAL: DataType = DataType::Decimal128(38, 2);
const TYPES: [DataType; 11] = {
    use DataType::*;
    [Int64, Int32, Int8, UInt64, Float64, Float32, Boolean, Utf8, Utf8, Binary, DECIMAL]
};

pub struct Table {
    pub columns: Vec<ColumnDef>,
    pub rows: Vec<Row>,
}

pub fn column_def(data_type: DataType) -> ColumnDef {
    ColumnDef { name: "c".into(), data_type: SerializedType(data_type) }
}

pub fn random_type(random: &mut StdRng) -> DataType {
    TYPES.choose(random).unwrap().clone()
}

/// Runs a check for some seeds. `OPERATOR_CASES` asks for more of them.
pub fn for_each_seed(usual_cases: u64, check: impl Fn(&mut StdRng)) {
    for seed in 0..std::env::var("OPERATOR_CASES").map_or(usual_cases, |cases| cases.parse().unwrap()) {
        println!("seed {seed}");
        check(&mut StdRng::seed_from_u64(seed));
    }
}

/// Runs an operator with the least memory, with a little more, and with plenty. Returns what it spilled.
pub fn for_each_budget(mut run: impl FnMut(&Workspace)) -> u64 {
    let temp_dir = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let workspace = Workspace::new(0, temp_dir.path(), || {});
    [0, 100 << 10, 64 << 20].into_iter().for_each(|memory| run(&workspace.with_memory(memory)));
    workspace.spilled_bytes()
}

impl Table {
    /// Each column has about `distinct` values or fewer, and may have NULLs and a hot value.
    pub fn random(random: &mut StdRng, types: &[DataType], count: usize, distinct: i64) -> Self {
        let mut rows = vec![Row::new(); count];
        for data_type in types {
            let nulls = *[0.0, 0.0, 0.0, 0.02, 0.3, 0.3, 0.98].choose(random).unwrap();
            let hot = *[0.0, 0.0, 0.3].choose(random).unwrap();
            let distinct = *[distinct, distinct, distinct, 4].choose(random).unwrap();
            let has_extremes = random.random();
            for row in &mut rows {
                let number =
                    if random.random_bool(hot) { 1 } else { random.random_range(0..distinct) - distinct / 3 };
                row.push(match random.random_bool(nulls) {
                    true => ScalarValue::try_from(data_type).unwrap(),
                    false => value(data_type, number, has_extremes),
                });
            }
        }
        Self { columns: types.iter().cloned().map(column_def).collect(), rows }
    }

    /// The rows in a random order, as slices of random sizes in which some strings have dictionaries.
    pub fn shuffled_batches(&self, random: &mut StdRng) -> Vec<RecordBatch> {
        let mut rows = Vec::from_iter(&self.rows);
        rows.shuffle(random);
        let batch_rows = *[7, 100, 5000].choose(random).unwrap();
        let mut batch = |rows: &[&Row]| {
            let column = |at: usize| {
                let values = rows[..1].iter().chain(rows).map(|row| row[at].clone());
                let mut array = ScalarValue::iter_to_array(values).unwrap();
                if *array.data_type() == DataType::Utf8 && random.random() {
                    array =
                        cast(&array, &DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into()))
                            .unwrap();
                }
                array.slice(1, rows.len())
            };
            batch_of(rows.len(), (0..self.columns.len()).map(column).collect())
        };
        rows.chunks(batch_rows).map(&mut batch).chain([batch_of(0, Vec::new())]).collect()
    }
}

pub fn value(data_type: &DataType, number: i64, has_extremes: bool) -> ScalarValue {
    let extreme = has_extremes.then_some(number);
    let double = match extreme {
        Some(-1) => -0.0,
        Some(2) => f64::NAN,
        Some(3) => -f64::NAN,
        Some(4) => f64::NEG_INFINITY,
        Some(5) => 1e30,
        Some(6) => 1e-30,
        _ => number as f64 / 10.0,
    };
    let text = match extreme {
        Some(0) => String::new(),
        Some(-1) => "\0".into(),
        Some(5) => "é".repeat(300),
        Some(_) => {
            format!("{}{number}", &"a long common prefix of many strings"[..number.rem_euclid(36) as usize])
        }
        None => format!("D{number}"),
    };
    match (data_type, extreme) {
        (DataType::Int64, Some(2)) => i64::MAX.into(),
        (DataType::Int64, Some(-1)) => i64::MIN.into(),
        (DataType::Int64, _) => number.into(),
        (DataType::Int32, _) => (number as i32 * 4).into(),
        (DataType::Int8, _) => (number as i8).into(),
        (DataType::UInt64, _) => (number as u64).into(),
        (DataType::Float64, _) => double.into(),
        (DataType::Float32, _) => (double as f32).into(),
        (DataType::Boolean, _) => (number % 2 == 0).into(),
        (DataType::Utf8, _) => ScalarValue::Utf8(Some(text)),
        (DataType::Binary, _) => ScalarValue::Binary(Some(text.into())),
        (_, Some(2..)) => ScalarValue::Decimal128(Some(i128::from(number - 4) << 62), 38, 2),
        _ => ScalarValue::Decimal128(Some(number.into()), 38, 2),
    }
}

pub fn rows_of(batch: &RecordBatch, columns: &[ColumnDef]) -> Vec<Row> {
    assert!(batch.num_rows() > 0 && batch.num_columns() == columns.len());
    let plain = |(array, column): (&ArrayRef, &ColumnDef)| to_logical(array, &column.data_type.0).unwrap();
    let arrays = Vec::from_iter(batch.columns().iter().zip(columns).map(plain));
    let row = |row| arrays.iter().map(|array| ScalarValue::try_from_array(array, row).unwrap()).collect();
    (0..batch.num_rows()).map(row).collect()
}

/// The order of SQL, with NULLs first.
pub fn compare(a: &ScalarValue, b: &ScalarValue) -> Ordering {
    let doubles = |a: f64, b: f64| a.partial_cmp(&b).unwrap_or(a.is_nan().cmp(&b.is_nan()));
    match (a, b) {
        (&ScalarValue::Float64(Some(a)), &ScalarValue::Float64(Some(b))) => doubles(a, b),
        (&ScalarValue::Float32(Some(a)), &ScalarValue::Float32(Some(b))) => doubles(a.into(), b.into()),
        _ => a.partial_cmp(b).unwrap(),
    }
}

pub fn compare_in(key: &SortColumn, a: &ScalarValue, b: &ScalarValue) -> Ordering {
    let is_reversed = if a.is_null() || b.is_null() { !key.nulls_first } else { key.descending };
    if is_reversed { compare(b, a) } else { compare(a, b) }
}

pub fn compare_by(keys: &[SortColumn], a: &Row, b: &Row) -> Ordering {
    keys.iter()
        .map(|key| compare_in(key, &a[key.column], &b[key.column]))
        .fold(Ordering::Equal, Ordering::then)
}

/// It tells apart all values.
pub fn compare_exactly(a: &ScalarValue, b: &ScalarValue) -> Ordering {
    let bits = |value: &ScalarValue| match value {
        ScalarValue::Float64(value) => value.map(f64::to_bits),
        ScalarValue::Float32(value) => value.map(|value| value.to_bits().into()),
        _ => None,
    };
    compare(a, b).then(bits(a).cmp(&bits(b)))
}

pub fn compare_whole(a: &Row, b: &Row) -> Ordering {
    a.iter()
        .zip(b)
        .map(|(a, b)| compare_exactly(a, b))
        .find(|ordering| ordering.is_ne())
        .unwrap_or(Ordering::Equal)
}

pub fn random_keys(random: &mut StdRng, columns: std::ops::Range<usize>) -> Vec<SortColumn> {
    columns
        .map(|column| SortColumn { column, descending: random.random(), nulls_first: random.random() })
        .collect()
}

#[track_caller]
pub fn assert_same_rows(found: &[Row], expected: &[Row], case: &dyn std::fmt::Debug) {
    assert_eq!(found.iter().zip(expected).find(|(found, expected)| found != expected), None, "{case:?}");
    assert_eq!(found.len(), expected.len(), "{case:?}");
}
