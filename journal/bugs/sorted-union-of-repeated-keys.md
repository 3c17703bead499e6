# Some sorts and windows over a union were refused

Bug 262, found by comparing statements with Spark and DuckDB.

**How it showed.** A sort or a window over `UNION ALL` was refused with DataFusion's own plan as the message, if one key was constant in a branch and two were the same column in another.

**Cause.** As in bug 126, DataFusion sorts each branch by itself, and then cannot prove that their orders agree.

**Fix.** A plan that DataFusion rejects is tried again with a limit above each union, which no query reaches and no sort passes.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** Such a statement is planned twice, and sorts on one thread.
