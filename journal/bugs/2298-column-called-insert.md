# `GROUP BY name` after a column called `insert` was a syntax error

Bug 2298, found by an independent model tester of plans.

**How it showed.** `WHERE c.insert > 0 GROUP BY name` was refused. It ran in 0.3.1.

**Cause.** The step that respells `INSERT … BY NAME` for the parser began at that word anywhere. The one that moves the columns of `OVERWRITE … PARTITION` did the same.

**Fix.** Both begin only at an INSERT that starts the statement, or that INTO, OVERWRITE or BY follows.

**Test.** `a_query_with_a_column_called_insert_can_be_grouped_by_name` in `tools/reproductions/plans.py`.

**Cost.** None.
