//! Packs the columns that only pass through a long chain of joins into structs.
//!
//! Each join lists every column that it passes on. A query with hundreds of correlated subqueries gains a column at each of
//! them, so its plan, and the memory that it takes, would grow with the square of their number.

use arrow::datatypes::DataType;
use tidewater_expr::{kernels, types};

use crate::algebra::{ColumnId, Columns, Definition, Plan, Rel, Renaming};
use crate::functions::structs;
use crate::typed::TypedExpr;

const MAX_PLAIN_JOINS: usize = 64;
const FIELDS_PER_STRUCT: usize = 24;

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
        let fields = Vec::from_iter(&passing - &read_above);
        if matches!(rel, Rel::Join(_)) && fields.len() >= FIELDS_PER_STRUCT {
            passing = &passing & &read_above;
            renaming.0.extend(fields.iter().map(|&it| (it, plan.add_column_like(it))));
            let (whole, parts) = struct_of(plan, &fields).expect("a struct can have these types");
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

/// Defines a struct of these columns, and each of them as its field.
fn struct_of(
    plan: &mut Plan,
    fields: &[ColumnId],
) -> datafusion_common::Result<(Definition, Vec<Definition>)> {
    let values = Vec::from_iter(fields.iter().map(|&it| TypedExpr::column(it, plan.data_type(it))));
    let data_type = tidewater_nested::struct_of(
        values.iter().enumerate().map(|(at, it)| (at.to_string(), it.storage.clone())),
    );
    let scalar = TypedExpr::call(
        kernels::nested::STRUCT.name(),
        [vec![TypedExpr::null(&data_type)?], values].concat(),
    )?
    .scalar;
    let whole = plan.add_column("passing columns", data_type.clone());
    let part = |(at, &column): (usize, &ColumnId)| {
        Ok(Definition { column, scalar: structs::field(TypedExpr::column(whole, &data_type), at)?.scalar })
    };
    Ok((
        Definition { column: whole, scalar },
        fields.iter().enumerate().map(part).collect::<datafusion_common::Result<_>>()?,
    ))
}
