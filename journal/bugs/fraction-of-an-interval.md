# A fraction of a month or a day had a meaning of its own

Bug 357, found by comparing statements with Spark and DuckDB.

**How it showed.** `INTERVAL '1.5' MONTH` was a month and 15 days. Spark refuses it, and DuckDB drops the fraction. It is now refused for every unit larger than SECOND.

**Cause.** Arrow moves the fraction to smaller units.

**Fix.** The parser refuses it.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** `INTERVAL 1.5 HOUR` must be written `INTERVAL 90 MINUTE` or `INTERVAL '1.5 hours'`.
