# A function around EXCEPT lost a leading zero

Bug 2870 and bug 2871, found by an independent model tester of the latest fixes.

**How it showed.** `trim(v)` of a table's strings EXCEPT a CSV file's numbers stored `1234` for `01234`, as in 0.4.0. And since the fix of bug 2842, a MERGE that only joins on such numbers was refused if an unrelated column stored a converted string.

**Cause.** The result of EXCEPT was traced only to its left input. The fix of 2842 made up for that with one flag for the whole statement, which was both too narrow and too wide.

**Fix.** The join of an EXCEPT or an INTERSECT lists each left column that it has converted, with the right column whose type it got. The trace gives
converted strings the origins of that column, and the flag is gone. Tracing to both inputs in every case, as was first proposed, would have refused
`file EXCEPT table`, whose result has only the file's own numbers.

**Test.** `a_function_around_except_keeps_the_tables_text` and `a_join_key_is_not_refused_for_another_columns_text` in `tools/reproductions/storing.py`.

**Cost.** None beyond that of [bug 2842](2842-string-printed-from-a-files-type.md).
