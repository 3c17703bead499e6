# A Spark query that has failed waits for its job

Bug 473, found by failing and cancelling queries while their jobs ran.

**How it showed.** A query joined a long aggregation with a stage that failed. Spark alone cancelled the aggregation and reported the error. With the plug-in,
the job ran to its end, and only then did the query fail, with the same error.

**Cause.** Adaptive execution cancels the query's other shuffles before it throws. It does so under a lock that it also holds while it asks for a shuffle's
partitions, which is when the job runs. So the cancellation waits, and never reaches the placeholder job.

**Fix.** The plug-in listens for failed jobs of the same SQL execution, other than cancelled ones and its own placeholders. It then cancels its job, and throws that
job's own exception, so no other error can overtake it. A query that would have survived such a failure now ends with it. We know of none.

**Wrong guess.** The first fix fell back to Spark's plan, to give Spark a stage that it could cancel. But that plan is adaptive too, so it ran its whole scan under the same lock, which was slower than the bug.
The test passed, since it looked only for the plug-in's result. It now also looks for that scan, and has ten times the input, so that the job cannot end first.

**Test.** `spark_query_that_fails_elsewhere_cancels_its_job` in `tools/reproductions`.

**Cost.** One listener for each Spark context.
