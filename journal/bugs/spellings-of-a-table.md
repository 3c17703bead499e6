# `events` and `EVENTS` in one statement could be two versions of the table

Bug 61 of the audit of `bdc434ae`.

**How it showed.** While a table was being replaced, a statement that spelled its name in two ways read rows of both versions.

**Cause.** Each spelling was opened as a table of its own.

**Fix.** Opening a table also gives its name in the catalog, and every spelling uses the first snapshot that was opened under that name.

**Test.** `every_spelling_of_a_name_is_one_version_of_the_table` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** None.
