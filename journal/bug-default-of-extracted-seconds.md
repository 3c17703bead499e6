# The default of `lag` over extracted seconds lost its fraction

Bug 402, found by trying to break the fix of [bug 367](bug-type-of-a-default.md), which caused it. 0.2.0 gave Spark's answer.

**How it showed.** `lag(extract(second FROM t), 1, 0.5)` gave 0 for the first row. Spark gives 0.5, and DuckDB 1.

**Cause.** The default is cast to the value's type. Extracted seconds are an integer here, as documented, and a decimal in Spark.

**Fix.** In a statement that extracts seconds, a default that the cast would round is refused. Types do not record where a value came from,
and making the seconds a decimal would change every result that has them.

**Test.** `windows` in `crates/programs/cli/tests/slt`. The wrong answer is gone, but the refusal keeps the bug open:
`a_default_of_extracted_seconds_keeps_its_fraction` in `tools/reproductions/sql.py` is expected to fail.

**Cost.** Such a call, which 0.2.0 answered, needs a cast. The default was refused even if its value had nothing to do with those seconds, until [bug 413](bug-default-beside-seconds.md) was fixed.
