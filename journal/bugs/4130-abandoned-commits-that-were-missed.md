# A retry missed an abandoned Iceberg commit that had added no file

Bug 4130, found by an independent model tester of [the fix of bug 3203](3203-a-retry-changed-a-restored-table.md), before any release had it.

**How it showed.** After older metadata was registered again, a retried TRUNCATE deleted later rows. So did any retry if the table had `write.metadata.path`.

**Cause.** The retry looked only when it took over another attempt's write. Two writes without files have the same name in the request's record, so there was nothing to take over. And it listed only the usual folder.

**Fix.** It looks unless the cluster's record shows that no attempt has been allowed to commit. It lists the folder that the table's metadata goes to, and each that its log names.

**Test.** `a_retry_finds_an_abandoned_iceberg_commit_without_files_or_in_another_folder` in `tools/reproductions/undone_writes.py`.

**Cost.** One more read of the catalog for an Iceberg change with a request id. Before `cluster finalize` there is no record, so each such change lists the folder.

**The refusal was later narrowed,** since it [also met clients that had only lost a race](a-lost-race-refused-its-retry.md). A table with later commits is no longer protected.
