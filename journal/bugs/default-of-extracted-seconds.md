# The default of `lag` over extracted seconds lost its fraction

Bug 402, found by trying to break the fix of [bug 367](type-of-a-default.md), which caused it. 0.2.0 gave Spark's answer.

**How it showed.** `lag(extract(second FROM t), 1, 0.5)` gave 0 for the first row. Spark gives 0.5, and DuckDB 1.

**Cause.** The default is cast to the value's type. Extracted seconds are an integer here, as documented, and a decimal in Spark.

**The first fix** refused a default that the cast would round, in a statement that extracts seconds. Making the seconds a decimal would change every result that has them.
That also refused defaults of other values ([bug 413](default-beside-seconds.md)), so the binder then followed the seconds by their names, in 110 lines.

**The second fix.** A typed value says whether it is computed from such seconds, and its column keeps that. The default then has Spark's six places. The search by names is gone.

**Test.** `windows` in `crates/programs/cli/tests/slt`, and `a_default_of_extracted_seconds_keeps_its_fraction` in `tools/reproductions/sql.py`.
