# A Spark query that has failed waits for its job

Bug 473, found by failing and cancelling queries while their jobs ran.

**How it showed.** A query joined a long aggregation with a stage that failed. Spark alone cancelled the aggregation and reported the error. With the plug-in,
the job ran to its end, and only then did the query fail, with the same error.

**Cause.** Adaptive execution cancels the query's other shuffles before it throws. It does so under a lock that it also holds while it asks for a shuffle's
partitions, which is when the job runs. So the cancellation waits, and never reaches the placeholder job.

**Fix.** The plug-in listens for failed jobs of the same SQL execution, other than cancelled ones and its own placeholders. It then cancels its job and falls back to Spark's plan.
That releases the lock, so Spark cancels the stage and reports the real error.

We had rejected a listener, because not every such failure ends the query, and our own error could overtake the real one. Falling back answers both: a query that goes on gets its rows from Spark.
With the fallback switched off, our error quotes the real one.

**Test.** `spark_query_that_fails_elsewhere_cancels_its_job` in `tools/reproductions`.

**Cost.** One listener for each Spark context.
