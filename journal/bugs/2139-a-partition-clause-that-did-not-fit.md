# A PARTITION clause that did not fit its table deleted other rows

Bug 2139. It was found by an independent model tester of the Spark dialect.

**How it showed.** A dynamic overwrite of a cluster's table that left out a partition column deleted the rows of other partitions. Spark
refuses it.

**Cause.** The cluster's tables have no partitions, so the clause became a filter on whichever columns it named.

**Fix.** A table keeps the columns of its PARTITIONED BY, and one check applies Spark's rules to the clause of an overwrite or a TRUNCATE. A
value must be a literal, since a date without quotes would be a subtraction.

**Test.** `a_dynamic_overwrite_that_leaves_out_a_partition_column_deletes_nothing` and `a_partition_clause_must_fit_every_kind_of_table` in
`tools/reproductions/spark_scripts.py`.

**Cost.** On a table with no recorded partition columns, a PARTITION with a value is refused. One without values is still taken at its word,
because dbt's overwrites rely on that.
