//! Reads the statements that Spark spells in its own way, and writes Tidewater's.

use datafusion_sql::sqlparser::ast::Ident;
use tidewater_types::Failure;

use super::lexer::{Kind, Token, as_written, check_closed, quoted, respell};
use super::{Dialect, SparkSession, Target, settings};
use crate::resolve::{GLOBAL_PREFIX, NameResolver};
use crate::statement_plan::planning_failure;

/// The first words of statements, apart from those of queries.
const STATEMENT_WORDS: &str = "add alter analyze cache create delete describe drop explain insert merge msck optimize refresh \
    reset restore set show truncate uncache update use vacuum";
const QUERY_WORDS: &str = "select with values (";

pub enum Statement {
    Set(String, String),
    Reset(String),
    /// A temporary view of this name exists from now on.
    Temporary(String),
    Dropped(String),
    Sql(String),
    Targeted(String, Target),
}

pub(super) type Outcome<T> = Result<T, Failure>;

/// Takes a statement whose variables have their values, and its tokens.
pub fn read(text: &str, tokens: &[Token], session: &SparkSession) -> Outcome<Vec<Statement>> {
    check_closed(tokens)?;
    let mut reader = Reader { rest: tokens, session };
    match reader.takes("SET") {
        true => Ok(vec![reader.set(&text[tokens[0].end()..])?]),
        false => reader.statement(),
    }
}

pub fn unsupported<T>(what: impl std::fmt::Display) -> Outcome<T> {
    Err(Failure::invalid(format!("{what} is not supported")))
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
        let mut parts = vec![self.name()?];
        while self.takes(".") {
            parts.push(self.name()?);
        }
        Ok(parts)
    }

    /// Reads the name of a table or a view.
    pub fn table(&mut self) -> Outcome<String> {
        Ok(dotted(&self.dotted_name()?))
    }

    /// Whether the next name is neither that of a `--table` nor in an attached catalog.
    fn names_cluster_table(mut self) -> Outcome<bool> {
        let name = Vec::from_iter(self.dotted_name()?.into_iter().map(Ident::new)).into();
        self.resolver().is_of_cluster(name).map_err(|error| planning_failure(&error))
    }

    fn resolver(&self) -> NameResolver<'a> {
        NameResolver::new(&self.session.names, Dialect::Spark)
    }

    pub fn respelled(&self) -> Outcome<String> {
        respell(self.rest, self.session)
    }

    /// Respells the rest of the statement, and leaves nothing.
    pub fn remainder(&mut self) -> Outcome<String> {
        respell(std::mem::take(&mut self.rest), self.session)
    }

    fn statement(mut self) -> Outcome<Vec<Statement>> {
        let whole = self;
        let statement = if self.takes("RESET") && !self.rest.is_empty() {
            let name = as_written(self.rest).replace('`', "");
            if name.contains(char::is_whitespace) {
                return self.expected("only the name of a setting");
            }
            Statement::Reset(name)
        } else if self.takes("USE") {
            let _ = ["CATALOG", "DATABASE", "NAMESPACE", "SCHEMA"].iter().any(|it| self.takes(it));
            let schema = dotted(&self.dotted_name()?);
            self.end().map(|()| Statement::Sql(format!("USE {schema}")))?
        } else if self.takes("CREATE") {
            return self.create();
        } else if self.takes("DROP") {
            return self.drop();
        } else if self.takes("ALTER TABLE") {
            return self.alter();
        } else if self.takes("TRUNCATE TABLE") {
            let table = self.table()?;
            let clause = self.respelled()?;
            self.partition_entries()?;
            self.end().map(|()| Statement::Sql(format!("TRUNCATE TABLE {table} {clause}")))?
        } else if self.takes("CACHE TABLE") || self.takes("CACHE LAZY TABLE") {
            return self.cache();
        } else if self.ignored_statement()? {
            return self.end().map(|()| Vec::new());
        } else if self.starts_with("insert with") && let Some(at) = super::inserts::after_ctes(self.rest) {
            Self { rest: &self.rest[at + 1..], ..self }.insert(&self.rest[..at])?
        } else if self.starts_with("select with values ( explain describe desc show delete update merge optimize vacuum restore comment") {
            Statement::Sql(self.remainder()?)
        } else {
            return whole.refuse();
        };
        Ok(vec![statement])
    }

    pub fn starts_with(&self, words: &str) -> bool {
        self.rest.first().is_some_and(|it| it.is_any(words))
    }

    /// With a query, it defines a temporary view.
    fn cache(mut self) -> Outcome<Vec<Statement>> {
        let name = self.dotted_name()?.join(".");
        if self.takes("OPTIONS") {
            self.list()?;
        }
        if self.rest.is_empty() {
            return Ok(Vec::new());
        }
        self.takes("AS");
        let sql = format!("CREATE TEMPORARY VIEW {} AS {}", quoted(&name), self.remainder()?);
        Ok(vec![Statement::Sql(sql), Statement::Temporary(name.to_lowercase())])
    }

    fn alter(mut self) -> Outcome<Vec<Statement>> {
        let table = self.table()?;
        if self.ignored_alteration()? {
            return self.end().map(|()| Vec::new());
        } else if self.takes("ADD COLUMNS") {
            let columns = if self.has_list() { (self.list()?, self.end()?).0 } else { vec![self] };
            let additions = columns.into_iter().map(|it| Ok(format!("ADD COLUMN {}", it.column_sql()?)));
            return Ok(vec![Statement::Sql(format!(
                "ALTER TABLE {table} {}",
                additions.collect::<Outcome<Vec<_>>>()?.join(", ")
            ))]);
        }
        Ok(vec![Statement::Sql(format!("ALTER TABLE {table} {}", self.respelled()?))])
    }

    pub fn refuse<T>(&self) -> Outcome<T> {
        unsupported(format!(
            "the statement {}",
            as_written(&self.rest[..self.rest.len().min(2)]).to_uppercase()
        ))
    }

    /// The value comes from the `text` after SET and not from the tokens, since a variable's `--` starts no comment.
    fn set(mut self, text: &str) -> Outcome<Statement> {
        if self.takes("TIME ZONE") {
            let zone = self.string()?;
            return self.end().map(|()| Statement::Set(settings::TIME_ZONE.into(), zone));
        }
        self.check_is_one_setting()?;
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

    /// The value of a SET may be any text, so it would also take in the next statement if their semicolon were missing.
    fn check_is_one_setting(&self) -> Outcome<()> {
        let value = self.rest.splitn(2, |it| it.is("=")).nth(1).unwrap_or_default();
        let is_query = value.first().is_some_and(|it| it.is_any(QUERY_WORDS));
        let mut depth = 0;
        for pair in value.windows(2) {
            depth += i32::from(pair[0].is("(")) - i32::from(pair[0].is(")"));
            let next = &pair[1];
            let starts_statement = next.is_any(STATEMENT_WORDS) || !is_query && next.is_any("select with");
            if depth == 0 && next.starts_line() && starts_statement {
                return Self { rest: &pair[1..], ..*self }.expected("a semicolon after SET");
            }
        }
        match value.first() {
            Some(first) if first.starts_line() && first.is_any(STATEMENT_WORDS) => {
                Self { rest: value, ..*self }.expected("a semicolon after SET")
            }
            _ => Ok(()),
        }
    }

    fn create(mut self) -> Outcome<Vec<Statement>> {
        let replaces = if self.takes("OR REPLACE") { "OR REPLACE " } else { "" };
        let is_global = self.takes("GLOBAL TEMPORARY") || self.takes("GLOBAL TEMP");
        let is_temporary = is_global || self.takes("TEMPORARY") || self.takes("TEMP");
        if self.takes("VIEW") {
            let prefix = if is_global { GLOBAL_PREFIX.into() } else { String::new() };
            return self.view(replaces, is_temporary.then_some(prefix));
        } else if self.takes("DATABASE") || self.takes("SCHEMA") {
            let if_absent = self.optional("IF NOT EXISTS");
            let parts = self.dotted_name()?;
            let schema = self.resolver().schema(&parts).map_err(|error| planning_failure(&error))?;
            if schema.catalog.is_some() && !self.rest.is_empty() {
                return unsupported(
                    "a COMMENT, a LOCATION or properties for a schema of an attached catalog",
                );
            }
            let name = dotted(&parts);
            // Only the tables that have no LOCATION of their own would be there, and the cluster stores those.
            while self.takes("COMMENT") || self.takes("LOCATION") {
                self.string()?;
            }
            return self.end().map(|()| vec![Statement::Sql(format!("CREATE SCHEMA {if_absent}{name}"))]);
        } else if !is_temporary && (self.takes("TABLE") || self.takes("EXTERNAL TABLE")) {
            let if_absent = self.optional("IF NOT EXISTS");
            let is_of_cluster = self.names_cluster_table()?;
            let head = format!("CREATE {replaces}TABLE {if_absent}{}", self.table()?);
            return Ok(vec![self.create_table(&head, is_of_cluster)?]);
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

    /// Only a temporary view has a `prefix` for its name.
    fn view(mut self, replaces: &str, prefix: Option<String>) -> Outcome<Vec<Statement>> {
        let if_absent = self.optional("IF NOT EXISTS");
        let own_name = prefix.map(|prefix| self.name().map(|it| prefix + &it)).transpose()?;
        let name = own_name.as_deref().map_or_else(|| self.table(), |it| Ok(quoted(it)))?;
        let mut columns = String::new();
        let with_columns = self;
        if self.has_list() {
            let names = self.list()?.into_iter().map(|mut it| Ok(quoted(&it.name()?)));
            columns = format!("({})", names.collect::<Outcome<Vec<_>>>()?.join(", "));
        }
        if self.takes("COMMENT") {
            self.string()?;
        }
        let kind = if own_name.is_some() { "TEMPORARY VIEW" } else { "VIEW" };
        let head = format!("CREATE {replaces}{kind} {if_absent}{name}");
        let statement = match self.takes("AS") {
            true => Statement::Sql(format!("{head}{columns} AS {}", self.remainder()?)),
            false if self.starts_with("using") => with_columns.view_of_files(&head)?,
            false => return self.expected("AS"),
        };
        let temporary = own_name.map(|it| Statement::Temporary(it.to_lowercase()));
        Ok([statement].into_iter().chain(temporary).collect())
    }

    fn drop(mut self) -> Outcome<Vec<Statement>> {
        if self.takes("DATABASE") || self.takes("SCHEMA") {
            return Ok(vec![Statement::Sql(format!("DROP SCHEMA {}", self.respelled()?))]);
        }
        let Some(kind) = ["TABLE", "VIEW"].into_iter().find(|it| self.takes(it)) else {
            return unsupported("this form of DROP");
        };
        let if_present = self.optional("IF EXISTS");
        let written = self.clone().dotted_name()?.join(":").to_lowercase();
        let kind = if self.session.is_temporary(&written) { "VIEW" } else { kind };
        let name = self.table()?;
        let purge = self.optional("PURGE");
        self.end()?;
        Ok(vec![
            Statement::Sql(format!("DROP {kind} {if_present}{name} {purge}")),
            Statement::Dropped(written),
        ])
    }
}
