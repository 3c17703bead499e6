# `tidewater check` passed clauses that a run refuses

Bug 2156. It was found by an independent model tester of the Spark dialect.

**How it showed.** A file passed the check, and then failed in the middle of its run.

**Cause.** The refusals were spread over the binder, which needs tables.

**Fix.** One list of the accepted syntax is applied when a statement is parsed. See [Spark's rules](../sparks-rules.md).

**Test.** `check_lists_the_clauses_that_would_be_refused` in `tools/reproductions/spark_answers.py`.

**Cost.** Syntax of other engines, which the dialect used to take, is refused.
