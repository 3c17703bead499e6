# ISO times beside `NA` could not be printed

Bug 1372, found by an independent model tester of the fixes to values. The fix of [bug 957](doubtful-values-after-the-sample.md) caused it.

**How it showed.** A cast to STRING failed, and blamed the first row.

**Cause.** A marker has its whole batch rewritten. That changes a valid ISO time too, which the scan took for a local notation.

**Fix.** A field passes if it has the same value without being rewritten.

**Test.** `iso_times_beside_a_null_marker_can_be_printed` in `tools/reproductions/sampled_types.py`.

**Cost.** Such a batch of a printed column has its times parsed three times.
