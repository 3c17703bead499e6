//! Gives every spelling of `string_agg`, `array_agg`, `first` and their kin the arguments that `translate::ordered` expects.

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{
    self, FunctionArgumentClause, FunctionArguments, Ident, NullTreatment, OrderBySort,
};

use super::calls::is_plain_order;
use super::rewrite::{boolean, call_of, plain_arguments, string, unnamed};
use crate::context::{MODE, ORDERED_AGGREGATES, canonical_name};

pub fn normalize(call: &mut ast::Function) -> Result<()> {
    let written = call.name.to_string().to_lowercase();
    let name = canonical_name(&written);
    let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
    let arguments = || plain_arguments(list).unwrap_or_default();
    if matches!(name, "max_by" | "min_by" | "arg_max" | "arg_min" | "argmax" | "argmin")
        && let [_, ast::Expr::Tuple(keys)] = &arguments()[..]
    {
        list.args[1] = unnamed(call_of("row", keys));
    } else if name == MODE
        && let ([], [key]) = (&list.args[..], &call.within_group[..])
        && key.options.sort != Some(OrderBySort::Desc)
    {
        list.args.push(unnamed(call.within_group.remove(0).expr));
    }
    if !ORDERED_AGGREGATES.contains(&name) {
        return Ok(());
    }
    let picks_a_row = matches!(name, "first" | "last");
    let mut order = std::mem::take(&mut call.within_group);
    let mut nulls = call.null_treatment.take();
    for clause in std::mem::take(&mut list.clauses) {
        match clause {
            FunctionArgumentClause::OrderBy(keys) if order.is_empty() => order = keys,
            FunctionArgumentClause::IgnoreOrRespectNulls(treatment) => nulls = Some(treatment),
            other => return not_impl_err!("{written} with {other} among its arguments"),
        }
    }
    let (value, constant) = match (&plain_arguments(list).unwrap_or_default()[..], name, nulls) {
        ([value], "string_agg", None) => (value.clone(), string(if written == "listagg" { "" } else { "," })),
        ([value, constant], _, None) if picks_a_row || name == "string_agg" => {
            (value.clone(), constant.clone())
        }
        ([value], _, _) if name != "string_agg" => (
            value.clone(),
            boolean(nulls.map_or(name == "collect_list", |it| it == NullTreatment::IgnoreNulls)),
        ),
        _ => return plan_err!("{written} cannot take these arguments"),
    };
    if picks_a_row
        && call.over.is_some()
        && order.is_empty()
        && [boolean(true), boolean(false)].contains(&constant)
    {
        call.null_treatment = (constant == boolean(true)).then_some(NullTreatment::IgnoreNulls);
        list.args = vec![unnamed(value)];
        call.name = vec![Ident::new(format!("{name}_value"))].into();
        return Ok(());
    } else if !order.iter().all(is_plain_order) {
        return not_impl_err!("{written} with USING or WITH FILL");
    }
    if written == "collect_set" || picks_a_row {
        list.duplicate_treatment = (!picks_a_row).then_some(ast::DuplicateTreatment::Distinct);
    }
    let keys = order.into_iter().flat_map(|ast::OrderByExpr { expr, options, .. }| {
        [expr, boolean(options.sort == Some(OrderBySort::Desc)), boolean(options.nulls_first == Some(true))]
    });
    list.args = [value, constant].into_iter().chain(keys).map(unnamed).collect();
    Ok(())
}
