# `date_format` could not print the offset of a TIMESTAMP in UTC

Bug 365, found by comparing statements with Spark.

**How it showed.** In UTC, `date_format(TIMESTAMP '2027-07-01 12:30:00', 'xxx')` failed with "Format error", where Spark gives `+00:00`. So did a date in any zone.

**Cause.** Those values are stored without a zone, so DataFusion has no offset to print.

**Fix.** They are cast to instants if the pattern has an offset or a zone. Every such call used to fail. For a pattern from a column, that is decided row by row.

**Test.** The cases about the session's offset in `dates.slt`.

**Cost.** In UTC, a TIMESTAMP_NTZ is printed with `+00:00` too, where Spark fails. A pattern from a column is searched for an offset in each row.
