# `ntile` of a NULL subquery was 1

Bug 663, found by an independent model tester of query plans.

**How it showed.** A missing setting put all rows in one tile.

**Cause.** A NULL was taken for the stand-in of a subquery that has yet to be evaluated.

**Fix.** A count that is NULL gives NULL, as in DuckDB, whether or not it is a stand-in.

**Rejected.** Refusing it can happen only after the subquery has run, and needs stand-ins to be told from NULLs.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
