# dbt refuses a whole decimal beyond BIGINT that a DOUBLE holds

Bug 1373, found by an independent model tester of the last fixes.

**How it showed.** An increment of 10^20 failed for a DOUBLE column.

**Cause.** The fix of bug 1370 checks a whole number by casting it back to BIGINT.

**Fix.** A large value must be a multiple of the floats' spacing. Comparing the printed numbers would bring bug 1370 back.

**Test.** `a_whole_decimal_beyond_bigint_fits_a_double` in `tools/reproductions/connectors.py`.

**Cost.** None.
