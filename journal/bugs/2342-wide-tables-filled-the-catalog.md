# A few hundred wide tables filled the catalog

Bug 2342, found by an independent model tester of the stated limits.

**How it showed.** The manual allowed about 70,000 tables. Workers of 64 MiB refused the 440th table of 100 columns, and every insert after it.

**Cause.** The catalog kept each schema as Arrow's flatbuffer, at about 60 bytes a column, in the 2.7 MiB that also hold the files. The 70,000 was only the limit of the reply that lists tables.

**Fix.** From format 15 the leader compresses a schema before it proposes it, and expands it for each client. The manual now says what a table and its columns take.

| Schema | Arrow's bytes | Compressed, at level 3 |
|---|---|---|
| 100 numbered columns | 6,440 | 880 |
| 45 columns of an `information_schema` | 2,560 | 984 |
| 21 mixed columns | 1,376 | 607 |
| Two columns | 176 | 113 |

**So the limit is partly restated, and not only raised.** 70,000 tables cannot fit at this cap, since their names and versions alone take 7 MiB.

**Not chosen.** Sharing equal schemas would help a table for each day most, but needs references between versions, and a collector for them in the replicated state. A format of our own might halve the bytes again, and would have to follow every type of Arrow's.

**Tests.** `a_cluster_holds_thousands_of_tables_of_many_columns` in `tools/reproductions/slow_catalogs.py`, and `schemas_of_either_version_come_back_whole_and_new_ones_take_less_room` in the control plane's scenarios.
A dozen tests filled the catalog with zeros or with repeated names, which now compress to nothing. They use bytes that do not, and assert what they did.

**Cost.** One compression for each save and for each check of its room, and one expansion for each opening. Tables that were saved before `finalize` keep their size until they are replaced.
