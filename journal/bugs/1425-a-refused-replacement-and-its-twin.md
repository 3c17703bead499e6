# A twin publishes a replacement that another attempt has refused

Bug 1425, found by an independent model tester who checked a record against the promises.

**How it showed.** Two attempts at one `--replace-partitions` overlapped, and another writer changed a partition. One exited with 1 and advised a new request id. The other then published. 0.3.0 has no such refusal.

**Cause.** After a failed export, `OtherAttempts::consider` looks for no other attempt.

**Fix.** None was tried: this is open. The attempts share one record once the job exists, so exiting with 4 only beside a running twin changes the rules of commits. It was found in the last check before the release.

**Test.** `a_refused_replacement_is_not_published_by_its_running_twin` in `tools/reproductions/timed.py`. It is expected to fail.

**Cost.** None.
