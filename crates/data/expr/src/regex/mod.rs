//! Regular expressions, with the meaning that Spark (Java) or DuckDB (RE2) gives them.
//!
//! The `regex` crate does the matching, but its syntax is a third one. So no part of a pattern reaches it as it was
//! written: `syntax` parses the pattern by its engine's grammar, writes each construct out, and refuses any other.

mod classes;
pub(crate) mod kernels;
pub(crate) mod memory;
mod replacement;
mod syntax;

use std::ops::Range;

use datafusion_common::{Result, exec_datafusion_err, exec_err};
use regex::{CaptureLocations, Regex};

use self::syntax::{LineStart, Translation};
use crate::Engine;

/// What ends a line in Java. The `regex` crate knows only the first two.
const LINE_ENDS: [char; 5] = ['\n', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

/// Checks a constant pattern, and perhaps its replacement, without compiling it.
pub fn check(pattern: &str, engine: Engine, options: &str, replacement: Option<&str>) -> Result<()> {
    let translation = syntax::translate(pattern, engine, options)?;
    replacement::for_each_piece(replacement.unwrap_or_default(), engine, &translation, |_| ())
}

/// Whether every match of a pattern starts at the start of the text.
pub fn is_anchored(pattern: &str, engine: Engine) -> Result<bool> {
    Ok(syntax::translate(pattern, engine, "")?.is_anchored)
}

/// Whether one of Spark's patterns can be tested against any text without a failure.
pub fn fits_all_texts(pattern: &str) -> bool {
    syntax::translate(pattern, Engine::Spark, "").is_ok_and(|it| !it.has_inner_end && !it.has_line_anchor)
}

struct Matcher {
    engine: Engine,
    translation: Translation,
    regex: Regex,
    locations: CaptureLocations,
    /// Where the last match ends, without any line end that a `$` has taken.
    end: usize,
}

impl Matcher {
    fn new(pattern: &str, engine: Engine, options: &str) -> Result<Self> {
        let translation = syntax::translate(pattern, engine, options)?;
        let regex = Regex::new(&translation.pattern).map_err(|_| {
            exec_datafusion_err!("the regular expression '{pattern:.100}' is too large or too deep")
        })?;
        Ok(Self { engine, translation, locations: regex.capture_locations(), regex, end: 0 })
    }

    fn is_match(&mut self, text: &str) -> Result<bool> {
        if self.translation.line_start != LineStart::Absent {
            return Ok(self.find_at(text, 0, false)?.is_some());
        }
        self.check_line_ends(text)?;
        Ok(self.regex.is_match(text))
    }

    /// Calls `visit` for each match, until it returns false.
    fn for_each_match(
        &mut self,
        text: &str,
        needs_groups: bool,
        mut visit: impl FnMut(&Self, Range<usize>) -> Result<bool>,
    ) -> Result<()> {
        if !self.translation.has_exact_length || needs_groups && !self.translation.has_exact_groups {
            return exec_err!(
                "a regular expression repeats a group that can match nothing, which is not supported here: for (a*)+, write (a*)"
            );
        }
        let mut next = Some(0);
        while let Some(start) = next
            && let Some(found) = self.find_at(text, start, needs_groups)?
            && visit(self, found.clone())?
        {
            next = match found.is_empty() {
                true => text[found.end..].chars().next().map(|skipped| found.end + skipped.len_utf8()),
                false => Some(found.end),
            };
        }
        Ok(())
    }

    fn find_at(&mut self, text: &str, start: usize, needs_groups: bool) -> Result<Option<Range<usize>>> {
        if start == 0 {
            self.check_line_ends(text)?;
        }
        let Translation { line_end_groups, line_start, .. } = &self.translation;
        let found = if needs_groups || !line_end_groups.is_empty() && text.ends_with(LINE_ENDS) {
            self.regex.captures_read_at(&mut self.locations, text, start).map(|found| {
                let taken = line_end_groups.iter().find_map(|group| self.locations.get(*group));
                found.start()..taken.map_or(found.end(), |(start, _)| start)
            })
        } else {
            self.regex.find_at(text, start).map(|found| found.range())
        };
        let Some(found) = found else { return Ok(None) };
        self.end = found.end;
        // In Java, no line starts at the end of the text.
        let has_empty_last_line = || text.is_empty() || text.ends_with(LINE_ENDS);
        match line_start {
            LineStart::Leading if found.start == text.len() && has_empty_last_line() => Ok(None),
            LineStart::Elsewhere if found.end == text.len() && has_empty_last_line() => inexact_anchor(text),
            _ => Ok(Some(found)),
        }
    }

    /// Fails for the rare texts in which the translation of Java's anchors could be inexact.
    fn check_line_ends(&self, text: &str) -> Result<()> {
        let Translation { has_inner_end, has_line_anchor, .. } = self.translation;
        let is_inexact =
            has_inner_end && text.ends_with(LINE_ENDS) || has_line_anchor && text.contains(&LINE_ENDS[2..]);
        if is_inexact { inexact_anchor(text) } else { Ok(()) }
    }

    /// A group of the last match that was found with its groups. Returns `None` if the group took no part in it.
    fn group(&self, number: usize) -> Option<Range<usize>> {
        let (start, end) = self.locations.get(self.translation.groups[number].index)?;
        Some(start.min(self.end)..end.min(self.end))
    }

    fn checked_group(&self, number: i64) -> Result<usize> {
        match usize::try_from(number) {
            Ok(number) if number < self.translation.groups.len() => Ok(number),
            _ => exec_err!("the regular expression has no group {number}. Group 0 is the whole match"),
        }
    }
}

fn inexact_anchor<T>(text: &str) -> Result<T> {
    exec_err!(
        "this use of ^ or $ in a regular expression is not supported for the line ends of {:?}: write \\A or \\z",
        &text[text.ceil_char_boundary(text.len().saturating_sub(100))..]
    )
}
