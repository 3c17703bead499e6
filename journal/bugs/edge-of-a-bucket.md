# `width_bucket` put a value on an edge in the bucket below

Bug 315, found by comparing statements with Spark and DuckDB.

**How it showed.** `width_bucket(0.3, 0, 1, 10)` gave 3, where Spark gives 4. Other values on an edge also fell in the bucket before their own, and an infinite value gave NULL.

**Cause.** DataFusion divides by the width of a bucket, which it has rounded.

**Fix.** Our own function multiplies first, as Spark does.

**Test.** `numbers` in `crates/programs/cli/tests/slt`.

**Cost.** The function copies a constant argument for each row, which DataFusion's did not. That was not measured. It keeps its name in plans, so a worker of 0.2.0 still gives the old value.
