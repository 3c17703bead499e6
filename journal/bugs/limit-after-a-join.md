# The rows of a LIMIT after a join depended on the columns that were read

Bug 925, found by an independent model tester of the SQL fixes.

**How it showed.** A view was `… JOIN … LIMIT 1`. Archiving its rows and then deleting them by id lost a row.

**Cause.** The planner of jobs takes rows in the order of their files only straight after a scan, and otherwise sorts them by the columns that are left. Translation fixed the tie columns of a limit only above an aggregate, a window or another limit.

**Fix.** Every limit has tie columns, unless its rows are in the order of their files. See [breaking ties](../breaking-ties.md).

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** Such a limit reads all the columns that its own query selects.
