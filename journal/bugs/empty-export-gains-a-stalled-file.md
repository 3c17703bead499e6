# An empty export in S3 was read with a stalled export's file

Bug 707, found by an independent model tester of the known issues.

**How it showed.** A confirmed export without rows gave the rows of an earlier, stalled one.

**Cause.** An empty `_SUCCESS` was taken for Spark's, and so for no list of files.

**Fix.** An empty marker that was written as a multipart upload, as only exports do, lists no file. The stray file is then refused.

**Test.** `a_stalled_export_adds_no_rows_in_a_store_that_cannot_list_uploads` in `tools/reproductions`.

**Cost.** None. Other engines still count such a file in a store that cannot list uploads.
