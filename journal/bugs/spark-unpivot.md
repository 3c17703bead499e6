# The plug-in took UNPIVOT and sliding windows for grouping sets

Bug 16 of the audit of `bdc434ae`.

**How it showed.** A count over `UNPIVOT` or a sliding window was too small, or a key came back several times. So did a `DISTINCT` over a
`CUBE`.

**Cause.** Spark plans all of these with `Expand`. The plug-in ran each of its projections as a grouping set, which assumes that rows of two
projections never share a group.

**Fix.** An aggregation over `Expand` is pushed down only if its keys include integer or string constants that differ between all
projections, as `spark_grouping_id` does.

**Test.** `test_copies_of_a_row_that_may_share_a_group_stay_in_spark` in `spark/tests/test_answers.py`.

**Cost.** The other aggregations over `Expand` run in Spark.
