# A location reached another bucket

Bug 2412, found by an independent model tester of object stores.

**How it showed.** With virtual-hosted requests and an endpoint of the bucket `lake`, `s3://archive/scans` gave the rows of `s3://lake/scans`.

**Cause.** With that setting the library sends no name of a bucket, and all buckets shared the endpoint.

**Fix.** A bucket that the endpoint's host or path does not name is refused. Putting each bucket's name into the host was rejected: which labels of a host are the bucket is a guess, and keys would go to a host that nobody named.

**Test.** `a_bucket_is_not_taken_for_the_one_in_the_endpoint` in `tools/reproductions/s3_protocol.py`.

**Cost.** An endpoint that is an alias of one bucket under another name is refused, and must be named after it.
