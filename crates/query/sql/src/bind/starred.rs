//! Finds the types of the computed structs that a select list expands with `.*`.
//!
//! Types are known only after binding, which needs the names of the fields. So the SELECT's FROM is first planned by itself.

use arrow::datatypes::DataType;
use datafusion_common::Result;
use datafusion_sql::sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind};

use super::Binder;
use super::scope::{Scope, parts_of};
use crate::deferred;
use crate::parse::parse_query;
use crate::translate::Translator;

impl Binder<'_> {
    /// `scope` has the columns of the SELECT's FROM, which has been bound.
    pub(super) fn type_starred_columns(&self, select: &ast::Select, scope: &mut Scope) -> Result<()> {
        for item in &select.projection {
            let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) = item
            else {
                continue;
            };
            let parts = parts_of(name);
            if scope.visible(&parts).next().is_none()
                && let Some((starred, _)) = self.expressions(scope).own_column(&parts)?
                && starred.data_type.is_none()
            {
                let starred = starred.expr.clone();
                let data_type = self.type_of(&starred, &select.from)?;
                let readers = scope.columns.iter_mut().filter(|it| it.expr == starred);
                readers.for_each(|it| it.data_type = Some(data_type.clone()));
            }
        }
        Ok(())
    }

    fn type_of(&self, column: &ast::Expr, from: &[ast::TableWithJoins]) -> Result<DataType> {
        let select_from = |value: ast::Expr, from: &[ast::TableWithJoins]| -> Result<ast::Query> {
            let mut query = parse_query("SELECT 1 AS value")?;
            let ast::SetExpr::Select(select) = &mut *query.body else { unreachable!("it is a SELECT") };
            select.projection = vec![SelectItem::ExprWithAlias { expr: value, alias: "value".into() }];
            select.from = from.to_vec();
            Ok(query)
        };
        // It may read the tables of the enclosing queries.
        let mut query = select_from(column.clone(), from)?;
        for from in self.outer_tables.iter().rev() {
            query = select_from(ast::Expr::Subquery(query.into()), from)?;
        }
        query.with = (!self.ctes.is_empty()).then(|| ast::With {
            with_token: ast::helpers::attached_token::AttachedToken::empty(),
            recursive: false,
            cte_tables: self.ctes.iter().map(|cte| (*cte.bound).clone()).collect(),
        });
        super::name_tests(self.context, &mut query)?;
        let plan = deferred::expand(self.context.plan_query(query)?)?;
        Translator::new(self.context, &|_| Some(None)).type_of_only_column(&plan)
    }
}
