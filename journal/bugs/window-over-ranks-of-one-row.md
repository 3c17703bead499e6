# A window over the ranks of one row was refused

Bug 311, found by comparing statements with Spark and DuckDB.

**How it showed.** Some windows over the ranks of a single row were refused with an internal message.

**Cause.** DataFusion dropped a sort because the ranks seemed to be in order, and its last check no longer found that order.

**Fix.** The second attempt at a plan, from bug 262, also passes the results of each window through an identity, of which DataFusion knows no order.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None for a plan that was accepted.
