# A change gave a table of two replicas three

Bug 3065, found by an independent model tester of the operator's tools.

**How it showed.** After a DELETE or an UPDATE without `--replicas`, the table took half as much disk again.

**Cause.** [The fix of bug 2202](2202-alteration-dropped-a-replica.md) took the larger of the table's number and the option's, whose default is 3. Its test left those statements out for two replicas.

**Fix.** Every insert, change and alteration takes the table's number, and at least two.

**Test.** `a_table_keeps_its_replicas_through_every_statement` in `tools/reproductions/storing.py` now runs all its statements on both tables.

**Cost.** `--replicas` no longer raises the number in a change. `CREATE OR REPLACE` does.
