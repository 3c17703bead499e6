# A snapshot repeated a row whose key has a NULL

Bugs 4200, 4201 and 4202, found by an independent model tester of the fixes of dbt's snapshots and nanoseconds. Those fixes caused them, and no release had them.

**How it showed.** With `enable_truthy_nulls_equals_macro`, a key that starts with NULL and one change with the same `updated_at`, a row's current versions doubled each night (4200).
A snapshot that 0.4.0 began gained a second current version of a key with a NULL beside `''` or a bar (4202). A unit test failed for any input with a TIME of nanoseconds (4201).

**Cause.** dbt takes a row whose key has a NULL for a new one in each run. Only its id kept it from being inserted, and the fix of 4030 gave some versions other ids.
A unit test casts NULL to the type of each column, and no cast gives `TIME(9)`.

**Fix.** Such a row is left out if a version with its key and its `updated_at` stays current, whatever that version's id. A NULL is cast to plain TIME.

**What is left.** Two keys to which 0.4.0 gave one id still end together at the first change of either. The next run gives the other a current version again.

**Cost.** One more read of the snapshot's keys, which was not timed.

**Test.** `an_unchanged_row_whose_key_starts_with_null_is_not_repeated` and `a_snapshot_with_the_earlier_ids_repeats_no_row` in `tools/reproductions/dbt_snapshots.py`,
and `a_unit_test_may_mock_a_source_with_a_time_of_nanoseconds` in `dbt_columns.py`.
