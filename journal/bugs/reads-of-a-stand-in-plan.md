# A change was checked against the reads of a plan that never ran

Bug 694, found by an independent tester of changes to tables.

**How it showed.** Two INSERTs of `max(n) + 1`, whose filter took its pattern from a subquery, added the same number.

**Cause.** Reads were recorded from the first plan, where NULL stood in for the subquery and pruned every file.

**Fix.** They are recorded when a job is handed out, from the plan of that job. The files that a change removes always count as read.

**Test.** `a_change_whose_pattern_comes_from_a_subquery_notices_a_rival` in `tools/reproductions/lake_commits.py`.

**Cost.** None.
