//! Reads the statements that Spark spells in its own way, and writes Tidewater's.

use datafusion_sql::sqlparser::ast::Ident;
use tidewater_types::Failure;

use super::lexer::{Kind, Token, as_written, quoted, respell};
use super::session::RELOCATION;
use super::{Dialect, SparkSession, Target, settings};
use crate::resolve::{GLOBAL_PREFIX, NameResolver};

/// The starts of the statements that only keep Spark's caches, statistics and lists of partitions up to date.
const WITHOUT_EFFECT: [&str; 6] =
    ["ANALYZE TABLE", "CLEAR CACHE", "MSCK REPAIR", "REFRESH TABLE", "REPAIR TABLE", "UNCACHE TABLE"];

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
        Some((scheme, _)) => Err(Failure::invalid(format!(
            "a location in {scheme}:// needs --var {RELOCATION}{scheme}://HOST=FOLDER"
        ))),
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
        let resolved = NameResolver::new(&self.session.names, Dialect::Spark).is_of_cluster(name);
        resolved.map_err(|error| crate::statement_plan::planning_failure(&error))
    }

    /// Respells the rest of the statement.
    pub fn remainder(&mut self) -> Outcome<String> {
        respell(std::mem::take(&mut self.rest))
    }

    fn statement(mut self) -> Outcome<Vec<Statement>> {
        let whole = self;
        let statement = if self.takes("SET") {
            self.set()?
        } else if self.takes("RESET") && !self.rest.is_empty() {
            Statement::Reset(as_written(self.rest).replace('`', ""))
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
            Statement::Sql(format!("TRUNCATE TABLE {} {}", self.table()?, respell(self.rest)?))
        } else if self.takes("CACHE TABLE") || self.takes("CACHE LAZY TABLE") {
            return self.cache();
        } else if WITHOUT_EFFECT.iter().any(|it| self.takes(it)) {
            return Ok(Vec::new());
        } else if self.starts_with("insert with") && let Some(at) = super::inserts::after_ctes(self.rest) {
            Self { rest: &self.rest[at + 1..], ..self }.insert(&self.rest[..at])?
        } else if self.starts_with("select with values ( explain describe desc show delete update merge optimize vacuum restore comment") {
            Statement::Sql(self.remainder()?)
        } else {
            return whole.refuse();
        };
        Ok(vec![statement])
    }

    fn starts_with(&self, words: &str) -> bool {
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
        let has_location = self.rest.iter().any(|it| it.is("location"));
        // The order in which rows are written changes no answer, and a folder's partitions are found whenever it is read.
        if self.takes("WRITE") || self.takes("RECOVER PARTITIONS") {
            return Ok(Vec::new());
        } else if self.takes("ADD PARTITION") || self.takes("ADD IF NOT EXISTS PARTITION") {
            return if has_location {
                unsupported("a partition with a LOCATION of its own")
            } else {
                Ok(Vec::new())
            };
        } else if self.takes("ADD COLUMNS") {
            let columns = if self.has_list() { self.list()? } else { vec![self] };
            let additions = columns.into_iter().map(|it| Ok(format!("ADD COLUMN {}", it.column_sql()?)));
            return Ok(vec![Statement::Sql(format!(
                "ALTER TABLE {table} {}",
                additions.collect::<Outcome<Vec<_>>>()?.join(", ")
            ))]);
        }
        Ok(vec![Statement::Sql(format!("ALTER TABLE {table} {}", respell(self.rest)?))])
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
        let is_global = self.takes("GLOBAL TEMPORARY") || self.takes("GLOBAL TEMP");
        let is_temporary = is_global || self.takes("TEMPORARY") || self.takes("TEMP");
        if self.takes("VIEW") {
            let prefix = if is_global { GLOBAL_PREFIX.into() } else { String::new() };
            return self.view(replaces, is_temporary.then_some(prefix));
        } else if self.takes("DATABASE") || self.takes("SCHEMA") {
            let if_absent = self.optional("IF NOT EXISTS");
            let name = dotted(&self.dotted_name()?);
            // Only the tables that have no LOCATION of their own would be there, and the cluster stores those.
            while self.takes("COMMENT") || self.takes("LOCATION") {
                self.string()?;
            }
            return self.end().map(|()| vec![Statement::Sql(format!("CREATE SCHEMA {if_absent}{name}"))]);
        } else if !is_temporary && (self.takes("TABLE") || self.takes("EXTERNAL TABLE")) {
            let if_absent = self.optional("IF NOT EXISTS");
            let has_catalog = !self.names_cluster_table()?;
            let head = format!("CREATE {replaces}TABLE {if_absent}{}", self.table()?);
            return Ok(vec![self.create_table(&head, has_catalog)?]);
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

    pub fn location(&self, written: &str) -> Outcome<String> {
        local_path(&self.session.relocated(written))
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
            return Ok(vec![Statement::Sql(format!("DROP SCHEMA {}", respell(self.rest)?))]);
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
