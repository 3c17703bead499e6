//! The name by which expressions refer to a relation in FROM.

use std::fmt;

use datafusion_common::Result;
use datafusion_sql::sqlparser::ast::{self, Ident, TableAlias, TableFactor};

use super::scope::{is_same_name, quoted};
use crate::expand::schema_of_view;
use crate::parse::{CATALOG, SCHEMA, schema_of, unqualified_name};
use crate::resolve::{DEFAULT_SCHEMA, SPARK_CATALOG};
use crate::spark::Dialect;
use crate::table_ref::{is_in_catalog, plain_parts};

/// No tokenizer makes a name with this quote, so only [`RelationName::as_alias`] can give an alias a schema.
const SCHEMA_QUOTE: char = '[';

#[derive(Clone, PartialEq)]
pub struct RelationName {
    /// Only a table or a view that has no alias is in a schema. That of an attached catalog starts with the catalog's name.
    pub schema: Option<String>,
    pub name: String,
}

impl RelationName {
    /// The catalog, the schema and the name.
    pub const MAX_PARTS: usize = 3;

    pub fn alias(name: &str) -> Self {
        Self { schema: None, name: name.into() }
    }

    pub fn of_table(table: &ast::ObjectName) -> Result<Self> {
        let schema = match is_in_catalog(table) {
            true => plain_parts(table)?.split_last().map(|(_, before)| before.join(".").to_lowercase()),
            false => schema_of(table),
        };
        let schema = schema.unwrap_or(SCHEMA.into());
        Ok(Self { schema: Some(schema), name: unqualified_name(table)?.value.clone() })
    }

    /// A subquery may have no name.
    pub fn of(factor: &TableFactor) -> Result<Option<Self>> {
        let (alias, of_view) = match factor {
            TableFactor::Table { name, alias: None, .. } => return Self::of_table(name).map(Some),
            TableFactor::Table { alias: Some(alias), .. } => (alias, None),
            TableFactor::Derived { alias: Some(alias), subquery, .. } => (alias, schema_of_view(subquery)),
            _ => return Ok(None),
        };
        let is_written = alias.at.as_ref().is_some_and(|it| it.quote_style != Some(SCHEMA_QUOTE));
        crate::parse::refuse(&[(is_written, "AT after an alias")])?;
        let schema = alias.at.as_ref().map(|it| it.value.clone()).or(of_view);
        Ok(Some(Self { schema, name: alias.name.value.clone() }))
    }

    /// An alias that lets another relation stand for the one of this name.
    pub fn as_alias(&self) -> TableAlias {
        let at = self.schema.as_ref().map(|schema| Ident::with_quote(SCHEMA_QUOTE, schema));
        TableAlias { explicit: true, name: quoted(&self.name), columns: Vec::new(), at }
    }

    /// The full name of one of its columns.
    pub fn column(&self, name: &str) -> ast::Expr {
        let qualifiers =
            Vec::from_iter(self.schema.iter().flat_map(|it| it.rsplit('.')).take(Self::MAX_PARTS - 1));
        ast::Expr::CompoundIdentifier(
            qualifiers.into_iter().rev().chain([&self.name, name]).map(quoted).collect(),
        )
    }

    pub fn is_named_by(&self, qualifier: &[Ident]) -> bool {
        let mut levels = self.schema.iter().flat_map(|it| it.rsplit('.'));
        let own = [Some(&*self.name), levels.next(), levels.next().or(Some(CATALOG))];
        let has_spark_names = Dialect::current().is_spark() && own[2] == Some(CATALOG);
        let of_spark = [None, (own[1] == Some(SCHEMA)).then_some(DEFAULT_SCHEMA), Some(SPARK_CATALOG)];
        let spellings =
            own.into_iter().zip(of_spark).map(|(own, other)| [own, other.filter(|_| has_spark_names)]);
        let is_same = |(part, spellings): (&Ident, [Option<&str>; 2])| {
            spellings.iter().flatten().any(|own| is_same_name(own, &part.value))
        };
        (1..=Self::MAX_PARTS).contains(&qualifier.len()) && qualifier.iter().rev().zip(spellings).all(is_same)
    }
}

impl fmt::Display for RelationName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.schema.as_deref().filter(|schema| *schema != SCHEMA) {
            Some(schema) => write!(formatter, "{schema}.{}", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}
