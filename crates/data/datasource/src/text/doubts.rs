//! What inference has left open about a text table. Each doubt fails only the statements that depend on it, and what a
//! statement says may settle it.

use std::collections::HashSet;

use tidewater_types::ColumnUse::{
    self, BesideText, Cast, ComparedWithCode, MatchedAsFloat, Parsed, Printed, Returned,
};
use tidewater_types::{ColumnUses, Failure};

use super::verdict::{Doubt, DoubtKind};

#[derive(Clone, Debug, Default)]
pub(crate) struct TextDoubts {
    pub(super) columns: Vec<(String, Doubt)>,
    /// The typed columns whose values would print otherwise than the files have them.
    pub(super) rewritten_columns: Vec<String>,
    /// The columns of numbers that JSON has as strings.
    pub(super) quoted_numbers: Vec<String>,
    /// The columns of whole numbers that are too long for a BIGINT, as tracking numbers are.
    pub(super) long_numbers: Vec<String>,
    pub(super) headers: Vec<DoubtfulHeader>,
}

/// A first line that may be a header or a row.
#[derive(Clone, Debug)]
pub(super) struct DoubtfulHeader {
    /// Its fields that are not empty, in lower case.
    pub names: Vec<String>,
    /// Whether some of them could be values of their columns.
    pub is_like_a_row: bool,
    pub file: String,
}

impl DoubtfulHeader {
    pub fn failure(&self) -> Failure {
        let Self { file, is_like_a_row, .. } = self;
        let problem = match is_like_a_row {
            true => "it seems to have no header, because its first line looks like a row",
            false => {
                "its first line may be a header or a row, since neither the types of its columns nor the names in the query tell"
            }
        };
        Failure::invalid(format!(
            "{file}: {problem}. Say whether it has a header after the path, as in PATH#header=true or PATH#header=false"
        ))
    }
}

impl TextDoubts {
    /// Returns the typed columns that must be read as text, because the statement does nothing but parse them.
    pub fn settle(&mut self, uses: &ColumnUses) -> Vec<String> {
        self.columns.retain(|(name, doubt)| {
            let harmless: &[ColumnUse] = match doubt.kind {
                DoubtKind::Ambiguous => &[],
                DoubtKind::Nonstandard => &[Parsed],
                DoubtKind::Unreadable => &[Parsed, Cast],
                DoubtKind::Nested => &[Parsed, Cast, Returned],
            };
            uses.of(name).iter().any(|kind| !harmless.contains(kind))
        });
        self.rewritten_columns.extract_if(.., |name| uses.of(name).into_iter().eq([Parsed])).collect()
    }

    pub fn doubt_conversions(&mut self, uses: &ColumnUses) {
        let mut doubt = |names: &[String], harmful: &[ColumnUse], problem: &str| {
            for name in names.iter().filter(|name| uses.of(name).iter().any(|it| harmful.contains(it))) {
                let message = format!(
                    "column \"{name}\" {problem}. To read it as it is written, give PATH#types={name}:VARCHAR, or else \
                     state its type there"
                );
                self.columns.push((name.clone(), Doubt { kind: DoubtKind::Ambiguous, message }));
            }
        };
        doubt(
            &self.rewritten_columns,
            &[Printed, Parsed],
            "has numbers or dates, but the query uses it as text",
        );
        doubt(
            &self.quoted_numbers,
            &[ComparedWithCode, BesideText],
            "has numbers in quotes, but the query matches it with strings, and different strings can be one number",
        );
        doubt(
            &self.long_numbers,
            &[ComparedWithCode, BesideText, MatchedAsFloat],
            "has long numbers, which the query would round in order to match them with strings or doubles",
        );
    }

    pub fn settle_named_headers(&mut self, uses: &ColumnUses) {
        let named = self.headers.extract_if(.., |it| it.names.iter().any(|name| uses.named.contains(name)));
        let names = named.flat_map(|header| header.names).collect();
        self.settle_headers(names);
    }

    /// Accepts the first lines that agree with these names, which are known to be those of columns.
    pub(super) fn settle_headers(&mut self, mut known: HashSet<String>) {
        loop {
            let agrees = |header: &mut DoubtfulHeader| {
                let shared = header.names.iter().filter(|name| known.contains(*name)).count();
                shared > 0 && (!header.is_like_a_row || 2 * shared > header.names.len())
            };
            let accepted = Vec::from_iter(self.headers.extract_if(.., agrees));
            if accepted.is_empty() {
                return;
            }
            known.extend(accepted.into_iter().flat_map(|header| header.names));
        }
    }

    pub fn check_headers(&self) -> Result<(), Failure> {
        self.headers.first().map_or(Ok(()), |header| Err(header.failure()))
    }

    pub fn check_columns(&self, is_used: impl Fn(&String) -> bool) -> Result<(), Failure> {
        let doubt = self.columns.iter().find(|(name, _)| is_used(name));
        doubt.map_or(Ok(()), |(_, doubt)| Err(Failure::invalid(&doubt.message)))
    }
}
