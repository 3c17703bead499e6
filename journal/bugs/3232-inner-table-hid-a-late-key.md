# A sampled inner table hid an outer table's late key

Bug 3232, found by an independent model tester of the fixes. The fix of bug 3105 caused it.

**How it showed.** `k IN (SELECT u.k + 1 AS y FROM u WHERE y > 3)` took `y` for the alias, although an unsampled row of the outer table had that key.

**Cause.** To see which tables a name could reach, all sampled tables were given it at once. The inner one then hid it in the outer one.

**Fix.** The trial is repeated without the tables that it has reached, until it reaches none.

**Test.** `an_inner_sampled_table_does_not_hide_an_outer_ones_late_key` in `tools/reproductions/storing.py`.

**Cost.** One more planning for a statement that reaches only some of its sampled tables.
