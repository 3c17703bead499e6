//! A position in a text, for the parsers of patterns and of values.

use std::ops::RangeInclusive;

/// The text that is still to be read.
#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a>(pub &'a str);

impl<'a> Cursor<'a> {
    pub fn peek(self) -> Option<char> {
        self.0.chars().next()
    }

    pub fn next(&mut self) -> Option<char> {
        self.peek().inspect(|first| self.0 = &self.0[first.len_utf8()..])
    }

    /// Reads one of these characters, if it is next.
    pub fn skip(&mut self, any: &[char]) -> bool {
        self.0.strip_prefix(any).map(|rest| self.0 = rest).is_some()
    }

    pub fn skip_text(&mut self, text: &str) -> bool {
        self.0.strip_prefix(text).map(|rest| self.0 = rest).is_some()
    }

    pub fn take_while(&mut self, test: impl Fn(char) -> bool) -> &'a str {
        self.take(self.0.len() - self.0.trim_start_matches(test).len())
    }

    /// Returns the text before a delimiter, and reads both.
    pub fn take_until(&mut self, delimiter: &str) -> Option<&'a str> {
        let taken;
        (taken, self.0) = self.0.split_once(delimiter)?;
        Some(taken)
    }

    pub fn digits(&mut self) -> &'a str {
        self.digits_up_to(usize::MAX)
    }

    pub fn digits_up_to(&mut self, count: usize) -> &'a str {
        self.take(self.0.bytes().take(count).take_while(u8::is_ascii_digit).count())
    }

    /// Reads all digits that follow.
    pub fn number(&mut self, digit_count: RangeInclusive<usize>) -> Option<i64> {
        Some(self.digits()).filter(|digits| digit_count.contains(&digits.len()))?.parse().ok()
    }

    /// Reads nothing unless two digits follow.
    pub fn two_digits(&mut self) -> Option<i64> {
        let has_two = self.clone().digits_up_to(2).len() == 2;
        has_two.then(|| self.take(2))?.parse().ok()
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let taken;
        (taken, self.0) = self.0.split_at(bytes);
        taken
    }
}

/// What DuckDB takes for a space.
pub(crate) fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}
