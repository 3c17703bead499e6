# Python returned an earlier statement's plan, or only a part of a plan

Bug 442.

**How it showed.** `EXPLAIN q; q` with `output` or `save` returned the first statement's plan. Two `EXPLAIN`s returned both plans as one. An `EXPLAIN
ANALYZE` of an aggregation returned its report without its plan.

**Cause.** Python took the last run of text on standard output for the plan. Nothing there marks where a statement starts, and the rows of an `EXPLAIN
ANALYZE` come between its plan and its report.

**Fix.** The event `succeeded` carries the text, if the last result is that of an `EXPLAIN`. Python skips the text on standard output.

**Test.** `test_a_plan_is_that_of_the_last_result_and_is_whole` in `python/tests/test_queries.py`.

**Cost.** The event has one more field, which is optional. Standard output is unchanged.
