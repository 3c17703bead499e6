//! Decides what a name in an expression means.
//!
//! The start of the name is looked up in each scope, from the innermost outwards: first as a relation and one of its columns, and
//! then as a column. A select list's aliases come after its own scope. Only then are the other parts read as fields.
//!
//! A column without fields does not hide an enclosing query's table, as in `scans.depot = depot.id`. The type of a computed
//! column is not known yet, so lowering makes that choice for it.

use arrow::datatypes::DataType;
use datafusion_common::{Result, plan_err};
use datafusion_sql::sqlparser::ast::{self, Ident};

use super::expr::{ExprBinder, Item};
use super::rewrite::{call_of, string};
use super::scope::{Found, Scope, dotted, is_same_name, quoted};
use super::search::find_node;
use crate::functions::structs::{FIELD_OR, field_named, has_fields};
use crate::parse::MAX_EXPRESSION_DEPTH;

/// No tokenizer makes a name with this quote.
const DEFAULT_QUOTE: char = '[';

/// DEFAULT as a column's new value, which is NULL. As in Spark, a column of that name wins.
pub fn column_default() -> ast::Expr {
    ast::Expr::Identifier(Ident::with_quote(DEFAULT_QUOTE, "default"))
}

pub struct Resolved<'a> {
    pub expr: ast::Expr,
    /// The entry of the select list that it repeats.
    pub alias: Option<&'a Item>,
}

/// One reading of a name: a bound value, and the fields to take from it.
struct Reading {
    value: ast::Expr,
    fields: Vec<Ident>,
}

impl Reading {
    fn of(scope: &Scope, (column, parts): Found) -> Self {
        let path = column.data_type.as_ref().and_then(|whole| path_in(whole, parts));
        let (column, fields) = scope.narrow((column, path.as_deref().unwrap_or(parts)));
        Self { value: column.expr.clone(), fields: fields.to_vec() }
    }
}

/// Groups the parts of a name into the fields of a type. A field's own name may have dots, as `http.method` does.
fn path_in(data_type: &DataType, parts: &[Ident]) -> Option<Vec<Ident>> {
    if parts.is_empty() || !matches!(data_type, DataType::Struct(_)) {
        return (parts.is_empty() || has_fields(data_type)).then(|| parts.to_vec());
    }
    (1..=parts.len()).find_map(|length| {
        let name = dotted(&parts[..length]);
        let rest = path_in(field_named(data_type, &name)?.1.data_type(), &parts[length..])?;
        Some([vec![quoted(&name)], rest].concat())
    })
}

impl<'a> ExprBinder<'a> {
    pub fn resolve(&self, written: &[Ident], is_in_aggregate: bool) -> Result<Resolved<'a>> {
        if written.len() > MAX_EXPRESSION_DEPTH {
            return plan_err!("a name has more than {MAX_EXPRESSION_DEPTH} parts");
        }
        let parts = self.with_fields_apart(written);
        let (mut readings, alias) = self.readings(&parts, is_in_aggregate)?;
        let Some(Reading { value, fields }) = readings.pop() else {
            if written[0].quote_style == Some(DEFAULT_QUOTE) {
                return Ok(Resolved { expr: ast::Expr::value(ast::Value::Null), alias });
            }
            return Err(self.scope.unknown_column(&dotted(written)));
        };
        // The choice would also decide which query the aggregate belongs to.
        if is_in_aggregate && !readings.is_empty() {
            return plan_err!(
                "\"{}\" could start with a column or with an enclosing query's table: give that table another alias",
                dotted(written)
            );
        }
        let key = |field: &Ident| string(&field.value);
        let mut expr = fields
            .iter()
            .try_fold(value, |value, field| self.defer(call_of("subscript", [value, key(field)])))?;
        for Reading { value, fields } in readings.into_iter().rev() {
            expr = self.defer(call_of(FIELD_OR, [expr, value].into_iter().chain(fields.iter().map(key))))?;
        }
        Ok(Resolved { expr, alias })
    }

    /// The names of the fields that `parts.*` selects, if that is a struct of a table in FROM.
    pub fn field_names(&self, parts: &[Ident]) -> Result<Option<Vec<String>>> {
        let Some((column, fields)) = self.own_column(parts)? else { return Ok(None) };
        let step = |parent, field: &Ident| Some(field_named(parent, &field.value)?.1.data_type());
        Ok(match column.data_type.as_ref().and_then(|whole| fields.iter().try_fold(whole, step)) {
            Some(DataType::Struct(fields)) => Some(fields.iter().map(|it| it.name().clone()).collect()),
            _ => None,
        })
    }

    /// The column of this query's FROM with which a name starts.
    pub fn own_column<'p>(&self, parts: &'p [Ident]) -> Result<Option<Found<'a, 'p>>> {
        column_in(self.scope, parts)
    }

    fn scopes(&self) -> impl Iterator<Item = &'a Scope> {
        [self.scope].into_iter().chain(self.outer.iter().rev().copied())
    }

    /// Lists the readings of a name, from the innermost. Each but the last applies only if its value has fields.
    fn readings(&self, parts: &[Ident], is_in_aggregate: bool) -> Result<(Vec<Reading>, Option<&'a Item>)> {
        let first = &parts[0].value;
        let names_table = self.scopes().any(|scope| !matches!(scope.find_qualified(parts), Ok(None)));
        let gives_way =
            |known: &Option<DataType>| names_table && known.as_ref().is_some_and(|it| !has_fields(it));
        let mut readings = Vec::new();
        let mut alias = None;
        for (depth, scope) in self.scopes().enumerate() {
            if let Some(found) = scope.find_qualified(parts)? {
                let name = dotted(&parts[..parts.len() - found.1.len()]).to_lowercase();
                self.context.outer_names.borrow_mut().extend((depth > 0).then_some(name));
                readings.push(Reading::of(scope, found));
                break;
            }
            let mut namesakes = scope.visible(&[]).filter(|(_, it)| is_same_name(&it.name, first)).peekable();
            let is_passed = namesakes.peek().is_some() && namesakes.all(|(_, it)| gives_way(&it.data_type));
            let found = if is_passed { None } else { scope.find(&[], parts)? };
            let mut own =
                found.map(|it| (Reading::of(scope, it), it.0.data_type.is_some() || it.1.is_empty()));
            if depth == 0
                && own.as_ref().is_none_or(|(column, _)| {
                    !is_in_aggregate && (self.aliases_hide_columns || self.is_ungrouped(&column.value))
                })
                && let Some((_, item)) = self.alias(first).filter(|(_, it)| !gives_way(&it.data_type))
                && !(self.prefers_outer
                    && self.scopes().skip(1).any(|it| !matches!(column_in(it, parts), Ok(None))))
            {
                if own.is_none() && (is_in_aggregate || !self.aliases_hide_columns && self.keys.is_none()) {
                    self.context.alias_names.borrow_mut().insert(first.to_lowercase());
                }
                let reading = Reading { value: self.only_meaning(first, item)?, fields: parts[1..].to_vec() };
                own = Some((reading, item.data_type.is_some()));
                alias = Some(item);
            }
            let Some((reading, is_typed)) = own else { continue };
            if depth > 0 {
                self.context.outer_names.borrow_mut().insert(first.to_lowercase());
            }
            readings.push(reading);
            if is_typed || !names_table {
                break;
            }
        }
        Ok((readings, alias))
    }

    fn is_ungrouped(&self, column: &ast::Expr) -> bool {
        let reads_it = |key| find_node(key, |node| (node == column).then_some(())).is_some();
        self.keys.is_some_and(|keys| !keys.iter().any(reads_it))
    }

    /// A field that a table lists may be written as one name, `"address.city"`.
    fn with_fields_apart(&self, parts: &[Ident]) -> Vec<Ident> {
        let is_field = |position: usize, part: &Ident| {
            // The column that USING makes of two fields belongs to no table.
            let mut columns = self.scopes().flat_map(|scope| &scope.columns);
            let found = columns
                .find(|it| is_same_name(&it.name, &part.value) && (position == 0 || it.relation.is_some()));
            found.is_some_and(|it| it.is_field)
        };
        let apart =
            |(position, part): (usize, &Ident)| match part.value.contains('.') && is_field(position, part) {
                true => part.value.split('.').map(quoted).collect(),
                false => vec![part.clone()],
            };
        parts.iter().enumerate().flat_map(apart).collect()
    }
}

fn column_in<'s, 'p>(scope: &'s Scope, parts: &'p [Ident]) -> Result<Option<Found<'s, 'p>>> {
    scope.find_qualified(parts)?.map_or_else(|| scope.find(&[], parts), |found| Ok(Some(found)))
}
