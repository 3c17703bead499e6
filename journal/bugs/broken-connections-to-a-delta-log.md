# A broken connection to a Delta log in S3 was not retried, or panicked the planner

Bug 122 of the audit of `bdc434ae`.

**How it showed.** One listing of the log that was cut short failed the query. If a commit's download kept breaking, the planner panicked and named no
cause.

**Cause.** `object_store` does not retry a listing whose body breaks, and Delta's kernel does not go through our own retries. After an error, the
kernel drops its unfinished downloads outside any runtime, where `hyper` cannot close a connection.

**Fix.** The layer that checks each page reports a broken body as an interruption, which the library retries. The kernel's requests run on the runtime
of the `s3` crate.

**Test.** `a_delta_log_in_s3_survives_broken_connections` in `tools/reproductions/input.py`.

**Cost.** A download of the log is no longer slowed down by its reader, so the client may hold the whole of each commit file that is in flight.
