# The pattern `y` put a plus before a year after 9999

Bug 362, found by comparing statements with Spark and DuckDB. 0.2.0 has it too.

**How it showed.** `date_format(make_date(12024, 1, 1), 'y')` gave `+12024`, where Spark gives `12024`.

**Cause.** `chrono` writes that sign with any padding. Dropping the padding fixed only [the early years](padded-year.md).

**Fix.** A row with such a year gets a pattern of its own, in which the year's digits replace the field. The plan needs no new function, so workers of 0.2.0 can run it.

**Test.** `dates.slt`, and `the_pattern_y_gives_no_plus_sign` in `tools/reproductions/sql.py`.

**Cost.** If the pattern has `y` or is not a constant, the time is computed again for each row, and its year is formatted to find those rows. A job that only formats by `d MMM y` took 1.3 s and not 0.8 s, in one run on a busy machine.
