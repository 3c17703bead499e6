# One value of a Delta `CHAR(n)` column could form two groups

Bug 427, found while checking the fixes for 0.2.1.

**How it showed.** Spark 4.1 with Delta 4.4 stores `'a'` in a `CHAR(3)` as it is inserted, and as `'a  '` once an UPDATE of another column has rewritten its row. Spark then finds one group, and Tidewater found two. A filter or a join missed some of the rows.

**Cause.** Spark pads the column when it reads it, and pads what it is compared with. Tidewater had no such type, and read the stored text.

**Fix.** The binder replaces such a table by a subquery that pads those columns, and pads the operands of comparisons by Spark's rules, so the workers see only ordinary expressions. `table put` pads the rows that it stores. If a struct's declared type has a `CHAR` under a name that no field has, a query that uses a string field which that type lacks is refused.

**Test.** `a_delta_char_is_padded_as_in_spark` in `crates/programs/cli/tests/storage/lake_cases.py`, and `a_char_of_a_delta_table_is_one_group_with_and_without_padding` in `tools/reproductions/input.py`.

**Cost.** Padding takes time for each row, and the bounds of a `CHAR` prune no files or row groups, although its partitions do. Where Spark pads only the column, as in `LIKE 'a'` and `BETWEEN`, a value that is stored without its padding no longer matches. Tables without a `CHAR` are planned as before.
Results are padded too, so they [name other partitions](../../docs/operations/upgrading.md#from-an-older-format) than those of 0.2.0. The padding takes memory: `table put` took 420 MB for a `CHAR(100000)`, and fails from about `CHAR(500000)`.
A worker of 64 MiB refused a filter on a `CHAR(1000000)`.
