//! Divides Spark's SQL into tokens, and writes them again as Tidewater spells them.
//!
//! The parser's own tokenizer cannot do this: a script must be split before its variables have values, and Spark has
//! escapes, suffixes and names that it lacks.

use std::ops::Range;

use tidewater_types::Failure;

use super::SparkSession;

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    /// A keyword, a name or a number.
    Word,
    /// A name in backticks.
    Quoted,
    /// A string, with its value.
    Text(String),
    Symbol,
    /// A `?`, with the number of its value. That follows from its place as it was written, and a statement's parts may move.
    Parameter(usize),
    /// A string, a name or a comment that the text ends in.
    Unclosed,
}

#[derive(Clone, Debug)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    /// The white space and the comments before it.
    gap: &'a str,
    range: Range<usize>,
}

impl Token<'_> {
    /// Whether it is this keyword or symbol.
    pub fn is(&self, text: &str) -> bool {
        matches!(self.kind, Kind::Word | Kind::Symbol) && self.text.eq_ignore_ascii_case(text)
    }

    pub fn is_any(&self, texts: &str) -> bool {
        texts.split(' ').any(|text| self.is(text))
    }

    /// The name or the string that it stands for.
    pub fn value(&self) -> String {
        match &self.kind {
            Kind::Text(value) => value.clone(),
            Kind::Quoted => self.text[1..self.text.len() - 1].replace("``", "`"),
            _ => self.text.into(),
        }
    }

    pub fn is_number(&self) -> bool {
        self.kind == Kind::Word && number_length(self.text) > 0
    }

    /// Its end in the text that was divided.
    pub fn end(&self) -> usize {
        self.range.end
    }

    pub fn starts_line(&self) -> bool {
        self.gap.contains('\n')
    }

    /// A comment leaves only its line ends, so that an error has the line that the user sees.
    fn push_gap(&self, out: &mut String) {
        match self.gap.trim().is_empty() {
            true => out.push_str(self.gap),
            false => out.extend(self.gap.matches('\n').chain([" "])),
        }
    }
}

pub fn tokenize(sql: &str) -> Vec<Token<'_>> {
    let mut tokens: Vec<Token> = Vec::new();
    let mut at = 0;
    // These two are about the statement that is being read.
    let mut is_set = false;
    let mut parameters = 0;
    loop {
        // As in `SET source=/data/*/scans`, where no comment begins.
        let is_glob = is_set && sql[at..].starts_with("/*");
        // Nor does one in `SET branch=a--b`. But a semicolon after it may be meant either way, so that line stays a comment.
        let is_in_value = is_set
            && sql[at..].starts_with("--")
            && sql[at..].lines().next().is_some_and(|line| !line.contains(';'));
        let gap = &sql[at..at + if is_glob || is_in_value { 0 } else { gap_length(&sql[at..]) }];
        at += gap.len();
        let rest = &sql[at..];
        let Some(first) = rest.chars().next() else { return tokens };
        let follows_name =
            gap.is_empty() && tokens.last().is_some_and(|it| it.kind != Kind::Symbol || it.is_any(") ]"));
        let (kind, length) = match first {
            '\'' | '"' => string(rest),
            'r' | 'R' if rest[1..].starts_with(['\'', '"']) => match rest[2..].find(&rest[1..2]) {
                Some(length) => (Kind::Text(rest[2..2 + length].into()), length + 3),
                None => (Kind::Unclosed, rest.len()),
            },
            '`' => quoted_name(rest),
            '/' if rest.starts_with("/*") && !is_glob => (Kind::Unclosed, rest.len()),
            '?' => (Kind::Parameter(parameters + 1), 1),
            '.' if !follows_name && rest[1..].starts_with(|it: char| it.is_ascii_digit()) => {
                (Kind::Word, word_length(rest))
            }
            _ if is_part_of_word(first) => (Kind::Word, word_length(rest)),
            _ => (Kind::Symbol, first.len_utf8()),
        };
        let token = Token { kind, text: &rest[..length], gap, range: at..at + length };
        match (&token.kind, tokens.last()) {
            _ if token.is(";") => (is_set, parameters) = (false, 0),
            (Kind::Parameter(number), _) => parameters = *number,
            (_, Some(last)) if last.is("$") => {
                parameters = parameters.max(token.text.parse::<u16>().map_or(0, usize::from))
            }
            (_, last) => is_set |= token.is("set") && last.is_none_or(|it| it.is(";")),
        }
        tokens.push(token);
        at += length;
    }
}

fn is_part_of_word(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

fn digits_in(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_digit).count()
}

/// The length of the number that a text starts with, without any suffix.
fn number_length(text: &str) -> usize {
    let mut length = digits_in(text);
    if text[length..].starts_with('.') {
        length += 1 + digits_in(&text[length + 1..]);
    }
    if length > 0
        && let Some(exponent) = text[length..].strip_prefix(['e', 'E'])
        && let unsigned = exponent.strip_prefix(['+', '-']).unwrap_or(exponent)
        && digits_in(unsigned) > 0
    {
        length = text.len() - unsigned.len() + digits_in(unsigned);
    }
    length
}

fn word_length(text: &str) -> usize {
    let number = number_length(text);
    number + text[number..].find(|it| !is_part_of_word(it)).unwrap_or(text.len() - number)
}

/// The length of the white space and the closed comments that a text starts with. A hint is a comment.
fn gap_length(text: &str) -> usize {
    let mut rest = text;
    loop {
        rest = rest.trim_start_matches(|it: char| it.is_whitespace() || it == '\u{feff}');
        if rest.starts_with("--") {
            // A backslash continues the comment on the next line.
            let ends = |&(at, end): &(usize, &str)| end == "\r" || !rest[..at].ends_with('\\');
            rest = &rest[rest.match_indices(['\n', '\r']).find(ends).map_or(rest.len(), |it| it.0)..];
        } else if let Some(length) = block_comment_length(rest) {
            rest = &rest[length..];
        } else {
            return text.len() - rest.len();
        }
    }
}

fn block_comment_length(text: &str) -> Option<usize> {
    text.strip_prefix("/*")?;
    let mut depth = 1;
    let mut at = 2;
    while depth > 0 {
        let step = match &text.as_bytes().get(at..)? {
            [b'*', b'/', ..] => -1,
            [b'/', b'*', next, ..] if *next != b'+' => 1,
            _ => 0,
        };
        depth += step;
        at += if step == 0 { 1 } else { 2 };
    }
    Some(at)
}

fn quoted_name(text: &str) -> (Kind, usize) {
    let mut at = 1;
    while let Some(length) = text[at..].find('`') {
        at += length + 1;
        if !text[at..].starts_with('`') {
            return (Kind::Quoted, at);
        }
        at += 1;
    }
    (Kind::Unclosed, text.len())
}

/// Java's strings have UTF-16, and a character may be written as two escapes.
fn string(text: &str) -> (Kind, usize) {
    let (quote, mut rest) = text.split_at(1);
    let mut value = Vec::new();
    while let Some(mut character) = rest.chars().next() {
        rest = &rest[character.len_utf8()..];
        if quote.starts_with(character) {
            let Some(after_pair) = rest.strip_prefix(quote) else {
                let decoded = char::decode_utf16(value).map(|it| it.unwrap_or('?'));
                return (Kind::Text(decoded.collect()), text.len() - rest.len());
            };
            rest = after_pair;
        } else if character == '\\' {
            if let Some((code, length)) = numeric_escape(rest) {
                match char::from_u32(code) {
                    Some(known) => value.extend(known.encode_utf16(&mut [0; 2]).iter()),
                    None => value.push(u16::try_from(code).unwrap_or(b'?'.into())),
                }
                rest = &rest[length..];
                continue;
            }
            let Some(escaped) = rest.chars().next() else { break };
            rest = &rest[escaped.len_utf8()..];
            // These two keep their backslash, for LIKE.
            value.extend(matches!(escaped, '%' | '_').then_some(u16::from(b'\\')));
            character = match escaped {
                '0' => '\0',
                'b' => '\u{8}',
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'Z' => '\u{1a}',
                other => other,
            };
        }
        value.extend(character.encode_utf16(&mut [0; 2]).iter());
    }
    (Kind::Unclosed, text.len())
}

/// The code and the length of an escape such as `u00e9`, `U0001F600` or `101`.
fn numeric_escape(text: &str) -> Option<(u32, usize)> {
    let (digits, radix) = match text.bytes().next()? {
        b'u' => (1..5, 16),
        b'U' => (1..9, 16),
        b'0' | b'1' => (0..3, 8),
        _ => return None,
    };
    let code = text.get(digits.clone()).filter(|it| !it.starts_with('+'))?;
    Some((u32::from_str_radix(code, radix).ok()?, digits.end))
}

/// Returns each statement of a script in the Spark dialect, from its first word to its last.
pub fn spark_statements_of(script: &str) -> Vec<&str> {
    let tokens = tokenize(script);
    let text = |tokens: &[Token]| Some(&script[tokens.first()?.range.start..tokens.last()?.range.end]);
    tokens.split(|it| it.is(";")).filter_map(text).collect()
}

/// Whether every statement of such a script has ended with a semicolon.
pub fn is_complete_spark_script(script: &str) -> bool {
    tokenize(script).last().is_none_or(|it| it.is(";"))
}

/// The text of these tokens as it was written, without its comments.
pub fn as_written(tokens: &[Token]) -> String {
    let mut out = String::new();
    for token in tokens {
        token.push_gap(&mut out);
        out += token.text;
    }
    out.trim_start().into()
}

/// An unclosed token has all the rest of its script.
pub fn check_closed(tokens: &[Token]) -> Result<(), Failure> {
    match tokens.last().filter(|it| it.kind == Kind::Unclosed) {
        Some(last) => Err(Failure::invalid(format!("syntax error: {:.20} is not closed", last.text))),
        None => Ok(()),
    }
}

pub fn string_literal(value: &str) -> String {
    format!("'{}'", value.replace('\'', "''"))
}

pub fn quoted(name: &str) -> String {
    format!("`{}`", name.replace('`', "``"))
}

/// Writes tokens so that Tidewater's tokenizer finds in them what Spark's does.
pub fn respell(tokens: &[Token], session: &SparkSession) -> Result<String, Failure> {
    check_closed(tokens)?;
    let mut out = String::new();
    let mut at = 0;
    while let Some(token) = tokens.get(at) {
        token.push_gap(&mut out);
        let (text, length) = respell_first(at.checked_sub(1).map(|it| &tokens[it]), &tokens[at..], session)?;
        // A word before a quote could be taken for a prefix, such as PostgreSQL's E.
        if text.starts_with('\'') && out.ends_with(is_part_of_word) {
            out.push(' ');
        }
        out += &text;
        at += length;
    }
    Ok(out.trim_start().into())
}

/// Returns the new text of the first tokens, and their number.
fn respell_first(
    before: Option<&Token>,
    tokens: &[Token],
    session: &SparkSession,
) -> Result<(String, usize), Failure> {
    const BEFORE_OPERANDS: &str =
        "select distinct where having on by and or not case when then else between as in";
    const UNRESERVED: &str =
        "analyze cluster distribute exclude explain limit offset returning sort top view";
    let is_text = |token: &Token| matches!(token.kind, Kind::Text(_));
    let ends_operand =
        before.is_some_and(|it| (it.kind != Kind::Symbol || it.is_any(") ]")) && !it.is_any(BEFORE_OPERANDS));
    Ok(match tokens {
        [Token { kind: Kind::Parameter(number), .. }, ..] => (format!(" ${number} "), 1),
        [first, ..] if is_text(first) => {
            let parts = Vec::from_iter(tokens.iter().take_while(|it| is_text(it)).map(Token::value));
            (string_literal(&parts.concat()), parts.len())
        }
        [first, digits, ..] if first.is("x") && is_text(digits) && digits.gap.is_empty() => {
            (format!("X{}", string_literal(&digits.value())), 2)
        }
        [first, next, ..] if first.is("div") && ends_operand && !next.is_any(", ) from") => ("//".into(), 1),
        [first, next, ..] if first.is("!") && !next.is_any("= < >") => (" NOT ".into(), 1),
        [first, next, ..] if first.is("/") && next.is("/") => return Err(unexpected("//")),
        [first, ..] if first.is_any("# @ \\ { }") => return Err(unexpected(first.text)),
        [first, next, ..] if first.is("$") && digits_in(next.text) == 0 => return Err(unexpected("$")),
        [first, rest @ ..]
            if first.is("interval")
                && let Some(interval) = interval_of_several_units(rest) =>
        {
            interval
        }
        [format, dot, path, ..]
            if before.is_some_and(|it| it.is_any("from join"))
                && format.is_any("parquet delta")
                && dot.is(".")
                && path.kind == Kind::Quoted
                && path.text.contains('/') =>
        {
            let options =
                if format.is("delta") { "#format=delta" } else { super::folders::UNDECLARED_PARQUET };
            (string_literal(&(session.path_of(&path.value())? + options)), 3)
        }
        // The parser would take the comma for one that ends a list.
        [first, ..] if before.is_some_and(|it| it.is(",")) && first.is_any(UNRESERVED) => {
            (quoted(first.text), 1)
        }
        [first, ..] if first.kind == Kind::Word => (respell_word(first.text), 1),
        _ => (tokens[0].text.into(), 1),
    })
}

fn unexpected(symbol: &str) -> Failure {
    Failure::invalid(format!("syntax error: Spark's SQL has no {symbol}"))
}

/// `INTERVAL 1 DAY -2 HOURS` becomes `INTERVAL '1 DAY -2 HOURS'`.
fn interval_of_several_units(tokens: &[Token]) -> Option<(String, usize)> {
    const UNITS: [&str; 9] =
        ["year", "month", "week", "day", "hour", "minute", "second", "millisecond", "microsecond"];
    let mut parts = Vec::new();
    let mut length = 0;
    loop {
        let sign = tokens.get(length).filter(|it| it.is_any("+ -"));
        let start = length + usize::from(sign.is_some());
        let Some([count, unit]) = tokens.get(start..start + 2) else { break };
        let count = count.value();
        let is_unit = UNITS.contains(&unit.text.to_lowercase().trim_end_matches('s'));
        if !is_unit || count.parse::<f64>().is_err() {
            break;
        }
        let is_negative = sign.is_some_and(|it| it.is("-")) != count.starts_with('-');
        let sign = if is_negative { "-" } else { "" };
        parts.push(format!("{sign}{} {}", count.trim_start_matches(['+', '-']), unit.text));
        length = start + 2;
    }
    (parts.len() > 1).then(|| (format!("INTERVAL '{}'", parts.join(" ")), length + 1))
}

/// A number may have a suffix that gives its type. With any other, it is a name.
fn respell_word(word: &str) -> String {
    let (number, suffix) = word.split_at(number_length(word));
    let is_whole = digits_in(number) == number.len();
    let data_type = match &*suffix.to_uppercase() {
        _ if number.is_empty() => return word.into(),
        "" => return word.into(),
        "L" if is_whole => return format!("{number}L"),
        "S" if is_whole => "SMALLINT".into(),
        "Y" if is_whole => "TINYINT".into(),
        "D" => "DOUBLE".into(),
        "F" => "FLOAT".into(),
        "BD" if !number.contains(['e', 'E']) => {
            let scale = number.split_once('.').map_or(0, |it| it.1.len());
            let digits = number.replace('.', "").trim_start_matches('0').len();
            format!("DECIMAL({}, {scale})", digits.max(scale).max(1))
        }
        _ => return quoted(word),
    };
    format!("CAST('{number}' AS {data_type})")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_is_split_only_between_statements() {
        let script =
            "-- it's; a\nSET a=${b}; /* ; /* ; */ ; */ SELECT 'a\\';', \"b;\", `c;``` -- d;\\\n;e\n;;";
        assert_eq!(spark_statements_of(script), ["SET a=${b}", "SELECT 'a\\';', \"b;\", `c;```"]);
        assert!(is_complete_spark_script(script));
        assert!(["a; 'b;", "a; /* ;", "a; 'b\\';", "a"].iter().all(|it| !is_complete_spark_script(it)));
    }

    #[test]
    fn no_string_can_end_early_once_it_is_respelled() {
        let respelled = |sql| respell(&tokenize(sql), &SparkSession::default()).unwrap();
        assert_eq!(respelled(r#"e'\\' , "'" '\''"#), r"e '\' , ''''''");
        assert!(
            ["$$'$$", "a #'", "'a", "r'a"].iter().all(|sql| respell(
                &tokenize(sql),
                &SparkSession::default()
            )
            .is_err())
        );
    }
}
