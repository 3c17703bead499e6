//! Translates the patterns that Spark and DuckDB users write into those of the `chrono` and `regex` crates.
//!
//! Without translation, most patterns would be accepted with a different meaning. A pattern that has no exact
//! translation is refused.

use datafusion_common::{Result, exec_datafusion_err, exec_err};

/// `strptime` puts this, which chrono lacks, at the end of its pattern, so that a text is read as in DuckDB.
pub const DUCKDB_MARK: &str = "%!";

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Format,
    Parse,
}

pub fn for_formatting(pattern: &str, out: &mut String) -> Result<()> {
    strftime(pattern, Direction::Format, out)
}

/// DuckDB's `strftime` and `strptime` spell the fractions of a second differently from `chrono`, and their whole dates
/// are ISO's.
pub fn from_duckdb(pattern: &str, out: &mut String) -> Result<()> {
    const FIELDS: [(&str, &str); 5] =
        [("%f", "%6f"), ("%g", "%3f"), ("%n", "%9f"), ("%c", "%F %T"), ("%x", "%F")];
    if !pattern.contains('%') {
        return exec_err!(
            "the pattern '{pattern:.100}' has no field. Write it like '%Y-%m-%d', or use date_format"
        );
    }
    let translated = pattern
        .split("%%")
        .map(|part| FIELDS.iter().fold(part.to_owned(), |part, (from, to)| part.replace(from, to)));
    out.push_str(&Vec::from_iter(translated).join("%%"));
    Ok(())
}

pub fn for_parsing_dates(pattern: &str, out: &mut String) -> Result<()> {
    strftime(without_mark(pattern), Direction::Parse, out)
}

pub fn without_mark(pattern: &str) -> &str {
    pattern.strip_suffix(DUCKDB_MARK).unwrap_or(pattern)
}

/// Refuses an incomplete time of day, because DataFusion would silently parse it as midnight.
pub fn for_parsing_times(pattern: &str, out: &mut String) -> Result<()> {
    let pattern = without_mark(pattern);
    strftime(pattern, Direction::Parse, out)?;
    let letter_of = |specifier: &str| specifier.trim_start_matches(['-', '_', '0']).chars().next();
    let letters: String = out.replace("%%", "").split('%').skip(1).filter_map(letter_of).collect();
    let has = |any: &str| letters.contains(|letter| any.contains(letter));
    let has_hour = has("HkRTXrc+") || (has("Il") && has("pP"));
    if has("HkIlMS") && !(has_hour && has("MRTXrc+")) {
        return exec_err!(
            "the date pattern '{pattern:.100}' has only part of a time of day. It needs minutes, and either a \
             24-hour hour (HH) or AM and PM: for hours alone, parse s || ':00' with 'HH:mm'"
        );
    }
    Ok(())
}

/// A pattern with a `%` is strftime's already. Any other is Java's, as in Spark.
fn strftime(pattern: &str, direction: Direction, out: &mut String) -> Result<()> {
    if pattern.contains('%') {
        out.push_str(pattern);
        return Ok(());
    }
    let unsupported = |why: &str| {
        exec_datafusion_err!(
            "the date pattern '{pattern:.100}' {why}. Write it as in Spark, like 'yyyy-MM-dd HH:mm:ss', or as for \
             strftime, like '%Y-%m-%d %H:%M:%S'"
        )
    };
    let mut letters = String::new();
    let mut rest = pattern;
    while let Some(first) = rest.chars().next() {
        if first == '\'' {
            rest = copy_quoted(rest, out).ok_or_else(|| unsupported("has an unclosed quote"))?;
            continue;
        }
        let (run, after) = split_run(rest);
        if first.is_ascii_alphabetic() || "[]{}#".contains(first) {
            let field = specifier(run, direction);
            out.push_str(
                field.ok_or_else(|| unsupported(&format!("has '{run:.20}', which is not supported")))?,
            );
            letters.push(first);
        } else {
            out.push_str(run);
        }
        rest = after;
    }
    // These are valid in Java, but whoever writes them has PostgreSQL's or Oracle's patterns in mind.
    if letters.contains('m') && !letters.contains(['H', 'h', 's']) {
        return Err(unsupported("has minutes (mm) without hours or seconds, and months are MM"));
    }
    if ["hh24", "hh12"].iter().any(|hours| pattern.to_lowercase().contains(hours)) {
        return Err(unsupported("has HH24 or HH12, and hours are HH or hh"));
    }
    Ok(())
}

/// Splits off the first character and its repetitions.
pub fn split_run(pattern: &str) -> (&str, &str) {
    let rest = pattern.chars().next().map_or("", |first| pattern.trim_start_matches(first));
    pattern.split_at(pattern.len() - rest.len())
}

/// Copies the literal text at the start of `pattern`, and gives what follows. Two quotes stand for one.
pub fn copy_quoted<'a>(pattern: &'a str, out: &mut String) -> Option<&'a str> {
    if let Some(rest) = pattern.strip_prefix("''").filter(|rest| !rest.starts_with('\'')) {
        out.push('\'');
        return Some(rest);
    }
    let mut rest = pattern;
    loop {
        let (literal, after) = rest[1..].split_once('\'')?;
        out.push_str(literal);
        if !after.starts_with('\'') {
            return Some(after);
        }
        out.push('\'');
        rest = after;
    }
}

fn specifier(field: &str, direction: Direction) -> Option<&'static str> {
    Some(match field {
        "y" => "%-Y",
        "yyyy" => "%Y",
        // Java reads 70 as 2070, and strftime as 1970.
        "yy" if direction == Direction::Format => "%y",
        "Q" | "q" if direction == Direction::Format => "%q",
        "M" => "%-m",
        "MM" => "%m",
        "MMM" => "%b",
        "MMMM" => "%B",
        "d" => "%-d",
        "dd" => "%d",
        "DDD" => "%j",
        "E" | "EE" | "EEE" => "%a",
        "EEEE" => "%A",
        "a" => "%p",
        "H" => "%-H",
        "HH" => "%H",
        "h" => "%-I",
        "hh" => "%I",
        "m" => "%-M",
        "mm" => "%M",
        "s" => "%-S",
        "ss" => "%S",
        "SSS" => "%3f",
        "SSSSSS" => "%6f",
        "SSSSSSSSS" => "%9f",
        "Z" | "xx" => "%z",
        "xxx" => "%:z",
        // Java writes UTC as Z, which strftime can read but not write.
        "X" | "XX" | "XXX" if direction == Direction::Parse => "%#z",
        _ => return None,
    })
}

/// In Java and RE2, `\d`, `\w`, `\s` and `\b` know only ASCII. In the `regex` crate they know all of Unicode.
pub fn regex(pattern: &str, out: &mut String) -> Result<()> {
    if has_possessive_quantifier(pattern) {
        return exec_err!(
            "the regular expression '{pattern:.100}' has a possessive quantifier, such as ++ or *+"
        );
    }
    let mut characters = pattern.chars().peekable();
    while let Some(character) = characters.next() {
        if character != '\\' {
            out.push(character);
            continue;
        }
        match characters.next() {
            Some('d') => out.push_str("[0-9]"),
            Some('D') => out.push_str("[^0-9]"),
            Some('w') => out.push_str("[[:word:]]"),
            Some('W') => out.push_str("[[:^word:]]"),
            Some('s') => out.push_str("[[:space:]]"),
            Some('S') => out.push_str("[[:^space:]]"),
            Some('b') => out.push_str(r"(?-u:\b)"),
            Some('B') => out.push_str(r"(?-u:\B)"),
            // The `regex` crate alone takes these for the start and the end of a word.
            Some(bracket @ ('<' | '>')) => out.push(bracket),
            // Spark's string literals take one level of backslashes away, and standard SQL's do not.
            Some('\\') if characters.peek().is_some_and(|&next| "dDwWsSb.()[{|+*?^$".contains(next)) => {
                return exec_err!(
                    "the regular expression '{pattern:.100}' has a doubled backslash, which is an escape in Spark \
                     but matches a backslash in DuckDB. Write one backslash for the first, or \\x5c for the second"
                );
            }
            other => out.extend(['\\'].into_iter().chain(other)),
        }
    }
    Ok(())
}

/// In Java, `a*+` gives back nothing that it has matched. The `regex` crate would read it as `(a*)+`.
fn has_possessive_quantifier(pattern: &str) -> bool {
    let mut characters = pattern.chars().peekable();
    let (mut open_classes, mut follows_quantifier, mut is_in_count) = (0usize, false, false);
    while let Some(character) = characters.next() {
        match character {
            // The braces of `\p{L}` are not a count.
            '\\' if characters.next().is_some_and(|it| "pPxuU".contains(it)) => {
                _ = characters.next_if_eq(&'{')
            }
            '[' => {
                open_classes += 1;
                characters.next_if_eq(&'^');
                characters.next_if_eq(&']');
            }
            ']' => open_classes = open_classes.saturating_sub(1),
            '{' => is_in_count = open_classes == 0,
            '+' if follows_quantifier => return true,
            _ => {}
        }
        let ends_count = character == '}' && std::mem::take(&mut is_in_count);
        follows_quantifier = open_classes == 0 && (ends_count || "*+?".contains(character));
    }
    false
}

/// Both Spark's `$1` and DuckDB's `\1` are a group. The `regex` crate would take the letters after
/// either, or after any other `$`, for a group's name, and drop them.
pub fn replacement(pattern: &str, out: &mut String) -> Result<()> {
    let mut characters = pattern.chars().peekable();
    while let Some(character) = characters.next() {
        if !matches!(character, '$' | '\\') {
            out.push(character);
        } else if let Some(group) = characters.next_if(char::is_ascii_digit) {
            if character == '$' && characters.peek().is_some_and(char::is_ascii_digit) {
                return exec_err!(
                    "the replacement '{pattern:.100}' is ambiguous: put the group's number in braces, as in ${{1}}"
                );
            }
            out.extend(['$', '{', group, '}']);
        } else if character == '\\' && characters.next_if_eq(&'\\').is_some() {
            if characters.peek().is_some_and(|&next| next.is_ascii_digit() || next == '$') {
                return exec_err!(
                    "the replacement '{pattern:.100}' is ambiguous: write a group with one backslash"
                );
            }
            out.push(character);
        } else if character == '\\' {
            out.push_str(if characters.next_if_eq(&'$').is_some() { "$$" } else { "\\" });
        } else {
            out.push_str(if characters.peek() == Some(&'{') { "$" } else { "$$" });
        }
    }
    Ok(())
}
