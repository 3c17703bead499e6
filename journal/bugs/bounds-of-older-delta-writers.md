# A filter missed rows at the bounds that older releases of Delta wrote

Bug 267, found while checking the fixes for 0.2.1.

**How it showed.** With a log in the form that those releases write, `WHERE at = '1850-01-01 00:00:00'` missed a row with that value. The tests have only Delta 4, so the log was made by hand,
after Delta's issue 5249 and its earlier `truncateMaxStringAgg`.

**Cause.** Delta 3 writes a bound of instants in the session's time zone, and drops the seconds of the offset, which most zones once had. So the bound is off by up to 59 s.
Older releases also cut a greatest string after 32 UTF-16 units. Half of a surrogate pair then becomes `?`, which sorts below the character that it replaces.

**Fix.** A bound before 1973 is widened by a minute. A `?` at the end of a greatest string is dropped before that bound is raised.

**Test.** `the_inexact_bounds_of_older_delta_writers_prune_no_rows` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A file is read if a filter misses it by less than that.
