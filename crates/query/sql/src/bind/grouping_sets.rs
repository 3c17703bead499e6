//! Expands ROLLUP, CUBE and GROUPING SETS, nested in any way, into one list of grouping sets.

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{self, GroupByWithModifier};
use tidewater_expr::MAX_GROUPING_SETS;

/// Sets of keys, in which a key may repeat.
type Sets = Vec<Vec<ast::Expr>>;
type BindKey<'a> = &'a dyn Fn(&ast::Expr) -> Result<ast::Expr>;

pub fn are_used(group_by: &ast::GroupByExpr) -> bool {
    use ast::Expr::{Cube, GroupingSets, Rollup};
    let ast::GroupByExpr::Expressions(entries, modifiers) = group_by else { return false };
    !modifiers.is_empty()
        || entries.iter().any(|entry| matches!(entry, Cube(_) | GroupingSets(_) | Rollup(_)))
}

pub fn expand(entries: &[ast::Expr], modifiers: &[GroupByWithModifier], bind: BindKey) -> Result<Sets> {
    let singly = || entries.iter().map(|entry| vec![entry.clone()]).collect();
    match modifiers {
        [] => product(entries, bind),
        [GroupByWithModifier::Rollup] => sets(&ast::Expr::Rollup(singly()), bind),
        [GroupByWithModifier::Cube] => sets(&ast::Expr::Cube(singly()), bind),
        [.., last] => not_impl_err!("GROUP BY ... {last}"),
    }
}

/// Returns every way to take one set from each entry.
fn product(entries: &[ast::Expr], bind: BindKey) -> Result<Sets> {
    entries.iter().try_fold(vec![Vec::new()], |all, entry| cross(&all, &sets(entry, bind)?))
}

fn sets(entry: &ast::Expr, bind: BindKey) -> Result<Sets> {
    let unit = |entries: &Vec<ast::Expr>| Ok(product(entries, bind)?.concat());
    match entry {
        ast::Expr::Tuple(entries) => product(entries, bind),
        ast::Expr::GroupingSets(lists) => lists.iter().try_fold(Vec::new(), |mut all, list| {
            all.extend(product(list, bind)?);
            check_set_count(all.len()).map(|()| all)
        }),
        ast::Expr::Rollup(units) => {
            check_set_count(units.len() + 1)?;
            let units = units.iter().map(unit).collect::<Result<Sets>>()?;
            Ok((0..=units.len()).rev().map(|count| units[..count].concat()).collect())
        }
        ast::Expr::Cube(units) => {
            units.iter().try_fold(vec![Vec::new()], |all, keys| cross(&all, &vec![unit(keys)?, Vec::new()]))
        }
        _ => match nested_sets(entry) {
            Some(entry) => sets(&entry, bind),
            None => Ok(vec![vec![bind(entry)?]]),
        },
    }
}

/// Inside GROUPING SETS, the parser takes ROLLUP and CUBE for functions.
fn nested_sets(entry: &ast::Expr) -> Option<ast::Expr> {
    let ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) = entry
    else {
        return None;
    };
    let units = list.args.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(unit)) => Some(vec![unit.clone()]),
        _ => None,
    });
    match name.to_string().to_lowercase().as_str() {
        "rollup" => units.collect::<Option<_>>().map(ast::Expr::Rollup),
        "cube" => units.collect::<Option<_>>().map(ast::Expr::Cube),
        _ => None,
    }
}

fn cross(left: &Sets, right: &Sets) -> Result<Sets> {
    check_set_count(left.len() * right.len())?;
    Ok(left.iter().flat_map(|left| right.iter().map(move |right| [&left[..], right].concat())).collect())
}

fn check_set_count(count: usize) -> Result<()> {
    if count > MAX_GROUPING_SETS {
        return plan_err!("GROUP BY makes more than {MAX_GROUPING_SETS} grouping sets");
    }
    Ok(())
}
