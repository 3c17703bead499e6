//! Reads the statements that Spark spells in its own way, and writes Tidewater's.

use tidewater_types::Failure;

use super::lexer::{Kind, Token, as_written, quoted, respell};
use super::{SparkSession, settings};

/// Spark's name for the default schema.
pub const DEFAULT_SCHEMA: &str = "default";

pub enum Statement {
    Set(String, String),
    Reset(String),
    Use(String),
    /// A temporary view of this name exists from now on.
    Temporary(String),
    Dropped(String),
    Sql(String),
}

pub(super) type Outcome<T> = Result<T, Failure>;

pub fn read(tokens: &[Token], session: &SparkSession) -> Outcome<Vec<Statement>> {
    Reader { rest: tokens, session }.statement()
}

pub fn unsupported<T>(what: impl std::fmt::Display) -> Outcome<T> {
    Err(Failure::invalid(format!("{what} is not supported")))
}

/// Turns Hadoop's name for a location into Tidewater's.
pub fn local_path(location: &str) -> Outcome<String> {
    match location.split_once("://").or(location.split_once(':').filter(|it| it.0 == "file")) {
        _ if location.contains('#') => unsupported("a location with #"),
        Some(("s3" | "s3a" | "s3n", rest)) => Ok(format!("s3://{rest}")),
        Some(("file", rest)) => Ok(rest.into()),
        Some((scheme, _)) => unsupported(format!("a location in {scheme}://")),
        None => Ok(location.into()),
    }
}

fn dotted(parts: &[String]) -> String {
    Vec::from_iter(parts.iter().map(|it| quoted(it))).join(".")
}

#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub rest: &'a [Token<'a>],
    pub session: &'a SparkSession,
}

impl<'a> Reader<'a> {
    /// Skips these keywords if all of them are next.
    pub fn takes(&mut self, words: &str) -> bool {
        let words = Vec::from_iter(words.split(' '));
        let is_next =
            self.rest.len() >= words.len() && self.rest.iter().zip(&words).all(|(it, word)| it.is(word));
        if is_next {
            self.rest = &self.rest[words.len()..];
        }
        is_next
    }

    pub fn expected<T>(&self, what: &str) -> Outcome<T> {
        let found = self.rest.first().map_or("the end", |it| it.text);
        Err(Failure::invalid(format!("syntax error: expected {what}, but found {found:.40}")))
    }

    pub fn end(&self) -> Outcome<()> {
        if self.rest.is_empty() { Ok(()) } else { self.expected("the end of the statement") }
    }

    pub fn next_if(&mut self, what: &str, is_wanted: fn(&Kind) -> bool) -> Outcome<String> {
        let Some((first, rest)) = self.rest.split_first().filter(|it| is_wanted(&it.0.kind)) else {
            return self.expected(what);
        };
        self.rest = rest;
        Ok(first.value())
    }

    pub fn name(&mut self) -> Outcome<String> {
        self.next_if("a name", |it| matches!(it, Kind::Word | Kind::Quoted))
    }

    pub fn string(&mut self) -> Outcome<String> {
        self.next_if("a string", |it| matches!(it, Kind::Text(_)))
    }

    pub fn dotted_name(&mut self) -> Outcome<Vec<String>> {
        self.takes("spark_catalog .");
        let mut parts = vec![self.name()?];
        while self.takes(".") {
            parts.push(self.name()?);
        }
        Ok(parts)
    }

    /// Reads the name of a table or a view, and gives it its schema.
    pub fn table(&mut self) -> Outcome<String> {
        let mut parts = self.dotted_name()?;
        match &parts[..] {
            [name] => parts.splice(..0, self.session.schema_of(name).cloned()).for_each(drop),
            [schema, _] if schema.eq_ignore_ascii_case(DEFAULT_SCHEMA) => parts[0] = crate::SCHEMA.into(),
            _ => {}
        }
        Ok(dotted(&parts))
    }

    /// Respells the rest of the statement, and gives its tables their schemas.
    pub fn remainder(&mut self) -> Outcome<String> {
        let sql = respell(std::mem::take(&mut self.rest))?;
        self.qualified(sql)
    }

    pub fn qualified(&self, sql: String) -> Outcome<String> {
        if self.session.schema().is_none() && !sql.to_lowercase().contains(DEFAULT_SCHEMA) {
            return Ok(sql);
        }
        crate::expand::rename_tables(&sql, |parts| match parts {
            [name] => self.session.schema_of(name).map(|it| format!("{}.{}", quoted(it), quoted(name))),
            [schema, name] if schema.eq_ignore_ascii_case(DEFAULT_SCHEMA) => {
                Some(format!("{}.{}", crate::SCHEMA, quoted(name)))
            }
            _ => None,
        })
    }

    fn statement(mut self) -> Outcome<Vec<Statement>> {
        let whole = self;
        let statement = if self.takes("SET") {
            self.set()?
        } else if self.takes("RESET") && !self.rest.is_empty() {
            Statement::Reset(as_written(self.rest).replace('`', ""))
        } else if self.takes("USE") {
            let _ = self.takes("DATABASE") || self.takes("SCHEMA") || self.takes("NAMESPACE");
            let schema = self.dotted_name()?.join(".").to_lowercase();
            self.end().map(|()| Statement::Use(schema))?
        } else if self.takes("CREATE") {
            return self.create();
        } else if self.takes("DROP") {
            return self.drop();
        } else if self.rest.first().is_some_and(|it| {
            it.is_any("select with values from table ( explain describe desc show insert delete update merge")
        }) {
            Statement::Sql(self.remainder()?)
        } else {
            return whole.refuse();
        };
        Ok(vec![statement])
    }

    pub fn refuse<T>(&self) -> Outcome<T> {
        unsupported(format!(
            "the statement {}",
            as_written(&self.rest[..self.rest.len().min(2)]).to_uppercase()
        ))
    }

    fn set(mut self) -> Outcome<Statement> {
        if self.takes("TIME ZONE") {
            let zone = self.string()?;
            return self.end().map(|()| Statement::Set(settings::TIME_ZONE.into(), zone));
        }
        let text = as_written(self.rest);
        match text.split_once('=').map(|(name, value)| (name.trim().trim_matches('`'), value.trim())) {
            Some((name, value)) if !name.contains(char::is_whitespace) => {
                let unquoted = value.strip_prefix('`').and_then(|it| it.strip_suffix('`'));
                Ok(Statement::Set(
                    name.into(),
                    unquoted.filter(|it| !it.contains('`')).unwrap_or(value).into(),
                ))
            }
            _ => unsupported("this form of SET, unlike SET name = value,"),
        }
    }

    fn create(mut self) -> Outcome<Vec<Statement>> {
        let replaces = if self.takes("OR REPLACE") { "OR REPLACE " } else { "" };
        let is_temporary = self.takes("TEMPORARY") || self.takes("TEMP");
        if self.takes("VIEW") {
            return self.view(replaces, is_temporary);
        } else if self.takes("DATABASE") || self.takes("SCHEMA") {
            let if_absent = self.optional("IF NOT EXISTS");
            let name = dotted(&self.dotted_name()?);
            return self.end().map(|()| vec![Statement::Sql(format!("CREATE SCHEMA {if_absent}{name}"))]);
        } else if !is_temporary && self.takes("TABLE") {
            let if_absent = self.optional("IF NOT EXISTS");
            let name = self.table()?;
            if self.takes("AS") {
                return Ok(vec![Statement::Sql(format!(
                    "CREATE {replaces}TABLE {if_absent}{name} AS {}",
                    self.remainder()?
                ))]);
            }
            return Ok(vec![Statement::Sql(format!(
                "CREATE {replaces}TABLE {if_absent}{name} {}",
                respell(self.rest)?
            ))]);
        }
        unsupported(format!("CREATE {}", self.rest.first().map_or("", |it| it.text).to_uppercase()))
    }

    /// Returns these keywords and a space if they are next.
    pub fn optional(&mut self, words: &str) -> String {
        if self.takes(words) { format!("{words} ") } else { String::new() }
    }

    /// Reads a list in parentheses, and returns a reader for each item.
    pub fn list(&mut self) -> Outcome<Vec<Self>> {
        if !self.takes("(") {
            return self.expected("(");
        }
        let mut items = Vec::new();
        let mut start = 0;
        let mut parentheses = 0;
        let mut angles = 0;
        for (at, token) in self.rest.iter().enumerate() {
            if parentheses == 0 && (token.is(")") || token.is(",") && angles == 0) {
                items.push(Self { rest: &self.rest[start..at], ..*self });
                start = at + 1;
                if token.is(")") {
                    self.rest = &self.rest[start..];
                    return Ok(items);
                }
            }
            parentheses += i32::from(token.is("(")) - i32::from(token.is(")"));
            angles += i32::from(token.is("<")) - i32::from(token.is(">"));
        }
        Err(Failure::invalid("syntax error: a parenthesis is not closed"))
    }

    pub fn has_list(&self) -> bool {
        self.rest.first().is_some_and(|it| it.is("("))
    }

    fn view(mut self, replaces: &str, is_temporary: bool) -> Outcome<Vec<Statement>> {
        let if_absent = self.optional("IF NOT EXISTS");
        let own_name = if is_temporary { Some(self.name()?) } else { None };
        let name = own_name.as_deref().map_or_else(|| self.table(), |it| Ok(quoted(it)))?;
        let mut columns = String::new();
        if self.has_list() {
            let names = self.list()?.into_iter().map(|mut it| Ok(quoted(&it.name()?)));
            columns = format!("({})", names.collect::<Outcome<Vec<_>>>()?.join(", "));
        }
        if self.takes("COMMENT") {
            self.string()?;
        }
        if !self.takes("AS") {
            return self.expected("AS");
        }
        let kind = if is_temporary { "TEMPORARY VIEW" } else { "VIEW" };
        let sql = format!("CREATE {replaces}{kind} {if_absent}{name}{columns} AS {}", self.remainder()?);
        let temporary = own_name.map(|it| Statement::Temporary(it.to_lowercase()));
        Ok([Statement::Sql(sql)].into_iter().chain(temporary).collect())
    }

    fn drop(mut self) -> Outcome<Vec<Statement>> {
        if self.takes("DATABASE") || self.takes("SCHEMA") {
            return Ok(vec![Statement::Sql(format!("DROP SCHEMA {}", respell(self.rest)?))]);
        }
        let Some(kind) = ["TABLE", "VIEW"].into_iter().find(|it| self.takes(it)) else {
            return unsupported("this form of DROP");
        };
        let if_present = self.optional("IF EXISTS");
        let written = self.clone().dotted_name()?.join(".").to_lowercase();
        let name = self.table()?;
        self.end()?;
        Ok(vec![Statement::Sql(format!("DROP {kind} {if_present}{name}")), Statement::Dropped(written)])
    }
}
