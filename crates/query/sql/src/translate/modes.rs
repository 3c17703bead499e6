//! Translates `mode`. One aggregation counts each value of each group, another picks the most frequent, and a join adds that to the
//! group's other results. So a group may have any number of values.

use arrow::datatypes::DataType;
use datafusion_common::{Result, not_impl_err, plan_err};
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::aggregates::WrittenCall;
use super::{Scope, Translator, Value};
use crate::algebra::{Aggregate, Call, ColumnId, Definition, Function, Join, Rel, scalars};
use crate::emit::MAX_GROUPING_ARGUMENTS;

impl Translator<'_> {
    /// Adds the call's column and its argument to `modes`, and returns its result.
    pub(super) fn mode(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        call: &WrittenCall,
        modes: &mut Vec<Definition>,
    ) -> Result<Value> {
        let ([argument], false) = (call.arguments, call.is_distinct) else {
            return plan_err!("mode takes one argument, without DISTINCT");
        };
        let value =
            self.filtered(rel, scope, argument, call.filter)?.map(super::zeros::without_signed_part)?;
        let value = Value { name: format!("mode({})", value.name), ..value };
        value.read_from(modes.push_mut(self.row_value(&value)).column)
    }

    pub(super) fn with_modes(&mut self, mut aggregate: Aggregate, modes: Vec<Definition>) -> Result<Rel> {
        let mut groups = Vec::new();
        if !modes.is_empty() {
            groups = self.identify_groups(&mut aggregate, 0)?;
        }
        let picks = modes
            .into_iter()
            .map(|mode| self.most_frequent(&mut aggregate, mode))
            .collect::<Result<Vec<_>>>()?;
        Ok(picks.into_iter().fold(Rel::Aggregate(aggregate.into()), |rel, pick| {
            let is_same = |(&own, key): (&ColumnId, &Definition)| {
                self.plan.comparison(own, scalars::NOT_DISTINCT, key.column)
            };
            let terms = groups.iter().zip(&pick.keys).map(is_same).collect();
            Join::new(JoinType::Left, rel, Rel::Aggregate(pick.into()), terms).into()
        }))
    }

    /// Returns the columns that tell the groups apart, leaving out some of the last keys.
    fn identify_groups(&mut self, aggregate: &mut Aggregate, left_out: usize) -> Result<Vec<ColumnId>> {
        let keys = aggregate.keys.len() - left_out;
        let mut columns = Vec::from_iter(aggregate.keys[..keys].iter().map(|key| key.column));
        if aggregate.sets.len() > 1 && keys > MAX_GROUPING_ARGUMENTS {
            return not_impl_err!("mode with grouping sets of more than {MAX_GROUPING_ARGUMENTS} keys");
        } else if aggregate.sets.len() > 1 {
            columns.push(self.add_number(
                aggregate,
                Function::Grouping(Vec::from_iter(0..keys)),
                "grouping set",
            ));
        }
        Ok(columns)
    }

    pub(super) fn add_number(
        &mut self,
        aggregate: &mut Aggregate,
        function: Function,
        name: &str,
    ) -> ColumnId {
        let column = self.plan.add_column(name, DataType::Int64);
        aggregate.calls.push(Call { column, function, is_distinct: false, arguments: Vec::new() });
        column
    }

    /// A tie goes to the least value. NULL is counted zero times, so it wins only in a group without any other.
    fn most_frequent(&mut self, aggregate: &mut Aggregate, mode: Definition) -> Result<Aggregate> {
        let (input, renaming) = self.plan.duplicate(&mut aggregate.input);
        let mut copy = |it: &Definition| Definition {
            column: self.plan.add_column_like(it.column),
            scalar: renaming.scalar(&it.scalar),
        };
        let keys = aggregate.keys.iter().map(&mut copy).collect();
        let mut counts =
            Aggregate { sets: aggregate.sets.clone(), ..Aggregate::new(input, keys, Vec::new()) };
        let [value, counted] = [&mode; 2].map(copy);
        counts.add_key(value.clone());
        let count = self.add_number(&mut counts, Function::Plain(AggregateFunctionRef::COUNT), "count");
        counts.calls[0].arguments.push(counted);
        let groups = self.identify_groups(&mut counts, 1)?;
        let mut read = |column| Definition {
            column: self.plan.add_column_like(column),
            scalar: ScalarExpr::Column(column),
        };
        let rarity = Definition {
            scalar: scalars::binary(scalars::literal(0i64), "-", ScalarExpr::Column(count)),
            ..read(count)
        };
        let function = Function::Plain(AggregateFunctionRef::MIN_BY);
        let pick = Call {
            column: mode.column,
            function,
            is_distinct: false,
            arguments: vec![read(value.column), rarity],
        };
        Ok(Aggregate::new(Rel::Aggregate(counts.into()), groups.into_iter().map(read).collect(), vec![pick]))
    }
}
