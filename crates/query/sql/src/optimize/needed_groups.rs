//! Keeps an aggregation from computing groups that a join above it would drop.
//!
//! In `WHERE weight > (SELECT avg(weight) FROM scans WHERE route = r.route)`, a few routes need only their own averages. So
//! the aggregation's input gets a semi join with a copy of the join's other side, if that is small and has a strong filter.

use tidewater_expr::relation::JoinType;

use super::filters::Pushdown;
use super::joins;
use crate::algebra::{Join, Rel, Term, scalars};

/// The semi join must be expected to keep at most this share of its input, and its copy to scan at most as large a share.
const MAX_SHARE: f64 = 0.25;
/// Fewer rows are aggregated in less time than one more join takes to start.
const MIN_INPUT_ROWS: f64 = 100_000.0;

/// `terms` are those of a join that needs only the rows of `target` that match one of `source`. Both are optimized already.
pub fn restrict(pushdown: &mut Pushdown, source: &mut Rel, mut target: &mut Rel, terms: &[Term]) {
    while let Rel::Map { input, .. } | Rel::Filter { input, .. } = target {
        target = input;
    }
    let groups = target.columns();
    let Rel::Aggregate(aggregate) = target else { return };
    let estimate = |rel: &Rel| pushdown.estimator.of(pushdown.plan, rel);
    let [own, input] = [source, &aggregate.input].map(estimate);
    let scanned: f64 =
        source.operators().filter(|it| it.inputs().is_empty()).map(|it| estimate(it).rows).sum();
    if aggregate.sets.len() > 1
        || source.is_worth_sharing()
        || source.operators().any(|it| matches!(it, Rel::Shared { .. }))
        || own.rows > MAX_SHARE * own.domain
        || scanned > MAX_SHARE * input.domain
        || input.rows < MIN_INPUT_ROWS
    {
        return;
    }
    let (copy, copied) = pushdown.plan.duplicate(source);
    let over_input = |term: &Term| {
        let (value, symbol, group) = scalars::as_key(&term.scalar, &source.columns(), &groups)?;
        let key = aggregate.keys.iter().find(|key| Some(key.column) == scalars::as_column(group))?;
        let is_total = !term.can_fail && !pushdown.plan.can_fail(&key.scalar);
        is_total.then(|| {
            Term::total(scalars::binary(key.scalar.clone(), symbol, copied.scalar(value)), &term.text)
        })
    };
    let keys = Vec::from_iter(terms.iter().filter_map(over_input));
    if !keys.is_empty() {
        aggregate.input.update(|input| joins::sink(pushdown, Join::new(JoinType::Semi, input, copy, keys)));
    }
}
