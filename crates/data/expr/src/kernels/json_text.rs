//! Rewrites JSON text token by token: to read what only the reference engines accept, and to write a value as they do.

use std::borrow::Cow;

use crate::Engine;

/// Strings with their quotes, numbers and words, and single other characters. The text need not be JSON.
fn tokens(mut rest: &str) -> impl Iterator<Item = &str> {
    let is_in_word = |it: char| it.is_ascii_alphanumeric() || matches!(it, '+' | '-' | '.');
    std::iter::from_fn(move || {
        let mut is_escaped = false;
        let ends_string = |character: char| {
            let ends = character == '"' && !is_escaped;
            is_escaped = character == '\\' && !is_escaped;
            ends
        };
        let length = match rest.chars().next()? {
            '"' => rest[1..].find(ends_string).map(|last| last + 2),
            first if is_in_word(first) => rest.find(|it| !is_in_word(it)),
            other => Some(other.len_utf8()),
        };
        let token;
        (token, rest) = rest.split_at(length.unwrap_or(rest.len()));
        Some(token)
    })
}

/// Whose departures from JSON a text may have.
#[derive(Clone, Copy, PartialEq)]
pub enum Dialect {
    /// `nan` and `inf` in any case, and a comma after the last element.
    DuckDb,
    /// `NaN`, `Infinity`, `+INF`, and anything after the first value.
    FromJson,
    /// Like [`Self::FromJson`], and also control characters in strings.
    OtherSpark,
    /// What Spark's own `from_json` takes. It is [`Self::FromJson`], with such a word told from a string.
    SparkFromJson,
    /// What Spark's other functions take: control characters in strings, and anything after the first value.
    SparkPath,
}

pub const NON_FINITE: [&str; 6] = ["NaN", "Infinity", "+Infinity", "-Infinity", "+INF", "-INF"];

/// A number with this exponent stands for a word such as `nan`, whose bytes are the digits of its fraction.
const WORD_EXPONENT: &str = "e9999999";

/// Rewrites a text that is not JSON, but may be in this dialect.
pub fn as_standard(text: &str, dialect: Dialect) -> String {
    let mut tokens = tokens(text).filter(|token| !token.trim_ascii().is_empty()).peekable();
    let mut written = String::with_capacity(text.len());
    let mut depth = 0;
    while let Some(token) = tokens.next() {
        let unsigned = token.strip_prefix('-').unwrap_or(token).to_ascii_lowercase();
        let follows_value = !written.ends_with(['[', '{', ',']);
        match (dialect, token) {
            (Dialect::DuckDb, ",") if follows_value && matches!(tokens.peek(), Some(&("]" | "}"))) => {}
            _ if dialect == Dialect::DuckDb && matches!(&*unsigned, "nan" | "inf" | "infinity")
                || dialect == Dialect::SparkFromJson && NON_FINITE.contains(&token) =>
            {
                written += " 0.";
                written.extend(token.bytes().map(|byte| format!("{byte:03}")));
                written += WORD_EXPONENT;
            }
            (Dialect::FromJson | Dialect::OtherSpark, _) if NON_FINITE.contains(&token) => {
                written += &format!("\"{token}\"");
            }
            (Dialect::OtherSpark | Dialect::SparkPath, _) if token.starts_with('"') => {
                let escaped =
                    |it: char| if it < ' ' { format!("\\u{:04x}", u32::from(it)) } else { it.into() };
                written.extend(token.chars().map(escaped));
            }
            // The space keeps two numbers apart.
            _ => written.extend([" ", token]),
        }
        depth += i32::from(matches!(token, "[" | "{")) - i32::from(matches!(token, "]" | "}"));
        if depth <= 0 && dialect != Dialect::DuckDb {
            break;
        }
    }
    written.trim_ascii_start().into()
}

/// The word that a number of [`as_standard`] stands for.
pub fn word_of(number: &str) -> Option<String> {
    let digits = number.strip_prefix("0.")?.strip_suffix(WORD_EXPONENT)?;
    let letter = |digits: &[u8]| str::from_utf8(digits).ok()?.parse::<u8>().ok().map(char::from);
    digits.as_bytes().chunks(3).map(letter).collect()
}

/// A valid value without spaces, and with one spelling for each string and each number.
/// A number that a double would round stays as it is written.
pub fn canonical(value: &str, engine: Engine) -> Cow<'_, str> {
    if !value.contains(|it: char| it.is_ascii_whitespace() || matches!(it, '\\' | '.' | 'e' | 'E')) {
        return value.into();
    }
    let mut written = String::with_capacity(value.len());
    for token in tokens(value).map(str::trim_ascii) {
        let respelled = match token.starts_with('"') {
            true if token.contains('\\') => {
                serde_json::from_str(token).ok().map(|it: serde_json::Value| it.to_string())
            }
            false if token.contains(['.', 'e', 'E']) => {
                let number = token.parse().ok().filter(|it: &f64| it.is_finite());
                let printed = number.map(|it| double(it, engine));
                printed
                    .filter(|it| significant_digits(it).eq(significant_digits(token)))
                    .or_else(|| word_of(token))
            }
            _ => None,
        };
        written += respelled.as_deref().unwrap_or(token);
    }
    written.into()
}

/// A valid value as Spark writes it again. It reads each fraction as a double.
pub fn as_in_spark(value: &str) -> String {
    let respelled = |token: &str| match token.as_bytes().first() {
        Some(b'"') if token.contains('\\') || !token.is_ascii() => {
            let escaped = |unit: u16| match char::from_u32(unit.into()) {
                Some(plain @ ('"' | '\\' | '\u{8}' | '\u{c}' | '\n' | '\r' | '\t')) => {
                    let quoted = serde_json::Value::from(String::from(plain)).to_string();
                    quoted[1..quoted.len() - 1].into()
                }
                Some(plain @ ' '..) => plain.into(),
                _ => format!("\\u{unit:04X}"),
            };
            format!("\"{}\"", String::from_iter(units_of(token).into_iter().map(escaped)))
        }
        Some(b'-' | b'0'..=b'9') if token.contains(['.', 'e', 'E']) => {
            match (word_of(token), token.parse::<f64>()) {
                (None, Ok(number)) if number.is_finite() => double(number, Engine::Spark),
                (Some(word), _) if word == "NaN" => "\"NaN\"".into(),
                (word, _) if word.as_deref().unwrap_or(token).starts_with('-') => "\"-Infinity\"".into(),
                _ => "\"Infinity\"".into(),
            }
        }
        _ if token == "-0" => "0".into(),
        _ => token.into(),
    };
    tokens(value).map(str::trim_ascii).map(respelled).collect()
}

/// The UTF-16 of a valid string, which may have half of a pair.
pub fn units_of(string: &str) -> Vec<u16> {
    let mut units = Vec::with_capacity(string.len());
    let mut rest = &string[1..string.len() - 1];
    while let Some((plain, escape)) = rest.split_once('\\') {
        units.extend(plain.encode_utf16());
        let (unit, length) = match escape.as_bytes()[0] {
            b'u' => (u16::from_str_radix(&escape[1..5], 16).expect("the string is valid"), 5),
            b'b' => (8, 1),
            b'f' => (12, 1),
            b'n' => (10, 1),
            b'r' => (13, 1),
            b't' => (9, 1),
            other => (other.into(), 1),
        };
        units.push(unit);
        rest = &escape[length..];
    }
    units.extend(rest.encode_utf16());
    units
}

fn significant_digits(number: &str) -> impl Iterator<Item = u8> {
    let mantissa = number.split_once(['e', 'E']).map_or(number, |(mantissa, _)| mantissa);
    mantissa.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit)
}

fn double(number: f64, engine: Engine) -> String {
    let with_point = |digits: &str| if digits.contains('.') { digits.into() } else { format!("{digits}.0") };
    let without_exponent = if engine == Engine::Spark { 1e-3..1e7 } else { 1e-6..1e21 };
    if number == 0.0 || without_exponent.contains(&number.abs()) {
        return with_point(&number.to_string());
    }
    let scientific = format!("{number:e}");
    match scientific.split_once('e') {
        Some((digits, exponent)) if engine == Engine::Spark => format!("{}E{exponent}", with_point(digits)),
        _ => scientific,
    }
}
