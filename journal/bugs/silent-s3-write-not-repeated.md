# One unanswered write to S3 failed a statement

Bug 841, found by an independent model tester of large clusters and network faults.

**How it showed.** An export failed after 60 s.

**Cause.** A write had one attempt, whose timeout was longer than the window for retries.

**Fix.** A write that meets silence is sent once more. Each of ours already allowed for that, since a broken connection repeats it too. A Delta commit still gets one attempt, and its own loop settles the outcome.

**Test.** `a_write_to_s3_is_repeated_if_its_connection_falls_silent` in `tools/reproductions/limits.py`.

**Cost.** A store that never answers a write is given up after 120 s, and not 60.

**What failed.** Counting the window from the first failure would have doubled the wait for a store that refuses connections, since two layers apply that window.
