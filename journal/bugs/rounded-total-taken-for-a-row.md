# A total of rounded rows counted as a row

Bug 1321, found in a model's review of the fix of [bug 1241](last-row-named-all.md).

**How it showed.** 33, 33 and 33 above `x,Total,100` were four rows.

**Cause.** A total had to be within 1% of the sum in the last row, and exact elsewhere.

**Fix.** Each number may also be off by half a unit of its last digit, if the total and the sum both lie beyond every single row.

**Rejected.** That slack without the condition. Forty rows of 0 and 1 could then have been rounded from any total up to 40.

**Test.** `a_rounded_total_is_not_a_row` in `tools/reproductions/sampled_types.py`.

**Cost.** A few more small files with the brand `Total` need `totals=keep`. A row that is neither in the sample nor the last is still judged only by a label in its first column.
