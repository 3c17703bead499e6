//! Refuses every part of a function call that is not known to be obeyed. DataFusion ignores those that it has no use for.
//!
//! | Kind of function | Besides its positional arguments, it takes |
//! |---|---|
//! | Scalar | Nothing |
//! | Aggregate | DISTINCT or ALL, FILTER and OVER. A percentile also takes WITHIN GROUP, and a few take an ORDER BY that cannot change their result. [`ordered`](super::ordered) has made arguments of any other |
//! | Window | OVER. One that picks a row's value also takes IGNORE NULLS or RESPECT NULLS |

use std::ops::RangeInclusive;

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};

use crate::context::{GENERATED_ELEMENT, GENERATED_POSITION, is_aggregate_name, is_percentile_name};

struct WindowFunction {
    names: &'static [&'static str],
    arguments: RangeInclusive<usize>,
    can_skip_nulls: bool,
}

static WINDOW_FUNCTIONS: [WindowFunction; 6] = [
    WindowFunction {
        names: &[GENERATED_ELEMENT, GENERATED_POSITION],
        arguments: 2..=2,
        can_skip_nulls: false,
    },
    WindowFunction {
        names: &["row_number", "rank", "dense_rank", "percent_rank", "cume_dist"],
        arguments: 0..=0,
        can_skip_nulls: false,
    },
    WindowFunction { names: &["ntile"], arguments: 1..=1, can_skip_nulls: false },
    WindowFunction { names: &["first_value", "last_value"], arguments: 1..=1, can_skip_nulls: true },
    WindowFunction { names: &["nth_value"], arguments: 2..=2, can_skip_nulls: true },
    WindowFunction { names: &["lag", "lead"], arguments: 1..=3, can_skip_nulls: true },
];

pub fn check(call: &ast::Function) -> Result<()> {
    // No field is left out, so that a new one in the parser cannot go unnoticed.
    let ast::Function {
        name,
        uses_odbc_syntax: _,
        parameters,
        args,
        within_group,
        filter,
        null_treatment,
        over,
    } = call;
    let name = name.to_string().to_lowercase();
    let name = name.trim_matches(['"', '`']);
    let (has_quantifier, arguments, clauses) = match args {
        FunctionArguments::None => (false, &[][..], &[][..]),
        FunctionArguments::Subquery(_) => {
            return not_impl_err!("{name} of a query without its own parentheses");
        }
        FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, args, clauses }) => {
            (duplicate_treatment.is_some(), &args[..], &clauses[..])
        }
    };
    let clauses = Vec::from_iter(clauses.iter().filter(|it| !is_idle_order(name, it)));
    if let Some(clause) =
        clauses.iter().find(|it| !matches!(it, FunctionArgumentClause::IgnoreOrRespectNulls(_)))
    {
        return not_impl_err!("{name} with {clause} among its arguments");
    }
    let is_aggregate = is_aggregate_name(name);
    let window = WINDOW_FUNCTIONS.iter().find(|function| function.names.contains(&name));
    let can_skip_nulls = window.is_some_and(|function| function.can_skip_nulls);
    let unhandled = [
        (*parameters != FunctionArguments::None, "two lists of arguments"),
        (!arguments.iter().all(is_positional), "a named argument, or options of *"),
        (has_quantifier && !is_aggregate, "DISTINCT or ALL"),
        (filter.is_some() && !is_aggregate, "FILTER"),
        (over.is_some() && !is_aggregate && window.is_none(), "OVER"),
        (!within_group.is_empty() && !is_percentile_name(name), "WITHIN GROUP"),
        (!within_group.iter().all(is_plain_order), "USING or WITH FILL"),
        (
            (null_treatment.is_some() || !clauses.is_empty()) && !can_skip_nulls,
            "IGNORE NULLS or RESPECT NULLS",
        ),
    ];
    if let Some((_, part)) = unhandled.iter().find(|(is_used, _)| *is_used) {
        return not_impl_err!("{name} with {part}");
    }
    if window.is_some_and(|function| !function.arguments.contains(&arguments.len())) {
        let advice = if can_skip_nulls { ": to skip NULLs, write IGNORE NULLS before OVER" } else { "" };
        return plan_err!("{name} cannot take {} arguments{advice}", arguments.len());
    }
    Ok(())
}

fn is_idle_order(name: &str, clause: &FunctionArgumentClause) -> bool {
    ["count", "sum", "avg", "min", "max"].contains(&name)
        && matches!(clause, FunctionArgumentClause::OrderBy(keys) if keys.iter().all(is_plain_order))
}

fn is_positional(argument: &FunctionArg) -> bool {
    use FunctionArgExpr::{Expr, QualifiedWildcard, Wildcard};
    matches!(argument, FunctionArg::Unnamed(Expr(_) | Wildcard | QualifiedWildcard(_)))
}

pub fn is_plain_order(key: &ast::OrderByExpr) -> bool {
    key.with_fill.is_none() && !matches!(key.options.sort, Some(ast::OrderBySort::Using(_)))
}
