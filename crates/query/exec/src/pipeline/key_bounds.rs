//! The least and the greatest keys of a broadcast. A scan that feeds its join skips the files and row groups outside them.
//!
//! A filter on a calendar's year then prunes a table that has only the calendar's key.

use std::cmp::Ordering;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use tidewater_batch::{Column, Order, Rows, SizeLimit, Value, match_values};
use tidewater_expr::relation::JoinType;
use tidewater_expr::{ColumnDef, Literal, Operation, ScalarExpr, schema_of};
use tidewater_physical_plan::JoinPlan;
use tidewater_types::TaskError;

/// A longer bound would take memory that no budget counts.
const MAX_BOUND_BYTES: usize = 256;

#[derive(Clone)]
pub struct KeyBounds {
    pub probe_column: usize,
    build_column: usize,
    column: ColumnDef,
    /// One row each, unless all keys so far are NULL.
    extremes: Option<[Column; 2]>,
}

impl KeyBounds {
    /// One for each key that a probe row must match, or be dropped.
    pub fn of(join: &JoinPlan) -> Vec<Self> {
        let drops_rows = matches!(join.spec.kind, JoinType::Inner | JoinType::Semi);
        let keys = join.spec.keys.iter().filter(|key| drops_rows && !key.null_equals_null).map(|key| {
            let (build_column, probe_column) =
                if join.builds_left { (key.left, key.right) } else { (key.right, key.left) };
            Self { probe_column, build_column, column: join.build()[build_column].clone(), extremes: None }
        });
        let has_statistics = |it: &DataType| {
            it.is_integer()
                || matches!(
                    it,
                    DataType::Utf8 | DataType::Date32 | DataType::Timestamp(..) | DataType::Decimal128(..)
                )
        };
        keys.filter(|key| has_statistics(&key.column.data_type.0)).collect()
    }

    pub fn add(&mut self, build: &RecordBatch, limit: SizeLimit) -> Result<(), TaskError> {
        let keys = build.project(&[self.build_column]).expect("the keys have been checked");
        Rows::for_each_piece(&keys, &schema_of([&self.column]), limit, |keys| {
            let column = &keys.columns[0];
            let rows = match_values!(&column.values,
                numbers => extreme_rows(column, |one, other| numbers[one].compare(numbers[other], false)),
                strings => extreme_rows(column, |one, other| strings.get(one).cmp(strings.get(other))),
            );
            let Some(found) = rows.map(|rows| rows.map(|row| column.take(&[row as u32]))) else {
                return Ok(());
            };
            let known = self.extremes.get_or_insert_with(|| found.clone());
            for ((known, found), wider) in
                known.iter_mut().zip(found).zip([Ordering::Less, Ordering::Greater])
            {
                if found.compare(0, known, 0, Order::default()) == wider {
                    *known = found;
                }
            }
            Ok(())
        })
    }

    pub fn is_small(&self) -> bool {
        self.extremes.iter().flatten().all(|bound| bound.bytes() <= MAX_BOUND_BYTES)
    }

    /// What holds for a probe row's `key` if it has a match. Returns `None` if it cannot have one.
    pub fn conditions(&self, key: &ScalarExpr) -> Option<Vec<ScalarExpr>> {
        let data_type = &self.column.data_type.0;
        let compare = |(bound, symbol): (&Column, &str)| {
            let bound =
                ScalarExpr::Literal(Literal::first_of(&bound.clone().into_array(data_type), data_type).ok()?);
            Some(ScalarExpr::Apply(Operation::Binary(symbol.into()), vec![key.clone(), bound]))
        };
        Some(self.extremes.as_ref()?.iter().zip([">=", "<="]).filter_map(compare).collect())
    }
}

fn extreme_rows(column: &Column, compare: impl Fn(usize, usize) -> Ordering) -> Option<[usize; 2]> {
    let mut rows = (0..column.rows()).filter(|&row| !column.is_null(row));
    let first = rows.next()?;
    Some(rows.fold([first; 2], |[least, greatest], row| {
        [
            if compare(row, least).is_lt() { row } else { least },
            if compare(row, greatest).is_gt() { row } else { greatest },
        ]
    }))
}
