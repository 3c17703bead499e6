//! Computes a column that can fail as late as possible, above the filters, joins and limits that do not read it. A row that
//! those drop then cannot fail the statement.

use arrow::datatypes::DataType;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use crate::algebra::scalars::{self, Definitions};
use crate::algebra::{Attempt, Columns, Definition, Limit, Plan, Rel, Renaming};

pub fn lift(plan: &mut Plan, rel: &mut Rel) {
    rel.inputs_mut().into_iter().for_each(|input| lift(plan, input));
    let reads = rel.reads();
    // The side of an outer join that may be all NULLs must keep its columns.
    let inputs = match rel {
        Rel::Map { input, definitions } => {
            return *rel = std::mem::take(input).map(std::mem::take(definitions));
        }
        Rel::Filter { input, .. } => vec![&mut **input],
        Rel::Limit(limit) => {
            let lifted = defer_failures(plan, limit);
            return rel.update(|rel| rel.map(lifted));
        }
        Rel::Join(join) => match join.kind {
            JoinType::Inner => vec![&mut join.left, &mut join.right],
            JoinType::Full => Vec::new(),
            _ => vec![&mut join.left],
        },
        _ => Vec::new(),
    };
    let lifted = inputs.into_iter().flat_map(|input| take_unread(plan, input, reads.clone())).collect();
    rel.update(|rel| rel.map(lifted));
}

/// Takes the definitions that can fail and that are not `read`, with those that depend on them.
fn take_unread(plan: &Plan, rel: &mut Rel, read: Columns) -> Vec<Definition> {
    let Rel::Map { input, definitions } = rel else { return Vec::new() };
    let read = with_sources(definitions, read);
    let mut moved = Columns::new();
    let moves = |Definition { column, scalar }: &mut Definition| {
        let must_wait = || plan.can_fail(scalar) || !scalars::reads(scalar).is_disjoint(&moved);
        !read.contains(column) && must_wait() && moved.insert(*column)
    };
    let taken = definitions.extract_if(.., moves).collect();
    if definitions.is_empty() {
        *rel = std::mem::take(input);
    }
    taken
}

/// A limit breaks ties by its result's columns, so those must be computed before it. Where one of them fails, it is NULL, and
/// the row carries what it reads. The definitions that this returns go above the limit, and compute it again for such a row.
fn defer_failures(plan: &mut Plan, limit: &mut Limit) -> Vec<Definition> {
    let mut taken = take_unread(plan, &mut limit.input, limit.order.iter().map(|key| key.column).collect());
    let written = Definitions::from_iter(taken.iter().map(|it| (it.column, it.scalar.clone())));
    let ties = taken.iter().filter(|it| limit.ties.contains(&it.column));
    let Some(values) = ties.map(|it| scalars::inline(&it.scalar, &written)).collect::<Option<Vec<_>>>()
    else {
        limit.input.update(|input| input.map(taken));
        let read = limit.order.iter().map(|key| key.column).chain(limit.ties.clone()).collect();
        return take_unread(plan, &mut limit.input, read);
    };
    let mut below = Vec::new();
    let mut early = Renaming::default();
    let mut of_failures = Vec::new();
    for (tie, value) in taken.iter_mut().filter(|it| limit.ties.contains(&it.column)).zip(values) {
        let Attempt { has_failed, value_or_null } = plan.attempt(&value, Vec::new());
        let mut add = |column, scalar| below.push_mut(Definition { column, scalar }).column;
        let flag = *of_failures.push_mut(add(plan.add_column("fails", DataType::Boolean), has_failed));
        let mut carried = Renaming::default();
        for source in scalars::reads(&value) {
            if !plan.data_type(source).is_primitive() {
                let if_failed = scalars::case([flag, source].map(ScalarExpr::Column).into());
                carried.0.insert(source, *of_failures.push_mut(add(plan.add_column_like(source), if_failed)));
            }
        }
        early.0.insert(tie.column, add(plan.add_column_like(tie.column), value_or_null));
        let [flag, computed] = [flag, early.of(tie.column)].map(ScalarExpr::Column);
        tie.scalar = scalars::case(vec![flag, carried.scalar(&value), computed]);
    }
    // So a row that fails loses its ties, and these columns are computed before the values take up memory.
    limit.ties = of_failures.into_iter().chain(limit.ties.iter().map(|&it| early.of(it))).collect();
    limit.input.update(|input| input.map(below));
    taken
}

/// Adds all the columns from which the definitions compute those that are `read`.
fn with_sources(definitions: &[Definition], mut read: Columns) -> Columns {
    for definition in definitions.iter().rev() {
        if read.contains(&definition.column) {
            read.extend(scalars::reads(&definition.scalar));
        }
    }
    read
}
