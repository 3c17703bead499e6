# A cast that rounds up ran before its guard

Bug 678, found by an independent model tester of query plans.

**How it showed.** 999.99 failed a query in a row that an earlier condition drops.

**Cause.** The cast counted as one that cannot fail.

**Fix.** A cast to fewer places needs a whole digit to spare.

**Test.** `a_cast_that_rounds_up_stays_behind_its_guard` in `tools/reproductions`.

**Cost.** None.
