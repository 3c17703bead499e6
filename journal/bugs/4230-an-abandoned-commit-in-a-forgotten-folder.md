# A retry misses an abandoned Iceberg commit in a folder that the table has forgotten

Bug 4230, **open,** found by an independent model tester of [the fix of bug 4130](4130-abandoned-commits-that-were-missed.md).

**How it shows.** `write.metadata.path` moves a table's metadata, and a client is killed after its commit. Metadata from before the move is registered again. The retry commits again, over later rows.

**Cause.** The retry lists only the folders that the present metadata names.

**Not fixed, and no fix was built.** Nothing that is stored names that folder. The request's record would have to keep it, or a digest of it, in the name of the write, which is a new format.

**Test.** `a_retry_finds_its_iceberg_commit_although_the_move_of_the_metadata_was_undone_too` in `tools/reproductions/undone_writes.py` is expected to fail.
