//! Functions of numbers.

use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::Operation;
use tidewater_expr::kernels::{self, Kernel};

use super::Call;
use crate::coerce::{self, argument};
use crate::operators::{self, binary};
use crate::rules::{self, Digits, Parameter};
use crate::typed::{DURATION, TypedExpr};

pub(super) fn negative(call: Call) -> Result<TypedExpr> {
    let [value] = &call.args[..] else { return call.mismatch() };
    operators::negative(value.clone())
}

pub(super) fn positive(call: Call) -> Result<TypedExpr> {
    let [value] = &call.args[..] else { return call.mismatch() };
    Ok(value.clone().with_nominal(value.nominal.clone()))
}

/// The suffix of `1L`.
pub(super) fn long_literal(call: Call) -> Result<TypedExpr> {
    let [value @ TypedExpr { literal_digits: Some(_), .. }] = &call.args[..] else { return call.mismatch() };
    Ok(TypedExpr { nominal: DataType::Int64, ..value.clone() })
}

pub(super) fn abs(mut call: Call) -> Result<TypedExpr> {
    let [value] = &call.args[..] else { return call.mismatch() };
    let nominal = value.nominal.clone();
    call.args[0] = crate::spark::rules::to_34_digits(value.clone(), false)?;
    Ok(call.by_kernel()?.with_nominal(nominal))
}

pub(super) fn div(call: Call) -> Result<TypedExpr> {
    let [left, right] = &call.args[..] else { return call.mismatch() };
    binary(left.clone(), Operator::IntegerDivide, right.clone())
}

/// DuckDB's `//` truncates only a quotient of integers. Those of 64 bits or more can be decimals here.
pub(super) fn integer_divide(call: Call) -> Result<TypedExpr> {
    if call
        .args
        .iter()
        .any(|it| it.nominal.is_decimal() && !matches!(it.nominal, DataType::Decimal128(19.., 0)))
    {
        return plan_err!(
            "// takes whole numbers, because it does not truncate decimals in DuckDB: write div(a, b) or a / b"
        );
    }
    div(call)
}

/// Moves a negative remainder up by the divisor.
pub(super) fn pmod(call: Call) -> Result<TypedExpr> {
    let [dividend, divisor] = &call.args[..] else { return call.mismatch() };
    let modulo = |value| binary(value, Operator::Modulo, divisor.clone());
    let remainder = modulo(dividend.clone())?;
    let is_negative = binary(remainder.clone(), Operator::Lt, TypedExpr::constant(0i8)?)?;
    let [moved, kept] =
        coerce::unify_pair(modulo(binary(remainder.clone(), Operator::Plus, divisor.clone())?)?, remainder)?;
    let nominal = kept.nominal.clone();
    Ok(TypedExpr::apply(Operation::Case, vec![is_negative, moved, kept])?.with_nominal(nominal))
}

/// Calls a kernel of our own that takes so many doubles.
pub(super) fn of_doubles(call: Call, kernel: Kernel, count: usize) -> Result<TypedExpr> {
    match call.types() == vec![DataType::Float64; count] {
        true => TypedExpr::call(kernel.name(), call.args),
        false => call.mismatch(),
    }
}

pub(super) fn logarithm(call: Call) -> Result<TypedExpr> {
    if !call.types().iter().all(DataType::is_floating) {
        return call.mismatch();
    }
    let args = call.args.iter().map(|value| value.clone().through(kernels::IF_POSITIVE));
    call.with(args.collect::<Result<_>>()?).by_kernel()
}

pub(super) fn log(call: Call) -> Result<TypedExpr> {
    match call.args.len() {
        1 => plan_err!(
            "log(x) is the natural logarithm in Spark and has base 10 in DuckDB: write ln(x) or log10(x)"
        ),
        _ => logarithm(call),
    }
}

pub(super) fn isnan(call: Call) -> Result<TypedExpr> {
    call.by_kernel()?.binary(Operator::IsNotDistinctFrom, TypedExpr::constant(true)?)
}

pub(super) fn nanvl(call: Call) -> Result<TypedExpr> {
    if call.types() == [DataType::Float32, DataType::Float32] {
        return call.by_kernel();
    }
    let doubles = call.args.iter().map(|value| argument(value.clone(), Parameter::Double));
    call.with(doubles.collect::<Result<_>>()?).by_kernel()
}

pub(super) fn width_bucket(mut call: Call) -> Result<TypedExpr> {
    if let [bounded @ .., _] = &mut call.args[..]
        && bounded.iter().all(|it| coerce::is_length_of_time(&it.storage))
    {
        for length in bounded {
            let duration = match length.storage {
                DataType::Interval(_) => length.clone().through(kernels::INTERVAL_LENGTH)?,
                _ => length.clone().cast(&DURATION)?,
            };
            *length = duration.cast(&DataType::Int64)?.cast(&DataType::Float64)?;
        }
    }
    // The kernel would convert anything to a number.
    if call.types() != [DataType::Float64, DataType::Float64, DataType::Float64, DataType::Int64] {
        return plan_err!("width_bucket takes three numbers or three intervals, and a number of buckets");
    }
    call.args[3] = call.args[3].clone().cast(&DataType::Int32)?;
    call.by_kernel()
}

/// `round`, `ceil`, `floor` or `trunc`.
pub(super) fn round(call: Call) -> Result<TypedExpr> {
    let call = Call { args: call.args.into_iter().map(TypedExpr::days_as_number).collect(), ..call };
    match call.args.first().map(|value| &value.storage) {
        Some(storage) if storage.is_floating() => round_float(call),
        Some(storage) if let Some(digits) = Digits::of(storage) => round_exact(call, digits),
        _ => call.by_kernel(),
    }
}

fn round_float(mut call: Call) -> Result<TypedExpr> {
    let value = call.args[0].clone();
    match (call.name, call.args.len()) {
        ("round", 1 | 2) => {
            call.args.resize(2, TypedExpr::constant(0i64)?);
            TypedExpr::call(kernels::ROUND_FLOAT.name(), call.args)?.cast(&value.storage)
        }
        ("ceil" | "floor", 1) => call.by_kernel()?.through(kernels::SATURATE),
        // DataFusion scales by a power of ten. As in DuckDB, the value is kept if that overflows.
        ("trunc", 2) if call.args[1].storage == DataType::Int64 => {
            call.args[1] = call.args[1].clone().cast(&DataType::Int32)?;
            call.args[0] = value.clone().cast(&DataType::Float64)?;
            let truncated = call.by_kernel()?.cast(&value.storage)?;
            let infinity = TypedExpr::constant(f64::INFINITY)?.cast(&truncated.storage)?;
            let overflows =
                TypedExpr::call("abs", vec![truncated.clone()])?.binary(Operator::GtEq, infinity)?;
            let kept = value.cast(&truncated.storage)?;
            TypedExpr::apply(Operation::Case, vec![overflows, kept, truncated])
        }
        _ => call.by_kernel(),
    }
}

/// Rounds an integer or a decimal that has these digits.
fn round_exact(mut call: Call, digits: Digits) -> Result<TypedExpr> {
    let name = call.name;
    let TypedExpr { storage, nominal, .. } = call.args[0].clone();
    let places = match call.args.get(1).map(TypedExpr::value) {
        None => Some(0),
        Some(Some(ScalarValue::Int64(Some(places)))) => i32::try_from(places).ok(),
        Some(_) => None,
    };
    let rounded = match (name, call.args.len()) {
        // DataFusion goes through a double, which changes integers above 2^53.
        ("ceil" | "floor", 1) if nominal.is_integer() => {
            let storage = rules::wider_type(&rules::nominal_type(&storage), &DataType::Int64)
                .expect("both are numbers");
            return Ok(call.args.remove(0).cast(&storage)?.with_nominal(DataType::Int64));
        }
        (_, 1) if nominal.is_integer() => call.args.remove(0),
        _ => {
            // The extra digit is for a carry.
            call.args[0] = call.args[0].clone().cast(&digits.rounded(digits.scale).data_type())?;
            match (name, places) {
                ("round", Some(0..)) if call.args.len() <= 2 => call.args.remove(0),
                _ => call.by_kernel()?,
            }
        }
    };
    let result_type = |operand: &DataType| match (operand, places) {
        (DataType::Decimal128(_, 0), _) if name != "round" => operand.clone(),
        (DataType::Decimal128(..), _) => {
            let digits = Digits::of(operand).expect("it is a decimal");
            digits.rounded(places.unwrap_or(digits.scale)).data_type()
        }
        _ => operand.clone(),
    };
    Ok(rounded.cast(&result_type(&rules::nominal_type(&storage)))?.with_nominal(result_type(&nominal)))
}

/// Its value depends on the types that Spark gives the arguments.
pub(super) fn hash(call: Call) -> Result<TypedExpr> {
    let in_microseconds = |leaf: &DataType| match leaf {
        DataType::Timestamp(_, zone) => {
            DataType::Timestamp(arrow::datatypes::TimeUnit::Microsecond, zone.clone())
        }
        other => other.clone(),
    };
    let as_in_spark = |value: &TypedExpr| {
        let value = crate::coerce::as_duration(value.clone())?;
        let nominal = tidewater_nested::map_leaves(&value.nominal, &in_microseconds);
        value.cast(&nominal)?.comparable()
    };
    let [_, ..] = call.args[..] else { return call.mismatch() };
    TypedExpr::call(call.name, call.args.iter().map(as_in_spark).collect::<Result<_>>()?)
}

/// Of a number, this is DuckDB's `trunc`. Of a date, it is Spark's.
pub(super) fn trunc(call: Call) -> Result<TypedExpr> {
    use crate::coerce::argument;
    use crate::rules::Parameter::{Date, Integer, Number};
    let unit = call.args.get(1).and_then(TypedExpr::text).map(|unit| unit.to_lowercase());
    let unit = match unit.as_deref().filter(|_| call.args.len() == 2) {
        Some("year" | "yyyy" | "yy") => "year",
        Some("month" | "mon" | "mm") => "month",
        Some(unit @ ("quarter" | "week")) => unit,
        _ if call.args.first().is_some_and(|it| it.storage.is_temporal()) => {
            return plan_err!("trunc of a date takes 'year', 'quarter', 'month' or 'week'");
        }
        _ => {
            let parameters = [Number].into_iter().chain(std::iter::repeat(Integer));
            let args = call.args.iter().cloned().zip(parameters).map(|(value, it)| argument(value, it));
            return round(call.with(args.collect::<Result<_>>()?));
        }
    };
    let midnight = argument(call.args[0].clone(), Date)?.cast(&crate::rules::TIMESTAMP)?;
    TypedExpr::call("date_trunc", vec![TypedExpr::constant(unit)?, midnight])?.cast(&DataType::Date32)
}

pub(super) fn bitmap_count(call: Call) -> Result<TypedExpr> {
    match &call.types()[..] {
        [bitmap] if bitmap.is_binary() || bitmap.is_null() => call.by_kernel(),
        _ => call.mismatch(),
    }
}

/// With a number of places, the result is a decimal, as in Spark.
pub(super) fn floor_or_ceil(call: Call) -> Result<TypedExpr> {
    let [value, places] = &call.args[..] else { return round(call) };
    let Some(ScalarValue::Int64(Some(count @ -37..=38))) = places.value() else {
        return plan_err!("the number of places of {} must be a constant from -37 to 38", call.name);
    };
    let value = match value.storage {
        DataType::Decimal128(..) => value.clone(),
        DataType::Float32 => {
            coerce::cast(value.clone(), &DataType::Decimal128(14, 7), coerce::OnFailure::Error)?
        }
        DataType::Float64 => {
            coerce::cast(value.clone(), &DataType::Decimal128(30, 15), coerce::OnFailure::Error)?
        }
        _ if value.storage.is_integer() || value.storage.is_null() => {
            value.clone().cast(&DataType::Decimal128(20, 0))?
        }
        _ => return call.mismatch(),
    };
    let (zeros, scale) = ((-count).max(0) as u8, count.max(0) as u8);
    let unit = ScalarValue::Decimal128(Some(10_i128.pow(zeros.into())), (zeros + 1).max(scale), scale as i8);
    let nearest = round(Call { name: "round", ..call.with(vec![value.clone(), places.clone()]) })?;
    let DataType::Decimal128(precision, scale) = nearest.storage else { return call.mismatch() };
    let result = DataType::Decimal128(precision.max(zeros + 1), scale);
    let (is_beyond, back) =
        if call.name == "floor" { (Operator::Gt, Operator::Minus) } else { (Operator::Lt, Operator::Plus) };
    let stepped = binary(nearest.clone(), back, TypedExpr::constant(unit)?)?.cast(&result)?;
    TypedExpr::case(vec![binary(nearest.clone(), is_beyond, value)?, stepped, nearest.cast(&result)?])
}

fn null_if(condition: TypedExpr, value: TypedExpr) -> Result<TypedExpr> {
    TypedExpr::case(vec![coerce::condition(condition)?, TypedExpr::null(&value.storage)?, value])
}

/// It is NULL unless the result is a BIGINT.
pub(super) fn factorial(call: Call) -> Result<TypedExpr> {
    let [number] = &call.args[..] else { return call.mismatch() };
    let beyond = |side, bound: i64| binary(number.clone(), side, TypedExpr::constant(bound)?);
    let is_outside = binary(beyond(Operator::Lt, 0)?, Operator::Or, beyond(Operator::Gt, 20)?)?;
    call.with(vec![null_if(is_outside, number.clone())?]).by_kernel()
}

/// A divisor of zero and an overflow give NULL. An operand that fails still fails the query.
pub(super) fn try_divide(call: Call) -> Result<TypedExpr> {
    let [dividend, divisor] = &call.args[..] else { return call.mismatch() };
    let divisor = &match crate::spark::rules::is_spark() {
        true => coerce::narrow_literal(divisor.clone(), dividend)?,
        false => divisor.clone(),
    };
    let zero =
        if divisor.storage.is_string() { TypedExpr::constant(0f64)? } else { TypedExpr::constant(0i64)? };
    let nonzero = null_if(binary(divisor.clone(), Operator::Eq, zero)?, divisor.clone())?;
    let quotient = binary(dividend.clone(), Operator::Divide, nonzero)?;
    if !matches!(quotient.nominal, DataType::Decimal128(arrow::datatypes::DECIMAL128_MAX_PRECISION, _)) {
        return Ok(quotient);
    }
    let fails = |value: &TypedExpr| {
        TypedExpr::call(
            tidewater_expr::FAILS,
            vec![TypedExpr::apply(Operation::IsNull, vec![value.clone()])?],
        )
    };
    let has_operands = fails(dividend)?.binary(Operator::Or, fails(divisor)?)?.negated_if(true)?;
    null_if(has_operands.binary(Operator::And, fails(&quotient)?)?, quotient)
}
