# A statement's retry changed a Delta table that was restored from a backup

Bug 3203, found by an independent model tester.

**How it showed.** The client died after its commit, the folder was put back from a copy, and the retry committed again over later rows.

**Cause.** The request's record named the write only by the table's UUID, which a backup shares.

**Fix.** It also names the write's data folder, as for an export, and a retry takes the write over only if that folder exists. A Delta
write without rows has an empty one until its commit. After a rejected commit the attempt first takes the folder out of the record, which the
cluster grants only if no other attempt may have committed, and then removes it.

**Test.** `a_retry_does_not_change_a_delta_table_that_was_restored_from_a_backup` in `tools/reproductions/undone_writes.py`.

**Cost.** One more log entry after a conflict. An attempt that has followed another leaves the files of a rejected commit to VACUUM. If VACUUM has
removed a killed attempt's files, the retry exits with 4. An Iceberg write that adds no file is still named by the UUID alone.

**Iceberg.** If an older metadata file is registered again, the killed attempt's files are still there and its receipt is not. Only the abandoned metadata file
shows the commit. An attempt that follows one which was allowed to commit, or that has no standing cluster, now reads the files that the table's log does not list. If one has the table's UUID and
the request's id, it waits 10 s for a running twin's commit, and then exits with 4. It looks only before its own first commit, since a try that loses a race may leave such a file too.
The test is `a_retry_does_not_change_an_iceberg_table_whose_old_metadata_was_registered_again`, and `a_retry_commits_to_an_iceberg_table_that_its_first_try_never_reached` has the other side.

| Rejected | Why |
|---|---|
| Take the file for a lost race if its sibling in the table's history is older | Two writers' clocks would decide it |
| Delete a rejected commit's manifest list, and take that for the proof | It changes the commit, and a kill before the deletion leaves the same doubt |
| Look in every request | It takes a listing for each small write, and a cluster knows when no earlier attempt has committed |

**Its cost.** A catalog that fails between writing the file and committing it leaves the same trace. If that attempt then ends without a commit, the request is refused for good, and needs a new id.
An Iceberg change with a request id and without `--cluster` lists the metadata folder once more.

**What remains.** A restore that leaves no trace is still noticed only by the cluster that had the first attempt. That is a restored folder, or a registration whose later metadata files were deleted. A retry on another standing cluster does not look.

**The refusal was later narrowed,** since it [also met clients that had only lost a race](a-lost-race-refused-its-retry.md). A table with later commits is no longer protected.
