//! Computes a column that can fail as late as possible, above the filters, joins and limits that do not read it. A row that
//! those drop then cannot fail the statement.

use arrow::datatypes::DataType;
use tidewater_expr::relation::JoinType;
use tidewater_expr::{ScalarExpr, types};

use crate::algebra::scalars::{self, Definitions};
use crate::algebra::{Attempt, ColumnId, Columns, Definition, Limit, Plan, Rel, Renaming};
use crate::typed::TypedExpr;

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
            if lift_from_union(plan, &mut limit.input, limit.order.iter().map(|key| key.column).collect()) {
                lift(plan, &mut limit.input);
            }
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

/// If a union lies below some maps and filters, moves the failures of its columns above it, except for those that are `read`. As
/// below a limit, a row in which a column fails carries what that reads. Returns whether there were any.
fn lift_from_union(plan: &mut Plan, rel: &mut Rel, read: Columns) -> bool {
    /// Each branch passes on the columns that all the others carry.
    const MAX_BRANCHES: usize = 32;
    let (columns, branches) = match rel {
        Rel::Map { input, definitions } => {
            return lift_from_union(plan, input, with_sources(definitions, read));
        }
        Rel::Filter { .. } => {
            let read = &read | &rel.reads();
            return lift_from_union(plan, rel.inputs_mut().remove(0), read);
        }
        Rel::Union { columns, branches } if branches.len() <= MAX_BRANCHES => (columns, branches),
        _ => return false,
    };
    // For each of the union's columns, the operands of the CASE that computes it again.
    let mut cases = vec![Vec::new(); columns.len()];
    // Each branch with a value that only it has, and the union's column for that.
    let mut added = Vec::new();
    for (number, (branch, own)) in branches.iter_mut().enumerate() {
        lift_from_union(
            plan,
            branch,
            columns.iter().zip(&*own).filter(|it| read.contains(it.0)).map(|it| *it.1).collect(),
        )
        .then(|| lift(plan, branch));
        let Rel::Map { definitions, .. } = &*branch else { continue };
        let written = Definitions::from_iter(definitions.iter().map(|it| (it.column, it.scalar.clone())));
        for (at, column) in own.iter_mut().enumerate().filter(|(at, _)| !read.contains(&columns[*at])) {
            let can_carry =
                |&it: &ColumnId| types::logical(plan.data_type(it)).as_ref() == Some(plan.data_type(it));
            let value = scalars::inline(&ScalarExpr::Column(*column), &written);
            let Some(value) =
                value.filter(|it| plan.can_fail(it) && scalars::reads(it).iter().all(can_carry))
            else {
                continue;
            };
            let Attempt { has_failed, value_or_null } = plan.attempt(&value, Vec::new());
            let flag = plan.add_column("fails", DataType::Boolean);
            let mut carried = Renaming::default();
            added.push((number, has_failed.clone(), flag));
            for source in scalars::reads(&value) {
                carried.0.insert(source, plan.add_column_like(source));
                added.push((
                    number,
                    scalars::case(vec![has_failed.clone(), ScalarExpr::Column(source)]),
                    carried.of(source),
                ));
            }
            cases[at].extend([ScalarExpr::Column(flag), carried.scalar(&value)]);
            *column = plan.add_column_like(*column);
            branch.update(|it| it.map(vec![Definition { column: *column, scalar: value_or_null }]));
        }
    }
    let mut above = Vec::new();
    for (column, mut operands) in columns.iter_mut().zip(cases).filter(|(_, operands)| !operands.is_empty()) {
        let late = std::mem::replace(column, plan.add_column_like(*column));
        operands.push(ScalarExpr::Column(*column));
        above.push(Definition { column: late, scalar: scalars::case(operands) });
    }
    for (owner, value, column) in added {
        let null = TypedExpr::null(plan.data_type(column)).expect("it is a supported type").scalar;
        for (number, (branch, own)) in branches.iter_mut().enumerate() {
            let scalar = if number == owner { value.clone() } else { null.clone() };
            let column = *own.push_mut(plan.add_column_like(column));
            branch.update(|it| it.map(vec![Definition { column, scalar }]));
        }
        columns.push(column);
    }
    let has_changed = !above.is_empty();
    rel.update(|union| union.map(above));
    has_changed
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
