//! A lowered expression, with its storage type and its nominal type.
//!
//! Tidewater stores some values in a wider type than Spark does: `1` is a BIGINT, and a sum of integers is a
//! DECIMAL(38, 0). But Spark's rules depend on the type, which decides how many decimal places a quotient
//! has, and whether it is a decimal at all. So each expression also carries its *nominal* type, which is the
//! one that Spark gives it. Nominal types decide the value, and *storage* types only add range.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, TimeUnit};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::Operator;

use crate::clock::Clock;
use crate::rules;
use tidewater_expr::budget;
use tidewater_expr::compile::compile;
use tidewater_expr::kernels::Kernel;
use tidewater_expr::{Literal, Operation, ScalarExpr, SerializedType};
use tidewater_nested::{MAX_DEPTH, depth};

/// Aliases, BETWEEN and COALESCE repeat their operands, so a short text can make a vast expression.
pub const MAX_NODES: usize = 50_000;

pub const DURATION: DataType = DataType::Duration(TimeUnit::Microsecond);
/// The nominal type of a duration that was made from days. Its whole days are added to an instant by the calendar, and
/// not as 24 hours each. In UTC that is the same, so the type is not used there.
pub const CALENDAR_DURATION: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
/// The nominal type of a length of time that was made both from such days and from elapsed time. Its [`KindOfRows`] may
/// tell the two apart. At a fixed offset from UTC the type is not used.
pub const MIXED_DURATION: DataType = DataType::Interval(IntervalUnit::DayTime);

/// The low bits of a [tagged](TypedExpr::tagged) duration, and their values.
const TAG_BITS: i64 = 2;
const ELAPSED_TAG: i64 = 0;
const CALENDAR_TAG: i64 = 1;
const UNKNOWN_TAG: i64 = 2;

/// Says in which rows a [`MIXED_DURATION`] has days of the calendar, and in which it is elapsed time.
#[derive(Clone)]
pub struct KindOfRows {
    pub is_calendar: TypedExpr,
    /// Whether `is_calendar` is NULL in some rows because their length is a sum of both kinds.
    pub may_be_unknown: bool,
}

#[derive(Clone)]
pub struct TypedExpr {
    pub scalar: ScalarExpr,
    /// The type of the values that `scalar` gives.
    pub storage: DataType,
    pub nominal: DataType,
    /// The number of digits of an integer literal. Combined with a decimal, it has only this precision.
    pub literal_digits: Option<u8>,
    /// Whether this sum of intervals had hours before they were carried to days. A date plus it is still a timestamp.
    /// In the Spark dialect, a duration has this if Spark's type of it is known to have a unit smaller than days.
    pub had_hours: bool,
    /// Whether this number is computed from `extract(second FROM t)`, which has six decimal places in Spark and none here.
    pub has_seconds: bool,
    /// Whether this decimal is computed from a quotient, whose number of places is only a rule of typing.
    pub is_quotient: bool,
    /// Whether this is a column only because a cast or a function left it unchanged. It then has no [text](crate::file_text).
    pub is_converted: bool,
    /// Whether this string is of DuckDB's type JSON, whose casts read its content.
    pub is_json: bool,
    /// Read it through [`Clock::of`].
    pub clock: Option<Clock>,
    /// The nominal type of the durations in a nested value. See [`crate::parts`].
    pub nominal_of_parts: Option<DataType>,
    /// Only a [`MIXED_DURATION`] has this. A column keeps it only if it is [tagged](Self::tagged).
    pub kind: Option<Box<KindOfRows>>,
    pub nodes: usize,
}

impl TypedExpr {
    fn new(scalar: ScalarExpr, storage: DataType, nodes: usize) -> Self {
        Self {
            scalar,
            nominal: rules::nominal_type(&storage),
            storage,
            literal_digits: None,
            had_hours: false,
            has_seconds: false,
            is_quotient: false,
            is_converted: false,
            is_json: false,
            clock: None,
            nominal_of_parts: None,
            kind: None,
            nodes,
        }
    }

    pub fn column(position: usize, storage: &DataType) -> Self {
        Self::new(ScalarExpr::Column(position), storage.clone(), 1)
    }

    pub fn constant(value: impl Into<ScalarValue>) -> Result<Self> {
        let value = value.into();
        Ok(Self::new(ScalarExpr::Literal(Literal::new(&value)?), value.data_type(), 1))
    }

    pub fn null(data_type: &DataType) -> Result<Self> {
        Self::constant(ScalarValue::try_from(data_type)?)
    }

    /// Compiles the operation as a worker will, so that what cannot be compiled is refused here.
    ///
    /// Constants are folded. One that fails is left alone, since a CASE may keep every row from it.
    pub fn apply(operation: Operation, operands: Vec<Self>) -> Result<Self> {
        let nodes = 1 + operands.iter().map(|operand| operand.nodes).sum::<usize>();
        if nodes > MAX_NODES {
            return plan_err!(
                "an expression is too large: it may have {MAX_NODES} operators, constants and column references"
            );
        }
        // Placeholder columns replace the computed operands, so that those are not compiled again at each
        // level.
        let mut fields = Vec::new();
        let placeholders = operands.iter().map(|operand| match &operand.scalar {
            ScalarExpr::Literal(_) => operand.scalar.clone(),
            _ => {
                fields.push(Field::new("", operand.storage.clone(), true));
                ScalarExpr::Column(fields.len() - 1)
            }
        });
        let shallow = ScalarExpr::Apply(operation.clone(), placeholders.collect());
        let input = Arc::new(Schema::new(fields));
        let compiled = compile(&shallow, &input)?;
        let storage = compiled.data_type(&input)?;
        if depth(&storage) > MAX_DEPTH {
            return plan_err!("a value is nested more than {MAX_DEPTH} deep");
        }
        let fold = || {
            let options = RecordBatchOptions::new().with_row_count(Some(1));
            let row = RecordBatch::try_new_with_options(input.clone(), Vec::new(), &options)?;
            budget::reset(budget::SLICE_BYTES);
            Self::constant(ScalarValue::try_from_array(&compiled.evaluate(&row)?.into_array(1)?, 0)?)
        };
        let has_seconds = storage.is_numeric() && operands.iter().any(|operand| operand.has_seconds);
        let is_quotient = storage.is_decimal() && operands.iter().any(|operand| operand.is_quotient);
        if input.fields().is_empty()
            && let Ok(folded) = fold()
        {
            return Ok(Self { has_seconds, is_quotient, ..folded });
        }
        let operands = operands.into_iter().map(|operand| operand.scalar).collect();
        Ok(Self {
            has_seconds,
            is_quotient,
            ..Self::new(ScalarExpr::Apply(operation, operands), storage, nodes)
        })
    }

    /// Applies Arrow's operator without any coercion of the operands.
    pub fn binary(self, operator: Operator, right: Self) -> Result<Self> {
        Self::apply(Operation::Binary(operator.to_string()), vec![self, right])
    }

    pub fn call(name: &str, operands: Vec<Self>) -> Result<Self> {
        Self::apply(Operation::Call(name.into()), operands)
    }

    pub fn through(self, kernel: Kernel) -> Result<Self> {
        Self::call(kernel.name(), vec![self])
    }

    pub fn cast(self, to: &DataType) -> Result<Self> {
        match self.storage == *to {
            true => {
                let Self { has_seconds, is_quotient, is_json, .. } = self;
                Ok(Self {
                    has_seconds,
                    is_quotient,
                    is_json,
                    ..Self::new(self.scalar, self.storage, self.nodes)
                })
            }
            false if crate::spark::rules::is_lenient_cast(&self.storage, to) => {
                crate::spark::rules::lenient_cast(self, to)
            }
            false => Self::apply(Operation::Cast(SerializedType(to.clone())), vec![self]),
        }
    }

    pub fn with_nominal(self, nominal: DataType) -> Self {
        Self { nominal, literal_digits: None, ..self }
    }

    /// Takes the nominal type of the value that this was computed from, and with it the meaning of a duration's days.
    pub fn with_nominal_of(self, origin: &Self) -> Self {
        Self {
            kind: origin.kind.clone(),
            is_json: origin.is_json,
            ..self.with_nominal(origin.nominal.clone())
        }
    }

    /// Takes what the types do not say from the values among which this one is picked.
    pub fn picked_from(self, values: &Self) -> Self {
        let Self { has_seconds, is_quotient, is_converted, is_json, clock, .. } = *values;
        Self {
            has_seconds,
            is_quotient,
            is_converted,
            is_json,
            clock,
            nominal_of_parts: values.nominal_of_parts.clone(),
            ..self
        }
    }

    pub fn converted(self) -> Self {
        Self { is_converted: matches!(self.scalar, ScalarExpr::Column(_)), ..self }
    }

    pub fn mixed(self, kind: Option<KindOfRows>) -> Self {
        Self { kind: kind.map(Box::new), ..self.with_nominal(MIXED_DURATION) }
    }

    pub fn is_mixed(&self) -> bool {
        self.nominal == MIXED_DURATION && self.storage != MIXED_DURATION
    }

    /// Packs a mixed duration and its kind into one integer, so that both fit one column. The length decides the order.
    pub fn tagged(mut self) -> Result<Self> {
        if !self.is_mixed() || self.storage != DURATION {
            return Ok(self);
        }
        let mut tag = Self::constant(UNKNOWN_TAG)?;
        if let Some(KindOfRows { is_calendar, .. }) = self.kind.take().map(|kind| *kind) {
            let is_elapsed = is_calendar.clone().negated_if(true)?;
            let [calendar, elapsed] = [CALENDAR_TAG, ELAPSED_TAG].map(Self::constant);
            tag = Self::case(vec![is_calendar, calendar?, is_elapsed, elapsed?, tag])?;
        }
        let length =
            self.cast(&DataType::Int64)?.binary(Operator::Multiply, Self::constant(1_i64 << TAG_BITS)?)?;
        Ok(length.binary(Operator::Plus, tag)?.mixed(None))
    }

    /// Undoes [`Self::tagged`]. Both leave any other value as it is.
    pub fn untagged(self) -> Result<Self> {
        if !self.is_mixed() || self.storage != DataType::Int64 {
            return Ok(self);
        }
        let tag = self.clone().binary(Operator::BitwiseAnd, Self::constant((1_i64 << TAG_BITS) - 1)?)?;
        let is_known = tag.clone().binary(Operator::NotEq, Self::constant(UNKNOWN_TAG)?)?;
        let is_calendar =
            Self::case(vec![is_known, tag.binary(Operator::Eq, Self::constant(CALENDAR_TAG)?)?])?;
        let length = self.binary(Operator::BitwiseShiftRight, Self::constant(TAG_BITS)?)?.cast(&DURATION)?;
        Ok(length.mixed(Some(KindOfRows { is_calendar, may_be_unknown: true })))
    }

    /// Builds a CASE from pairs of a condition and a result, and perhaps a last result. All results have one type.
    pub fn case(operands: Vec<Self>) -> Result<Self> {
        let last = operands.last().expect("a CASE has a result");
        let nominal = last.nominal.clone();
        let kind = last.is_mixed().then(|| Self::kind_in_case(&operands)).flatten();
        let is_json = operands.iter().any(|it| it.is_json);
        let chosen = Self::apply(Operation::Case, operands)?.with_nominal(nominal);
        Ok(Self { kind: kind.map(Box::new), is_json, ..chosen })
    }

    /// Chooses among the results' kinds by the same conditions.
    pub fn kind_in_case(operands: &[Self]) -> Option<KindOfRows> {
        let mut choices = Vec::new();
        let mut may_be_unknown = false;
        for branch in operands.chunks(2) {
            let (result, condition) = branch.split_last().expect("a chunk is not empty");
            let kind = result.kind.as_deref()?;
            may_be_unknown |= kind.may_be_unknown;
            choices.extend(condition.iter().chain([&kind.is_calendar]).cloned());
        }
        // If this is too large, the duration can still be returned or compared.
        Some(KindOfRows { is_calendar: Self::apply(Operation::Case, choices).ok()?, may_be_unknown })
    }

    pub fn negated_if(self, is_negated: bool) -> Result<Self> {
        if is_negated { Self::apply(Operation::Not, vec![self]) } else { Ok(self) }
    }

    /// Normalizes the value so that Arrow compares it by SQL's rules.
    pub fn comparable(self) -> Result<Self> {
        let is_float = |leaf: &&DataType| matches!(leaf, DataType::Float32 | DataType::Float64);
        match tidewater_nested::leaves(&self.storage).iter().any(is_float) {
            true => Self::apply(Operation::Canonical, vec![self]),
            false => Ok(self),
        }
    }

    /// The value, if this is a constant.
    pub fn value(&self) -> Option<ScalarValue> {
        match &self.scalar {
            ScalarExpr::Literal(literal) => literal.value().ok(),
            _ => None,
        }
    }

    pub fn text(&self) -> Option<String> {
        self.value()?.try_as_str()?.map(str::to_owned)
    }

    /// Whether this comes from a difference of dates, which is an interval in Spark. It is stored as a number
    /// of days, so that it can also be summed, or compared with a number.
    pub fn is_days(&self) -> bool {
        self.storage.is_numeric() && self.nominal == DURATION
    }

    /// Turns days into a plain number, and leaves all else as it is.
    pub fn days_as_number(self) -> Self {
        if self.is_days() { Self::new(self.scalar, self.storage, self.nodes) } else { self }
    }
}
