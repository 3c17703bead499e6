//! Translates the joins of a FROM clause.

use datafusion_common::{JoinType as Written, Result, not_impl_err};
use datafusion_expr::Expr;
use datafusion_expr::utils::split_conjunction;
use tidewater_expr::relation::JoinType;

use super::expressions::tagged;
use super::subqueries::contains_subquery;
use super::{Rows, Scope, Translator, Value};
use crate::algebra::{Join, Rel};
use crate::typed::TypedExpr;
use crate::unnest;

impl Translator<'_> {
    pub(super) fn join(&mut self, join: &datafusion_expr::Join) -> Result<Rows> {
        if let Some(rows) = self.joined_generator(join)? {
            return Ok(rows);
        }
        let mut left = self.rows(&join.left)?;
        let mut right = self.rows(&join.right)?;
        // Only INTERSECT and EXCEPT have keys at this point.
        if !join.on.is_empty() {
            let kind = if join.join_type == Written::LeftSemi { JoinType::Semi } else { JoinType::Anti };
            return self.intersect_or_except(kind, left, right);
        }
        if join.join_type != Written::Full || !join.filter.as_ref().is_some_and(contains_subquery) {
            return self.join_as(join, join.join_type, left, right);
        }
        // A subquery can be joined only to a side that is not preserved. So this is a left join and an anti join.
        let [left_copy, right_copy] = [&mut left, &mut right].map(|side| self.duplicate(side));
        let mut unmatched = self.join_as(join, Written::RightAnti, left_copy, right_copy)?;
        let null = TypedExpr::constant(datafusion_common::ScalarValue::Null)?;
        let nulls = left.values.iter().map(|value| Value { typed: null.clone(), name: value.name.clone() });
        unmatched.values.splice(..0, nulls);
        let matched = self.join_as(join, Written::Left, left, right)?;
        self.union(vec![matched, unmatched])
    }

    fn join_as(
        &mut self,
        join: &datafusion_expr::Join,
        written: Written,
        mut left: Rows,
        mut right: Rows,
    ) -> Result<Rows> {
        if matches!(written, Written::Right | Written::Full) {
            self.store_all(&mut left)?;
        }
        if matches!(written, Written::Left | Written::Full) {
            self.store_all(&mut right)?;
        }
        let both = [&left.values[..], &right.values].concat();
        let scope =
            Scope { schema: join.left.schema().join(join.right.schema())?.into(), values: both.clone() };
        // In Spark, the side that is streamed past a hash table keeps its order.
        let keeps_right = matches!(written, Written::Right | Written::RightSemi | Written::RightAnti)
            || written == Written::Inner && left.sequence.is_empty();
        let sequence = if keeps_right { right.sequence } else { left.sequence };
        let (kind, sides, values) = match written {
            Written::Inner => (JoinType::Inner, [left.rel, right.rel], both),
            Written::Left => (JoinType::Left, [left.rel, right.rel], both),
            Written::Right => (JoinType::Left, [right.rel, left.rel], both),
            Written::Full => (JoinType::Full, [left.rel, right.rel], both),
            Written::LeftSemi => (JoinType::Semi, [left.rel, right.rel], left.values),
            Written::LeftAnti => (JoinType::Anti, [left.rel, right.rel], left.values),
            Written::RightSemi => (JoinType::Semi, [right.rel, left.rel], right.values),
            Written::RightAnti => (JoinType::Anti, [right.rel, left.rel], right.values),
            other => return not_impl_err!("a {other} join"),
        };
        Ok(Rows {
            sequence,
            ..Rows::unordered(self.join_on(kind, sides, &scope, join.filter.as_ref())?, values)
        })
    }

    fn join_on(
        &mut self,
        kind: JoinType,
        [left, mut right]: [Rel; 2],
        scope: &Scope,
        on: Option<&Expr>,
    ) -> Result<Rel> {
        match on {
            Some(on) if contains_subquery(on) && kind == JoinType::Inner => {
                let mut pairs = Join::new(kind, left, right, Vec::new()).into();
                self.filter(&mut pairs, scope, on, "ON")?;
                Ok(pairs)
            }
            // The condition filters the right side for each left row, as if that side were a subquery.
            Some(on) if contains_subquery(on) => {
                self.filter(&mut right, scope, on, "ON")?;
                Ok(unnest::join(&mut self.plan, Join::new(kind, left, right, Vec::new()), None))
            }
            _ => {
                let terms = on
                    .into_iter()
                    .flat_map(split_conjunction)
                    .map(|it| self.term(&mut right, scope, it, "ON"));
                let terms = terms.collect::<Result<_>>()?;
                Ok(Join::new(kind, left, right, terms).into())
            }
        }
    }

    /// Computes each value before an outer join, so that it is NULL in the rows that the join adds.
    fn store_all(&mut self, rows: &mut Rows) -> Result<()> {
        for value in rows
            .values
            .iter_mut()
            .filter(|it| !crate::rules::is_unreadable(&it.typed.storage) && !it.typed.storage.is_null())
        {
            *value = self.passed_on(&mut rows.rel, &tagged(value)?)?;
        }
        Ok(())
    }
}
