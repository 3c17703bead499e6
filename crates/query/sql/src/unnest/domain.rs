//! Unnests any subquery, by computing it for all values of its outer columns at once.
//!
//! The *domain* has each combination of those values once. It is joined to the parts of the subquery that do not read
//! them, and every operator above keeps the rows of different combinations apart. The result is then joined to the
//! enclosing query on the domain's columns.

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::kernels::{PACK_INTERVAL, UNPACK_INTERVAL};
use tidewater_expr::relation::{
    Frame, JoinType, Ranking, SortColumn, WindowCall, WindowFunction, WindowSpec,
};
use tidewater_expr::{Operation, ScalarExpr};

use crate::algebra::scalars::{self, NOT_DISTINCT, binary, literal};
use crate::algebra::{
    Aggregate, Call, ColumnId, Columns, Definition, Function, Join, Limit, Plan, Rel, Renaming, Term, Window,
};
use crate::typed::TypedExpr;

/// Makes a join's right side independent of its left. Returns the terms that match the two.
pub fn push_into(plan: &mut Plan, join: &mut Join, outer: &Columns, guard: Option<Term>) -> Vec<Term> {
    let outer =
        &Columns::from_iter(outer.iter().map(|&column| encoded(plan, join, column).unwrap_or(column)));
    let signs = outer.iter().filter_map(|&column| keep_negative_zero(plan, join, column));
    let outer = &Columns::from_iter(outer.iter().copied().chain(signs));
    let (rows, copied) = plan.duplicate(&mut join.left);
    let guard = guard.map(|guard| Term { scalar: copied.scalar(&guard.scalar), ..guard });
    let mut distinct = Aggregate::new(rows.filter(Vec::from_iter(guard)), Vec::new(), Vec::new());
    let columns = add_keys(plan, &mut distinct, outer, &copied);
    let mut domain = Domain { plan, outer, rel: Rel::Aggregate(distinct.into()), columns };
    let inner = domain.push(&mut join.right);
    domain.matching(&Renaming::default(), &inner)
}

/// The domain takes -0 for 0, but an expression such as `1 / x` can tell them apart. So for a float, this returns one more
/// outer column that says whether it is -0, and from which the subquery restores that value.
fn keep_negative_zero(plan: &mut Plan, join: &mut Join, column: ColumnId) -> Option<ColumnId> {
    let data_type = Some(plan.data_type(column).clone()).filter(DataType::is_floating)?;
    let float = |value: f64| literal(ScalarValue::from(value).cast_to(&data_type).expect("both are floats"));
    let value = ScalarExpr::Column(column);
    let is_zero = binary(ScalarExpr::Apply(Operation::Canonical, vec![value.clone()]), "=", float(0.0));
    let is_negative = binary(binary(float(1.0), "/", value.clone()), "<", float(0.0));
    let is_both = scalars::all(vec![is_zero, is_negative]);
    let sign = plan.define(&mut join.left, is_both, "is -0", DataType::Boolean);
    let restored = scalars::case(vec![ScalarExpr::Column(sign), float(-0.0), value.clone()]);
    substitute(&mut join.right, &value, &restored);
    Some(sign)
}

/// The domain cannot have an interval, and would take -0 for 0 within a nested value. So this returns a column that takes the
/// outer column's place, with bytes for an interval and with text for nested floats.
fn encoded(plan: &mut Plan, join: &mut Join, column: ColumnId) -> Option<ColumnId> {
    const FITS: &str = "the conversion is defined for this type";
    let own = plan.data_type(column).clone();
    let value = TypedExpr::column(column, &own);
    let as_text = |leaf: &DataType| if leaf.is_floating() { DataType::Utf8 } else { leaf.clone() };
    let code = match own {
        DataType::Interval(_) => value.through(PACK_INTERVAL).expect(FITS),
        _ if own.is_nested() && plan.has_floats(column) => {
            value.cast(&tidewater_nested::map_leaves(&own, &as_text)).expect(FITS)
        }
        _ => return None,
    };
    let name = plan.name(column).to_owned();
    let defined = plan.define(&mut join.left, code.scalar, &name, code.storage.clone());
    let read = TypedExpr::column(defined, &code.storage);
    let decoded = if own.is_nested() { read.cast(&own) } else { read.through(UNPACK_INTERVAL) };
    substitute(&mut join.right, &ScalarExpr::Column(column), &decoded.expect(FITS).scalar);
    Some(defined)
}

fn substitute(rel: &mut Rel, old: &ScalarExpr, new: &ScalarExpr) {
    rel.scalars_mut().into_iter().for_each(|it| *it = scalars::substitute(it, old, new));
    rel.inputs_mut().into_iter().for_each(|input| substitute(input, old, new));
}

struct Domain<'a> {
    plan: &'a mut Plan,
    outer: &'a Columns,
    rel: Rel,
    /// The column of `rel` for each outer column.
    columns: Renaming,
}

impl Domain<'_> {
    /// Returns the column that `rel` then has for each outer column.
    fn push(&mut self, rel: &mut Rel) -> Renaming {
        if !self.is_read_by(rel) {
            let (domain, columns) = self.copy();
            rel.update(|rel| Join::new(JoinType::Inner, rel, domain, Vec::new()).into());
            return columns;
        }
        match rel {
            Rel::Join(_) => return self.join(rel),
            Rel::Union { columns, branches } => {
                for (branch, columns) in branches {
                    let own = self.push(branch);
                    columns.extend(self.outer.iter().map(|&column| own.of(column)));
                }
                let united = self.new_columns();
                columns.extend(self.outer.iter().map(|&column| united.of(column)));
                return united;
            }
            _ => {}
        }
        let own = self.push(rel.inputs_mut().remove(0));
        own.operator(rel);
        let partition = self.outer.iter().map(|&column| own.of(column));
        match rel {
            Rel::Aggregate(aggregate) if aggregate.has_empty_group() => {
                let (grouped, kept) = self.aggregate_with_empty_group(aggregate, &own);
                rel.update(|rel| rel.filter(Vec::from_iter(kept)));
                return grouped;
            }
            Rel::Aggregate(aggregate) => return add_keys(self.plan, aggregate, self.outer, &own),
            Rel::Window(window) => window.spec.partition.extend(partition),
            Rel::Limit(limit) => *rel = limit_each_partition(self.plan, limit, partition.collect()),
            _ => {}
        }
        own
    }

    fn join(&mut self, rel: &mut Rel) -> Renaming {
        let Rel::Join(join) = rel else { unreachable!("it is a join") };
        let kind = join.kind;
        let (own, right) = if !self.is_read_by(&join.right) && kind != JoinType::Full {
            (self.push(&mut join.left), None)
        } else if !self.is_read_by(&join.left) && kind == JoinType::Inner {
            (self.push(&mut join.right), None)
        } else {
            let [left, right] = [&mut join.left, &mut join.right].map(|side| self.push(side));
            join.terms.splice(..0, self.matching(&left, &right));
            (left, Some(right))
        };
        own.operator(rel);
        let Some(right) = right.filter(|_| kind == JoinType::Full) else { return own };
        let either = self.new_columns();
        let definitions = self.outer.iter().map(|&column| Definition {
            column: either.of(column),
            scalar: scalars::coalesce(
                ScalarExpr::Column(own.of(column)),
                ScalarExpr::Column(right.of(column)),
            ),
        });
        rel.update(|rel| rel.map(definitions.collect()));
        either
    }

    /// A set without keys needs a group for each row of the domain. So a row of the domain that has no input gets one whose
    /// arguments are all NULL. Also returns the term that drops the groups which such a row makes in the other sets.
    fn aggregate_with_empty_group(
        &mut self,
        aggregate: &mut Aggregate,
        own: &Renaming,
    ) -> (Renaming, Option<Term>) {
        let mut input = std::mem::take(&mut aggregate.input);
        let is_row = self.plan.define(&mut input, literal(true), "*", DataType::Boolean);
        let mut kept = None;
        if !aggregate.keys.is_empty() {
            let functions = (0..aggregate.keys.len()).map(|key| Function::Grouping(vec![key]));
            let mut is_positive = |function| {
                let column = self.plan.add_column("count(*)", DataType::Int64);
                aggregate.calls.push(Call { column, function, is_distinct: false, arguments: Vec::new() });
                binary(ScalarExpr::Column(column), ">", literal(0_i64))
            };
            let has_rows = is_positive(Function::Plain(AggregateFunctionRef::COUNT_ROWS));
            let has_no_keys = scalars::all(functions.map(is_positive).collect());
            kept = Some(Term::total(scalars::any(vec![has_rows, has_no_keys]), "the group exists"));
        }
        for call in &mut aggregate.calls {
            if call.function == Function::Plain(AggregateFunctionRef::COUNT_ROWS) {
                call.function = Function::Plain(AggregateFunctionRef::COUNT);
                let column = self.plan.add_column_like(is_row);
                call.arguments.push(Definition { column, scalar: ScalarExpr::Column(is_row) });
            }
        }
        let arguments = aggregate.calls.iter_mut().flat_map(|call| &mut call.arguments);
        for value in aggregate.keys.iter_mut().chain(arguments) {
            let column = self.plan.add_column_like(value.column);
            let scalar = std::mem::replace(&mut value.scalar, ScalarExpr::Column(column));
            input = input.map(vec![Definition { column, scalar }]);
        }
        let (domain, columns) = self.copy();
        aggregate.input = Join::new(JoinType::Left, domain, input, self.matching(&columns, own)).into();
        (add_keys(self.plan, aggregate, self.outer, &columns), kept)
    }

    fn is_read_by(&self, rel: &Rel) -> bool {
        !rel.free_columns().is_disjoint(self.outer)
    }

    fn copy(&mut self) -> (Rel, Renaming) {
        let (copy, copied) = self.plan.duplicate(&mut self.rel);
        (copy, Renaming(self.outer.iter().map(|&it| (it, copied.of(self.columns.of(it)))).collect()))
    }

    fn new_columns(&mut self) -> Renaming {
        Renaming(self.outer.iter().map(|&column| (column, self.plan.add_column_like(column))).collect())
    }

    fn matching(&self, left: &Renaming, right: &Renaming) -> Vec<Term> {
        self.outer.iter().map(|&it| self.plan.comparison(left.of(it), NOT_DISTINCT, right.of(it))).collect()
    }
}

/// Groups by the columns that the input has for the outer ones, and returns those that the result has.
fn add_keys(plan: &mut Plan, aggregate: &mut Aggregate, outer: &Columns, input: &Renaming) -> Renaming {
    let add = |&outer: &ColumnId| {
        let column = plan.add_column_like(outer);
        aggregate.add_key(Definition { column, scalar: ScalarExpr::Column(input.of(outer)) });
        (outer, column)
    };
    Renaming(outer.iter().map(add).collect())
}

/// Returns a filter on the numbers of the rows, which takes the limit's input.
pub fn limit_each_partition(plan: &mut Plan, limit: &mut Limit, partition: Vec<ColumnId>) -> Rel {
    let number = plan.add_column("row_number()", DataType::Int64);
    let call = WindowCall {
        column: plan.columns[number].clone(),
        function: WindowFunction::Ranking(Ranking::RowNumber),
        frame: Frame::UP_TO_PEERS,
    };
    let ties = limit.ties.iter().map(|&column| SortColumn { column, descending: false, nulls_first: true });
    let order = limit.order.iter().copied().chain(ties).collect();
    let spec = WindowSpec { partition, order, calls: vec![call], top: None };
    let bound = |symbol, count: u64| {
        let count = i64::try_from(count).unwrap_or(i64::MAX);
        Term::total(
            binary(ScalarExpr::Column(number), symbol, literal(count)),
            format!("row_number() {symbol} {count}"),
        )
    };
    let last = limit.limit.map(|count| bound("<=", limit.offset + count));
    let first = (limit.offset > 0).then(|| bound(">", limit.offset));
    let window =
        Window { input: std::mem::take(&mut limit.input), spec, columns: vec![number], ties: Vec::new() };
    Rel::Window(window.into()).filter(last.into_iter().chain(first).collect())
}
