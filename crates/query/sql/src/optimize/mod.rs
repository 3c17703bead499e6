//! The optimizer. It makes six kinds of pass over a statement and its subplans:
//!
//! - `siblings` computes aggregations that differ only in their filters in one scan.
//! - `prune` removes the columns that nothing reads, and the operators that only compute those. In its last pass, `ties` drops
//!   the columns that could only order rows which nothing tells apart.
//! - `late_columns` moves the columns that can fail above the joins and limits that do not read them.
//! - `filters` moves each condition as far down as it may go. On the way, `joins` turns a join into a cheaper kind where a
//!   condition allows that, `join_order` orders inner joins, `keys` makes keys of equalities that can fail,
//!   `needed_groups` spares an aggregation the groups that a join drops, `needed_keys` does the like for an anti join, and
//!   `windows` finds the windows of which only the first rows are needed.
//! - `aggregates` computes once for each group what need not be computed for each row.
//! - `long_chains` packs the columns that pass through very many joins.
//!
//! One rule keeps the answer and the failures right: an expression that can fail never moves ahead of its guards.

mod aggregates;
mod conditions;
mod estimate;
mod filters;
mod join_order;
mod joins;
mod keys;
mod late_columns;
mod long_chains;
mod needed_groups;
mod needed_keys;
mod prune;
mod siblings;
mod ties;
mod windows;

pub use self::estimate::{Estimator, is_selective_join};
use self::prune::Ties;
pub use self::prune::{TableColumns, read_only_for_ties};
use crate::algebra::{Columns, Plan, Rel};

/// `needed` are the columns of `root` that the statement returns or sorts by.
pub fn optimize(plan: &mut Plan, estimator: &Estimator, root: &mut Rel, needed: &Columns) {
    siblings::merge(plan, estimator, root);
    prune::statement(plan, root, needed, Ties::Keep);
    late_columns::lift(plan, root);
    for subplan in plan.subplans_below(root) {
        let mut rel = std::mem::take(&mut plan.subplans[subplan]);
        late_columns::lift(plan, &mut rel);
        plan.subplans[subplan] = rel;
    }
    filters::push_down(plan, estimator, root);
    aggregates::simplify(plan, root);
    prune::statement(plan, root, needed, Ties::Shorten);
    long_chains::pack(plan, root, needed);
}
