//! The aggregates whose results depend on the order of their rows.
//!
//! In Spark, all the calls of an aggregation see its rows in one order, so those that pick a value pick it from one row. Here each
//! becomes one of the [ordered aggregates](crate::context::ORDERED_AGGREGATES), which share their ties.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, BinaryOperator, Expr, FunctionArguments, OrderBySort};

use super::rewrite::{binary, name_of};
use crate::bind::{call_of, find_node, plain_arguments, string, unnamed};

/// As the last key of an aggregate's order, this constant stands for the order in which one of Spark's tasks would have the rows.
pub const ORDER_OF_INPUT: &str = "the order of the input";

/// As the only key, this one says that a set has its values as they came. DISTINCT would make 0 of -0.
pub const KEEPS_SIGNS: &str = "the signs of the zeros";

/// Takes a call and the name that the binder knows it by, and may change both.
pub fn follow_input(call: &mut ast::Function, name: &mut String) {
    let FunctionArguments::List(list) = &mut call.args else { return };
    let is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
    let key = |expr, sort| ast::OrderByExpr {
        expr,
        options: ast::OrderByOptions { sort, nulls_first: None },
        with_fill: None,
    };
    if name == "any_value" {
        *name = "first".into();
    }
    let has_order = list.clauses.iter().any(|it| matches!(it, ast::FunctionArgumentClause::OrderBy(_)));
    if call.over.is_some() || is_distinct && name != "collect_set" || has_order {
        return;
    }
    match (name.as_str(), &plain_arguments(list).unwrap_or_default()[..]) {
        // Of equal keys, both take the last.
        ("max_by" | "min_by", [_, by]) if call.within_group.is_empty() && call.null_treatment.is_none() => {
            let by = if let Expr::Tuple(parts) = by { call_of("row", parts) } else { by.clone() };
            let has_key = Expr::IsNotNull(Expr::Nested(by.clone().into()).into());
            let conditions = call.filter.take().map(Expr::Nested).into_iter().chain([has_key]);
            call.filter =
                conditions.reduce(|left, right| binary(left, BinaryOperator::And, right)).map(Box::new);
            call.within_group.push(key(by, (name == "min_by").then_some(OrderBySort::Desc)));
            list.args.truncate(1);
            *name = "last".into();
        }
        ("first" | "last" | "collect_list" | "listagg", _) => {}
        ("collect_set", _) => return call.within_group.push(key(string(KEEPS_SIGNS), None)),
        _ => return,
    }
    call.within_group.push(key(string(ORDER_OF_INPUT), None));
}

/// Returns the value and the key of `max_by` or `min_by` as a window function.
fn picked_in_window(expr: &Expr) -> Option<[Expr; 2]> {
    let Expr::Function(call @ ast::Function { over: Some(_), args: FunctionArguments::List(list), .. }) =
        expr
    else {
        return None;
    };
    plain_arguments(list).filter(|_| matches!(&*name_of(call), "max_by" | "min_by"))?.try_into().ok()
}

/// A window has no ordered aggregates, so there the picked values of a select list become a part of each key.
pub fn share_ties_in_windows(select: &mut ast::Select) {
    let calls = std::cell::RefCell::new(Vec::new());
    find_node(&select.projection, |node| {
        calls.borrow_mut().extend(picked_in_window(node).map(|[value, _]| (node.clone(), value)));
        None::<()>
    });
    let (calls, values): (Vec<_>, Vec<_>) = calls.into_inner().into_iter().unzip();
    if calls.len() < 2 {
        return;
    }
    let _ = crate::walk::expressions_mut(&mut select.projection, |node| {
        if let Some([_, by]) = picked_in_window(node).filter(|_| calls.contains(node))
            && let Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) = node
        {
            let key =
                Expr::Struct { values: [std::slice::from_ref(&by), &values].concat(), fields: Vec::new() };
            list.args[1] = unnamed(call_of("nvl2", [by, key, Expr::value(ast::Value::Null)]));
        }
        ControlFlow::<()>::Continue(())
    });
}
