# VACUUM ignored a protection that was committed while it ran

Bug 2087, found by an independent model tester of lake tables.

**How it showed.** The retention was lengthened while VACUUM listed the folder. The history had that commit before VACUUM START, and the old version's files were deleted.

**Cause.** The settings were read once. Later looks at the table checked only its protocol and its files.

**Fix.** Each commit of VACUUM, and each batch of deletions, first judges the latest settings. Once the table is protected, every remaining file is kept and reported, and those that were set aside are put back.
We first meant to fail the statement. But files may be gone by then, so only exit code 4 would have been true, for an outcome that is known.

**Test.** `vacuum_obeys_a_protection_that_is_committed_while_it_runs` in `tools/reproductions/vacuum.py`.

**Cost.** One more look at the log for each 1,000 files. Iceberg's protocol cannot make the expiry depend on a property, so another engine's change in that instant saves the files but not the snapshots.
