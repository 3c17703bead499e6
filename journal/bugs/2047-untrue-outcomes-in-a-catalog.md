# DROP TABLE, CREATE SCHEMA and DROP SCHEMA reported untrue outcomes

Bugs 2047 and 2044, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** A DROP that lost a race with a RENAME printed "Dropped", and the table lived on. After a lost reply, CREATE SCHEMA exited with 2, although it had created the schema.

**Cause.** A free name was taken for proof of the drop. A repeated request's refusal was taken for that of the first.

**Fix.** Only the catalog's confirmation proves a drop, and no refusal counts after a try that was not confirmed. Both cases exit with 4. With IF EXISTS or IF NOT EXISTS they succeed, since the statement asks only for the state that now holds.

**Test.** `a_drop_of_an_iceberg_table_that_was_just_renamed_does_not_report_success` in `tools/reproductions/lake_definitions.py`, and `a_schema_whose_reply_is_lost_is_not_reported_as_refused` in `lake_faults.py`.

**Cost.** A plain DROP whose reply is lost exits with 4, where it exited with 0.
