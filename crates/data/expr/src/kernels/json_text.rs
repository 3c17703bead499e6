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

/// Quotes the numbers that JSON lacks, and that Python writes.
pub fn with_quoted_nans(text: &str) -> Cow<'_, str> {
    if !text.contains("NaN") && !text.contains("Infinity") {
        return text.into();
    }
    let quoted = |token| match token {
        "NaN" | "Infinity" | "-Infinity" => format!("\"{token}\""),
        _ => String::from(token),
    };
    tokens(text).map(quoted).collect()
}

/// A valid value without spaces, and with one spelling for each string and each number.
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
                token.parse().ok().filter(|it: &f64| it.is_finite()).map(|it| double(it, engine))
            }
            _ => None,
        };
        written += respelled.as_deref().unwrap_or(token);
    }
    written.into()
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
