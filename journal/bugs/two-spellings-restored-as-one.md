# Restoring `Totals` and `totals` left one table

Bug 1080, found by an independent model tester of the operator's tools.

**How it showed.** Both puts exited with 0. The fix of 608 caused it.

**Cause.** `table put` folded its name as SQL does, and an older cluster may have both.

**Fix.** It refuses a name that would be stored in another spelling.

**Test.** `restoring_two_spellings_of_a_name_replaces_no_table` in `tools/reproductions/table_names.py`.

**Cost.** None.
