//! Traces each leaf of each value that a typed plan needs back to the scanned leaves that it may hold, and records their uses.
//!
//! A value is followed through whatever may give it back, which is judged by types and not by the names of functions. So
//! a new function can cause a needless refusal, but cannot hide a conversion.

use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use tidewater_expr::kernels::nested::{FIELD, STRUCT};
use tidewater_expr::relation::{SortColumn, WindowFunction};
use tidewater_expr::{Operation, ScalarExpr};
use tidewater_nested::{children, leaves, list_of};
use tidewater_parquet::parts::parts;
use tidewater_types::ColumnUse::{self, *};
use tidewater_types::ColumnUses;

use super::notes::{Note, is_quoted_number};
use crate::algebra::{ColumnId, Function, Plan, Rel, scalars};
use crate::rules::Digits;
use crate::translate::Output;
use crate::typed::TypedExpr;

const EQUALITIES: [&str; 4] = ["=", "!=", scalars::DISTINCT, scalars::NOT_DISTINCT];
const INEQUALITIES: [&str; 4] = ["<", "<=", ">", ">="];
const RETURNING_AN_OPERAND: [&str; 5] =
    ["greatest", "least", "first_greatest", "first_least", "reject_rounded"];
/// These make one string of many values, and nothing takes it apart again.
const ENCODING: [&str; 3] = ["sort_key", "joined", "to_json"];
const SUMS: [&str; 3] = ["sum", "avg", "mean"];
#[rustfmt::skip]
const ORDERING: [&str; 15] = [
    "greatest", "least", "first_greatest", "first_least", "sorted", "sort_key", "array_min", "array_max",
    "min", "max", "min_by", "max_by", "arg_min", "arg_max", PERCENTILE,
];
const PERCENTILE: &str = "percentile";

/// The plan must not have been optimized. Returns the number of places in which it may round an exact number to a double.
pub fn add_uses(plan: &Plan, output: &Output, tables: &mut [ColumnUses]) -> usize {
    let operators = Vec::from_iter(plan.subplans.iter().chain([&output.rel]).flat_map(Rel::operators));
    let sources = operators.iter().flat_map(|operator| sources_in(operator)).collect();
    let converted = operators.iter().flat_map(|operator| match operator {
        Rel::Join(join) => &join.converted[..],
        _ => &[],
    });
    let typed_like = converted.map(|&[left, right]| (left, right)).collect();
    let mut tracer = Tracer { plan, sources, typed_like, traced: HashMap::new(), tables, roundings: 0 };
    operators.iter().for_each(|operator| tracer.operator(operator));
    tracer.keys(&[], &output.order);
    for &column in &output.columns {
        let value = tracer.column(column);
        tracer.record(&value.leaves, Returned);
        tracer.record_kept(&value.leaves);
    }
    tracer.roundings
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// A table's position, and the path of a leaf in it.
    Scanned(usize, String),
    /// Strings that an implicit cast has converted.
    CoercedText,
    /// Likewise, a constant such as `'0.50'`. It can only be a number, and so loses nothing until it is printed.
    CoercedNumber,
}

type Origins = BTreeSet<Origin>;

fn is_coerced(origins: &Origins) -> bool {
    origins.contains(&Origin::CoercedText) || origins.contains(&Origin::CoercedNumber)
}

#[derive(Clone)]
struct Traced {
    data_type: DataType,
    /// One for each leaf of the type.
    leaves: Vec<Origins>,
}

impl Traced {
    fn new(data_type: DataType) -> Self {
        Self { leaves: vec![Origins::new(); leaves(&data_type).len()], data_type }
    }
}

/// Where the values of a column come from.
enum Source<'a> {
    Table(usize),
    Scalar(&'a ScalarExpr),
    Copy(ColumnId),
    Branches(Vec<ColumnId>),
    /// An aggregate or a window function.
    Call {
        name: &'a str,
        is_distinct: bool,
        arguments: Vec<ColumnId>,
    },
}

fn sources_in(operator: &Rel) -> Vec<(ColumnId, Source<'_>)> {
    match operator {
        Rel::Scan { table, columns } => columns.iter().map(|&it| (it, Source::Table(*table))).collect(),
        Rel::Shared { columns, .. } => {
            columns.iter().filter(|it| it.0 != it.1).map(|it| (it.0, Source::Copy(it.1))).collect()
        }
        Rel::Map { definitions, .. } => {
            definitions.iter().map(|it| (it.column, Source::Scalar(&it.scalar))).collect()
        }
        Rel::Generate { spec, columns: [element, _], .. } => vec![(*element, Source::Copy(spec.source))],
        Rel::Union { columns, branches } => {
            let source = |at: usize| Source::Branches(branches.iter().map(|(_, own)| own[at]).collect());
            columns.iter().enumerate().map(|(at, &column)| (column, source(at))).collect()
        }
        Rel::Aggregate(aggregate) => {
            let calls = aggregate.calls.iter().map(|call| {
                let name = match &call.function {
                    Function::Plain(function) => function.name(),
                    Function::Percentile(_) => PERCENTILE,
                    Function::Grouping(_) => "",
                };
                let arguments = call.arguments.iter().map(|it| it.column).collect();
                let is_distinct = call.is_distinct || name.contains("distinct");
                (call.column, Source::Call { name, is_distinct, arguments })
            });
            aggregate.row_values().map(|it| (it.column, Source::Scalar(&it.scalar))).chain(calls).collect()
        }
        Rel::Window(window) => {
            let calls = window.spec.calls.iter().map(|call| {
                let (name, is_distinct) = match &call.function {
                    WindowFunction::Aggregate(it) => (it.function.name(), it.distinct),
                    _ => ("", false),
                };
                let mut arguments = Vec::new();
                call.clone().for_each_column(|column| arguments.push(*column));
                Source::Call { name, is_distinct, arguments }
            });
            window.columns.iter().copied().zip(calls).collect()
        }
        Rel::Values { .. } | Rel::Filter { .. } | Rel::Join(_) | Rel::Limit(_) => Vec::new(),
    }
}

struct Tracer<'a> {
    plan: &'a Plan,
    /// A column moves from here to `traced` when it is first needed.
    sources: HashMap<ColumnId, Source<'a>>,
    /// See [`crate::algebra::Join::converted`].
    typed_like: HashMap<ColumnId, ColumnId>,
    traced: HashMap<ColumnId, Traced>,
    tables: &'a mut [ColumnUses],
    roundings: usize,
}

impl Tracer<'_> {
    fn record<'o>(&mut self, leaves: impl IntoIterator<Item = &'o Origins>, kind: ColumnUse) {
        for origin in leaves.into_iter().flatten() {
            if let Origin::Scanned(table, path) = origin
                && let Some(uses) = self.tables.get_mut(*table)
            {
                uses.add(path, kind);
            }
        }
    }

    /// Notes that the statement gives these values out, so any string that has taken their type has lost its spelling.
    fn record_kept<'o>(&mut self, leaves: impl IntoIterator<Item = &'o Origins>) {
        self.record(leaves.into_iter().filter(|it| it.contains(&Origin::CoercedText)), RetypesText);
    }

    /// Traces what decides the operator's rows. Breaking ties is no use.
    fn operator(&mut self, operator: &Rel) {
        match operator {
            Rel::Filter { terms, .. } => terms.iter().for_each(|term| _ = self.scalar(&term.scalar, None)),
            Rel::Join(join) => {
                let compared = join.compared.map(|[left, right]| self.plan.comparison(left, "=", right));
                join.terms.iter().chain(&compared).for_each(|term| _ = self.scalar(&term.scalar, None));
            }
            Rel::Aggregate(it) => self.keys(&Vec::from_iter(it.keys.iter().map(|key| key.column)), &[]),
            Rel::Window(window) => self.keys(&window.spec.partition, &window.spec.order),
            Rel::Limit(limit) => self.keys(&[], &limit.order),
            Rel::Generate { spec, .. } => _ = self.column(spec.source),
            _ => {}
        }
    }

    fn keys(&mut self, groups: &[ColumnId], order: &[SortColumn]) {
        let groups = groups.iter().map(|&column| (column, Matched));
        for (column, kind) in groups.chain(order.iter().map(|key| (key.column, Ordered))) {
            let key = self.column(column);
            self.record(&key.leaves, Computed);
            self.record(&key.leaves, kind);
        }
    }

    fn column(&mut self, column: ColumnId) -> Traced {
        let data_type = self.plan.data_type(column).clone();
        let mut value = match self.sources.remove(&column) {
            None => return self.traced.get(&column).cloned().unwrap_or_else(|| Traced::new(data_type)),
            Some(Source::Table(table)) => {
                let parts = parts(self.plan.name(column), &data_type).into_iter();
                let paths = parts.filter(|it| children(it.1).is_empty()).map(|it| it.0);
                Traced { leaves: paths.map(|it| [Origin::Scanned(table, it)].into()).collect(), data_type }
            }
            Some(Source::Scalar(scalar)) => {
                let value = self.scalar(scalar, None);
                self.any_of([&value], data_type)
            }
            Some(Source::Copy(other)) => {
                let value = self.column(other);
                self.any_of([&value], data_type)
            }
            Some(Source::Branches(columns)) => {
                self.roundings += usize::from(leaves(&data_type).iter().any(|it| it.is_floating()));
                let branches = Vec::from_iter(columns.into_iter().map(|it| self.column(it)));
                self.any_of(&branches, data_type)
            }
            Some(Source::Call { name, is_distinct, arguments }) => {
                let arguments = Vec::from_iter(arguments.into_iter().map(|it| self.column(it)));
                self.call_over_rows(name, is_distinct, &arguments, data_type)
            }
        };
        // The strings that EXCEPT or INTERSECT leaves have the type of the other input, though none of its values.
        if let Some(other) = self.typed_like.remove(&column) {
            let other = self.column(other);
            let coerced = value.leaves.iter_mut().zip(other.leaves).filter(|(own, _)| is_coerced(own));
            coerced.for_each(|(own, other)| own.extend(other));
        }
        self.traced.insert(column, value.clone());
        value
    }

    fn call_over_rows(
        &mut self,
        name: &str,
        is_distinct: bool,
        arguments: &[Traced],
        to: DataType,
    ) -> Traced {
        for (applies, kind) in [(true, Computed), (is_distinct, Matched), (to.is_floating(), Floated)] {
            if applies {
                self.record(leaves_of(arguments), kind);
            }
        }
        if ORDERING.contains(&name) {
            self.record(leaves_of(arguments.last()), Ordered);
        }
        match SUMS.contains(&name) || name.contains("count") {
            true => Traced::new(to),
            false => self.any_of(arguments.first(), to),
        }
    }

    /// Within a lambda, columns are positions among its `variables`.
    fn scalar(&mut self, scalar: &ScalarExpr, variables: Option<&[Traced]>) -> Traced {
        if let Some(column) = scalars::as_column(scalar).or_else(|| scalars::as_constant(scalar)) {
            return variables.map_or_else(|| self.column(column), |it| it[column].clone());
        }
        let ScalarExpr::Apply(operation, operands) = scalar else {
            return Traced::new(scalars::as_literal(scalar).map_or(DataType::Null, |it| it.data_type()));
        };
        let values = Vec::from_iter(operands.iter().map(|it| self.scalar(it, variables)));
        let to = result_type(operation, operands, &values);
        match operation {
            Operation::Call(name) if name == FIELD.name() => match Note::of(&operands[2]) {
                Some(note) => self.note(note, &values[1], to),
                None => field(&values[1], &operands[2], to),
            },
            _ => {
                self.record(leaves_of(&values), Computed);
                self.add_comparison(operation, operands, &values);
                let mut result = self.result(operation, values, to);
                if matches!(operation, Operation::Cast(_)) && is_quoted_number(&operands[0]) {
                    for leaf in result.leaves.iter_mut().filter(|it| is_coerced(it)) {
                        *leaf = [Origin::CoercedNumber].into();
                    }
                }
                result
            }
        }
    }

    /// What a statement has converted itself is its own value from then on.
    fn note(&mut self, note: Note, subject: &Traced, to: DataType) -> Traced {
        match note {
            Note::Cast => {
                self.record(&subject.leaves, Cast);
                self.cast(subject, to.clone());
            }
            Note::Stored => {
                let casts = leaves(&subject.data_type).into_iter().zip(leaves(&to)).zip(&subject.leaves);
                for ((from, to), origins) in casts {
                    self.record((to.is_string() && !from.is_string()).then_some(origins), StoredAsText);
                    // On its way through a DATE or a DOUBLE, a string may lose what the column would have kept.
                    self.record_kept((from != to && !from.is_integer()).then_some(origins));
                }
                self.note(Note::Cast, subject, to.clone());
            }
            Note::Parsed => self.record(&subject.leaves, Parsed),
            Note::Inspected => {
                self.record(&subject.leaves, Inspected);
                self.record(subject.leaves.iter().filter(|it| is_coerced(it)), RetypesText);
            }
            Note::ReadAsDate => self.record(&subject.leaves, ReadAsDate),
            Note::CutToDay => self.record(&subject.leaves, CutToDay),
            Note::Code | Note::Tie => {}
        }
        Traced::new(to)
    }

    fn add_comparison(&mut self, operation: &Operation, operands: &[ScalarExpr], values: &[Traced]) {
        let kind = match operation {
            Operation::In => Matched,
            Operation::Binary(symbol) if EQUALITIES.contains(&&**symbol) => Matched,
            Operation::Binary(symbol) if INEQUALITIES.contains(&&**symbol) => Ordered,
            Operation::Call(name) if ORDERING.contains(&&**name) => Ordered,
            Operation::Call(name) if ENCODING.contains(&&**name) => {
                self.record_kept(leaves_of(values));
                Returned
            }
            // It may compare the parts of its operands.
            Operation::Call(name) if name != STRUCT.name() && values.iter().any(is_packed) => Matched,
            _ => return,
        };
        let widest =
            values.iter().max_by_key(|it| (is_packed(it), it.leaves.len())).expect("it has operands");
        self.any_of(values, widest.data_type.clone());
        if kind == Matched && matches!(operands[0], ScalarExpr::Apply(Operation::Canonical, _)) {
            let typed = values.iter().flat_map(|it| leaves(&it.data_type).into_iter().zip(&it.leaves));
            self.record(typed.filter(|it| it.0.is_floating()).map(|it| it.1), MatchedAsFloat);
        }
        if !operands.iter().filter_map(scalars::as_literal).any(|it| it.data_type().is_numeric()) {
            self.record(leaves_of(values), kind);
        }
    }

    fn result(&mut self, operation: &Operation, mut values: Vec<Traced>, to: DataType) -> Traced {
        match operation {
            Operation::Cast(_) | Operation::TryCast(_) => self.cast(&values[0], to),
            Operation::Case => self.any_of(values.chunks(2).filter_map(<[_]>::last), to),
            Operation::Canonical => self.any_of(&values, to),
            Operation::Transform(body) => {
                let element = children(&values[0].data_type).first().map(|it| it.data_type().clone());
                values[0].data_type = element.unwrap_or(DataType::Null);
                values.insert(1, Traced::new(DataType::Int64));
                let Traced { data_type, leaves } = self.scalar(body, Some(&values));
                Traced { data_type: list_of(data_type), leaves }
            }
            Operation::Call(name) if name == STRUCT.name() => {
                Traced { leaves: leaves_of(&values[1..]).cloned().collect(), data_type: to }
            }
            Operation::Call(name) if RETURNING_AN_OPERAND.contains(&&**name) => self.any_of(&values, to),
            // Any other function of plain values computes a new one.
            Operation::Call(name) if !ENCODING.contains(&&**name) => {
                let packs = to.is_nested() || to.is_binary();
                self.any_of(values.iter().filter(|it| packs || is_packed(it)), to)
            }
            _ => Traced::new(to),
        }
    }

    fn cast(&mut self, value: &Traced, to: DataType) -> Traced {
        let mut result = Traced::new(to.clone());
        let targets = leaves(&to);
        for (position, (from, origins)) in leaves(&value.data_type).into_iter().zip(&value.leaves).enumerate()
        {
            // The leaves differ in number only if several are printed as one string, or if a NULL is cast.
            let is_paired = targets.len() == value.leaves.len();
            let to =
                if is_paired || from.is_null() { targets[position % targets.len()] } else { &DataType::Utf8 };
            if from != to && !(from.is_string() && to.is_string()) {
                self.record([origins], if to.is_string() { Printed } else { Converted });
                self.record(to.is_floating().then_some(origins), Floated);
                // A string that has become a number and is printed again has lost its spelling, wherever it goes.
                self.record((to.is_string() && is_coerced(origins)).then_some(origins), RetypesText);
                self.roundings += usize::from(to.is_floating() && is_long(from));
            }
            if is_paired && (from.is_string() || !to.is_string()) {
                result.leaves[position].clone_from(origins);
                result.leaves[position]
                    .extend((from.is_string() && !to.is_string()).then_some(Origin::CoercedText));
            }
        }
        result
    }

    /// A value that is made of these. Leaves correspond by position if their types all do, and otherwise by type.
    fn any_of<'v>(&mut self, values: impl IntoIterator<Item = &'v Traced>, to: DataType) -> Traced {
        let mut result = Traced::new(to.clone());
        let targets = leaves(&to);
        for value in values {
            let own = leaves(&value.data_type);
            let is_paired = own == targets;
            for (position, (from, origins)) in own.iter().zip(&value.leaves).enumerate() {
                // Bytes can encode anything.
                let may_hold =
                    |to: &DataType| *from == to || from.is_null() || from.is_binary() || to.is_binary();
                let candidates = if is_paired { position..position + 1 } else { 0..targets.len() };
                for target in candidates.filter(|&it| may_hold(targets[it])) {
                    result.leaves[target].extend(origins.iter().cloned());
                }
            }
        }
        self.record(result.leaves.iter().filter(|it| is_coerced(it)), BesideText);
        result
    }
}

fn field(parent: &Traced, position: &ScalarExpr, data_type: DataType) -> Traced {
    let Some(ScalarValue::Int64(Some(position))) = scalars::as_literal(position) else {
        unreachable!("a field is taken by its position")
    };
    let earlier = children(&parent.data_type).iter().take(position as usize);
    let own = parent.leaves.iter().skip(earlier.map(|it| leaves(it.data_type()).len()).sum());
    let mut field = Traced::new(data_type);
    field.leaves.iter_mut().zip(own).for_each(|(leaf, origins)| leaf.clone_from(origins));
    field
}

fn result_type(operation: &Operation, operands: &[ScalarExpr], values: &[Traced]) -> DataType {
    let stand_in = |(operand, value): (&ScalarExpr, &Traced)| match operand {
        ScalarExpr::Literal(_) => {
            TypedExpr { scalar: operand.clone(), ..TypedExpr::column(0, &value.data_type) }
        }
        _ => TypedExpr::column(0, &value.data_type),
    };
    let applied = TypedExpr::apply(operation.clone(), operands.iter().zip(values).map(stand_in).collect());
    applied.map_or(DataType::Null, |it| it.storage)
}

fn leaves_of<'v>(values: impl IntoIterator<Item = &'v Traced>) -> impl Iterator<Item = &'v Origins> {
    values.into_iter().flat_map(|value| &value.leaves)
}

fn is_packed(value: &Traced) -> bool {
    value.data_type.is_nested() || value.data_type.is_binary()
}

/// Whether it has exact numbers of more digits than a double keeps.
fn is_long(data_type: &DataType) -> bool {
    Digits::of(data_type).is_some_and(|it| it.whole + it.scale > f64::DIGITS as i32)
}
