# A Spark query that has failed waits for its job

Bug 473, found by failing and cancelling queries while their jobs ran.

**How it showed.** A query joined a long aggregation with a stage that failed. Spark alone cancelled the aggregation and reported the error. With the plug-in,
the job ran to its end, and only then did the query fail, with the same error.

**Cause.** Adaptive execution cancels the query's other shuffles before it throws. It does so under a lock that it also holds while it asks for a shuffle's
partitions, which is when the job runs. So the cancellation waits, and never reaches the placeholder job.

**Fix.** None yet. The plug-in could listen for failed jobs of the same SQL execution. But not every such failure ends the query, and the plug-in's own
error could then overtake the real one.

**Test.** `spark_query_that_fails_elsewhere_cancels_its_job` in `tools/reproductions/clients.py` is expected to fail. It is listed as racy, because
it looks for the job's result, and a job that fails for another reason leaves none.

**Cost.** None, as nothing has changed.
