# Summer time ended for good with the year 2099

Bug 276. 0.2.0 has it too.

**How it showed.** In Oslo, `TIMESTAMP '2100-07-01 12:00:00'` was 11:00 UTC, where Java and Python have 10:00. A value that was read and printed in
one zone kept its text, but it was another instant to the reader of an export or of a result in Arrow. The Spark plug-in was not affected,
because it leaves every zone but UTC to Spark.

The zones' rules were also those of early 2025. So Vancouver, which has kept its summer time since 2026, was an hour off in winter.

**Cause.** Arrow took its zones from `chrono-tz`, whose tables list each change of the clocks up to 2099, from release 2025b of the zone database.

**Fix.** Arrow's feature `jiff` gives all of its kernels, and so DataFusion's, a zone's last rule up to the year 9999, from release 2026f. Two gaps remain in the libraries:

- DataFusion's `date_trunc` of an array has a table of its own, which ends with 2199. Its code for one value is right.
- After 9999 Arrow keeps the last offset. Casts, intervals, printing and exports look up the same day of an earlier cycle of 400 years.
  A kernel is given the offset that is found in that way, in place of the zone's name.

`zones.rs` computes a batch row by row if it has a time in one of these gaps. `9999-12-31` is in neither.

**Test.** The cases about summer time in `dates.slt`, whose values are those of Python's `zoneinfo`, and `summer_time_goes_on_after_2099` in `tools/reproductions/sql.py`.

**Cost.** The binary has a second copy of the zones, of about 200 kB, because DataFusion and Delta's kernel still link `chrono-tz`. Arrow calls the feature experimental.
A zone stays on the heap once it is used, outside every budget. A worker that has used all 597 takes about 1.5 MiB more. No zone is read from the machine's files.
Where the two releases of the database differ, a worker of 0.2.0 or a JVM with older rules gives other local times: from 2026 on
in western and central Canada, Morocco and Cuba, and before 1976 in Tijuana, Ireland and zones such as `EST5EDT`.
