//! The grammar. It is the parser's generic one, with Spark's and DuckDB's syntax for nested data.

use std::any::TypeId;

use datafusion_sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, LambdaFunction, LambdaFunctionParameter, LambdaSyntax,
    OneOrManyWithParens,
};
use datafusion_sql::sqlparser::dialect::{Dialect, GenericDialect, Precedence};
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::parser::{Parser, ParserError};
use datafusion_sql::sqlparser::tokenizer::Token;

use crate::functions::ScalarFunction;

/// Unlike in [`GenericDialect`], a comment that starts with `/*!` is a comment, and not MySQL's code.
#[derive(Debug)]
pub struct SqlDialect;

macro_rules! as_in_generic {
    ($($feature:ident)*) => {$(
        fn $feature(&self) -> bool {
            GenericDialect.$feature()
        }
    )*};
}

impl Dialect for SqlDialect {
    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_delimited_identifier_start(character)
    }

    fn is_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        GenericDialect.is_identifier_part(character)
    }

    as_in_generic! {
        supports_unicode_string_literal supports_partition_by_after_order_by supports_array_join_syntax supports_group_by_expr
        supports_group_by_with_modifier supports_left_associative_joins_without_parens supports_connect_by
        supports_match_recognize supports_pipe_operator supports_start_transaction_modifier
        supports_window_function_null_treatment_arg supports_dictionary_syntax supports_window_clause_named_window_reference
        supports_parenthesized_set_variables supports_select_wildcard_except support_map_literal_syntax allow_extract_custom
        allow_extract_single_quotes supports_extract_comma_syntax supports_create_view_comment_syntax
        supports_parens_around_table_factor supports_values_as_table_factor supports_create_index_with_clause
        supports_explain_with_utility_options supports_exclude_constraint supports_limit_comma supports_update_order_by
        supports_from_first_select supports_projection_trailing_commas supports_asc_desc_in_column_definition supports_try_convert
        supports_bitwise_shift_operators supports_comment_on supports_load_extension
        supports_named_fn_args_with_assignment_operator supports_struct_literal supports_empty_projections
        supports_nested_comments supports_user_host_grantee supports_string_escape_constant supports_array_typedef_with_brackets
        supports_match_against supports_set_names supports_comma_separated_set_assignments supports_filter_during_aggregation
        supports_select_wildcard_exclude supports_data_type_signed_suffix supports_interval_options
        supports_quote_delimited_string supports_select_wildcard_replace supports_select_wildcard_ilike
        supports_select_wildcard_rename supports_optimize_table supports_install supports_detach supports_prewhere
        supports_with_fill supports_limit_by supports_interpolate supports_settings supports_select_format
        supports_comment_optimizer_hint supports_constraint_keyword_without_name supports_key_column_option
        supports_comma_separated_trim supports_cte_without_as supports_select_item_multi_column_alias supports_xml_expressions
        supports_aliased_function_args
    }

    fn supports_map_literal_with_angle_brackets(&self) -> bool {
        true
    }

    /// `doc ->> 'n' = '1'` compares what it has extracted.
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let is_arrow = matches!(parser.peek_token_ref().token, Token::Arrow | Token::LongArrow);
        is_arrow.then(|| Ok(self.prec_value(Precedence::AtTz) + 1))
    }

    /// DuckDB takes `doc ->> n - 1` for the element at `n - 1`, and the precedence above would subtract from the element.
    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        let op = match parser.peek_token_ref().token {
            Token::Arrow => BinaryOperator::Arrow,
            Token::LongArrow => BinaryOperator::LongArrow,
            _ => return None,
        };
        // Each arrow of a chain copies all that is before it.
        if crate::parse::check_depth(left).is_err() {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        parser.advance_token();
        Some(parser.parse_subexpr(precedence).and_then(|right| {
            use Token::{Div, DuckIntDiv, Minus, Mod, Mul, Plus};
            let is_key = matches!(&right, Expr::Value(it) if it.clone().into_string().is_some());
            if !is_key && matches!(parser.peek_token_ref().token, Plus | Minus | Mul | Div | DuckIntDiv | Mod) {
                return Err(ParserError::ParserError(format!(
                    "arithmetic after {op} {right} needs parentheses, around the index or around the extracted value"
                )));
            }
            Ok(Expr::BinaryOp { left: left.clone().into(), op, right: right.into() })
        }))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        let starts_query = || matches!(&parser.peek_nth_token_ref(2).token, Token::Word(it) if it.keyword == Keyword::SELECT);
        if parser.peek_keyword(Keyword::ARRAY)
            && parser.peek_nth_token_ref(1).token == Token::LParen
            && !starts_query()
        {
            return Some(parser.parse_object_name(false).and_then(|name| parser.parse_function(name)));
        }
        let has_arrow = [1, 3, 5].into_iter().any(|at| parser.peek_nth_token_ref(at).token == Token::Arrow);
        if (has_arrow || parser.peek_keyword(Keyword::LAMBDA)) && is_place_of_lambda(parser) {
            return parser.maybe_parse(lambda).transpose();
        }
        if is_named_like_a_type(parser) {
            return Some(match parser.peek_nth_token_ref(1).token {
                Token::LParen => parser.parse_object_name(false).and_then(|name| parser.parse_function(name)),
                _ => parser.parse_identifier().map(Expr::Identifier),
            });
        }
        let is_exists = parser.peek_keyword(Keyword::EXISTS) || parser.peek_keyword(Keyword::NOT);
        is_exists.then(|| parser.maybe_parse(exists_of_array).transpose())?
    }
}

/// Whether the parser is at what looks like a type, and has a quoted alias. It would take `text "Message"` for a literal.
fn is_named_like_a_type(parser: &mut Parser) -> bool {
    if !matches!(&parser.peek_token_ref().token, Token::Word(word) if word.keyword != Keyword::NoKeyword) {
        return false;
    }
    let mut is_named = false;
    let _ = parser.maybe_parse(|parser| {
        let is_type = !matches!(parser.parse_data_type()?, DataType::Custom(..) | DataType::Interval { .. });
        is_named = is_type
            && matches!(&parser.peek_token_ref().token, Token::Word(word) if word.quote_style.is_some());
        // Failing takes the parser back.
        Err::<(), _>(ParserError::ParserError(String::new()))
    });
    is_named
}

/// Whether the parser is at a later argument of a function that takes a lambda. Anywhere else, `->` reads JSON.
fn is_place_of_lambda(parser: &Parser) -> bool {
    let earlier = (0..parser.index()).rev().map(|at| &parser.token_at(at).token);
    let mut earlier = earlier.filter(|token| !matches!(token, Token::Whitespace(_)));
    let mut depth = 1;
    let opens_call = |token: &Token| {
        depth += i32::from(*token == Token::RParen) - i32::from(*token == Token::LParen);
        depth == 0
    };
    earlier.next() == Some(&Token::Comma)
        && earlier.any(opens_call)
        && earlier
            .next()
            .and_then(|name| ScalarFunction::named(&name.to_string().to_lowercase()))
            .is_some_and(|it| it.takes_lambda)
}

fn lambda(parser: &mut Parser) -> Result<Expr, ParserError> {
    let parameter = |parser: &mut Parser| {
        Ok(LambdaFunctionParameter { name: parser.parse_identifier()?, data_type: None })
    };
    let has_keyword = parser.parse_keyword(Keyword::LAMBDA);
    let params = match parser.consume_token(&Token::LParen) {
        true => {
            let parameters = parser.parse_comma_separated(parameter)?;
            parser.expect_token(&Token::RParen)?;
            OneOrManyWithParens::Many(parameters)
        }
        false if has_keyword => OneOrManyWithParens::Many(parser.parse_comma_separated(parameter)?),
        false => OneOrManyWithParens::One(parameter(parser)?),
    };
    parser.expect_token(if has_keyword { &Token::Colon } else { &Token::Arrow })?;
    Ok(Expr::Lambda(LambdaFunction {
        params,
        body: parser.parse_expr()?.into(),
        syntax: LambdaSyntax::Arrow,
    }))
}

/// Spark's function `exists`, which the parser would take for the test of a subquery.
fn exists_of_array(parser: &mut Parser) -> Result<Expr, ParserError> {
    use datafusion_sql::sqlparser::ast::UnaryOperator::Not;
    let is_negated = parser.parse_keyword(Keyword::NOT);
    let starts_value = match &parser.peek_nth_token_ref(2).token {
        Token::Word(word) => {
            ![Keyword::SELECT, Keyword::WITH, Keyword::VALUES, Keyword::FROM].contains(&word.keyword)
        }
        other => *other == Token::LBracket,
    };
    if !(starts_value && parser.peek_keyword(Keyword::EXISTS)) {
        return parser.expected("an array", parser.peek_token());
    }
    match is_negated {
        true => Ok(Expr::UnaryOp {
            op: Not,
            expr: parser.parse_subexpr(SqlDialect.prec_value(Precedence::UnaryNot))?.into(),
        }),
        false => parser.parse_object_name(false).and_then(|name| parser.parse_function(name)),
    }
}
