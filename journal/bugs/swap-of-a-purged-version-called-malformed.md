# A paused UPDATE was refused as malformed

Bug 722, found by an independent model tester of changes to tables.

**How it showed.** After a pause of 20 s beside another UPDATE, it exited with 2.

**Cause.** The leader counted the files of the purged version before it checked that version.

**Fix.** It checks the version first, so the statement gets a conflict and starts again.

**Test.** `a_paused_update_restarts_beside_another` in `tools/reproductions`.

**Cost.** None.
