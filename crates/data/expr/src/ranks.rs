//! The planned form of the pass over sorted rows that finds exact percentiles.

use arrow::datatypes::{DataType, Schema};
use serde::{Deserialize, Serialize};

/// How many different expressions one aggregation may take percentiles of. Each adds a copy of every grouping set.
pub const MAX_RANKED_VALUES: usize = 16;

/// Keeps only those rows of an ordered result that hold the ranks of some percentiles.
///
/// The result describes the distribution of one or more *ranked values* in each group. A group starts with a *header*
/// row. Then comes one row for each distinct value of the first ranked value, in ascending order, then those of the
/// second, and so on. The result's columns are:
///
/// 1. Those that identify the group.
/// 2. The *section*: 0 in a header, and otherwise one more than the position of the row's ranked value.
/// 3. The ranked values, of which at most one is not NULL. The columns up to here are the sort keys.
/// 4. A count for each ranked value. In a header it counts all of the group's values, and otherwise those that equal
///    the row's.
/// 5. A weight for each percentile, which the selection fills in. It is NULL unless the row's value is part of that
///    percentile. The weights of a percentile add up to 1 in each group.
/// 6. Any others, which only a header keeps.
///
/// Every header is kept, and so is every row that has a weight.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankSelection {
    pub group_columns: usize,
    pub ranked_values: usize,
    pub percentiles: Vec<Percentile>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentile {
    /// A position among the ranked values.
    pub value: usize,
    /// In units of one over [`Percentile::ONE`]. It is a decimal so that 7% of 100 rows is exactly 7.
    pub fraction: u64,
    /// Whether it interpolates between two neighbouring values.
    pub is_continuous: bool,
    /// Whether the fraction counts from the greatest value.
    pub is_descending: bool,
}

impl Percentile {
    pub const DECIMAL_PLACES: u8 = 18;
    pub const ONE: u64 = 10u64.pow(Self::DECIMAL_PLACES as u32);
}

impl RankSelection {
    pub fn section_column(&self) -> usize {
        self.group_columns
    }

    pub fn value_column(&self, value: usize) -> usize {
        self.section_column() + 1 + value
    }

    /// The number of leading columns that are the sort keys.
    pub fn key_columns(&self) -> usize {
        self.value_column(self.ranked_values)
    }

    pub fn count_column(&self, value: usize) -> usize {
        self.key_columns() + value
    }

    pub fn weight_column(&self, percentile: usize) -> usize {
        self.count_column(self.ranked_values) + percentile
    }

    /// Whether a result has the columns that the selection reads and writes.
    pub(crate) fn fits(&self, result: &Schema) -> bool {
        let have_type = |mut columns: std::ops::Range<usize>, data_type: DataType| {
            columns.all(|at| result.fields().get(at).is_some_and(|field| *field.data_type() == data_type))
        };
        let is_valid = |it: &Percentile| it.value < self.ranked_values && it.fraction <= Percentile::ONE;
        (1..result.fields().len()).contains(&self.group_columns)
            && (1..=MAX_RANKED_VALUES).contains(&self.ranked_values)
            && self.percentiles.iter().all(is_valid)
            && have_type(self.section_column()..self.value_column(0), DataType::Int8)
            && have_type(self.count_column(0)..self.weight_column(0), DataType::Int64)
            && have_type(self.weight_column(0)..self.weight_column(self.percentiles.len()), DataType::Float64)
    }
}
