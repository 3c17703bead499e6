//! What inference has left open about a text table. Each doubt fails only the statements that depend on it, and what a
//! statement says may settle it.

use std::collections::{BTreeSet, HashMap, HashSet};

use tidewater_types::ColumnUse::{
    self, BesideText, Cast, ComparedWithCode, Converted, Inspected, MatchedAsFloat, Parsed, Printed,
    Returned, Summed,
};
use tidewater_types::{Assumption, ColumnUses, Failure};

#[derive(Clone, Debug, Default)]
pub(crate) struct TextDoubts {
    /// Each is under the path of a column, or of a part of one.
    pub(super) columns: Vec<(String, Doubt)>,
    /// The places of those parts that are inside arrays.
    pub(super) places: HashMap<String, PlaceInArray>,
    /// The fractions of the columns that a later row could make [`DoubtKind::Respelled`].
    pub(super) spellings: Vec<(String, Assumption)>,
    pub(super) headers: Vec<DoubtfulHeader>,
}

#[derive(Clone, Debug)]
pub(super) enum PlaceInArray {
    Element,
    /// It is, or is within, the field of this name in lower case.
    Field(String),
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
    /// Text whose meaning only an option settles.
    Ambiguous,
    /// The text of JSON arrays or objects of no one type, which says little when it is compared.
    Nested,
    /// Real text, some of which a cast would misread.
    Misleading,
    /// Numbers or dates that would print otherwise than the files have them.
    Rewritten,
    /// As `Rewritten`, but in the standard notation, as `1.50` is. A cast to text may be meant to format them.
    Reprinted,
    /// Numbers that JSON has as strings.
    Quoted,
    /// Whole numbers that are too long for a BIGINT, as tracking numbers are.
    Long,
    /// Numbers of which one is written in two ways, as the versions `1.1` and `1.10` are.
    Respelled,
}

impl DoubtKind {
    fn matters_for(self, uses: &BTreeSet<ColumnUse>) -> bool {
        let has = |harmful: &[ColumnUse]| harmful.iter().any(|it| uses.contains(it));
        let has_other =
            |harmless: &[ColumnUse]| uses.iter().any(|it| it.is_written() && !harmless.contains(it));
        // Whoever parses a column knows that it is text, and so may have it returned too.
        let is_unaware = |parsers: &[ColumnUse]| {
            has_other(&[parsers, &[Returned]].concat()) || has(&[Returned]) && !has(parsers)
        };
        match self {
            Self::Unreadable => is_unaware(&[Parsed, Cast]),
            Self::Nonstandard => is_unaware(&[Parsed]) || has(&[Converted]),
            Self::Ambiguous => has_other(&[]),
            Self::Nested => has_other(&[Parsed, Cast, Returned]),
            Self::Misleading => has(&[Converted]),
            Self::Rewritten => has(&[Printed, Parsed, ColumnUse::ReadAsDate]),
            Self::Reprinted => has(&[Inspected, Parsed]),
            Self::Quoted => has(&[ComparedWithCode, BesideText]),
            Self::Long => has(&[ComparedWithCode, BesideText, MatchedAsFloat]),
            Self::Respelled => has_other(&[Summed, Cast]) || has(&[Printed]),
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
    /// Returns the typed columns that must be read as text, because the statement parses them and needs no other type.
    pub fn take_parsed(&mut self, uses: &ColumnUses) -> Vec<String> {
        let needs_text = |name: &String, kind: DoubtKind| {
            // The type of a struct does not follow that of a field.
            let is_alone = name.rsplit_once('.').is_none_or(|(parent, _)| uses.of(parent).is_empty());
            let uses = uses.of(name);
            let is_parsed = uses.contains(&Parsed) && !DoubtKind::Nonstandard.matters_for(&uses);
            let is_only_text = !uses.is_empty() && uses.is_subset(&[Inspected, Parsed].into());
            is_alone
                && match kind {
                    DoubtKind::Rewritten => is_parsed,
                    DoubtKind::Reprinted | DoubtKind::Respelled => is_parsed || is_only_text,
                    _ => false,
                }
        };
        let parsed = self.columns.iter_mut().filter(|(name, doubt)| needs_text(name, doubt.kind));
        let take = |(name, doubt): &mut (String, Doubt)| {
            doubt.kind = DoubtKind::Misleading;
            name.clone()
        };
        parsed.map(take).collect()
    }

    pub fn settle(&mut self, uses: &ColumnUses) {
        self.columns.retain(|(name, doubt)| {
            let mut own = uses.of(name);
            match self.places.get(name) {
                None => {}
                // A copy of an array is worth more than the types of its elements.
                Some(PlaceInArray::Element) => _ = own.remove(&Returned),
                // A use of an array does not say which fields of its elements it needs.
                Some(PlaceInArray::Field(field)) => {
                    let Some(of_field) = uses.by_field.get(field) else {
                        // These convert every field of a whole value.
                        let of_whole = own.iter().filter_map(|&it| match it {
                            ColumnUse::PartsPrinted => Some(Printed),
                            Printed if uses.by_field.is_empty() => Some(it),
                            BesideText | MatchedAsFloat => Some(it),
                            _ => None,
                        });
                        return doubt.kind.matters_for(&of_whole.collect());
                    };
                    own.retain(|it| !it.is_written() || *it == ComparedWithCode);
                    own.extend(of_field);
                }
            }
            doubt.kind.matters_for(&own)
        });
    }

    /// What the scan must check for these uses.
    pub fn take_assumptions(&mut self, uses: &ColumnUses) -> impl Iterator<Item = (String, Assumption)> {
        /// Each takes up to 3 KiB of a plan.
        const MAX_COLUMNS: usize = 32;
        self.spellings
            .drain(..)
            .filter(|(name, _)| DoubtKind::Respelled.matters_for(&uses.of(name)))
            .take(MAX_COLUMNS)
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
