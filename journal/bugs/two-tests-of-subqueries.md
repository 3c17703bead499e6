# Two aggregates over IN or EXISTS were refused

Bug 261, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT count_if(a IN (…)), count_if(b IN (…))` was refused with "Schema contains duplicate unqualified field name". So were two such keys or windows.

**Cause.** DataFusion names an expression by its text, in which every such test is just `IN` or `EXISTS`.

**Fix.** While the query is planned, each test is wrapped in a deferred function of its own, which then expands to the test.

**Test.** `aggregates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
