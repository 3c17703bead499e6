# VACUUM could delete the files of a write that was open for three days

Bug 1904, found by the model that wrote VACUUM.

**How it showed.** With the files' times set back, a commit succeeded after VACUUM had deleted them, and the table could not be read.

**Cause.** Only the manual forbade such a write.

**Fix.** Each try of a commit lists its files, and is refused if one is gone or 71 hours old. That alone leaves a client that is paused after its check. So VACUUM commits before it deletes an unlisted file,
which makes that client's commit conflict and check again. In Iceberg that takes an empty snapshot, since only the branch can be asserted.

**Test.** `a_write_whose_files_vacuum_may_delete_is_refused` in `tools/reproductions/vacuum.py`.

**Cost.** One listing of the write's own folder for each try of a commit.
