# A column and its alias were one key of a ROLLUP

Bug 636, found by an independent model tester of earlier leads.

**How it showed.** `ROLLUP (depot, d)` gave other rows than both Spark and DuckDB.

**Cause.** Keys are identified by their bound expressions.

**Fix.** Such grouping sets are refused. Our answer was defensible, but the references agree on another, and nobody needs either.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** An expression beside its alias is one key, as in Spark.
