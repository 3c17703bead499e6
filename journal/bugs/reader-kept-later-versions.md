# One reader kept every later version of a table

Bug 825, found by an independent model tester of membership.

**How it showed.** Beside one slow reader, 12 UPDATEs left 13 versions on the disks.

**Cause.** A swap moves the kept files to the new version, so each version had to outlive the one before it.

**Fix.** A version that is purged hands back to its predecessor the files that came from there, and the two swaps become one.
Nothing new is stored.

**Test.** `readers_keep_only_their_own_files_whatever_is_swapped_between_them` in
`crates/control/control/tests/scenarios/swaps.rs`, which failed before the fix, and the case of this number in
`tools/reproductions/leaving.py`.

**Cost.** It changes what `Purge` does, so it applies from cluster version 13. A purge can now shift the positions of files, so
repair plans no move while one is being committed.

**Rejected.** Keeping a shortened version would need a further state, in which no reader may open it.
