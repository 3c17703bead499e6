# A sum in a lake table rounded the numbers beside it

Bug 1107, found by an independent model tester of the SQL fixes.

**How it showed.** An exported sum of 3.00 equalled 3.001 in Delta. CREATE TABLE AS did the same in Delta and Iceberg.

**Cause.** The fix of [bug 943](saved-sum-rounded-its-neighbours.md) records a sum's type in files, and a lake table takes its types from its log.

**Fix.** A new Delta column has that type in its metadata, and an Iceberg column in its comment. A new Delta `--output` also declares a `CHAR(n)`, which is one half of bug 1102.

**Test.** `a_sum_in_a_delta_output_does_not_round_its_neighbours` in `tools/reproductions/passed_values.py`. `a_sum_in_a_new_lake_table_does_not_round_its_neighbours` in `tools/reproductions/conversions.py`.

**Cost.** Other engines still see 38 digits. Replacing an Iceberg column's comment makes it a true DECIMAL(38).

**What was rejected.** Writing Spark's narrower type would fail exports whose sums exceed a BIGINT, which 0.3.0 writes. A property of an Iceberg table would have to name the column, whose id the catalog may assign anew and whose name may change.
