# A repeated commit lost its files if the table was renamed

Bug 1122, found by an independent model tester of the clients and connectors.

**How it showed.** A proxy sent an Iceberg commit twice, and the second got 409. The client deleted the files of the live snapshot.

**Cause.** If the table was no longer under its name, a conflict counted as another writer's commit.

**Fix.** The outcome of a remote commit is then unknown, and its files stay.

**Test.** `a_repeated_commit_keeps_its_files_although_the_table_is_renamed` in `tools/reproductions/lake_commits.py`.

**Cost.** A table that is swapped in the instant of a commit gives exit 4, where the statement started again.
