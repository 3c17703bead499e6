//! Parses the statements that define, drop or rename views, macros, schemas and remembered tables.

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{self, Spanned};
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::keywords::Keyword::{self, *};
use datafusion_sql::sqlparser::parser::Parser;
use datafusion_sql::sqlparser::tokenizer::Token;
use tidewater_types::{Definition, NameAction, NameChange, ObjectKind, TEMPORARY_PREFIX};

use crate::expand::{is_callable_as_macro, parameter_uses};
use crate::parse::{parse_query, refuse, syntax_error, table_name};
use crate::resolve::{NameResolver, SchemaName};
use crate::statement::StatementKind;
use crate::table_ref::{is_in_catalog, parts_of, plain_parts};
use crate::text::Offsets;
use crate::tokens;

pub const INFORMATION_SCHEMA: &str = "information_schema";

/// Whether a script creates something for its later statements, so that they must all use one cluster.
pub fn defines_names(sql: &str) -> bool {
    creates(sql, &[TEMP, TEMPORARY, VIEW, MACRO, FUNCTION, SCHEMA])
        || creates(sql, &[TABLE, EXTERNAL]) && sql.to_uppercase().contains("LOCATION")
}

/// Whether a statement's words alone show that it is a query, so that this is known even if it cannot be planned.
pub fn is_plainly_a_query(sql: &str) -> bool {
    let Ok(tokens) = tokens::tokenize(sql) else { return false };
    let mut keywords = tokens.iter().filter_map(|it| match &it.token {
        Token::Word(word) => Some(word.keyword),
        _ => None,
    });
    match keywords.next() {
        Some(SELECT | VALUES | FROM) => true,
        Some(WITH) => !keywords.any(|it| matches!(it, INSERT | UPDATE | DELETE | MERGE)),
        _ => false,
    }
}

fn creates(sql: &str, keywords: &[Keyword]) -> bool {
    let Ok(tokens) = tokens::tokenize(sql) else { return false };
    let mut parser = Parser::new(&GenericDialect).with_tokens_with_locations(tokens);
    (parser.parse_keywords(&[CREATE, OR, REPLACE]) || parser.parse_keyword(CREATE))
        && parser.parse_one_of_keywords(keywords).is_some()
}

/// Whether a statement creates a temporary table or view.
pub fn creates_temporary(sql: &str) -> bool {
    creates(sql, &[TEMP, TEMPORARY])
}

pub struct Defining {
    pub kind: StatementKind,
    pub is_temporary: bool,
    /// The query that must be valid for the definition to be accepted.
    pub check: Option<ast::Query>,
}

/// Returns `None` for any other statement.
pub fn parse(sql: &str, names: &mut NameResolver) -> Result<Option<Defining>> {
    let tokens = tokens::tokenize(sql).map_err(|error| syntax_error(error.into()))?;
    let mut reader =
        Reader { sql, names, parser: Parser::new(&GenericDialect).with_tokens_with_locations(tokens) };
    let parsed = match reader.parser.parse_one_of_keywords(&[CREATE, DROP, ALTER]) {
        Some(CREATE) => reader.create()?,
        Some(DROP) => reader.drop()?,
        Some(_) => reader.rename()?,
        None => None,
    };
    while reader.parser.consume_token(&Token::SemiColon) {}
    if parsed.is_some() && reader.parser.peek_token() != Token::EOF {
        return reader.parser.expected("end of statement", reader.parser.peek_token()).map_err(syntax_error);
    }
    Ok(parsed)
}

/// The name of an object, as a [`NameChange`] has it.
struct Resolved {
    name: String,
    is_in_catalog: bool,
}

impl Resolved {
    /// Takes a full name.
    fn of_table(table: &ast::ObjectName) -> Result<Self> {
        Ok(Self { name: table_name(table)?, is_in_catalog: is_in_catalog(table) })
    }

    fn defining(self, action: NameAction, is_optional: bool) -> Defining {
        let change = NameChange { name: self.name, action };
        let kind = match self.is_in_catalog {
            true => StatementKind::DefineInCatalog { change, is_optional },
            false => StatementKind::Define { change, is_optional },
        };
        Defining { kind, is_temporary: false, check: None }
    }
}

struct Reader<'a, 'b> {
    sql: &'a str,
    parser: Parser<'a>,
    names: &'a mut NameResolver<'b>,
}

impl Reader<'_, '_> {
    fn resolve(&mut self, kind: ObjectKind, mut whole: ast::ObjectName) -> Result<Resolved> {
        let parts = Vec::from_iter(crate::bind::parts_of(&whole).into_iter().map(|part| part.value));
        let name = match (kind, &parts[..]) {
            (ObjectKind::Table | ObjectKind::View, _) => {
                self.names.complete(&mut whole)?;
                return Resolved::of_table(&whole);
            }
            (ObjectKind::Schema, _) => match self.names.schema(&parts)? {
                own @ SchemaName { catalog: None, .. } => own.to_string(),
                attached => {
                    plain_parts(&whole)?;
                    return Ok(Resolved { name: attached.to_string(), is_in_catalog: true });
                }
            },
            (ObjectKind::Macro, [name]) => name.to_lowercase(),
            (ObjectKind::Macro, _) => return plan_err!("{whole} is not the name of a macro"),
        };
        if name.contains('.') || name == INFORMATION_SCHEMA || name.starts_with(TEMPORARY_PREFIX) {
            return plan_err!("a {} cannot be called {whole}", kind.word());
        }
        Ok(Resolved { name, is_in_catalog: false })
    }

    fn create(&mut self) -> Result<Option<Defining>> {
        let replaces = self.takes(&[OR, REPLACE]);
        let is_temporary = self.takes(&[TEMP]) || self.takes(&[TEMPORARY]);
        self.takes(&[EXTERNAL]);
        let Some(kind) = self.kind() else { return Ok(None) };
        let is_optional = self.takes(&[IF, NOT, EXISTS]);
        let whole = self.object_name()?;
        let (definition, check) = match kind {
            ObjectKind::Table => {
                let Some(path) = self.location()? else { return Ok(None) };
                let check = parse_query(&format!("SELECT 1 FROM {}", ast::Ident::with_quote('\'', &path)))?;
                (Definition::Location(path), Some(check))
            }
            ObjectKind::View => {
                let (text, check) = self.stored_view(is_temporary)?;
                (Definition::View(text), Some(check))
            }
            ObjectKind::Macro => {
                let parameters = Vec::from_iter(self.list()?.iter().map(|it| it.value.to_lowercase()));
                let name = self.resolve(kind, whole.clone())?.name;
                if !is_callable_as_macro(&name, parameters.len()) {
                    return plan_err!("{name} is a built-in function or a keyword");
                }
                let body = self.rest_after_as()?;
                parameter_uses(&parameters, &body)?;
                (Definition::Macro { parameters, body }, None)
            }
            ObjectKind::Schema => (Definition::Schema, None),
        };
        if replaces && is_optional {
            return plan_err!("OR REPLACE and IF NOT EXISTS contradict each other");
        }
        refuse(&[(is_temporary && kind != ObjectKind::View, "a temporary macro, schema or LOCATION")])?;
        let action = NameAction::Define { definition, replaces };
        let name = if is_temporary { Resolved::of_table(&whole)? } else { self.resolve(kind, whole)? };
        Ok(Some(Defining { is_temporary, check, ..name.defining(action, is_optional) }))
    }

    /// Returns a view's query, and its text. That has the full names, since no reader has this session.
    fn stored_view(&mut self, is_temporary: bool) -> Result<(String, ast::Query)> {
        let text = crate::spark::Dialect::of_statement(self.sql).marked(self.view()?);
        let mut query = parse_query(&text)?;
        crate::spark::check_syntax(&query, crate::spark::Dialect::of_statement(self.sql))?;
        self.names.resolve(&mut query)?;
        if let Some(name) = self.names.misleading.take().filter(|_| !is_temporary) {
            return plan_err!(
                "{name} is a --table or a temporary table, but a later reader of the view would look for it outside the \
                 schema {}: give it its full name, or make the view temporary",
                self.names.current()
            );
        }
        let offsets = Offsets::of(&text);
        let printed = |name: &ast::ObjectName| {
            let parts = Vec::from_iter(parts_of(name).iter().map(ToString::to_string));
            Ok((offsets.range(name.span())?, parts.join(".")))
        };
        let edits = self.names.completed.iter().map(printed).collect::<Result<_>>()?;
        Ok((crate::expand::apply(&text, edits)?, query))
    }

    fn drop(&mut self) -> Result<Option<Defining>> {
        let Some(kind) = self.kind().filter(|&kind| kind != ObjectKind::Table) else { return Ok(None) };
        let is_optional = self.takes(&[IF, EXISTS]);
        let whole = self.object_name()?;
        let cascades = !self.takes(&[RESTRICT]) && self.takes(&[CASCADE]);
        refuse(&[(cascades && kind != ObjectKind::Schema, "CASCADE for a view or a macro")])?;
        let name = match kind {
            ObjectKind::View => Resolved::of_table(&self.existing(whole)?)?,
            _ => self.resolve(kind, whole)?,
        };
        Ok(Some(name.defining(NameAction::Drop { kind, cascades }, is_optional)))
    }

    /// Returns the full name of a table or a view that is dropped or renamed.
    fn existing(&mut self, mut name: ast::ObjectName) -> Result<ast::ObjectName> {
        self.names.table(&mut name).map(|_| name)
    }

    fn rename(&mut self) -> Result<Option<Defining>> {
        let Some(ObjectKind::Table | ObjectKind::View) = self.kind() else { return Ok(None) };
        let is_optional = self.takes(&[IF, EXISTS]);
        let old = self.object_name()?;
        if !self.takes(&[RENAME, TO]) {
            return Ok(None);
        }
        let old = self.existing(old)?;
        let mut new = self.object_name()?;
        refuse(&[(crate::parse::as_path(&new).is_some(), "a path as the new name of a table")])?;
        let has_schema = new.0.len() > 1;
        if has_schema {
            self.names.complete(&mut new)?;
        } else {
            new.0.splice(..0, old.0[..old.0.len() - 1].iter().cloned());
        }
        // The key keeps even the default schema if that was written, since a temporary table cannot move there.
        let to = match table_name(&new)? {
            key if has_schema && !key.contains('.') => format!("{}.{key}", crate::SCHEMA),
            key => key,
        };
        refuse(&[(
            is_in_catalog(&new) && !is_in_catalog(&old),
            "a move to another catalog; use CREATE TABLE … AS SELECT",
        )])?;
        Ok(Some(Resolved::of_table(&old)?.defining(NameAction::Rename { to }, is_optional)))
    }

    fn takes(&mut self, keywords: &[Keyword]) -> bool {
        self.parser.parse_keywords(keywords)
    }

    fn kind(&mut self) -> Option<ObjectKind> {
        if tokens::take_word(&mut self.parser, "NAMESPACE") {
            return Some(ObjectKind::Schema);
        }
        Some(match self.parser.parse_one_of_keywords(&[TABLE, VIEW, SCHEMA, MACRO, FUNCTION])? {
            TABLE => ObjectKind::Table,
            VIEW => ObjectKind::View,
            SCHEMA => ObjectKind::Schema,
            _ => ObjectKind::Macro,
        })
    }

    fn object_name(&mut self) -> Result<ast::ObjectName> {
        self.parser.parse_object_name(false).map_err(syntax_error)
    }

    /// The files say which format they have, so the one after USING is not kept.
    fn location(&mut self) -> Result<Option<String>> {
        if self.takes(&[USING]) || self.takes(&[STORED, AS]) {
            self.parser.advance_token();
        }
        if !self.takes(&[LOCATION]) {
            return Ok(None);
        }
        let path = self.parser.parse_literal_string().map_err(syntax_error)?;
        // With more clauses, the statement creates the table.
        Ok(Some(path).filter(|_| matches!(self.parser.peek_token().token, Token::EOF | Token::SemiColon)))
    }

    fn view(&mut self) -> Result<String> {
        if self.parser.peek_token() != Token::LParen {
            return self.rest_after_as();
        }
        let columns = Vec::from_iter(self.list()?.iter().map(ToString::to_string)).join(", ");
        Ok(format!("SELECT * FROM ({}) AS renamed({columns})", self.rest_after_as()?))
    }

    fn list(&mut self) -> Result<Vec<ast::Ident>> {
        self.parser.expect_token(&Token::LParen).map_err(syntax_error)?;
        let names = self.parser.parse_comma_separated0(Parser::parse_identifier, Token::RParen);
        let names = names.map_err(syntax_error)?;
        self.parser.expect_token(&Token::RParen).map(|_| names).map_err(syntax_error)
    }

    /// Returns the text up to the statement's last token.
    fn rest_after_as(&mut self) -> Result<String> {
        self.parser.expect_keyword(AS).map_err(syntax_error)?;
        if self.takes(&[TABLE]) {
            return not_impl_err!("AS TABLE; write a view");
        }
        let mut span = self.parser.peek_token().span;
        while !matches!(self.parser.peek_token().token, Token::EOF | Token::SemiColon) {
            span.end = self.parser.next_token().span.end;
        }
        Ok(self.sql[Offsets::of(self.sql).range(span)?].into())
    }
}
