# A part of a JSON column lost its values along with its type

Bug 3333, found by an independent model tester of files. The fix of [2456](2456-empty-arrays-had-a-type.md) brought most of it.

**How it showed.** Once a statement stored an empty array as an array of structs, `max` of another array's element was NULL, although one row that the sample missed had a value. So was `max` of a field that had only empty strings.

**Cause.** Every part without values in the sample lost its type. That relied on the scan to check it. But an aggregate of something without a type is a constant, so nothing read the column. Whole columns had the same hole before.

**Fix.** Before a part loses its type, the files are searched to their ends, and it keeps its type if it has anything but NULL. Whole columns get that search if the statement names one that its plan does not read.

**Test.** `a_part_keeps_its_values_beside_one_that_has_none` in `tools/reproductions/nested_json.py`.

**Cost.** The client reads those files once more, also the partitions that the statement prunes. That happens only if the statement cannot be planned with text in those places.

## Bug 3361

Another independent model tester reached such a column without naming it, through a list of columns or a union, and got NULL again. Asking for the name was meant to save the search, and was wrong.

The first fix searched whenever the plan did not read a column without a type. That made the client read a wide file once more for any empty column that the statement had no use for. Now such a column becomes text again, and the files
are searched only if the statement then cannot be planned.

Its developer found two more ways to the same NULL. A column also loses its type when it is converted, as in `coalesce(t, 1)`, and nothing checked that the plan read it then. And one scan that reads it says nothing of the partitions which that scan prunes,
while the plan has folded `max(t)` of all partitions. Mending the folds was rejected, since there are many: `t = t` and `array(t)` are constants too. So the reads of such a column are counted against the scans that the statement
writes, and if there are fewer, all files are searched.

The tests are `empty_strings_are_kept_under_another_name` and `a_column_that_one_scan_takes_for_a_number_keeps_its_text_in_another`.

**Cost.** A statement that uses an empty column as a number, and reads its table a second time without that column, now makes the client read all of the table's files once.
These are median processor seconds of three runs on a busy machine, before and after. The files have 201 columns, of which 101 are empty.

| Statement | CSV, 95 MiB | JSON, 71 MiB |
|---|---|---|
| A sum of a column with values | 2.24, 2.04 | 3.15, 2.66 |
| A union of one empty column with a struct, for which the first fix would search | 2.41, 2.43 | 3.14, 3.13 |
| An empty column as a number, beside a second scan | 2.32, 2.83 | 3.98, 4.17 |
