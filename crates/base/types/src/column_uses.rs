//! What a statement's text says about the columns that it reads. That settles some doubts about a text file.

use std::collections::HashSet;

/// All names are in lower case, and may belong to any of the statement's tables. The default is a plain copy of a table.
#[derive(Clone, Debug, Default)]
pub struct ColumnUses {
    /// The names that the statement refers to columns by.
    pub named: HashSet<String>,
    /// Those that occur only as the argument of a cast, or of a function that parses or edits text.
    pub only_converted: HashSet<String>,
    /// Those that occur anywhere as the argument of a function or an operator that takes text.
    pub used_as_text: HashSet<String>,
    /// Those of them that get there through an alias or another expression, as in `split_part(lower(a), ...)`.
    pub indirectly_used_as_text: HashSet<String>,
    /// Those that are compared with a string such as `'0123'`, which a number would not keep.
    pub compared_with_codes: HashSet<String>,
    /// Those that occur only as whole items of a select list.
    pub only_selected: HashSet<String>,
    /// Whether it may compare or rename columns without naming them, as DISTINCT and `GROUP BY 1` do.
    pub has_unnamed_uses: bool,
}

impl ColumnUses {
    /// Whether the statement does nothing with this column's values but return them.
    pub fn only_copies(&self, name: &str) -> bool {
        !self.has_unnamed_uses && (self.only_selected.contains(name) || !self.named.contains(name))
    }
}
