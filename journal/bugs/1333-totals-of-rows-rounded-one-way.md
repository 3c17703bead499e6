# A total of rows that were all rounded one way counted as a row

Bug 1333, found by an independent model tester of the last fixes.

**How it showed.** Thirty shares of 3.3 above `Total,100.0` gave 31 rows and a sum of 199.

**Cause.** The first fix of [bug 1330](unbounded-slack-of-totals.md) assumed that the errors of rounding cancel. Those of equal values do not.

**Fix.** That statistical bound is deleted.

**Test.** `a_total_of_rows_that_round_one_way_is_no_row` in `tools/reproductions/sampled_types.py`.

**Cost.** A brand called `Total` whose value is within the worst case needs `totals=keep`.
