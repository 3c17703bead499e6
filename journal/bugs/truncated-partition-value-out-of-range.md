# A truncated decimal below its type aborted the client

Bug 750, found by an independent model tester of lake tables.

**How it showed.** An INSERT panicked in the Avro library.

**Cause.** `truncate` rounds down, so a negative value can leave its type's range. Integers wrapped around.

**Fix.** The task that computes the partition fails with a data error, for decimals and for both integer types.

**Test.** `a_truncated_decimal_that_does_not_fit_fails_cleanly` in `tools/reproductions/lakes.py`. `transform.rs` has the limits.

**Cost.** None.
