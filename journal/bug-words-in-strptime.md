# `strptime` refuses `epoch` and `infinity`

Bug 510, found by comparing everyday patterns with DuckDB.

**How it showed.** `strptime('epoch', '%Y-%m-%d')` fails and names the text, where DuckDB gives 1970-01-01. DuckDB also reads `infinity`.

**Cause.** DuckDB looks for these words before it applies the pattern.

**It is open.** No answer is wrong, and no fix was tried. Our timestamps have no infinity, and casts do not read `epoch` either.

**Test.** `strptime_reads_the_word_epoch` in `tools/reproductions/sql.py` is expected to fail.

**Cost.** None, as nothing has changed.
