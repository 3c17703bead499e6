//! Parses the statements that define, drop or rename views, macros, schemas and remembered tables.

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast;
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::keywords::Keyword::{self, *};
use datafusion_sql::sqlparser::parser::Parser;
use datafusion_sql::sqlparser::tokenizer::Token;
use tidewater_types::{Definition, NameAction, NameChange, ObjectKind, TEMPORARY_PREFIX};

use crate::expand::{is_callable_as_macro, parameter_uses};
use crate::parse::{parse_query, refuse, syntax_error, table_name};
use crate::statement::StatementKind;
use crate::table_ref::{is_in_catalog, plain_parts};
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
    /// As it was written.
    pub name: ast::ObjectName,
    /// Whether that is the name of a table or a view that is dropped or renamed.
    pub is_subject: bool,
    /// Where the query of a view is in the text.
    pub query_range: Option<std::ops::Range<usize>>,
}

/// Returns `None` for any other statement.
pub fn parse(sql: &str) -> Result<Option<Defining>> {
    let tokens = tokens::tokenize(sql).map_err(|error| syntax_error(error.into()))?;
    let mut reader = Reader {
        sql,
        query_range: None,
        parser: Parser::new(&GenericDialect).with_tokens_with_locations(tokens),
    };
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

fn defining(whole: &ast::ObjectName, action: NameAction, is_optional: bool) -> Result<Defining> {
    let name = name_of(action.kind(), whole)?;
    let is_in_catalog = is_in_catalog(whole) || action.kind() == ObjectKind::Schema && name.contains('.');
    let change = NameChange { name, action };
    let kind = match is_in_catalog {
        true => StatementKind::DefineInCatalog { change, is_optional },
        false => StatementKind::Define { change, is_optional },
    };
    Ok(Defining {
        kind,
        is_temporary: false,
        check: None,
        name: whole.clone(),
        is_subject: false,
        query_range: None,
    })
}

fn name_of(kind: ObjectKind, whole: &ast::ObjectName) -> Result<String> {
    let parts = Vec::from_iter(whole.0.iter().filter_map(|it| Some(it.as_ident()?.value.to_lowercase())));
    let name = match (kind, &parts[..]) {
        (ObjectKind::Table | ObjectKind::View, _) => return table_name(whole),
        (ObjectKind::Schema, [catalog, name]) if catalog == crate::CATALOG => name,
        (ObjectKind::Schema, [catalog, _, ..]) if catalog != crate::CATALOG => {
            return Ok(format!("{catalog}.{}", plain_parts(whole)?[1..].join(".")));
        }
        (_, [name]) => name,
        _ => return plan_err!("{whole} is not the name of a {}", kind.word()),
    };
    if name.contains('.') || name == INFORMATION_SCHEMA || name.starts_with(TEMPORARY_PREFIX) {
        return plan_err!("a {} cannot be called {whole}", kind.word());
    }
    Ok(name.clone())
}

struct Reader<'a> {
    sql: &'a str,
    parser: Parser<'a>,
    query_range: Option<std::ops::Range<usize>>,
}

impl Reader<'_> {
    fn create(&mut self) -> Result<Option<Defining>> {
        let replaces = self.takes(&[OR, REPLACE]);
        let is_temporary = self.takes(&[TEMP]) || self.takes(&[TEMPORARY]);
        self.takes(&[EXTERNAL]);
        let Some(kind) = self.kind() else { return Ok(None) };
        let is_optional = self.takes(&[IF, NOT, EXISTS]);
        let whole = self.object_name()?;
        let name = name_of(kind, &whole)?;
        let (definition, check) = match kind {
            ObjectKind::Table => {
                let Some(path) = self.location()? else { return Ok(None) };
                let check = parse_query(&format!("SELECT 1 FROM {}", ast::Ident::with_quote('\'', &path)))?;
                (Definition::Location(path), Some(check))
            }
            ObjectKind::View => {
                let text = crate::spark::Dialect::of_statement(self.sql).marked(self.view()?);
                let check = parse_query(&text)?;
                (Definition::View(text), Some(check))
            }
            ObjectKind::Macro => {
                let parameters = Vec::from_iter(self.list()?.iter().map(|it| it.value.to_lowercase()));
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
        let query_range = self.query_range.take().filter(|_| kind == ObjectKind::View);
        Ok(Some(Defining { is_temporary, check, query_range, ..defining(&whole, action, is_optional)? }))
    }

    fn drop(&mut self) -> Result<Option<Defining>> {
        let Some(kind) = self.kind().filter(|&kind| kind != ObjectKind::Table) else { return Ok(None) };
        let is_optional = self.takes(&[IF, EXISTS]);
        let whole = self.object_name()?;
        let cascades = !self.takes(&[RESTRICT]) && self.takes(&[CASCADE]);
        refuse(&[(cascades && kind != ObjectKind::Schema, "CASCADE for a view or a macro")])?;
        let is_subject = kind == ObjectKind::View;
        Ok(Some(Defining {
            is_subject,
            ..defining(&whole, NameAction::Drop { kind, cascades }, is_optional)?
        }))
    }

    fn rename(&mut self) -> Result<Option<Defining>> {
        let Some(ObjectKind::Table | ObjectKind::View) = self.kind() else { return Ok(None) };
        let is_optional = self.takes(&[IF, EXISTS]);
        let old = self.object_name()?;
        if !self.takes(&[RENAME, TO]) {
            return Ok(None);
        }
        let mut new = self.object_name()?;
        refuse(&[(crate::parse::as_path(&new).is_some(), "a path as the new name of a table")])?;
        let has_schema = new.0.len() > 1;
        if !has_schema {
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
        Ok(Some(Defining { is_subject: true, ..defining(&old, NameAction::Rename { to }, is_optional)? }))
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
        Ok(self.sql[self.query_range.insert(Offsets::of(self.sql).range(span)?).clone()].into())
    }
}
