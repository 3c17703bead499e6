//! What a bound statement does with the columns of one table. That settles some doubts about a text file.

use std::collections::{BTreeSet, HashMap, HashSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ColumnUse {
    /// Its values reach the result unchanged.
    Returned,
    /// The statement has a cast of it.
    Cast,
    /// It is given to a function that takes text apart, such as `replace` or `strptime`.
    Parsed,
    /// Its characters are searched, cut or counted, as by LIKE or `substr`.
    Inspected,
    /// It is compared with a string such as `'0123'`, which a BIGINT would not keep.
    ComparedWithCode,
    /// It is an operand of arithmetic, a sum, an average or a plain count, or is compared with a number.
    Summed,
    /// The statement names it for anything else, such as a group or an order.
    Computed,
    /// Its values become text, with or without a cast in the statement.
    Printed,
    /// It, or what is computed from it, is read by a pattern of dates.
    ReadAsDate,
    /// A cast of a whole nested value turns some of its parts into text.
    PartsPrinted,
    /// Its values are given another type than text.
    Converted,
    /// Floating-point numbers are made of its values.
    Floated,
    /// Strings become numbers without a cast, in order to be compared or combined with it.
    BesideText,
    /// It is tested for equality as a floating-point number.
    MatchedAsFloat,
}

impl ColumnUse {
    /// Whether a statement spells it out. The other uses follow from the columns' types.
    pub fn is_written(self) -> bool {
        self <= Self::Computed
    }
}

#[derive(Clone, Debug, Default)]
pub struct ColumnUses {
    /// The names, in lower case, by which the statement refers to the columns of any table.
    pub named: HashSet<String>,
    pub by_column: HashMap<String, BTreeSet<ColumnUse>>,
    /// The uses of the fields that it takes out of any struct value, by their names in lower case.
    pub by_field: HashMap<String, BTreeSet<ColumnUse>>,
}

impl ColumnUses {
    /// Those of a plain copy of these columns.
    pub fn of_copy<'a>(columns: impl IntoIterator<Item = &'a String>) -> Self {
        let returned = |name: &String| (name.clone(), BTreeSet::from([ColumnUse::Returned]));
        Self { by_column: columns.into_iter().map(returned).collect(), ..Self::default() }
    }

    /// A use of a struct is a use of each of its fields.
    pub fn of(&self, column: &str) -> BTreeSet<ColumnUse> {
        let names = column.match_indices('.').map(|(dot, _)| &column[..dot]).chain([column]);
        names.filter_map(|name| self.by_column.get(name)).flatten().copied().collect()
    }
}
