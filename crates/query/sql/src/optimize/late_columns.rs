//! Computes a column that can fail as late as possible, above the filters, joins and limits that do not read it. A row that
//! those drop then cannot fail the statement.

use arrow::datatypes::DataType;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use crate::algebra::{ColumnId, Columns, Definition, Limit, Plan, Rel, Renaming, scalars};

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

/// A limit breaks ties by its result's columns, so those must be computed before it. Where one of them fails, they are NULL,
/// and the row carries what they read. The definitions that this returns go above the limit, and compute them again for such a row.
fn defer_failures(plan: &mut Plan, limit: &mut Limit) -> Vec<Definition> {
    let mut taken = take_unread(plan, &mut limit.input, limit.order.iter().map(|key| key.column).collect());
    let read = with_sources(&taken, limit.ties.iter().copied().collect());
    let tried = Vec::from_iter(taken.iter().filter(|it| read.contains(&it.column)).cloned());
    if tried.is_empty() {
        return taken;
    }
    let mut below = Vec::new();
    let mut failures = Vec::new();
    let mut early = Renaming::default();
    for Definition { column, scalar } in &tried {
        let scalar = early.scalar(scalar);
        let fails = scalars::fails(scalars::is_null(scalar.clone()));
        let fails = ScalarExpr::Column(add_flag(plan, &mut below, fails));
        below.push(copy_where(plan, &mut early, *column, scalars::not(fails.clone()), scalar));
        failures.push(fails);
    }
    let flag = add_flag(plan, &mut below, scalars::any(failures));
    let has_failed = || ScalarExpr::Column(flag);
    let mut again = Renaming::default();
    let sources = tried.iter().flat_map(|it| scalars::reads(&it.scalar));
    for source in Columns::from_iter(sources.filter(|it| !early.0.contains_key(it))) {
        below.push(copy_where(plan, &mut again, source, has_failed(), ScalarExpr::Column(source)));
    }
    let mut above = Vec::new();
    for Definition { column, scalar } in &tried {
        let scalar = again.scalar(scalar);
        above.push(copy_where(plan, &mut again, *column, has_failed(), scalar));
    }
    for Definition { column, scalar } in taken.iter_mut().filter(|it| limit.ties.contains(&it.column)) {
        let [again, early] = [&again, &early].map(|it| ScalarExpr::Column(it.of(*column)));
        *scalar = scalars::case(vec![has_failed(), again, early]);
    }
    limit.ties = [flag].into_iter().chain(limit.ties.iter().map(|&it| early.of(it))).collect();
    limit.input.update(|input| input.map(below));
    [above, taken].concat()
}

fn add_flag(plan: &mut Plan, definitions: &mut Vec<Definition>, scalar: ScalarExpr) -> ColumnId {
    let column = plan.add_column("a column fails", DataType::Boolean);
    definitions.push_mut(Definition { column, scalar }).column
}

/// Defines a column that stands for `original`, and is NULL unless the condition holds.
fn copy_where(
    plan: &mut Plan,
    copies: &mut Renaming,
    original: ColumnId,
    condition: ScalarExpr,
    value: ScalarExpr,
) -> Definition {
    let column = plan.add_column_like(original);
    copies.0.insert(original, column);
    Definition { column, scalar: scalars::case(vec![condition, value]) }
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
