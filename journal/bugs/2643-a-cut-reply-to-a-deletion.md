# A deletion whose reply was cut was not repeated

Bug 2643, found by an independent model tester of the clients and connectors.

**How it showed.** VACUUM in S3 exited with 4 when the connection broke within the reply to DeleteObjects.

**Cause.** The library does not repeat a POST after a broken connection.

**Fix.** The HTTP layer gives such a reply the status of a server's error, which is repeated.

**Test.** `vacuum_repeats_a_deletion_that_one_key_has_failed` in `tools/reproductions/s3_protocol.py`.

**Cost.** None.
