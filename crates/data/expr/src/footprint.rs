//! Estimates the memory of a query's expressions from their structure.
//!
//! The planner reserves an [`ExpressionFootprint`] in each task's memory, or refuses the query. Memory that
//! grows with the number of rows is bounded by evaluating fewer rows at a time. See [`Temporaries`] and
//! [`crate::budget`].

use std::collections::HashSet;

use datafusion_common::ScalarValue;

use crate::like::Like;
use crate::query::{AggregateQuery, NamedExpr};
use crate::regex;
use crate::scalar::{Operation, ScalarExpr};

/// The size of one expression node, in its serializable and its compiled form together.
const NODE_BYTES: usize = 400;
/// A constant or a name is held in the query, compiled or in a schema, and once or twice more while in use.
const COPIES: usize = 4;
/// A decimal is the widest value that is not a string.
const VALUE_BYTES: usize = 16;
/// Operators, casts and functions share much of their code, so the text grows with the logarithm of how many
/// different ones a query has. See `journal/program-text.md`.
const TEXT_BYTES_PER_DOUBLING: f64 = (2 << 20) as f64;

#[derive(Clone, Copy, Debug, Default)]
pub struct ExpressionFootprint {
    /// The bytes of the expression trees, with their constants and names.
    pub expressions: usize,
    /// The bytes of the largest regular expression or LIKE pattern. Only one is compiled at a time.
    pub pattern: usize,
    /// The bytes of the code that builds and evaluates the expressions, which is resident like any other
    /// memory.
    pub program_text: usize,
}

impl ExpressionFootprint {
    /// The footprint of all of a job's expressions: those of its aggregations, and the `others`.
    pub fn of(others: &[&NamedExpr], aggregations: &[&AggregateQuery]) -> Self {
        let mut footprint = Self::default();
        let mut operations = HashSet::new();
        // A filter is compiled a second time, to prune row groups.
        let filters = aggregations.iter().flat_map(|query| &query.filter);
        for expression in aggregations
            .iter()
            .flat_map(|query| query.expressions())
            .chain(filters)
            .chain(others.iter().copied())
        {
            footprint.expressions += COPIES * expression.column.name.len();
            footprint.add(&expression.scalar, &mut operations);
        }
        footprint.program_text = (TEXT_BYTES_PER_DOUBLING * (1.0 + operations.len() as f64).log2()) as usize;
        let columns = aggregations.iter().flat_map(|query| query.columns.iter().chain(&query.group_columns));
        footprint.expressions += COPIES * columns.map(|column| column.name.len()).sum::<usize>();
        footprint
    }

    fn add<'a>(&mut self, scalar: &'a ScalarExpr, operations: &mut HashSet<&'a Operation>) {
        self.expressions += NODE_BYTES;
        match scalar {
            ScalarExpr::Column(_) => {}
            ScalarExpr::Literal(literal) => self.expressions += COPIES * literal.bytes(),
            ScalarExpr::Apply(operation, operands) => {
                operations.insert(operation);
                self.expressions += crate::compile::as_test_of_length(scalar).map_or(0, |_| NODE_BYTES);
                if let Operation::Transform(lambda) = operation {
                    self.add(lambda, operations);
                }
                if let Operation::Binary(name) | Operation::Call(name) = operation {
                    self.pattern = self.pattern.max(pattern_bytes(name, operands));
                }
                operands.iter().for_each(|operand| self.add(operand, operations));
            }
        }
    }
}

fn pattern_bytes(name: &str, operands: &[ScalarExpr]) -> usize {
    let constant = |operand: &ScalarExpr| match operand {
        ScalarExpr::Literal(literal) => literal.value().ok(),
        _ => None,
    };
    if let Some(like) = Like::of(name) {
        return operands.get(1).and_then(constant).map_or(0, |pattern| like.memory(&pattern));
    }
    let Some(pattern) = regex::memory::pattern_operands(name, operands) else { return 0 };
    let constants: Option<Vec<ScalarValue>> = pattern.iter().map(constant).collect();
    let Some(constants) = constants else { return regex::memory::VARIABLE_PATTERN_BYTES };
    let text =
        |at: usize| constants.get(at).and_then(|value| value.try_as_str().flatten()).unwrap_or_default();
    regex::memory::constant_bytes([0, 1, 2].map(text))
}

/// The peak memory of an expression's intermediate results, not counting the strings that it produces.
#[derive(Clone, Copy, Default)]
pub(crate) struct Temporaries {
    /// Arrays of intermediate values.
    arrays: usize,
    /// Filtered copies of the input, which CASE, AND and OR make for the rows that reach an operand.
    input_copies: usize,
}

impl Temporaries {
    pub fn of(scalar: &ScalarExpr) -> Self {
        let ScalarExpr::Apply(operation, operands) = scalar else { return Self::default() };
        let mut peak = Self::default();
        // The results of earlier operands stay in memory while later ones are evaluated.
        let mut waiting = 0;
        for (position, operand) in operands.iter().enumerate() {
            let input_copies = match operation {
                Operation::Case if position > 0 => 2,
                Operation::Binary(symbol) if position > 0 && ["AND", "OR"].contains(&symbol.as_str()) => 1,
                _ => 0,
            };
            let own = Self::of(operand);
            peak = peak
                .max(Self { arrays: waiting + own.arrays, input_copies: input_copies + own.input_copies });
            waiting = match operation {
                // These fold each operand into the result before they evaluate the next.
                Operation::Case | Operation::In => 2,
                // A function may write a constant out, once for each row.
                _ => waiting + usize::from(!matches!(operand, ScalarExpr::Column(_))),
            };
        }
        peak.max(Self { arrays: waiting + 1, input_copies: 0 })
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            arrays: self.arrays.max(other.arrays),
            input_copies: self.input_copies.max(other.input_copies),
        }
    }

    /// Returns the bytes needed for `rows` rows whose input columns take `input_bytes`.
    pub fn bytes(self, rows: usize, input_bytes: usize) -> usize {
        self.arrays * rows * VALUE_BYTES + self.input_copies * input_bytes
    }
}
