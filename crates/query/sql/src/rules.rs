//! Spark's type rules in ANSI mode, as tables. See `AnsiTypeCoercion` and `DecimalPrecision` in Spark.
//!
//! They apply to nominal types, which [`crate::typed`] explains.

use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, TimeUnit};
use datafusion_expr::Operator;
use datafusion_expr::type_coercion::binary::comparison_coercion;
use tidewater_nested::{children, combine, depth, map_leaves};

pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
const MAX_PRECISION: i32 = DECIMAL128_MAX_PRECISION as i32;
/// A result with too many digits loses decimal places, but keeps at least this many.
pub const MIN_REDUCED_SCALE: i32 = 6;

/// The type in which Spark reads a column of this type.
pub fn nominal_type(storage: &DataType) -> DataType {
    match storage {
        UInt8 => Int16,
        UInt16 => Int32,
        UInt32 => Int64,
        UInt64 => Decimal128(20, 0),
        Null | Decimal256(..) => storage.clone(),
        _ if depth(storage) > 0 => map_leaves(storage, &nominal_type),
        _ => tidewater_expr::types::logical(storage).unwrap_or_else(|| storage.clone()),
    }
}

/// Whether a table's column has a nested type that cannot be read, such as a variant. Only a query that needs it is refused.
pub fn is_unreadable(data_type: &DataType) -> bool {
    data_type.is_nested() && tidewater_expr::types::logical(data_type).is_none()
}

pub fn has_nanoseconds(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, _))
}

/// The type to which two values are cast, to compare them or to choose one of them.
pub fn wider_type(left: &DataType, right: &DataType) -> Option<DataType> {
    match (left, right) {
        (Null, nested) | (nested, Null) if nested.is_nested() => return Some(nested.clone()),
        (List(_), List(_)) | (Map(..), Map(..)) | (Struct(_), Struct(_)) if depth(left) > 0 => {
            return combine(left, right, &wider_type);
        }
        _ if left.is_nested() || right.is_nested() => return None,
        _ if let Some(by_mode) = crate::spark::rules::wider_type(left, right) => return by_mode,
        _ => {}
    }
    let in_order = |left: &DataType, right: &DataType| {
        let fine = |unit: &TimeUnit| TimeUnit::Microsecond.max(*unit);
        Some(match (left, right) {
            _ if left == right => left.clone(),
            (Null, other) | (other, Null) => other.clone(),
            (Utf8, other) if other.is_integer() => Int64,
            (Utf8 | Float32 | Float64, other) if other.is_numeric() => Float64,
            (Utf8 | Date32, Timestamp(unit, zone)) => Timestamp(fine(unit), zone.clone()),
            (Utf8 | Interval(_), Duration(unit)) => Duration(fine(unit)),
            (Utf8, other) => other.clone(),
            (Timestamp(unit, zone), Timestamp(other_unit, other_zone)) => {
                Timestamp(*unit.max(other_unit), zone.clone().or(other_zone.clone()))
            }
            _ if left.is_integer() && right.is_integer() => {
                std::cmp::max_by_key(left, right, |it| it.primitive_width()).clone()
            }
            _ => Digits::of(left)?.union(Digits::of(right)?).cut_to_fit(0).data_type(),
        })
    };
    let is_mixed = |number: &DataType, time: &DataType| number.is_numeric() && time.is_temporal();
    if is_mixed(left, right) || is_mixed(right, left) {
        return None;
    }
    // The types that Spark lacks, such as TIME, follow DataFusion.
    in_order(left, right).or_else(|| in_order(right, left)).or_else(|| comparison_coercion(left, right))
}

/// Finds a field whose name is not that of the field in its place. One that is named after its position, as in `row(1, 2)`, fits any.
pub fn renamed_field<'a>(from: &'a DataType, to: &'a DataType) -> Option<[&'a str; 2]> {
    let are_structs = matches!((from, to), (DataType::Struct(_), DataType::Struct(_)));
    (1..).zip(children(from).iter().zip(children(to))).find_map(|(number, (found, wanted))| {
        let fits =
            [wanted.name().to_lowercase(), format!("col{number}")].contains(&found.name().to_lowercase());
        match are_structs && !fits {
            true => Some([found.name().as_str(), wanted.name()]),
            false => renamed_field(found.data_type(), wanted.data_type()),
        }
    })
}

/// The digits of an integer or a decimal. An intermediate result may have more than a decimal allows.
#[derive(Clone, Copy, PartialEq)]
pub struct Digits {
    pub whole: i32,
    pub scale: i32,
}

impl Digits {
    pub fn of(data_type: &DataType) -> Option<Self> {
        let (precision, scale) = match nominal_type(data_type) {
            Int8 => (3, 0),
            Int16 => (5, 0),
            Int32 => (10, 0),
            Int64 => (20, 0),
            Decimal128(precision, scale) => (i32::from(precision), i32::from(scale)),
            _ => return None,
        };
        Some(Self { whole: precision - scale, scale })
    }

    pub fn union(self, other: Self) -> Self {
        Self { whole: self.whole.max(other.whole), scale: self.scale.max(other.scale) }
    }

    /// The result of an operator, before it is made to fit.
    pub fn exact_result(self, operator: Operator, right: Self) -> Self {
        let both = self.union(right);
        match operator {
            Operator::Multiply => {
                Self { whole: self.whole + right.whole + 1, scale: self.scale + right.scale }
            }
            Operator::Divide => Self {
                whole: self.whole + right.scale,
                scale: MIN_REDUCED_SCALE.max(self.scale + right.whole + right.scale + 1),
            },
            Operator::Modulo => Self { whole: self.whole.min(right.whole), ..both },
            _ => Self { whole: both.whole + 1, ..both },
        }
    }

    pub fn result(self, operator: Operator, right: Self) -> Self {
        self.exact_result(operator, right).cut_to_fit(MIN_REDUCED_SCALE)
    }

    /// The result of rounding to so many decimal places.
    pub fn rounded(self, places: i32) -> Self {
        let whole = (self.whole + 1).max(1i32.saturating_sub(places));
        Self { whole: whole.min(MAX_PRECISION), scale: self.scale.min(places.max(0)) }
    }

    pub fn fits(self) -> bool {
        self.whole + self.scale <= MAX_PRECISION
    }

    fn cut_to_fit(self, min_scale: i32) -> Self {
        Self { scale: self.scale.min((MAX_PRECISION - self.whole).max(min_scale)), ..self }
    }

    /// Returns the decimal type. If there are too many digits, it drops those before the point.
    pub fn data_type(self) -> DataType {
        Decimal128((self.whole + self.scale).clamp(1, MAX_PRECISION) as u8, self.scale as i8)
    }
}

/// What a function expects of an argument. Any other value that Spark would cast to it is cast.
#[derive(Clone, Copy, PartialEq)]
pub enum Parameter {
    /// A string, or binary.
    Text,
    Integer,
    Double,
    /// Any number. A string becomes a DOUBLE.
    Number,
    /// A date or a time. A string becomes a TIMESTAMP.
    Time,
    /// A string or a timestamp becomes a DATE.
    Date,
    Any,
}

impl Parameter {
    /// The type to cast an argument to, if any.
    pub fn target(self, argument: &DataType) -> Option<DataType> {
        let is_open = matches!(argument, Utf8 | Null);
        match self {
            Self::Text if *argument != Binary => Some(Utf8),
            Self::Integer if is_open || argument.is_numeric() => Some(Int64),
            Self::Double if is_open || argument.is_numeric() => Some(Float64),
            Self::Number if is_open => Some(Float64),
            Self::Date if is_open || matches!(argument, Timestamp(..)) => Some(Date32),
            Self::Time if is_open => Some(TIMESTAMP),
            _ => None,
        }
    }
}
