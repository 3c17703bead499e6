# A retry changed the successor of a dropped Iceberg table

Bug 1901, found by an independent model's check of the promises. This is also the lake's part of bug 2041.

**How it showed.** A table was dropped and made again. Without a cluster, the retry of an old DELETE ran again, and deleted the new rows.

**Cause.** The ids were only in the table's metadata, which the catalog forgets.

| Where the ids could outlast the table | Outcome |
|---|---|
| In the namespace, at every commit | It would outlast a purge too. But each insert would need the right to alter the namespace, which would get 1,000 properties for each table |
| A pointer to the old folder | Users erase a dropped table by removing that folder |
| Copied into the new table when it is created | Another engine may create it |
| **In the namespace, at DROP and RENAME** | Chosen, with at most 1,000 for each name |
| **In the old metadata files, which the next table's folder usually still has** | Chosen too, for another engine's DROP |

**Fix.** A request that its table does not record is looked for in both places, at its start and before its commit, and is refused if it is found.

**What stays.** Nothing is left to find if another engine purges the table, or drops it and the next one gets another folder. Only a cluster's record then stops the retry.

**Test.** `a_retry_without_a_cluster_leaves_the_successor_of_an_iceberg_table_alone` in `tools/reproductions/lake_definitions.py`.

**Cost.** Each look for a new id takes one more call to the catalog and [a listing](2750-second-entries-and-pruned-metadata.md). DROP and RENAME of a table that has ids need the right to set the namespace's properties.
