//! Divides SQL text into tokens, and refuses the sequences that the parser would misread.

use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::parser::{Parser, ParserError};
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, TokenizerError, Whitespace};

use crate::dialect::SqlDialect;

pub fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>, TokenizerError> {
    let tokens = Tokenizer::new(&SqlDialect, sql).tokenize_with_location()?;
    for TokenWithSpan { token, span } in &tokens {
        // Spark and DuckDB end a comment there, but the tokenizer would skip all that follows, up to a line feed.
        if let Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) = token
            && comment.trim_end().contains('\r')
        {
            let message = "a comment must end with a line feed, not with a carriage return alone".into();
            return Err(TokenizerError { message, location: span.start });
        }
    }
    Ok(tokens)
}

/// Takes the next token if it is this word, which need not be one of the parser's keywords.
pub fn take_word(parser: &mut Parser, wanted: &str) -> bool {
    let is_next = matches!(&parser.peek_token_ref().token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted));
    is_next.then(|| parser.advance_token()).is_some()
}

/// In a list of columns, the parser would take a name such as `index` or `key` for the start of MySQL's definition of an index.
pub fn allow_column_names(tokens: &mut [TokenWithSpan]) {
    use Keyword::{CREATE, FULLTEXT, INDEX, KEY, SPATIAL};
    let mut tokens =
        tokens.iter_mut().map(|it| &mut it.token).filter(|it| !matches!(it, Token::Whitespace(_)));
    if !matches!(tokens.next(), Some(Token::Word(word)) if word.keyword == CREATE) {
        return;
    }
    let mut starts_item = false;
    for token in tokens {
        if let Token::Word(word) = token
            && starts_item
            && [INDEX, KEY, FULLTEXT, SPATIAL].contains(&word.keyword)
        {
            word.keyword = Keyword::NoKeyword;
        }
        starts_item = matches!(token, Token::LParen | Token::Comma);
    }
}

/// The parser would take the end of `1_000`, `1.5D` or `'a' 'b'` for an alias.
pub fn check_literals(tokens: &[TokenWithSpan]) -> Result<(), ParserError> {
    for (position, first) in tokens.iter().enumerate() {
        let mut following = tokens[position + 1..].iter().map(|it| &it.token);
        let problem = match &first.token {
            Token::Number(..) => match following.next() {
                Some(Token::Word(word)) if word.quote_style.is_none() => {
                    format!("{first}{word} is not a number")
                }
                _ => continue,
            },
            Token::SingleQuotedString(_) => match following.find(|it| !matches!(it, Token::Whitespace(_))) {
                Some(Token::SingleQuotedString(_)) => "two strings need || or a comma between them".into(),
                _ => continue,
            },
            // Only its width tells `0x10`, which looks like a number, from the bytes `x'10'`.
            Token::HexStringLiteral(digits)
                if first.span.start.column + ("0x".len() + digits.len()) as u64 == first.span.end.column =>
            {
                format!("0x{digits} is not a number, and bytes are written as x'{digits}'")
            }
            _ => continue,
        };
        return Err(ParserError::ParserError(format!("{problem}{}", first.span.start)));
    }
    Ok(())
}
