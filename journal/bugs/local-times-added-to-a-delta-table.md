# Adding a column of local times failed with no remedy

Bug 760, found by an independent model tester who followed the manual as a user.

**How it showed.** `--add-columns` gave the kernel's message about a protocol.

**Cause.** Such a column needs the table feature `timestampNtz`.

**Fix.** The refusal names the column and both remedies. The feature is not added unasked, since that locks older readers out, and the kernel has no call that changes a protocol.

**Test.** `a_column_of_local_times_can_be_added_to_a_delta_table` in `tools/reproductions/lakes.py`.

**Cost.** None.
