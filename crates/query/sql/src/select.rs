//! The clauses of the SELECT that aggregates.

use datafusion_common::tree_node::TreeNode;
use datafusion_common::{Result, not_impl_err, plan_datafusion_err, plan_err};
use datafusion_expr::Expr;
use datafusion_sql::sqlparser::ast::{
    self, GroupByExpr, GroupByWithModifier, OrderBy, OrderByKind, OrderByOptions, OrderBySort,
};
use tidewater_expr::MAX_GROUPING_SETS;

use crate::lower::constant_integer;
use crate::scope::{Item, Scope, item_named};
use crate::syntax::{Syntax, has_group_by, is_distinct};

/// Sets of keys, in which a key may repeat.
type Sets = Vec<Vec<Expr>>;

/// All expressions are over the scope's columns.
pub struct Clauses {
    /// If not, the rest is as for SELECT DISTINCT.
    pub aggregates: bool,
    pub items: Vec<Item>,
    pub sets: Sets,
    pub having: Option<Expr>,
    pub order: Vec<Sort>,
    pub limit: Option<u64>,
    pub offset: u64,
}

pub struct Sort {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

impl Clauses {
    pub fn read(scope: &Scope, syntax: &Syntax) -> Result<Self> {
        let select = &syntax.outer.select;
        let items = scope.items(select)?;
        let reader = Reader { scope, items: &items };
        let having = select.having.as_ref().map(|having| scope.plan(having, &items)).transpose()?;
        let order = syntax.order_by.as_ref().map_or(Ok(Vec::new()), |order| reader.order(order))?;
        let mut sets = reader.group_by(&select.group_by)?;
        let mut computed = items.iter().map(|item| &item.expr).chain(order.iter().map(|sort| &sort.expr));
        let is_aggregated = has_group_by(select) || having.is_some() || computed.any(has_aggregate);
        match (is_aggregated, is_distinct(select)) {
            (true, true) if !is_distinct_already(&sets, &items) => {
                return not_impl_err!(
                    "SELECT DISTINCT over groups whose keys are not all selected, which aggregates twice"
                );
            }
            (true, _) => {}
            (false, _) => sets = vec![items.iter().map(|item| item.expr.clone()).collect()],
        }
        let limit = reader.row_count(syntax.limit.as_ref(), "LIMIT")?;
        let offset = reader.row_count(syntax.offset.as_ref(), "OFFSET")?.unwrap_or(0);
        Ok(Self {
            aggregates: is_aggregated || is_distinct(select),
            items,
            sets,
            having,
            order,
            limit,
            offset,
        })
    }
}

fn has_aggregate(expr: &Expr) -> bool {
    matches!(expr.exists(|expr| Ok(matches!(expr, Expr::AggregateFunction(_)))), Ok(true))
}

fn is_distinct_already(sets: &Sets, items: &[Item]) -> bool {
    matches!(sets.as_slice(), [keys] if keys.iter().all(|key| items.iter().any(|item| item.expr == *key)))
}

struct Reader<'a> {
    scope: &'a Scope<'a>,
    items: &'a [Item],
}

impl Reader<'_> {
    /// An entry of GROUP BY or ORDER BY, where a bare number is a position in the select list.
    fn entry(&self, expr: &ast::Expr) -> Result<Expr> {
        if let ast::Expr::Value(value) = expr
            && let ast::Value::Number(digits, _) = &value.value
        {
            let item =
                digits.parse::<usize>().ok().and_then(|position| self.items.get(position.checked_sub(1)?));
            return item.map(|item| item.expr.clone()).ok_or_else(|| {
                plan_datafusion_err!(
                    "{digits} is not a position in the select list, 1 to {}",
                    self.items.len()
                )
            });
        }
        self.scope.plan(expr, self.items)
    }

    fn group_by(&self, group_by: &GroupByExpr) -> Result<Sets> {
        let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = group_by;
        let GroupByExpr::Expressions(entries, _) = group_by else {
            if !modifiers.is_empty() {
                return not_impl_err!("{group_by}");
            }
            let keys = self.items.iter().map(|item| &item.expr);
            return Ok(vec![
                keys.filter(|key| key.any_column_refs() && !has_aggregate(key)).cloned().collect(),
            ]);
        };
        let singly = || entries.iter().map(|entry| vec![entry.clone()]).collect();
        match modifiers.as_slice() {
            [] => self.product(entries),
            [GroupByWithModifier::Rollup] => self.sets(&ast::Expr::Rollup(singly())),
            [GroupByWithModifier::Cube] => self.sets(&ast::Expr::Cube(singly())),
            _ => not_impl_err!("{group_by}"),
        }
    }

    /// Every way to take one set from each entry.
    fn product(&self, entries: &[ast::Expr]) -> Result<Sets> {
        entries.iter().try_fold(vec![Vec::new()], |sets, entry| cross(&sets, &self.sets(entry)?))
    }

    fn sets(&self, entry: &ast::Expr) -> Result<Sets> {
        let unit = |entries: &Vec<ast::Expr>| Ok(self.product(entries)?.concat());
        match entry {
            ast::Expr::Tuple(entries) => self.product(entries),
            ast::Expr::GroupingSets(lists) => lists.iter().try_fold(Vec::new(), |mut sets, list| {
                sets.extend(self.product(list)?);
                check_set_count(sets.len()).map(|()| sets)
            }),
            ast::Expr::Rollup(units) => {
                check_set_count(units.len() + 1)?;
                let units = units.iter().map(unit).collect::<Result<Sets>>()?;
                Ok((0..=units.len()).rev().map(|count| units[..count].concat()).collect())
            }
            ast::Expr::Cube(units) => units
                .iter()
                .try_fold(vec![Vec::new()], |sets, keys| cross(&sets, &vec![unit(keys)?, Vec::new()])),
            _ => match nested_sets(entry) {
                Some(entry) => self.sets(&entry),
                None => Ok(vec![vec![self.entry(entry)?]]),
            },
        }
    }

    fn order(&self, order: &OrderBy) -> Result<Vec<Sort>> {
        let all = |options| self.items.iter().map(|item| sort(item.expr.clone(), options)).collect();
        let entries = match &order.kind {
            OrderByKind::All(options) => return all(options),
            OrderByKind::Expressions(entries) => entries,
        };
        if let [entry] = entries.as_slice()
            && entry.expr.to_string().eq_ignore_ascii_case("all")
        {
            return all(&entry.options);
        }
        let sorts = entries.iter().map(|entry| {
            // Here alone, the name of a result wins over that of a column.
            let item = match &entry.expr {
                _ if entry.with_fill.is_some() => return not_impl_err!("WITH FILL"),
                ast::Expr::Identifier(name) => item_named(self.items, &name.value),
                _ => None,
            };
            sort(item.map_or_else(|| self.entry(&entry.expr), |item| Ok(item.expr.clone()))?, &entry.options)
        });
        sorts.collect()
    }

    fn row_count(&self, expr: Option<&ast::Expr>, clause: &str) -> Result<Option<u64>> {
        let Some(expr) = expr else { return Ok(None) };
        match constant_integer(&self.scope.plan(expr, &[])?, self.scope.context) {
            Ok(count) if count.is_none_or(|count| count >= 0) => Ok(count.map(i64::unsigned_abs)),
            _ => plan_err!("{clause} takes a whole number that is not negative, unlike {expr}"),
        }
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

fn sort(expr: Expr, options: &OrderByOptions) -> Result<Sort> {
    let descending = match &options.sort {
        None | Some(OrderBySort::Asc) => false,
        Some(OrderBySort::Desc) => true,
        Some(_) => return not_impl_err!("ORDER BY with USING"),
    };
    Ok(Sort { expr, descending, nulls_first: options.nulls_first.unwrap_or(false) })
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
