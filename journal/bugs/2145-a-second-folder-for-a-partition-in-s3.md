# An overwrite in S3 added a second folder for a partition

Bug 2145, found by an independent model tester of the Spark dialect.

**How it showed.** `PARTITION (month = 1)` wrote `month=1` beside `month=01` in S3, so the partition had its old rows and its new ones.

**Cause.** The partition was looked for with a listing of the local disk, whose error was ignored.

**Fix.** The folder is listed through its store, and any error but "not found" fails the statement. A partition that has rows in S3 is then refused, as the manual says. [One publisher](../one-publisher.md) has the design.

**Test.** `a_partition_in_s3_is_found_by_its_value` in `tools/reproductions/overwrites.py`.

**Cost.** One listing for each constant partition column. A level of over 1,000 folders is listed object by object.
