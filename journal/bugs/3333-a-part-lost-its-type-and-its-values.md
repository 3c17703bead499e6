# A part of a JSON column lost its values along with its type

Bug 3333, found by an independent model tester of files. The fix of [2456](2456-empty-arrays-had-a-type.md) brought most of it.

**How it showed.** Once a statement stored an empty array as an array of structs, `max` of another array's element was NULL, although one row that the sample missed had a value. So was `max` of a field that had only empty strings.

**Cause.** Every part without values in the sample lost its type. That relied on the scan to check it. But an aggregate of something without a type is a constant, so nothing read the column. Whole columns had the same hole before.

**Fix.** Before a part loses its type, the files are searched to their ends, and it keeps its type if it has anything but NULL. Whole columns get that search if the statement names one that its plan does not read.

**Test.** `a_part_keeps_its_values_beside_one_that_has_none` in `tools/reproductions/nested_json.py`.

**Cost.** The client reads those files once more, also the partitions that the statement prunes. That happens only if the statement cannot be planned with text in those places.

## Bug 3361

It is open. Another independent model tester reached such a column without naming it, through a list of columns or a union, and got NULL again. Asking for the name was meant to save the search, and was wrong.

A fix is in the commit "datasource, exec: keep a row sep=, and renamed empty strings, and carry no long rows", which the next commit undid because the full tests had not run on it. It searches whenever the plan does not read a column without a type.
`empty_strings_are_kept_under_another_name` passed with it, and is now expected to fail.
