# A table that was made after USE of a catalog lost its partitions

Bug 2154. It was found by an independent model tester of the Spark dialect.

**How it showed.** After `USE lake.db`, `CREATE TABLE t … PARTITIONED BY` made another table than it did with the full name.

**Cause.** The dialect decides what the clauses mean by the table's catalog, and judged that by the number of the name's parts.

**Fix.** It asks the session where the name points, and follows each USE while it translates a script. See [one
resolution](../one-resolution.md).

**Test.** `a_table_that_is_made_after_use_of_a_catalog_has_its_partitions` in `tools/reproductions/sessions.py`.

**Cost.** None.
