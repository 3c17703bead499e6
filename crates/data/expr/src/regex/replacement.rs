//! The replacement of `regexp_replace`. A group is `\1` in DuckDB's, and `$1` or `${name}` in Spark's.
//!
//! Each engine takes the other's spelling of a group for plain text. That is rarely what was meant, so it is refused.

use datafusion_common::{Result, exec_datafusion_err};

use super::syntax::{Parse, Translation};
use crate::Engine;
use crate::cursor::Cursor;

pub(super) enum Piece<'a> {
    Text(&'a str),
    Group(usize),
}

pub(super) fn for_each_piece<'a>(
    replacement: &'a str,
    engine: Engine,
    pattern: &Translation,
    mut visit: impl FnMut(Piece<'a>),
) -> Result<()> {
    let mut rest = Cursor(replacement);
    while !rest.0.is_empty() {
        let piece = match (rest.take_while(|it| !matches!(it, '\\' | '$')), engine) {
            ("", Engine::Spark) => of_spark(&mut rest, pattern),
            ("", Engine::DuckDb) => of_duckdb(&mut rest, pattern),
            (text, _) => Ok(Piece::Text(text)),
        };
        let refusal =
            |why| exec_datafusion_err!("the replacement '{:.100}' {why}", replacement.replace('\n', " "));
        visit(piece.map_err(refusal)?);
    }
    Ok(())
}

fn next_digit(rest: &Cursor) -> Option<usize> {
    Some(rest.peek()?.to_digit(10)? as usize)
}

fn of_duckdb<'a>(rest: &mut Cursor<'a>, pattern: &Translation) -> Parse<Piece<'a>> {
    let is_dollar = rest.next() == Some('$');
    let group = next_digit(rest).filter(|group| *group < pattern.groups.len());
    if is_dollar {
        let braced = rest.0.strip_prefix('{').and_then(|it| Cursor(it).take_until("}"));
        return match group.or_else(|| find_group(braced?, pattern).or(braced?.parse().ok())) {
            Some(group) if group < pattern.groups.len() => Err(format!(
                "has a $ that is a group in Spark and text in DuckDB: write \\{group} for the group, or \\$ for the sign"
            )),
            _ => Ok(Piece::Text("$")),
        };
    }
    match (rest.next(), group) {
        (_, Some(group)) => Ok(Piece::Group(group)),
        (Some('\\'), _) if next_digit(rest).is_some_and(|group| group < pattern.groups.len()) => {
            Err("is ambiguous: write a group with one backslash".into())
        }
        (Some('\\'), _) => Ok(Piece::Text("\\")),
        (Some('$'), _) => Ok(Piece::Text("$")),
        _ => {
            Err("has a backslash that is not before a group of the pattern: for a backslash, write two"
                .into())
        }
    }
}

fn of_spark<'a>(rest: &mut Cursor<'a>, pattern: &Translation) -> Parse<Piece<'a>> {
    const NO_GROUP: &str = "has a $ that is not before a group of the pattern: for the sign, write \\$";
    if rest.next() == Some('\\') {
        let start = rest.0;
        return match rest.next().ok_or("ends with a backslash")? {
            '0'..='9' => Err("is ambiguous: write every group as $1, or every group as \\1".into()),
            escaped => Ok(Piece::Text(&start[..escaped.len_utf8()])),
        };
    }
    if rest.skip(&['{']) {
        return Ok(Piece::Group(
            rest.take_until("}").and_then(|name| find_group(name, pattern)).ok_or(NO_GROUP)?,
        ));
    }
    // The number takes as many digits as still name a group.
    let mut group = None;
    while let Some(longer) = next_digit(rest).map(|digit| group.unwrap_or(0) * 10 + digit)
        && longer < pattern.groups.len()
    {
        group = Some(longer);
        rest.next();
    }
    Ok(Piece::Group(group.ok_or(NO_GROUP)?))
}

fn find_group(name: &str, pattern: &Translation) -> Option<usize> {
    pattern.groups.iter().position(|group| group.name.as_deref() == Some(name))
}
