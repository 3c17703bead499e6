# `strptime` read 69 as 2069

Bug 361, found by comparing statements with Spark and DuckDB.

**How it showed.** `strptime('69-07-01', '%y-%m-%d')` gave 2069, where DuckDB gives 1969.

**Cause.** `chrono` reads two digits as a year from 1970 to 2069, and DuckDB as one from 1969 to 2068.

**Fix.** `strptime` marks its `%y`, and such a pattern goes to our own parser, which sets the century between parsing the fields and resolving them. In `to_date` and `to_timestamp`, `%y` is still `chrono`'s, as documented.

**Test.** `dates` in `crates/programs/cli/tests/slt`, and `strptime_reads_69_as_1969` in `tools/reproductions/sql.py`.

**Cost.** Such a pattern is copied for each row. The time that this takes was not measured. A worker of 0.2.0 lacks that parser, and fails such a job.
