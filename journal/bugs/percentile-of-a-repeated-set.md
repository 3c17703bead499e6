# A percentile with a repeated grouping set was refused

Bug 1215, found by a model, which listed it among the differences from Spark.

**How it showed.** `SELECT median(x) FROM t GROUP BY k, ROLLUP (k, s)` was refused.

**Cause.** A percentile finds a group's values by its keys and its set, which two copies share.

**Fix.** Each set is computed once, and its rows are repeated afterwards.

**Test.** `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** None.

**What was rejected.** A constant key for each copy would lose the row that an empty set has for an empty input.
