# A CSV file with only a header rounded the numbers beside it

Bug 762, found by an independent model tester of nightly pipelines.

**How it showed.** A UNION ALL with the empty file stored decimals of 22 digits as they come back from a double.

**Cause.** A column without values was text unless planning failed, and text beside a decimal is a DOUBLE.

**Fix.** It gets the null type whenever [the bound plan](../uses-of-text-columns.md) converts it, and the statement is planned again.

**Test.** `an_empty_csv_file_does_not_round_the_rows_beside_it` in `tools/reproductions/files.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** One more planning of such a statement.

**What was rejected.** Giving it the null type always would change the schema that `SELECT *` saves on an empty day.
