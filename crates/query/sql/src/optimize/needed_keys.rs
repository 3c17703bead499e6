//! Lets a small table stream through its anti join with a large one, which would otherwise shuffle both.
//!
//! The large side is reduced to the distinct keys that the small side has. Those are few enough to broadcast, however often
//! each occurs. The rows that a MERGE inserts are such a join. They are then written by the stage that rewrites the target's
//! files, which spares all the rewritten rows an exchange.

use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::filters::Pushdown;
use crate::algebra::{Aggregate, Definition, Join, Rel, Term, scalars};

/// The small side may have this share of the large side's rows, and this many.
const MAX_SHARE: f64 = 0.05;
const MAX_SMALL_ROWS: f64 = 1e6;
/// Fewer rows are broadcast as they are.
const MIN_LARGE_ROWS: f64 = 1e6;

/// Both of the join's inputs are optimized already.
pub fn restrict(pushdown: &mut Pushdown, join: &mut Join) {
    let only_scans = |it: &Rel| matches!(it, Rel::Scan { .. } | Rel::Map { .. } | Rel::Filter { .. });
    if join.kind != JoinType::Anti || !join.left.operators().all(only_scans) || join.left.is_worth_sharing() {
        return;
    }
    let [small, large] = [&join.left, &join.right].map(|side| pushdown.estimator.of(pushdown.plan, side));
    if small.domain > MAX_SMALL_ROWS.min(MAX_SHARE * large.rows) || large.rows < MIN_LARGE_ROWS {
        return;
    }
    let [left, right] = [&join.left, &join.right].map(Rel::columns);
    let as_key = |term: &Term| {
        let (value, symbol, key) = scalars::as_key(&term.scalar, &left, &right).filter(|_| !term.can_fail)?;
        let data_type = pushdown.plan.type_of(key).ok().filter(is_grouped_as_joined)?;
        Some((value.clone(), symbol.to_owned(), key.clone(), data_type))
    };
    let Some(pairs) = join.terms.iter().map(as_key).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
    else {
        return;
    };
    let (copy, copied) = pushdown.plan.duplicate(&mut join.left);
    let mut matching = Vec::new();
    let mut keys = Vec::new();
    for (term, (value, symbol, key, data_type)) in join.terms.iter_mut().zip(pairs) {
        matching.push(Term::total(scalars::binary(key.clone(), &symbol, copied.scalar(&value)), &term.text));
        let name = scalars::as_column(&key).map_or("key", |it| pushdown.plan.name(it)).to_owned();
        let column = pushdown.plan.add_column(&name, data_type);
        term.scalar = scalars::binary(value, &symbol, ScalarExpr::Column(column));
        keys.push(Definition { column, scalar: key });
    }
    join.right.update(|large| {
        let matches = Join::new(JoinType::Semi, large, copy, matching);
        Rel::Aggregate(Aggregate::new(matches.into(), keys, Vec::new()).into())
    });
}

/// Whether values of this type are in one group exactly if they match.
fn is_grouped_as_joined(data_type: &arrow::datatypes::DataType) -> bool {
    use arrow::datatypes::DataType::{Date32, Decimal128, Timestamp, Utf8};
    data_type.is_integer() || matches!(data_type, Utf8 | Date32 | Timestamp(..) | Decimal128(..))
}
