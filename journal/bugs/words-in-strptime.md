# `strptime` refused `epoch`

Bug 510, found by comparing everyday patterns with DuckDB.

**How it showed.** `strptime('epoch', '%Y-%m-%d')` failed and named the text, where DuckDB gives 1970-01-01.

**Cause.** DuckDB looks for this word before it applies the pattern.

**Fix.** So do we, in any case and between spaces. It is the first midnight of 1970: in UTC if the pattern has a zone or an offset, and otherwise in the session's zone.
DuckDB also reads `infinity`. Our timestamps have no such value, so that still fails.

**Test.** `dates.slt`, and `strptime_reads_the_word_epoch` in `tools/reproductions/sql.py`.

**Cost.** None.
