# VACUUM and retries misread an Iceberg folder whose old metadata is pruned

Bugs 2750, 2751 and 2752, found by an independent model tester of the fixes for [2081](2081-vacuum-under-a-stale-name.md) and [1901](1901-retry-after-an-iceberg-drop.md).

| How it showed | Cause | Fix |
|---|---|---|
| With `write.metadata.delete-after-commit.enabled`, VACUUM deleted a second entry's own files | A file older than our oldest was taken for an ancestor. With pruning, our oldest is a few commits old | It is judged by its content, as the loser of a race is |
| A second entry without a commit lost its files | It leaves nothing in the folder | VACUUM also asks the catalog for the tables of its namespace that have its UUID |
| With pruning, a retry changed the successor of a dropped table | We looked for a predecessor's first file, and counted our own files when we looked for its last | The whole folder is listed, and our own log is left out of the count |

Our wrong guess was the same in the first and the last: that a folder keeps its early metadata files.

We did not ask about every namespace. Each VACUUM would load every table of the catalog, one broken table would stop them all, and other catalogs would still be missed.

**Test.** The cases of these bugs in `tools/reproductions/vacuum.py` and `lake_definitions.py`.

**Cost.** A VACUUM with expired files loads each table of its namespace. Each look for a new request id lists the whole metadata folder, and reads about three files.
