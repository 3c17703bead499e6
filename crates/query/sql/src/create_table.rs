//! The clauses of CREATE TABLE between its columns and its query. They may come in any order, as in Spark, and the parser takes only some
//! of them, in Hive's order. So they are read here, and taken out of the statement's tokens.

use std::collections::BTreeMap;

use datafusion_sql::sqlparser::ast::{self, ColumnDef, ColumnOption, Expr};
use datafusion_sql::sqlparser::keywords::Keyword::*;
use datafusion_sql::sqlparser::parser::{Parser, ParserError};
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use tidewater_types::TableDescription;

use crate::dialect::SqlDialect;

#[derive(Default)]
pub struct TableClauses {
    pub description: TableDescription,
    /// `delta` or `iceberg`.
    pub format: Option<String>,
    pub location: Option<String>,
    pub partition_by: Vec<Expr>,
    /// The partition columns that have their types in PARTITIONED BY, as in Hive. They follow the others.
    partition_columns: Vec<ColumnDef>,
}

impl TableClauses {
    /// Leaves the tokens of any other statement as they are.
    pub fn take_from(tokens: &mut Vec<TokenWithSpan>) -> Result<Self, ParserError> {
        let mut clauses = Self::default();
        let mut first_words = tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_))).take(3);
        if !first_words.any(|it| matches!(&it.token, Token::Word(word) if word.keyword == CREATE)) {
            return Ok(clauses);
        }
        let mut parser = Parser::new(&SqlDialect).with_tokens_with_locations(tokens.clone());
        while !parser.parse_keyword(CREATE) {
            parser.advance_token();
        }
        _ = parser.parse_keywords(&[OR, REPLACE]);
        _ = parser.parse_one_of_keywords(&[TEMP, TEMPORARY]);
        let before_external = parser.index();
        let is_external = parser.parse_keyword(EXTERNAL);
        let external = before_external..parser.index();
        if !parser.parse_keyword(TABLE) {
            return Ok(clauses);
        }
        _ = parser.parse_keywords(&[IF, NOT, EXISTS]);
        parser.parse_object_name(false)?;
        skip_parentheses(&mut parser);
        let start = parser.index();
        while clauses.read_one(&mut parser)? {}
        if is_external && clauses.location.is_none() {
            return Err(ParserError::ParserError("an EXTERNAL table needs a LOCATION".into()));
        }
        tokens.drain(start.min(tokens.len())..parser.index().min(tokens.len()));
        tokens.drain(external);
        Ok(clauses)
    }

    /// Returns false at anything that is not a clause.
    fn read_one(&mut self, parser: &mut Parser) -> Result<bool, ParserError> {
        let clause = parser.peek_token();
        let is_repeated = if parser.parse_keyword(USING) {
            let format = parser.parse_identifier()?.value.to_lowercase();
            if format != "delta" && format != "iceberg" {
                return Err(ParserError::ParserError(format!(
                    "a new table can be USING delta or iceberg, and not {format}. To write plain files, use --output"
                )));
            }
            self.format.replace(format).is_some()
        } else if parser.parse_keyword(COMMENT) {
            self.description.comment.replace(text(parser)?).is_some()
        } else if parser.parse_keyword(LOCATION) {
            self.location.replace(text(parser)?).is_some()
        } else if parser.parse_keyword(TBLPROPERTIES) {
            !std::mem::replace(&mut self.description.properties, properties(parser)?).is_empty()
        } else if parser.parse_keywords(&[PARTITIONED, BY]) || parser.parse_keywords(&[PARTITION, BY]) {
            let fields = match parser.consume_token(&Token::LParen) {
                true => {
                    (
                        parser.parse_comma_separated(|it| self.partition_field(it))?,
                        parser.expect_token(&Token::RParen)?,
                    )
                        .0
                }
                false => vec![parser.parse_expr()?],
            };
            !std::mem::replace(&mut self.partition_by, fields).is_empty()
        } else {
            return Ok(false);
        };
        if is_repeated { parser.expected("each clause only once", clause) } else { Ok(true) }
    }

    fn partition_field(&mut self, parser: &mut Parser) -> Result<Expr, ParserError> {
        match parser.peek_nth_token_ref(1).token {
            Token::Word(_) => {
                let column = self.partition_columns.push_mut(parser.parse_column_def()?);
                Ok(Expr::Identifier(column.name.clone()))
            }
            Token::Comma | Token::RParen => parser.parse_identifier().map(Expr::Identifier),
            _ => parser.parse_expr(),
        }
    }

    /// Gives the parsed statement its partition columns, and takes the comments of all its columns.
    pub fn complete(&mut self, create: &mut ast::CreateTable) {
        create.columns.append(&mut self.partition_columns);
        self.description.column_comments = take_comments(&mut create.columns);
    }
}

fn skip_parentheses(parser: &mut Parser) {
    let mut depth = i32::from(parser.consume_token(&Token::LParen));
    while depth > 0 {
        depth += match parser.next_token().token {
            Token::LParen => 1,
            Token::RParen | Token::EOF => -1,
            _ => 0,
        };
    }
}

/// Returns them as [`TableDescription::column_comments`].
pub fn take_comments(columns: &mut [ColumnDef]) -> BTreeMap<String, String> {
    let mut comments = BTreeMap::new();
    for ColumnDef { name, options, .. } in columns {
        options.retain(|it| {
            let ColumnOption::Comment(text) = &it.option else { return true };
            comments.insert(name.value.to_lowercase(), text.clone());
            false
        });
    }
    comments
}

pub fn text(parser: &mut Parser) -> Result<String, ParserError> {
    let next = parser.next_token();
    match next.token {
        Token::SingleQuotedString(text) => Ok(text),
        _ => parser.expected("a string", next),
    }
}

/// Reads `('key' = 'value', other.key = 7)`.
pub fn properties(parser: &mut Parser) -> Result<BTreeMap<String, String>, ParserError> {
    let mut properties = BTreeMap::new();
    let mut property = |parser: &mut Parser| {
        let key = property_key(parser)?;
        _ = parser.consume_token(&Token::Eq);
        let next = parser.next_token();
        let value = match next.token {
            Token::SingleQuotedString(text) | Token::Number(text, false) => text,
            Token::Word(word) if matches!(word.keyword, TRUE | FALSE) => word.value.to_lowercase(),
            _ => return parser.expected("a string, a number, TRUE or FALSE", next),
        };
        match properties.insert(key.clone(), value) {
            Some(_) => Err(ParserError::ParserError(format!("the property {key} is given twice"))),
            None => Ok(()),
        }
    };
    parser.expect_token(&Token::LParen)?;
    parser.parse_comma_separated(&mut property)?;
    parser.expect_token(&Token::RParen)?;
    Ok(properties)
}

pub fn property_key(parser: &mut Parser) -> Result<String, ParserError> {
    let parts = parser.parse_object_name(false)?.0;
    Ok(Vec::from_iter(parts.iter().filter_map(|part| Some(part.as_ident()?.value.as_str()))).join("."))
}
