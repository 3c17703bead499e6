//! The columns that an expression can see.

use datafusion_common::{Result, plan_datafusion_err, plan_err};
use datafusion_sql::sqlparser::ast::{self, Ident};

use crate::context::Context;

/// A column of a table or a query.
#[derive(Clone)]
pub struct OutputColumn {
    /// The name by which SQL refers to it.
    pub name: String,
    /// The name by which DataFusion's plan refers to it.
    pub id: String,
    /// Whether it has its name only from a call without parentheses, such as `current_date`. It does not hide that function.
    pub is_named_by_call: bool,
    /// Its length, if it is compared as a [`CHAR`](super::chars).
    pub char_length: Option<usize>,
}

#[derive(Clone)]
pub struct ScopeColumn {
    /// The name or alias of its table. A column that USING has merged has none.
    pub relation: Option<String>,
    pub name: String,
    /// The bound expression that reads it.
    pub expr: ast::Expr,
    /// Whether USING has merged it with another, so that it must now be qualified.
    pub is_merged: bool,
    /// Whether `*` leaves it out, because it repeats a part of another column.
    pub is_hidden: bool,
    /// As in [`OutputColumn`].
    pub is_named_by_call: bool,
}

#[derive(Clone, Default)]
pub struct Scope {
    pub columns: Vec<ScopeColumn>,
}

pub fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

pub fn is_same_name(one: &str, other: &str) -> bool {
    one.chars().flat_map(char::to_lowercase).eq(other.chars().flat_map(char::to_lowercase))
}

impl ScopeColumn {
    pub fn belongs_to(&self, relation: &str) -> bool {
        self.relation.as_ref().is_some_and(|own| is_same_name(own, relation))
    }
}

impl Scope {
    /// `relation` is the name in SQL, and `relation_id` the one in DataFusion's plan.
    pub fn of_relation(
        context: &Context,
        relation: Option<&str>,
        relation_id: Option<&str>,
        columns: &[OutputColumn],
    ) -> Self {
        let scope_column = |column: &OutputColumn| ScopeColumn {
            relation: relation.map(String::from),
            name: column.name.clone(),
            expr: match relation_id {
                Some(relation_id) => {
                    ast::Expr::CompoundIdentifier(vec![quoted(relation_id), quoted(&column.id)])
                }
                None => ast::Expr::Identifier(quoted(&column.id)),
            },
            is_merged: false,
            is_hidden: false,
            is_named_by_call: column.is_named_by_call,
        };
        let scope = Self { columns: columns.iter().map(scope_column).collect() };
        for (column, bound) in columns.iter().zip(&scope.columns) {
            if let Some(length) = column.char_length {
                context.declare_char(bound.expr.clone(), length);
            }
        }
        scope
    }

    /// The columns of one relation, or those that need no qualifier.
    pub fn visible<'a>(
        &'a self,
        relation: Option<&'a str>,
    ) -> impl Iterator<Item = (usize, &'a ScopeColumn)> {
        let is_visible = move |it: &ScopeColumn| relation.map_or(!it.is_merged, |name| it.belongs_to(name));
        self.columns.iter().enumerate().filter(move |(_, column)| is_visible(column))
    }

    /// Finds a column by its name in any case. Within one table, the exact spelling wins.
    pub fn position(&self, relation: Option<&str>, name: &str) -> Result<Option<usize>> {
        let mut matches =
            Vec::from_iter(self.visible(relation).filter(|(_, it)| is_same_name(&it.name, name)));
        let is_one_relation = matches.iter().all(|(_, it)| it.relation == matches[0].1.relation);
        if is_one_relation && matches.iter().any(|(_, it)| it.name == name) {
            matches.retain(|(_, it)| it.name == name);
        }
        if matches.len() > 1 {
            let full_name = |(_, column): &(usize, &ScopeColumn)| match &column.relation {
                Some(relation) => format!("{relation}.{}", column.name),
                None => column.name.clone(),
            };
            let candidates = Vec::from_iter(matches.iter().map(full_name)).join(", ");
            return plan_err!("\"{name}\" could mean any of the columns {candidates}");
        }
        Ok(matches.first().map(|(position, _)| *position))
    }

    /// Resolves a name with any number of dots. It may start with a table's name, and end with fields of a
    /// struct, which a table lists as columns such as `address.city`.
    pub fn find(&self, parts: &[Ident]) -> Result<Option<&ScopeColumn>> {
        let path = |parts: &[Ident]| Vec::from_iter(parts.iter().map(|part| part.value.as_str())).join(".");
        let prefix = [crate::parse::CATALOG, crate::parse::SCHEMA];
        for skipped in 0..=prefix.len().min(parts.len().saturating_sub(2)) {
            let is_prefix =
                is_same_name(&path(&parts[..skipped]), &prefix[prefix.len() - skipped..].join("."));
            if let [relation, rest @ ..] = &parts[skipped..]
                && is_prefix
                && !rest.is_empty()
                && let Some(position) = self.position(Some(&relation.value), &path(rest))?
            {
                return Ok(Some(&self.columns[position]));
            }
        }
        Ok(self.position(None, &path(parts))?.map(|position| &self.columns[position]))
    }

    /// A column that wins over this function without parentheses.
    pub fn hiding(&self, function: &Ident) -> Option<&ScopeColumn> {
        self.visible(None)
            .map(|(_, it)| it)
            .find(|it| !it.is_named_by_call && is_same_name(&it.name, &function.value))
    }

    pub fn unknown_column(&self, name: &str) -> datafusion_common::DataFusionError {
        let names = Vec::from_iter(self.visible(None).map(|(_, column)| column.name.as_str()));
        match names.is_empty() {
            true => plan_datafusion_err!(
                "unknown column \"{name}\"; the query has no FROM, or its table is empty and has no columns"
            ),
            false => plan_datafusion_err!("unknown column \"{name}\"; the columns are {}", names.join(", ")),
        }
    }
}
