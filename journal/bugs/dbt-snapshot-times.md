# Snapshots mishandled dates and local times

An independent model tester of the connectors suspected the first two, and reading the fix showed the third.

**How it showed.** With `hard_deletes`, a DATE as `updated_at` failed every run after the first, and a local time in a gap of the clocks lost a version. So did an instant whose local time was that of the version before.

**Cause.** dbt's query unites `updated_at` with `now()`, which makes both instants. And a version's id is a hash of its time's text, which has no offset.

**Fix.** The time of a deletion gets the type of `updated_at`. The second instant with one local time gets another id, and all other ids stay.

**Test.** `a_snapshot_keeps_its_dates_and_its_times_when_the_clocks_change` in `tools/reproductions/dbt_writes.py`.

**Cost.** One more query with `LIMIT 0`.
