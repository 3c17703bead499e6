# A column named `current_date` gave today's date

Bug 260, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT current_date FROM t` ignored a column of that name, which Spark and DuckDB return. A column named `user` was refused with "No field named user".

**Cause.** The parser takes these words for calls.

**Fix.** Such a word is a name if a column has it, or if no such function exists.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** None.
