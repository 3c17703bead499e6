# A late retry put old partitions back over newer ones

Bug 5 of the audit of `bdc434ae`.

**How it showed.** One request wrote a day, and a second corrected it. A retry of the first exited with 0, and deleted the corrected files.

**Cause.** A plain folder did not record who had written it, so every retry exported its result again.

**Fix.** A receipt in the folder's root names the job and the request's digests. It is renamed into place with a new folder. For swaps, the intent is
recorded first, and whoever locks the folder next settles it by looking for the job's files. The finished receipt is an empty file, because Polars
skips empty files but not hidden ones. It also lets the retry of a finished new folder succeed, which is half of bug 116.

**Test.** `a_late_retry_leaves_newer_partitions_alone` in `crates/programs/cli/tests/storage/publishing.rs`, and
`the_retry_of_a_killed_client_makes_only_the_swaps_that_it_had_not_made` in `crates/programs/client/src/output/partitions.rs`.

**Cost.** One hidden file for each export with `--request-id` or `--replace-partitions`, and four more fsyncs. A reused request id is now refused for
a plain folder too. An export by 0.2.0 left no receipt, so its retry still replaces its partitions, once.
DuckDB's glob `out/**` matches the hidden file that `--replace-partitions` leaves, and fails. `out/**/*.parquet` and the folder itself work.
