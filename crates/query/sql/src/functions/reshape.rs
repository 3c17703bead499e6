//! Builds a nested value anew from its parts, where no cast can do that.

use arrow::datatypes::{DataType, FieldRef};
use datafusion_common::{Result, ScalarValue};
use tidewater_nested::{children, leaves};

use super::arrays::null_where_null;
use super::lambdas::transform;
use super::{maps, structs};
use crate::typed::TypedExpr;

/// Puts the fields of each struct in the order that they have in `like`, if it has the same names.
pub fn in_order_of(value: TypedExpr, like: &DataType) -> Result<TypedExpr> {
    fn is_out_of_order(own: &DataType, like: &DataType) -> bool {
        let differs = |(at, (from, wanted)): (usize, (usize, &FieldRef))| {
            at != from || is_out_of_order(children(own)[from].data_type(), wanted.data_type())
        };
        sources(own, like).is_some_and(|all| all.into_iter().zip(children(like)).enumerate().any(differs))
    }
    if is_out_of_order(&value.storage, like) { rebuilt(value, like, in_order_of) } else { Ok(value) }
}

/// A part without a type is stored as an integer. This takes that type away again, wherever the `original` type had none.
pub fn untyped_like(value: TypedExpr, original: &DataType) -> Result<TypedExpr> {
    match original {
        DataType::Null => TypedExpr::constant(ScalarValue::Null),
        DataType::List(_) | DataType::Struct(_) if has_untyped_part(original) => {
            rebuilt(value, original, untyped_like)
        }
        _ => Ok(value),
    }
}

pub fn has_untyped_part(data_type: &DataType) -> bool {
    leaves(data_type).into_iter().any(DataType::is_null)
}

/// For each child of `like`, the position of the one that `own` has for it.
fn sources(own: &DataType, like: &DataType) -> Option<Vec<usize>> {
    let count = children(like).len();
    if std::mem::discriminant(own) != std::mem::discriminant(like) || children(own).len() != count {
        return None;
    }
    let by_name = children(like).iter().map(|it| Some(structs::field_named(own, it.name())?.0));
    Some(by_name.collect::<Option<_>>().unwrap_or_else(|| (0..count).collect()))
}

fn rebuilt(
    value: TypedExpr,
    like: &DataType,
    of_part: fn(TypedExpr, &DataType) -> Result<TypedExpr>,
) -> Result<TypedExpr> {
    let Some(sources) = sources(&value.storage, like) else { return Ok(value) };
    let of_elements = |list, at: usize| transform(list, |it, _| of_part(it, children(like)[at].data_type()));
    let whole = match like {
        DataType::List(_) => of_elements(value.clone(), 0)?,
        DataType::Map(..) => {
            let [keys, values] = [0, 1].map(|at| of_elements(maps::part(value.clone(), at)?, at));
            maps::of_arrays(keys?, values?)?
        }
        _ => {
            let names = sources.iter().map(|&at| children(&value.storage)[at].name().clone()).collect();
            let fields = sources.iter().zip(children(like));
            let fields =
                fields.map(|(&at, like)| of_part(structs::field(value.clone(), at)?, like.data_type()));
            null_where_null(
                std::slice::from_ref(&value),
                structs::of(names, fields.collect::<Result<_>>()?)?,
            )?
        }
    };
    Ok(whole.picked_from(&value))
}
