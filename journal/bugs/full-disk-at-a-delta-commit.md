# A Delta commit that could not be written had an unknown outcome

Bug 725, found by an independent tester who checked the known issues.

**How it showed.** With room for the data file and none for the commit, a change exited with 4.

**Cause.** Any put that had begun counted as possibly applied.

**Fix.** A local put has ended when it returns, so if its version is still free it was not applied. See [the design](../lake-commits.md).

**Test.** `a_disk_that_fills_before_a_delta_commit_is_not_an_unknown_outcome` in `tools/reproductions/lake_commits.py`.

**Cost.** None.
