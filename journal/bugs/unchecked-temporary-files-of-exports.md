# A flipped bit in a worker's temporary file reached an output

Bug 1126, found by an independent model tester of recorded histories.

**How it showed.** Through this bug or [bug 1127](unchecked-temporary-file-of-a-client.md), an export exited with 0 and PyArrow or DuckDB read a wrong sum, and an UPDATE left a Delta table in S3 unreadable.

**Cause.** A partitioned upload collects each part in a file on the worker, which was copied on unchecked.

**Fix.** The file is hashed as it is written. The task fails if it reads other bytes back, and is tried again.

**Test.** `a_spool_notices_a_flipped_bit` in `crates/data/export/src/staging.rs`.

**Cost.** Two XXH3 passes over a partitioned upload.
