# `recover` took the files of old inserts for those of unknown jobs

Found while checking the fixes for 0.2.1.

**How it showed.** `recover` listed files that were in a recovered table as unlisted. If logs of two failure domains were missing, it also exited with 1
and said that the logs were behind, although every table was whole.

**Cause.** A job's files were accounted for if the catalog remembered its outcome, or if it had made a version. An insert makes no version, and its outcome
is forgotten after 4,096 other changes.

**Fix.** A job is also accounted for if a table lists one of its files.

**Test.** `the_files_of_an_insert_are_accounted_for_after_the_cluster_has_forgotten_it` in `crates/programs/cli/tests/durability/recovery.rs`.

**Cost.** None.
