//! The columns that an expression can see.

use arrow::datatypes::DataType;
use datafusion_common::{Result, plan_datafusion_err, plan_err};
use datafusion_sql::sqlparser::ast::{self, Ident};

use super::relation_name::RelationName;
use crate::context::Context;
use crate::functions::structs::field_named;

/// A column of a table or a query.
#[derive(Clone, Default)]
pub struct OutputColumn {
    /// The name by which SQL refers to it.
    pub name: String,
    /// The name by which DataFusion's plan refers to it.
    pub id: String,
    /// Whether it has its name only from a call without parentheses, such as `current_date`. It does not hide that function.
    pub is_named_by_call: bool,
    /// Its length, if it is compared as a [`CHAR`](super::chars).
    pub char_length: Option<usize>,
    /// The type of the table's column that it passes on. The binder does not know the type of a computed column.
    pub data_type: Option<DataType>,
    /// Whether it only repeats [a field of a struct](tidewater_nested::is_field_of_struct). No name finds it but through that struct.
    pub is_field: bool,
    /// Whether it repeats a part of a column that is no such struct, as JSON text is. Its own name finds it, but `*` does not.
    pub is_hidden: bool,
}

#[derive(Clone)]
pub struct ScopeColumn {
    /// The name or alias of its table. A column that USING has merged has none.
    pub relation: Option<RelationName>,
    pub name: String,
    /// The bound expression that reads it.
    pub expr: ast::Expr,
    /// Whether USING has merged it with another, so that it must now be qualified.
    pub is_merged: bool,
    /// Whether `*` leaves it out, because it is a second name for another column.
    pub is_hidden: bool,
    /// This and the rest are as in [`OutputColumn`].
    pub is_named_by_call: bool,
    pub data_type: Option<DataType>,
    pub is_field: bool,
}

/// The column with which a dotted name starts, and the parts of the name that remain.
pub type Found<'s, 'p> = (&'s ScopeColumn, &'p [Ident]);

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

pub fn parts_of(name: &ast::ObjectName) -> Vec<Ident> {
    name.0.iter().filter_map(|part| part.as_ident().cloned()).collect()
}

pub fn dotted(parts: &[Ident]) -> String {
    Vec::from_iter(parts.iter().map(|part| part.value.as_str())).join(".")
}

impl Scope {
    /// `relation` is the name in SQL, and `relation_id` the one in DataFusion's plan.
    pub fn of_relation(
        context: &Context,
        relation: Option<&RelationName>,
        relation_id: Option<&str>,
        columns: &[OutputColumn],
    ) -> Self {
        let scope_column = |column: &OutputColumn| ScopeColumn {
            relation: relation.cloned(),
            name: column.name.clone(),
            expr: match relation_id {
                Some(relation_id) => {
                    ast::Expr::CompoundIdentifier(vec![quoted(relation_id), quoted(&column.id)])
                }
                None => ast::Expr::Identifier(quoted(&column.id)),
            },
            is_merged: false,
            is_hidden: column.is_hidden || column.name == crate::functions::spark::FILE_NAME_COLUMN,
            is_named_by_call: column.is_named_by_call,
            data_type: column.data_type.clone(),
            is_field: column.is_field,
        };
        let scope = Self { columns: columns.iter().map(scope_column).collect() };
        for (column, bound) in columns.iter().zip(&scope.columns) {
            if let Some(length) = column.char_length {
                context.declare_char(bound.expr.clone(), length);
            }
        }
        scope
    }

    /// The columns of the relations that a qualifier names. Without one, they are those that need none.
    pub fn visible<'a>(&'a self, qualifier: &[Ident]) -> impl Iterator<Item = (usize, &'a ScopeColumn)> {
        let is_visible = move |it: &ScopeColumn| match qualifier {
            _ if it.is_field => false,
            [] => !it.is_merged,
            _ => it.relation.as_ref().is_some_and(|relation| relation.is_named_by(qualifier)),
        };
        self.columns.iter().enumerate().filter(move |(_, column)| is_visible(column))
    }

    /// Finds a column by its name in any case. Within one table, the exact spelling wins.
    pub fn position(&self, qualifier: &[Ident], name: &str) -> Result<Option<usize>> {
        let mut matches =
            Vec::from_iter(self.visible(qualifier).filter(|(_, it)| is_same_name(&it.name, name)));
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

    /// Like [`Self::position`], but also finds the only listed field of this name, such as `user.id`.
    pub fn position_for_using(&self, name: &str) -> Result<Option<usize>> {
        let is_it = |(_, it): &(usize, &ScopeColumn)| it.is_field && is_same_name(&it.name, name);
        Ok(match Vec::from_iter(self.columns.iter().enumerate().filter(is_it))[..] {
            [(field, _)] => self.position(&[], name)?.or(Some(field)),
            _ => self.position(&[], name)?,
        })
    }

    /// Reads a name as a relation's, and then one of its columns'. As in Spark, the longest qualifier wins.
    pub fn find_qualified<'p>(&self, parts: &'p [Ident]) -> Result<Option<Found<'_, 'p>>> {
        let mut lengths = (1..parts.len().min(RelationName::MAX_PARTS + 1)).rev();
        lengths.find_map(|length| self.find(&parts[..length], &parts[length..]).transpose()).transpose()
    }

    /// Finds the column with which a name starts. A column's own name may have dots, as `Sepal.Length` does.
    pub fn find<'p>(&self, qualifier: &[Ident], parts: &'p [Ident]) -> Result<Option<Found<'_, 'p>>> {
        let mut found: Option<Found> = None;
        for length in 1..=parts.len() {
            let Some(position) = self.position(qualifier, &dotted(&parts[..length]))? else { continue };
            let column = &self.columns[position];
            // Without quotes, a field wins over a column that is named like it. Only such a column reaches a key inside JSON text.
            let is_in_text = |whole: &DataType| {
                let start = found.map_or(0, |(_, fields)| parts.len() - fields.len());
                let step = |parent: &mut &DataType, field: &Ident| {
                    *parent = field_named(parent, &field.value)?.1.data_type();
                    Some(parent.is_string())
                };
                parts[start..length - 1].iter().scan(whole, step).any(|is_text| is_text)
            };
            match found.map(|(shorter, fields)| (&shorter.data_type, &fields[0].value)) {
                Some((None, field)) => {
                    return plan_err!(
                        "{} may mean the column \"{}\" or a field: quote the column, or write the field as ['{field}']",
                        dotted(parts),
                        column.name
                    );
                }
                Some((Some(whole), field)) if field_named(whole, field).is_some() && !is_in_text(whole) => {}
                _ => found = Some((column, &parts[length..])),
            }
        }
        Ok(found)
    }

    pub fn named(&self, name: &Ident) -> Result<Option<&ScopeColumn>> {
        Ok(self.position(&[], &name.value)?.map(|position| &self.columns[position]))
    }

    /// The column that a bound expression is, if it is one.
    pub fn column_of(&self, bound: &ast::Expr) -> Option<&ScopeColumn> {
        self.columns.iter().find(|column| column.expr == *bound)
    }

    /// Steps from a struct to its fields for as long as its table lists them, so that a scan reads only the last.
    pub fn narrow<'s, 'p>(&'s self, (column, fields): Found<'s, 'p>) -> Found<'s, 'p> {
        match fields.first().and_then(|field| self.listed_field(column, field)) {
            Some(listed) => self.narrow((listed, &fields[1..])),
            None => (column, fields),
        }
    }

    pub fn listed_field(&self, parent: &ScopeColumn, name: &Ident) -> Option<&ScopeColumn> {
        let (_, field) = field_named(parent.data_type.as_ref()?, &name.value)?;
        let ast::Expr::CompoundIdentifier(ids) = &parent.expr else { return None };
        let path = format!("{}.{}", ids[1].value, field.name());
        let is_beside =
            |it: &ScopeColumn| matches!(&it.expr, ast::Expr::CompoundIdentifier(own) if own[0] == ids[0]);
        let listed =
            self.columns.iter().filter(|it| it.is_field && is_beside(it) && is_same_name(&it.name, &path));
        listed.min_by_key(|it| it.name != path)
    }

    /// A column that wins over this function without parentheses.
    pub fn hiding(&self, function: &Ident) -> Option<&ScopeColumn> {
        self.visible(&[])
            .map(|(_, it)| it)
            .find(|it| !it.is_named_by_call && is_same_name(&it.name, &function.value))
    }

    pub fn unknown_column(&self, name: &str) -> datafusion_common::DataFusionError {
        let names = Vec::from_iter(self.visible(&[]).map(|(_, column)| column.name.as_str()));
        match names.is_empty() {
            true => plan_datafusion_err!(
                "unknown column \"{name}\"; the query has no FROM, or its table is empty and has no columns"
            ),
            false => plan_datafusion_err!("unknown column \"{name}\"; the columns are {}", names.join(", ")),
        }
    }
}
