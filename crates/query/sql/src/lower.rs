//! Lowers DataFusion's logical expressions to [`ScalarExpr`](tidewater_expr::ScalarExpr)s, and types them
//! bottom-up.
//!
//! Only constants are folded. DataFusion's simplifier is left out, because its algebra can change
//! which rows fail and what NaN does, and a query's few expressions gain little from it.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use arrow::datatypes::{DataType, FieldRef};
use datafusion_common::{Result, ScalarValue, not_impl_err, plan_datafusion_err, plan_err};
use datafusion_expr::expr::{Between, BinaryExpr, Case, InList, Like, ScalarFunction};
use datafusion_expr::{Expr, Operator};
use tidewater_expr::compile::root_cause;
use tidewater_expr::{Operation, types};

use crate::algebra::scalars;
use crate::clock::Clock;
use crate::coerce::{self, OnFailure};
use crate::column_uses::notes::Note;
use crate::context::{Context, WITHOUT_ZONE};
use crate::file_text::{FileTexts, Reading, cuts_day, reads_dates};
use crate::functions::lambdas;
use crate::names::display_name;
use crate::operators::{self, binary, negative};
use crate::parts::{nominal_of_durations, with_durations_of};
use crate::spark::{self, Dialect};
use crate::typed::{MAX_NODES, TypedExpr};
use crate::{functions, insert};

/// These functions read no meaning into a string.
const TAKE_PLAIN_STRINGS: [&str; 9] =
    ["coalesce", "nvl", "nullif", "greatest", "least", "concat", "contains", "starts_with", "ends_with"];

/// Lowers one expression.
pub struct ExprLowerer<'a> {
    context: &'a Context,
    file_texts: &'a FileTexts,
    /// The value of each column that the expression reads, by its name.
    operands: HashMap<String, TypedExpr>,
    /// The number of nodes so far, before lowering.
    written_nodes: Cell<usize>,
    /// The variables of the lambdas around the current node, with the innermost last.
    variables: RefCell<Vec<(Expr, TypedExpr)>>,
}

impl<'a> ExprLowerer<'a> {
    pub fn over(
        context: &'a Context,
        file_texts: &'a FileTexts,
        operands: HashMap<String, TypedExpr>,
    ) -> Self {
        Self { context, file_texts, operands, written_nodes: Cell::new(0), variables: RefCell::default() }
    }

    pub fn lower(&self, expr: &Expr) -> Result<TypedExpr> {
        self.context.noting.get().add_if_code(self.lower_node(expr)?)
    }

    fn lower_node(&self, expr: &Expr) -> Result<TypedExpr> {
        count_nodes(&self.written_nodes, 1)?;
        let is_null = |value: &Expr| TypedExpr::apply(Operation::IsNull, vec![self.lower(value)?]);
        let is = |value: &Expr, operator, truth: bool| {
            binary(self.lower(value)?, operator, TypedExpr::constant(truth)?)
        };
        match expr {
            _ if let Some((dialect, operation)) = Dialect::of_operation(expr) => {
                let _dialect = dialect.enter();
                self.lower_node(operation)
            }
            Expr::Column(column) => Ok(self.operands[&column.name].clone()),
            Expr::Literal(value, _) if !value.data_type().is_nested() => literal(value),
            Expr::Alias(alias) => self.lower(&alias.expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let left = self.lower(left)?;
                let right = self.lower(right)?;
                let mut result = binary(left.clone(), *op, right.clone())?;
                if spark::rules::is_spark() && result.storage.is_numeric() {
                    result = spark::rules::narrowed(result)?;
                }
                Ok(Clock::of_all([&left, &right]).given_to(with_durations_of(&[left, right], result)))
            }
            Expr::Not(value) => coerce::condition(self.lower(value)?)?.negated_if(true),
            Expr::IsNull(value) | Expr::IsUnknown(value) => is_null(value),
            Expr::IsNotNull(value) | Expr::IsNotUnknown(value) => is_null(value)?.negated_if(true),
            Expr::IsTrue(value) => is(value, Operator::IsNotDistinctFrom, true),
            Expr::IsFalse(value) => is(value, Operator::IsNotDistinctFrom, false),
            Expr::IsNotTrue(value) => is(value, Operator::IsDistinctFrom, true),
            Expr::IsNotFalse(value) => is(value, Operator::IsDistinctFrom, false),
            Expr::Cast(to) => self.written_cast(&to.expr, &to.field, OnFailure::Error),
            Expr::TryCast(to) => self.written_cast(&to.expr, &to.field, OnFailure::Null),
            Expr::Negative(value) => negative(self.lower(value)?),
            Expr::Between(Between { expr, negated, low, high }) => {
                let value = self.lower(expr)?;
                let is_above = binary(value.clone(), Operator::GtEq, self.lower(low)?)?;
                let is_below = binary(value, Operator::LtEq, self.lower(high)?)?;
                binary(is_above, Operator::And, is_below)?.negated_if(*negated)
            }
            Expr::InList(InList { expr, list, negated }) => {
                let mut operands = self.lower_all([&**expr].into_iter().chain(list))?;
                let value = operands[0].clone();
                operands.retain(|it| !(*negated && coerce::is_null_marker(it, &value)));
                if operands.len() == 1 && !list.is_empty() {
                    return binary(value.clone(), Operator::Eq, value);
                }
                let operands = coerce::digits_as_ids(operands)?;
                if crate::decimal_comparison::would_round(&operands) {
                    return crate::decimal_comparison::is_in(operands)?.negated_if(*negated);
                }
                TypedExpr::apply(Operation::In, coerce::unify_compared(operands)?)?.negated_if(*negated)
            }
            Expr::Like(like) => self.like(like),
            Expr::Case(case) => self.case(case),
            Expr::ScalarFunction(call)
                if let (functions::spark::STRICTLY, [value]) = (call.name(), &call.args[..]) =>
            {
                let _strict = spark::rules::strictly();
                self.lower(Dialect::of_operation(value).map_or(value, |(_, operation)| operation))
            }
            Expr::ScalarFunction(call)
                if let (functions::spark::STORED_AS_TEXT, [value]) = (call.name(), &call.args[..]) =>
            {
                let column = arrow::datatypes::Field::new("text", DataType::Utf8, true);
                self.written_cast(
                    value,
                    &insert::cast_target(&column, insert::Matching::ByPosition),
                    OnFailure::Error,
                )
            }
            Expr::ScalarFunction(call) => self.call(call, None),
            _ => not_impl_err!("{}", display_name(expr)),
        }
    }

    fn lower_all<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<TypedExpr>> {
        exprs.into_iter().map(|expr| self.lower(expr)).collect()
    }

    fn written_cast(&self, operand: &Expr, to: &FieldRef, on_failure: OnFailure) -> Result<TypedExpr> {
        let operand = match self.alternatives_as_text(operand, to) {
            Some(alternatives) => self.lower_node(&alternatives)?,
            None => self.lower_node(operand)?,
        };
        let (note, operand) = match insert::column_of(to) {
            Some(_) => {
                (Note::Stored, self.file_texts.to_store(insert::matched(operand, to)?, to.data_type()))
            }
            None => (Note::Cast, operand),
        };
        let result = insert::check_exact(&operand, cast(operand.clone(), to, on_failure)?, to)?;
        let result = if note == Note::Cast { result.converted() } else { result };
        self.context.noting.get().add(note, &operand, result)
    }

    /// If a column of text gets a file's field or else a string, each is stored by itself. In their common type, the string
    /// `01234` would become a number.
    fn alternatives_as_text(&self, choice: &Expr, to: &FieldRef) -> Option<Expr> {
        if insert::column_of(to).is_none() || !to.data_type().is_string() {
            return None;
        }
        let mut choice = choice.clone();
        let alternatives: Vec<&mut Expr> = match &mut choice {
            Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nvl" | "ifnull") => {
                call.args.iter_mut().collect()
            }
            Expr::Case(case) => {
                let thens = case.when_then_expr.iter_mut().map(|(_, then)| &mut **then);
                thens.chain(case.else_expr.as_deref_mut()).collect()
            }
            _ => return None,
        };
        let column = |it: &Expr| it.try_as_col().map(|column| &self.operands[&column.name]);
        let has_text = |it: &Expr| column(it).is_some_and(|value| self.file_texts.of(value).is_some());
        let is_string = |it: &Expr| {
            let own =
                it.as_literal().map(ScalarValue::data_type).or_else(|| Some(column(it)?.nominal.clone()));
            own.is_some_and(|it| it.is_string() || it.is_null())
        };
        if !alternatives.iter().any(|it| has_text(it))
            || !alternatives.iter().all(|it| has_text(it) || is_string(it))
        {
            return None;
        }
        for field in alternatives.into_iter().filter(|it| has_text(it)) {
            let text = Expr::Cast(datafusion_expr::Cast::new_from_field(field.clone().into(), to.clone()));
            // A marker such as NA is a missing value here, and must not replace the string.
            *field =
                Expr::Case(Case::new(None, vec![(field.clone().is_not_null().into(), text.into())], None));
        }
        Some(choice)
    }

    fn read(&self, value: TypedExpr, reading: Reading) -> Result<TypedExpr> {
        self.file_texts.argument(value, reading, self.context.noting.get())
    }

    /// `of_caller` says how the function's result is read, if it only passes its argument on.
    fn arguments(
        &self,
        function: &functions::ScalarFunction,
        args: &[Expr],
        of_caller: Option<Reading>,
    ) -> Result<Vec<TypedExpr>> {
        let reading =
            |at| of_caller.or(Reading::of(function.name(), at, args.len(), function.takes_text(at)));
        let lower = |(position, argument): (usize, &Expr)| match argument {
            Expr::ScalarFunction(inner) if inner.name() == "local_as_utc" => {
                self.call(inner, reading(position))
            }
            _ => self.lower(argument),
        };
        let values = args.iter().enumerate().map(lower).collect::<Result<Vec<_>>>()?;
        if values.iter().any(|value| value.storage.is_nested()) {
            return Ok(values);
        }
        let cuts_day = cuts_day(function.name(), &values);
        let read = |(position, value)| match reading(position) {
            Some(_) if cuts_day && position == 0 => self.read(value, Reading::Day),
            Some(reading) => self.read(value, reading),
            None => Ok(value),
        };
        values.into_iter().enumerate().map(read).collect()
    }

    fn like(&self, like: &Like) -> Result<TypedExpr> {
        let operator = if like.case_insensitive { Operator::ILikeMatch } else { Operator::LikeMatch };
        let text = |expr| self.read(self.lower(expr)?, Reading::Characters);
        operators::like(text(&like.expr)?, operator, text(&like.pattern)?, like.escape_char)?
            .negated_if(like.negated)
    }

    fn case(&self, case: &Case) -> Result<TypedExpr> {
        let subject = case.expr.as_deref().map(|subject| self.lower(subject)).transpose()?;
        let thens = case.when_then_expr.iter().map(|(_, then)| &**then);
        let branches = self.lower_all(thens.chain(case.else_expr.as_deref()))?;
        let clock = Clock::of_all(&branches);
        let nominal_of_parts = nominal_of_durations(&branches);
        let mut branches = coerce::unify(branches)?.into_iter();
        let mut operands = Vec::new();
        for (when, _) in &case.when_then_expr {
            operands.push(match &subject {
                Some(subject) => {
                    count_nodes(&self.written_nodes, subject.nodes)?;
                    binary(subject.clone(), Operator::Eq, self.lower(when)?)?
                }
                None => match self.lower(when)? {
                    number if number.storage.is_numeric() => number.cast(&DataType::Boolean)?,
                    condition => coerce::condition(condition)?,
                },
            });
            operands.extend(branches.next());
        }
        operands.extend(branches);
        Ok(clock.given_to(TypedExpr { nominal_of_parts, ..TypedExpr::case(operands)? }))
    }

    /// Whether an argument comes from constant subqueries, and the call may depend on its being a literal. The statement is
    /// then planned again with their values. A string may be a unit, a pattern or a zone, and a number may decide a type.
    fn needs_value(
        &self,
        function: &functions::ScalarFunction,
        arguments: &[TypedExpr],
        position: usize,
        result: &TypedExpr,
    ) -> bool {
        let TypedExpr { scalar, storage, nominal, .. } = &arguments[position];
        if !scalars::reads(scalar).is_empty()
            || scalars::nodes(scalar).all(|node| scalars::as_constant(node).is_none())
        {
            return false;
        }
        if storage.is_string() {
            return arguments.len() > 1 && !TAKE_PLAIN_STRINGS.contains(&function.name());
        }
        let with_literal = || {
            let mut arguments = arguments.to_vec();
            arguments[position] =
                TypedExpr::constant(ScalarValue::new_one(storage)?)?.with_nominal(nominal.clone());
            function.lower(arguments, &self.context.now)
        };
        storage.is_numeric() && with_literal().is_ok_and(|other| other.storage != result.storage)
    }

    /// Binding has made a call of the lambda, whose arguments are the names of its variables and then its body.
    fn with_results_of(&self, lambda: &ScalarFunction, collection: TypedExpr) -> Result<[TypedExpr; 2]> {
        let (body, names) = lambda.args.split_last().expect("a lambda has a body");
        lambdas::apply(collection, names.len(), |values| {
            let enclosing = self.variables.borrow().len();
            self.variables.borrow_mut().extend(names.iter().cloned().zip(values));
            let result = self.lower(body);
            self.variables.borrow_mut().truncate(enclosing);
            result
        })
    }

    fn call(
        &self,
        ScalarFunction { func, args }: &ScalarFunction,
        reading: Option<Reading>,
    ) -> Result<TypedExpr> {
        match functions::ScalarFunction::named(func.name()) {
            _ if func.name() == lambdas::VARIABLE => {
                let known = self
                    .variables
                    .borrow()
                    .iter()
                    .rfind(|(name, _)| args.contains(name))
                    .map(|it| it.1.clone());
                known.ok_or_else(|| {
                    plan_datafusion_err!("an aggregate or a window function cannot read a lambda's variable")
                })
            }
            Some(function) if function.takes_lambda => match &args[..] {
                [collection, Expr::ScalarFunction(lambda)]
                    if lambda.name() == lambdas::LAMBDA && lambda.args.len() > 1 =>
                {
                    function.lower(
                        self.with_results_of(lambda, self.lower(collection)?)?.into(),
                        &self.context.now,
                    )
                }
                _ => plan_err!("{} takes an array or a map, and a lambda such as x -> x > 0", func.name()),
            },
            Some(function) => {
                let arguments = self.arguments(function, args, reading)?;
                let result = match function.lower(arguments.clone(), &self.context.now)? {
                    result if function.name() == "local_as_utc" => result,
                    result => result.converted(),
                };
                match (0..arguments.len())
                    .any(|position| self.needs_value(function, &arguments, position, &result))
                {
                    true => plan_err!("{} needs a constant in place of the subquery", func.name()),
                    false if arguments.len() == 1 && reads_dates(function.name()) => {
                        self.context.noting.get().add(Note::Cast, &arguments[0], result)
                    }
                    false => Ok(result),
                }
            }
            None => not_impl_err!("the function {}", func.name()),
        }
    }
}

/// Casts a value to the type in which the engine stores values of its kind.
pub fn to_supported_type(value: TypedExpr, name: &str) -> Result<TypedExpr> {
    match types::logical(&value.storage) {
        Some(storage) if storage == value.storage => Ok(value),
        Some(storage) => value.cast(&storage),
        None if matches!(value.storage, DataType::Interval(_)) => not_impl_err!(
            "{name} is of type {}, which cannot be grouped, aggregated or returned: add the interval to a date or a \
             timestamp in the SELECT that makes it",
            value.storage
        ),
        None => not_impl_err!(
            "{name} is of type {}, which cannot be grouped, aggregated or returned",
            value.storage
        ),
    }
}

fn count_nodes(count: &Cell<usize>, more: usize) -> Result<()> {
    count.set(count.get() + more);
    if count.get() > MAX_NODES {
        plan_err!(
            "the query's expressions are too large: one clause may have {MAX_NODES} operators, constants and column references"
        )
    } else {
        Ok(())
    }
}

pub fn within(name: &str, error: &datafusion_common::DataFusionError) -> datafusion_common::DataFusionError {
    const MAX_NAME_BYTES: usize = 1000;
    let (shown, rest) = name.split_at(name.floor_char_boundary(MAX_NAME_BYTES));
    plan_datafusion_err!("in {shown}{}: {}", if rest.is_empty() { "" } else { "…" }, root_cause(error))
}

/// In Spark, an integer is an INT if it fits one, then a BIGINT, and then a decimal.
fn literal(value: &ScalarValue) -> Result<TypedExpr> {
    let digits = |magnitude: u64| magnitude.max(1).ilog10() as u8 + 1;
    let constant = TypedExpr::constant(value.clone())?;
    Ok(match *value {
        ScalarValue::Int64(Some(integer)) => TypedExpr {
            nominal: if i32::try_from(integer).is_ok() { DataType::Int32 } else { DataType::Int64 },
            literal_digits: Some(digits(integer.unsigned_abs())),
            ..constant
        },
        ScalarValue::UInt64(Some(integer)) => constant.with_nominal(DataType::Decimal128(digits(integer), 0)),
        _ => constant,
    })
}

fn cast(mut operand: TypedExpr, to: &FieldRef, on_failure: OnFailure) -> Result<TypedExpr> {
    if operand.is_json && !to.data_type().is_string() {
        operand = TypedExpr::call(
            tidewater_expr::kernels::json::EXTRACT_STRING.name(),
            vec![operand, TypedExpr::constant("$")?],
        )?;
    }
    let cast = |operand, data_type: &DataType| match to.name().as_str() {
        _ if insert::column_of(to).is_some() => {
            // ANSI mode does not apply to what is stored.
            let _dialect = Dialect::Tidewater.enter();
            insert::lower_cast(operand, to, data_type)
        }
        WITHOUT_ZONE => coerce::cast_exactly(operand, data_type, on_failure),
        _ if spark::rules::is_lenient() && data_type.is_decimal() => {
            coerce::cast(operand, data_type, OnFailure::Null)
        }
        _ => coerce::cast(operand, data_type, on_failure),
    };
    let clock = match (Clock::of(&operand), Clock::of_type(to.data_type())) {
        _ if operand.storage.is_numeric() => Some(Clock::Instant),
        (Some(Clock::Declared), Some(Clock::Local)) => Some(Clock::Declared),
        (_, of_target) => of_target,
    };
    let nominal_of_parts = operand.nominal_of_parts.clone();
    let result = cast(coerce::round_for_cast(operand, to.data_type(), cast)?, to.data_type())?;
    Ok(clock.unwrap_or(Clock::Instant).given_to(TypedExpr { is_json: false, nominal_of_parts, ..result }))
}

/// Returns the value of a constant as a BIGINT. It refuses a fraction.
pub fn whole_number(number: TypedExpr) -> Result<Option<i64>> {
    let whole = coerce::cast(number.clone(), &DataType::Int64, OnFailure::Error)?;
    let has_fraction = binary(whole.clone(), Operator::NotEq, number)?.value() == Some(true.into());
    match whole.value() {
        Some(ScalarValue::Int64(number)) if !has_fraction => Ok(number),
        _ => plan_err!("it is not a whole number"),
    }
}
