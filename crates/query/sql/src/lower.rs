//! Lowers DataFusion's logical expressions to [`ScalarExpr`](tidewater_expr::ScalarExpr)s, and types them
//! bottom-up.
//!
//! Only constants are folded. DataFusion's simplifier is left out, because its algebra can change
//! which rows fail and what NaN does, and a query's few expressions gain little from it.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion_common::metadata::FieldMetadata;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_common::{Result, ScalarValue, not_impl_err, plan_datafusion_err, plan_err};
use datafusion_expr::expr::{Between, BinaryExpr, Case, InList, Like, ScalarFunction};
use datafusion_expr::{Expr, Operator};

use crate::coerce::{self, OnFailure};
use crate::context::{Context, WITHOUT_ZONE};
use crate::names::display_name;
use crate::operators::{self, binary, negative};
use crate::parse::MAX_EXPRESSION_DEPTH;
use crate::time_zone;
use crate::typed::{MAX_NODES, TypedExpr};
use crate::{functions, guards, insert};
use tidewater_expr::compile::root_cause;
use tidewater_expr::types;
use tidewater_expr::{ColumnDef, FAILS, NamedExpr};
use tidewater_expr::{Operation, SerializedType};

const NOMINAL_TYPE_KEY: &str = "nominal_type";

/// Lowers expressions over one set of columns.
pub struct ExprLowerer<'a> {
    context: &'a Context,
    input: SchemaRef,
    /// The nominal type of each column, where that does not follow from its storage type.
    nominal: Vec<Option<DataType>>,
    operands: HashMap<String, TypedExpr>,
    /// The number of nodes in all expressions so far, before and after lowering.
    written_nodes: Cell<usize>,
    lowered_nodes: Cell<usize>,
}

impl<'a> ExprLowerer<'a> {
    pub fn new(context: &'a Context, input: SchemaRef) -> Self {
        Self {
            context,
            input,
            nominal: Vec::new(),
            operands: HashMap::new(),
            written_nodes: Cell::new(0),
            lowered_nodes: Cell::new(0),
        }
    }

    /// `operands` has the value of each column that the expressions read, by its name.
    pub fn over(context: &'a Context, operands: HashMap<String, TypedExpr>) -> Self {
        Self { operands, ..Self::new(context, Arc::new(Schema::empty())) }
    }

    pub fn with_nominal_types(self, nominal: Vec<Option<DataType>>) -> Self {
        Self { nominal, ..self }
    }

    pub fn typed(&self, expr: &Expr) -> Result<TypedExpr> {
        self.lower(expr).map_err(|error| within(&display_name(expr), &error))
    }

    /// Whether an expression fails for some rows. One that cannot be lowered is refused elsewhere.
    pub fn can_fail(&self, expr: &Expr) -> bool {
        // The nodes of an expression that is only examined do not count towards the limit.
        let lowerer = Self::new(self.context, self.input.clone()).with_nominal_types(self.nominal.clone());
        lowerer.lower(expr).map_or(true, |value| guards::can_fail(&value.scalar, &self.input))
    }

    /// Returns the storage type of an expression.
    pub fn type_of(&self, expr: &Expr) -> Result<DataType> {
        Ok(self.typed(expr)?.storage)
    }

    /// Lowers a key or an argument to a type that the engine supports, and also returns its nominal type.
    pub fn value(&self, expr: &Expr, name: String) -> Result<(NamedExpr, DataType)> {
        self.expression(
            expr,
            name,
            |value| if value.is_days() { Ok(value) } else { coerce::as_duration(value) },
        )
    }

    /// Like [`Self::value`], but for a column that the user sees.
    pub fn result(&self, expr: &Expr, name: String) -> Result<(NamedExpr, DataType)> {
        self.expression(expr, name, coerce::as_duration)
    }

    pub fn sort_key(&self, expr: &Expr) -> Result<NamedExpr> {
        Ok(self.expression(expr, display_name(expr), TypedExpr::comparable)?.0)
    }

    pub fn condition(&self, expr: &Expr, clause: &str) -> Result<NamedExpr> {
        Ok(self.expression(expr, format!("{clause} {}", display_name(expr)), coerce::condition)?.0)
    }

    fn expression(
        &self,
        expr: &Expr,
        name: String,
        finish: fn(TypedExpr) -> Result<TypedExpr>,
    ) -> Result<(NamedExpr, DataType)> {
        let value = self.lower(expr).and_then(finish).map_err(|error| within(&name, &error))?;
        count_nodes(&self.lowered_nodes, value.nodes)?;
        let TypedExpr { scalar, storage, nominal, .. } = to_supported_type(value, &name)?;
        Ok((NamedExpr { column: ColumnDef { name, data_type: SerializedType(storage) }, scalar }, nominal))
    }

    pub fn lower(&self, expr: &Expr) -> Result<TypedExpr> {
        count_nodes(&self.written_nodes, 1)?;
        let is_null = |value: &Expr| TypedExpr::apply(Operation::IsNull, vec![self.lower(value)?]);
        let is = |value: &Expr, operator, truth: bool| {
            binary(self.lower(value)?, operator, TypedExpr::constant(truth)?)
        };
        match expr {
            Expr::Column(column) => self.column(&column.name),
            Expr::Literal(value, Some(metadata))
                if let Some(nominal) = metadata.inner().get(NOMINAL_TYPE_KEY) =>
            {
                Ok(TypedExpr::constant(value.clone())?.with_nominal(nominal.parse()?))
            }
            Expr::Literal(value, _) if !value.data_type().is_nested() => literal(value),
            Expr::Alias(alias) => self.lower(&alias.expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                binary(self.lower(left)?, *op, self.lower(right)?)
            }
            Expr::Not(value) => coerce::condition(self.lower(value)?)?.negated_if(true),
            Expr::IsNull(value) | Expr::IsUnknown(value) => is_null(value),
            Expr::IsNotNull(value) | Expr::IsNotUnknown(value) => is_null(value)?.negated_if(true),
            Expr::IsTrue(value) => is(value, Operator::IsNotDistinctFrom, true),
            Expr::IsFalse(value) => is(value, Operator::IsNotDistinctFrom, false),
            Expr::IsNotTrue(value) => is(value, Operator::IsDistinctFrom, true),
            Expr::IsNotFalse(value) => is(value, Operator::IsDistinctFrom, false),
            Expr::Cast(to) => cast(self.lower(&to.expr)?, &to.field, OnFailure::Error),
            Expr::TryCast(to) => cast(self.lower(&to.expr)?, &to.field, OnFailure::Null),
            Expr::Negative(value) => negative(self.lower(value)?),
            Expr::Between(Between { expr, negated, low, high }) => {
                let value = self.lower(expr)?;
                let is_above = binary(value.clone(), Operator::GtEq, self.lower(low)?)?;
                let is_below = binary(value, Operator::LtEq, self.lower(high)?)?;
                binary(is_above, Operator::And, is_below)?.negated_if(*negated)
            }
            Expr::InList(InList { expr, list, negated }) => {
                let operands = self.lower_all([&**expr].into_iter().chain(list))?;
                TypedExpr::apply(Operation::In, coerce::unify_compared(operands)?)?.negated_if(*negated)
            }
            Expr::Like(like) => self.like(like),
            Expr::Case(case) => self.case(case),
            Expr::ScalarFunction(call) => self.call(call),
            _ => not_impl_err!("{}", display_name(expr)),
        }
    }

    fn lower_all<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<TypedExpr>> {
        exprs.into_iter().map(|expr| self.lower(expr)).collect()
    }

    fn column(&self, name: &str) -> Result<TypedExpr> {
        if let Some(operand) = self.operands.get(name) {
            return Ok(operand.clone());
        }
        let position = self.input.index_of(name)?;
        let storage = self.input.field(position).data_type();
        if storage.is_nested() {
            return not_impl_err!(
                "{name} is of type {storage}, which cannot be read, grouped, aggregated or returned"
            );
        }
        let column = TypedExpr::column(position, storage);
        if let Some(in_session) = time_zone::in_session(storage) {
            return column.cast(&in_session);
        }
        Ok(match self.nominal.get(position) {
            Some(Some(nominal)) => column.with_nominal(nominal.clone()),
            _ => column,
        })
    }

    fn like(&self, like: &Like) -> Result<TypedExpr> {
        let operator = if like.case_insensitive { Operator::ILikeMatch } else { Operator::LikeMatch };
        operators::like(self.lower(&like.expr)?, operator, self.lower(&like.pattern)?, like.escape_char)?
            .negated_if(like.negated)
    }

    fn case(&self, case: &Case) -> Result<TypedExpr> {
        let subject = case.expr.as_deref().map(|subject| self.lower(subject)).transpose()?;
        let thens = case.when_then_expr.iter().map(|(_, then)| &**then);
        let branches = coerce::unify(self.lower_all(thens.chain(case.else_expr.as_deref()))?)?;
        let mut branches = branches.into_iter();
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
        TypedExpr::case(operands)
    }

    fn call(&self, ScalarFunction { func, args }: &ScalarFunction) -> Result<TypedExpr> {
        match functions::ScalarFunction::named(func.name()) {
            Some(function) => function.lower(self.lower_all(args)?, &self.context.now),
            None if func.name() == FAILS => {
                TypedExpr::call(FAILS, vec![coerce::condition(self.lower(&args[0])?)?])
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

/// Returns a constant that was computed, and so has a nominal type of its own.
pub fn typed_literal(value: ScalarValue, nominal: &DataType) -> Expr {
    let metadata = BTreeMap::from([(NOMINAL_TYPE_KEY.to_owned(), nominal.to_string())]);
    Expr::Literal(value, Some(FieldMetadata::from(metadata)))
}

/// Returns what a column with this definition stands for. Unlike an integer literal, it has all the digits of its type.
pub fn as_column(definition: &Expr) -> Result<Expr> {
    match definition {
        Expr::Literal(value @ ScalarValue::Int64(Some(_)), None) => {
            Ok(typed_literal(value.clone(), &literal(value)?.nominal))
        }
        Expr::ScalarFunction(call)
            if call.name() == "long_literal"
                && let [Expr::Literal(value @ ScalarValue::Int64(_), None)] = &call.args[..] =>
        {
            Ok(typed_literal(value.clone(), &DataType::Int64))
        }
        _ => Ok(definition.clone()),
    }
}

fn count_nodes(count: &Cell<usize>, more: usize) -> Result<()> {
    count.set(count.get() + more);
    if count.get() > MAX_NODES { plan_err!("the query's expressions are too large") } else { Ok(()) }
}

pub fn within(name: &str, error: &datafusion_common::DataFusionError) -> datafusion_common::DataFusionError {
    plan_datafusion_err!("in {name}: {}", root_cause(error))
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

fn cast(operand: TypedExpr, to: &FieldRef, on_failure: OnFailure) -> Result<TypedExpr> {
    let cast = |operand, data_type: &DataType| match to.name().as_str() {
        WITHOUT_ZONE => coerce::cast_exactly(operand, data_type, on_failure),
        insert::TO_INSTANT_COLUMN => insert::lower_cast_to_instant(operand, data_type),
        insert::TO_COLUMN => insert::lower_cast(operand, data_type),
        _ => coerce::cast(operand, data_type, on_failure),
    };
    cast(coerce::round_for_cast(operand, to.data_type(), cast)?, to.data_type())
}

/// Evaluates a constant expression as a BIGINT. It refuses a fraction.
pub fn constant_integer(expr: &Expr, context: &Context) -> Result<Option<i64>> {
    whole_number(ExprLowerer::new(context, Arc::new(Schema::empty())).lower(expr)?)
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

pub fn check_size(expr: Expr) -> Result<Expr> {
    let mut nodes = 0;
    let mut pending = vec![(&expr, 1)];
    while let Some((node, depth)) = pending.pop() {
        nodes += 1;
        if nodes > MAX_NODES || depth > MAX_EXPRESSION_DEPTH {
            return plan_err!("an expression is too large once its aliases are written out");
        }
        node.apply_children(|child| {
            pending.push((child, depth + 1));
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(expr)
}
