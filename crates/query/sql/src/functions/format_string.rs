//! Spark's `format_string`, for a constant format with Java's commonest conversions: `%s`, `%d`, `%x` and `%f`.

use arrow::datatypes::DataType::*;
use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::Operation;

use super::Call;
use crate::operators::binary;
use crate::spark::rules::replaced;
use crate::typed::TypedExpr;

const DEFAULT_PLACES: i8 = 6;

/// One `%…` of a format.
struct Conversion<'a> {
    flags: &'a str,
    width: i64,
    places: Option<i8>,
    kind: char,
}

impl<'a> Conversion<'a> {
    /// Takes the text after a `%`, and also returns what follows the conversion.
    fn parse(text: &'a str) -> Option<(Self, &'a str)> {
        let (options, rest) = text.split_at(text.find(|it: char| it.is_ascii_alphabetic() || it == '%')?);
        let (flags, numbers) =
            options.split_at(options.find(|it| !"-0".contains(it)).unwrap_or(options.len()));
        let (width, places) =
            numbers.split_once('.').map_or((numbers, None), |(width, places)| (width, Some(places)));
        let number =
            |digits: &str| digits.parse::<u8>().ok().filter(|&it| it < 100 && !digits.starts_with('+'));
        let places = places
            .map(|it| number(it).filter(|&it| it <= 18).ok_or(()))
            .transpose()
            .ok()?
            .map(u8::cast_signed);
        let width = if width.is_empty() { flags.is_empty().then_some(0)? } else { number(width)?.into() };
        (flags.len() <= 1).then_some((Self { flags, width, places, kind: rest.chars().next()? }, &rest[1..]))
    }

    fn apply(&self, value: TypedExpr) -> Result<Option<TypedExpr>> {
        let text = match (self.kind, &value.nominal, self.places) {
            ('s', Utf8 | Boolean | Null | Float32 | Float64 | Decimal128(_, ..=6), None)
                if self.flags != "0" =>
            {
                value.cast(&Utf8)?
            }
            ('s', nominal, None) if nominal.is_integer() && self.flags != "0" => value.cast(&Utf8)?,
            ('d', nominal, None) if nominal.is_integer() => value.cast(&Utf8)?,
            ('x', Int64, None) => TypedExpr::call("to_hex", vec![value.cast(&Int64)?])?.cast(&Utf8)?,
            ('x', Int32, None) => {
                let unsigned = value
                    .cast(&Int64)?
                    .binary(Operator::BitwiseAnd, TypedExpr::constant(i64::from(u32::MAX))?)?;
                TypedExpr::call("to_hex", vec![unsigned])?.cast(&Utf8)?
            }
            ('f', Float32 | Float64, places) => fixed(value, places.unwrap_or(DEFAULT_PLACES))?,
            _ => return Ok(None),
        };
        // A precision also cuts the word for NULL.
        let null = TypedExpr::constant(&"null"[..self.places.map_or(4, |it| it.min(4) as usize)])?;
        let is_null = TypedExpr::apply(Operation::IsNull, vec![text.clone()])?;
        let padded = if self.flags == "0" { self.with_zeros(text)? } else { self.with_spaces(text)? };
        TypedExpr::case(vec![is_null, self.with_spaces(null)?, padded]).map(Some)
    }

    fn filling(&self, text: &TypedExpr, character: &str) -> Result<TypedExpr> {
        // Java counts a character beyond 16 bits twice.
        let units = replaced(text.clone(), r"[\x{10000}-\x{10FFFF}]", "..")?;
        let length = TypedExpr::call("character_length", vec![units])?;
        let missing = binary(TypedExpr::constant(self.width)?, Operator::Minus, length)?;
        TypedExpr::call("repeat", vec![TypedExpr::constant(character)?, missing])?.cast(&Utf8)
    }

    fn with_spaces(&self, text: TypedExpr) -> Result<TypedExpr> {
        match (self.width, self.flags) {
            (0, _) => Ok(text),
            (_, "-") => joined(text.clone(), self.filling(&text, " ")?),
            _ => joined(self.filling(&text, " ")?, text),
        }
    }

    /// The zeros come after the sign.
    fn with_zeros(&self, number: TypedExpr) -> Result<TypedExpr> {
        replaced(joined(self.filling(&number, "0")?, number)?, r"\A(0*)-", "-$1")
    }
}

fn joined(left: TypedExpr, right: TypedExpr) -> Result<TypedExpr> {
    binary(left, Operator::StringConcat, right)
}

/// Java rounds the shortest digits of a float half up, and keeps the sign of what is rounded to zero. A number that no
/// decimal holds fails.
fn fixed(value: TypedExpr, places: i8) -> Result<TypedExpr> {
    let _ansi = crate::spark::rules::strictly();
    let value = if value.storage == Float32 { value.cast(&Float64)? } else { value };
    let text = value.cast(&Utf8)?;
    let rounded = text.clone().cast(&Decimal128(38, places))?;
    let digits = TypedExpr::call("abs", vec![rounded])?.cast(&Utf8)?;
    let is_negative = TypedExpr::call("starts_with", vec![text, TypedExpr::constant("-")?])?;
    TypedExpr::case(vec![is_negative, joined(TypedExpr::constant("-")?, digits.clone())?, digits])
}

pub(super) fn lower(call: Call) -> Result<TypedExpr> {
    let mut values = call.args.into_iter();
    let Some(format) = values.next().and_then(|it| it.text()) else {
        return plan_err!("the format of {} must be a constant", call.name);
    };
    let mut result = TypedExpr::constant("")?;
    let mut rest = format.as_str();
    while let Some((before, after)) = rest.split_once('%') {
        let unsupported = || not_impl_err!("the conversion at '%{after:.8}', for this value,");
        let Some((conversion, after)) = Conversion::parse(after) else { return unsupported() };
        let text = match (conversion.kind, conversion.width, conversion.places) {
            ('%', 0, None) => Some(TypedExpr::constant("%")?),
            ('n', 0, None) => Some(TypedExpr::constant("\n")?),
            _ => values.next().map(|value| conversion.apply(value)).transpose()?.flatten(),
        };
        let Some(text) = text else { return unsupported() };
        result = joined(joined(result, TypedExpr::constant(before)?)?, text)?;
        rest = after;
    }
    joined(result, TypedExpr::constant(rest)?)
}
