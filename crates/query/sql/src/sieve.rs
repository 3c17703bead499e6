//! Whether any row could pass WHERE, told from the extents of its columns alone.
//!
//! A column's *extent* in a file or a row group is a tiny array: a value no greater than any of its
//! own, one no less, and a NULL if it may have any. An extent of one row is the column's only value.
//!
//! There is no second set of rules for comparing. The filter is cut into *probes*, which are run on the
//! extents by the same code that runs the filter on rows:
//!
//! - If each column that a condition reads has only one value, the condition itself tells.
//! - A condition that changes its mind at one point as a column grows, such as `x > 5`, holds for some
//!   row only if it holds at an end of the extent. `x = 5` is `x <= 5` and `x >= 5`.
//!
//! Anything else may pass, and so may whatever fails to compute.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{DataType, SchemaRef};

use crate::compile::{Compiled, compile};
use crate::scalar::{Operation, Scalar};
use crate::{Query, room};

/// A longer list is only tried as a whole, since each of its values would take two probes.
const LONGEST_LIST: usize = 32;
/// A filter past this many probes is not worth its memory on a worker.
const MOST_PROBES: usize = 256;

pub struct Sieve {
    test: Test,
    columns: SchemaRef,
}

enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Probe { condition: Compiled, reads: Vec<bool>, tells_from_ends: bool },
}

/// It holds for any extents.
const UNKNOWN: Test = Test::All(Vec::new());

impl Sieve {
    /// None for a query with no filter.
    pub fn new(query: &Query) -> Option<Self> {
        let columns = query.columns();
        let test = Cutter { columns: &columns, probes: 0 }.test(&query.filter.as_ref()?.scalar, true);
        Some(Self { test, columns })
    }

    /// Takes the extent of each of [`Query::columns`], or None where it is not known.
    pub fn may_pass(&self, extents: &[Option<ArrayRef>]) -> bool {
        self.holds(&self.test, extents)
    }

    /// The columns whose least and greatest values can rule rows out.
    pub fn bounded_columns(&self) -> Vec<String> {
        fn mark(test: &Test, marks: &mut [bool]) {
            match test {
                Test::All(tests) | Test::Any(tests) => tests.iter().for_each(|test| mark(test, marks)),
                Test::Probe { reads, tells_from_ends, .. } => {
                    marks.iter_mut().zip(reads).for_each(|(mark, reads)| *mark |= reads & tells_from_ends);
                }
            }
        }
        let mut marks = vec![false; self.columns.fields().len()];
        mark(&self.test, &mut marks);
        let marked = self.columns.fields().iter().zip(marks).filter(|(_, is_marked)| *is_marked);
        marked.map(|(field, _)| field.name().clone()).collect()
    }

    fn holds(&self, test: &Test, extents: &[Option<ArrayRef>]) -> bool {
        match test {
            Test::All(tests) => tests.iter().all(|test| self.holds(test, extents)),
            Test::Any(tests) => tests.iter().any(|test| self.holds(test, extents)),
            Test::Probe { condition, reads, tells_from_ends } => {
                self.probe(condition, reads, *tells_from_ends, extents).unwrap_or(true)
            }
        }
    }

    /// None if it cannot tell.
    fn probe(
        &self,
        condition: &Compiled,
        reads: &[bool],
        from_ends: bool,
        extents: &[Option<ArrayRef>],
    ) -> Option<bool> {
        let mut read = extents.iter().zip(reads).filter(|(_, reads)| **reads);
        let rows = read.try_fold(1, |rows, (extent, _)| Some(extent.as_ref()?.len().max(rows)));
        let rows = rows.filter(|&rows| rows == 1 || from_ends)?;
        let columns =
            extents.iter().zip(reads).zip(self.columns.fields()).map(|((extent, &reads), field)| {
                extent.clone().filter(|_| reads).unwrap_or_else(|| new_null_array(field.data_type(), rows))
            });
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let ends = RecordBatch::try_new_with_options(Arc::clone(&self.columns), columns.collect(), &options);
        room::begin(room::SLICE_BYTES);
        let verdicts = condition.evaluate(&ends.ok()?).and_then(|verdicts| verdicts.into_array(rows)).ok()?;
        Some(verdicts.as_boolean_opt()?.true_count() > 0)
    }
}

struct Cutter<'a> {
    columns: &'a SchemaRef,
    probes: usize,
}

impl Cutter<'_> {
    /// A test for whether a condition can come out as `wanted`. NULL is neither true nor false.
    fn test(&mut self, condition: &Scalar, wanted: bool) -> Test {
        let Scalar::Apply(operation, operands) = condition else {
            return self.probe(condition, wanted, matches!(condition, Scalar::Column(_)));
        };
        match (operation, &operands[..]) {
            (Operation::Not, [inner]) => self.test(inner, !wanted),
            (Operation::Binary(symbol), [left, right]) => match symbol.as_str() {
                "AND" | "OR" => {
                    let tests = vec![self.test(left, wanted), self.test(right, wanted)];
                    if (symbol == "AND") == wanted { Test::All(tests) } else { Test::Any(tests) }
                }
                _ if !self.is_against_a_constant(left, right) => self.probe(condition, wanted, false),
                "=" | "!=" if (symbol == "=") == wanted => self.equal(left, right),
                // A value that differs from the constant is not between two that equal it.
                "=" | "!=" | "<" | "<=" | ">" | ">=" => self.probe(condition, wanted, true),
                _ => self.probe(condition, wanted, false),
            },
            (Operation::IsNull, [value]) => self.probe(condition, wanted, self.keeps_order(value)),
            (Operation::In, [value, list @ ..])
                if wanted
                    && list.len() <= LONGEST_LIST
                    && list.iter().all(|it| self.is_against_a_constant(value, it)) =>
            {
                Test::Any(list.iter().map(|constant| self.equal(value, constant)).collect())
            }
            _ => self.probe(condition, wanted, false),
        }
    }

    fn equal(&mut self, left: &Scalar, right: &Scalar) -> Test {
        let bound =
            |symbol: &str| Scalar::Apply(Operation::Binary(symbol.into()), vec![left.clone(), right.clone()]);
        Test::All(vec![self.probe(&bound("<="), true, true), self.probe(&bound(">="), true, true)])
    }

    fn probe(&mut self, condition: &Scalar, wanted: bool, tells_from_ends: bool) -> Test {
        self.probes += 1;
        if self.probes > MOST_PROBES {
            return UNKNOWN;
        }
        let mut reads = vec![false; self.columns.fields().len()];
        condition.mark_columns(&mut reads);
        let compiled = match wanted {
            true => compile(condition, self.columns),
            false => compile(&Scalar::Apply(Operation::Not, vec![condition.clone()]), self.columns),
        };
        compiled.map_or(UNKNOWN, |condition| Test::Probe { condition, reads, tells_from_ends })
    }

    fn is_against_a_constant(&self, left: &Scalar, right: &Scalar) -> bool {
        match (left, right) {
            (value, Scalar::Literal(_)) | (Scalar::Literal(_), value) => self.keeps_order(value),
            _ => false,
        }
    }

    /// Whether this is made from one column, never falls as that grows, and is NULL just where that is.
    fn keeps_order(&self, value: &Scalar) -> bool {
        self.type_in_order(value).is_some()
    }

    fn type_in_order(&self, value: &Scalar) -> Option<DataType> {
        match value {
            Scalar::Column(position) => Some(self.columns.field(*position).data_type().clone()),
            Scalar::Apply(Operation::Canonical, operands) => self.type_in_order(operands.first()?),
            Scalar::Apply(Operation::Cast(to), operands) => {
                let (from, to) = (self.type_in_order(operands.first()?)?, &to.0);
                let are_both = |is: fn(&DataType) -> bool| is(&from) && is(to);
                (from == *to || are_both(DataType::is_numeric) || are_both(is_steady_time))
                    .then(|| to.clone())
            }
            _ => None,
        }
    }
}

/// In other zones, the clock is sometimes put back.
fn is_steady_time(kind: &DataType) -> bool {
    match kind {
        DataType::Timestamp(_, zone) => matches!(zone.as_deref(), None | Some("UTC" | "+00:00")),
        other => *other == DataType::Date32,
    }
}
