# The lengths of a Delta table's strings were not enforced

Found while checking the fixes for 0.2.1.

**How it showed.** A string of four characters was appended to a `VARCHAR(3)` column with exit code 0.

**Cause.** Spark keeps those types in the column's metadata, which the kernel ignores.

**Fix.** The export checks each value, drops excess spaces and pads a `CHAR`, as Spark does. A padded partition replaces one that was not padded.

**Test.** `the_lengths_of_a_delta_tables_strings_are_enforced` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** The files for such a table are rewritten and not copied, and not by workers of 0.2.0. A table with those types inside a nested column is refused.
