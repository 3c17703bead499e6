//! How a statement refers to a table: by a name, or by a path in single quotes.
//!
//! Summaries and plans know each table by a *key*, which is the text of its [`TableRef`]. No two references share one.
//!
//! The table `lake.ns.t` of an attached catalog has the schema `lake` and the name `ns.t`. The key of an earlier version of a table
//! ends with its [`Moment`].

use std::fmt;

use datafusion_common::{Result, plan_err};
use datafusion_sql::sqlparser::ast::{Ident, ObjectName};
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::parser::Parser;
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use tidewater_types::Moment;

use crate::parse::{CATALOG, SCHEMA};
use crate::tokens::take_word;

/// No tokenizer makes a name with this quote, so only [`join_moments`] can give a table's name a part that is a [`Moment`].
const MOMENT_QUOTE: char = '[';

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
        let (key, _) = Self::split_moment(key);
        match key.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\'')) {
            Some(path) => Self::Path(path.into()),
            None => Self::Name(TableName::from_key(key)),
        }
    }

    /// Returns the key of the table's current version, and the earlier one that this key may stand for.
    pub fn split_moment(key: &str) -> (&str, Option<Moment>) {
        let split = |make: fn(String) -> Moment| {
            let (table, text) =
                key.rsplit_once(&format!(" {}", make(String::new()))).filter(|_| !key.ends_with('\''))?;
            Some((table, Some(make(text.into()))))
        };
        split(Moment::Version).or_else(|| split(Moment::Time)).unwrap_or((key, None))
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

/// Reads `VERSION AS OF 3` or `FOR SYSTEM_TIME AS OF '2027-01-01'`. It takes nothing if that is not next.
pub(crate) fn read_moment(parser: &mut Parser) -> Option<Moment> {
    let read = |parser: &mut Parser| {
        _ = parser.parse_keyword(Keyword::FOR);
        let is_version = take_word(parser, "VERSION") || take_word(parser, "SYSTEM_VERSION");
        let is_time = !is_version && (take_word(parser, "TIMESTAMP") || take_word(parser, "SYSTEM_TIME"));
        parser.expect_keywords(&[Keyword::AS, Keyword::OF])?;
        _ = parser.parse_one_of_keywords(&[Keyword::TIMESTAMP, Keyword::TIMESTAMPTZ, Keyword::DATE]);
        let sign = if parser.consume_token(&Token::Minus) { "-" } else { "" };
        let next = parser.next_token();
        match next.token {
            Token::Number(number, false) if is_version => Ok(Moment::Version(format!("{sign}{number}"))),
            Token::SingleQuotedString(text)
                if (is_version || is_time) && sign.is_empty() && !text.contains('\'') =>
            {
                Ok(if is_version { Moment::Version(text) } else { Moment::Time(text) })
            }
            _ => parser.expected("a literal", next),
        }
    };
    parser.maybe_parse(read).ok().flatten()
}

/// Makes each [`Moment`] the last part of the name before it, so that the parser takes it wherever it takes a table.
pub(crate) fn join_moments(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    if !tokens.iter().any(|it| matches!(&it.token, Token::Word(word) if word.keyword == Keyword::OF)) {
        return tokens;
    }
    let mut parser = Parser::new(&crate::dialect::SqlDialect).with_tokens_with_locations(tokens);
    let mut joined = Vec::new();
    loop {
        let next = parser.next_token_no_skip().cloned();
        let Some(next) = next else { return joined };
        let (span, is_name) =
            (next.span, matches!(next.token, Token::Word(_) | Token::SingleQuotedString(_)));
        joined.push(next);
        if is_name && let Some(moment) = read_moment(&mut parser) {
            let part = Token::make_word(&moment.to_string(), Some(MOMENT_QUOTE));
            joined.extend([Token::Period, part].map(|token| TokenWithSpan::new(token, span)));
        }
    }
}

/// The text of the [`Moment`] that a name ends with.
pub(crate) fn moment_in(name: &ObjectName) -> Option<&str> {
    name.0.last()?.as_ident().filter(|it| it.quote_style == Some(MOMENT_QUOTE)).map(|it| it.value.as_str())
}

/// The parts of a name, without its moment.
pub(crate) fn parts_of(name: &ObjectName) -> Vec<&Ident> {
    name.0[..name.0.len() - usize::from(moment_in(name).is_some())]
        .iter()
        .filter_map(|part| part.as_ident())
        .collect()
}

/// The parts of a name in an attached catalog. Dots join them in keys and paths, so none may have its own.
pub(crate) fn plain_parts(name: &ObjectName) -> Result<Vec<String>> {
    let parts = Vec::from_iter(parts_of(name).iter().map(|part| part.value.clone()));
    match parts.iter().any(|part| part.is_empty() || part.contains(['.', '\''])) {
        true => plan_err!("no part of the name {name} may be empty, or have a dot or a quote"),
        false => Ok(parts),
    }
}

/// Whether a table's name begins with another catalog than the cluster's.
pub(crate) fn is_in_catalog(name: &ObjectName) -> bool {
    matches!(parts_of(name)[..], [catalog, _, _, ..] if !catalog.value.eq_ignore_ascii_case(CATALOG))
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
        Vec::from_iter(
            crate::summarize(sql, &Default::default())
                .unwrap()
                .tables
                .iter()
                .map(|key| TableRef::from_key(key))
        ),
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
