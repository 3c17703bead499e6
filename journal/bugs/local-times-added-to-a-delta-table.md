# Adding a column of local times failed with no remedy

Bug 760, found by an independent model tester who followed the manual as a user.

**How it showed.** `--add-columns` gave the kernel's message about a protocol.

**Cause.** Such a column needs the table feature `timestampNtz`.

**Fix.** A table that Tidewater has created gains the feature in the same commit, as it would have at its creation. The kernel has no call for that, so the committer adds the action. Another engine's table is refused with both remedies, since the feature locks older readers out.

**Test.** `a_column_of_local_times_can_be_added_to_a_delta_table` in `tools/reproductions/lakes.py`.

**Cost.** A table whose first commit has been cleaned up counts as another engine's.

**The refusal that is left is no bug.** Spark 4.1 with Delta 4.4 refuses the same column with `DELTA_FEATURES_REQUIRE_MANUAL_ENABLEMENT`, both in `ADD COLUMN` and in an INSERT
that merges schemas. The test shows the first, and that the remedy in our message works.
