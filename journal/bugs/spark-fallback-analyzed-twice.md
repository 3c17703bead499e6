# The fallback to Spark padded a LIKE on a CHAR column

Bug 331, found by comparing the plug-in with Spark alone.

**How it showed.** With `spark.sql.readSideCharPadding` off, `c LIKE 'a'` is false for a CHAR(4) that
holds `a`. After a fallback it was true.

**Cause.** The fallback gave Spark's analyzer a plan that was already optimized. The optimizer had made the LIKE into `=`, which the analyzer pads.

**Fix.** The fallback's plan is not analyzed again.

**Test.** `test_the_fallback_does_not_pad_a_comparison_that_was_a_like` in `spark/tests/test_answers.py`.

**Cost.** None.
