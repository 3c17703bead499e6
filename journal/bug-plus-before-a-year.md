# The pattern `y` puts a plus before a year after 9999

Bug 362, found by comparing statements with Spark and DuckDB.

**How it showed.** `date_format(make_date(12024, 1, 1), 'y')` gives `+12024`, where Spark gives `12024`.

**Cause.** `chrono` writes that sign with any padding.

**Fix.** None yet. Dropping the padding fixed only [the early years](bug-padded-year.md). `%_Y` has the sign too, and `%-C%y` prints 12024 as `<024`. The rest needs a formatter of our own.

**Test.** `the_pattern_y_gives_no_plus_sign` in `tools/reproductions/sql.py` is expected to fail.

**Cost.** None, as nothing has changed.
