# `strptime` reads 69 as 2069

Bug 361, found by comparing statements with Spark and DuckDB.

**How it showed.** `strptime('69-07-01', '%y-%m-%d')` gives 2069, where DuckDB gives 1969.

**Cause.** `chrono` reads two digits as a year from 1970 to 2069, and DuckDB as one from 1969 to 2068.

**Fix.** None yet, and none was tried. No pattern of `chrono` moves that limit, and the result cannot simply be moved by a century, since an offset can carry it into another year and a zone's rules differ. The century must be set between parsing the fields and resolving them, which happens inside DataFusion.

**Test.** `strptime_reads_69_as_1969` in `tools/reproductions/sql.py` is expected to fail.
