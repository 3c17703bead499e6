//! What inference has left open about a text table. Each doubt fails only the statements that depend on it, and what a
//! statement says may settle it.

use std::collections::{BTreeSet, HashSet};

use tidewater_types::ColumnUse::{self, *};
use tidewater_types::{Assumption, ColumnUses, Failure};

use super::spellings::Fractions;

#[derive(Clone, Debug, Default)]
pub(crate) struct TextDoubts {
    /// Each is under the path of a column, or of a part of one.
    pub(super) columns: Vec<(String, Doubt)>,
    /// The fractions of the columns that a later row could make [`DoubtKind::Respelled`].
    pub(super) fractions: Vec<(String, Fractions)>,
    /// The columns of timestamps whose sample has one separator, with that separator.
    pub(super) time_separators: Vec<(String, u8)>,
    /// The columns of inferred instants.
    pub(super) instants: Vec<String>,
    pub(super) headers: Vec<DoubtfulHeader>,
}

#[derive(Clone, Debug)]
pub(super) struct Doubt {
    pub kind: DoubtKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DoubtKind {
    /// Text, of numbers or dates that are not all readable.
    Unreadable,
    /// As `Unreadable`, but a cast would misread the values that are readable, because it knows only the standard notation.
    Nonstandard,
    /// As `Unreadable`, but of whole numbers and codes such as `12X`. As keys they mean the same in any reading.
    Codes,
    /// Text whose meaning only an option settles.
    Ambiguous,
    /// The text of JSON arrays or objects of no one type, which says little when it is compared.
    Nested,
    /// Real text, some of which a cast would misread.
    Misleading,
    /// Strings in a JSON array that look like numbers or dates, but would not sort like them.
    Unordered,
    /// Numbers or dates that would print otherwise than the files have them.
    Rewritten,
    /// As `Rewritten`, but in the standard notation, as `1.50` is. A cast to text may be meant to format them.
    Reprinted,
    /// Values of a type that can be written in several ways, whatever the sample has.
    Reformatted,
    /// Values of any type but text, to which a string beside them would be converted.
    Converting,
    /// Instants that the file has in other zones than UTC, so that even their dates may be printed otherwise.
    Offsets,
    /// Instants in UTC. They are like `Offsets` for a session in another zone.
    Utc,
    /// Numbers that JSON has as strings.
    Quoted,
    /// Whole numbers that are too long for a BIGINT, as tracking numbers are.
    Long,
    /// Numbers of which one is written in two ways, as `12.5` and `12.50` are.
    Respelled,
    /// As `Respelled`, but like `1.1` and `1.10`, which are as likely to be versions as numbers.
    Versions,
}

impl DoubtKind {
    fn matters_for(self, uses: &BTreeSet<ColumnUse>) -> bool {
        let has = |harmful: &[ColumnUse]| harmful.iter().any(|it| uses.contains(it));
        // Whoever parses a column knows that it is text, and so may have it returned too.
        let is_unaware = |parsers: &[ColumnUse]| has(&[Computed]) || has(&[Returned]) && !has(parsers);
        match self {
            Self::Unreadable => is_unaware(&[Parsed, Cast]),
            Self::Codes => {
                is_unaware(&[Parsed, Cast]) && (!has(&[Matched]) || has(&[Ordered, Converted, Floated]))
            }
            Self::Nonstandard => is_unaware(&[Parsed]) || has(&[Cast]),
            Self::Ambiguous => !uses.is_empty(),
            Self::Nested => has(&[Computed]),
            Self::Misleading => has(&[Converted]),
            Self::Unordered => has(&[Ordered]),
            Self::Rewritten => has(&[Printed, Inspected, ReadAsDate, CutToDay]),
            Self::Reprinted => has(&[Inspected]),
            Self::Reformatted => has(&[StoredAsText]),
            Self::Converting => has(&[RetypesText]),
            Self::Offsets | Self::Utc => has(&[CutToDay]),
            Self::Quoted => has(&[BesideText]),
            Self::Long => has(&[BesideText, MatchedAsFloat]),
            Self::Respelled => has(&[Matched]),
            Self::Versions => has(&[Returned, Ordered, Printed, Inspected]),
        }
    }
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
    pub fn settle(&mut self, uses: &ColumnUses, is_session_in_utc: bool) {
        self.columns.retain(|(_, doubt)| !(doubt.kind == DoubtKind::Utc && is_session_in_utc));
        self.columns.retain(|(path, doubt)| doubt.kind.matters_for(&uses.of(path)));
    }

    /// What the scan must check for these uses.
    pub fn take_assumptions(&mut self, uses: &ColumnUses) -> impl Iterator<Item = (String, Assumption)> {
        let assume = |(name, fractions): (String, Fractions)| {
            let [of_any, of_tenths] =
                [DoubtKind::Respelled, DoubtKind::Versions].map(|kind| kind.matters_for(&uses.of(&name)));
            Some((name, fractions.assumption(of_any).filter(|_| of_any || of_tenths)?))
        };
        self.instants.retain(|name| uses.of(name).contains(&CutToDay));
        let offsets = self.instants.drain(..).map(|name| (name, Assumption::NoOffset));
        self.time_separators.retain(|(name, _)| !uses.of(name).is_disjoint(&[Parsed, Inspected].into()));
        let separators =
            self.time_separators.drain(..).map(|(name, it)| (name, Assumption::TimeSeparator(it)));
        self.fractions.drain(..).filter_map(assume).chain(separators).chain(offsets)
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
