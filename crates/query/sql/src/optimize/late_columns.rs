//! Computes a column that can fail as late as possible, above the filters and joins that do not read it. A row that those
//! drop then cannot fail the statement.

use tidewater_expr::relation::JoinType;

use crate::algebra::{Columns, Definition, Plan, Rel, scalars};

pub fn lift(plan: &Plan, rel: &mut Rel) {
    rel.inputs_mut().into_iter().for_each(|input| lift(plan, input));
    let reads = rel.reads();
    // The side of an outer join that may be all NULLs must keep its columns.
    let inputs = match rel {
        Rel::Map { input, definitions } => {
            return *rel = std::mem::take(input).map(std::mem::take(definitions));
        }
        Rel::Filter { input, .. } => vec![&mut **input],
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
fn take_unread(plan: &Plan, rel: &mut Rel, mut read: Columns) -> Vec<Definition> {
    let Rel::Map { input, definitions } = rel else { return Vec::new() };
    for definition in definitions.iter().rev() {
        if read.contains(&definition.column) {
            read.extend(scalars::reads(&definition.scalar));
        }
    }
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
