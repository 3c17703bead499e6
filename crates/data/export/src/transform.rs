//! Partition values that are computed from a column, by the [transforms](https://iceberg.apache.org/spec/#partition-transforms)
//! of Iceberg. The column itself stays in the files.
//!
//! A date, a time or a decimal becomes the integer that stores it, so that every value has an exact text.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array, StringArray};
use arrow::compute::kernels::temporal::{DatePart, date_part};
use arrow::compute::{binary, cast};
use arrow::datatypes::{DataType, Decimal128Type, Field, Int32Type, Int64Type, TimeUnit};
use arrow::error::ArrowError;

/// The keys of a computed column's metadata.
const SOURCE: &str = "tidewater.source_column";
const TRANSFORM: &str = "tidewater.transform";
const UNSCALED: DataType = DataType::Decimal128(38, 0);
const MICROSECONDS_PER_HOUR: i64 = 3_600_000_000;

/// Describes a column that follows the result's own, and is computed from the one at the position `source`. `transform` is
/// like `day` or `bucket[16]`. Returns `None` if that does not apply to the type.
pub fn computed_column(name: &str, source: usize, source_type: &DataType, transform: &str) -> Option<Field> {
    let computed = apply(&arrow::array::new_empty_array(source_type), transform).ok()?;
    let metadata = [(SOURCE, source.to_string()), (TRANSFORM, transform.into())];
    Some(Field::new(name, computed.data_type().clone(), true).with_metadata(metadata))
}

/// `columns` are the result's, with the output's types.
pub(crate) fn compute(columns: &[ArrayRef], field: &Field) -> Result<ArrayRef, ArrowError> {
    let source =
        field.metadata().get(SOURCE).and_then(|position| columns.get(position.parse::<usize>().ok()?));
    let missing = || ArrowError::SchemaError(format!("the result has no column for {}", field.name()));
    let (source, transform) = source.zip(field.metadata().get(TRANSFORM)).ok_or_else(missing)?;
    apply(source, transform)
}

fn apply(source: &ArrayRef, transform: &str) -> Result<ArrayRef, ArrowError> {
    use DataType::{Binary, Boolean, Date32, Decimal128, Int32, Int64, Time64, Timestamp, Utf8};
    let unknown = || ArrowError::ComputeError(format!("{} has no {transform}", source.data_type()));
    let (name, width) = match transform.trim_end_matches(']').split_once('[') {
        Some((name, width)) => (name, width.parse::<i32>().ok().filter(|&it| it > 0).ok_or_else(unknown)?),
        None => (transform, 1),
    };
    let plain: ArrayRef = match source.data_type() {
        Int32 | Date32 | Time64(TimeUnit::Microsecond) | Timestamp(TimeUnit::Microsecond, _) => {
            cast(source, &Int64)?
        }
        Decimal128(..) => Arc::new(source.as_primitive::<Decimal128Type>().clone().with_data_type(UNSCALED)),
        _ => source.clone(),
    };
    let integers = || plain.as_primitive::<Int64Type>();
    let divided = |divisor: i64| -> ArrayRef {
        Arc::new(integers().unary::<_, Int64Type>(|it| it.div_euclid(divisor)))
    };
    let truncate = |value: i128, least: i128| match value - value.rem_euclid(width.into()) {
        truncated if truncated >= least => Ok(truncated),
        _ => Err(ArrowError::ComputeError(format!("its {transform} does not fit a {}", source.data_type()))),
    };
    Ok(match (name, source.data_type()) {
        ("identity", _) if matches!(plain.data_type(), Boolean | Int64 | Utf8 | Decimal128(..)) => plain,
        ("bucket", _) if matches!(plain.data_type(), Int64 | Utf8 | Binary | Decimal128(..)) => {
            Arc::new(buckets(&plain, width)?)
        }
        ("hour", Timestamp(TimeUnit::Microsecond, _)) => divided(MICROSECONDS_PER_HOUR),
        ("day", Timestamp(TimeUnit::Microsecond, _)) => divided(24 * MICROSECONDS_PER_HOUR),
        ("day", Date32) => plain,
        ("month", _) => Arc::new(months(&apply(source, "day")?)?),
        ("year", _) => {
            Arc::new(months(&apply(source, "day")?)?.unary::<_, Int64Type>(|it| it.div_euclid(12)))
        }
        ("truncate", Int32 | Int64) => {
            let least = if *source.data_type() == Int32 { i32::MIN.into() } else { i64::MIN };
            Arc::new(integers().try_unary::<_, Int64Type, _>(|it| {
                Ok::<_, ArrowError>(truncate(it.into(), least.into())? as i64)
            })?)
        }
        ("truncate", &Decimal128(precision, _)) => {
            let least = 1 - 10_i128.pow(precision.into());
            let values: Decimal128Array =
                plain.as_primitive::<Decimal128Type>().try_unary(|it| truncate(it, least))?;
            Arc::new(values.with_data_type(UNSCALED))
        }
        ("truncate", Utf8) => {
            let end = |text: &str| text.char_indices().nth(width as usize).map_or(text.len(), |(at, _)| at);
            Arc::new(StringArray::from_iter(
                plain.as_string::<i32>().iter().map(|it| it.map(|text| &text[..end(text)])),
            ))
        }
        _ => return Err(unknown()),
    })
}

/// Converts days since 1970 to months since then.
fn months(days: &ArrayRef) -> Result<Int64Array, ArrowError> {
    let dates = cast(&cast(days, &DataType::Int32)?, &DataType::Date32)?;
    let years = date_part(&dates, DatePart::Year)?;
    if years.null_count() > days.null_count() {
        return Err(ArrowError::ComputeError("a date is too remote to have a month".into()));
    }
    let months = date_part(&dates, DatePart::Month)?;
    let since_1970 = |year: i32, month: i32| i64::from((year - 1970) * 12 + month - 1);
    binary(years.as_primitive::<Int32Type>(), months.as_primitive::<Int32Type>(), since_1970)
}

fn buckets(values: &ArrayRef, count: i32) -> Result<Int64Array, ArrowError> {
    let bucket = |mut bytes: &[u8]| {
        let hash = murmur3::murmur3_32(&mut bytes, 0).expect("reading memory cannot fail");
        i64::from((hash.cast_signed() & i32::MAX) % count)
    };
    // A decimal is hashed in as few bytes as hold it with its sign.
    let of_decimal =
        |it: i128| bucket(&it.to_be_bytes()[((it ^ it >> 127).leading_zeros() as usize - 1) / 8..]);
    Ok(match values.data_type() {
        DataType::Int64 => values.as_primitive::<Int64Type>().unary(|it| bucket(&it.to_le_bytes())),
        DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().unary(of_decimal),
        _ => cast(values, &DataType::Binary)?.as_binary::<i32>().iter().map(|it| it.map(bucket)).collect(),
    })
}

#[test]
fn hashes_are_those_of_the_specification() {
    let decimal = Decimal128Array::from(vec![1420]).with_precision_and_scale(4, 2).unwrap();
    let cases: [(ArrayRef, i32); 3] = [
        (Arc::new(Int64Array::from(vec![34])), 2017239379),
        (Arc::new(decimal), -500754589),
        (Arc::new(StringArray::from(vec!["iceberg"])), 1210000089),
    ];
    for (value, hash) in cases {
        let bucket = apply(&value, &format!("bucket[{}]", i32::MAX)).unwrap();
        assert_eq!(bucket.as_primitive::<Int64Type>().value(0), i64::from(hash & i32::MAX));
    }
}

#[test]
fn a_truncated_value_must_fit_its_type() {
    let decimal = |unscaled| Decimal128Array::from(vec![unscaled]).with_precision_and_scale(3, 1).unwrap();
    let cases: [(ArrayRef, bool); 4] = [
        (Arc::new(decimal(-990)), true),
        (Arc::new(decimal(-991)), false),
        (Arc::new(arrow::array::Int32Array::from(vec![i32::MIN])), false),
        (Arc::new(Int64Array::from(vec![i64::MIN])), false),
    ];
    for (value, fits) in cases {
        assert_eq!(apply(&value, "truncate[10]").is_ok(), fits, "{value:?}");
    }
}
