//! The order of the columns after USING or NATURAL in the Spark dialect, in which the keys come first even in `t.*`.

use datafusion_common::Result;
use datafusion_sql::sqlparser::ast::{self, JoinConstraint, SelectItem};

use super::scope::{Scope, ScopeColumn};
use crate::parse::refuse;
use crate::spark::rules::is_spark;

/// Takes the scope after a join, and the two sides of each of its keys. A table's keys that `*` no longer shows come first, and
/// then its other keys. In each group, those of the latest join lead. The order of `*` stays as it is.
pub fn put_keys_first(joined: &mut Scope, keys: &[[ast::Expr; 2]]) {
    let shown = Vec::from_iter(joined.visible(&[]).map(|(_, it)| it.expr.clone()));
    let (mut own_keys, others): (Vec<_>, Vec<_>) =
        std::mem::take(&mut joined.columns).into_iter().partition(|it| it.is_merged);
    own_keys.sort_by_key(|it: &ScopeColumn| {
        (shown.contains(&it.expr), keys.iter().position(|pair| pair.contains(&it.expr)).unwrap_or(keys.len()))
    });
    joined.columns = [own_keys, others].concat();
}

/// Spark would put the keys before the columns of the tables that precede the comma.
pub fn refuse_star_across_comma(select: &ast::Select) -> Result<()> {
    let has_keys = |join: &ast::Join| {
        matches!(
            crate::wildcards::join_constraint(join),
            Some(JoinConstraint::Using(_) | JoinConstraint::Natural)
        )
    };
    refuse(&[(
        is_spark()
            && select.projection.iter().any(|it| matches!(it, SelectItem::Wildcard(_)))
            && select.from.iter().skip(1).flat_map(|from| &from.joins).any(has_keys),
        "* with USING or NATURAL after a comma; write CROSS JOIN in the comma's place",
    )])
}
