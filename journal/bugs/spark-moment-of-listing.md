# The plug-in listed a table's files earlier than Spark does

Bug 190, found while checking the fix of [bug 84](spark-delta-subquery.md).

**How it showed.** After `explain()`, an insert into a catalog's Parquet table and then `collect()`, an aggregation lacked the new rows. Spark's own
aggregation has them, and so had another scan of the table in the same query.

**Cause.** The plug-in listed the files while the query was optimized. Spark's scan lists them when its RDD is made. By then an insert has
refreshed the list of an unpartitioned table, and the catalog has the new partitions of a partitioned one.

**Fix.** The plug-in lists them again when its own RDD is made, and the job reads that list. The first list only decides whether to push the
aggregation down. If the second is not supported, as an empty one is not, Spark runs the aggregation as a fallback.

**Test.** `test_an_insert_between_planning_and_running_is_seen_as_in_spark` in `spark/tests/test_unchanged_jobs.py`.

**Cost.** One more listing, mostly from Spark's caches. A plain Parquet table has no snapshots, so two scans can still differ if another writer
changes it while the query runs, as they can in Spark.
