//! What the parts of a nested value keep of their meaning, since they have no nominal types of their own.

use arrow::datatypes::DataType;
use tidewater_nested::leaves;

use crate::clock::Clock;
use crate::coerce::{has_calendar_days, is_elapsed};
use crate::time_zone;
use crate::typed::{CALENDAR_DURATION, DURATION, MIXED_DURATION, TypedExpr};

/// The nominal type that all the durations in these values have together, if the session's zone makes that matter.
pub fn nominal_of_durations<'a>(values: impl IntoIterator<Item = &'a TypedExpr>) -> Option<DataType> {
    let own = |value: &TypedExpr| match &value.storage {
        _ if time_zone::is_fixed_offset() => None,
        nested if nested.is_nested() => {
            leaves(nested).contains(&&DURATION).then(|| value.nominal_of_parts.clone().unwrap_or(DURATION))
        }
        _ if value.is_mixed() => Some(MIXED_DURATION),
        _ if has_calendar_days(value) => Some(CALENDAR_DURATION),
        _ => is_elapsed(value).then_some(DURATION),
    };
    values.into_iter().filter_map(own).reduce(|one, other| if one == other { one } else { MIXED_DURATION })
}

/// Tells a nested result what its durations mean. Also tells a duration that was taken from a nested operand.
pub fn with_durations_of(operands: &[TypedExpr], result: TypedExpr) -> TypedExpr {
    if result.storage.is_nested() {
        return TypedExpr { nominal_of_parts: nominal_of_durations(operands), ..result };
    }
    match nominal_of_durations(operands.iter().filter(|it| it.storage.is_nested())) {
        Some(nominal) if result.storage == DURATION => result.with_nominal(nominal),
        _ => result,
    }
}

/// Gives a part the meaning that it has in the whole.
pub fn as_part_of(whole: &TypedExpr, part: TypedExpr) -> TypedExpr {
    Clock::of_all([whole]).given_to(with_durations_of(std::slice::from_ref(whole), part))
}
