# An S3 session token appeared in errors and reports

Bug 95 of the audit of `bdc434ae`.

**How it showed.** If S3 refused the read of a Delta checkpoint, its whole response, which may quote the session token, went to standard
error, to `--report` and to the gateway's users, with exit code 2. A location such as `s3a://KEY:SECRET@bucket` was repeated in the error
that refused it.

**Cause.** Only the kernel's own variant for a storage error was stripped. Its Parquet reader wraps that error in another, or keeps only its
text.

**Fix.** `S3Error::find_in` recovers the store's error from the chain of sources, or else from the text. As a backstop, every S3 error is
cut at the response's body, and loses the values of the secret variables and the password of any URL.

**Test.** `a_failed_read_of_a_delta_checkpoint_shows_no_session_token` in `tools/reproductions/security.py`, and
`a_url_cannot_leave_its_bucket_or_its_prefix` in `crates/data/s3/src/url.rs`.

**Cost.** None. A failed read of a checkpoint now exits with 1, as other storage errors do.
