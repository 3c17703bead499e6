# A slow change of a lake table was starved

Bug 731, found by an independent model tester of changes.

**How it showed.** A slow UPDATE of a Delta table restarted for as long as another client made quick ones.

**Cause.** Only the changes of cluster tables took turns.

**Fix.** A statement's record says whether it has lost a race. Before its first job, a lake change waits for the older ones of its table that have. The order of age rules out a cycle, and a dead rival's lease expires.

**Test.** `a_lake_change_is_not_starved_by_quicker_ones` in `tools/reproductions/lake_commits.py`.

**Cost.** One listing of the jobs for each lake change, and a wait even if its partitions are others. Inserts, other clusters and other spellings of the path do not wait.
