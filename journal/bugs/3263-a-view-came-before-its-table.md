# A recovery defined a view of an earlier version before its table

Bug 3263, found by an independent model tester.

**How it showed.** `definitions.sql` stopped at a view with `VERSION AS OF`.

**Cause.** The version was taken for a part of the table's name, so the dependency was missed.

**Fix.** It is split off.

**Test.** `a_recovery_defines_a_table_before_a_view_of_its_earlier_version` in `tools/reproductions/rescues.py`.

**Cost.** None.
