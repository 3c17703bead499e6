# `inputFiles()` was empty after an aggregation that was pushed down

Bug 90 of the audit of `bdc434ae`.

**How it showed.** A job that recorded or archived the files that it had read found none.

**Cause.** Spark looks for relations in the optimized plan, where `PushedAggregate` had replaced them.

**Fix.** `PushedAggregate` is a `FileRelation`, and lists what the relation that it replaced would.

**Test.** `test_an_aggregated_frame_lists_its_input_files` in `spark/tests/test_unchanged_jobs.py`.

**Cost.** None.
