# `recover` left out an insert whose commit no log recorded

Bug 42 of the audit of `bdc434ae`.

**How it showed.** An INSERT with `--detach` succeeded, and the cluster then stopped. Its rows were in neither `tables/` nor `unconfirmed/`,
there was no warning, and the exit code was 0.

**Cause.** A table counted as newer than the committed one only if its version was, and an insert keeps the version.

**Fix.** A table that has more files in the latest log is newer too. It goes to `unconfirmed/`, with the usual warning.

**Test.** `an_insert_whose_commit_no_log_records_is_kept_apart` in `crates/programs/cli/tests/durability/recovery.rs`.

**Cost.** None.
