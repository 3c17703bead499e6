# A function around EXCEPT still loses a leading zero

Bug 2870 and bug 2871, found by an independent model tester of the latest fixes.

**How it showed.** `trim(v)` of a table's strings EXCEPT a CSV file's numbers stores `1234` for `01234`, as in 0.4.0. And since the fix of bug 2842, a MERGE that only joins on such numbers is refused if an unrelated column stores a converted string.

**Cause.** The result of EXCEPT is traced only to its left input. The fix of 2842 makes up for that with one flag for the whole statement, which is both too narrow and too wide.

**Fix.** None yet. Tracing EXCEPT to both inputs should end both bugs, and has not been tried. The flag stays, since the loss that it prevents is worse than its refusal.

**Test.** `a_function_around_except_keeps_the_tables_text` and `a_join_key_is_not_refused_for_another_columns_text` in `tools/reproductions/storing.py`, as expected failures.

**Cost.** None.
