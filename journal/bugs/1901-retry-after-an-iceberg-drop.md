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

**Notes, added later.** Nothing was left to find if another engine purged the table, or dropped it and the next one got another folder. So a request without a standing cluster now notes its id and its table's UUID
in the namespace before it commits, and is refused for a table with another UUID. A creation has a new UUID in each attempt, and so is noted after its commit. The note is sent once, and any refusal is accepted,
so it needs no new right. Requests with a cluster leave none: a catalog may rewrite all of a namespace's properties for each update, so concurrent updates should stay rare.

**What stays, and why.** After a purge, all that can tell an old request from a new one is outside the table. Every look for an id loads the properties of all the namespace's tables, so each has one, with the latest 36 requests.
The protocol has no conditional update for them, so of two requests at once one may be lost. Beyond that bound, or without the right, the retry finds exactly what a new request finds, and a new request must run.
The expected failure in `tools/reproductions/lake_limits.py` now makes 36 later requests.

**Test.** `a_retry_without_a_cluster_leaves_the_successor_of_an_iceberg_table_alone` and `a_retry_without_a_cluster_leaves_the_successor_of_a_table_that_another_engine_dropped_alone` in `tools/reproductions/lake_definitions.py`.

**Cost.** Each look for a new id takes one more call to the catalog and [a listing](2750-second-entries-and-pruned-metadata.md). DROP and RENAME of a table that has ids need the right to set the namespace's properties.
A note takes two more calls.

A refusal cannot close it either. The notes could show that a predecessor had over 36 requests, but not which, so every request without a cluster would be refused for the successor. A Bloom filter of ids
in the namespace would move the bound from 36 to thousands. That is a new format, and still has a bound.
