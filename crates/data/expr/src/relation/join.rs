//! What a join computes. Which side is built, and whether it is broadcast, is decided later.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::query::{ColumnDef, NamedExpr};
use crate::scalar::SerializedType;

/// Two rows *match* if all their `keys` are equal and the `condition` is true.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinSpec {
    pub kind: JoinType,
    /// Without any, every pair of rows is a candidate.
    pub keys: Vec<JoinKey>,
    /// It reads the left columns followed by the right ones, and is computed only for pairs whose keys are equal.
    pub condition: Option<NamedExpr>,
}

/// A column of each side. Both have the same type. Floats are equal as in SQL, so the plan need not normalize them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinKey {
    pub left: usize,
    pub right: usize,
    /// Whether NULL equals NULL, as in `IS NOT DISTINCT FROM`.
    pub null_equals_null: bool,
}

/// A right join is a left join with its sides swapped. That costs nothing, because either side can be the build side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinType {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
    /// Each left row, and whether it has a match: a *mark join* (Neumann, Leis and Kemper, 2017).
    Mark,
    /// A mark join for `x IN (SELECT y ...)`, where `x` and `y` are the first key. The other keys and the condition
    /// select the subquery's rows for a left row. The mark is true if one of those has an equal `y`. Otherwise it is NULL
    /// if `x = y` is NULL for one of them.
    NullAwareMark,
    /// A left join that fails if a left row has several matches, for a scalar subquery.
    Single,
}

impl JoinType {
    /// Whether its output has the right columns after the left ones.
    pub fn has_right_columns(self) -> bool {
        matches!(self, Self::Inner | Self::Left | Self::Full | Self::Single)
    }

    /// Whether its output has a mark after the left columns.
    pub fn has_mark(self) -> bool {
        matches!(self, Self::Mark | Self::NullAwareMark)
    }
}

impl JoinSpec {
    /// Whether it appends the same values to every left row, as for a subquery that does not refer to that row.
    pub fn is_scalar_subquery(&self) -> bool {
        self.kind == JoinType::Single && self.keys.is_empty() && self.condition.is_none()
    }

    pub fn output_columns(&self, left: &[ColumnDef], right: &[ColumnDef]) -> Vec<ColumnDef> {
        let mut columns = left.to_vec();
        if self.kind.has_right_columns() {
            columns.extend_from_slice(right);
        } else if self.kind.has_mark() {
            columns
                .push(ColumnDef { name: "has match".into(), data_type: SerializedType(DataType::Boolean) });
        }
        columns
    }

    /// Whether a planner could have made this join for inputs with these columns.
    pub fn fits(&self, left: &[ColumnDef], right: &[ColumnDef]) -> bool {
        let is_key = |key: &JoinKey| match (left.get(key.left), right.get(key.right)) {
            (Some(left), Some(right)) => left.data_type == right.data_type,
            _ => false,
        };
        let is_condition = |condition: &NamedExpr| {
            condition.column.data_type.0 == DataType::Boolean && condition.fits(&[left, right].concat())
        };
        self.keys.iter().all(is_key)
            && self.condition.iter().all(is_condition)
            && (self.kind != JoinType::NullAwareMark
                || self.keys.first().is_some_and(|key| !key.null_equals_null))
    }
}
