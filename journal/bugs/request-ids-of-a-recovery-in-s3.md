# A recovery's request ids were not loaded from S3

It was a lead from the independent model tester who found [bug 2661](2661-a-glob-of-a-recovered-table-lost-its-ids.md).

**How it showed.** After `table put t s3://lake/rescued/tables/t`, the retry of an old DELETE ran again, without any warning.

**Cause.** The ids were looked for only on the local disk. A failure to list the files also counted as no ids.

**Fix.** They are read from S3 too, above a folder that lies in `tables` or `unconfirmed`. Only "not found" means that there are none, and any other failure gets the warning.

**Test.** `a_recovered_table_in_s3_keeps_its_request_ids` in `tools/reproductions/storing.py`.

**Cost.** `table put` from S3 lists its files and samples their schema twice.
