# A flipped bit in a temporary file reached an output

Bugs 1126 and 1127, found by an independent model tester of recorded histories.

**How it showed.** An export exited with 0, and PyArrow or DuckDB read a wrong sum. An UPDATE left a Delta table in S3 unreadable.

**Cause.** A partitioned upload collects each part in a file on the worker (1126), and a tiny statement its rows in one on the client (1127). Both were copied on unchecked.

**Fix.** Each is hashed as it is written. A worker's task fails if it reads other bytes back, and is tried again. The client reads its file once more before it publishes.

**Test.** `a_spool_notices_a_flipped_bit` in `crates/data/export/src/staging.rs`, and `a_flipped_bit_in_the_clients_temporary_file_is_not_exported` in `tools/reproductions/output.py`.

**Cost.** Two XXH3 passes over a partitioned upload, and one more read of a tiny result.
