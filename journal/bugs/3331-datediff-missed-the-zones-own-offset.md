# `dbt.datediff` missed the offset of the session's own zone

Bug 3331, found by an independent model tester.

**How it showed.** On the day that the clocks change, two spellings of one instant gave answers an hour apart.

**Cause.** The macro saw an offset only if it moved the local time. It could not look at the text, since a cast to STRING is refused for a
file's dates in a local notation.

**Fix.** An unlisted function, `names_its_zone`, looks at strings and is false for other types. The macro is shorter for it.

**Test.** `dbts_datediff_sees_the_offset_of_the_sessions_own_zone` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
