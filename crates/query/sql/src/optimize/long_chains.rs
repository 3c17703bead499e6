//! Packs the columns that only pass through a long chain of joins into arrays, one for each type.
//!
//! Each join lists every column that it passes on. A query with hundreds of correlated subqueries gains a column at each of
//! them, so its plan, and the memory that it takes, would grow with the square of their number. Structs would not help,
//! since their types list their fields.

use arrow::datatypes::DataType;
use datafusion_common::Result;
use tidewater_expr::kernels::nested::ELEMENT_OR_NULL;
use tidewater_expr::types;

use crate::algebra::{ColumnId, Columns, Definition, Plan, Rel, Renaming};
use crate::functions::arrays;
use crate::typed::TypedExpr;

const MAX_PLAIN_JOINS: usize = 64;
const MIN_ELEMENTS: usize = 16;

/// It must run after the last pruning.
pub fn pack(plan: &mut Plan, root: &mut Rel, needed: &Columns) {
    for subplan in plan.subplans_below(root) {
        let mut rel = std::mem::take(&mut plan.subplans[subplan]);
        let read = plan.read_columns.get(&subplan).cloned().unwrap_or_default();
        pack_below(plan, &mut rel, &read);
        plan.subplans[subplan] = rel;
    }
    pack_below(plan, root, needed);
}

fn pack_below(plan: &mut Plan, rel: &mut Rel, needed: &Columns) {
    let is_join = |it: &&Rel| matches!(it, Rel::Join(_));
    if rel.operators().filter(is_join).nth(MAX_PLAIN_JOINS).is_none() {
        return;
    }
    let chain = std::iter::successors(Some(&*rel), |it| is_link(it).then(|| it.inputs()[0]));
    if is_join(&&*rel) && chain.filter(is_join).nth(MAX_PLAIN_JOINS).is_some() {
        return rel.update(|chain| packed(plan, chain, needed));
    }
    let needed = needed | &rel.reads();
    rel.inputs_mut().into_iter().for_each(|input| pack_below(plan, input, &needed));
}

fn is_link(rel: &Rel) -> bool {
    matches!(rel, Rel::Join(_) | Rel::Map { .. } | Rel::Filter { .. })
}

fn packed(plan: &mut Plan, mut rel: Rel, needed: &Columns) -> Rel {
    // From the top down, each link without its input, and what the links above it read.
    let mut links = Vec::new();
    let mut read = Columns::new();
    while is_link(&rel) {
        let input = std::mem::take(rel.inputs_mut().remove(0));
        let above = read.clone();
        read.extend(rel.reads());
        links.push((std::mem::replace(&mut rel, input), above));
    }
    read.extend(needed);
    pack_below(plan, &mut rel, &read);
    let wanted = |plan: &Plan, rel: &Rel| {
        Columns::from_iter(
            rel.columns().into_iter().filter(|it| needed.contains(it) && is_packable(plan.data_type(*it))),
        )
    };
    let mut passing = wanted(plan, &rel);
    let mut renaming = Renaming::default();
    let mut unpacked = Vec::new();
    for (mut link, read_above) in links.into_iter().rev() {
        passing.extend(wanted(plan, &link));
        if let Rel::Join(join) = &mut link {
            pack_below(plan, &mut join.right, &read);
        }
        *link.inputs_mut()[0] = rel;
        rel = link;
        let mut idle =
            Vec::from_iter((&passing - &read_above).into_iter().filter(|_| matches!(rel, Rel::Join(_))));
        idle.sort_by_cached_key(|&it| plan.data_type(it).clone());
        let of_one_type = Vec::from_iter(idle.chunk_by(|&a, &b| plan.data_type(a) == plan.data_type(b)));
        for elements in of_one_type.into_iter().filter(|it| it.len() >= MIN_ELEMENTS) {
            let Ok((whole, parts)) = array_of(plan, elements) else { continue };
            passing.retain(|it| !elements.contains(it));
            renaming.0.extend(elements.iter().map(|&it| (it, plan.add_column_like(it))));
            rel = rel.map(vec![whole]);
            unpacked.extend(parts);
        }
    }
    // The columns keep their ids above the chain, so they need others within it.
    renaming.tree(&mut rel);
    rel.map(unpacked)
}

fn is_packable(data_type: &DataType) -> bool {
    !data_type.is_nested() && types::logical(data_type).as_ref() == Some(data_type)
}

/// Defines an array of these columns, and each of them as its element.
fn array_of(plan: &mut Plan, elements: &[ColumnId]) -> Result<(Definition, Vec<Definition>)> {
    let values = elements.iter().map(|&it| TypedExpr::column(it, plan.data_type(it)));
    let TypedExpr { scalar, storage, .. } = arrays::by_library("make_array", values.collect())?;
    let whole = plan.add_column("packed", storage.clone());
    let part = |(position, &column): (i64, &ColumnId)| {
        let operands = vec![TypedExpr::column(whole, &storage), TypedExpr::constant(position)?];
        let element = TypedExpr::call(ELEMENT_OR_NULL.name(), operands)?.cast(plan.data_type(column))?;
        Ok(Definition { column, scalar: element.scalar })
    };
    Ok((Definition { column: whole, scalar }, (1..).zip(elements).map(part).collect::<Result<_>>()?))
}
