# A seed's local times moved

Bug 862, found by an independent model tester of the clients and connectors.

**How it showed.** In Europe/Oslo, 02:30 on the day that the clocks skip it was stored as 03:30.

**Cause.** Times were sent as `TIMESTAMP` literals, which are instants in the profile's zone.

**Fix.** Every value is sent as text, which its column's type reads. A column with offsets is a TIMESTAMPTZ.

**Test.** `a_dbt_seed_keeps_its_local_times_in_any_zone` and `a_dbt_seed_is_stored_exactly_or_not_at_all` in `tools/reproductions/connectors.py`.

**Cost.** None.
