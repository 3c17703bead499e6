# The check of bound requests, catalogs and the Spark dialect

A model tester who wrote none of the code had an hour on a busy machine. It ran unchanged programs as separate processes, from dc3fd52e to 9d5e0f08.

| Check | Count | Broken |
|---|---|---|
| Records of clients while workers are killed, paused, cut off and restarted, with VACUUM, TRUNCATE and CREATE OR REPLACE | 10,281 calls, 104 faults | 0 |
| Rollups against DuckDB | 260, of which 108 met 170 faults | 0 |
| Rewritten queries against DuckDB | 454 | 0 |
| Lake statements | About 750, with 81 VACUUMs | 0 |
| Requests repeated across an upgrade from 0.3.1 | 140, repeated 1,124 times | 0 |
| The Spark dialect against Spark | About 1,000 | **13 differences** |

Reading the code found more than the records did:

| Find | Outcome |
|---|---|
| A request that started again after `chmod` replaced a later request's partition | [Fixed](one-outcome.md) |
| In the Spark dialect, `USE s1; INSERT OVERWRITE t` overwrote `public.t` | Fixed |
| A dynamic overwrite with `PARTITION (a = 'x')` deleted every partition of that value | Refused |
| A late delivery replaced a swapped plain table, a partition that was rolled back, or a RESTORE | [Fixed](late-retries.md) |
| The same after a Delta table is swapped, a link is switched, or a table is moved away and back | [Fixed](late-retries.md#a-whole-table-that-is-put-back), unless another program then writes in that folder |
| In a folder of tables, two spellings of a name were two tables | Names are now folded to lower case. The tester did not try that |
| The 13 differences from Spark | Twelve are equal or refused. The last is Java's longer text for the same float |

**The repeat after the last fixes** was run by an author of the fixes, with the tester's recorder and a new seed, on a lightly optimised build of 75f6d137: 3,596 calls and 27 faults.
No answer or write was wrong. The checker reported twice that a worker had exited by itself, with code 0. Both came within 1.5 s of the recorder's own SIGTERM, and its watcher
can still see that process. So we took them for a race in the recorder, and did not repeat the run.

**Not tried:** false statistics in a lake's log, killing VACUUM while it deletes, rollups large enough to choose the compact route unforced, and grants.
