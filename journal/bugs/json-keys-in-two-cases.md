# JSON keys in another case gave a row of NULLs

Bug 881, found by an independent model tester.

**How it showed.** `{"city":"Oslo"}` followed by `{"City":"Oslo"}` gave a NULL city in one file, but not in two.

**Cause.** Two spellings in one file counted as two columns, even if no row had both.

**Fix.** They are one column unless a sampled row has both.

**Test.** `a_statement_fails_only_for_the_doubts_that_it_leaves_open` in `crates/programs/cli/tests/input/doubts.rs`.

**Cost.** `SELECT *` of such a file has fewer columns.
