# With the plug-in, a Spark job that overwrote its own input deleted it first

Bug 2 of the audit of `bdc434ae`.

**How it showed.** `spark.read.parquet(p).distinct().write.mode("overwrite").parquet(p)` deleted `p` and failed, or with
`ignoreMissingFiles` left no rows. An aggregation that failed also lost the old output. Spark alone does neither.

**Cause.** Adaptive execution finishes every shuffle before the write command starts. The plug-in removed the aggregation's shuffle, so its
job started only when the command, having deleted the folder, asked for rows.

**Fix.** Every pushed aggregation is followed by a shuffle on its keys, so the plan has a stage wherever Spark's has one. That covers any
write, cached frames and lazy checkpoints, the fallback, and an overflow that Spark finds in the result. Adding it only below a write would
miss a frame that is planned by itself. Without adaptive execution, Spark itself deletes first, and the plug-in does the same. Since Spark
reuses equal shuffles, two jobs are now equal only if their SQL and their files are too.

**Test.** `test_overwriting_the_input_works_wherever_it_does_in_spark` and `test_an_aggregation_that_fails_leaves_the_old_output` in
`spark/tests/test_unchanged_jobs.py`.

**Cost.** Spark shuffles each result once. On 4 million rows in 100 files, with Spark 4.3 on four cores, writing 2,001 groups went from 0.8
to 1.0 s to 1.2 to 1.3 s. Writing the rollup's 180,588 groups went from 1.6 to 1.8 s to 2.3 to 3.5 s. These are medians of five queries, in
two alternating runs on an overloaded machine, so they are rough. The large runs in `docs/spark.md` were not repeated.
