# A DELETE dropped a column that was named like a field

Bug 905, found by an independent model tester of the operator's tools.

**How it showed.** A job saved a column `"s.x"` beside a struct `s` with a field `x`. `SELECT *` left the column out, and so did the files that a DELETE rewrote.

**Cause.** A table that is read by its path lists its structs' fields as columns, and those were recognized by their names. A cluster table lists none.

**Fix.** A cluster table's schema marks such a column as its own, and the reader of its files never takes a name for a field. A new table with such a column is refused, since its backup could not be read.

**Rejected.** Marking the listed fields instead. Five readers list them, and one that lost the mark would show a field in `SELECT *`.

**Test.** `a_delete_keeps_a_column_that_is_named_like_a_field` in `tools/reproductions`. `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** Such a column needs another name to be saved. An older table that has one works, but `table put` refuses its backup.
