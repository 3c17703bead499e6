# Summer time ends for good with the year 2099

Bug 276, which is open. 0.2.0 has it too.

**How it shows.** In Oslo, `TIMESTAMP '2100-07-01 12:00:00'` is 11:00 UTC, where Java and Python have 10:00. A value that is read and printed in
one zone keeps its text, but it is another instant to the reader of an export or of a result in Arrow. The Spark plug-in is not affected,
because it leaves every zone but UTC to Spark.

**Cause.** The tables of `chrono-tz` list each change of the clocks up to 2099, and keep the last offset from then on.

**Why it is open.** No fix has been tried. Arrow's and DataFusion's kernels, such as `date_part` and `to_char`, use those tables directly. A
correction in Tidewater's own casts alone would make `hour(TIMESTAMP '2100-07-01 12:00:00')` 11, which today is right. Refusing such times would
refuse `9999-12-31`, a common mark for "no end". A fix needs a `chrono-tz` that applies a zone's last rule to later years.

**Test.** `summer_time_goes_on_after_2099` in `tools/reproductions/sql.py` is expected to fail.
