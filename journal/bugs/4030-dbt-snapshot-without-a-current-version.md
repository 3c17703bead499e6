# A snapshot left a live row without a current version

Bug 4030, found by an independent model tester of the clients, who compared random snapshots with those of dbt-duckdb.

**How it showed.** dbt exited with 0. A row that the source had lacked for one run came back unchanged, and got no version. With the strategy `check` and an `updated_at` that had not moved, a change ended the old version and stored no new one.

**Cause.** dbt's MERGE takes `dbt_scd_id` for unique, and inserts no row whose id the table has. But that id is a hash of the key and `updated_at`, which two versions can share. The rewrite for new columns matched in the same way.

**Fix.** The ids are now unique, so the MERGE and the rewrite stay as they were, each one statement.

- A new version whose id belongs to one that has ended, or ends in this run, gets a hash of that id and the run's time. This replaces the special case for an `updated_at` that the clocks repeat.
- Different keys shared ids too: `('x|', 'y')` and `('x', '|y')`, an empty string and NULL, and two instants with one local time. A change of one ended the other's version. Such keys now get a mark in their hash.
- A change whose `updated_at` is NULL would end the old version at NULL, which leaves it current. It is refused.

All other ids are dbt's own. The next run gives each row that lacks a current version one, but cannot bring back the values that came and went meanwhile.

**What was rejected.** The tester proposed that an inserted row should never match, as in dbt-duckdb. Then two versions share an id, which breaks a `unique` test of that column and any model that has it for its key. And a row whose key has a NULL, which dbt takes for new in every run, would be added again each time.

**Test.** The four cases of `tools/reproductions/dbt_snapshots.py`.

**Cost.** A run reads the ids of the ended versions once more, and plans one more empty query for each part of the key.
