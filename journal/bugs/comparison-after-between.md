# A comparison after BETWEEN was grouped unlike in Spark

Bug 942, found by an independent model tester, as a lead.

**How it showed.** `q BETWEEN p AND q = q` had DuckDB's value.

**Cause.** Spark takes the comparison for a part of the bound.

**Fix.** It is refused for Booleans, where both readings have a value.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** It needs parentheses.
