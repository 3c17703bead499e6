# An unfinished upload in a pruned partition makes a retry exit with 2

Bug 1125, found by an independent model tester, as a lead. **It is open.**

**How it shows.** While `day=3/a.csv.part` exists, a query of day 1 is refused, and so is the retry of one. The retry succeeds once the upload has ended.

**Cause.** The listing refuses a file of no known format, before any partition is pruned. A file that starts like Parquet fails only the queries that read it.

**Fix to try.** List the file, leave it out of the sample, and record it among the table's unreadable files. Every reader must then be shown to check those, or it would read half a CSV file.

**Test.** `a_retry_passes_an_unfinished_upload_in_a_pruned_partition` in `tools/reproductions/request_ids.py`, which is expected to fail.
