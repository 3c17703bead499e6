# An INSERT that was paused failed if its table was updated meanwhile

Bug 723, found by an independent model tester of recorded histories.

**How it showed.** After a pause of 20 s, the INSERT said that the table had been dropped or replaced, which it had not.

**Cause.** An append names the version that it saw. Once that is purged, the catalog cannot follow the swaps from it. Only a plain INSERT was kept from starting again.

**Fix.** Both refusals, of a job and of an upload, have the cause `VersionPurged`, after which every statement that writes rows starts again. See [one outcome for each write](../commit-driver.md).

**Test.** `an_insert_that_was_paused_outlasts_an_update` in `tools/reproductions/outcomes.py`.

**Cost.** Such an INSERT is planned twice. If its table really was replaced during the pause, it goes into the new one, as if it had been sent later.

**Tried.** Naming the table's origin in place of a version was rejected by reading: the job pins the version too, and a cluster of format 12 would keep the bug.
