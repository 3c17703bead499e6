//! What a bound statement does with the columns of one table. That settles some doubts about a text file.

use std::collections::{BTreeSet, HashMap, HashSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ColumnUse {
    /// Its values reach the result, or are written as JSON.
    Returned,
    /// The statement has a cast of it.
    Cast,
    /// Its text is given to a function that takes it apart, such as `replace` or `strptime`.
    Parsed,
    /// It is an operand of anything else, or a key.
    Computed,
    /// It is grouped, or tested for equality with anything but a constant number.
    Matched,
    /// It is sorted, or compared by size with anything but a constant number.
    Ordered,
    /// A function such as LIKE or `substr` gets its printed values, because the file's text is not at hand.
    Inspected,
    /// Likewise, a function with a pattern of dates gets its values, and so ignores that pattern.
    ReadAsDate,
    /// Likewise, `left` or `substr` gets its printed timestamps, and reads no more than their dates.
    CutToDay,
    /// Its values become text, with or without a cast in the statement.
    Printed,
    /// A column of text stores its printed values, because the file's text is not at hand.
    StoredAsText,
    /// Its values are given another type than text.
    Converted,
    /// Floating-point numbers are made of its values.
    Floated,
    /// Strings become numbers without a cast, in order to be compared or combined with it.
    BesideText,
    /// Strings are converted to its type without a cast, and are then returned, stored or printed.
    RetypesText,
    /// It is tested for equality as a floating-point number.
    MatchedAsFloat,
}

/// How a text file writes a column whose type is inferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spelling {
    /// As a cast reads it, like `1.50` or `2027-01-31T09:30Z`.
    Standard,
    /// Like `1,5` or `31.01.2027`.
    Local,
    /// Functions of text get its printed values. Only a column of text that stores it gets its fields.
    Printed,
}

#[derive(Clone, Debug, Default)]
pub struct ColumnUses {
    /// The names, in lower case, by which the statement refers to the columns of any table.
    pub named: HashSet<String>,
    /// By the path, in lower case, of a column or of a part of one.
    pub by_path: HashMap<String, BTreeSet<ColumnUse>>,
}

impl ColumnUses {
    /// Those of a plain copy of these columns.
    pub fn of_copy<'a>(columns: impl IntoIterator<Item = &'a String>) -> Self {
        let mut uses = Self::default();
        columns.into_iter().for_each(|name| uses.add(name, ColumnUse::Returned));
        uses
    }

    pub fn add(&mut self, path: &str, kind: ColumnUse) {
        self.by_path.entry(path.to_lowercase()).or_default().insert(kind);
    }

    /// A use of a struct is a use of each of its fields.
    pub fn of(&self, path: &str) -> BTreeSet<ColumnUse> {
        let path = path.to_lowercase();
        let names = path.match_indices('.').map(|(dot, _)| &path[..dot]).chain([&*path]);
        names.filter_map(|name| self.by_path.get(name)).flatten().copied().collect()
    }
}
