# A collation inside an array or a map was ignored

Bug 786, found by an independent model tester of file formats.

**How it showed.** `Oslo` and `OSLO` were two groups, where Spark has one.

**Cause.** Spark's schema was followed only through structs.

**Fix.** Arrays and maps are followed too.

**Test.** `a_collation_inside_an_array_is_not_ignored` in `tools/reproductions/files.py`.

**Cost.** Such a column needs `types=stops.element:VARCHAR`.
