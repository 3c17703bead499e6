# A request id lost the declared types of a new table

Bug 679, found by an independent model tester of changes to tables.

**How it showed.** A TIMESTAMP column refused a string with an offset.

**Cause.** Only an upload recorded the types, and a request id makes a job.

**Fix.** The planner puts them in the result's schema, which both use.

**Test.** `a_request_id_does_not_change_the_columns_of_a_new_table` in `tools/reproductions`.

**Cost.** None.
