# `try_divide` failed for text with a fraction, and for an overflow

Bug 684, found by an independent model tester of values and functions.

**How it showed.** `try_divide(3e0, '1.5')` failed its job.

**Cause.** It was `a / nullif(b, 0)`.

**Fix.** Text is compared with a double, and a decimal's overflow gives NULL.

**Test.** `try_divide_fails_nowhere_that_a_division_succeeds` in `tools/reproductions`.

**Cost.** A quotient of 38 digits is computed twice.
