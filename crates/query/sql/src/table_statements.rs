//! Parses the statements that alter, restore, vacuum or describe a table, and those that list tables.

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{ColumnDef, ObjectName};
use datafusion_sql::sqlparser::keywords::Keyword::{self, *};
use datafusion_sql::sqlparser::parser::{Parser, ParserError};
use datafusion_sql::sqlparser::tokenizer::Token;
use tidewater_types::Alteration;

use crate::create_table::{properties, property_key, text};
use crate::dialect::SqlDialect;
use crate::parse::{refuse, syntax_error};
use crate::resolve::{NameResolver, SchemaName};
use crate::shown::Shown;
use crate::statement::StatementKind;
use crate::{table_ref, tokens};

const SECONDS_PER_HOUR: f64 = 3600.0;

pub struct TableStatement {
    pub kind: StatementKind,
    /// The full name of its table.
    pub subject: Option<ObjectName>,
    /// The columns that it adds or widens.
    pub columns: Vec<ColumnDef>,
}

/// Returns `None` for any other statement.
pub fn parse(sql: &str, names: &mut NameResolver) -> Result<Option<TableStatement>> {
    let tokens = tokens::tokenize(sql).map_err(|error| syntax_error(error.into()))?;
    let parser = Parser::new(&SqlDialect).with_tokens_with_locations(tokens);
    let mut reader = Reader { parser, names, subject: None, columns: Vec::new() };
    let Some(kind) = reader.statement()? else { return Ok(None) };
    while reader.parser.consume_token(&Token::SemiColon) {}
    if reader.parser.peek_token() != Token::EOF {
        return reader.expected("end of statement");
    }
    Ok(Some(TableStatement { kind, subject: reader.subject, columns: reader.columns }))
}

struct Reader<'a, 'b> {
    parser: Parser<'a>,
    names: &'a mut NameResolver<'b>,
    subject: Option<ObjectName>,
    columns: Vec<ColumnDef>,
}

impl<'a> Reader<'a, '_> {
    fn statement(&mut self) -> Result<Option<StatementKind>> {
        let alter = |name, alteration| StatementKind::Alter { name, alteration };
        Ok(Some(if self.takes(&[ALTER, TABLE]) {
            let is_optional = self.takes(&[IF, EXISTS]);
            let name = self.table()?;
            if self.takes(&[RENAME, TO]) {
                return Ok(None);
            }
            refuse(&[(is_optional, "ALTER TABLE IF EXISTS, except with RENAME TO")])?;
            alter(name, self.alteration()?)
        } else if self.takes(&[COMMENT, ON]) {
            let (name, column) = self.commented()?;
            self.read(|it| it.expect_keyword(IS))?;
            let text = if self.takes(&[NULL]) { None } else { Some(self.read(text)?) };
            alter(name, Alteration::Comment { column, text })
        } else if self.takes_word("RESTORE") {
            self.takes(&[TABLE]);
            let name = self.table()?;
            self.takes(&[TO]);
            match table_ref::read_moment(&mut self.parser) {
                Some(moment) => alter(name, Alteration::Restore(moment)),
                None => return self.expected("VERSION AS OF or TIMESTAMP AS OF, and a literal"),
            }
        } else if self.takes_word("VACUUM") {
            self.vacuum()?
        } else if self.takes(&[USE]) {
            if self.is_followed_by_name() {
                _ = self.parser.parse_one_of_keywords(&[CATALOG, SCHEMA, DATABASE]).is_some()
                    || self.takes_word("NAMESPACE");
            }
            let parts = self.parts()?;
            StatementKind::Use(self.names.used(&parts)?)
        } else if self.takes(&[SHOW]) {
            return Ok(self.shown()?.map(StatementKind::Show));
        } else if self.takes(&[DESCRIBE]) || self.takes(&[DESC]) {
            return Ok(self.described()?.map(StatementKind::Show));
        } else {
            return Ok(None);
        }))
    }

    fn alteration(&mut self) -> Result<Alteration> {
        Ok(if self.takes(&[SET, TBLPROPERTIES]) {
            Alteration::SetProperties(self.read(properties)?)
        } else if self.takes(&[UNSET, TBLPROPERTIES]) {
            let must_exist = !self.takes(&[IF, EXISTS]);
            Alteration::UnsetProperties { keys: self.list(&[], property_key)?, must_exist }
        } else if self.takes(&[RENAME, COLUMN]) {
            let from = self.read(column_name)?;
            self.read(|it| it.expect_keyword(TO))?;
            Alteration::RenameColumn { from, to: self.read(column_name)? }
        } else if self.takes(&[DROP, COLUMN]) || self.takes(&[DROP, COLUMNS]) {
            let must_exist = !self.takes(&[IF, EXISTS]);
            Alteration::DropColumns { names: self.list(&[DROP, COLUMN], column_name)?, must_exist }
        } else if self.takes(&[ALTER]) || self.takes(&[CHANGE]) {
            self.takes(&[COLUMN]);
            self.column_change()?
        } else if !self.is_adding_other_than_columns() && self.takes(&[ADD]) {
            _ = self.takes(&[COLUMN]) || self.takes(&[COLUMNS]);
            refuse(&[(self.takes(&[IF, NOT, EXISTS]), "ADD COLUMN IF NOT EXISTS")])?;
            self.columns = self.list(&[ADD], |it| (it.parse_keyword(COLUMN), it.parse_column_def()).1)?;
            refuse(&[(
                self.takes(&[FIRST]) || self.takes(&[AFTER]),
                "FIRST and AFTER; a new column comes last",
            )])?;
            Alteration::AddColumns
        } else {
            let words = [0, 1].map(|at| self.parser.peek_nth_token(at).to_string().to_uppercase()).join(" ");
            return not_impl_err!("ALTER TABLE … {words}; use CREATE OR REPLACE TABLE … AS SELECT");
        })
    }

    fn is_adding_other_than_columns(&self) -> bool {
        let others = [CONSTRAINT, PARTITION, PRIMARY, FOREIGN, UNIQUE, CHECK, IF];
        matches!(&self.parser.peek_nth_token_ref(1).token, Token::Word(word) if others.contains(&word.keyword))
    }

    fn column_change(&mut self) -> Result<Alteration> {
        let name = self.read(Parser::parse_identifier)?;
        if self.takes(&[COMMENT]) {
            return Ok(Alteration::Comment { column: Some(name.value), text: Some(self.read(text)?) });
        } else if !(self.takes(&[TYPE]) || self.takes(&[SET, DATA, TYPE])) {
            return not_impl_err!(
                "this change to the column {name}; ALTER COLUMN takes TYPE or COMMENT, for a whole column"
            );
        }
        self.columns =
            vec![ColumnDef { name, data_type: self.read(Parser::parse_data_type)?, options: Vec::new() }];
        Ok(Alteration::WidenColumn)
    }

    /// Returns the table and the column after COMMENT ON.
    fn commented(&mut self) -> Result<(String, Option<String>)> {
        if self.takes(&[TABLE]) {
            return Ok((self.table()?, None));
        } else if !self.takes(&[COLUMN]) {
            return not_impl_err!("COMMENT ON anything but a TABLE or a COLUMN");
        }
        let mut table = self.read(|it| it.parse_object_name(false))?;
        match table.0.pop().as_ref().and_then(|column| column.as_ident()) {
            Some(column) if !table.0.is_empty() => {
                Ok((self.names.table(self.subject.insert(table))?, Some(column.value.clone())))
            }
            _ => plan_err!("COMMENT ON COLUMN needs table.column"),
        }
    }

    fn vacuum(&mut self) -> Result<StatementKind> {
        let name = self.table()?;
        let mut retain_s = None;
        if self.takes_word("RETAIN") {
            let Token::Number(hours, false) = self.parser.peek_token().token else {
                return self.expected("a number");
            };
            self.parser.advance_token();
            let (Ok(hours), true) = (hours.parse::<f64>(), self.takes_word("HOURS")) else {
                return self.expected("HOURS");
            };
            retain_s = Some((hours * SECONDS_PER_HOUR).ceil() as u64);
        }
        Ok(match self.takes_word("DRY") {
            true if self.takes_word("RUN") => StatementKind::Show(Shown::Vacuum { table: name, retain_s }),
            true => return self.expected("RUN"),
            false => StatementKind::Vacuum { name, retain_s },
        })
    }

    fn shown(&mut self) -> Result<Option<Shown>> {
        Ok(Some(if self.takes(&[TBLPROPERTIES]) {
            let table = self.table()?;
            let has_key = self.parser.peek_token() == Token::LParen;
            Shown::Properties {
                table,
                keys: if has_key { self.list(&[], property_key)? } else { Vec::new() },
            }
        } else if self.takes(&[TABLES]) {
            let current = Some(self.names.current().clone()).filter(|it| *it != SchemaName::default());
            Shown::Tables {
                within: self.scope()?.map(SchemaName::or_default).or(current),
                like: self.pattern()?,
            }
        } else if self.takes(&[SCHEMAS]) || self.takes(&[DATABASES]) || self.takes_word("NAMESPACES") {
            let catalog = SchemaName { catalog: self.names.current().catalog.clone(), levels: Vec::new() };
            Shown::Schemas { within: self.scope()?.unwrap_or(catalog), like: self.pattern()? }
        } else if self.takes_word("CATALOGS") {
            Shown::Catalogs { like: self.pattern()? }
        } else if self.takes(&[COLUMNS, IN]) || self.takes(&[COLUMNS, FROM]) {
            Shown::Columns { table: self.table()? }
        } else {
            return Ok(None);
        }))
    }

    /// A table may be named like one of these words.
    fn described(&mut self) -> Result<Option<Shown>> {
        if self.is_followed_by_name() {
            self.takes(&[TABLE]);
        }
        if !self.is_followed_by_name() {
            Ok(None)
        } else if self.takes_word("HISTORY") {
            let table = self.table()?;
            let limit = self.takes(&[LIMIT]).then(|| self.read(Parser::parse_literal_uint)).transpose()?;
            Ok(Some(Shown::History { table, limit }))
        } else if self.takes(&[EXTENDED]) || self.takes(&[FORMATTED]) {
            Ok(Some(Shown::Columns { table: self.table()? }))
        } else {
            Ok(None)
        }
    }

    fn is_followed_by_name(&self) -> bool {
        matches!(self.parser.peek_nth_token_ref(1).token, Token::Word(_) | Token::SingleQuotedString(_))
    }

    fn scope(&mut self) -> Result<Option<SchemaName>> {
        let parts = (self.takes(&[IN]) || self.takes(&[FROM])).then(|| self.parts()).transpose()?;
        parts.map(|parts| self.names.catalog_or_schema(&parts)).transpose()
    }

    fn pattern(&mut self) -> Result<Option<String>> {
        let has_pattern =
            self.takes(&[LIKE]) || matches!(self.parser.peek_token().token, Token::SingleQuotedString(_));
        has_pattern.then(|| self.read(text)).transpose()
    }

    fn parts(&mut self) -> Result<Vec<String>> {
        table_ref::plain_parts(&self.read(|it| it.parse_object_name(false))?)
    }

    fn table(&mut self) -> Result<String> {
        let name = self.read(|it| it.parse_object_name(false))?;
        self.names.table(self.subject.insert(name))
    }

    /// Reads items with commas between them, in parentheses or not. Each may repeat the words that introduce the list.
    fn list<T>(
        &mut self,
        repeated: &[Keyword],
        item: impl Fn(&mut Parser<'a>) -> Result<T, ParserError>,
    ) -> Result<Vec<T>> {
        let has_parentheses = self.parser.consume_token(&Token::LParen);
        let mut items = vec![self.read(&item)?];
        while self.parser.consume_token(&Token::Comma) {
            self.takes(repeated);
            items.push(self.read(&item)?);
        }
        if has_parentheses {
            self.read(|it| it.expect_token(&Token::RParen))?;
        }
        Ok(items)
    }

    fn read<T>(&mut self, part: impl FnOnce(&mut Parser<'a>) -> Result<T, ParserError>) -> Result<T> {
        part(&mut self.parser).map_err(syntax_error)
    }

    fn takes(&mut self, keywords: &[Keyword]) -> bool {
        self.parser.parse_keywords(keywords)
    }

    fn takes_word(&mut self, word: &str) -> bool {
        tokens::take_word(&mut self.parser, word)
    }

    fn expected<T>(&self, what: &str) -> Result<T> {
        self.parser.expected(what, self.parser.peek_token()).map_err(syntax_error)
    }
}

fn column_name(parser: &mut Parser) -> Result<String, ParserError> {
    let name = parser.parse_identifier()?;
    match parser.peek_token().token {
        Token::Period => Err(ParserError::ParserError(format!(
            "only a whole column can be altered, and not a field of {name}"
        ))),
        _ => Ok(name.value),
    }
}
