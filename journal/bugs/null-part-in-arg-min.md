# `arg_min` took a NULL part of its order for the least

Bug 940, found by an independent model tester, as a lead.

**How it showed.** `arg_min(x, (a, b))` picked the row whose `a` is NULL, unlike DuckDB.

**Cause.** Nested values sort as in Spark.

**Fix.** `arg_min` and `arg_max` sort by a key with such NULLs last, which is built level by level. A direction for the whole value did not reach its parts. `min_by` and `max_by` stay Spark's.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** A key is encoded for each row.
