# An export converted a time in a struct as if the session were in UTC

Bug 744, found by an independent model tester of lake tables.

**How it showed.** One local time became 09:00Z in a column and 03:00Z in a struct's field.

**Cause.** The zone was attached only to columns that were themselves timestamps, and each leaf was converted with a new field that had none.

**Fix.** A column gets the zone if any of its leaves changes between a local time and an instant, and its leaves inherit it.

**Test.** `an_export_converts_nested_timestamps_in_the_sessions_zone` in `tools/reproductions/lakes.py`.

**Cost.** None. A worker of 0.3.0 still converts in UTC, so the fix holds once all are upgraded.
