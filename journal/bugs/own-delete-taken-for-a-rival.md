# A script's own DELETE counted as another writer's

Bug 938, found by an independent model tester of lake tables.

**How it showed.** A script that deleted rows from a Delta table and then appended their replacements with `--output` failed, after the DELETE had committed. The check of appends that read their table caused it.

**Cause.** The output counts changes from before the first statement.

**Fix.** After each statement it moves past that statement's commit, if no other commit conflicts.

**What failed.** Checking the output again before the last statement would miss a rival between an earlier read and that statement.

**Test.** `a_script_exports_to_a_table_that_it_has_changed` in `tools/reproductions/late_results.py`.

**Cost.** The log is listed once for each statement.
