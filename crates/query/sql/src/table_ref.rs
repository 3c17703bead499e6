//! How a statement refers to a table: by a name, or by a path in single quotes.
//!
//! Summaries and plans know each table by a *key*, which is the text of its [`TableRef`]. No two references share one.

use std::fmt;

use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::parser::Parser;
use datafusion_sql::sqlparser::tokenizer::Token;

use crate::parse::{CATALOG, SCHEMA};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TableRef {
    Name(TableName),
    Path(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableName {
    /// It is in lower case and has no dot. `None` is the default schema.
    pub schema: Option<String>,
    pub name: String,
}

impl TableRef {
    pub fn from_key(key: &str) -> Self {
        match key.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\'')) {
            Some(path) => Self::Path(path.into()),
            None => Self::Name(TableName::from_key(key)),
        }
    }
}

impl TableName {
    pub(crate) fn new(schema: &str, name: &str) -> Self {
        Self { schema: Some(schema.to_lowercase()).filter(|schema| schema != SCHEMA), name: name.into() }
    }

    /// The key must not be a path's, which that of a statement's target never is.
    pub fn from_key(key: &str) -> Self {
        let (schema, name) = key.split_once('.').unwrap_or((SCHEMA, key));
        Self::new(schema, name)
    }

    /// Reads a name from the command line as SQL would, except that no character needs quotes.
    pub fn from_argument(text: &str) -> Self {
        let parts = sql_parts(text).filter(|_| text.contains(['"', '`']));
        let parts = parts.unwrap_or_else(|| text.split('.').map(String::from).collect());
        match &parts[..] {
            [name] => Self::new(SCHEMA, name),
            [schema, name] => Self::new(schema, name),
            [catalog, schema, name] if catalog.eq_ignore_ascii_case(CATALOG) => Self::new(schema, name),
            _ => Self::from_key(text),
        }
    }

    /// The schema of a name from the command line, if SQL could have it as it is spelled, unlike `scans.2026`.
    pub fn schema_in(argument: &str) -> Option<String> {
        let parts = sql_parts(argument).filter(|parts| parts.len() == 2)?;
        Self::from_argument(argument).schema.filter(|schema| *schema == parts[0])
    }

    /// The text by which the catalog and `--table` know it.
    pub fn joined(&self) -> String {
        self.schema.as_ref().map_or(self.name.clone(), |schema| format!("{schema}.{}", self.name))
    }
}

fn sql_parts(text: &str) -> Option<Vec<String>> {
    let mut parser = Parser::new(&GenericDialect).try_with_sql(text).ok()?;
    let whole = parser.parse_object_name(false).ok().filter(|_| parser.peek_token() == Token::EOF)?;
    whole.0.iter().map(|part| Some(part.as_ident()?.value.clone())).collect()
}

impl fmt::Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.schema {
            None if !self.name.contains(['.', '\'']) => f.write_str(&self.name),
            schema => write!(f, "{}.{}", schema.as_deref().unwrap_or(SCHEMA), self.name),
        }
    }
}

impl fmt::Display for TableRef {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(f),
            Self::Path(path) => write!(f, "'{path}'"),
        }
    }
}

#[test]
fn every_reference_has_a_key_of_its_own() {
    let sql =
        r#"WITH c AS (SELECT 1) SELECT 1 FROM a, 'a', "'a'", a.b, "a.b", 'a.b', a."b.c", "public.a", c, 'c'"#;
    let name = |schema, name| TableRef::Name(TableName::new(schema, name));
    let path = |path: &str| TableRef::Path(path.into());
    assert_eq!(
        Vec::from_iter(crate::summarize(sql).unwrap().tables.iter().map(|key| TableRef::from_key(key))),
        [
            name(SCHEMA, "a"),
            path("a"),
            name(SCHEMA, "'a'"),
            name("a", "b"),
            name(SCHEMA, "a.b"),
            path("a.b"),
            name("a", "b.c"),
            name(SCHEMA, "public.a"),
            path("c")
        ]
    );
}
