# An endpoint seemed to name two buckets

Bug 2701, found by an independent model tester of these fixes.

**How it showed.** With the endpoint `scans.archive.store.test`, `s3://scans` gave the rows of the bucket `scans.archive`. It is the rest of [bug 2412](2412-a-location-reached-another-bucket.md).

**Cause.** Any prefix of the host's labels counted as its bucket.

**Fix.** The name in each listing's reply must be the bucket's too. A statement that lists nothing, as with a list of files, has only the check of the host.

**Test.** `a_bucket_is_not_taken_for_one_whose_name_begins_with_it` in `tools/reproductions/s3_protocol.py`.

**Cost.** None.
