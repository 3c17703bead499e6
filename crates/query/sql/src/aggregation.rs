//! Splits a SELECT at its aggregation. Keys and arguments are computed for each row, and expressions over
//! keys and aggregates are computed for each group.

use std::collections::HashSet;

use arrow::datatypes::{DataType, Schema};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion_common::{Result, not_impl_err, plan_datafusion_err, plan_err};
use datafusion_expr::expr::AggregateFunction;
use datafusion_expr::{Expr, cast, when};
use tidewater_aggregate::{AggregateExpr, AggregateFunctionRef, DistinctEffect};

use crate::lower::{ExprLowerer, display_name};
use crate::scope::{Item, Scope, column, item_named, unique};
use crate::select::Clauses;
use tidewater_expr::AggregateQuery;
use tidewater_expr::SerializedType;
use tidewater_expr::types;
use tidewater_expr::{ColumnDef, NamedExpr, SortKey, schema_of};

/// GROUPING gives a bit for each argument, in a signed 64-bit integer.
const MAX_GROUPING_ARGUMENTS: usize = 63;

pub fn split(scope: &Scope, clauses: Clauses) -> Result<AggregateQuery> {
    let mut splitter = AggregateSplitter::new(scope);
    let sets = clauses.sets.into_iter().map(|keys| splitter.set(keys)).collect::<Result<_>>()?;
    let items = &clauses.items;
    let select =
        items.iter().map(|item| splitter.rewrite_over_groups(&item.expr, &[])).collect::<Result<Vec<_>>>()?;
    let having =
        clauses.having.as_ref().map(|having| splitter.rewrite_over_groups(having, items)).transpose()?;
    let order = clauses
        .order
        .iter()
        .map(|sort| splitter.rewrite_over_groups(&sort.expr, items))
        .collect::<Result<Vec<_>>>()?;

    let columns = splitter.columns();
    let rows = ExprLowerer::new(scope.context, schema_of(&columns));
    let lower_all = |row_exprs: &[RowExpr]| -> Result<(Vec<_>, Vec<_>)> {
        row_exprs.iter().map(|row_expr| rows.value(&row_expr.expr, row_expr.text.clone())).collect()
    };
    let (keys, nominal_keys) = lower_all(&splitter.keys)?;
    let (arguments, nominal_arguments) = lower_all(&splitter.arguments)?;
    let nominal_aggregates = splitter.aggregates.iter().map(|(aggregate, _)| {
        aggregate.function.nominal_type(&Vec::from_iter(
            aggregate.arguments.iter().map(|&at| nominal_arguments[at].clone()),
        ))
    });
    let nominal_types = nominal_keys.into_iter().map(Some).chain(nominal_aggregates).collect();
    let group_columns = splitter.group_columns(&keys, &arguments)?;
    let groups = ExprLowerer::new(scope.context, schema_of(&group_columns)).with_nominal_types(nominal_types);
    let select = select.into_iter().zip(items).map(|(expr, item)| groups.result(&expr, item.name.clone()));
    let order = order.into_iter().zip(&clauses.order).map(|(expr, sort)| {
        Ok(SortKey {
            expression: groups.sort_key(&expr)?,
            descending: sort.descending,
            nulls_first: sort.nulls_first,
        })
    });
    Ok(AggregateQuery {
        filter: scope.filter.as_ref().map(|filter| rows.condition(filter, "WHERE")).transpose()?,
        having: having.map(|having| groups.condition(&having, "HAVING")).transpose()?,
        select: select.collect::<Result<_>>()?,
        order: order.collect::<Result<_>>()?,
        aggregates: splitter.aggregates.into_iter().map(|(aggregate, _)| aggregate).collect(),
        groupings: splitter.groupings.into_iter().map(|(keys, _)| keys).collect(),
        limit: clauses.limit,
        offset: clauses.offset,
        columns,
        keys,
        arguments,
        sets,
        group_columns,
    })
}

/// A key or an argument.
struct RowExpr {
    /// The expression, in terms of the table's columns.
    expr: Expr,
    text: String,
}

/// Collects the keys, aggregates and GROUPING calls. Each gets a unique name, by which the expressions over
/// groups refer to it.
struct AggregateSplitter<'a> {
    scope: &'a Scope<'a>,
    /// The keys as they were written, over the scope.
    written_keys: Vec<Expr>,
    keys: Vec<RowExpr>,
    arguments: Vec<RowExpr>,
    aggregates: Vec<(AggregateExpr, String)>,
    groupings: Vec<(Vec<usize>, String)>,
    names: HashSet<String>,
}

impl<'a> AggregateSplitter<'a> {
    fn new(scope: &'a Scope<'a>) -> Self {
        Self {
            scope,
            written_keys: Vec::new(),
            keys: Vec::new(),
            arguments: Vec::new(),
            aggregates: Vec::new(),
            groupings: Vec::new(),
            names: HashSet::new(),
        }
    }

    fn set(&mut self, keys: Vec<Expr>) -> Result<Vec<usize>> {
        let mut set = Vec::new();
        for key in keys {
            set.push(self.key_position(&key).unwrap_or(self.keys.len()));
            if self.key_position(&key).is_none() {
                let text = unique(display_name(&key), &mut self.names);
                self.keys.push(RowExpr { expr: self.scope.over_table(key.clone(), "GROUP BY")?, text });
                self.written_keys.push(key);
            }
        }
        set.sort_unstable();
        set.dedup();
        Ok(set)
    }

    fn key_position(&self, expr: &Expr) -> Option<usize> {
        self.written_keys.iter().position(|key| key == expr)
    }

    /// Rewrites an expression in terms of the group columns. If a column is not grouped by, the alias of that
    /// name is used instead, as in `sum(charge) AS charge ... HAVING charge > 0`.
    fn rewrite_over_groups(&mut self, whole: &Expr, aliases: &[Item]) -> Result<Expr> {
        let rewritten = whole.clone().transform_down(|expr| {
            // A constant inside a larger expression is just a constant, even if it is also a key.
            let key = self.key_position(&expr).filter(|_| expr.any_column_refs() || expr == *whole);
            let rewritten = match (key, &expr) {
                (Some(key), _) => column(&self.keys[key].text),
                (None, Expr::AggregateFunction(call)) => {
                    match AggregateFunctionRef::named(call.func.name()) {
                        Some(function) => column(&self.aggregate(function, call)?),
                        None => column(&self.grouping(call)?),
                    }
                }
                (None, Expr::Column(ungrouped)) => match item_named(aliases, &ungrouped.name) {
                    Some(item) => self.rewrite_over_groups(&item.expr, &[])?,
                    None => {
                        return plan_err!(
                            "column \"{ungrouped}\" must be in GROUP BY or inside an aggregate"
                        );
                    }
                },
                _ => return Ok(Transformed::no(expr)),
            };
            Ok(Transformed::new(rewritten, true, TreeNodeRecursion::Jump))
        });
        rewritten.data()
    }

    fn aggregate(&mut self, function: AggregateFunctionRef, call: &AggregateFunction) -> Result<String> {
        let params = &call.params;
        let name = function.name();
        let over_table = |written: &Expr| self.scope.over_table(written.clone(), "another aggregate");
        let exprs = params.args.iter().map(over_table).collect::<Result<Vec<_>>>()?;
        let given = exprs.iter().map(|expr| self.scope.type_of(expr)).collect::<Result<Vec<_>>>()?;
        let counts_rows = function == AggregateFunctionRef::COUNT
            && !params.distinct
            && matches!(&params.args[..], [Expr::Literal(value, _)] if !value.is_null());
        let operands =
            if counts_rows { vec!["*".into()] } else { Vec::from_iter(params.args.iter().map(display_name)) };
        let storage = types::arguments_of(function, &format!("{name}({})", operands.join(", ")), &given)?;
        let distinct = params.distinct
            && match function.distinct_effect(&storage) {
                DistinctEffect::None => false,
                DistinctEffect::Deduplicates => true,
                DistinctEffect::Unsupported => return not_impl_err!("{name} with DISTINCT"),
            };
        let filter_text =
            params.filter.as_ref().map(|filter| format!(" FILTER (WHERE {})", display_name(filter)));
        let filter_text = filter_text.unwrap_or_default();
        let text = format!(
            "{name}({}{}){filter_text}",
            if distinct { "DISTINCT " } else { "" },
            operands.join(", ")
        );

        let mut aggregate = AggregateExpr { function, arguments: Vec::new(), distinct, name: text };
        for (at, mut expr) in exprs.into_iter().enumerate() {
            if given[at] == DataType::Boolean && storage[at] != given[at] {
                expr = cast(expr, storage[at].clone());
            }
            if let Some(filter) = &params.filter {
                expr = when(self.scope.over_table(*filter.clone(), "FILTER")?, expr).end()?;
            } else if counts_rows {
                aggregate.function = AggregateFunctionRef::COUNT_ROWS;
                continue;
            }
            aggregate.arguments.push(self.argument(expr, format!("{}{filter_text}", operands[at])));
        }
        Ok(self.column_for(aggregate))
    }

    /// The name of the column of an aggregate, which it shares with any that computes the same.
    fn column_for(&mut self, aggregate: AggregateExpr) -> String {
        let is_same = |known: &AggregateExpr| {
            known.function == aggregate.function
                && known.arguments == aggregate.arguments
                && known.distinct == aggregate.distinct
        };
        if let Some((_, name)) = self.aggregates.iter().find(|(known, _)| is_same(known)) {
            return name.clone();
        }
        let name = unique(aggregate.name.clone(), &mut self.names);
        self.aggregates.push((aggregate, name.clone()));
        name
    }

    fn argument(&mut self, expr: Expr, text: String) -> usize {
        self.arguments.iter().position(|argument| argument.expr == expr).unwrap_or_else(|| {
            self.arguments.push(RowExpr { expr, text });
            self.arguments.len() - 1
        })
    }

    fn grouping(&mut self, call: &AggregateFunction) -> Result<String> {
        let params = &call.params;
        if params.distinct
            || params.filter.is_some()
            || !(1..=MAX_GROUPING_ARGUMENTS).contains(&params.args.len())
        {
            return not_impl_err!(
                "GROUPING with DISTINCT, FILTER, no keys or more than {MAX_GROUPING_ARGUMENTS}"
            );
        }
        let keys = params.args.iter().map(|key| {
            self.key_position(key).ok_or_else(|| {
                plan_datafusion_err!("GROUPING of {}, which is not in GROUP BY", display_name(key))
            })
        });
        let keys = keys.collect::<Result<Vec<_>>>()?;
        if let Some((_, name)) = self.groupings.iter().find(|(known, _)| *known == keys) {
            return Ok(name.clone());
        }
        let texts: Vec<_> = params.args.iter().map(display_name).collect();
        let name = unique(format!("GROUPING({})", texts.join(", ")), &mut self.names);
        self.groupings.push((keys, name.clone()));
        Ok(name)
    }

    /// The table's columns that are read.
    fn columns(&self) -> Vec<ColumnDef> {
        let exprs =
            self.keys.iter().chain(&self.arguments).map(|row_expr| &row_expr.expr).chain(&self.scope.filter);
        let used: HashSet<_> = exprs.flat_map(Expr::column_refs).map(|column| &column.name).collect();
        let table: &Schema = self.scope.table.as_arrow();
        let fields = table.fields().iter().filter(|field| used.contains(field.name()));
        fields
            .map(|field| ColumnDef {
                name: field.name().clone(),
                data_type: SerializedType(field.data_type().clone()),
            })
            .collect()
    }

    fn group_columns(&self, keys: &[NamedExpr], arguments: &[NamedExpr]) -> Result<Vec<ColumnDef>> {
        let mut columns: Vec<_> = keys.iter().map(|key| key.column.clone()).collect();
        for (aggregate, name) in &self.aggregates {
            let given = Vec::from_iter(
                aggregate.arguments.iter().map(|&at| arguments[at].column.data_type.0.clone()),
            );
            columns.push(ColumnDef {
                name: name.clone(),
                data_type: SerializedType(types::result_of(aggregate.function, &given)?),
            });
        }
        let groupings = self.groupings.iter().map(|(_, name)| name.clone());
        columns.extend(groupings.map(|name| ColumnDef { name, data_type: SerializedType(DataType::Int64) }));
        Ok(columns)
    }
}
