//! Builds the aggregation of a job: the keys and arguments that are computed for each row, and the aggregates and
//! GROUPING calls that are computed for each group.

use arrow::datatypes::DataType;
use datafusion_common::{Result, not_impl_err};
use datafusion_expr::expr::AggregateFunctionParams;
use datafusion_expr::{Expr, cast, when};
use tidewater_aggregate::{AggregateExpr, AggregateFunctionRef, DistinctEffect};
use tidewater_expr::{AggregateQuery, ColumnDef, NamedExpr, SerializedType, schema_of, types};

use crate::context::Context;
use crate::lower::ExprLowerer;
use crate::names::{UniqueNames, column, display_name};

/// A key or an argument.
struct RowExpr {
    expr: Expr,
    text: String,
}

/// Builds an aggregation from expressions over the columns of its input. Each key, aggregate and GROUPING
/// call gets a column with a unique name, by which the expressions over groups refer to it.
pub struct AggregationBuilder {
    keys: Vec<RowExpr>,
    sets: Vec<Vec<usize>>,
    arguments: Vec<RowExpr>,
    aggregates: Vec<(AggregateExpr, String)>,
    groupings: Vec<(Vec<usize>, String)>,
    names: UniqueNames,
}

impl AggregationBuilder {
    /// Each grouping set is a list of positions in `keys`.
    pub fn new(keys: Vec<Expr>, mut sets: Vec<Vec<usize>>) -> Self {
        let mut names = UniqueNames::default();
        let keys =
            keys.into_iter().map(|expr| RowExpr { text: names.claim(&display_name(&expr)), expr }).collect();
        sets.iter_mut().for_each(|set| set.sort_unstable());
        Self { keys, sets, arguments: Vec::new(), aggregates: Vec::new(), groupings: Vec::new(), names }
    }

    pub fn key_columns(&self) -> Vec<Expr> {
        self.keys.iter().map(|key| column(&key.text)).collect()
    }

    /// Whether no two groups can have the same values of these expressions.
    pub fn is_identified_by(&self, exprs: &[Expr]) -> bool {
        self.sets.len() == 1 && self.key_columns().iter().all(|key| exprs.contains(key))
    }

    /// The expressions that are computed for each row.
    pub fn row_exprs(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().chain(&self.arguments).map(|row_expr| &row_expr.expr)
    }

    /// Returns a query that has no select list yet, and the lowerer for expressions over its groups. `rows` lowers
    /// expressions over `columns`.
    pub fn build<'a>(
        self,
        context: &'a Context,
        columns: Vec<ColumnDef>,
        rows: &ExprLowerer,
        filter: Option<Expr>,
    ) -> Result<(AggregateQuery, ExprLowerer<'a>)> {
        let lower_all = |exprs: &[RowExpr]| -> Result<(Vec<_>, Vec<_>)> {
            exprs.iter().map(|it| rows.value(&it.expr, it.text.clone())).collect()
        };
        let (keys, nominal_keys) = lower_all(&self.keys)?;
        let (arguments, nominal_arguments) = lower_all(&self.arguments)?;
        let nominal_aggregates = self.aggregates.iter().map(|(aggregate, _)| {
            let arguments = aggregate.arguments.iter().map(|&at| nominal_arguments[at].clone());
            aggregate.function.nominal_type(&Vec::from_iter(arguments))
        });
        let nominal_types = nominal_keys.into_iter().map(Some).chain(nominal_aggregates).collect();
        let group_columns = self.group_columns(&keys, &arguments)?;
        let groups = ExprLowerer::new(context, schema_of(&group_columns)).with_nominal_types(nominal_types);
        let query = AggregateQuery {
            filter: filter.map(|filter| rows.condition(&filter, "WHERE")).transpose()?,
            aggregates: self.aggregates.into_iter().map(|(aggregate, _)| aggregate).collect(),
            groupings: self.groupings.into_iter().map(|(keys, _)| keys).collect(),
            sets: self.sets,
            columns,
            keys,
            arguments,
            group_columns,
            having: None,
            select: Vec::new(),
            order: Vec::new(),
            limit: None,
            offset: 0,
            ranks: None,
        };
        Ok((query, groups))
    }

    /// Returns the column of a GROUPING call, whose arguments are these keys.
    pub fn add_grouping(&mut self, keys: Vec<usize>) -> Expr {
        let texts = Vec::from_iter(keys.iter().map(|&key| self.keys[key].text.as_str()));
        let name = self.names.claim(&format!("GROUPING({})", texts.join(", ")));
        self.groupings.push((keys, name.clone()));
        column(&name)
    }

    /// Returns the column of an aggregate call.
    pub fn add_aggregate(
        &mut self,
        rows: &ExprLowerer,
        function: AggregateFunctionRef,
        params: &AggregateFunctionParams,
    ) -> Result<Expr> {
        let name = function.name();
        let given = params.args.iter().map(|expr| rows.type_of(expr)).collect::<Result<Vec<_>>>()?;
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
        for (at, mut expr) in params.args.iter().cloned().enumerate() {
            if given[at] == DataType::Boolean && storage[at] != given[at] {
                expr = cast(expr, storage[at].clone());
            }
            if let Some(filter) = &params.filter {
                expr = when(*filter.clone(), expr).end()?;
            } else if counts_rows {
                aggregate.function = AggregateFunctionRef::COUNT_ROWS;
                continue;
            }
            aggregate.arguments.push(self.argument(expr, format!("{}{filter_text}", operands[at])));
        }
        Ok(column(&self.column_for(aggregate)))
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
        let name = self.names.claim(&aggregate.name);
        self.aggregates.push((aggregate, name.clone()));
        name
    }

    fn argument(&mut self, expr: Expr, text: String) -> usize {
        self.arguments.iter().position(|argument| argument.expr == expr).unwrap_or_else(|| {
            self.arguments.push(RowExpr { expr, text });
            self.arguments.len() - 1
        })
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
