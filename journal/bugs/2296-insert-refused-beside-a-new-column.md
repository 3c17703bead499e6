# An insert was refused for a column that had just been added

Bugs 2263 and 2296, found by independent model testers of the connectors and of plans.

**How it showed.** Beside ADD COLUMN on a Delta table, an INSERT exited with 2 and said that the table had no such column.

**Cause.** The writer opens the table, and the planner opens it again. The plan then had a column that the writer's version lacked.

**Fix.** If the writer refuses a plan and the table has a newer version by then, the statement is bound again. That counts as a conflict, so it ends.

**Test.** `an_insert_into_a_delta_table_runs_beside_a_new_column` in `tools/reproductions/storing.py`. It needs a race in order to fail without the fix.

**Cost.** A statement that the writer refuses opens the table once more.
